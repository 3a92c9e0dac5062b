// Package actor plays a federation's banks and its auditor against a real
// cluster, and records every call for package history to check. The load
// generator and the fault campaign both use it.
//
// The banks speak through the product's own client, package remote, so this
// package does not know the protocol. A bank misbehaves only by changing or
// dropping that client's requests on their way out, in transport.go.
//
// They do not upload through package client, because it gives the cluster back a
// receipted piece that the cluster has lost, and would so hide the loss.
package actor

import (
	"context"
	"maps"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	// RetryPause is the wait before a call with no final answer is made again.
	RetryPause = 50 * time.Millisecond
	// Forever is a wait that only a context ends.
	Forever = math.MaxInt64 / 2
)

// A Bank is what a synthetic bank keeps from one round to the next.
type Bank struct {
	Name    round.Bank
	Cap     uint64
	Kit     *kit.Kit
	Cluster *remote.Cluster
	// turn is the latest, whose link the bank's calls share.
	turn  atomic.Pointer[Turn]
	nodes nodesFile
	// fetched is the last round that it downloaded.
	fetched round.Number
	outbox  outbox
}

// nodesFile stands in for the file in which a bank's commands remember the nodes.
type nodesFile struct{ listings atomic.Value }

func (f *nodesFile) Store(listings []remote.Listing) { f.listings.Store(listings) }
func (f *nodesFile) Load() []remote.Listing {
	listings, _ := f.listings.Load().([]remote.Listing)
	return listings
}

// OpenBank reads a bank's kit from the folder of a deal.
func OpenBank(kits string, name round.Bank, weightCap uint64) (*Bank, error) {
	k, err := kit.Open(dealer.BankDir(kits, string(name)))
	if err != nil {
		return nil, err
	}
	b := &Bank{Name: name, Cap: weightCap, Kit: k}
	b.Reconnect()
	return b, nil
}

// Reconnect makes the bank forget its connections and which nodes have failed, as a
// newly started command would. Like that, it keeps its TLS sessions.
func (b *Bank) Reconnect() {
	b.Cluster = remote.New(b.Kit, func(next http.RoundTripper) http.RoundTripper { return transport{b, next} })
	b.Cluster.UseMemory(&b.nodes)
}

// NewestKey returns the newest key in the bank's kit.
func (b *Bank) NewestKey() (*ckks.Key, error) {
	files, err := b.Kit.SecretKeys()
	if err != nil {
		return nil, err
	}
	return ckks.ParseKey(files[len(files)-1])
}

// A Round is what the banks in one process share during one round.
type Round struct {
	*Recorder
	Number round.Number
	Key    *ckks.Key
	// Over ends with the round. Background holds the banks' work that goes on
	// until then, such as polling.
	Over       context.Context
	Background sync.WaitGroup
	// OnReceipt, if set, is told of each receipt, and when its upload began.
	OnReceipt func(began time.Time)

	// These count the banks with a receipt, and the bytes of pieces and shards.
	Receipts, Sent, Acked, Downloaded atomic.Int64
	// ShortOfFiles is set if the limit on open files held a bank up.
	ShortOfFiles atomic.Bool
	HoldBack     HoldBack
	Result       Result
	// overheard is the hash of some bank's real piece, for an impersonator to ask for.
	overheard atomic.Pointer[round.Hash]
}

// A Turn is one bank's part in one round.
type Turn struct {
	*Bank
	*Round
	Part workload.Part
	// First is the bank's update. Second is for a bank that encrypts twice.
	First, Second *Update

	up, down link
	mu       sync.Mutex
	traffic  Traffic
	receipt  *history.Update

	// signed is a receipt as a node gave it. isFull is set until settle takes it up, if that is wanted.
	signed atomic.Pointer[api.Receipt]
	isFull atomic.Bool

	runs, failedRuns atomic.Int64
}

// Traffic is what passed over one bank's link in one round.
type Traffic struct {
	Bank round.Bank `json:"bank"`
	// FirstByte and LastByte are those of its pieces, on the recorder's clock.
	FirstByte  time.Duration `json:"first_byte_ns,omitempty"`
	LastByte   time.Duration `json:"last_byte_ns,omitempty"`
	UpBytes    int64         `json:"up_bytes"`
	DownBytes  int64         `json:"down_bytes"`
	AckedBytes int64         `json:"acked_bytes"`
	// Prepared is when it had the round's key, Confirmed when a second node had
	// signed its receipt, and Submitted when a real submit would have returned.
	Prepared  time.Duration `json:"prepared_ns,omitempty"`
	Confirmed time.Duration `json:"confirmed_ns,omitempty"`
	Submitted time.Duration `json:"submitted_ns,omitempty"`
	// AggregateBytes is how much of the aggregate it needed, without repeats and without the manifest.
	AggregateBytes int64 `json:"aggregate_bytes"`
	// ForgedBytes is the size of the pieces that it sent in order to be refused.
	ForgedBytes int64 `json:"forged_bytes,omitempty"`
	// EnvelopeBytes is the size of the shares for the key holders, which go with its claim.
	EnvelopeBytes int64                `json:"envelope_bytes,omitempty"`
	Refusals      map[refusal.Code]int `json:"refusals,omitempty"`
	// Real is nil unless the bank ran the real commands.
	Real *RealUse `json:"real,omitempty"`
}

// NewTurn starts the bank's part in a round.
func (b *Bank) NewTurn(r *Round, part workload.Part) *Turn {
	t := &Turn{
		Bank: b, Round: r, Part: part, up: link{bytesPerSecond: part.Up}, down: link{bytesPerSecond: part.Down},
		traffic: Traffic{Bank: b.Name, Refusals: map[refusal.Code]int{}},
	}
	b.turn.Store(t)
	return t
}

func (t *Turn) note(change func(*Traffic)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.traffic)
}

// Traffic returns the turn's traffic so far.
func (t *Turn) Traffic() (traffic Traffic) {
	t.note(func(now *Traffic) { traffic = *now; traffic.Refusals = maps.Clone(now.Refusals) })
	return traffic
}

// Receipt returns the update for which the bank holds a receipt, or nil.
func (t *Turn) Receipt() *history.Update {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.receipt
}

// Upload describes an update to the client.
func (t *Turn) Upload(u *Update) remote.Upload {
	t.note(func(traffic *Traffic) { traffic.EnvelopeBytes = int64(len(u.envelope)) })
	return remote.Upload{Round: t.Number, Key: u.Key.ID(), Nonce: u.Nonce,
		Weight: u.Weight, Source: u, Envelope: u.envelope, Progress: func(bytes int) {
			t.Acked.Add(int64(bytes))
			t.note(func(traffic *Traffic) { traffic.AckedBytes += int64(bytes) })
		}}
}

// Submit uploads until the answer is final.
func (t *Turn) Submit(ctx context.Context, u remote.Upload) history.Outcome {
	for limit := t.CallLimit; ; {
		began := time.Now()
		outcome := t.SubmitOnce(ctx, limit, u)
		limit = nextLimit(limit, time.Since(began))
		isFinal := (outcome != history.Unknown && outcome != refusal.RoundNotOpen) || !clock.Sleep(ctx, RetryPause)
		if isFinal && !t.settle(ctx) {
			return outcome
		}
	}
}

// SubmitOnce is one upload by the real client, which hangs up after limit.
func (t *Turn) SubmitOnce(ctx context.Context, limit time.Duration, u remote.Upload) history.Outcome {
	began, sent := time.Now(), u.Source.(*Update).Update
	return t.Call(ctx, limit, history.Event{
		Op: history.Submit, Round: u.Round, Bank: t.Name, Sent: &sent,
	}, func(ctx context.Context, e *history.Event) error {
		receipt, err := t.Cluster.Send(ctx, u)
		e.Runs, e.FailedRuns = int(t.runs.Load()), int(t.failedRuns.Load())
		if err == nil && t.OnReceipt != nil {
			t.OnReceipt(began)
		}
		if first, ok := remote.ReceiptIn(err); ok && first.Round == u.Round &&
			(first.IsPending || first.Verify(t.Kit.Credentials) == nil) {
			receipt = first
		} else if err != nil {
			return err
		}
		e.Receipt, e.Digest, e.IsPending = UpdateOf(receipt.Entry), receipt.Digest, receipt.IsPending
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.receipt == nil {
			t.receipt = e.Receipt
			t.signed.Store(receipt)
			t.Receipts.Add(1)
		}
		return err
	})
}
