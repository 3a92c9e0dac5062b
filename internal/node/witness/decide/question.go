package decide

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// listOf returns the hash of a group's list of banks in a closed round, if the view has that list.
func listOf(state *rules.State, id round.GroupID) (round.Hash, bool) {
	entries, known := state.GroupEntries(id)
	return record.HashEntries(round.Hash{}, entries), known
}

func digestsOf(state *rules.State, id round.GroupID) map[round.Bank]round.Hash {
	entries, _ := state.GroupEntries(id)
	digests := make(map[round.Bank]round.Hash, len(entries))
	for _, e := range entries {
		digests[e.Bank] = e.Digest
	}
	return digests
}

// ListsOf returns the lists of some groups of a closed round, or of all if none is named.
func ListsOf(state *rules.State, r *round.Round, only ...int) api.Lists {
	lists := api.Lists{Round: r.Number, Groups: len(r.Groups), Hashes: map[int]round.Hash{}}
	for group := range r.Groups {
		if len(only) == 0 || slices.Contains(only, group) {
			lists.Hashes[group], _ = listOf(state, round.GroupID{Round: r.Number, Group: group})
		}
	}
	return lists
}

// Answer returns what a node holds against a question. The node has committed to some round, and must already
// have added the asker's word to heard. The state must be at least as new as any that made the memory forget.
func Answer(m *Memory, heard Heard, committed round.Number, state *rules.State, q *api.Inquiry) *api.Testimony {
	n := q.About.Round
	_, isGivenUp := state.Gaps.Of(n)
	t := &api.Testimony{
		Receipts: unlisted(m.Rounds[n].Receipts, state, q.About), IsOver: isGivenUp || n <= m.Over || n < committed,
	}
	// Two nodes that cannot reach each other may be shown different closes. This one has then heard from both.
	if n != 0 && n == q.Commitment.Round {
		t.Conflict, _ = heard.Beyond(q.Commitment).first(func(api.Commitment) bool { return true })
	}
	return t
}

// Hearsay returns what a node holds against some lists on the word of those that made up for its memory.
// It may have been a witness of any of that. Only members count, and each receipt once, or a liar could make
// the answer too large to arrive.
func Hearsay(
	state *rules.State, about api.Lists, sources ...map[round.NodeName]api.Seen,
) map[round.NodeName]map[round.Bank]round.Hash {
	hearsay, told := map[round.NodeName]map[round.Bank]round.Hash{}, map[round.Bank][]round.Hash{}
	listed := sync.OnceValue(func() map[round.Bank]round.Hash { return listedIn(state, about) })
	for _, source := range sources {
		for _, name := range slices.Sorted(maps.Keys(source)) {
			for bank, digest := range askedAbout(source[name].Receipts[about.Round], about, state.Members) {
				_, isMember := state.Members[bank]
				if !isMember || listed()[bank] == digest || slices.Contains(told[bank], digest) {
					continue
				}
				if hearsay[name] == nil {
					hearsay[name] = map[round.Bank]round.Hash{}
				}
				hearsay[name][bank], told[bank] = digest, append(told[bank], digest)
			}
		}
	}
	return hearsay
}

// unlisted leaves out the receipts that the asker is known to have, or does not ask about. That is usually all.
func unlisted(seen map[round.Bank]round.Hash, state *rules.State, about api.Lists) map[round.Bank]round.Hash {
	receipts := askedAbout(seen, about, state.Members)
	if len(receipts) > 0 {
		listed := listedIn(state, about)
		maps.DeleteFunc(receipts, func(bank round.Bank, digest round.Hash) bool { return listed[bank] == digest })
	}
	return receipts
}

// listedIn returns the receipts of those lists that the view has too.
func listedIn(state *rules.State, about api.Lists) map[round.Bank]round.Hash {
	listed := map[round.Bank]round.Hash{}
	for group, theirs := range about.Hashes {
		id := round.GroupID{Round: about.Round, Group: group}
		if own, known := listOf(state, id); known && own == theirs {
			maps.Copy(listed, digestsOf(state, id))
		}
	}
	return listed
}

// askedAbout returns a copy of some receipts, without those of the groups that a question leaves out.
func askedAbout(
	receipts map[round.Bank]round.Hash, about api.Lists, members map[round.Bank]policy.Member,
) map[round.Bank]round.Hash {
	receipts = maps.Clone(receipts)
	if about.Groups < 1 {
		return receipts
	}
	maps.DeleteFunc(receipts, func(bank round.Bank, _ round.Hash) bool {
		member, isMember := members[bank]
		_, isAsked := about.Hashes[member.Index%about.Groups]
		return isMember && !isAsked
	})
	return receipts
}

// AnswerFrom returns the answer that a node would have given when it handed over.
func AnswerFrom(seen api.Seen, about api.Lists, members map[round.Bank]policy.Member) *api.Testimony {
	return &api.Testimony{
		Receipts: askedAbout(seen.Receipts[about.Round], about, members),
		IsOver:   about.Round <= seen.Over || about.Round < seen.Commitment.Round,
	}
}

// Findings is what the other nodes hold against some lists. Each text follows the words "it says that it".
type Findings struct {
	// Lasting ones end only if their node is revoked. Passing ones are worth another question.
	Lasting, Passing map[round.NodeName]string
	// MayBeOver is set if the round may simply have ended, which a fresh view would show.
	MayBeOver bool

	listed map[round.Bank]round.Hash
}

// NewFindings is for some lists that a state has.
func NewFindings(state *rules.State, about api.Lists) *Findings {
	f := &Findings{
		Lasting: map[round.NodeName]string{}, Passing: map[round.NodeName]string{}, listed: map[round.Bank]round.Hash{},
	}
	for group := range about.Hashes {
		maps.Copy(f.listed, digestsOf(state, round.GroupID{Round: about.Round, Group: group}))
	}
	return f
}

// Add weighs one node's answer.
func (f *Findings) Add(from round.NodeName, answer *api.Testimony) {
	if answer.Conflict != "" {
		f.Passing[from] = fmt.Sprintf("has heard from %.64s of another close", answer.Conflict)
		f.MayBeOver = true
	}
	if answer.IsOver {
		f.Lasting[from], f.MayBeOver = "has seen the round end", true
	}
	if bank, isLacking := f.firstLacking(answer.Receipts); isLacking {
		f.Lasting[from] = fmt.Sprintf("has seen the receipt of %.64s, which the ledger lacks", bank)
	}
	for _, source := range slices.Backward(slices.Sorted(maps.Keys(answer.Hearsay))) {
		if bank, isLacking := f.firstLacking(answer.Hearsay[source]); isLacking {
			f.Passing[from] = fmt.Sprintf("has heard from %.64s of the receipt of %.64s, which the ledger lacks",
				source, bank)
		}
	}
}

func (f *Findings) firstLacking(receipts map[round.Bank]round.Hash) (round.Bank, bool) {
	for _, bank := range slices.Sorted(maps.Keys(receipts)) {
		if f.listed[bank] != receipts[bank] {
			return bank, true
		}
	}
	return "", false
}

// Check fails with the first finding of a node that has not been revoked.
func (f *Findings) Check(revoked round.Revocations) error {
	for _, findings := range []map[round.NodeName]string{f.Lasting, f.Passing} {
		for _, name := range slices.Sorted(maps.Keys(findings)) {
			if !revoked.Has(round.RevocationOfNode(name)) {
				return fmt.Errorf("%s says that it %s", name, findings[name])
			}
		}
	}
	return nil
}

// Lasts reports whether another question would be of no use.
func (f *Findings) Lasts(revoked round.Revocations) bool {
	return (&Findings{Lasting: f.Lasting}).Check(revoked) != nil
}
