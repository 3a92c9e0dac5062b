package fold

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Run starts a task only once. If it has not seen the view without the round, nothing would start the replica again.
func TestATaskOutlivesAViewThatLacksItsRound(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		go x.a.runTask(t.Context(), task{GroupShard: theShard})
		go x.a.spreadNews(t.Context())
		r := x.state().Rounds[1]
		for _, c := range []rules.Change{{Drop: []round.Number{1}}, {Rounds: []*round.Round{r}}} {
			x.commit(func(s *rules.State) (*rules.Change, error) { c.Head = new(s.Head); return &c, nil })
			time.Sleep(time.Second)
		}
		x.upload(1, x.a, x.b)
		x.checkpoint()
		time.Sleep(time.Second)
		if x.a.sum().Receipts != 1 {
			t.Error("the replica has stopped adding up its shard")
		}
	})
}
