package remote

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// takers is four nodes that take the 36 pieces of an update. serve stands for each request.
type takers struct {
	network
	roundTrip  time.Duration
	serve      func(ctx context.Context, node round.NodeName, pieces int) error
	info       *api.RoundInfo
	askedAgain atomic.Int64
	// marked is the nodes that the cluster has found slow.
	marked []round.NodeName
	// wishes has what each node asks for in its answers. prepare, if set, sees the upload before it begins.
	wishes  map[round.NodeName]api.Twice
	prepare func(*uploader)
	alone   atomic.Int64 // pieces that were not to be copied

	mu                     sync.Mutex
	requests, longest      int
	running, mostAtOneNode map[round.NodeName]int
}

type taker struct {
	*reply
	*takers
	name round.NodeName
}

func (k *takers) Dial(a api.Address) Node { return taker{&reply{}, k, a.Name} }
func (k taker) RoundTrip() time.Duration  { return k.roundTrip }

func (k *takers) Ciphertexts(context.Context, round.Span) ([]byte, residue.Fingerprint, error) {
	return nil, residue.Fingerprint{}, nil
}

func (k taker) Placement(context.Context, round.Number) (*api.RoundInfo, error) {
	info := *k.info
	info.Round, info.Nodes = 1, slices.Clone(info.Nodes)
	for i, node := range info.Nodes {
		info.Nodes[i].Slow = slices.Contains(k.marked, node.Name)
	}
	return &info, nil
}

func (k taker) AckAgain(context.Context, round.Number, int, round.Hash, string) ([]record.Ack, error) {
	k.askedAgain.Add(1)
	return nil, refusal.New(refusal.NotHeld, "send it")
}

func (k taker) PutRun(ctx context.Context, _ round.Number, _ string, run []api.Piece) (api.Acks, error) {
	first := must.Get(record.ParseHeader(run[0].Header)).Shard
	for i, piece := range run[1:] {
		shard := must.Get(record.ParseHeader(piece.Header)).Shard
		if k.info.PieceReplicas[shard] != k.info.PieceReplicas[first] ||
			shard <= must.Get(record.ParseHeader(run[i].Header)).Shard {
			return api.Acks{}, refusal.New(refusal.Forbidden, "this is no run")
		}
	}
	count := func(delta int) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.running[k.name] += delta
		k.requests, k.longest = k.requests+max(delta, 0), max(k.longest, len(run))
		k.mostAtOneNode[k.name] = max(k.mostAtOneNode[k.name], k.running[k.name])
	}
	count(1)
	defer count(-1)
	if err := errors.Join(k.serve(ctx, k.name, len(run)), ctx.Err()); err != nil {
		return api.Acks{}, err
	}
	return api.Acks{Acks: []record.Ack{{Node: k.name}}, Twice: k.wishes[k.name]}, nil
}

func (k taker) PutAlone(ctx context.Context, n round.Number, ticket string, run []api.Piece) (api.Acks, error) {
	k.alone.Add(int64(len(run)))
	return k.PutRun(ctx, n, ticket, run)
}

// upload sends every piece, with runs or without, and returns how long that took.
func (k *takers) upload(t *testing.T, inRuns bool) time.Duration {
	const ciphertexts = 45
	k.Credentials, k.info = roundtest.New().Bank("bank"), infoFor(4, 1, ciphertexts)
	k.info.PieceReplicas = slices.Repeat(k.info.PieceReplicas[:4], 9)
	k.running, k.mostAtOneNode = map[round.NodeName]int{}, map[round.NodeName]int{}
	k.info.Key.Residue.Ciphertexts, k.info.UpdateBytes = 10*len(k.info.PieceReplicas), ciphertexts*327_680
	for i := range k.info.Nodes {
		k.info.Nodes[i] = api.Address{Name: k.info.PieceReplicas[i][0], URL: "https://node"}
	}
	c := NewIn(k, Pinned{}, k.info.Nodes)
	c.nodes.conn(k.info.Nodes[0].Name) // as begin would, which shows the round trip
	s, began := newUploader(c.newTransfer(k.info, nil), Upload{Source: k}), time.Now()
	s.pace.lateness = lateUpload
	if inRuns {
		s.longestRun = s.piecesInRun()
	}
	if k.prepare != nil {
		k.prepare(s)
	}
	must.Do(s.run(t.Context(), s.allShards(), s.window(), s.sendPiece))
	if shard := slices.IndexFunc(s.claim.Pieces, func(p record.PieceClaim) bool { return p.Acks == nil }); shard >= 0 {
		t.Errorf("shard %d has no acks", shard)
	}
	return time.Since(began)
}

func eachPieceTakes(d time.Duration) func(context.Context, round.NodeName, int) error {
	return func(ctx context.Context, _ round.NodeName, pieces int) error {
		clock.Sleep(ctx, time.Duration(pieces)*d)
		return nil
	}
}

func TestFastBankSendsTwoRequestsToEachNodeOnOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &takers{serve: eachPieceTakes(40 * time.Millisecond)}
		k.upload(t, true)
		if len(k.info.PieceReplicas) != 36 || k.requests != 8 {
			t.Errorf("%d requests for %d pieces", k.requests, len(k.info.PieceReplicas))
		}
		for node, most := range k.mostAtOneNode {
			if most != 1 {
				t.Errorf("%s had %d requests at once", node, most)
			}
		}
	})
}

func TestSlowAndFarBanksSendSinglePieces(t *testing.T) {
	for name, k := range map[string]*takers{
		"slow": {serve: eachPieceTakes(runTime * 6 / 10)},
		"far":  {serve: eachPieceTakes(150 * time.Millisecond), roundTrip: 150 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			k.upload(t, true)
			if k.longest != 1 {
				t.Errorf("a %s bank sent a run of %d", name, k.longest)
			}
		})
	}
}

// The requests themselves are slower in runs here, because each of these links has its own speed.
func TestNodeThatFailsInARunIsLeftAsSoonAsWithSinglePieces(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"stops":      func(ctx context.Context) error { <-ctx.Done(); return nil },
		"dies":       func(context.Context) error { return errors.New("connection reset") },
		"overloaded": func(context.Context) error { return refusal.New(refusal.Overloaded, "busy") },
	} {
		for _, after := range []time.Duration{0, 10 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				took := map[bool]time.Duration{}
				for _, inRuns := range []bool{false, true} {
					began := time.Now()
					took[inRuns] = (&takers{serve: func(ctx context.Context, node round.NodeName, pieces int) error {
						if node == "node-001" && time.Since(began) >= after {
							return fail(ctx)
						}
						return eachPieceTakes(10*time.Millisecond)(ctx, node, pieces)
					}}).upload(t, inRuns)
				}
				if took[true] > took[false]+200*time.Millisecond {
					t.Errorf("if a node %s after %v, the upload takes %v in runs and %v without", name, after, took[true], took[false])
				}
			})
		}
	}
}

// sharedLink carries a quarter of a piece at a time, of each request in turn. The acks come some time after the last byte.
func sharedLink(perPiece, acks time.Duration) func(context.Context, round.NodeName, int) error {
	link := make(chan struct{}, 1)
	return func(ctx context.Context, _ round.NodeName, pieces int) error {
		for range 4 * pieces {
			link <- struct{}{}
			time.Sleep(perPiece / 4)
			<-link
		}
		httptrace.ContextClientTrace(ctx).WroteRequest(httptrace.WroteRequestInfo{})
		time.Sleep(acks)
		return nil
	}
}

func TestASlowLinkStaysBusyAndCarriesRunsOfAboutASecond(t *testing.T) {
	const acks = 200 * time.Millisecond
	for perPiece, mostRequests := range map[time.Duration]int{runTime / 20: 9, runTime / 5: 18, 3 * runTime: 36} {
		synctest.Test(t, func(t *testing.T) {
			k := &takers{serve: sharedLink(perPiece, acks), roundTrip: time.Millisecond}
			if took := k.upload(t, true); took > 36*perPiece+3*acks {
				t.Errorf("bytes that need %s took %s", 36*perPiece, took)
			}
			if k.requests > mostRequests || k.longest > max(int(runTime*4/3/perPiece), 1) {
				t.Errorf("with %s a piece there were %d requests, of up to %d pieces", perPiece, k.requests, k.longest)
			}
		})
	}
}

// A proxy beside the bank can hide a long path. To find that out costs one run.
func TestAWindowWidensAgainIfEachConnectionIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := func(inRuns bool) time.Duration {
			return (&takers{serve: eachPieceTakes(runTime * 6 / 10), roundTrip: 4 * time.Millisecond}).upload(t, inRuns)
		}
		if with, without := upload(true), upload(false); with > without+3*runTime {
			t.Errorf("the upload takes %s with runs, and %s without", with, without)
		}
	})
}
