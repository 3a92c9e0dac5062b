package control

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// isNarrow is true of a call that crosses a slow link. Pings pass it with little delay.
func (l line) isNarrow(to round.Node) bool {
	return to.Name != l.from && strings.ContainsAny(string(l.from+to.Name), l.x.narrow.Load().(string))
}

func (l line) Echo(ctx context.Context, of round.Node, _ int) error {
	l.x.echoes.Add(1)
	if l.isNarrow(of) && !clock.Sleep(ctx, 2*mostPatience) {
		return ctx.Err()
	}
	_, err := l.reach(ctx, of)
	return err
}

func smallRounds(s *policy.Settings) { s.AlwaysCut, s.ReplaceAfter = false, replaceAfter }

func TestANodeOrASiteThatAnswersButMovesBytesSlowlyIsSetAsideWithinASecond(t *testing.T) {
	for _, slow := range []string{"b", "be"} {
		withWatchingAnd(t, 6, smallRounds, func(x *watching) {
			x.narrow.Store(slow)
			x.expect(time.Second, slow, "")
			for _, node := range x.State().Nodes {
				if _, isUnseated := x.unseated.Load(node.Name); isUnseated != strings.Contains(slow, string(node.Name)) {
					t.Errorf("while %q are slow, %s may not lead: %v", slow, node.Name, isUnseated)
				}
			}
			x.expect(2*replaceAfter, "", "")
			if got := marked(x.State(), func(n round.Node) bool { return n.Slow }); got != slow {
				t.Errorf("%q are marked slow, want %q", got, slow)
			}
			x.expectSteps(slow, "")
		})
	}
}

func TestInALargeRoundALinkHasLonger(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		x.narrow.Store("b")
		x.expect(mostPatience, "", "")
		x.expect(time.Second, "b", "")
	})
}

func TestNoNodeIsSetAsideForItsLinkWhereMostAreSlowOrNoneCouldStandIn(t *testing.T) {
	for nodes, slow := range map[int]string{6: "abcde", 3: "b"} {
		withWatchingAnd(t, nodes, smallRounds, func(x *watching) {
			x.narrow.Store(slow)
			x.expect(time.Minute, "", "")
			x.expectSteps()
			if _, isUnseated := x.unseated.Load(round.NodeName("b")); isUnseated || x.echoes.Load() > 1500 {
				t.Errorf("of %d nodes, b may not lead: %v, after %d echoes", nodes, isUnseated, x.echoes.Load())
			}
		})
	}
}

func TestAHealthyClusterTriesNoLink(t *testing.T) {
	withWatchingAnd(t, 6, smallRounds, func(x *watching) {
		if pass(time.Minute); x.echoes.Load() > 0 {
			t.Errorf("it has sent %d echoes", x.echoes.Load())
		}
	})
}
