//go:build unix

package voter

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// rot flips a bit in the last byte of text, wherever that stands in one of a node's files.
func (n *node) rot(pattern string, text []byte) {
	n.c.await("the text is on disk", func() bool { return n.rotIfThere(pattern, text) })
}

func (n *node) rotIfThere(pattern string, text []byte) bool {
	paths, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "log-*", "member", pattern))
	if len(paths) != 1 {
		return false
	}
	data, _ := os.ReadFile(paths[0])
	if !bytes.Contains(data, text) {
		return false
	}
	n.c.note("rot in %s", paths[0])
	f, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	must(n.c.t, err)
	defer f.Close()
	for at := 0; bytes.Contains(data[at:], text); {
		at += bytes.Index(data[at:], text) + len(text)
		_, err = f.WriteAt([]byte{data[at-1] ^ 1}, int64(at-1))
		must(n.c.t, err)
	}
	return true
}

// rotUntilStopped rots the databases of voters that reach no other, and waits until they have stopped for that.
// A commit that is under way can copy the record to a new page before the rot, so it looks again and again.
func (c *cluster) rotUntilStopped(nodes ...*node) {
	c.await("the voters have found their rot", func() bool {
		stopped := true
		for _, n := range nodes {
			n.rotIfThere("snap/db", []byte("key0"))
			s := n.status()
			stopped = stopped && s.Role == RoleWaiting && strings.Contains(s.Reason, "no answer from")
		}
		return stopped
	})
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
			c.rotUntilStopped(rotten...)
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

// Bug 122. A write-ahead log that has lost its end reads as a whole one. What it lost may have been committed with the
// voter whose disk is empty.
func TestALogThatHasLostItsEndDoesNotSpeakForARottenDatabase(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.verify(c.nodes...)
	var rotten *node
	var path string
	var at int
	last := []byte("never applied")
	c.await("a leader has logged an entry that it cannot apply", func() bool {
		start(c.nodes...)
		c.awaitVoters(c.nodes...)
		rotten = c.leader()
		kill(c.without(rotten)...)
		rotten.call(call{Create: string(last), Timeout: time.Second})
		paths, _ := filepath.Glob(filepath.Join(rotten.cfg.Dir, "log-*", "member", "wal", "*.wal"))
		path = paths[0]
		data, _ := os.ReadFile(path)
		at = bytes.Index(data, last)
		return at >= 0
	})
	must(t, os.Truncate(path, int64(at)))
	c.rotUntilStopped(rotten)
	others := c.without(rotten)
	others[0].restoreDisk("")
	start(others...)
	c.awaitReason(others[1], "accepting the loss")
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
