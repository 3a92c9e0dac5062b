// Package ledgertest has a model of etcd in memory, for tests and for the
// simulation, and the suite that holds the model and etcd to one contract.
package ledgertest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
)

// Memory is a ledger.KV that never fails.
type Memory struct {
	mu        sync.Mutex
	keys      map[string]ledger.Entry
	history   [][]ledger.Entry // what each revision after forgotten changed
	forgotten int64
	changed   chan struct{}
}

// NewMemory returns an empty store. Like etcd, it starts at revision 1.
func NewMemory() *Memory {
	return &Memory{keys: map[string]ledger.Entry{}, forgotten: 1, changed: make(chan struct{})}
}

func (m *Memory) revision() int64 { return m.forgotten + int64(len(m.history)) }

// Revision implements ledger.KV.
func (m *Memory) Revision(_ context.Context, key string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.keys[key].Revision, nil
}

// List implements ledger.KV.
func (m *Memory) List(_ context.Context, prefix string) ([]ledger.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.list(prefix), nil
}

func (m *Memory) list(prefix string) []ledger.Entry {
	var entries []ledger.Entry
	for key, e := range m.keys {
		if strings.HasPrefix(key, prefix) {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b ledger.Entry) int { return strings.Compare(a.Key, b.Key) })
	return entries
}

// Txn implements ledger.KV.
func (m *Memory) Txn(_ context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range guards {
		if m.keys[g.Key].Revision != max(g.Revision, 0) || g.Revision == ledger.NoKeys && len(m.list(g.Key)) > 0 {
			return false, nil
		}
	}
	revision := m.revision() + 1
	var changes []ledger.Entry
	for _, op := range ops {
		if op.Value != nil {
			m.keys[op.Key] = ledger.Entry{Key: op.Key, Value: op.Value, Revision: revision, Version: m.keys[op.Key].Version + 1}
			changes = append(changes, m.keys[op.Key])
			continue
		}
		for _, e := range m.list(op.Key) {
			delete(m.keys, e.Key)
			changes = append(changes, ledger.Entry{Key: e.Key, Revision: revision, Deleted: true})
		}
	}
	if changes != nil {
		m.history = append(m.history, changes)
		close(m.changed)
		m.changed = make(chan struct{})
	}
	return true, nil
}

// Watch implements ledger.KV.
func (m *Memory) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	for {
		revisions, changed, err := m.Since(prefix, after)
		if err != nil {
			return err
		}
		for _, entries := range revisions {
			if err := apply(entries); err != nil {
				return err
			}
			after = entries[0].Revision
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Since returns the changes under a prefix after a revision, one slice for each
// revision, and a channel that closes when there may be more.
func (m *Memory) Since(prefix string, after int64) ([][]ledger.Entry, <-chan struct{}, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	after = max(after, 1) // revision 1 changed nothing
	if after < m.forgotten {
		return nil, nil, ledger.Compacted{Before: m.forgotten + 1}
	}
	var revisions [][]ledger.Entry
	for _, changes := range m.history[min(after, m.revision())-m.forgotten:] {
		entries := slices.DeleteFunc(slices.Clone(changes), func(e ledger.Entry) bool {
			return !strings.HasPrefix(e.Key, prefix)
		})
		if len(entries) > 0 {
			revisions = append(revisions, entries)
		}
	}
	return revisions, m.changed, nil
}

// Compact forgets the history of every revision but the last.
func (m *Memory) Compact() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.history) - 1; n > 0 {
		m.history, m.forgotten = m.history[n:], m.forgotten+int64(n)
	}
}

// Leap returns a copy with no history, which skips some revisions as an override does.
func (m *Memory) Leap(revisions int64) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{keys: maps.Clone(m.keys), forgotten: m.revision() + revisions, changed: make(chan struct{})}
}
