package client

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// startTag returns what an update of whole weights signs as its base in round n: the tag of [Options.Start] if it
// was trained from the initial weights. If it is late, the others in its round sign none, and so could not tell a
// blend. The bank therefore compares its start with the first round's by itself.
func (b *Bank) startTag(ctx context.Context, key *ckks.Key, n round.Number, from history.Origin) (round.Hash, error) {
	if b.start == "" || from.Base != 0 {
		return round.Hash{}, nil
	}
	for earlier := round.Number(1); earlier < n && uint64(earlier) <= from.Lag; earlier++ {
		first, err := b.cluster.Manifest(ctx, earlier, record.Short, 0)
		if refusal.Is(err, refusal.Abandoned) {
			continue
		}
		if refusal.Is(err, refusal.NotPublished) {
			err = refusal.New(refusal.RoundNotOpen, "round %d cannot open before round %d has ended; wait", n, earlier)
		}
		if err != nil {
			return round.Hash{}, err
		}
		return b.startUnder(key), b.checkStartedAs(ctx, first)
	}
	return b.startUnder(key), nil
}

func (b *Bank) checkStartedAs(ctx context.Context, first *record.Manifest) error {
	key, err := b.keyOfRound(ctx, first)
	if err != nil {
		return err
	}
	own, bases := b.startUnder(key), first.Bases()
	if bases == nil || slices.ContainsFunc(bases, func(other record.SignedBase) bool { return !areAlike(own, other.Tag) }) {
		return refusal.New(refusal.Stale, "the banks in round %d did not sign the initial weights that this update "+
			"was trained from; fetch the latest round, and train from that", first.Round)
	}
	return nil
}

// A start's tag has a keyed hash of each of its three parts. These are where the first two end.
const outlineEnd, typesEnd = 11, 16

func (b *Bank) startUnder(key *ckks.Key) round.Hash {
	secret := key.BaseSecret()
	hash := func(part string) []byte {
		mac := hmac.New(sha256.New, secret[:])
		mac.Write([]byte("start " + part))
		return mac.Sum(nil)
	}
	outline, rest, _ := strings.Cut(b.start, "/")
	types, _, _ := strings.Cut(rest, "/")
	tag := slices.Concat(hash(outline)[:outlineEnd], hash(types)[outlineEnd:typesEnd], hash(b.start)[typesEnd:])
	return round.Hash(tag)
}

// areAlike compares exactly if both banks hold their weights in the same types, and otherwise by their outlines.
func areAlike(a, b round.Hash) bool {
	return a == b || bytes.Equal(a[:outlineEnd], b[:outlineEnd]) && !bytes.Equal(a[:typesEnd], b[:typesEnd])
}

// groupByBase returns [Manifest.Bases].
func groupByBase(m *record.Manifest) (groups [][]string) {
	var tags [][]round.Hash // of each group
	bases := m.Bases()
	for _, base := range bases {
		differs := func(other round.Hash) bool { return !areAlike(base.Tag, other) }
		i := slices.IndexFunc(tags, func(others []round.Hash) bool { return !slices.ContainsFunc(others, differs) })
		if i < 0 {
			i, tags, groups = len(tags), append(tags, nil), append(groups, nil)
		}
		tags[i] = append(tags[i], base.Tag)
		for _, bank := range base.Banks {
			groups[i] = append(groups[i], string(bank))
		}
	}
	if len(groups) < len(bases) { // Otherwise they are in order, in which handed bases count for less.
		slices.SortStableFunc(groups, func(a, b []string) int { return len(b) - len(a) })
	}
	return groups
}
