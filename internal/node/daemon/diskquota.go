package daemon

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A model may take any free space but that which the others need for their next
// rounds. No model can claim more than an equal part of the disk in that way. But no model
// may take the room for the sums of another's round that has its quorum, or neither might ever publish again.

// measurementLife bounds how long files that have been deleted can count against a model.
const measurementLife = 10 * time.Second

// diskUse is one model's claim on the disk, in bytes.
type diskUse struct{ holds, needs int64 }

// allowance returns how much more model i may store.
func allowance(free int64, uses []diskUse, i int) int64 {
	capacity := free
	for _, u := range uses {
		capacity += u.holds
	}
	keptFor := func(u diskUse) int64 { return max(min(capacity/int64(len(uses))-u.holds, u.needs), 0) }
	unclaimed := free
	for j, u := range uses {
		if j != i {
			unclaimed -= keptFor(u)
		}
	}
	return max(unclaimed, keptFor(uses[i]))
}

// mayStore reports whether a model may take so many of the disk's free bytes.
func (m *machine) mayStore(asker *model, bytes, free int64) bool {
	all := m.models.all()
	if len(all) == 1 {
		return true
	}
	uses, self, othersNeed := make([]diskUse, len(all)), 0, int64(0)
	node, sums := round.NodeName(m.config.Name), make([]int64, len(all))
	for i, md := range all {
		state, _ := md.ledger.State()
		uses[i].needs = roundBytes(state, node)
		if md == asker {
			self = i
			continue
		}
		// A round that lacks banks may wait for good. It takes no piece without room for its sums, so it has that room
		// when it gets its last receipt.
		if r := state.Current(); r != nil && (r.Phase != round.Open ||
			state.ReceiptCount(r) >= r.Quorum && !state.AwaitsWeight(r)) {
			sums[i] = md.node.Blobs.RoomForSumsToCome(r)
		}
		othersNeed += max(uses[i].needs, sums[i])
	}
	// Measuring the folders is slow, and needed only when the disk is getting full.
	if bytes <= free-othersNeed {
		return true
	}
	for i, holds := range m.diskUse.recent(len(all), func() []int64 { return m.measure(all) }) {
		uses[i].holds = holds
		if sums[i] > free+holds {
			sums[i] = 0 // This disk is too small for that round in any case, and its receipts are other nodes'.
		}
	}
	unpromised := free
	for _, kept := range sums {
		unpromised -= kept
	}
	return bytes <= min(allowance(free, uses, self), unpromised)
}

// roundBytes is a generous estimate of what a model's next round puts on one node, with the results
// that it has yet to retain.
func roundBytes(s *rules.State, node round.NodeName) int64 {
	// Partial sums and results take about as much as a few more banks.
	const sumsAsBanks = 8
	r := s.Rounds[s.Newest]
	if r == nil {
		return 0
	}
	bytesHere, aggregateBytes := r.BytesAt(node)
	need := float64(bytesHere) * float64(r.Banks/len(r.Groups)+sumsAsBanks)
	need += float64(bytesHere+aggregateBytes) * max(float64(s.Settings.RetainRounds-len(s.Rounds))+1, 0)
	return int64(min(need, math.MaxInt64/(policy.MaxAddedModels+2)))
}

// diskUsage remembers how much each model holds. Finding that out walks the whole
// store, so it is done in the background, and no upload waits for it.
type diskUsage struct {
	last      atomic.Pointer[measurement]
	measuring atomic.Bool
}

type measurement struct {
	holds []int64
	at    time.Time
}

// recent returns the last measurement of so many models, and starts another if one is due. It
// returns nil if there is none that it can trust. Each model then counts as empty for a moment.
func (u *diskUsage) recent(models int, measure func() []int64) []int64 {
	last := u.last.Load()
	isTrusted := last != nil && len(last.holds) == models && time.Since(last.at) < measurementLife
	if (!isTrusted || time.Since(last.at) > timing.Retry) && u.measuring.CompareAndSwap(false, true) {
		go func() {
			defer u.measuring.Store(false)
			holds := measure()
			u.last.Store(&measurement{holds, time.Now()})
		}()
	}
	if !isTrusted {
		return nil
	}
	return last.holds
}

// measure returns how many bytes each model holds. The added models' folders lie within the first's.
func (m *machine) measure(all []*model) []int64 {
	holds := []int64{m.disk.Bytes(".")}
	for _, added := range all[1:] {
		its := m.disk.Bytes(blobs.ModelFolder(added.name))
		holds[0] -= its
		holds = append(holds, its)
	}
	return holds
}
