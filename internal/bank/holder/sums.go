package holder

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A manifest names the very bytes of each sealed sum, and no two sealings are alike. So a holder keeps its first,
// in case the nodes lose the manifest. It is no secret, and outlives the shares.

// keptSums is for how many rounds.
const keptSums = 64

// firstSum returns the sum that this holder first sealed in a round, or else this one. No round waits for that file.
func (h *Holder) firstSum(scope holders.Scope, sum *round.KeySum) *round.KeySum {
	text, err := durable.EncodeRecord(sum)
	if err = cmp.Or(err, h.disk.MkdirAll(h.disk.path("sums"))); err == nil {
		err = h.disk.Create(h.disk.path("sums", roundName(scope)), text)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		h.Log.Warn("cannot keep a copy of the sealed sum", "round", scope.Round, "error", err)
	}
	return cmp.Or(h.disk.readSum(scope), sum)
}

// readSum returns nil if there is none, or it is damaged.
func (d disk) readSum(scope holders.Scope) *round.KeySum {
	sum := new(round.KeySum)
	if text, err := d.Read(d.path("sums", roundName(scope))); err != nil || !durable.DecodeRecord(text, sum) {
		return nil
	}
	return sum
}

func (d disk) dropOldSums(unmasked holders.Scope) (err error) {
	unmasked.Round -= min(unmasked.Round, keptSums)
	old, _ := d.recordsBefore("sums", unmasked) // the next round tries again
	for path := range old {
		err = errors.Join(err, d.RemoveAll(path))
	}
	return err
}
