package actor

import (
	"context"
	"encoding/base64"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// floodLoops is how many times at once a flooding bank repeats each call at each node.
const floodLoops = 2

// forgedTicket claims to have been admitted long ago.
var forgedTicket = base64.StdEncoding.EncodeToString([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x01{}"))

// Flood repeats every costly call at every node until the round is over, and ignores
// every request to slow down. It has connections of its own, with no limit on their
// speed. Its pieces are of a second encryption, which it never commits. The real
// client makes no such calls, so this is the one bank that writes its own.
func (t *Turn) Flood() {
	ctx, cluster := t.Over, remote.New(t.Kit, nil)
	defer cluster.CloseIdle()
	info, err := cluster.Round(ctx, t.Number)
	if err != nil {
		return
	}
	var loops sync.WaitGroup
	defer loops.Wait()
	for _, node := range info.Nodes {
		if conn := cluster.Conn(node.Name); conn != nil {
			for _, call := range slices.Repeat(t.costlyCalls(ctx, conn, info, node.Name), floodLoops) {
				loops.Go(func() {
					for i := 0; ctx.Err() == nil; i++ {
						// Calling a dead node in a tight loop would load only the generator.
						if err := call(i); err != nil && refusal.From(err).Code == refusal.Unavailable {
							clock.Sleep(ctx, RetryPause)
						}
					}
				})
			}
		}
	}
}

func (t *Turn) costlyCalls(
	ctx context.Context, conn *api.Conn, info *api.RoundInfo, node round.NodeName,
) []func(i int) error {
	u := t.Second
	begin := api.Begin{Key: u.Key.ID(), Weight: u.Weight}
	// A bank that begins early has a true ticket too, which gives its pieces an early place.
	ticket := forgedTicket
	if early, err := conn.Begin(ctx, t.Number, begin); err == nil {
		ticket = early.Ticket
	}
	falseAck := record.Ack{Node: node, Signature: make([]byte, 64)}
	claim := record.Claim{Key: u.Key.ID(), Nonce: u.Nonce, Weight: u.Weight}
	var shards []int
	var pieces [][][]byte
	for shard, replicas := range info.PieceReplicas {
		ciphertexts, fingerprint, _ := u.Ciphertexts(ctx, info.Span(shard))
		header := record.Header{
			Key:         u.Key.ID(),
			Round:       t.Number,
			Bank:        t.Name,
			Nonce:       u.Nonce,
			Weight:      u.Weight,
			Shard:       shard,
			Span:        info.Span(shard),
			Fingerprint: fingerprint,
		}
		piece := [][]byte{header.Bytes(), ciphertexts}
		pieces = append(pieces, piece)
		claim.Pieces = append(claim.Pieces, record.PieceClaim{
			Hash: round.HashOf(slices.Concat(piece...)), Acks: []record.Ack{falseAck, falseAck},
		})
		if replicas.Has(node) {
			shards = append(shards, shard)
		}
	}
	if shards == nil {
		shards = []int{0}
	}
	shard := func(i int) int { return shards[i%len(shards)] }
	begin.Ticket = forgedTicket
	return []func(int) error{
		func(int) error { return errorOf(conn.Begin(ctx, t.Number, begin)) },
		func(int) error { return errorOf(conn.Commit(ctx, t.Number, claim)) },
		func(int) error { return errorOf(conn.Status(ctx)) },
		func(int) error { return errorOf(conn.Manifest(ctx, max(t.Number-1, 1), record.Short, 0)) },
		func(i int) error { return errorOf(conn.Shard(ctx, max(t.Number-1, 1), shard(i), api.Aggregate, nil)) },
		func(i int) error {
			return errorOf(conn.PutPiece(ctx, t.Number, claim.Pieces[shard(i)].Hash, ticket, pieces[shard(i)]...))
		},
		func(i int) error {
			return errorOf(conn.AckAgain(ctx, t.Number, shard(i), claim.Pieces[shard(i)].Hash, ticket))
		},
	}
}

func errorOf[T any](_ T, err error) error { return err }
