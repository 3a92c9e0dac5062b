package ingest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxVersions bounds the different pieces that one bank may store for one
	// shard of a round that is not delayed. Each fresh encryption after a restart is one.
	maxVersions = 8
	// maxVersionsInOutage is how many of them it may use while too few key holders could pass an upload.
	// A bank that trains between its tries would otherwise have none left when they return, here or at the holders.
	maxVersionsInOutage = maxVersions / 2
	// A delayed round may be waiting for this very bank. So it takes moreVersions once it is firstDelay
	// past its deadline, and again each time that the delay has doubled. All replicas do so at about the same time.
	moreVersions, firstDelay = 2, time.Minute
)

// leeway is what a bank's limit depends on.
type leeway struct {
	delay  time.Duration // of the round, past its deadline
	outage error         // says which key holders the round is waiting for
}

// check refuses another piece to a bank that has stored so many.
func (l leeway) check(h record.Header, stored int) error {
	limit, next := maxVersions, firstDelay
	for ; next <= l.delay && next > 0; next *= 2 {
		limit += moreVersions
	}
	switch {
	case l.outage != nil && stored >= maxVersionsInOutage:
		return l.outage
	case stored < limit:
		return nil
	case l.delay > 0:
		return refusal.New(refusal.Unavailable, "%s has started %d different uploads in round %d; "+
			"finish one of them, or try again in %s", h.Bank, stored, h.Round, (next - l.delay).Round(time.Second))
	}
	return refusal.New(refusal.Forbidden, "%s has started %d different uploads in round %d; "+
		"finish one of them, or wait for the round's deadline or the next round", h.Bank, stored, h.Round)
}

func (s *Service) leewayOf(state *rules.State, r *round.Round, bank round.Bank) (l leeway) {
	if r.Phase != round.Open {
		return l
	}
	l.delay = s.RoundAge(state) - r.Deadline
	if receipt, _ := state.ReceiptOf(r.Number, bank); receipt == nil && hasKeyHolders(r) {
		l.outage = s.Outage(r)
	}
	return l
}

type bankShard struct {
	bank  round.Bank
	shard int
}

// versions keeps one bank from filling the disk with uploads that it never finishes.
type versions struct {
	mu   sync.Mutex
	seen map[round.Number]map[bankShard][]round.Hash
}

// admit counts a piece against its bank's limit, unless it has been counted before.
func (v *versions) admit(state *rules.State, h record.Header, hash round.Hash, l leeway) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.seen[h.Round] == nil {
		// Only the newest round can be open, so the earlier ones' counts are of no more use.
		maps.DeleteFunc(v.seen, func(n round.Number, _ map[bankShard][]round.Hash) bool { return n < state.Newest })
		v.seen[h.Round] = map[bankShard][]round.Hash{}
	}
	seen, key := v.seen[h.Round], bankShard{h.Bank, h.Shard}
	if slices.Contains(seen[key], hash) {
		return nil
	}
	if err := l.check(h, len(seen[key])); err != nil {
		return err
	}
	seen[key] = append(seen[key], hash)
	return nil
}

// bytesStored is how much of a bank's latest upload this disk has.
func (s *Service) bytesStored(r *round.Round, bank round.Bank) (bytes int) {
	s.versions.mu.Lock()
	defer s.versions.mu.Unlock()
	for shard := range r.Shards() {
		hashes := s.versions.seen[r.Number][bankShard{bank, shard}]
		if len(hashes) > 0 && s.Blobs.Holds(blobs.Shard{Round: r.Number, Index: shard}.Piece(hashes[len(hashes)-1])) {
			bytes += r.PieceBytes(shard)
		}
	}
	return bytes
}
