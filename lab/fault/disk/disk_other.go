//go:build !linux

package disk

import (
	"errors"
	"fmt"
	"os"
)

var errNeedsLinux = fmt.Errorf("disk faults need Linux: %w", errors.ErrUnsupported)

// Disk exists only on Linux.
type Disk struct{}

// New fails.
func New(string, bool) (*Disk, error) { return nil, errNeedsLinux }

// Start fails.
func (*Disk) Start(func() error) error { return errNeedsLinux }

// Set does nothing.
func (*Disk) Set(Condition) (mend func()) { return func() {} }

// LosePower fails.
func (*Disk) LosePower() (int, error) { return 0, errNeedsLinux }

// Settle fails.
func (*Disk) Settle() error { return errNeedsLinux }

// Close does nothing.
func (*Disk) Close() {}

func nextData(_ *os.File, at int64) int64 { return at }
