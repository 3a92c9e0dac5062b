package history

// Part of a model's file never leaves the bank, and a fetch puts it back. Running statistics describe the bank's
// own data, so that part is kept encrypted.

import (
	"errors"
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

const localSuffix, sentSuffix = ".age", ".sent"

func (d Dir) localPath(n round.Number) string { return d.path(localDir, fmt.Sprint(n, localSuffix)) }

func (d Dir) sentLocalPath(n round.Number, nonce round.Nonce) string {
	return d.path(localDir, fmt.Sprintf("%d-%s%s", n, nonce, sentSuffix))
}

// newestLocal returns the round of what is kept, or 0.
func (d Dir) newestLocal() (round.Number, error) {
	files, err := d.files(localDir, localSuffix)
	return slices.Max(append(slices.Collect(maps.Values(files)), 0)), err
}

// LocalDraft takes the local part of an update that has no receipt yet.
type LocalDraft struct {
	dir       Dir
	round     round.Number
	encrypted io.WriteCloser
	file      *os.File
	path      string // where the file is now
}

func (d Dir) newLocalDraft(n round.Number, secret string) (*LocalDraft, error) {
	recipient, err := age.NewScryptRecipient(secret)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(1) // The secret is random, so there is nothing to gain by stretching it.
	if err := notes.MakeFolderFor(d.localPath(n)); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(d.path("", localDir), fmt.Sprint(n, "-*.tmp"))
	if err != nil {
		return nil, err
	}
	l := &LocalDraft{dir: d, round: n, file: file, path: file.Name()}
	l.encrypted, err = age.Encrypt(file, recipient)
	if err != nil {
		l.discardUnfinished()
		return nil, err
	}
	return l, nil
}

// Write implements io.Writer.
func (l *LocalDraft) Write(data []byte) (int, error) { return l.encrypted.Write(data) }

func (l *LocalDraft) isFinished() bool { return l.path != l.file.Name() }

func (l *LocalDraft) discardUnfinished() {
	if !l.isFinished() {
		l.file.Close()
		os.Remove(l.path)
	}
}

// KeepFor finishes the draft, and must succeed before the claim with that nonce is signed. If the claim
// counts and this process never hears of it, a later receipt or manifest then leads to the right draft.
func (l *LocalDraft) KeepFor(nonce round.Nonce) error {
	return l.finishAt(l.dir.sentLocalPath(l.round, nonce))
}

func (l *LocalDraft) finishAt(path string) error {
	if l.path == path {
		return nil
	}
	if !l.isFinished() {
		if err := errors.Join(l.encrypted.Close(), l.file.Sync(), l.file.Close()); err != nil {
			return err
		}
	}
	// A draft is gone if another process has got a receipt meanwhile. What that keeps must stay.
	if err := durable.Rename(l.path, path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	l.path = path
	return nil
}

// KeepLocal returns the error of submit, which sends an update to round n. What submit writes replaces what was
// kept, if the update gets a receipt. A duplicate's does so only if nothing is left of the update that counts.
func (d Dir) KeepLocal(n round.Number, secret string, submit func(*LocalDraft) error) error {
	draft, err := d.newLocalDraft(n, secret)
	if err != nil {
		return err
	}
	defer draft.discardUnfinished()
	outcome := submit(draft)
	if outcome != nil && !refusal.Is(outcome, refusal.Duplicate) {
		return outcome
	}
	if err := draft.settle(outcome != nil); err != nil {
		return fmt.Errorf("the update is saved, but its local tensors could not be kept; submit it again: %w", err)
	}
	return outcome
}

func (l *LocalDraft) settle(isDuplicate bool) error {
	d, n := l.dir, l.round
	receipt, err := d.Receipt(n)
	if receipt != nil {
		err = d.SettleLocal(n, receipt.Nonce)
	}
	if err != nil || l.isFinished() && !isDuplicate {
		return err
	}
	// Another process may have got the receipt meanwhile, and what it keeps must stay.
	return d.withLocalLock(func() error {
		if newest, err := d.newestLocal(); err != nil || isDuplicate && newest >= n {
			return err
		}
		if err := l.finishAt(d.localPath(n)); err != nil {
			return err
		}
		d.dropLocal(n, n)
		return nil
	})
}

// SettleLocal is told which update of the bank's counts in round n. If its draft is there, that replaces what was kept.
func (d Dir) SettleLocal(n round.Number, nonce round.Nonce) error {
	sent := d.sentLocalPath(n, nonce)
	if !durable.MayExist(sent) {
		return nil
	}
	return d.withLocalLock(func() error {
		if !durable.MayExist(sent) { // Another process was quicker.
			return nil
		}
		if err := durable.Rename(sent, d.localPath(n)); err != nil {
			return err
		}
		d.dropLocal(n, n)
		return nil
	})
}

func (d Dir) withLocalLock(do func() error) error {
	unlock, err := durable.Lock(d.path("", localDir))
	if err != nil {
		return err
	}
	return errors.Join(do(), unlock())
}

// DropLocal deletes what was kept, since an update with no local part has got a receipt.
func (d Dir) DropLocal() { d.dropLocal(^round.Number(0), 0) }

// dropLocal deletes the drafts and notes up to one round, and what was kept for any round but another.
func (d Dir) dropLocal(upTo, but round.Number) {
	files, _ := d.files(localDir, "")
	for name, n := range files {
		path := d.path(localDir, name)
		if path != d.localPath(but) && (n <= upTo || path == d.localPath(n)) {
			os.Remove(path)
		}
	}
}

// LocalIsNewestUpTo returns the last round up to which the bank is known to have no later update than the kept one.
// If nothing is kept, it is the round before the first draft, or the highest number if there is none.
func (d Dir) LocalIsNewestUpTo() (round.Number, error) {
	kept, keptErr := d.newestLocal()
	noted, notedErr := d.highestRound(localDir)
	if kept != 0 {
		return max(kept, noted), notedErr
	}
	sent, err := d.files(localDir, sentSuffix)
	upTo := ^round.Number(0)
	for _, n := range sent {
		upTo = min(upTo, n-1)
	}
	return upTo, errors.Join(keptErr, err)
}

// NoteLocalIsNewest notes that no round after the kept update has one of this bank's, up to round n.
func (d Dir) NoteLocalIsNewest(n round.Number) {
	if _, err := notes.WriteOnce(d.recordPath(localDir, n), &n); err == nil { // Without it, the nodes are asked again.
		d.drop(localDir, ".json", n-1)
		d.drop(localDir, sentSuffix, n)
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
