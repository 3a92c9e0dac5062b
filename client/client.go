// Package client is a bank's side of SealedSum: it encrypts and submits the
// bank's update, and fetches, verifies and decrypts the aggregate.
//
//	bank, err := client.Open("kits/bank-0001", client.Options{})
//	submission, err := bank.Submit(ctx, 1, transactions, values)
//	aggregate, err := bank.Fetch(ctx, 1, 10*time.Minute)
//
// Values are the model's tensors in one flat vector, in the order of Layout.
// A refusal is an *Error, whose Code says what happened.
package client

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type (
	// Error is a refusal. docs/protocol.md lists its codes.
	Error = refusal.Error
	// Receipt is the cluster's signed word that an update is saved.
	Receipt = api.Receipt
	// Manifest lists the banks and weights of a published round.
	Manifest = round.Manifest
	// Layout lists the model's tensors.
	Layout = model.Layout
)

// DefaultPatience stands in for an Options.Patience of zero.
const DefaultPatience = time.Minute

// Options are a Bank's settings. The zero value is a good one.
type Options struct {
	// StateDir keeps receipts, the hashes of results, and ciphertext until its round publishes. It
	// never holds plaintext. The default is the folder "state" in the kit.
	StateDir string
	// Patience is how long to retry through an outage of the cluster.
	Patience time.Duration
	// UplinkMBS is the speed of the bank's link in MB/s, if it is known. A very
	// slow link then starts with one piece at a time. It is not a limit.
	UplinkMBS float64
	// Progress, if set, is told how many bytes of a transfer are done. Calls
	// do not overlap.
	Progress func(done, total int64)
}

// Bank is one bank's access to its federation. It is safe for concurrent use.
type Bank struct {
	kit      *kit.Kit
	keys     keyring
	cluster  *remote.Cluster
	state    stateDir
	progress func(done, total int64)
}

// Open reads a bank's kit. It does not contact the cluster.
func Open(kitDir string, o Options) (*Bank, error) {
	if !(o.UplinkMBS >= 0 && o.UplinkMBS <= math.MaxFloat64) {
		return nil, refusal.New(refusal.BadRequest, "the uplink's speed cannot be %v MB/s", o.UplinkMBS)
	}
	k, err := kit.Open(kitDir)
	if err != nil {
		return nil, err
	}
	if self := k.Credentials.Self(); self.Role != identity.Bank {
		return nil, refusal.New(refusal.Forbidden, "this is the kit of %s, and only a bank can submit or fetch; use a bank's kit", self)
	}
	if err := k.Credentials.CheckExpiry(); err != nil {
		return nil, refusal.New(refusal.Forbidden, "%v", err)
	}
	if k.Federation.Terms.Quorum < 1 {
		return nil, fmt.Errorf("the %s in %s names no quorum among its terms; get a new one from whoever dealt the kit", kit.FederationFile, kitDir)
	}
	keys, err := readKeyring(k)
	if err != nil {
		return nil, err
	}
	b := &Bank{
		kit: k, keys: keys, cluster: remote.New(k, nil), progress: o.Progress,
		state: stateDir(cmp.Or(o.StateDir, filepath.Join(k.Dir, "state"))),
	}
	b.cluster.Patience, b.cluster.UplinkMBS = cmp.Or(o.Patience, DefaultPatience), o.UplinkMBS
	return b, nil
}

// Name is the bank's name.
func (b *Bank) Name() string { return string(b.cluster.Bank()) }

// Layout lists the tensors of the shared base.
func (b *Bank) Layout() Layout { return b.kit.Federation.Model }

// Bound is the largest magnitude that a value may have under every key in the kit.
func (b *Bank) Bound() float64 {
	bound := math.Inf(1)
	for _, key := range b.keys {
		bound = min(bound, key.Plan().Bound)
	}
	return bound
}

// ReceiptIn returns the receipt that the refusal "duplicate" carries.
func ReceiptIn(err error) (*Receipt, bool) { return remote.ReceiptIn(err) }

// meter adds up the bytes of one transfer.
type meter struct {
	mu          sync.Mutex
	done, total int64
	report      func(done, total int64)
}

func (m *meter) add(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.done += int64(bytes); m.report != nil {
		m.report(min(m.done, m.total), m.total)
	}
}
