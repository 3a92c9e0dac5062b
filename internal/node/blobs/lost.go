package blobs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A file is lost if it cannot be made again, and the nodes say that they have no sound copy. Nothing waits for
// such a file, and the status names it. The node goes on asking for it, so a copy that turns up is still used.
// So it is with the rest of a file of signatures that lacks banks, once it has all that the other nodes have.

// maxLossesShown bounds a node's account of itself.
const maxLossesShown = 256

// isLost asks every node for a file. Silence or a failed read is no answer, except from a node that is marked
// down and is not draining. A drain never goes on without the word of the node that leaves, unless an
// operator has given that node up by revoking it.
func (s *Store) isLost(ctx context.Context, state *rules.State, f File) bool {
	if r := state.Rounds[f.Round]; r == nil && f.kind != manifest || r != nil && r.Phase != round.Retired {
		return false // it can still be made from the ledger and the pieces, or nobody needs it
	}
	var m *Manifest
	var kept []byte
	if f.kind == consents {
		var err error
		m, err = s.Manifest(ctx, state, f.Round)
		if err != nil {
			return s.isLost(ctx, state, manifestFile(f.Round)) // nobody can check or use the signatures without it
		}
		kept = s.keptConsents(state, f)
	}
	isNotHeld := func(node round.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
		defer cancel()
		var err error
		switch {
		case node.Name == s.self:
			_, err = s.Load(f, nil)
			return isAbsent(err) || kept != nil
		case f.kind == manifest:
			_, err = s.fetcher.peers.ArchivedManifest(ctx, node, f.Round)
		case f.kind == consents:
			var encoded []byte
			encoded, err = s.fetcher.peers.Consents(ctx, node, f.Round)
			if err == nil {
				return kept != nil && bytes.Equal(encoded, kept) || addsNothing(state, m, f.Index, kept, encoded)
			}
		default:
			_, err = s.fetcher.peers.File(ctx, node, f.Round, f.Index, f.hash)
		}
		return refusal.Is(err, refusal.NotHeld)
	}
	return !slices.ContainsFunc(state.Nodes, func(node round.Node) bool {
		isGivenUp := state.Revoked.Has(round.RevocationOfNode(node.Name))
		return !isGivenUp && (!node.Down || node.Draining) && !isNotHeld(node)
	})
}

// unaskedNodes names the nodes whose word isLost does without because they are down.
func unaskedNodes(state *rules.State) (names string) {
	for _, node := range state.Nodes {
		if node.Down && !node.Draining {
			names += string(node.Name) + " "
		}
	}
	return names
}

// isLostSince is isVerifiedSince for a file that has been found lost.
// That finding lapses when a node that was not asked comes back, for it may have the last copy.
func (s *Store) isLostSince(f File, orders uint64) bool {
	e := s.inventory.get(f)
	if e.lostAt == (moment{}) || !s.inventory.isRecent(e.lostAt, orders) {
		return false
	}
	return !s.hasReturned(e.unasked)
}

func (s *Store) hasReturned(unasked string) bool {
	return slices.ContainsFunc(strings.Fields(unasked), func(name string) bool {
		node, isListed := s.state().Node(round.NodeName(name))
		return isListed && !node.Down
	})
}

// addsNothing reports whether a node has sent sound signatures of a round, and of one group only those that are kept.
// An answer that is damaged says nothing of what its disk has. After a record was put back, a node may send some twice.
func addsNothing(state *rules.State, m *Manifest, group int, kept, encoded []byte) bool {
	own, sent := record.Consents{}, record.Consents{}
	own.Add(state.Verifier, m.Manifest, kept)
	sent.Add(state.Verifier, m.Manifest, encoded)
	for bank := range sent {
		if _, isKept := own[bank]; !isKept && state.GroupOf(state.Rounds[m.Round], bank).Group == group {
			return false
		}
	}
	return len(sent) > 0 && sent.Covers(encoded)
}

// Losses lists the files that this node must hold, and that it has found to be lost.
func (s *Store) Losses() (losses []round.Loss) {
	files := slices.DeleteFunc(s.inventory.lost(), func(f File) bool { return s.hasReturned(s.inventory.get(f).unasked) })
	slices.SortFunc(files, func(a, b File) int {
		return cmp.Or(cmp.Compare(b.kind, a.kind), cmp.Compare(a.Round, b.Round))
	})
	for _, f := range files {
		if last := len(losses) - 1; last >= 0 && losses[last].Files == f.kind && f.Round <= losses[last].Last+1 {
			losses[last].Last = f.Round
		} else {
			losses = append(losses, round.Loss{First: f.Round, Last: f.Round, Files: f.kind})
		}
	}
	return losses[:min(len(losses), maxLossesShown)]
}
