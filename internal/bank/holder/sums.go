package holder

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A manifest names the very bytes of each sealed sum, and no two sealings are alike. So a holder keeps its first,
// in case the nodes lose the manifest. It is no secret, and outlives the shares.
// It also keeps the other holders', which a node gives it before it vouches. The manifest's hash will check those.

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

// lodgeSums keeps one set from each node, so that a liar can neither fill the disk nor keep the true set out.
func (d disk) lodgeSums(scope holders.Scope, node string, sums []round.KeySum) error {
	isTooLarge := func(sum round.KeySum) bool {
		return len(sum.Sealed) > round.MaxSealedBytes || len(sum.Signature) > ed25519.SignatureSize
	}
	if len(sums) > round.MaxHolders || slices.ContainsFunc(sums, isTooLarge) {
		return refusal.New(refusal.BadRequest, "no round has such key sums")
	}
	if d.readSum(scope) == nil {
		return refusal.New(refusal.NotHeld, "this holder has kept no sum of round %d", scope.Round)
	}
	text, err := durable.EncodeRecord(sums)
	if err != nil {
		return err
	}
	name := func(kind string, of []byte) string {
		return d.path("sums", fmt.Sprint(sumsPrefix(scope, kind), round.HashOf(of), extension(scope)))
	}
	isSame, err := d.recordOnce(name("from", []byte(node)), fmt.Appendln(nil, round.HashOf(text)))
	if err == nil && isSame {
		isSame, err = d.recordOnce(name("set", text), text)
	}
	if err == nil && !isSame {
		return refusal.New(refusal.Forbidden,
			"%s has given other sums for round %d, or they have rotted", node, scope.Round)
	}
	return err
}

func sumsPrefix(scope holders.Scope, kind string) string {
	return fmt.Sprintf("%d-%s-%s-", scope.Round, scope.Charter, kind)
}

// readLodged returns one of a round's sets, counted from 1. It returns nil if there is none, or it is damaged.
func (d disk) readLodged(scope holders.Scope, set int) (sums []round.KeySum) {
	names, _ := d.List(d.path("sums")) // Without the folder there are none.
	names = slices.DeleteFunc(names, func(name string) bool {
		_, model, _ := strings.Cut(name, ".")
		return model != scope.Model || !strings.HasPrefix(name, sumsPrefix(scope, "set"))
	})
	if set < 1 || set > len(names) {
		return nil
	}
	if text, err := d.Read(d.path("sums", names[set-1])); err != nil || !durable.DecodeRecord(text, &sums) {
		return nil
	}
	return sums
}

func (d disk) dropOldSums(unmasked holders.Scope) (err error) {
	unmasked.Round -= min(unmasked.Round, keptSums)
	old, _ := d.recordsBefore("sums", unmasked) // the next round tries again
	for path := range old {
		err = errors.Join(err, d.RemoveAll(path))
	}
	return err
}
