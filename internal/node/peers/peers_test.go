package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func named(names string) (nodes []round.Node) {
	for name := range strings.FieldsSeq(names) {
		nodes = append(nodes, round.Node{Name: round.NodeName(name)})
	}
	return nodes
}

// behave answers as the node's name says.
func behave(ctx context.Context, node round.Node) (*round.NodeName, error) {
	switch node.Name {
	case "hung", "paused":
		<-ctx.Done()
		return nil, ctx.Err()
	case "broken":
		return &node.Name, errors.New("it failed")
	}
	return &node.Name, nil
}

func TestAllYieldsAnswersAsTheyComeAndCanBeLeftEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, ended := time.Now(), make(chan int, 3)
		after := func(_ context.Context, seconds int) (int, error) {
			time.Sleep(time.Duration(seconds) * time.Second)
			ended <- seconds
			return seconds, nil
		}
		var got []Answer[int]
		for answer := range All(t.Context(), []int{9, 2, 1}, after) {
			got = append(got, answer)
			if len(got) == 2 {
				break
			}
		}
		if fmt.Sprint(got, time.Since(began)) != "[{2 1 <nil>} {1 2 <nil>}] 2s" {
			t.Errorf("got %v after %s", got, time.Since(began))
		}
		// The call that was left goes on. Synctest fails the test if it then blocks for ever.
		if last := []int{<-ended, <-ended, <-ended}[2]; last != 9 {
			t.Errorf("the last call to end was %d", last)
		}
	})
}

func TestSurveyKeepsOnlyTimelySuccesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := Survey(t.Context(), named("hung well broken"), time.Second, behave)
		if len(got) != 3 || got[0] != nil || *got[1] != "well" || got[2] != nil {
			t.Errorf("got %v", got)
		}
	})
}

func TestFirstMovesOnFromANodeThatFailsOrIsLate(t *testing.T) {
	for _, c := range []struct {
		nodes  string
		atOnce int
		want   string
	}{
		{"well hung", 2, "well after 0s; late [], overtaken []"},
		{"broken well", 2, "well after 0s; late [], overtaken []"},
		{"hung broken well", 2, "well after 1s; late [hung], overtaken [hung]"},
		{"hung paused well", 3, "well after 2s; late [hung paused], overtaken [hung paused]"},
		{"broken", 2, "broken: it failed after 0s; late [], overtaken []"},
		{"", 2, "there is no node to ask after 0s; late [], overtaken []"},
		{"hung paused well", 2, "deadline exceeded after 1m0s; late [hung paused], overtaken []"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var late, overtaken []round.NodeName
			noteLate := func(name round.NodeName) {
				if !slices.Contains(late, name) {
					late = append(late, name)
				}
			}
			hedge := Hedge{
				LateAfter: time.Second, AtOnce: c.atOnce,
				Pace:      NewPace("", func() int { return 9 }, noteLate),
				Overtaken: func(names []round.NodeName) { overtaken = names },
			}
			_, measured := hedge.Pace.Begin(ctx, "another", 1, 0)
			measured.End(nil)
			began := time.Now()
			from, err := First(ctx, hedge, named(c.nodes), behave)
			var outcome any = err
			if err == nil {
				outcome = *from
			}
			got := fmt.Sprintf("%v after %s; late %v, overtaken %v", outcome, time.Since(began), late, overtaken)
			if !strings.HasSuffix(got, c.want) {
				t.Errorf("asking %q gave %q, not %q", c.nodes, got, c.want)
			}
		})
	}
}

func TestNobodyWaitsForTheTurnOfADownOrSlowNode(t *testing.T) {
	nodes := named("a b c d e f")
	nodes[0].Down, nodes[1].Slow = true, true
	for self, want := range map[round.NodeName]time.Duration{"c": 0, "d": 1, "e": 2, "f": 2} {
		if got := (Turns{Length: time.Second, Most: 2}).Wait(nodes, self); got != want*time.Second {
			t.Errorf("%s waits %s", self, got)
		}
	}
}
