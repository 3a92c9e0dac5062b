package history

// Part of a model's file never leaves the bank, and a fetch puts it back. Running statistics describe the bank's
// own data, so that part is kept encrypted.

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"filippo.io/age"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const localSuffix = ".age"

func (d Dir) localPath(n round.Number) string { return d.path(localDir, fmt.Sprint(n, localSuffix)) }

// newestLocal returns 0 if nothing is kept.
func (d Dir) newestLocal() (round.Number, error) {
	files, err := d.files(localDir, localSuffix)
	return slices.Max(append(slices.Collect(maps.Values(files)), 0)), err
}

// KeepLocal returns the error of submit, which sends an update to round n. What submit writes replaces what was
// kept, if the update gets a receipt. A crash just after that is mended by sending it again, as a duplicate.
func (d Dir) KeepLocal(n round.Number, secret string, submit func(local io.Writer) error) error {
	recipient, err := age.NewScryptRecipient(secret)
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(1) // The secret is random, so there is nothing to gain by stretching it.
	if err := notes.MakeFolderFor(d.localPath(n)); err != nil {
		return err
	}
	var outcome error
	var isSaved bool
	unlock := func() error { return nil }
	defer func() { _ = unlock() }()
	err = durable.Replace(d.localPath(n), 0o600, func(file io.Writer) error {
		w, err := age.Encrypt(file, recipient)
		if err != nil {
			return err
		}
		outcome = submit(w)
		isSaved = outcome == nil || refusal.Is(outcome, refusal.Duplicate)
		if !isSaved {
			return outcome
		}
		// Another process may have got the receipt meanwhile, and what it keeps must stay.
		release, err := durable.Lock(d.path("", localDir))
		if err != nil {
			return err
		}
		unlock = release
		if newest, err := d.newestLocal(); err != nil {
			return err
		} else if outcome != nil && newest >= n {
			isSaved = false
			return outcome
		}
		return w.Close()
	})
	switch {
	case err == nil:
		d.DropLocalBut(n)
	case isSaved:
		return fmt.Errorf("the update is saved, but its local tensors could not be kept; submit it again: %w", err)
	case outcome == nil:
		return err
	}
	return outcome
}

// DropLocalBut deletes what was kept for any round but n, and what crashes left before it.
func (d Dir) DropLocalBut(n round.Number) {
	d.drop(localDir, "", max(n, 1)-1)
	files, _ := d.files(localDir, localSuffix)
	for _, other := range files {
		if other != n {
			os.Remove(d.localPath(other))
		}
	}
}

// WithLocal calls use with what was kept under one of the secrets, and its round. If nothing is kept, local is nil.
func (d Dir) WithLocal(secrets []string, use func(local io.ReaderAt, n round.Number) error) error {
	n, err := d.newestLocal()
	if err != nil {
		return err
	}
	if n == 0 {
		return use(nil, 0)
	}
	file, err := os.Open(d.localPath(n))
	if err != nil {
		return err
	}
	defer file.Close()
	local, err := decrypt(file, secrets)
	if err != nil {
		return fmt.Errorf("%s, which has the bank's local tensors, cannot be read: %v; "+
			"name a file that has them with --like, or move that one away", file.Name(), err)
	}
	return use(local, n)
}

func decrypt(file *os.File, secrets []string) (io.ReaderAt, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	identities := make([]age.Identity, len(secrets))
	for i, secret := range secrets {
		identities[i], err = age.NewScryptIdentity(secret)
		if err != nil {
			return nil, err
		}
	}
	plain, _, err := age.DecryptReaderAt(file, info.Size(), identities...)
	return plain, err
}
