package ledger

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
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

// Etcd is the KV of an etcd cluster, embedded or not.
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

// List implements KV. Every page is read at the first one's revision.
func (e Etcd) List(ctx context.Context, prefix string) ([]Entry, error) {
	var entries []Entry
	for from, revision := prefix, int64(0); ; {
		var page *clientv3.GetResponse
		err := e.Do(ctx, func(ctx context.Context, c *clientv3.Client) (err error) {
			page, err = c.Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
				clientv3.WithRev(revision), clientv3.WithLimit(listPage))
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
		compares = append(compares, clientv3.Compare(clientv3.ModRevision(g.Key), "=", g.Revision))
	}
	var then []clientv3.Op
	for _, op := range ops {
		if op.Value == nil {
			then = append(then, clientv3.OpDelete(op.Key, clientv3.WithPrefix()))
		} else {
			then = append(then, clientv3.OpPut(op.Key, string(op.Value)))
		}
	}
	err = e.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
		resp, err := c.Txn(ctx).If(compares...).Then(then...).Commit()
		done = err == nil && resp.Succeeded
		return err
	})
	return done, err
}

// Watch implements KV.
func (e Etcd) Watch(ctx context.Context, prefix string, after int64, apply func([]Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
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
	for resp := range client.Watch(clientv3.WithRequireLeader(ctx), prefix, clientv3.WithPrefix(), clientv3.WithRev(after+1)) {
		if resp.CompactRevision != 0 {
			return Compacted{resp.CompactRevision}
		}
		if err := resp.Err(); err != nil {
			return err
		}
		entries := make([]Entry, len(resp.Events))
		for i, event := range resp.Events {
			entries[i] = entryOf(event.Kv)
			entries[i].Deleted = event.Type == clientv3.EventTypeDelete
		}
		if err := apply(entries); err != nil {
			return err
		}
	}
	return errors.New("the watch ended")
}

func entryOf(kv *mvccpb.KeyValue) Entry {
	return Entry{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision, Version: kv.Version}
}
