package voter

import (
	"testing"
	"time"
)

func TestAFollowersPatienceFollowsTheLeadersAnswers(t *testing.T) {
	const ms = time.Millisecond
	var pace answerTimes
	for _, step := range []struct {
		what           string
		answers        int
		took           time.Duration
		patience, turn time.Duration
	}{
		{"few answers", 3, 20 * ms, 500 * ms, 135 * ms},
		{"a near site", 10, 20 * ms, 200 * ms, 135 * ms},
		{"one answer under load", 1, 100 * ms, 400 * ms, 135 * ms},
		{"a while later", 200, 20 * ms, 400 * ms, 135 * ms},
		{"one that timed out", 1, 600 * ms, 1500 * ms, 135 * ms},
		{"a far site", 300, 80 * ms, 320 * ms, 315 * ms},
	} {
		for range step.answers {
			pace.note(step.took)
		}
		if pace.patience() != step.patience || pace.turn() != step.turn {
			t.Errorf("%s: its patience is %v, and a turn %v", step.what, pace.patience(), pace.turn())
		}
	}
}

func TestALeaderThatMostVotersFindSlowIsReplacedThoughItAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.announce(nil, nil)
	slow := c.leader()
	c.await("another node leads", func() bool {
		for _, n := range c.without(slow) {
			must(t, n.post("/slow", patience, slow.name, new(bool)))
		}
		return c.leader() != slow
	})
	c.verify(c.nodes...)
}
