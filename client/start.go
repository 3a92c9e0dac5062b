package client

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// startTag returns what an update of whole weights signs as its base in round n: the tag of its start, if it has one.
// If it is late, the others in its round sign none, and so could not tell a blend. The bank therefore compares its
// initial weights with the first round's by itself. A sum signs its question.
func (b *Bank) startTag(
	ctx context.Context, key *ckks.Key, n round.Number, from history.Origin, s start,
) (round.Hash, error) {
	switch {
	case s.name == "":
		return round.Hash{}, nil
	case key.Plan().Summed: // With the round, no node sees that a question is asked again.
		return record.AsQuestion(round.Hash(keyedHash(key, fmt.Sprintf("question %d %s", n, s.name)))), nil
	case from.Base != 0 || b.pinnedIn(n) != "":
		return s.under(key), nil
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
		return s.under(key), b.checkStartedAs(ctx, first, s)
	}
	return s.under(key), nil
}

func (b *Bank) checkStartedAs(ctx context.Context, first *record.Manifest, s start) error {
	key, err := b.keyOfRound(ctx, first)
	if err != nil {
		return err
	}
	own, bases := s.under(key), startsIn(first)
	differs := func(other record.SignedBase) bool { return !areAlike(own, other.Tag) }
	if len(bases) == 0 || slices.ContainsFunc(bases, differs) {
		return refusal.New(refusal.Stale, "the banks in round %d did not sign the initial weights that this update "+
			"was trained from; fetch the latest round, and train from that", first.Round)
	}
	return nil
}

// A start's tag has a keyed hash of each of its first three parts. These are where they end.
const outlineEnd, typesEnd, valuesEnd = 11, 16, 28

// Its sizes are added to the end of the outline's hash, which hides them from the nodes. Each has two bytes.
const sizesStart, sizesTolerance = 5, 16

var withOutline = regexp.MustCompile(`^[[:xdigit:]]{8,}/[^/]*/[[:xdigit:]]{8,}(/|$)`)

var withSizes = regexp.MustCompile(`^((?:[0-9a-f]{64}/){2}[0-9a-f]{64})/([0-9a-f]{12})0*(?:/([0-9a-f]{64}))?$`)

// A start with sizes may end with the plain digest of the same weights. The end of its types' hash then gives way to
// the bytes that follow typesEnd in the tag of a bank which names only that digest.
const digestStart = 13

// foreign ends the tag of a start that is not the founder's. A bank that signs no tag has the founder's.
const foreign = "away"

func keyedHash(key *ckks.Key, text string) []byte {
	secret := key.BaseSecret()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func (s start) under(key *ckks.Key) round.Hash {
	hash := func(part string) []byte { return keyedHash(key, "start "+part) }
	name, digest, sizes := s.name, "", []byte(nil)
	if parts := withSizes.FindStringSubmatch(name); parts != nil {
		name, digest = parts[1], parts[3]
		sizes, _ = hex.DecodeString(parts[2])
	}
	outline, types := name, ""
	if withOutline.MatchString(name) { // Any other name may have slashes too, as those on a hub do.
		parts := strings.Split(name, "/")
		outline, types = parts[0], parts[1]
	}
	tag := slices.Concat(hash(outline)[:outlineEnd], hash(types)[outlineEnd:typesEnd], hash(name)[typesEnd:])
	for i := 0; i < len(sizes); i += 2 {
		slot := tag[sizesStart+i:]
		binary.BigEndian.PutUint16(slot, binary.BigEndian.Uint16(slot)+binary.BigEndian.Uint16(sizes[i:]))
	}
	if digest != "" {
		copy(tag[digestStart:typesEnd], hash(digest)[typesEnd:])
	}
	if s.isForeign {
		copy(tag[valuesEnd:], foreign)
	}
	return round.Hash(tag)
}

// areAlike compares exactly if both banks hold their weights in the same types, and otherwise by their outlines
// and sizes.
func areAlike(a, b round.Hash) bool {
	end := valuesEnd
	if hasMeanings(a) || hasMeanings(b) {
		end = meaningsStart
	}
	agree := func(from, to int) bool { return bytes.Equal(a[from:to], b[from:to]) }
	hasDigest := func(a, b round.Hash) bool { return bytes.HasPrefix(b[typesEnd:], a[digestStart:typesEnd]) }
	switch {
	case a == record.AsQuestion(a) || b == record.AsQuestion(b):
		return agree(0, end)
	case hasDigest(a, b) || hasDigest(b, a):
		return true
	case agree(outlineEnd, digestStart):
		return agree(0, sizesStart) && agree(typesEnd, end)
	}
	for i := sizesStart; i < outlineEnd; i += 2 {
		gap := int16(binary.BigEndian.Uint16(a[i:]) - binary.BigEndian.Uint16(b[i:]))
		if gap < -sizesTolerance || gap > sizesTolerance {
			return false
		}
	}
	return agree(0, sizesStart)
}

// checkOneStart refuses an average of whole weights whose banks did not start alike.
func checkOneStart(m *Manifest) error {
	if len(m.Bases) < 2 {
		return nil
	}
	return refusal.New(refusal.BadUpdate,
		"the banks in round %d did not start from the same initial weights, so its average is of no use: "+
			"%s had another start than %s. Start again on a new model, from one file or one seed. "+
			"To have this average all the same, write it to a file with 'sealedsum fetch --round %[1]d --one-start=false'",
		m.Round, model.Some(slices.Concat(m.Bases[1:]...)), model.Some(m.Bases[0]))
}

func startsIn(m *record.Manifest) []record.SignedBase {
	return slices.DeleteFunc(m.Bases(), func(b record.SignedBase) bool { return !hasStart(b.Tag) })
}

// groupByBase returns [Manifest.Bases].
func groupByBase(m *record.Manifest) (groups [][]string) {
	var tags [][]round.Hash // of each group
	bases := startsIn(m)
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
	if slices.ContainsFunc(bases, func(b record.SignedBase) bool { return isForeign(b.Tag) }) {
		var silent []string
		for _, e := range m.Banks {
			if !hasStart(e.Base) {
				silent = append(silent, string(e.Bank))
			}
		}
		if silent != nil {
			groups = append(groups, silent)
		}
	}
	return groups
}
