package ledger

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
)

// KV is what the ledger needs of etcd. After an error, a Txn may or may not
// have taken effect, and may still do so later.
type KV interface {
	// Revision returns the revision of a key's last change, or 0 if it is
	// absent. It is linearizable.
	Revision(ctx context.Context, key string) (int64, error)
	// List returns one linearizable snapshot of the keys under a prefix.
	List(ctx context.Context, prefix string) ([]Entry, error)
	// Txn does all of ops, in one revision, if every guard holds.
	Txn(ctx context.Context, guards []Guard, ops []Op) (bool, error)
	// Watch hands apply the changes under a prefix after a revision, in order
	// and in whole revisions, until something fails. It may fall silent.
	Watch(ctx context.Context, prefix string, after int64, apply func([]Entry) error) error
}

// counter is a KV that can count the keys under a prefix, linearizably, without sending them.
type counter interface {
	Count(ctx context.Context, prefix string) (int, error)
}

func countKeys(ctx context.Context, kv KV, prefix string) (int, error) {
	if kv, canCount := kv.(counter); canCount {
		return kv.Count(ctx, prefix)
	}
	entries, err := kv.List(ctx, prefix)
	return len(entries), err
}

// multiReader is a KV that can give the Revision of several keys in one linearizable read.
type multiReader interface {
	Revisions(ctx context.Context, keys []string) ([]int64, error)
}

func revisions(ctx context.Context, kv KV, keys []string) ([]int64, error) {
	if kv, canReadMany := kv.(multiReader); canReadMany && len(keys) > 1 {
		return kv.Revisions(ctx, keys)
	}
	found := make([]int64, len(keys))
	var reads errgroup.Group
	for i, key := range keys {
		reads.Go(func() (err error) {
			found[i], err = kv.Revision(ctx, key)
			return err
		})
	}
	return found, reads.Wait()
}

// historian is a KV that can list the keys under a prefix as they were at a revision that has not been compacted.
type historian interface {
	ListAt(ctx context.Context, prefix string, revision int64) ([]Entry, error)
}

// listAt is List if the revision is 0.
func listAt(ctx context.Context, kv KV, prefix string, revision int64) ([]Entry, error) {
	if revision == 0 {
		return kv.List(ctx, prefix)
	}
	if kv, hasHistory := kv.(historian); hasHistory {
		return kv.ListAt(ctx, prefix, revision)
	}
	return nil, errors.ErrUnsupported
}

// ErrRejected marks an error of Txn that trying again at once will not mend, such
// as a full database. The transaction may still have taken effect.
var ErrRejected = errors.New("the ledger refused a write")

// Compacted is the error of a watch that is too far behind, and must list again.
type Compacted struct {
	// Before is the oldest revision that can still be watched.
	Before int64
}

func (Compacted) Error() string { return "the ledger's history has been compacted" }

// Entry is a key's value, or its deletion.
type Entry struct {
	Key      string
	Value    []byte
	Revision int64 // of its last change
	Version  int64 // how often it has been put
	Deleted  bool
}

// Guard holds if the key last changed at Revision; 0 means that it is absent.
type Guard struct {
	Key      string
	Revision int64
}

// Op puts a value. With a nil Value it deletes every key that starts with Key.
type Op struct {
	Key   string
	Value []byte
}

// NoKeys, as a guard's revision, holds if no key begins with the guard's.
const NoKeys = -1
