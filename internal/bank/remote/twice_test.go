package remote

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// blank is a source of pieces that all have so many zeros.
type blank int

func (b blank) Ciphertexts(context.Context, round.Span) ([]byte, residue.Fingerprint, error) {
	return make([]byte, b), residue.Fingerprint{}, nil
}

// busyTakers allow 10 s for the 72 copies of an update. The first few of the nodes ask for them.
func busyTakers(asking int, eachPiece time.Duration, prepare func(*uploader)) (*takers, *record.Claim) {
	k := &takers{serve: sharedLink(eachPiece, 0), wishes: map[round.NodeName]api.Twice{}}
	claim := new(record.Claim)
	k.prepare = func(s *uploader) {
		for _, node := range k.info.Nodes[:asking] {
			k.wishes[node.Name] = api.Twice{WithinMs: 10_000, LeftMs: 600_000}
		}
		s.Source, *claim = blank(k.info.UpdateBytes/int64(len(k.info.PieceReplicas))), s.claim
		if prepare != nil {
			prepare(s)
		}
	}
	return k, claim
}

const quickPiece, slowPiece = 60 * time.Millisecond, 150 * time.Millisecond

func TestABankSendsToBothReplicasIfNodesAskAndItsLinkHasRoom(t *testing.T) {
	for _, inRuns := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			acked := 0
			var mu sync.Mutex
			k, claim := busyTakers(4, quickPiece, func(s *uploader) {
				s.Progress = func(bytes int) {
					mu.Lock()
					defer mu.Unlock()
					acked += bytes
				}
			})
			k.upload(t, inRuns)
			twice := 0
			for shard, piece := range claim.Pieces {
				if replicas := k.info.PieceReplicas[shard]; len(piece.Acks) > 1 {
					if twice++; !slices.Equal([]round.NodeName{piece.Acks[0].Node, piece.Acks[1].Node}, replicas.Active()) {
						t.Errorf("shard %d of %v has the acks %v", shard, replicas, piece.Acks)
					}
				}
			}
			if twice < len(claim.Pieces)/2 || k.alone.Load() != int64(2*twice) || int64(acked) > k.info.UpdateBytes*101/100 {
				t.Errorf("%d pieces went twice, in %d copies, for a progress of %d bytes", twice, k.alone.Load(), acked)
			}
		})
	}
}

func TestABankThatExpectsToSendTwiceSendsOnlyTwoPiecesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, claim := busyTakers(4, quickPiece/4, func(s *uploader) { s.info.Load().ExpectTwice = true })
		if k.upload(t, true); k.alone.Load() != int64(2*(len(claim.Pieces)-minWindow)) {
			t.Errorf("%d copies of %d pieces went alone", k.alone.Load(), len(claim.Pieces))
		}
	})
}

func TestABankSendsEachPieceOnceOtherwise(t *testing.T) {
	for name, c := range map[string]struct {
		asking    int
		eachPiece time.Duration
		prepare   func(*uploader)
	}{
		"no node asks":         {0, quickPiece, nil},
		"one node's word":      {1, quickPiece, nil},
		"its link is too slow": {4, slowPiece, nil},
		"it declines":          {4, quickPiece, func(s *uploader) { s.SendOnce = true }},
		"it resumes":           {4, quickPiece, func(s *uploader) { s.Resume = true }},
		"one node allows too much": {4, slowPiece, func(s *uploader) {
			s.env.(*takers).wishes["node-000"] = api.Twice{WithinMs: 1e9, LeftMs: 1e9}
		}},
		"the deadline is near": {4, quickPiece, func(s *uploader) {
			for name := range s.env.(*takers).wishes {
				s.env.(*takers).wishes[name] = api.Twice{WithinMs: 10_000, LeftMs: 100}
			}
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, _ := busyTakers(c.asking, c.eachPiece, c.prepare)
			if k.upload(t, true); k.alone.Load() > 0 {
				t.Errorf("%s: %d pieces went alone", name, k.alone.Load())
			}
		})
	}
}

func TestABankThatMostNodesKeepWaitingStillKnowsThatItsLinkHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, _ := busyTakers(4, quickPiece, nil)
		link := k.serve
		k.serve = func(ctx context.Context, node round.NodeName, pieces int) error {
			if node != "node-000" {
				time.Sleep(1900 * time.Millisecond)
			}
			return link(ctx, node, pieces)
		}
		if took := k.upload(t, false); took < 10*time.Second || k.alone.Load() < 36 {
			t.Errorf("%d copies went alone in %s", k.alone.Load(), took)
		}
	})
}

func TestTwoReplicasOfOneZoneAreLeftToCopyAPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pair []round.NodeName
		k, claim := busyTakers(4, quickPiece, func(s *uploader) {
			pair = s.info.Load().PieceReplicas[0].Active()
			for name, node := range s.nodes.byName {
				if node.Zone = string(name); slices.Contains(pair, name) {
					node.Zone = "shared"
				}
			}
		})
		k.upload(t, false)
		for shard, piece := range claim.Pieces {
			if len(piece.Acks) > 1 && slices.Contains(pair, piece.Acks[0].Node) && slices.Contains(pair, piece.Acks[1].Node) {
				t.Errorf("shard %d is in one zone", shard)
			}
		}
		if k.alone.Load() == 0 {
			t.Error("no other piece went twice")
		}
	})
}

// Here a node acks by itself what it was to copy, and holds nothing when it is asked again.
func TestIfOneReplicaFailsTheOtherIsAskedToCopy(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"refuses": func(context.Context) error { return refusal.New(refusal.Unavailable, "it is broken") },
		"is slow": func(ctx context.Context) error { clock.Sleep(ctx, time.Minute); return nil },
	} {
		for _, inRuns := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				k, claim := busyTakers(4, quickPiece, nil)
				link := k.serve
				k.serve = func(ctx context.Context, node round.NodeName, pieces int) error {
					if node == "node-000" && k.alone.Load() > 0 {
						return fail(ctx)
					}
					return link(ctx, node, pieces)
				}
				if took := k.upload(t, inRuns); took > 30*time.Second || k.askedAgain.Load() == 0 {
					t.Errorf("a node %s: it took %s, and asked for %d pieces to be copied", name, took, k.askedAgain.Load())
				}
				if !slices.ContainsFunc(claim.Pieces, func(p record.PieceClaim) bool { return len(p.Acks) > 1 }) {
					t.Errorf("a node %s: no piece of the others went twice", name)
				}
			})
		}
	}
}
