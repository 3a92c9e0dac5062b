//go:build unix

package voter

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
)

func TestDial(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	byURL := map[string]*node{}
	var urls []string
	for _, n := range c.nodes {
		byURL[n.cfg.Self.ClientURL], urls = n, append(urls, n.cfg.Self.ClientURL)
	}
	kit := c.nodes[0].cfg
	conn, err := etcdconn.Dial(urls, kit.CertFile, kit.KeyFile, kit.CAFile)
	must(t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	put := func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Put(ctx, "key", "value")
		return err
	}
	must(t, conn.Do(ctx, put))

	refusal, calls := errors.New("refused"), 0
	err = conn.Do(ctx, func(context.Context, *clientv3.Client) error { calls++; return refusal })
	if err != refusal || calls != 1 {
		t.Errorf("the caller's own error came back as %v after %d calls", err, calls)
	}

	// A member that answers probes but fails the call is left too.
	failing, _ := conn.Client()
	must(t, conn.Do(ctx, func(ctx context.Context, client *clientv3.Client) error {
		if client == failing {
			return rpctypes.ErrTooManyRequests
		}
		return put(ctx, client)
	}))

	// A watcher is told to leave a paused member though no call is made.
	client, moved := conn.Client()
	byURL[client.Endpoints()[0]].signal(syscall.SIGSTOP)
	select {
	case <-moved:
	case <-ctx.Done():
		t.Fatal("the connection stayed with a paused member")
	}
	must(t, conn.Do(ctx, put))

	must(t, conn.Close())
	if err := conn.Do(ctx, put); !errors.Is(err, etcdconn.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 1), newCluster(t, 1)
	c.verify(c.nodes...)
	stranger, addrs := other.nodes[0].cfg, c.nodes[0].addrs()
	conn, err := etcdconn.Dial([]string{"https://" + addrs.Client},
		stranger.CertFile, stranger.KeyFile, c.nodes[0].cfg.CAFile)
	must(t, err)
	defer conn.Close()
	client, _ := conn.Client()
	if _, err := client.Get(t.Context(), "key"); err == nil {
		t.Error("a stranger read from the client port")
	}
	config, err := (transport.TLSInfo{
		CertFile: stranger.CertFile, KeyFile: stranger.KeyFile, TrustedCAFile: c.nodes[0].cfg.CAFile,
	}).ClientConfig()
	must(t, err)
	if resp, err := newPeerClient(config, new(strangers)).Get("https://" + addrs.Peer + logPath); err == nil {
		resp.Body.Close()
		t.Error("a stranger was answered on the peer port")
	}
}

func TestRevokedNodeIsNotBelieved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	revoked, cfg := c.nodes[0], c.nodes[1].cfg
	start(revoked)
	cfg.Seeds, cfg.Logger = nil, slog.New(slog.DiscardHandler)
	v, err := startOnFreePorts(&cfg)
	must(t, err)
	defer v.Close()
	_, err = v.ask(t.Context(), revoked.cfg.Self, withoutLog, patience)
	must(t, err)

	refusal := errors.New("revoked")
	v.SetPeerCheck(func(*x509.Certificate) error { return refusal })
	for _, connection := range []string{"an open", "a new"} {
		if _, err := v.ask(t.Context(), revoked.cfg.Self, withoutLog, patience); !errors.Is(err, refusal) {
			t.Errorf("on %s connection: %v", connection, err)
		}
		v.peerClient.CloseIdleConnections()
	}
}
