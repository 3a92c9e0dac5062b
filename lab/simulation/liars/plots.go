package liars

// In the seeds from FirstPlotSeed on, the federation has key holders and their screen, and the liar has a second
// node's key, with which it makes up rounds. The banks' programs are less careful than the Python package's loop.
// The oracle then judges what a bank signs and sends, since all the nodes could do with that as they like.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// FirstPlotSeed begins those seeds, which end at FirstRunSeed.
const FirstPlotSeed = 400_000_000

const makeUpRound, askForPieces = "make up a round", "ask for pieces"

// onlyInPlots keeps a way out of the other seeds.
var onlyInPlots = []identity.Role{}

// Plot says how the banks' programs behave in such a seed.
type Plot struct {
	IsOn bool
	// NamesNoBase has them call Submit, which does not say what an update was trained from.
	NamesNoBase bool
	// Overlaps has a second call send the same values to the next round, if the first is slow.
	Overlaps bool
	// Tightens has them ask for a higher quorum in some attempts.
	Tightens bool
}

func (s *Scenario) drawPlot(d dice) {
	s.Plot = Plot{IsOn: true, NamesNoBase: d.chance(0.6), Overlaps: d.chance(0.5), Tightens: d.chance(0.5)}
	s.Liar, s.Audience, s.Nodes, s.Banks, s.Holders = identity.Node, []identity.Role{identity.Bank}, 3, 4, 4
	s.Ways = some(d, makeUpRound, makeUpRound, askForPieces)
	s.MaxLag, s.Repeats, s.RestartGap, s.Amnesia, s.SlowResults, s.Mails = 0, false, 0, 0, 0, false
	s.Peace, s.Lying, s.Aftermath, s.LieGap = 6*time.Second, 5*time.Second, 3*time.Second, time.Second
	f := &s.Federation
	f.Profile, f.Model, f.NormLimit = plan.Compact, model.Flat(4000), 10
	f.Quorum, f.LargestPortion, f.GroupBanks = 3, 0, 0
}

// sendCarelessly is submission.send for such a program.
func (b *bank) sendCarelessly(ctx context.Context, s submission, u *update) (*client.Submission, error) {
	w := b.w
	if w.NamesNoBase {
		s.After = ^uint64(0)
	}
	sendOnce := func(ctx context.Context, s submission, quorum int) {
		options := client.Options{StateDir: b.stateDir, Patience: patience, LeastQuorum: quorum}
		if c, err := client.Open(b.kit.Dir, options); err == nil {
			defer c.Close()
			_, _ = s.send(ctx, c, u, w.Step) // the oracle has seen what it signed
		}
	}
	if w.Tightens && w.chance(0.3) {
		sendOnce(ctx, s, w.Federation.Quorum+1)
	}
	if w.Overlaps {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		next := s
		next.Round++
		go func() {
			if w.sleep(time.Second) && ctx.Err() == nil {
				w.oracle.sends(u, next.Round)
				sendOnce(ctx, next, 0)
			}
		}()
	}
	return s.send(ctx, b.client, u, w.Step)
}

// get has the liar's own node answer another question of the same caller.
func get(q *request, next next, target string, args ...any) []byte {
	other := *q
	other.method, other.target, other.body = http.MethodGet, fmt.Sprintf(target, args...), nil
	other.header = q.header.Clone()
	other.header.Del("Accept-Encoding")
	if a := next(&other); a != nil && a.status == http.StatusOK {
		return a.body
	}
	return nil
}

func success(body []byte) *answer { return &answer{http.StatusOK, http.Header{}, body} }

func refused(code refusal.Code) *answer {
	problem := api.ProblemOf(refusal.New(code, "so says the liar"))
	problem.Closed = code == refusal.NotPublished
	return &answer{problem.Status, http.Header{}, must.Get(json.Marshal(problem))}
}

func (q *request) round() (n round.Number, rest string) {
	_, _ = fmt.Sscanf(q.target, "/v1/rounds/%d/%s", &n, &rest) // both stay zero for any other path
	return n, rest
}

// makeUpRound plays a round that has yet to open, after one that two nodes make up, perhaps anew each time.
// It may be slow to take the pieces of the first such round, and it has the bank try again after each claim.
func (l *liar) makeUpRound(lie *lie, q *request, next next) *answer {
	n, rest := q.round()
	unopened := round.Number(lie.unopened)
	var info api.RoundInfo
	switch {
	case q.route == "GET /v1/status":
		return withNumber(next(q), "open_round", func(open int64) int64 {
			lie.unopened = uint64(open) + 1
			return open + 1
		})
	case unopened < 2 || n+1 < unopened || json.Unmarshal(get(q, next, "/v1/rounds/%d", unopened-1), &info) != nil:
		return next(q)
	case strings.HasPrefix(rest, "manifest") && strings.Contains(rest, "detail=bare") && info.Phase == round.Open:
		m, err := record.ParseManifest(get(q, next, "/v1/rounds/%d/manifest", info.Previous))
		if err != nil || m.Round >= n {
			return next(q)
		}
		m.Round, m.Previous, m.PreviousManifest, m.Shortcuts = n, m.Round, m.Hash(), nil
		if lie.varies {
			m.ClosedAt = time.Now()
		}
		nodes := l.w.having(identity.Node)
		second := nodes[slices.IndexFunc(nodes, func(p *party) bool { return !p.lies })]
		l.w.count("a round is made up")
		return success(record.Shorten(roundtest.Vouch(m, q.to.kit.Credentials, second.kit.Credentials).Bytes(), record.Bare))
	case n < unopened || q.method == http.MethodGet:
		return next(q)
	case strings.HasPrefix(rest, "begin"):
		info.Round, info.Phase, info.Previous = n, round.Open, n-1
		info.Terms.Quorum++
		return success(must.Get(json.Marshal(info)))
	case rest == "commit":
		return refused(refusal.MissingAcks)
	case n == unopened && newDice(lie.seed, 2).chance(0.5):
		l.w.sleep(2 * time.Second)
	}
	return success([]byte("{}"))
}

// askForPieces takes no piece, and then says that the round has closed and lacks them.
func (l *liar) askForPieces(_ *lie, q *request, next next) *answer {
	n, rest := q.round()
	var info api.RoundInfo
	switch {
	case q.method == http.MethodPut:
		return refused(refusal.RoundClosed)
	case strings.Contains(rest, "/acks/"):
		return refused(refusal.NotHeld)
	case n == 0 || q.method != http.MethodGet || json.Unmarshal(get(q, next, "/v1/rounds/%d", n), &info) != nil:
	case strings.HasPrefix(rest, "manifest") && info.Phase == round.Open:
		return refused(refusal.NotPublished)
	case rest == "":
		info.Phase, info.Lacking = round.Closed, []int{0}
		return success(must.Get(json.Marshal(info)))
	}
	return next(q)
}

// checkSent looks at what an honest bank sends in a federation with key holders.
func (o *oracle) checkSent(p *process, q *request) {
	n, rest := q.round()
	u := p.sending
	if u == nil || p.lies || o.w.Holders == 0 || q.ctx.Err() != nil {
		return
	}
	// Only there are banks never killed between their note of a claim and the claim.
	if o.w.IsOn && q.method == http.MethodPut && !slices.Contains(p.claimed, n) &&
		p.intake.call != fmt.Sprint("submit to ", n) && p.intake.call != fmt.Sprint("submit to ", n-1) {
		o.w.violate("sent unasked: %s's %q sends a piece for round %d, where it has no claim", p.name, p.intake.call, n)
	}
	var claim record.Claim
	var e holders.Envelope
	if rest != "commit" || json.Unmarshal(q.body, &claim) != nil || json.Unmarshal(claim.Envelope, &e) != nil {
		return
	}
	o.w.count("checked: a header of shares")
	p.claimed = append(p.claimed, n)
	if !slices.Contains(u.shared[n], claim.Nonce) {
		u.shared[n] = append(u.shared[n], claim.Nonce)
	}
	switch h := e.Header; {
	case h.Terms != claim.Terms:
		o.w.violate("other terms: %s asks for %s, and tells the holders %s", p.name, claim.Terms, h.Terms)
	case !o.w.NamesNoBase && h.Previous != (round.Hash{}) && h.Previous.String() != u.base:
		o.w.violate("another base: %s's #%d is from %s, and tells the holders %s", p.name, u.number, u.base, h.Previous)
	case o.w.Federation.NormLimit > 0 && len(u.shared[n]) > 8:
		o.w.violate("sketched too often: %s has shared %d keys for #%d in round %d", p.name, len(u.shared[n]), u.number, n)
	}
}
