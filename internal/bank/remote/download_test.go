package remote

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// breakingOff stands for all replicas. The first to be asked sends only start, and the others all that is asked for.
type breakingOff struct {
	Node
	start, file []byte
	askedFrom   []int
}

func (b *breakingOff) Shard(_ context.Context, _ round.Number, _ int, _ api.Part, buf []byte) ([]byte, error) {
	b.askedFrom = append(b.askedFrom, len(buf))
	if len(b.askedFrom) == 1 {
		return append(buf, b.start...), errors.New("the connection was lost")
	}
	return append(buf, b.file[len(buf):]...), nil
}

func TestAShardThatBreaksOffGoesOnAtTheNextReplicaWhichIsNotBlamedForItsStart(t *testing.T) {
	for start, want := range map[string][]int{"0123": {0, 4}, "lies": {0, 4, 0}} {
		synctest.Test(t, func(t *testing.T) {
			node := &breakingOff{start: []byte(start), file: []byte("0123456789")}
			info, replies := infoFor(3, 1, 1), map[string]*reply{}
			for i, name := range info.PieceReplicas[0] {
				info.Nodes[i] = api.Address{Name: name, URL: "https://" + string(name)}
				replies[info.Nodes[i].URL] = &reply{Node: node}
			}
			tr := scripted(replies, info.Nodes...).newTransfer(info, nil)
			m := &record.Manifest{Shards: []round.Result{{Aggregate: round.HashOf(node.file)}}}
			got, err := tr.read(t.Context(), m, shardRequest{}, api.Aggregate, make([]byte, 0, len(node.file)))
			if !bytes.Equal(got, node.file) || !slices.Equal(node.askedFrom, want) {
				t.Errorf("after %q got %q, asking from %v, want %v: %v", start, got, node.askedFrom, want, err)
			}
			if !tr.nodes.isHealthy(info.PieceReplicas[0][1]) {
				t.Errorf("after %q the second replica is avoided", start)
			}
		})
	}
}

// runSender stands for all replicas. A shard's file is its number, twice. spoil changes the answer to the first run.
type runSender struct {
	network
	spoil func([]byte) ([]byte, error)

	mu              sync.Mutex
	requests, bytes int
}

type runSenderNode struct {
	*reply
	*runSender
}

func (s *runSender) Dial(api.Address) Node { return runSenderNode{&reply{}, s} }

func (s runSenderNode) Shard(ctx context.Context, n round.Number, shard int, p api.Part, buf []byte) ([]byte, error) {
	return s.Shards(ctx, n, []int{shard}, p, buf)
}

func (s runSenderNode) Shards(
	_ context.Context, _ round.Number, shards []int, _ api.Part, buf []byte,
) (answer []byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		answer = append(answer, byte(shard), byte(shard))
	}
	if s.requests++; s.requests == 1 {
		answer, err = s.spoil(answer)
	}
	s.bytes += len(answer) - len(buf)
	return append(buf, answer[len(buf):]...), err
}

func TestARunThatFailsCostsOnlyTheBytesThatDidNotComeRight(t *testing.T) {
	for name, c := range map[string]struct {
		spoil                func([]byte) ([]byte, error)
		mostRequests, wasted int
	}{
		"sound":   {func(b []byte) ([]byte, error) { return b, nil }, 6, 0},
		"cut off": {func(b []byte) ([]byte, error) { return b[:5], errors.New("the connection was lost") }, 36, 0},
		"short":   {func(b []byte) ([]byte, error) { return b[:4], nil }, 36, 0},
		"damaged": {func(b []byte) ([]byte, error) { b[2]++; return b, nil }, 37, 2},
		"refused": {func([]byte) ([]byte, error) { return nil, refusal.New(refusal.BadRequest, "an older node") }, 37, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes, info := &runSender{spoil: c.spoil}, infoFor(3, 1, 36*4)
			nodes.Credentials = roundtest.New().Bank("bank")
			for i, name := range info.PieceReplicas[0] {
				info.Nodes[i] = api.Address{Name: name, URL: "https://node"}
			}
			m, used := new(record.Manifest), make([][]byte, len(info.PieceReplicas))
			m.Key.Residue.Ciphertexts = len(used)
			for shard := range used {
				m.Shards = append(m.Shards, round.Result{Aggregate: round.HashOf([]byte{byte(shard), byte(shard)})})
			}
			d := &partReader{
				transfer: NewIn(nodes, Pinned{}, info.Nodes).newTransfer(info, nil),
				manifest: m, part: api.Aggregate, bytesEach: 2, arrived: make([][]byte, len(used)),
				use: func(shard int, data []byte) error { used[shard] = append(used[shard], data...); return nil },
			}
			d.isDownload, d.longestRun = true, d.shardsInRun(len(used), window{3, 3})
			must.Do(d.run(t.Context(), d.allShards(), window{3, 3}, d.request))
			for shard, data := range used {
				if round.HashOf(data) != m.Shards[shard].Aggregate {
					t.Errorf("%s: shard %d came as %v", name, shard, data)
				}
			}
			if nodes.requests > c.mostRequests || nodes.bytes != 2*len(used)+c.wasted {
				t.Errorf("%s: %d shards took %d requests and %d bytes", name, len(used), nodes.requests, nodes.bytes)
			}
		})
	}
}
