package blobs

import (
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// partials remembers the partial sums that this process has stored.
type partials struct {
	mu sync.Mutex
	// own has each shard's sums in the order in which they were stored. The last is the one in use.
	own     map[round.GroupShard][]record.PartialSum
	changed chan struct{}
	// stored has a channel for each shard that somebody waits for, which its next sum closes.
	stored map[Shard]chan struct{}
	// checked has each group's last two answers from [rules.State.CheckedSums] that were not nil.
	checked map[round.GroupID][2][]record.PartialSum
}

func partialFile(id round.GroupShard, sum record.PartialSum) File {
	return Shard{id.Round, id.Shard}.Partial(sum.Hash)
}

func (p *partials) newest(id round.GroupShard) record.PartialSum {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sums := p.own[id]; len(sums) > 0 {
		return sums[len(sums)-1]
	}
	return record.PartialSum{}
}

func (p *partials) list(id round.GroupShard) []record.PartialSum {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.own[id])
}

func (p *partials) add(id round.GroupShard, sum record.PartialSum) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own[id] = append(p.own[id], sum)
	close(p.changed)
	p.changed = make(chan struct{})
	if shard := (Shard{id.Round, id.Shard}); p.stored[shard] != nil {
		close(p.stored[shard])
		delete(p.stored, shard)
	}
}

// takeEarlier forgets the sums of a shard that cover fewer receipts than a later
// one, apart from some that are spared, and returns those whose files no other sum needs.
func (p *partials) takeEarlier(
	id round.GroupShard, later record.PartialSum, spared ...record.PartialSum,
) (earlier []record.PartialSum) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own[id] = slices.DeleteFunc(p.own[id], func(sum record.PartialSum) bool {
		mayGo := sum.Receipts < later.Receipts && !slices.Contains(spared, sum)
		if mayGo {
			earlier = append(earlier, sum)
		}
		return mayGo
	})
	// Files are named by their content, and a bank that sends zeros leaves a sum's bytes as they were.
	return slices.DeleteFunc(earlier, func(sum record.PartialSum) bool { return p.uses(partialFile(id, sum)) })
}

// uses reports whether a file is that of a remembered sum of any group. The caller holds the lock.
func (p *partials) uses(f File) bool {
	for id, sums := range p.own {
		if slices.ContainsFunc(sums, func(sum record.PartialSum) bool { return partialFile(id, sum) == f }) {
			return true
		}
	}
	return false
}

func (p *partials) forget(match func(round.Number) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.own, func(id round.GroupShard, _ []record.PartialSum) bool { return match(id.Round) })
	maps.DeleteFunc(p.checked, func(id round.GroupID, _ [2][]record.PartialSum) bool { return match(id.Round) })
	maps.DeleteFunc(p.stored, func(id Shard, _ chan struct{}) bool { return match(id.Round) })
}

// addsUp reports whether a sum's fingerprint is known to be right. That takes a look at every shard, so the answer is
// kept for the others.
func (s *Store) addsUp(state *rules.State, id round.GroupShard, sum record.PartialSum) bool {
	isAmong := func(sums []record.PartialSum) bool { return id.Shard < len(sums) && sums[id.Shard] == sum }
	p := &s.partials
	p.mu.Lock()
	known := p.checked[id.GroupID]
	p.mu.Unlock()
	if slices.ContainsFunc(known[:], isAmong) {
		return true
	}
	sums, _ := state.CheckedSums(id.GroupID, sum.Receipts)
	if !isAmong(sums) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.checked == nil {
		p.checked = map[round.GroupID][2][]record.PartialSum{}
	}
	p.checked[id.GroupID] = [2][]record.PartialSum{sums, known[0]}
	return true
}

// Partial returns the newest partial sum of a shard that is durable here. If there
// is none, or it has been found damaged, the answer covers no receipts.
func (s *Store) Partial(id round.GroupShard) record.PartialSum {
	if sum := s.partials.newest(id); s.Holds(partialFile(id, sum)) {
		return sum
	}
	return record.PartialSum{}
}

// PartialsChanged returns a channel that closes when the next partial sum has been stored.
func (s *Store) PartialsChanged() chan struct{} {
	s.partials.mu.Lock()
	defer s.partials.mu.Unlock()
	return s.partials.changed
}

// PartialStored is PartialsChanged for one shard.
func (s *Store) PartialStored(id Shard) chan struct{} {
	s.partials.mu.Lock()
	defer s.partials.mu.Unlock()
	if s.partials.stored[id] == nil {
		s.partials.stored[id] = make(chan struct{})
	}
	return s.partials.stored[id]
}

// PutPartial stores a partial sum that the caller has made or checked.
func (s *Store) PutPartial(id round.GroupShard, sum record.PartialSum, data []byte) error {
	err := s.Put(partialFile(id, sum), data)
	if err == nil {
		s.partials.add(id, sum)
	}
	return err
}

// RecoverPartial takes a partial sum into use if an earlier process left it on this disk.
func (s *Store) RecoverPartial(id round.GroupShard, sum record.PartialSum) bool {
	f := partialFile(id, sum)
	data, err := s.Load(f, nil)
	if err == nil && !s.Holds(f) {
		err = s.Put(f, data) // Its last write failed, so a power cut could take it.
	}
	if err != nil || !s.Holds(f) {
		return false
	}
	s.partials.add(id, sum)
	return true
}

// ForgetPartials takes some of a shard's sums out of use. Their files stay until the round retires, since only the
// ledger says that they are void.
func (s *Store) ForgetPartials(id round.GroupShard, isVoid func(record.PartialSum) bool) {
	s.partials.mu.Lock()
	defer s.partials.mu.Unlock()
	s.partials.own[id] = slices.DeleteFunc(s.partials.own[id], isVoid)
}

// DeleteEarlierPartials deletes the sums of a shard that cover less than one that two nodes
// agree on. The caller names that sum, because a newer one may have been stored since it looked.
// Any sums that an earlier process left stay until the round retires.
//
// The newest that three nodes have signed stays too. A sum with two signers is of no use to
// a new replica once either is revoked, and this disk may lack the pieces of the earlier one.
func (s *Store) DeleteEarlierPartials(id round.GroupShard, agreed record.PartialSum) {
	own, state := s.partials.list(id), s.state()
	if len(own) < 2 {
		return
	}
	var lasting record.PartialSum
	for _, sum := range own {
		if sum.Receipts > lasting.Receipts && sum.Receipts <= agreed.Receipts && state.IsLasting(id, sum) {
			lasting = sum
		}
	}
	mayGo := func(sum record.PartialSum) bool { return sum.Receipts < agreed.Receipts && sum != lasting }
	// That sum may also have been found damaged since. An earlier one is then this
	// disk's only copy of the first receipts.
	if !slices.ContainsFunc(own, mayGo) || !s.isViewLogged() || !s.Holds(partialFile(id, agreed)) {
		return
	}
	for _, sum := range s.partials.takeEarlier(id, agreed, lasting) {
		if !s.Holds(partialFile(id, agreed)) {
			return // Each removal takes time. The sums that are left stay until the round retires.
		}
		f := partialFile(id, sum)
		s.inventory.forgetFile(f)
		if err := s.disk.removeFile(f.name()); err != nil {
			s.log.Warn("cannot delete an old partial sum", "error", err)
		}
		s.inventory.forgetFile(f) // a reader may have found it sound meanwhile
	}
}
