//go:build unix

package voter

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// rot flips a bit in the last byte of text, wherever that stands in one of a node's files.
func (n *node) rot(pattern string, text []byte) {
	t := n.c.t
	var path string
	var data []byte
	n.c.await("the text is on disk", func() bool {
		paths, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "log-*", "member", pattern))
		if len(paths) == 1 {
			path = paths[0]
			data, _ = os.ReadFile(path)
		}
		return bytes.Contains(data, text)
	})
	n.c.note("rot in %s", path)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	for at := 0; bytes.Contains(data[at:], text); {
		at += bytes.Index(data[at:], text) + len(text)
		_, err = f.WriteAt([]byte{data[at-1] ^ 1}, int64(at-1))
		must(t, err)
	}
}

func TestDamageIsMendedAndDoesNotSpread(t *testing.T) {
	t.Parallel()
	key := []byte("key0")
	for name, strike := range map[string]func(c *cluster, leader *node){
		"on an idle ledger": func(_ *cluster, leader *node) { leader.rot("snap/db", key) },
		"in the log":        func(_ *cluster, leader *node) { leader.rot("wal/*.wal", key) },
		"read at once": func(c *cluster, leader *node) {
			leader.rot("snap/db", key)
			c.checkValue(leader)
		},
		"as the others restart": func(c *cluster, leader *node) {
			leader.rot("snap/db", key)
			for _, n := range c.without(leader) {
				kill(n)
				start(n)
				c.awaitVoters(c.nodes...)
			}
		},
		"in the newest log of an outage": func(c *cluster, leader *node) {
			kill(c.without(leader)...)
			leader.call(call{Create: "never committed", Timeout: 2 * heartbeat})
			leader.rot("snap/db", key)
			kill(leader)
			start(c.nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			leader := c.leader()
			c.write(leader)
			strike(c, leader)
			c.await("it has mended its copy", func() bool { return leader.status().Repairs == 1 })
			c.awaitVoters(c.nodes...)
			for _, n := range c.nodes {
				c.checkValue(n)
			}
			c.verify(c.nodes...)
		})
	}
}

// Bug 122. No sound majority is left to copy from, but the two write-ahead logs are whole.
func TestTwoRottenDatabasesOfThreeAreMended(t *testing.T) {
	t.Parallel()
	for name, isBehind := range map[string]bool{"the third lacks nothing": false, "the third is behind": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.verify(c.nodes...)
			sound := c.leader()
			rotten := c.without(sound)
			if isBehind {
				kill(sound)
				c.verify(rotten...)
			}
			for _, n := range rotten {
				c.isolate(n) // so that neither mends before the other is struck
			}
			for _, n := range rotten {
				n.rot("snap/db", []byte("key0"))
			}
			for _, n := range rotten {
				c.awaitReason(n, "no answer from")
			}
			c.heal()
			start(sound)
			c.awaitVoters(c.nodes...)
			for _, n := range rotten {
				if repairs := n.status().Repairs; repairs != 1 {
					t.Errorf("%v has replaced its copy %d times", n, repairs)
				}
				c.checkValue(n)
			}
			c.verify(c.nodes...)
		})
	}
}

// A voter that wrongly believes itself damaged stops voting, and can take the quorum with it.
func TestScrubFindsNothingInASoundLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	cfg := c.nodes[0].cfg
	cfg.Logger = slog.New(slog.DiscardHandler)
	must(t, Init(cfg.Dir, cfg.Seeds))
	v, err := startOnFreePorts(&cfg)
	must(t, err)
	defer v.Close()
	c.await("it leads", func() bool { return v.Status().Role == RoleLeader })
	m := v.running()
	for i := range 100 {
		put, err := m.etcd.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, i%10), Value: make([]byte, 1000)})
		must(t, err)
		_, err = m.etcd.Range(t.Context(), &pb.RangeRequest{Key: []byte("0")})
		must(t, err)
		if i%3 == 0 {
			m.etcd.KV().Commit()
		} else if i%7 == 0 {
			must(t, m.compact(t.Context(), put.Header.Revision))
		}
		must(t, m.db.Scrub(m.membership().At))
		must(t, m.db.Damage())
	}
}

// checkValue reads the first key from the node's own member, however long that takes.
func (c *cluster) checkValue(n *node) {
	must(c.t, n.do(func(ctx context.Context, client *clientv3.Client) error {
		resp, err := client.Get(ctx, "key0")
		if err == nil &&
			(len(resp.Kvs) != 1 || string(resp.Kvs[0].Key) != "key0" || resp.Kvs[0].ModRevision != c.written["key0"]) {
			c.t.Errorf("%v reads %v", n, resp.Kvs)
		}
		return err
	}))
}
