package blobs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A round's receipts leave the ledger when it retires, and an audit fails without the
// banks' signatures in them. So each group's signatures are a file, which every replica
// of that group must hold from the round's publication until it expires.

func consentsFile(id round.GroupID) File {
	return File{Shard: Shard{id.Round, id.Group}, kind: consents}
}

// HeldConsents lists the groups of a round whose signatures this node must hold, and does.
func (s *Store) HeldConsents(r *round.Round) []int {
	return slices.DeleteFunc(r.GroupsOf(s.self), func(group int) bool {
		return !s.Holds(consentsFile(round.GroupID{Round: r.Number, Group: group}))
	})
}

// Consents gives an auditor or another node all the banks' signatures of a published round
// that this node has, in its files or still in its view of the ledger. The caller checks them.
func (s *Store) Consents(n round.Number) ([]byte, error) {
	state := s.state()
	if state.LacksRecord(n) { // The disk may have them, so the caller must not take them for lost.
		return nil, refusal.New(refusal.Unavailable, "%s lacks the record of round %d; try again", s.self, n)
	}
	var all []byte
	var failures []error
	isUnread := false
	if r := state.Rounds[n]; r != nil && r.IsPublished() {
		for _, group := range s.groupsOfConsents(r) {
			id := round.GroupID{Round: n, Group: group}
			data, err := s.Load(consentsFile(id), nil)
			if err != nil {
				failures = append(failures, err)
				receipts, _ := state.ReceiptsOf(id) // the caller asks other nodes for the groups that are left out
				if data = record.ConsentsOf(receipts).Bytes(); len(data) == 0 {
					data = s.draft(n, strconv.Itoa(group))
				}
				isUnread = isUnread || len(data) == 0 && !isAbsent(err)
			}
			all = append(all, data...)
		}
	}
	// What is left out must be what this node lacks, or the caller might take it for lost.
	if len(all) == 0 || isUnread {
		return nil, s.refuseFile(fmt.Sprintf("the signatures of round %d", n), failures...)
	}
	return all, nil
}

// groupsOfConsents lists a round's groups, and any more whose signatures are on this disk.
// A record that was deleted and put back has one group, however many the round had.
func (s *Store) groupsOfConsents(r *round.Round) (groups []int) {
	for group := range r.Groups {
		groups = append(groups, group)
	}
	names, _ := s.disk.List(roundFolder(r.Number)) // The record's own groups must not depend on this.
	for _, name := range names {
		number, isConsents := strings.CutPrefix(name, consents+"-")
		if group, err := strconv.Atoi(number); isConsents && err == nil && group >= len(r.Groups) {
			groups = append(groups, group)
		}
	}
	return groups
}

// lacksBanks reports whether a file is the signatures of a round's only group, and has too few.
// It is then from before the record was put back, or from a backup that lacked some.
func lacksBanks(state *rules.State, f File, data []byte) bool {
	r := state.Rounds[f.Round]
	return f.kind == consents && f.Index == 0 && r != nil && len(r.Groups) == 1 && record.CountConsents(data) < r.BanksIn
}

// groupsFor counts the groups of the round whose signatures a file has. It is 0 for any other file.
func groupsFor(state *rules.State, f File) int {
	if r := state.Rounds[f.Round]; f.kind == consents && r != nil {
		return len(r.Groups)
	}
	return 0
}

// isVerifiedSince is the inventory's, except that signatures must be checked again once a record that
// was put back has merged their round's groups. The file that was whole until then lacks banks.
func (s *Store) isVerifiedSince(f File, orders uint64) bool {
	groups := groupsFor(s.state(), f)
	return s.inventory.isVerifiedSince(f, orders) && (groups != 1 || s.inventory.get(f).verified.groups <= 1)
}

// replaceConsents returns the content for a file of signatures that could not be loaded, or lacks banks. It takes
// them from the ledger while that has the receipts, and otherwise from a draft or a replica, present or former.
// If it finds only some, it stores those and fails.
func (s *Store) replaceConsents(ctx context.Context, f File) ([]byte, error) {
	state, id := s.state(), round.GroupID{Round: f.Round, Group: f.Index}
	r := state.Rounds[f.Round]
	if r == nil {
		return nil, fmt.Errorf("round %d has expired", f.Round)
	}
	m, err := s.Manifest(ctx, state, f.Round)
	if err != nil {
		return nil, err
	}
	pick := func(encoded []byte) ([]byte, error) { return state.ConsentsOfGroup(r, id, m.Manifest, encoded) }
	receipts, _ := state.ReceiptsOf(id) // pick refuses a list that lacks any of the manifest's banks
	if data, err := pick(record.ConsentsOf(receipts).Bytes()); err == nil {
		return data, nil
	}
	if data, err := pick(s.draft(f.Round, strconv.Itoa(id.Group))); err == nil {
		return data, nil
	}
	var sources []round.NodeName
	for _, replicas := range r.Groups[id.Group] {
		sources = append(sources, replicas[:]...)
	}
	sources = append(sources, r.Former...)
	if s.inventory.get(f).lostAt != (moment{}) && s.keptConsents(state, f) != nil {
		// Each pass asks again, and a node that hangs would hold up every other repair.
		unasked := strings.Fields(unaskedNodes(state))
		sources = slices.DeleteFunc(sources, func(name round.NodeName) bool { return slices.Contains(unasked, string(name)) })
	}
	// After a record has been put back, each node may have only some of them.
	var mu sync.Mutex
	found := record.Consents{}
	if own, err := s.Consents(f.Round); err == nil {
		found.Add(state.Verifier, m.Manifest, own)
	}
	pickWithEarlier := func(encoded []byte) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if found.Add(state.Verifier, m.Manifest, encoded); len(r.Groups) == 1 && len(found) < len(m.Banks) {
			return nil, errors.New("some signatures are lacking") // pick would check them all again, to say the same
		}
		return pick(found.Bytes())
	}
	ask := func(ctx context.Context, peer round.Node) ([]byte, error) {
		encoded, err := s.fetcher.peers.Consents(ctx, peer, f.Round)
		if err != nil {
			return nil, err
		}
		return pickWithEarlier(encoded)
	}
	data, err := s.fetcher.askInTurn(ctx, state, sources, f, ask)
	if err != nil {
		mu.Lock()
		defer mu.Unlock()
		return nil, errors.Join(err, s.keepFound(state, m, f, found))
	}
	s.repairs.Add(1)
	return data, nil
}

// keepFound adds to a file that stays short the signatures that were found, since their nodes may be about to leave.
// It goes round Put, so that the file never counts as sound. Only the loop that deletes folders calls it.
func (s *Store) keepFound(state *rules.State, m *Manifest, f File, found record.Consents) error {
	own, err := s.Load(f, nil)
	if err != nil && !isAbsent(err) {
		return err
	}
	found.Add(state.Verifier, m.Manifest, own)
	data := found.Bytes()
	isNew := len(found) > record.CountConsents(own) || len(found) > 0 && s.inventory.get(f).writeFailed
	if !isNew || !lacksBanks(state, f, data) || state.Rounds[f.Round].Phase != round.Retired {
		return nil
	}
	err = s.disk.write(f.name(), f.encode(data))
	s.inventory.update(f, func(e *entry) { e.writeFailed = err != nil })
	return err
}

// keptConsents returns a file of signatures that lacks banks, if it is durable on this disk.
func (s *Store) keptConsents(state *rules.State, f File) []byte {
	if data, err := s.Load(f, nil); err == nil && lacksBanks(state, f, data) && !s.inventory.get(f).writeFailed {
		return data
	}
	return nil
}
