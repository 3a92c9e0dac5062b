package ledger

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// keyPrefix starts every key. An added model's keys start with modelsPrefix, its name and a slash.
	keyPrefix    = "sealedsum/v1/"
	modelsPrefix = keyPrefix + "models/"
	// modelPollEvery is rare, so that an idle model costs little, and still keeps its view
	// from going stale. Every request that needs an up-to-date view makes its own read.
	modelPollEvery = timing.MaxStaleness * 2 / 5
)

// ForModel returns the ledger of an added model, given its policy before any order.
// It has its own keys in the same etcd, so no transaction of one model waits for another's.
func (l *Ledger) ForModel(first policy.Policy, log *slog.Logger) *Ledger {
	other := New(modelKV{l.kv, modelsPrefix + first.Model + "/"}, first, l.node, log)
	other.pollEvery, other.OwnFounding = modelPollEvery, l.OwnFounding
	return other
}

// createModels restores the added models. That must come before the first model's
// head, because a node that finds a model without a head starts it at round 1.
func (l *Ledger) createModels(ctx context.Context, g policy.Genesis) error {
	if g.Past == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(g.Past.Models)) {
		err := l.ForModel(policy.Policy{Model: name}, l.log).Create(ctx,
			policy.Genesis{Nodes: g.Nodes, Past: g.Past.Models[name]})
		if err != nil {
			return err
		}
	}
	return nil
}

// DropModel deletes every record of a model that has been removed, but for its orders. A node that was away needs those
// for its audit log.
func (l *Ledger) DropModel(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	kv := l.ForModel(policy.Policy{Model: name}, l.log).kv
	entries, err := kv.List(ctx, statePrefix)
	if err != nil {
		return err
	}
	ops := []Op{{Key: groupPrefix}}
	for _, e := range entries {
		kind, _, _ := splitKey(e.Key)
		isListed := slices.ContainsFunc(ops, func(op Op) bool { return op.Key == statePrefix+kind })
		if !isListed && !strings.HasPrefix(orderKey(0), statePrefix+kind) {
			ops = append(ops, Op{Key: statePrefix + kind})
		}
	}
	_, err = kv.Txn(ctx, nil, ops)
	return err
}

// OrdersOfRemoved returns what the ledger has as a removed model's orders, in their sequence. Nothing has checked them.
func (l *Ledger) OrdersOfRemoved(ctx context.Context, name string) (orders []*policy.SignedOrder, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	entries, err := l.ForModel(policy.Policy{Model: name}, l.log).kv.List(ctx, statePrefix+"order/")
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	for _, e := range entries {
		if order := new(policy.SignedOrder); json.Unmarshal(e.Value, order) == nil {
			orders = append(orders, order)
		}
	}
	return orders, err
}

// modelKV shows one model's keys as if they were the only ones.
type modelKV struct {
	kv     KV
	prefix string
}

func (m modelKV) stored(key string) string { return m.prefix + strings.TrimPrefix(key, keyPrefix) }

func (m modelKV) shown(entries []Entry) []Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		entries[i].Key = keyPrefix + strings.TrimPrefix(e.Key, m.prefix)
	}
	return entries
}

func (m modelKV) Revision(ctx context.Context, key string) (int64, error) {
	return m.kv.Revision(ctx, m.stored(key))
}

func (m modelKV) Revisions(ctx context.Context, keys []string) ([]int64, error) {
	keys = slices.Clone(keys)
	for i, key := range keys {
		keys[i] = m.stored(key)
	}
	return revisions(ctx, m.kv, keys)
}

func (m modelKV) List(ctx context.Context, prefix string) ([]Entry, error) {
	return m.ListAt(ctx, prefix, 0)
}

func (m modelKV) ListAt(ctx context.Context, prefix string, revision int64) ([]Entry, error) {
	entries, err := listAt(ctx, m.kv, m.stored(prefix), revision)
	return m.shown(entries), err
}

func (m modelKV) Count(ctx context.Context, prefix string) (int, error) {
	return countKeys(ctx, m.kv, m.stored(prefix))
}

func (m modelKV) Txn(ctx context.Context, guards []Guard, ops []Op) (bool, error) {
	guards, ops = slices.Clone(guards), slices.Clone(ops)
	for i, g := range guards {
		guards[i].Key = m.stored(g.Key)
	}
	for i, op := range ops {
		ops[i].Key = m.stored(op.Key)
	}
	return m.kv.Txn(ctx, guards, ops)
}

func (m modelKV) Watch(ctx context.Context, prefix string, after int64, apply func([]Entry) error) error {
	return m.kv.Watch(ctx, m.stored(prefix), after, func(entries []Entry) error { return apply(m.shown(entries)) })
}
