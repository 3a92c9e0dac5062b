package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestMemoryConforms(t *testing.T) {
	m := ledgertest.NewMemory()
	ledgertest.Conform(t, m, m.Compact)
}

func startEtcd(t *testing.T) (*embed.Etcd, *etcdconn.Conn) {
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = t.TempDir(), []string{"/dev/null"}, true
	config.ListenClientUrls, config.ListenPeerUrls = anyPort, anyPort
	server, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	conn, err := etcdconn.Dial([]string{"http://" + server.Clients[0].Addr().String()}, "", "", "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return server, conn
}

// An operator who restores a cluster onto an existing etcd first deletes its keys, which leaves their history.
func TestAWatchAfterAnEmptyListShowsNoDeletedLedger(t *testing.T) {
	_, conn := startEtcd(t)
	kv := ledger.Etcd{Connection: conn}
	put := func(key string) { must.Get(kv.Txn(t.Context(), nil, []ledger.Op{{Key: key, Value: []byte{1}}})) }
	watch := func(kv ledger.Etcd) error {
		return kv.Watch(t.Context(), "w/", 0, func(entries []ledger.Entry) error { return errors.New(entries[0].Key) })
	}
	put("w/old")
	client, _ := conn.Client()
	must.Get(client.Delete(t.Context(), "w/old"))
	if err := watch(ledger.Etcd{Connection: beforeWatching{conn, func() { put("w/new") }}}); err.Error() != "w/new" {
		t.Errorf("promise 10, that a view is a true state: the watch begins with %v", err)
	}
	if err := watch(kv); !errors.As(err, new(ledger.Compacted)) {
		t.Errorf("a key has come since the list, and the watch asks for no other list: %v", err)
	}
}

// beforeWatching does something else just before a watch begins.
type beforeWatching struct {
	ledger.Connection
	meanwhile func()
}

func (c beforeWatching) Client() (*clientv3.Client, <-chan struct{}) {
	c.meanwhile()
	return c.Connection.Client()
}

func TestEtcdConforms(t *testing.T) {
	server, conn := startEtcd(t)
	ledgertest.Conform(t, ledger.Etcd{Connection: conn}, func() {
		client, _ := conn.Client()
		if _, err := client.Compact(t.Context(), server.Server.KV().Rev()); err != nil {
			t.Fatal(err)
		}
	})

	kv := ledger.Etcd{Connection: conn}
	client, _ := conn.Client()
	_, err := kv.Txn(t.Context(), nil, []ledger.Op{{Key: "big", Value: make([]byte, 2<<20)}})
	if !errors.Is(err, ledger.ErrRejected) {
		t.Errorf("a write that etcd refuses: %v", err)
	}
	sound, _ := client.Get(t.Context(), "g/a")
	moved, _ := client.Put(t.Context(), "g/b", string(sound.Kvs[0].Value))
	err = kv.Watch(t.Context(), "g/", moved.Header.Revision-1, func([]ledger.Entry) error { return errors.New("applied") })
	if !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a record under another key: %v", err)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if entries, err := kv.List(brief, "g/"); err == nil {
		t.Errorf("promise 10, that a fault never costs a right answer: a list has the damaged record among %v", entries)
	}
	cancel()
	if _, err := kv.Revision(brief, "g/a"); err == nil {
		t.Error("promise 10, that a view is confirmed only by a read: one that ran out of time gave a revision")
	}

	// A list of three pages is one snapshot, although the ledger grows before each.
	put := func(from, count int) {
		var ops []ledger.Op
		for i := range count {
			ops = append(ops, ledger.Op{Key: fmt.Sprintf("long/%04d", from+i), Value: []byte{1}})
		}
		must.Get(kv.Txn(t.Context(), nil, ops))
	}
	for from := 0; from < 1100; from += 100 {
		put(from, 100)
	}
	next := 1100
	growing := ledger.Etcd{Connection: interrupted{conn, func() { put(next, 1); next++ }}}
	if entries, err := growing.List(t.Context(), "long/"); len(entries) != 1101 {
		t.Errorf("promise 10, that a view is a true past state: a list has %d records, want 1101: %v", len(entries), err)
	}
}

// interrupted does something else before each call.
type interrupted struct {
	ledger.Connection
	meanwhile func()
}

func (c interrupted) Do(ctx context.Context, f func(context.Context, *clientv3.Client) error) error {
	c.meanwhile()
	return c.Connection.Do(ctx, f)
}

func TestAGuardOfNoKeysCoversItsWholePrefix(t *testing.T) {
	_, conn := startEtcd(t)
	kv, guard := ledger.Etcd{Connection: conn}, []ledger.Guard{{Key: "p/", Revision: ledger.NoKeys}}
	for _, step := range []struct {
		key   string
		holds bool
	}{{"q", true}, {"p/a", true}, {"p/b", false}} {
		if done := must.Get(kv.Txn(t.Context(), guard, []ledger.Op{{Key: step.key, Value: []byte{1}}})); done != step.holds {
			t.Errorf("before %s, the guard holds: %t", step.key, done)
		}
	}
}
