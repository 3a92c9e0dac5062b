package ledgertest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
)

// Conform checks an empty KV against what package ledger relies on. compact
// must drop the history before the present revision.
func Conform(t *testing.T, kv ledger.KV, compact func()) {
	s := suite{t, kv}
	s.guards()
	s.longList()
	s.watch(compact)
}

type suite struct {
	*testing.T
	kv ledger.KV
}

func put(key, value string) ledger.Op { return ledger.Op{Key: key, Value: []byte(value)} }

func (s suite) equal(what string, got, want any) {
	s.Helper()
	if !reflect.DeepEqual(got, want) {
		s.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func (s suite) txn(guards []ledger.Guard, ops ...ledger.Op) bool {
	s.Helper()
	done, err := s.kv.Txn(s.Context(), guards, ops)
	s.equal("the error of a transaction", err, nil)
	return done
}

func (s suite) revision(key string) int64 {
	s.Helper()
	revision, err := s.kv.Revision(s.Context(), key)
	s.equal("the error of a read", err, nil)
	return revision
}

func (s suite) list(prefix string) []ledger.Entry {
	s.Helper()
	entries, err := s.kv.List(s.Context(), prefix)
	s.equal("the error of a list", err, nil)
	return entries
}

func (s suite) guards() {
	absent := []ledger.Guard{{Key: "g/a"}}
	s.equal("the revision of an absent key", s.revision("g/a"), int64(0))
	s.equal("a guard on an absent key", s.txn(absent, put("g/b", "1"), put("g/a", "1"), put("g0", "outside")), true)
	first := s.revision("g/a")
	s.equal("the same transaction again", s.txn(absent, put("g/a", "2")), false)
	s.equal("one guard of two", s.txn([]ledger.Guard{{Key: "g/a", Revision: first}, {Key: "g/b"}}, put("g/a", "2")), false)
	s.equal("a guard that holds", s.txn([]ledger.Guard{{Key: "g/a", Revision: first}}, put("g/a", "3")), true)
	s.equal("the list", s.list("g/"), []ledger.Entry{
		{Key: "g/a", Value: []byte("3"), Revision: first + 1, Version: 2},
		{Key: "g/b", Value: []byte("1"), Revision: first, Version: 1},
	})
	s.txn(nil, ledger.Op{Key: "g/"})
	s.equal("what a deletion leaves", len(s.list("g")), 1)
	s.equal("a guard on a deleted key", s.txn(absent, put("g/a", "4")), true)
	s.equal("the version of a key put anew", s.list("g/")[0].Version, int64(1))
}

// longList needs more than one page from etcd.
func (s suite) longList() {
	var want, got []string
	for range 11 {
		var ops []ledger.Op
		for range 100 {
			want = append(want, fmt.Sprintf("l/%04d", len(want)))
			ops = append(ops, put(want[len(want)-1], "x"))
		}
		s.txn(nil, ops...)
	}
	for _, e := range s.list("l/") {
		got = append(got, e.Key)
	}
	s.equal("a long list", got, want)
}

func (s suite) watch(compact func()) {
	s.txn(nil, put("w/before", "0"))
	start := s.revision("w/before")
	s.txn(nil, put("w/x/2", "1"), put("w/x/1", "1"))
	s.txn(nil, put("elsewhere", "2"))
	s.txn(nil, ledger.Op{Key: "w/x/"}, ledger.Op{Key: "w/nothing"}, put("w/before", "3"))
	want := []ledger.Entry{
		{Key: "w/x/2", Value: []byte("1"), Revision: start + 1, Version: 1},
		{Key: "w/x/1", Value: []byte("1"), Revision: start + 1, Version: 1},
		{Key: "w/x/1", Revision: start + 3, Deleted: true},
		{Key: "w/x/2", Revision: start + 3, Deleted: true},
		{Key: "w/before", Value: []byte("3"), Revision: start + 3, Version: 2},
		{Key: "w/live", Value: []byte("4"), Revision: start + 4, Version: 1},
	}
	var got []ledger.Entry
	enough := errors.New("enough")
	err := s.kv.Watch(s.Context(), "w/", start, func(entries []ledger.Entry) error {
		got = append(got, entries...)
		if len(got) == len(want)-1 {
			s.txn(nil, put("w/live", "4"))
		} else if len(got) >= len(want) {
			return enough
		}
		return nil
	})
	s.equal("the error of a watch", err, enough)
	s.equal("what was watched", got, want)

	compact()
	stop := func([]ledger.Entry) error { return enough }
	s.equal("a watch from before the compaction",
		s.kv.Watch(s.Context(), "w/", start+2, stop), ledger.Compacted{Before: start + 4})
	s.equal("a watch of the compacted revision itself", s.kv.Watch(s.Context(), "w/", start+3, stop), enough)
	ctx, cancel := context.WithCancel(s.Context())
	cancel()
	s.equal("a cancelled watch fails", s.kv.Watch(ctx, "w/", start+4, stop) != nil, true)
}
