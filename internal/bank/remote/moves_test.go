package remote

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// twelve is nodes that take an update of about 2 GB from a bank whose link needs pieceTime for each piece.
type twelve struct {
	takers
	// lag is how long a replica needs for a piece, and placedAt gives the placement that a node has.
	lag      func(round.NodeName) time.Duration
	placedAt func(round.NodeName) *api.RoundInfo
	link     chan struct{}
	first    sync.Map // for each shard, the node that got its piece
}

const pieceTime = 80 * time.Millisecond

type oneOfTwelve struct {
	taker
	all *twelve
}

func newTwelve() *twelve {
	w := &twelve{link: make(chan struct{}, 1), lag: func(round.NodeName) time.Duration { return 0 }}
	w.Credentials, w.info = roundtest.New().Bank("bank"), infoFor(12, 1, 6000)
	w.info.Round, w.info.Placed, w.info.UpdateBytes, w.info.Key.Residue.Ciphertexts = 1, 1, 6000*327_680, 6000
	for i := range w.info.Nodes {
		w.info.Nodes[i] = api.Address{Name: nodeOfTwelve(i), URL: "https://node"}
	}
	w.placedAt = func(round.NodeName) *api.RoundInfo { return w.info }
	return w
}

func nodeOfTwelve(i int) round.NodeName { return round.NodeName(fmt.Sprintf("node-%03d", i)) }

func (w *twelve) Dial(a api.Address) Node { return &oneOfTwelve{taker{&reply{}, &w.takers, a.Name}, w} }

func (n *oneOfTwelve) Placement(context.Context, round.Number) (*api.RoundInfo, error) {
	return n.all.placedAt(n.name), nil
}

func (n *oneOfTwelve) PutRun(ctx context.Context, _ round.Number, _ string, run []api.Piece) (api.Acks, error) {
	shard, info := must.Get(record.ParseHeader(run[0].Header)).Shard, n.all.placedAt(n.name)
	n.all.first.Store(shard, n.name)
	n.all.link <- struct{}{}
	time.Sleep(pieceTime)
	<-n.all.link
	clock.Sleep(ctx, max(n.all.lag(info.PieceReplicas[shard][0]), n.all.lag(info.PieceReplicas[shard][1])))
	return api.Acks{Acks: []record.Ack{{Node: n.name}}, Placed: info.Placed}, nil
}

// upload returns how many times as long it took as the link needs.
func (w *twelve) upload(t *testing.T) float64 {
	c, began := NewIn(w, Pinned{}, w.info.Nodes), time.Now()
	s := newUploader(c.newTransfer(w.info, nil), Upload{Round: 1, Source: w})
	must.Do(s.run(t.Context(), s.allShards(), window{usualWindow, usualWindow}, s.sendPiece))
	return float64(time.Since(began)) / float64(pieceTime) / float64(len(w.info.PieceReplicas))
}

func (w *twelve) piecesAt(name round.NodeName) (pieces int) {
	for _, node := range w.first.Range {
		if node == name {
			pieces++
		}
	}
	return pieces
}

// without is the placement with a node as the standby of all its shards.
func (w *twelve) without(name round.NodeName) *api.RoundInfo {
	moved := *w.info
	moved.PieceReplicas, moved.Placed = slices.Clone(moved.PieceReplicas), 2
	for shard, replicas := range moved.PieceReplicas {
		if i := slices.Index(replicas.Active(), name); i >= 0 {
			moved.PieceReplicas[shard].MakeStandby(i)
		}
	}
	return &moved
}

func TestTheRestOfALongUploadFollowsShardsThatHaveMoved(t *testing.T) {
	for _, test := range []struct {
		what        string
		isToldBy    func(round.NodeName) bool
		least, most int
	}{
		{"every node tells of it", func(round.NodeName) bool { return true }, 1, 8},
		{"only one node claims it", func(name round.NodeName) bool { return name == nodeOfTwelve(5) }, 30, 50},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, began := newTwelve(), time.Now()
			moved := w.without(nodeOfTwelve(0))
			w.placedAt = func(name round.NodeName) *api.RoundInfo {
				if time.Since(began) > 2*time.Second && test.isToldBy(name) {
					return moved
				}
				return w.info
			}
			w.upload(t)
			if pieces := w.piecesAt(nodeOfTwelve(0)); pieces < test.least || pieces > test.most {
				t.Errorf("if %s, the node that lost its shards gets %d pieces", test.what, pieces)
			}
		})
	}
}

func TestANodeThatLagsForAWhileDoesNotLeaveTheBanksLinkIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newTwelve(), time.Now()
		w.lag = func(name round.NodeName) time.Duration {
			if name == nodeOfTwelve(3) {
				return 15*time.Second - time.Since(began)
			}
			return 0
		}
		if factor := w.upload(t); factor > 1.05 {
			t.Errorf("the upload takes %.2f times as long as the link needs", factor)
		}
	})
}
