package history

import (
	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// OfModel returns the folder of an added model.
func (d Dir) OfModel(name string) Dir { return Dir(d.path(modelsDir, name)) }

// ModelOrigin returns how an added model began, or nil if the bank has yet to learn that.
func (d Dir) ModelOrigin() (*policy.Origin, error) {
	return notes.Read[policy.Origin](d.path("", originFile))
}

// KeepModelOrigin returns the origin that was kept first.
func (d Dir) KeepModelOrigin(origin *policy.Origin) (*policy.Origin, error) {
	return notes.WriteOnce(d.path("", originFile), origin)
}

// Shapes returns what KeepShapes has kept, or nil.
func (d Dir) Shapes() (*[]policy.OrderedShape, error) {
	return notes.Read[[]policy.OrderedShape](d.path("", shapesFile))
}

// KeepShapes replaces its file. If two processes race, the older list may win, and
// that only costs another reading of the orders.
func (d Dir) KeepShapes(list []policy.OrderedShape) error {
	return notes.Replace(d.path("", shapesFile), list)
}

// FirstUse returns a round from which a key is known to be in use, or 0.
func (d Dir) FirstUse(key round.KeyID) (round.Number, error) {
	n, err := notes.Read[round.Number](d.recordPath(firstUseDir, key))
	if n == nil {
		return 0, err
	}
	return *n, nil
}

// KeepFirstUse keeps the earliest round that it is given. One node can sign a receipt for a round that is far
// ahead, and the bank would otherwise be free to go back to an older key until then. If two processes race,
// the later round may win, until the next call.
func (d Dir) KeepFirstUse(key round.KeyID, n round.Number) error {
	path := d.recordPath(firstUseDir, key)
	if first, err := notes.WriteOnce(path, &n); err != nil || *first <= n {
		return err
	}
	return notes.Replace(path, &n)
}
