package ingest

import (
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// An update reaches its third disk in one of two forms. Its pieces can be pushed there from memory, which saves its
// entry at the commit. Or one sum takes many updates there together, for a fraction of the bytes and a longer wait.
// journal/third-copy.md has the measurements.
const (
	// UsualPushBytes is the size of a group's round up to which its pieces are pushed, unless the links are narrow.
	UsualPushBytes = 128 << 20
	// They are narrow if the round would outlast its deadline even at the best rate that a copy has lately had.
	// A short deadline counts as narrowAfter, so that a busy processor does not pass for a narrow link.
	narrowAfter = 30 * time.Second
	// bankBytes is what a bank's requests and syncs cost, as so many more bytes.
	bankBytes = 256 << 10
	// In any other round, a node that has heard from busyBanks within busyWithin leaves the third copy to a sum.
	// A checkpoint costs about as much as three pushed updates.
	busyBanks, busyWithin = 4, 5 * time.Second
	// longestTwice keeps a second copy from holding up a round of very large updates, which banks' links limit anyway.
	longestTwice = 40 * time.Second
	// arrivingWithin outlasts the time between two checks of a piece that is on its way in.
	arrivingWithin = 2 * time.Second
)

// uploads is what a node remembers of the uploads to the newest round.
type uploads struct {
	mu    sync.Mutex
	round round.Number
	banks map[round.Bank]*activity
	// recent has the last busyBanks that were heard, the latest last.
	recent []*activity
}

type activity struct {
	heardAt time.Time
	// isSummed stays set, since a pushed piece is wasted if another of its update needs a sum.
	isSummed bool
}

// hear notes that a bank's piece is on its way in, and reports whether the node has been busy during that upload.
func (u *uploads) hear(n round.Number, bank round.Bank) (isBusy bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n != u.round {
		u.round, u.banks, u.recent = n, map[round.Bank]*activity{}, nil
	}
	a := u.banks[bank]
	if a == nil {
		a = new(activity)
		u.banks[bank] = a
	}
	a.heardAt = time.Now()
	u.recent = append(slices.DeleteFunc(u.recent, func(other *activity) bool { return other == a }), a)
	u.recent = u.recent[max(len(u.recent)-busyBanks, 0):]
	a.isSummed = a.isSummed || len(u.recent) == busyBanks && time.Since(u.recent[0].heardAt) < busyWithin
	return a.isSummed
}

// IsArriving reports whether a piece of a bank's is on its way into this node.
func (s *Service) IsArriving(n round.Number, bank round.Bank) bool {
	u := &s.uploads
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.round == n && u.banks[bank] != nil && time.Since(u.banks[bank].heardAt) < arrivingWithin
}

// AskForTwice is a busy node's wish to a bank. It is empty while pieces go to three replicas, and after the deadline.
// A link that needs over a quarter of the deadline has no room to spare.
func (s *Service) AskForTwice(n round.Number, bank round.Bank) api.Twice {
	state, _ := s.View.State()
	r := state.Rounds[n]
	if r == nil || r.Phase != round.Open || len(r.Groups) == 0 || s.pushesThird(r, bank) {
		return api.Twice{}
	}
	left := r.Deadline - s.RoundAge(state)
	if left <= 0 {
		return api.Twice{}
	}
	return api.Twice{WithinMs: min(r.Deadline/4, longestTwice).Milliseconds(), LeftMs: left.Milliseconds()}
}

// pushesThird reports whether a bank's pieces go to all three replicas. A huge round's always do, since its sums
// would take too long.
func (s *Service) pushesThird(r *round.Round, bank round.Bank) bool {
	if isHuge := s.Blobs.IsHuge(r); isHuge || r.Phase != round.Open || s.PushBytes < 0 {
		return isHuge
	}
	banks, each := int64(r.Banks/len(r.Groups)), r.Params.WholeUpdateBytes()
	isCheap := banks*(each+bankBytes) <= s.PushBytes && s.Pace.AtBest(int(banks*each)) <= max(r.Deadline, narrowAfter)
	return isCheap || !s.uploads.hear(r.Number, bank)
}
