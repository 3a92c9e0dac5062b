//go:build unix

package voter

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"os"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// awaitDatabase returns the header of a running node's database, once that is as wanted.
func (c *cluster) awaitDatabase(n *node, isWanted func(etcdfiles.Header) bool) (h etcdfiles.Header) {
	c.await(n.name+" has written its database", func() bool {
		own, err := etcdfiles.Folder(n.cfg.Dir).Load() // It may fail while etcd writes.
		if err != nil || own.Damage != nil {
			return false
		}
		h = own.Header
		return isWanted(h)
	})
	return h
}

func (c *cluster) tlsOf(n *node) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{c.network.certs[n.name]}, InsecureSkipVerify: true}
}

// sendSnapshot gives a node a database, as a leader would.
func (c *cluster) sendSnapshot(from, to *node, snapshot *etcdfiles.Copy) {
	built := &node{cfg: Config{Dir: c.t.TempDir()}}
	must(c.t, etcdfiles.Folder(built.cfg.Dir).Open())
	_, err := etcdfiles.Folder(built.cfg.Dir).Install(snapshot, to.name)
	must(c.t, err)
	db, err := os.ReadFile(built.dbPath())
	must(c.t, err)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.tlsOf(from)}}
	noMessage := make([]byte, 8)
	resp, err := client.Post("https://"+to.addrs().Peer+rafthttp.RaftSnapshotPrefix, "",
		bytes.NewReader(append(noMessage, db...)))
	must(c.t, err)
	if resp.Body.Close(); resp.StatusCode != http.StatusNoContent {
		c.t.Fatalf("%v refuses the snapshot: %s", to, resp.Status)
	}
}

// A voter that is cut off takes the thief's snapshot. That has the term and index of a true entry from
// before the seal, but lacks a confirmed write. The voter must keep running: a start takes a new copy.
func TestAMisledVoterDoesNotPassForOneThatIsOnlyBehind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.leader()
	misled, thief := c.without(leader)[0], c.without(leader)[1]
	thief.close()
	forged, err := etcdfiles.Folder(thief.copyDisk()).Load()
	must(t, err)
	start(thief)
	c.awaitVoters(c.nodes...)

	c.isolate(misled)
	c.write(leader)
	forged.Header.At = c.awaitDatabase(leader, func(h etcdfiles.Header) bool { return h.Records.Count > 0 }).At
	forged.Log = recovery.Log{}.From(forged.Header.At)
	_, err = leader.call(call{Create: etcdfiles.SealKey, Bytes: 8, Timeout: patience})
	must(t, err)
	c.sendSnapshot(thief, misled, forged)
	c.awaitDatabase(misled, func(h etcdfiles.Header) bool { return h.At == forged.Header.At })
	c.heal()

	// A node's own connection might ask another member, so this one asks only the misled.
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + misled.addrs().Client}, TLS: c.tlsOf(leader), Logger: zap.NewNop(),
	})
	must(t, err)
	defer client.Close()
	has := func(key string) (found bool) {
		c.await(misled.name+" answers", func() bool {
			ctx, cancel := within(timing.MaxStaleness)
			defer cancel()
			resp, err := client.Get(ctx, key)
			found = err == nil && resp.Count > 0
			return err == nil
		})
		return found
	}
	if has(etcdfiles.SealKey) && !has("key0") {
		t.Fatalf("LOST: %v has the seal, and answers from a forged ledger", misled)
	}
	c.verify(c.nodes...)
}
