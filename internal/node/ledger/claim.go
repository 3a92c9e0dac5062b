package ledger

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// federationKey names the one federation whose ledger an existing etcd holds.
const federationKey = keyPrefix + "federation"

// ErrOtherFederation means that an existing etcd holds another federation's ledger.
var ErrOtherFederation = errors.New("the existing etcd has the ledger of another federation")

// Claimed is a connection to an existing etcd that nothing can use until Claim has succeeded.
// A node would otherwise take any ledger there for its own, and apply its own settings to it.
type Claimed struct {
	conn    Connection
	claimed chan struct{}
}

// AwaitingClaim wraps a connection.
func AwaitingClaim(conn Connection) *Claimed { return &Claimed{conn, make(chan struct{})} }

// Claim makes the etcd a federation's, unless it is another's. Call it until it succeeds, and then no more.
func (c *Claimed) Claim(ctx context.Context, federation round.Hash) error {
	for kv := (Etcd{c.conn}); ; {
		entries, err := kv.List(ctx, federationKey)
		if err != nil {
			return fmt.Errorf("reading %s: %w", federationKey, err)
		}
		if len(entries) > 0 && entries[0].Key == federationKey {
			if string(entries[0].Value) != federation.String() {
				return fmt.Errorf("%w, says its key %s: each federation needs an etcd of its own",
					ErrOtherFederation, federationKey)
			}
			close(c.claimed)
			return nil
		}
		claim := Op{Key: federationKey, Value: []byte(federation.String())}
		if _, err := kv.Txn(ctx, []Guard{{Key: federationKey}}, []Op{claim}); err != nil {
			return fmt.Errorf("writing %s: %w", federationKey, err)
		}
	}
}

// Do implements Connection.
func (c *Claimed) Do(ctx context.Context, f func(context.Context, *clientv3.Client) error) error {
	select {
	case <-c.claimed:
		return c.conn.Do(ctx, f)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Client implements Connection.
func (c *Claimed) Client() (*clientv3.Client, <-chan struct{}) {
	select {
	case <-c.claimed:
		return c.conn.Client()
	default:
		return nil, c.claimed
	}
}
