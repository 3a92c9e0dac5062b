package ledger_test

import (
	"net/url"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/voter"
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
	conn, err := voter.Dial([]string{"http://" + server.Clients[0].Addr().String()}, "", "", "")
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
}
