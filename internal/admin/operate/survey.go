package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// NodeRow is one node in a [Survey].
type NodeRow struct {
	round.Address
	// Standing is nil if the node has not described itself, and Silence then says why.
	Standing *api.Standing `json:"standing,omitempty"`
	Silence  string        `json:"silence,omitempty"`
	// Refusal is set if it runs, but has refused the call.
	Refusal *refusal.Error `json:"-"`
	Conn    *api.Conn      `json:"-"`
}

// Survey has a row for every node, sorted by name. It needs no ledger.
type Survey []NodeRow

// TakeSurvey asks the nodes in the kit how they stand, and those that they name. It also tries some former addresses.
func TakeSurvey(ctx context.Context, first *remote.Cluster, former []round.Address) Survey {
	rows, asked := map[round.NodeName]NodeRow{}, map[round.Address]bool{}
	inKit, named := AddressesIn(first.Federation().Nodes), []round.Address(nil)
	for range 2 { // A node could go on naming others for ever.
		next := slices.DeleteFunc(round.JoinAddresses(inKit, former, named), func(a round.Address) bool {
			return asked[a] || rows[a.Name].Standing != nil || first.Notices().Revoked.Has(round.RevocationOfNode(a.Name))
		})
		for _, row := range askAll(ctx, first, next) {
			asked[row.Address] = true
			if before := rows[row.Name]; before.URL == "" || !before.Runs() && row.Runs() {
				rows[row.Name] = row
			}
			if row.Standing != nil {
				named = append(named, row.Standing.Nodes[:min(len(row.Standing.Nodes), api.MaxNodes)]...)
				newcomers := row.Standing.Newcomers // Like former nodes, these count only if they run.
				former = slices.Concat(former, newcomers[:min(len(newcomers), api.MaxNodes)])
			}
		}
	}
	present := slices.Concat(inKit, named)
	var survey Survey
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if rows[name].Runs() || slices.ContainsFunc(present, func(a round.Address) bool { return a.Name == name }) {
			survey = append(survey, rows[name])
		}
	}
	return survey
}

func askAll(ctx context.Context, first *remote.Cluster, addresses []round.Address) Survey {
	rows := make(Survey, len(addresses))
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i, a := range addresses {
		probes.Go(func() error {
			rows[i] = NodeRow{Address: a, Conn: At(first, a).Conn(a.Name)}
			rows[i].ask(ctx)
			return nil
		})
	}
	_ = probes.Wait() // Each row has its own failure.
	return rows
}

func (row *NodeRow) ask(ctx context.Context) {
	if row.Conn == nil {
		row.Silence = "your kit lacks its address"
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Handshake)
	defer cancel()
	standing, err := row.Conn.Standing(ctx)
	row.Refusal, _ = errors.AsType[*refusal.Error](err)
	switch {
	case err == nil:
		row.Standing, row.Silence = standing, ""
	case row.Refusal != nil:
		row.Standing, row.Silence = nil, "it refuses: "+row.Refusal.Message
	default:
		text := err.Error()
		row.Standing, row.Silence = nil, "no answer: "+strings.TrimSpace(text[strings.LastIndex(text, ": ")+1:])
	}
}

// Runs reports whether the node has answered at all.
func (row NodeRow) Runs() bool { return row.Standing != nil || row.Refusal != nil }

// Where returns the nodes that have described themselves, and meet a condition.
func (s Survey) Where(meets func(*api.Standing) bool) Survey {
	return slices.DeleteFunc(slices.Clone(s), func(row NodeRow) bool {
		return row.Standing == nil || !meets(row.Standing)
	})
}

// Heard returns the nodes that have described themselves.
func (s Survey) Heard() Survey { return s.Where(func(*api.Standing) bool { return true }) }

// Silent returns the others.
func (s Survey) Silent() Survey {
	return slices.DeleteFunc(slices.Clone(s), func(row NodeRow) bool { return row.Standing != nil })
}

// Names lists the nodes.
func (s Survey) Names() (names []string) {
	for _, row := range s {
		names = append(names, string(row.Name))
	}
	return names
}

func (s Survey) String() string { return strings.Join(s.Names(), ", ") }

// CheckGone refuses a name that no node has, or whose node runs.
func (s Survey) CheckGone(gone []string) error {
	for _, name := range gone {
		i := slices.Index(s.Names(), name)
		if i < 0 {
			return refusal.New(refusal.BadRequest, "there is no node %q; the nodes are %s", name, s)
		}
		if s[i].Runs() {
			return refusal.New(refusal.BadRequest, "%s is not gone: it answers at %s", name, s[i].URL)
		}
	}
	return nil
}

// each makes a call on all the nodes at once.
func (s Survey) each(call func(NodeRow) error) error {
	failures := make([]error, len(s))
	var calls sync.WaitGroup
	for i, row := range s {
		calls.Go(func() {
			if err := call(row); err != nil {
				failures[i] = fmt.Errorf("%s: %w", row.Name, refusal.From(err)) // It may have restarted since the survey.
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// awaitLedger waits until all the nodes have started afresh, and have a ledger and their votes.
// Now and then it says why they have not.
func (s Survey) awaitLedger(ctx context.Context, patience time.Duration, waiting func(why string)) error {
	const tellEvery = 15 * time.Second
	began, told := time.Now(), time.Now()
	for _, row := range s {
		start := row.Standing.Start
		for row.Standing == nil || row.Standing.Start == start || !row.Standing.HasLedger || row.Standing.AwaitsVote {
			why := fmt.Sprintf("%s: %s", row.Name, cmp.Or(row.Silence, cmp.Or(row.Standing, new(api.Standing)).Why))
			hasFailed := row.Standing != nil && row.Standing.Start != start && row.Standing.RestoreFailed
			if hasFailed || time.Since(began) > patience || !clock.Sleep(ctx, timing.Retry) {
				return refusal.New(refusal.Unavailable, "the nodes have your word, but not yet a ledger (%s); "+
					"see 'sealedsum status'", why)
			}
			if time.Since(told) > tellEvery {
				told = time.Now()
				waiting(why)
			}
			row.ask(ctx)
		}
	}
	return nil
}
