package client

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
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
// blend. The bank therefore compares its start with the first round's by itself. A sum signs its question.
func (b *Bank) startTag(ctx context.Context, key *ckks.Key, n round.Number, from history.Origin) (round.Hash, error) {
	if b.start != "" && key.Plan().Summed { // With the round, no node sees that a question is asked again.
		return record.AsQuestion(round.Hash(keyedHash(key, fmt.Sprintf("question %d %s", n, b.start)))), nil
	}
	if b.start == "" || from.Base != 0 {
		return round.Hash{}, nil
	}
	for earlier := round.Number(1); earlier < n && uint64(earlier) <= from.Lag; earlier++ {
		first, err := b.cluster.Manifest(ctx, earlier, record.Short, 0)
		if refusal.Is(err, refusal.Abandoned) { // A restore may have skipped very many.
			next, err := b.cluster.FirstNotGivenUp(ctx, earlier+1)
			if err != nil {
				return round.Hash{}, err
			}
			earlier = next - 1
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

// The tag of a bank that had one of two starts begins with eitherStart. A brief of each follows.
const eitherStart = "or of:"

// brief is the beginning of each part of a start's tag.
type brief struct {
	outline [5]byte
	types   [3]byte
	values  [5]byte
}

func keyedHash(key *ckks.Key, text string) []byte {
	secret := key.BaseSecret()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func (b *Bank) startUnder(key *ckks.Key) round.Hash {
	first, second, areTwo := strings.Cut(b.start, " or ")
	if !areTwo {
		return tagOfStart(key, b.start)
	}
	tag := []byte(eitherStart)
	for _, one := range slices.Concat(briefsOf(tagOfStart(key, first)), briefsOf(tagOfStart(key, second))) {
		tag = slices.Concat(tag, one.outline[:], one.types[:], one.values[:])
	}
	return round.Hash(tag)
}

func tagOfStart(key *ckks.Key, start string) round.Hash {
	hash := func(part string) []byte { return keyedHash(key, "start "+part) }
	outline, rest, _ := strings.Cut(start, "/")
	types, _, _ := strings.Cut(rest, "/")
	return round.Hash(slices.Concat(hash(outline)[:outlineEnd], hash(types)[outlineEnd:typesEnd], hash(start)[typesEnd:]))
}

// briefsOf returns the one or two starts that a tag names.
func briefsOf(tag round.Hash) (briefs []brief) {
	both, areTwo := bytes.CutPrefix(tag[:], []byte(eitherStart))
	if !areTwo {
		return []brief{{[5]byte(tag[:]), [3]byte(tag[outlineEnd:]), [5]byte(tag[typesEnd:])}}
	}
	for one := range slices.Chunk(both, len(both)/2) {
		briefs = append(briefs, brief{[5]byte(one), [3]byte(one[5:]), [5]byte(one[8:])})
	}
	return briefs
}

// areAlike compares exactly if both banks hold their weights in the same types, and otherwise by their outlines.
func areAlike(a, b round.Hash) bool {
	some, others := briefsOf(a), briefsOf(b)
	if len(some) == 1 && len(others) == 1 {
		return a == b || a != record.AsQuestion(a) &&
			bytes.Equal(a[:outlineEnd], b[:outlineEnd]) && !bytes.Equal(a[:typesEnd], b[:typesEnd])
	}
	return slices.ContainsFunc(some, func(x brief) bool {
		return slices.ContainsFunc(others, func(y brief) bool {
			return x == y || x.outline == y.outline && x.types != y.types
		})
	})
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
