package ledger

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// listPage keeps one answer to a few megabytes.
const listPage = 500

// Connection reaches an etcd cluster through whichever member works.
type Connection interface {
	// Do calls f, with a deadline, on one member after another until it succeeds.
	Do(ctx context.Context, f func(context.Context, *clientv3.Client) error) error
	// Client returns the member in use, and a channel that closes when that changes.
	Client() (*clientv3.Client, <-chan struct{})
}

// Etcd is the KV of an etcd cluster, embedded or not. It stores a checksum with
// each value, because an etcd that somebody else runs has none.
type Etcd struct{ Connection }

// Revision implements KV.
func (e Etcd) Revision(ctx context.Context, key string) (revision int64, err error) {
	err = e.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
		resp, err := c.Get(ctx, key)
		if err == nil && len(resp.Kvs) > 0 {
			revision = resp.Kvs[0].ModRevision
		}
		return err
	})
	return revision, err
}

// Revisions is Revision for several keys. A member confirms one batch of reads at a time with its leader,
// so separate reads would often wait for two round trips.
func (e Etcd) Revisions(ctx context.Context, keys []string) (revisions []int64, _ error) {
	for some := range slices.Chunk(keys, recordsPerTxn) {
		var reads []clientv3.Op
		for _, key := range some {
			reads = append(reads, clientv3.OpGet(key))
		}
		var resp *clientv3.TxnResponse
		if err := e.Do(ctx, func(ctx context.Context, c *clientv3.Client) (err error) {
			resp, err = c.Txn(ctx).Then(reads...).Commit()
			return err
		}); err != nil {
			return nil, err
		}
		if len(resp.Responses) != len(some) {
			return nil, errors.New("the member has not answered every read")
		}
		for _, read := range resp.Responses {
			var revision int64
			for _, kv := range read.GetResponseRange().GetKvs() {
				revision = kv.ModRevision
			}
			revisions = append(revisions, revision)
		}
	}
	return revisions, nil
}

// Count returns the number of keys under a prefix.
func (e Etcd) Count(ctx context.Context, prefix string) (count int, err error) {
	err = e.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
		resp, err := c.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil {
			count = int(resp.Count)
		}
		return err
	})
	return count, err
}

// List implements KV. Every page is read at the first one's revision.
func (e Etcd) List(ctx context.Context, prefix string) ([]Entry, error) {
	return e.ListAt(ctx, prefix, 0)
}

// ListAt is List at an earlier revision, unless that is 0.
func (e Etcd) ListAt(ctx context.Context, prefix string, revision int64) ([]Entry, error) {
	var entries []Entry
	for from := prefix; ; {
		var page *clientv3.GetResponse
		err := e.Do(ctx, func(ctx context.Context, c *clientv3.Client) (err error) {
			page, err = c.Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
				clientv3.WithRev(revision), clientv3.WithLimit(listPage))
			for i := 0; err == nil && i < len(page.Kvs); i++ {
				err = checkValue(page.Kvs[i])
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, kv := range page.Kvs {
			entries = append(entries, entryOf(kv))
		}
		if !page.More {
			return entries, nil
		}
		if revision == 0 {
			revision = page.Header.Revision
		}
		from = entries[len(entries)-1].Key + "\x00"
	}
}

// Txn implements KV.
func (e Etcd) Txn(ctx context.Context, guards []Guard, ops []Op) (done bool, err error) {
	var compares []clientv3.Cmp
	for _, g := range guards {
		compare := clientv3.Compare(clientv3.ModRevision(g.Key), "=", max(g.Revision, 0))
		if g.Revision == NoKeys {
			compare = compare.WithPrefix()
		}
		compares = append(compares, compare)
	}
	var then []clientv3.Op
	for _, op := range ops {
		if op.Value == nil {
			then = append(then, clientv3.OpDelete(op.Key, clientv3.WithPrefix()))
		} else {
			then = append(then, clientv3.OpPut(op.Key, string(op.Value)+checksum([]byte(op.Key), op.Value)))
		}
	}
	err = e.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
		resp, err := c.Txn(ctx).If(compares...).Then(then...).Commit()
		done = err == nil && resp.Succeeded
		return err
	})
	if err != nil && ctx.Err() == nil { // Do retries every error that may pass, until ctx ends.
		return false, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return done, err
}

// Watch implements KV.
func (e Etcd) Watch(ctx context.Context, prefix string, after int64, apply func([]Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if after == 0 {
		var err error
		if after, err = e.lastEmptyAt(ctx, prefix); err != nil {
			return err
		}
	}
	client, moved := e.Client()
	if client == nil {
		return errors.New("no member of the ledger is known yet")
	}
	go func() {
		select {
		case <-moved:
			cancel()
		case <-ctx.Done():
		}
	}()
	responses := client.Watch(clientv3.WithRequireLeader(ctx), prefix, clientv3.WithPrefix(), clientv3.WithRev(after+1))
	for resp := range responses {
		if resp.CompactRevision != 0 {
			return Compacted{resp.CompactRevision}
		}
		if err := resp.Err(); err != nil {
			return err
		}
		entries := make([]Entry, len(resp.Events))
		for i, event := range resp.Events {
			deleted := event.Type == clientv3.EventTypeDelete
			if !deleted {
				if err := checkValue(event.Kv); err != nil {
					return err
				}
			}
			entries[i] = entryOf(event.Kv)
			entries[i].Deleted = deleted
		}
		if err := apply(entries); err != nil {
			return err
		}
	}
	return errors.New("the watch ended")
}

// lastEmptyAt is for a watch that follows an empty list. The history before it may be that
// of a ledger which an operator has deleted, so if there are keys by now they must be listed.
func (e Etcd) lastEmptyAt(ctx context.Context, prefix string) (int64, error) {
	var now *clientv3.GetResponse
	err := e.Do(ctx, func(ctx context.Context, c *clientv3.Client) (err error) {
		now, err = c.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err
	})
	if err != nil {
		return 0, err
	}
	if now.Count > 0 {
		return 0, Compacted{now.Header.Revision + 1}
	}
	return now.Header.Revision, nil
}

var errChecksum = status.Error(codes.DataLoss, "this member's copy of the record is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the key too, so that a record cannot move to another one.
func checksum(key, value []byte) string {
	return fmt.Sprintf(" %08x", crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value))
}

// checkValue removes the checksum from a value. Its error makes the connection
// try another member.
func checkValue(kv *mvccpb.KeyValue) error {
	n := len(kv.Value) - len(" 01234567")
	if n < 0 || string(kv.Value[n:]) != checksum(kv.Key, kv.Value[:n]) {
		return fmt.Errorf("%q: %w", kv.Key, errChecksum)
	}
	kv.Value = kv.Value[:n]
	return nil
}

func entryOf(kv *mvccpb.KeyValue) Entry {
	return Entry{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision, Version: kv.Version}
}
