package holder

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxSpans bounds what a holder remembers of one bank's deleted rounds in a model.
const maxSpans = 64

// spans are runs of rounds, each from its first to its last, in order.
type spans [][2]round.Number

func (s spans) has(n round.Number) bool {
	return slices.ContainsFunc(s, func(span [2]round.Number) bool { return span[0] <= n && n <= span[1] })
}

// with adds a round. If that makes too many spans, the two that are nearest become one. A single mark
// would not do: it would bar for good a bank that nodes had once led to sign for a far later round.
func (s spans) with(n round.Number) spans {
	if s.has(n) {
		return s
	}
	s = append(s, [2]round.Number{n, n})
	slices.SortFunc(s, func(a, b [2]round.Number) int { return cmp.Compare(a[0], b[0]) })
	gapBefore := func(i int) round.Number { return s[i][0] - s[i-1][1] }
	for len(s) > 1 {
		nearest := 1
		for i := 2; i < len(s); i++ {
			if gapBefore(i) < gapBefore(nearest) {
				nearest = i
			}
		}
		if gapBefore(nearest) > 1 && len(s) <= maxSpans {
			break
		}
		s[nearest-1][1] = s[nearest][1]
		s = slices.Delete(s, nearest, nearest+1)
	}
	return s
}

func (d disk) judgedPath(scope holders.Scope) string { return d.path("judged" + extension(scope)) }

// readJudged returns, for each bank, the rounds of a model that were pushed out after it had a verdict in them.
func (d disk) readJudged(scope holders.Scope) (map[round.Bank]spans, error) {
	judged := map[round.Bank]spans{}
	text, err := d.Read(d.judgedPath(scope))
	if errors.Is(err, fs.ErrNotExist) {
		return judged, nil
	}
	if err == nil && !durable.DecodeRecord(text, &judged) {
		err = errors.New("this holder's record of its verdicts is damaged; it needs an empty folder and new keys")
	}
	return judged, err
}

// pushOut deletes a round to make room. A bank and a node can invent such rounds, so it must leave no file of
// its own, as endRound does. It notes only which banks have had verdicts, since their count goes with the round.
func (d disk) pushOut(scope holders.Scope) error {
	names, err := d.List(d.roundPath(scope, ""))
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, verdictInfix) })
	if len(names) > 0 {
		judged, err := d.readJudged(scope)
		if err != nil {
			return err
		}
		for _, name := range names {
			bank := round.Bank(name[:strings.LastIndex(name, verdictInfix)])
			judged[bank] = judged[bank].with(scope.Round)
		}
		text, _ := durable.EncodeRecord(judged) // strings and numbers always encode
		if err := d.Replace(d.judgedPath(scope), text); err != nil {
			return err
		}
	}
	return d.RemoveAll(d.roundPath(scope, ""))
}
