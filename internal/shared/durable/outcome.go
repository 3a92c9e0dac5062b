package durable

import (
	"errors"
	"io/fs"
	"syscall"
)

// Outcome is what a read has shown of a file.
type Outcome int

const (
	// Present means that the file was read, and is sound.
	Present Outcome = iota + 1
	// Absent means that there is no such file.
	Absent
	// Damaged means that the file was read, and its bytes are wrong.
	Damaged
	// Unknown means that the read failed. The file may be sound, so nothing is given up or deleted because of it.
	Unknown
)

type damaged struct{ error }

func (d damaged) Unwrap() error { return d.error }

// AsDamage marks the error of a check on bytes that were read in full. It leaves nil as it is.
func AsDamage(err error) error {
	if err == nil {
		return nil
	}
	return damaged{err}
}

// OutcomeOf sorts the error of a read. Only one that AsDamage has marked is damage.
func OutcomeOf(err error) Outcome {
	switch {
	case err == nil:
		return Present
	case errors.As(err, new(damaged)):
		return Damaged
	case errors.Is(err, fs.ErrNotExist):
		return Absent
	}
	return Unknown
}

// IsShortage reports whether a read failed because the process or the machine ran out of open files or memory.
// Such a failure says nothing about the disk either, and the same read works once the shortage has passed.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
