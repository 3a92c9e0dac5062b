package ledger_test

import (
	"errors"
	"net/url"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
)

func TestMemoryConforms(t *testing.T) {
	m := ledgertest.NewMemory()
	ledgertest.Conform(t, m, m.Compact)
}

func TestEtcdConforms(t *testing.T) {
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = t.TempDir(), []string{"/dev/null"}, true
	config.ListenClientUrls, config.ListenPeerUrls = anyPort, anyPort
	server, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	<-server.Server.ReadyNotify()
	conn, err := etcdconn.Dial([]string{"http://" + server.Clients[0].Addr().String()}, "", "", "")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ledgertest.Conform(t, ledger.Etcd{Connection: conn}, func() {
		client, _ := conn.Client()
		if _, err := client.Compact(t.Context(), server.Server.KV().Rev()); err != nil {
			t.Fatal(err)
		}
	})

	kv := ledger.Etcd{Connection: conn}
	client, _ := conn.Client()
	_, err = kv.Txn(t.Context(), nil, []ledger.Op{{Key: "big", Value: make([]byte, 2<<20)}})
	if !errors.Is(err, ledger.ErrRejected) {
		t.Errorf("a write that etcd refuses: %v", err)
	}
	sound, _ := client.Get(t.Context(), "g/a")
	moved, _ := client.Put(t.Context(), "g/b", string(sound.Kvs[0].Value))
	err = kv.Watch(t.Context(), "g/", moved.Header.Revision-1, func([]ledger.Entry) error { return errors.New("applied") })
	if !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a record under another key: %v", err)
	}
}
