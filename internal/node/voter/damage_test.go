//go:build unix

package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	bolt "go.etcd.io/bbolt"
)

// Whichever bit flips, the database is refused or reads exactly as before.
func TestEveryBitOfADatabaseIsCheckedOrUnused(t *testing.T) {
	t.Parallel()
	source := filepath.Join(t.TempDir(), "db")
	db, err := bolt.Open(source, 0o600, &bolt.Options{NoSync: true})
	must(t, err)
	w, s := &dbWriter{db: db}, seal{roster: roster{position{2, 90}, seatsNamed("abc")}, Compacted: 3}
	for i := range int64(60) { // Enough for a branch page.
		key := mvcc.RevToBytes(mvcc.Revision{Main: 2 + i/2, Sub: i % 2}, mvcc.NewRevBytes())
		if i%7 == 0 {
			key = append(key, 't')
		}
		record, checksum := appendChecksum(key, append(fmt.Append(nil, i), make([]byte, 60)...))
		s.Records.add(checksum)
		w.put(schema.Key, key, record)
	}
	w.putSeal(s)
	w.commit()
	must(t, errors.Join(w.err, db.Close()))
	data, err := os.ReadFile(source)
	must(t, err)

	read := func() (records []byte, s seal, err error) {
		file, err := openBolt(bytes.NewReader(data))
		must(t, err)
		s, err = file.readRecords(func(key, stored []byte) error {
			records = append(append(records, key...), stored...)
			return nil
		})
		return records, s, err
	}
	want, _, err := read()
	must(t, err)
	for bit := range 8 * len(data) {
		if [16]byte(data[bit/128*16:]) == [16]byte{} {
			continue
		}
		data[bit/8] ^= 1 << (bit % 8)
		if got, sealed, err := read(); !errors.Is(err, errDamaged) && (err != nil || !bytes.Equal(got, want) || !reflect.DeepEqual(sealed, s)) {
			t.Fatalf("bit %d of byte %d changed the database unnoticed: %v", bit%8, bit/8, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// Whichever bit flips, what is left of the log is a beginning of it.
func TestEveryBitOfALogIsCheckedOrUnused(t *testing.T) {
	t.Parallel()
	dir, base := filepath.Join(t.TempDir(), "wal"), position{2, 10}
	want := raftLog{Base: base, Term: 3, Commit: 12}
	for i, term := range []uint64{2, 3, 3} {
		want.Entries = append(want.Entries, &raftpb.Entry{Term: &term, Index: new(uint64(11 + i)), Data: []byte{byte(i)}})
	}
	must(t, writeWAL(dir, 1<<40, want, seatsNamed("a")))
	paths, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	data, err := os.ReadFile(paths[0])
	must(t, err)
	data = data[:len(bytes.TrimRight(data, "\x00"))+16]
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(paths[0], data, 0o600))
		got, err := readWAL(dir, base)
		if got = got.from(base); err != nil && !errors.Is(err, errDamaged) || got.Term > want.Term || got.Commit > want.Commit {
			t.Fatalf("bit %d: term %d, commit %d, %v", bit, got.Term, got.Commit, err)
		}
		for i, e := range got.Entries {
			if e.String() != want.Entries[i].String() {
				t.Fatalf("bit %d made the entry %v", bit, e)
			}
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// This test lowers a limit of the whole process, so it does not run in parallel.
func TestUnreadableDiskIsNotEmpty(t *testing.T) {
	d := disk(t.TempDir())
	must(t, Init(string(d), []Peer{{Name: "a", ClientURL: "https://a:1", PeerURL: "https://a:2"}}))
	must(t, d.found("a"))
	var was syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: was.Max}))
	_, folderErr := d.load()
	_, dbErr := loadDataDir(d.dataDir(1))
	_, logErr := readWAL(walPath(d.dataDir(1)), genesis)
	listErr := d.readJSON(rosterFile, new(roster))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was))
	for _, err := range []error{folderErr, dbErr, logErr, listErr} {
		if !errors.Is(err, syscall.EMFILE) {
			t.Errorf("with no file descriptors left: %v", err)
		}
	}
}

// rot flips a bit in the last byte of text, wherever that stands in one of a node's files.
func (n *node) rot(pattern string, text []byte) {
	t := n.c.t
	var path string
	var data []byte
	n.c.await("the text is on disk", func() bool {
		paths, _ := filepath.Glob(filepath.Join(n.cfg.Dir, logPrefix+"*", "member", pattern))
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
	for i := range 300 {
		put, err := m.srv.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, i%10), Value: make([]byte, 1000)})
		must(t, err)
		_, err = m.srv.Range(t.Context(), &pb.RangeRequest{Key: []byte("0")})
		must(t, err)
		if i%3 == 0 {
			m.srv.KV().Commit()
		} else if i%7 == 0 {
			must(t, m.compact(t.Context(), put.Header.Revision))
		}
		m.db.scrub()
		must(t, m.db.err())
	}
}

// checkValue reads the first key from the node's own member, however long that takes.
func (c *cluster) checkValue(n *node) {
	must(c.t, n.do(func(ctx context.Context, client *clientv3.Client) error {
		resp, err := client.Get(ctx, "key0")
		if err == nil && (len(resp.Kvs) != 1 || string(resp.Kvs[0].Key) != "key0" || resp.Kvs[0].ModRevision != c.written["key0"]) {
			c.t.Errorf("%v reads %v", n, resp.Kvs)
		}
		return err
	}))
}
