package keeper

// The pin says which snapshot on the disk is whole. It is there, absent, damaged, or unknown for now.

import (
	"errors"
	"io/fs"

	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// readPin is called at each turn until the disk has answered. Until then the node says that it does not know what it
// has, deletes nothing, and puts nothing in its place but a snapshot that leads to the model.
func (k *Keeper) readPin() {
	p, x, err := k.folder().Pin()
	switch {
	case err == nil:
		k.held = &kept{pin: p, index: x, tag: p.Tag()}
	case errors.Is(err, snapshot.ErrDamagedPin):
		k.Log.Warn("the snapshot of the base must be copied again", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		k.doubtPin(err)
		return
	}
	if k.isPinInDoubt {
		k.Reread()
	}
	k.hasRead, k.isPinInDoubt = true, false
}

func (k *Keeper) doubtPin(why error) {
	if !k.isPinInDoubt {
		k.Log.Warn("the pin of the snapshot of the base cannot be read; check the disk", "error", why)
		k.Reread()
	}
	k.isPinInDoubt = true
}

// scrubPin writes the pin again if a restart would not find it, and reports whether the disk is now as it should be.
func (k *Keeper) scrubPin() bool {
	defer k.lock()()
	if k.held == nil {
		return k.hasRead
	}
	err := k.checkPin()
	if err != nil && k.folder().PutPin(k.held.pin) == nil && k.checkPin() == nil {
		k.Log.Warn("the pin of the snapshot of the base was written again", "error", err)
	} else if err != nil {
		k.doubtPin(err)
		return false
	}
	k.isPinInDoubt = false
	return true
}

func (k *Keeper) checkPin() error {
	p, _, err := k.folder().Pin()
	if err == nil && (p.Tag() != k.held.tag || p.Round != k.held.pin.Round) {
		return snapshot.ErrDamagedPin
	}
	return err
}
