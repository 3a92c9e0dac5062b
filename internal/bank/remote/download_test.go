package remote

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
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
