package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/quorum"
)

const never = 1000 * time.Hour

// node answers after a while, and fails its first so many calls.
type node struct {
	takes    time.Duration
	failures int
}

type poll = quorum.Poll[int, string]

// play runs a poll that needs two answers, and in which a call is late after 10 s.
// It returns who was asked and heard in which second, and how the poll ended.
func play(t *testing.T, nodes []node, change func(*poll)) (story string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		began, events, agreed := time.Now(), []string(nil), map[int]bool{}
		note := func(what any) { events = append(events, fmt.Sprint(time.Since(began).Seconds(), ":", what)) }
		p := &poll{
			Order: func() iter.Seq[int] {
				return func(yield func(int) bool) {
					for i := range nodes {
						if !agreed[i] && !yield(i) {
							return
						}
					}
				}
			},
			Ask: func(ctx context.Context, i int) (string, error) {
				if !clock.Sleep(ctx, nodes[i].takes) {
					return "", ctx.Err()
				}
				nodes[i].failures--
				if nodes[i].failures >= 0 {
					return "", errors.New("no")
				}
				return "yes", nil
			},
			Take: func(i int, answer string, err error) error {
				note(fmt.Sprint(i, "=", err == nil))
				if answer == "yes" {
					agreed[i] = true
				}
				return nil
			},
			Lacking:  func() int { return 2 - len(agreed) },
			AtOnce:   8,
			TimeLeft: func(_ int, waited time.Duration) time.Duration { return 10*time.Second - waited },
		}
		if change != nil {
			change(p)
		}
		note(p.Run(ctx))
		story = strings.Join(events, " ")
	})
	return story
}

func pausing(length time.Duration) func(*poll) {
	return func(p *poll) {
		p.Pause = func(ctx context.Context) error { clock.Sleep(ctx, length); return ctx.Err() }
	}
}

func TestPolls(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name   string
		nodes  []node
		change func(*poll)
		want   string
	}{
		{"only as many are asked as are lacking", []node{{2 * s, 0}, {3 * s, 0}, {s, 0}}, nil, "2:0=true 3:1=true 3:<nil>"},
		{"a failure is replaced at once", []node{{s, 1}, {5 * s, 0}, {s, 0}}, nil, "1:0=false 2:2=true 5:1=true 5:<nil>"},
		{"a call begins beside a late one", []node{{never, 0}, {s, 0}, {s, 0}}, nil, "1:1=true 11:2=true 11:<nil>"},
		{"a late call still counts", []node{{12 * s, 0}, {s, 0}, {5 * s, 0}}, nil, "1:1=true 12:0=true 12:<nil>"},
		{"one pass waits for late calls", []node{{50 * s, 0}, {s, 0}}, nil, "1:1=true 50:0=true 50:<nil>"},
		{"one pass may not be enough", []node{{s, 1}, {2 * s, 0}}, nil, "1:0=false 2:1=true 2:too few nodes agree"},
		{"there may be nobody to ask", nil, nil, "0:too few nodes agree"},
		{
			"a spare goes past a silent site", []node{{never, 0}, {s, 0}, {never, 0}, {s, 0}},
			func(p *poll) { p.Spare = 1 }, "1:1=true 11:3=true 11:<nil>",
		},
		{
			"late calls count towards the limit", []node{{20 * s, 1}, {30 * s, 0}, {s, 0}},
			func(p *poll) { p.AtOnce = 2 }, "20:0=false 21:2=true 30:1=true 30:<nil>",
		},
		{
			"calls need not overlap", []node{{20 * s, 0}, {s, 0}},
			func(p *poll) { p.AtOnce = 1 }, "20:0=true 21:1=true 21:<nil>",
		},
		{
			"a node that hangs keeps no other from being asked again", []node{{never, 0}, {s, 0}, {s, 1}},
			pausing(3 * s), "1:1=true 11:2=false 15:2=true 15:<nil>",
		},
		{"a late answer ends a pause", []node{{20 * s, 0}, {s, 0}}, pausing(60 * s), "1:1=true 20:0=true 20:<nil>"},
		{
			"a late failure does not spare the pause", []node{{20 * s, 1}, {s, 0}},
			pausing(15 * s), "1:1=true 20:0=false 55:0=true 55:<nil>",
		},
		{
			"a pause can give up", []node{{never, 0}, {s, 0}},
			func(p *poll) { p.Pause = func(context.Context) error { return errors.New("enough") } }, "1:1=true 10:enough",
		},
		{
			"an answer can end the poll", []node{{s, 0}, {never, 0}},
			func(p *poll) { p.Take = func(int, string, error) error { return errors.New("refused") } }, "1:refused",
		},
		{
			"an answer can name another node to ask", []node{{s, 0}, {9 * s, 0}, {s, 0}},
			func(p *poll) {
				take := p.Take
				p.Take = func(i int, answer string, err error) error {
					if i == 0 {
						p.AskNow(1)
						p.AskNow(2)
					}
					return take(i, answer, err)
				}
			}, "1:0=true 2:2=true 2:<nil>",
		},
	} {
		if got := play(t, c.nodes, c.change); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAPollEndsWithItsContextThoughACallDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p := &poll{
			Order:   func() iter.Seq[int] { return slices.Values([]int{0, 1}) },
			Ask:     func(context.Context, int) (string, error) { <-t.Context().Done(); return "", nil },
			Lacking: func() int { return 1 },
			AtOnce:  2,
		}
		if err := p.Run(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
