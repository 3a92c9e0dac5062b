package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withCluster runs the banks' real retries and failover, package remote, over the
// simulated network. Each call is like one run of the command.
func (c client) withCluster(use func(context.Context, *remote.Cluster) error) (err error) {
	book := c.addressBook()
	addresses := book.kit
	pinned := remote.Pinned{Genesis: c.w.oracle.state.Genesis, Terms: c.w.oracle.state.Terms}
	c.w.unlocked(func() {
		cluster := remote.NewIn(environment{c, c.w.federation.Bank(round.Bank(c.name))}, pinned, addresses)
		defer cluster.CloseIdle()
		cluster.UseMemory(book)
		cluster.Patience = 3 * callTimeout
		err = use(c.w.ctx, cluster)
	})
	return err
}

// untilFinal repeats withCluster for as long as the error tells a bank to try again.
func (c client) untilFinal(use func(context.Context, *remote.Cluster) error) error {
	for {
		if err := c.withCluster(use); err == nil || !refusal.From(err).Retry || !c.rest() {
			return err
		}
	}
}

// environment is remote.Environment. Its methods, and those of remoteNode, are
// called without the world's lock.
type environment struct {
	client
	*identity.Credentials
}

func (e environment) Dial(a api.Address) remote.Node { return remoteNode{e.client, a.Name} }
func (e environment) Now() time.Time                 { return time.Now() }

func (e environment) Sleep(ctx context.Context, d time.Duration) bool {
	e.w.mu.Lock()
	defer e.w.mu.Unlock()
	return e.w.sleep(ctx, d)
}

func (e environment) IntN(n int) int {
	e.w.mu.Lock()
	defer e.w.mu.Unlock()
	return e.dice.IntN(n)
}

// remoteNode is remote.Node. It stands in for HTTP, between a bank and one node.
type remoteNode struct {
	client
	node round.NodeName
}

func askRemote[T any](ctx context.Context, r remoteNode, what string, h handler[T]) (T, error) {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	value, err := askUntil(ctx, r.client, r.w.machine(r.node), what, h)
	if refusal.Is(err, refusal.Overloaded) {
		r.w.note("refused as overloaded", r.name, what)
	}
	if duplicate, ok := errors.AsType[*ingest.DuplicateError](err); ok {
		refused := refusal.From(err)
		receipt := &api.Receipt{Round: duplicate.Round, Entry: duplicate.Entry, IsPending: true}
		if !duplicate.IsPending {
			receipt = r.receipt(duplicate.Round, duplicate.Entry)
		}
		refused.Receipt, _ = json.Marshal(receipt)
		return value, refused
	}
	return value, err
}

// receipt signs as package httpapi does.
func (r remoteNode) receipt(n round.Number, entry record.Entry) *api.Receipt {
	if u := r.w.oracle.updates[entry.Digest]; u != nil && !u.isSaved {
		r.w.violate("receipt for a pending entry: %s in round %d, by %s", entry.Bank, n, r.node)
	}
	signature, _ := r.w.federation.Node(r.node).Sign(api.PurposeReceipt, entry.ReceiptMessage(n)) // the bank checks it
	return &api.Receipt{Round: n, Entry: entry, Signature: signature}
}

// receiptInHandler takes the world's lock, without which a node's handlers run.
func (r remoteNode) receiptInHandler(n round.Number, entry record.Entry) *api.Receipt {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	return r.receipt(n, entry)
}

func (r remoteNode) Connect(context.Context)  {}
func (r remoteNode) RoundTrip() time.Duration { return 0 }
func (r remoteNode) Suspect() bool            { return false }
func (r remoteNode) CloseIdle()               {}

func (r remoteNode) Round(ctx context.Context, number round.Number) (*api.RoundInfo, error) {
	return askRemote(ctx, r,
		fmt.Sprint("round ", number), func(ctx context.Context, n *aggregator.Node) (*api.RoundInfo, error) {
			return n.Download.Round(ctx, number, round.Bank(r.name))
		})
}

func (r remoteNode) Placement(ctx context.Context, number round.Number) (*api.RoundInfo, error) {
	return askRemote(ctx, r,
		fmt.Sprint("placement ", number), func(ctx context.Context, n *aggregator.Node) (*api.RoundInfo, error) {
			return n.Download.Placement(ctx, number, round.Bank(r.name))
		})
}

func (r remoteNode) Begin(ctx context.Context, number round.Number, b api.Begin) (*api.RoundInfo, error) {
	return askRemote(ctx, r,
		fmt.Sprint("begin ", number, b.Weight), func(ctx context.Context, _ *aggregator.Node) (*api.RoundInfo, error) {
			return serving(ctx).begin(ctx, number, round.Bank(r.name), b)
		})
}

func (r remoteNode) Confirm(ctx context.Context, number round.Number) (*api.Receipt, error) {
	return askRemote(ctx, r,
		fmt.Sprint("confirm ", number), func(ctx context.Context, n *aggregator.Node) (*api.Receipt, error) {
			entry, err := n.Ingest.Confirm(ctx, number, round.Bank(r.name))
			receipt := r.receiptInHandler(number, entry)
			receipt.Witnesses = n.Witness.WitnessesOfReceipt()
			return receipt, err
		})
}

func (r remoteNode) Copies(ctx context.Context, number round.Number, q api.CopiesQuestion) (*api.Copies, error) {
	q.Bank = round.Bank(r.name)
	return askRemote(ctx, r,
		fmt.Sprint("copies ", number), func(ctx context.Context, n *aggregator.Node) (*api.Copies, error) {
			return n.Copies.Collect(ctx, number, q)
		})
}

// Probe finds some banks slow, although simulated links have no speed.
func (r remoteNode) Probe(ctx context.Context, number round.Number, _ []byte) (api.Probed, error) {
	took := time.Duration(environment{client: r.client}.IntN(int(time.Second / 2)))
	return askRemote(ctx, r,
		fmt.Sprint("probe ", number), func(ctx context.Context, _ *aggregator.Node) (api.Probed, error) {
			return serving(ctx).probe(ctx, number, round.Bank(r.name), took)
		})
}

func (r remoteNode) PutRun(ctx context.Context, n round.Number, ticket string, run []api.Piece) (api.Acks, error) {
	return r.put(ctx, ingest.Run{Round: n}, ticket, run)
}

func (r remoteNode) PutAlone(ctx context.Context, n round.Number, ticket string, run []api.Piece) (api.Acks, error) {
	answer, err := r.put(ctx, ingest.Run{Round: n, IsAlone: true}, ticket, run)
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	r.w.note("pieces for one replica: "+string(codeOf(err)), r.name, "")
	return answer, err
}

func (r remoteNode) put(ctx context.Context, run ingest.Run, ticket string, pieces []api.Piece) (api.Acks, error) {
	for _, piece := range pieces {
		run.Pieces = append(run.Pieces, ingest.Piece{Hash: piece.Hash, Data: slices.Concat(piece.Header, piece.Ciphertexts)})
	}
	answer, err := askRemote(ctx, r, "piece "+pieces[0].Hash.String(),
		func(ctx context.Context, _ *aggregator.Node) (api.Acks, error) {
			return serving(ctx).putRun(ctx, round.Bank(r.name), ticket, run)
		})
	if r.w.AsksForTwice {
		answer.Twice = api.Twice{WithinMs: time.Hour.Milliseconds(), LeftMs: time.Hour.Milliseconds()}
	}
	if len(pieces) > 1 {
		r.w.mu.Lock()
		defer r.w.mu.Unlock()
		r.w.note("run of pieces: "+string(codeOf(err)), r.name, "")
	}
	return answer, err
}

func (r remoteNode) AckAgain(
	ctx context.Context, number round.Number, shard int, hash round.Hash, ticket string,
) ([]record.Ack, error) {
	return askRemote(ctx, r, "ack again "+hash.String(),
		func(ctx context.Context, _ *aggregator.Node) ([]record.Ack, error) {
			return serving(ctx).ackAgain(ctx, round.Bank(r.name), ticket, number, shard, hash)
		})
}

func (r remoteNode) Commit(ctx context.Context, number round.Number, claim record.Claim) (*api.Receipt, error) {
	claim.Pieces = slices.Clone(claim.Pieces) // the node may read it after the bank has given up
	return askRemote(ctx, r,
		fmt.Sprint("commit ", number, claim.Nonce), func(ctx context.Context, n *aggregator.Node) (*api.Receipt, error) {
			entry, err := n.Ingest.Commit(ctx, number, round.Bank(r.name), claim)
			if pending, ok := errors.AsType[*ingest.PendingError](err); ok {
				return &api.Receipt{Round: number, Entry: pending.Entry, IsPending: true}, nil
			}
			receipt := r.receiptInHandler(number, entry)
			if err == nil {
				q := api.CopiesQuestion{Bank: entry.Bank, Digest: entry.Digest, Challenge: claim.Challenge}
				receipt.Copies = n.Copies.Statements(ctx, number, q)
			}
			return receipt, err
		})
}

// AwaitManifest has one pulse stand for all, so a node is late only once the wait is over.
func (r remoteNode) AwaitManifest(
	ctx context.Context, number round.Number, detail record.Detail, wait time.Duration, heard func(api.Pulse),
) ([]byte, error) {
	heard(api.Pulse{Next: wait})
	m, err := askRemote(ctx, r,
		fmt.Sprint("manifest ", number), func(ctx context.Context, n *aggregator.Node) (*blobs.Manifest, error) {
			return n.Download.Manifest(ctx, number, wait)
		})
	if err != nil {
		return nil, err
	}
	return record.Shorten(m.Encoded, detail), nil
}

func (r remoteNode) Notices(ctx context.Context, after int) ([]*policy.SignedOrder, error) {
	return askRemote(ctx, r,
		fmt.Sprint("notices ", after), func(ctx context.Context, n *aggregator.Node) ([]*policy.SignedOrder, error) {
			state, err := n.View.Fresh(ctx)
			if err != nil {
				return nil, err
			}
			return state.Notices[min(after, len(state.Notices)):], nil
		})
}

// Complain is never called: package client complains, and no simulated node lies.
func (r remoteNode) Complain(context.Context, record.Complaint) error { return errors.ErrUnsupported }

func (r remoteNode) Shard(
	ctx context.Context, number round.Number, shard int, part api.Part, _ []byte,
) ([]byte, error) {
	return askRemote(ctx, r,
		fmt.Sprint(part, " ", number, shard), func(ctx context.Context, n *aggregator.Node) ([]byte, error) {
			return n.Download.Shard(ctx, number, shard, part)
		})
}
