package blobs

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A manifest and the banks' signatures are made from the receipts, and a forger can delete those in the very
// step that publishes the round. So a node stores a draft of both before it signs for the round. If that disk is
// lost too, the banks still have their receipts. Either way the manifest counts only with the vouchers in the record.

const draftsFolder = "drafts"

// manifestDraft is the draft's name. That of a group's signatures is the group's number.
const manifestDraft = "manifest"

func draftName(n round.Number, name string) string {
	return roundFolder(n) + "/" + draftsFolder + "/" + name
}

// DraftManifest stores all of a closed round's manifest but its results and vouchers.
func (s *Store) DraftManifest(state *rules.State, r *round.Round) error {
	return s.putDraft(r.Number, manifestDraft, state.ManifestOf(r).Bytes())
}

// DraftConsents stores the signatures of a closed group's banks.
func (s *Store) DraftConsents(state *rules.State, id round.GroupID) error {
	receipts, _ := state.ReceiptsOf(id)
	return s.putDraft(id.Round, strconv.Itoa(id.Group), record.ConsentsOf(receipts).Bytes())
}

func (s *Store) putDraft(n round.Number, name string, data []byte) error {
	return s.putBeside(n, name, func() error { return s.disk.write(draftName(n, name), withChecksum(data)) })
}

// draft returns nil unless there is a sound one. Callers check what it says.
func (s *Store) draft(n round.Number, name string) []byte {
	stored, _ := s.disk.Get(draftName(n, name), nil)
	data, _ := stripChecksum(stored)
	return data
}

// finishDraft returns the manifest of a published round, or nil.
func (s *Store) finishDraft(state *rules.State, r *round.Round) []byte {
	if r == nil || !r.IsPublished() {
		return nil
	}
	m, err := record.ParseManifest(s.draft(r.Number, manifestDraft))
	if err != nil {
		return nil
	}
	return finish(state, r, m)
}

// finish adds a record's results and vouchers to a manifest. It returns nil unless that makes the published one.
func finish(state *rules.State, r *round.Round, m *record.Manifest) []byte {
	m.Shards = r.Results
	m.Vouchers, _ = record.DecodeVouchers(r.Vouchers, r.Results)
	if _, err := parseVouched(state, r.Number, m.Bytes()); err != nil {
		return nil
	}
	return m.Bytes()
}

// deleteDrafts deletes those of a round whose finished files are on this disk. Others go when it expires.
func (s *Store) deleteDrafts(n round.Number) error {
	names, _ := s.disk.List(roundFolder(n) + "/" + draftsFolder) // the next pass tries again
	var failures []error
	for _, name := range names {
		group, err := strconv.Atoi(name)
		if name == manifestDraft && s.isSoundNow(manifestFile(n)) ||
			err == nil && s.isSoundNow(consentsFile(round.GroupID{Round: n, Group: group})) {
			failures = append(failures, s.disk.Remove(draftName(n, name)))
		}
	}
	return errors.Join(failures...)
}

// isSoundNow reads a file again, since it may have rotted unseen since it was written.
func (s *Store) isSoundNow(f File) bool {
	if !s.Holds(f) || s.ReadSilence() > timing.DiskHung {
		return false
	}
	_, err := s.Load(f, nil)
	return err == nil && s.Holds(f)
}

// shownReceipts has what banks have shown of the retired rounds whose manifests could not be found.
type shownReceipts struct {
	mu     sync.Mutex
	rounds map[round.Number]map[round.Bank]record.Entry
}

// noteSearch starts or ends the gathering for a round.
func (all *shownReceipts) noteSearch(state *rules.State, n round.Number, isFound bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.rounds[n] == nil {
		all.rounds[n] = map[round.Bank]record.Entry{}
	}
	maps.DeleteFunc(all.rounds, func(other round.Number, _ map[round.Bank]record.Entry) bool {
		r := state.Rounds[other]
		return other == n && isFound || r == nil || r.Phase != round.Retired
	})
}

// WantsReceipt reports whether this node has found no manifest of a retired round.
func (s *Store) WantsReceipt(n round.Number) bool {
	s.shown.mu.Lock()
	defer s.shown.mu.Unlock()
	return s.shown.rounds[n] != nil
}

// Holders asks a round's key holders for what they have kept.
type Holders interface {
	// SumsAgain returns their own sums, if those are of these banks.
	SumsAgain(ctx context.Context, r *round.Round, banks []record.Entry) []round.KeySum
	// LodgedSums yields the sets of sums that nodes have given them.
	LodgedSums(ctx context.Context, r *round.Round) iter.Seq[[]round.KeySum]
}

// TakeReceipt stores a lost manifest once all its banks have shown their receipts. The caller has checked this one.
// With key holders it also needs the round's key sums, from a bank that has fetched the round or from the holders.
func (s *Store) TakeReceipt(
	ctx context.Context, state *rules.State, n round.Number, proof *record.Proof, holders Holders,
) error {
	r, e := state.Rounds[n], proof.Entry
	s.shown.mu.Lock()
	if s.shown.rounds[n] != nil {
		s.shown.rounds[n][e.Bank] = e
	}
	entries := slices.Collect(maps.Values(s.shown.rounds[n]))
	s.shown.mu.Unlock()
	if r == nil || len(entries) == 0 || len(entries) != r.BanksIn && len(entries) != r.BanksIn+1 {
		return nil
	}
	slices.SortFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.Bank, b.Bank) })
	m := state.ManifestOf(r)
	m.TotalWeight = r.TotalWeight
	isFound := fits(m, entries, proof.KeySums, r)
	if !isFound && r.Key.Holders != nil {
		m.Banks = entries
		isFound = pickKeySums(m, holders.SumsAgain(ctx, r, entries), r.Manifest) ||
			fitsAny(m, entries, holders.LodgedSums(ctx, r), r)
	}
	data := finish(state, r, m)
	if !isFound || data == nil {
		s.log.Warn("the receipts that banks have shown do not make up the manifest",
			"round", n, "shown", len(entries), "banks", r.BanksIn)
		return nil
	}
	defer s.shown.noteSearch(state, n, true) // if the write fails, the next search begins afresh
	defer s.damageFound.Raise()
	return s.Put(manifestFile(n), data)
}

// fits gives a manifest these banks and sums, and reports whether it then has the record's hash. If there is one
// bank too many, it leaves out each in turn: a forger can have an honest node sign a receipt, and then delete that.
func fits(m *record.Manifest, banks []record.Entry, sums []round.KeySum, r *round.Round) bool {
	m.Banks, m.KeySums = banks, sums
	if len(banks) == r.BanksIn {
		m.Seal()
		return m.Hash() == r.Manifest
	}
	for i := range banks {
		m.Banks = slices.Concat(banks[:i], banks[i+1:])
		if m.Seal(); m.Hash() == r.Manifest {
			return true
		}
	}
	return false
}

func fitsAny(m *record.Manifest, banks []record.Entry, sets iter.Seq[[]round.KeySum], r *round.Round) bool {
	for sums := range sets {
		if fits(m, banks, sums, r) {
			return true
		}
	}
	return false
}

// maxPicks bounds the work of pickKeySums. It covers every choice among eight sums.
const maxPicks = 256

// pickKeySums gives a manifest those sums with which it has some hash. It has none that reached the node late.
func pickKeySums(m *record.Manifest, sums []round.KeySum, want round.Hash) bool {
	picks := [][]round.KeySum{sums}
	for i := 0; i < len(picks) && i < maxPicks; i++ {
		m.KeySums = picks[i]
		if m.Seal(); m.Hash() == want {
			return true
		}
		// Each pick is listed once, since a sum is left out only if all before it are still there.
		for j := 0; j < len(picks[i]) && picks[i][j].Seat == sums[j].Seat; j++ {
			picks = append(picks, slices.Delete(slices.Clone(picks[i]), j, j+1))
		}
	}
	return false
}
