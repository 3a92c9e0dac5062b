package policy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A revert changes no published round and no link between manifests. It gives up the round under way, and makes an
// earlier round the base of the next one that publishes.

// Revert says that banks train from round To, from round From on.
type Revert struct {
	To   round.Number `json:"to"`
	From round.Number `json:"from"`
	// FollowsLoss is set if a restore or a recovery had lost rounds after the latest. Banks may still have those, so
	// even a revert to the latest round then binds them. Only a [Policy] knows this.
	FollowsLoss bool `json:"follows_loss,omitempty"`
}

// Reverts has those of a model, the oldest first.
type Reverts []Revert

// RevertsIn returns the reverts of a chain that has passed a [Log].
func RevertsIn(orders []*SignedOrder) (reverts Reverts) {
	for _, signed := range orders {
		if o := signed.Peek(); o.Revert != 0 {
			reverts = append(reverts, Revert{To: o.Revert, From: o.from()})
		}
	}
	return reverts
}

// LastBetween returns the last revert that was given after round previous had published and before round n opened,
// or the zero value.
func (all Reverts) LastBetween(previous, n round.Number) Revert {
	for _, r := range slices.Backward(all) {
		if previous < r.From && r.From <= n {
			return r
		}
	}
	return Revert{}
}

// Between returns the revert that decides the base of round n, which follows the published round previous.
// It returns the zero value if the round follows previous as any other would.
func (all Reverts) Between(previous, n round.Number) Revert {
	if r := all.LastBetween(previous, n); r.To < previous || r.To == previous && r.FollowsLoss {
		return r
	}
	return Revert{} // It has only undone the revert before it.
}

// BaseOf returns the round from which round n is trained, if it follows the published round previous.
func (all Reverts) BaseOf(previous, n round.Number) round.Number {
	return cmp.Or(all.Between(previous, n).To, previous)
}

// BaseAfter returns the round from which banks train while some round is the latest.
func (all Reverts) BaseAfter(latest round.Number) round.Number {
	return all.BaseOf(latest, ^round.Number(0))
}

// Rounds is a run of round numbers.
type Rounds struct {
	First round.Number `json:"first"`
	Last  round.Number `json:"last"`
}

// Discarded returns the rounds from which the model no longer descends, the oldest first.
func (all Reverts) Discarded() (runs []Rounds) {
	upTo := ^round.Number(0)
	for _, r := range slices.Backward(all) {
		if r.From > upTo { // A later revert has gone back to before this one.
			continue
		}
		upTo = r.To
		if r.To+1 < r.From {
			runs = append(runs, Rounds{r.To + 1, r.From - 1})
		}
	}
	slices.Reverse(runs)
	return runs
}

// RecentlyDiscarded leaves out the runs that are so far before the latest round that no bank remembers them.
func (all Reverts) RecentlyDiscarded(latest round.Number) []Rounds {
	const remembered = 256
	return slices.DeleteFunc(all.Discarded(), func(r Rounds) bool { return r.Last+remembered < latest })
}

// IsDiscarded reports whether the model no longer descends from round n.
func (all Reverts) IsDiscarded(n round.Number) bool {
	return slices.ContainsFunc(all.Discarded(), func(r Rounds) bool { return r.First <= n && n <= r.Last })
}

func (p *Policy) decideRevert(o *Order) (effect, error) {
	if p.Shape != nil && p.Shape.Plan.Summed {
		return nil, ErrRevertsASum
	}
	if err := p.checkHasPublished(o.Revert, o.At); err != nil {
		return nil, err
	}
	next := o.At.Latest + 1
	lastGiven := p.Reverts.LastBetween(o.At.Latest, o.from()).From
	if o.Revert == p.Reverts.BaseAfter(o.At.Latest) && !p.hasLostSince(max(next, lastGiven), o.At) {
		return nil, nil
	}
	return func(p *Policy) {
		p.Reverts = append(p.Reverts, Revert{o.Revert, o.from(), p.hasLostSince(next, o.At)})
		p.revertedAfter = uint64(len(p.Orders))
		if _, isGivenUp := p.Gaps.Of(o.At.Newest); o.GivesUp(o.At.Newest) && !isGivenUp {
			p.giveUp(o.At.Newest, fmt.Sprintf("%s has reverted the model to round %d", o.Operator, o.Revert))
		}
	}, nil
}

// hasLostSince reports whether a restore or a recovery has lost a round from n on, where n is after the latest.
// Until the order to resume, only the numbers show that: no order has given those rounds up, and a later one has opened.
func (p *Policy) hasLostSince(n round.Number, at round.Moment) bool {
	return n < p.ResumedAt || n < at.Newest && n <= p.Gaps.LastOutside(at.Newest-1)
}

// CheckIsNoRepeat refuses a revert to round to if the last revert was the same, and rounds have published since. The
// command may only have been repeated, so it must name one of those rounds as bad, and that must still be in the model.
func (all Reverts) CheckIsNoRepeat(to, bad, latest round.Number) error {
	switch base := all.BaseAfter(latest); {
	case base == to:
		return nil
	case bad != 0 && (bad <= to || bad > latest):
		return refusal.New(refusal.BadRequest, "--discard takes a published round after round %d, and the latest is %d",
			to, latest)
	case bad != 0 && all.IsDiscarded(bad):
		return refusal.New(refusal.BadRequest, "nothing was changed, since round %d is discarded already, and banks "+
			"now train from round %d. If that is bad too, give --discard %[2]d", bad, base)
	case bad == 0 && len(all) > 0 && all[len(all)-1].To == to:
		return refusal.New(refusal.BadRequest, "nothing was changed, since the model has been reverted to round %d "+
			"already, and banks have trained on from that to round %d. If that is bad too, add --discard %[2]d", to, base)
	}
	return nil
}

// ErrRevertsASum refuses a revert in a summed model.
var ErrRevertsASum = refusal.New(refusal.BadRequest,
	"this model is summed, so no round is the base of another; have the banks send the sum again")

func (p *Policy) checkHasPublished(n round.Number, at round.Moment) error {
	if _, isGivenUp := p.Gaps.Of(n); isGivenUp || n == 0 || n > at.Latest {
		return refusal.New(refusal.BadRequest,
			"round %d has not published; 'sealedsum status --json' lists the rounds that are retained", n)
	}
	return nil
}

// MaxPins bounds the disk that pinned rounds take.
const MaxPins = 16

// Pin keeps a round from expiring.
type Pin struct {
	Round round.Number `json:"round"`
	// In a model of differences, Snapshot is the tag of one that leads to Round. The rounds since From stay too.
	Snapshot round.Hash   `json:"snapshot,omitzero"`
	From     round.Number `json:"from,omitempty"`
}

// Holds reports whether the pin keeps round n.
func (pin Pin) Holds(n round.Number) bool { return cmp.Or(pin.From, pin.Round) <= n && n <= pin.Round }

// PinsNeed reports whether any of some pins keeps the snapshot that has a tag.
func PinsNeed(pins []Pin, tag round.Hash) bool {
	return slices.ContainsFunc(pins, func(pin Pin) bool { return pin.Snapshot == tag })
}

// decidePin lets a round have several pins, or one operator could spoil it with a pin that names no snapshot.
func (p *Policy) decidePin(o *Order) (effect, error) {
	pin := *o.Pin
	switch err := p.checkHasPublished(pin.Round, o.At); {
	case err != nil || slices.Contains(p.Pins, pin):
		return nil, err
	case pin.From > pin.Round:
		return nil, refusal.New(refusal.BadRequest, "round %d cannot lead to round %d", pin.From, pin.Round)
	case len(p.Pins) == MaxPins:
		return nil, refusal.New(refusal.BadRequest,
			"a model may have at most %d pinned rounds; free one with 'sealedsum round pin --undo'", MaxPins)
	}
	return func(p *Policy) { p.Pins = append(p.Pins, pin) }, nil
}

func (p *Policy) unpin(n round.Number) effect {
	if !p.IsPinned(n) {
		return nil
	}
	return func(p *Policy) {
		p.Pins = slices.DeleteFunc(slices.Clone(p.Pins), func(pin Pin) bool { return pin.Round == n })
	}
}

// IsPinned reports whether an order has pinned round n, which was retained then.
func (p *Policy) IsPinned(n round.Number) bool {
	return slices.ContainsFunc(p.Pins, func(pin Pin) bool { return pin.Round == n })
}

// Spares reports whether round n must not expire, however old it is, while some round is the latest.
func (p *Policy) Spares(n, latest round.Number) bool {
	return n == p.Reverts.BaseAfter(latest) || slices.ContainsFunc(p.Pins, func(pin Pin) bool { return pin.Holds(n) })
}
