package fold

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func (n *testNode) newResultReplica() func() error {
	r := &resultReplica{Service: n.Service, task: task{GroupShard: theShard}}
	return func() error {
		s := n.cluster.state()
		_, err := r.step(n.cluster.t.Context(), s, s.Rounds[1])
		return err
	}
}

func (n *testNode) result() round.Result {
	result, _ := n.Files.Result(n.files())
	return result
}

func TestAPublishedResultIsCopiedAndOtherwiseWorkedOutAgain(t *testing.T) {
	const promise = "promise 4, that a published round never changes"
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.close()
		x.work(x.a, x.b)
		must.Do(x.a.newResultReplica()())
		published := x.a.result()
		x.forge(func(r *round.Round) { r.Phase, r.Results = round.Published, []round.Result{published} })

		// Node c has another result, and no sum to work from.
		must.Do(x.c.Files.PutResult(x.c.files(), round.Result{}, round.Hash{}, nil, nil))
		x.a.dead.Store(true)
		step := x.c.newResultReplica()
		must.Do(step())
		x.a.dead.Store(false)
		if must.Do(step()); x.c.result() == published {
			t.Error("it asked for the result again without a pause")
		}
		time.Sleep(2 * timing.SlowRetry)
		if must.Do(step()); x.c.result() != published {
			t.Errorf("%s: a replica keeps the result %v", promise, x.c.result())
		}

		x.a.dead.Store(true)
		x.c.dead.Store(true)
		if must.Do(x.b.newResultReplica()()); x.b.result() != published {
			t.Errorf("%s: with every other copy out of reach, a replica has %v", promise, x.b.result())
		}
	})
}

func TestNoResultIsMadeOfAForgedRoundOrWithoutItsSum(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a)
		x.close()
		x.work(x.a)
		x.a.disk.Fail(blobstest.Get, "partials", errBroken)
		if x.a.newResultReplica()() == nil || x.a.result() != (round.Result{}) {
			t.Errorf("%s: a result was made of a sum that cannot be read", exactlyOnce)
		}
		x.forge(func(r *round.Round) { r.Quorum++ })
		if x.b.newResultReplica()() == nil {
			t.Error("promise 12, that no node can forge a sum: a replica works on a round with other terms")
		}
	})
}

func TestTheTotalIsTheSumOfEveryGroupsSum(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		var sums [][]byte
		for range 2 {
			x.upload(5, x.a)
			x.checkpoint()
			x.work(x.a)
			sums = append(sums, must.Get(x.a.Files.Load(x.a.files().Partial(x.a.sum().Hash), nil)))
		}
		theRound := *x.state().Rounds[1]
		theRound.Groups = make([][]round.ReplicaSet, 3)
		var all total
		for group, data := range [][]byte{sums[0], nil, sums[0]} {
			must.Do(all.add(&theRound, groupSum{id: round.GroupShard{GroupID: round.GroupID{Group: group}}}, data))
		}
		if len(all.groups) != 3 || !bytes.Equal(all.sum.Bytes(), sums[1]) {
			t.Errorf("%s: two groups with one update each do not add up to both", exactlyOnce)
		}
		if all.add(&theRound, groupSum{}, sums[0][1:]) == nil {
			t.Errorf("%s: a sum that was cut short was added", exactlyOnce)
		}
	})
}

func TestTheServiceFollowsARoundFromItsFirstPieceUntilItRetires(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		a := x.a
		a.cache = newPieceCache(100, nil)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go a.Run(ctx)
		pass := func(d time.Duration) { time.Sleep(d); synctest.Wait() }
		a.CachePiece(1, round.Hash{}, make([]byte, 100), func() {})

		a.disk.Fail(blobstest.Put, "partials", errBroken)
		x.upload(1, a)
		x.checkpoint()
		pass(timing.SlowRetry * 3 / 2)
		if got := a.log.Count("shard is held up"); got != 2 {
			t.Errorf("a write that fails was tried %d times in a pause and a half", got)
		}
		a.disk.Intercept(nil)
		pass(timing.SlowRetry)
		x.expectSums(1, a)

		x.upload(2)
		x.close()
		pass(0)
		if len(a.Lacking(1, bankName(1))) != 1 || a.cache.free() > 0 {
			t.Error("at the close it does not know that a piece is lost, or has dropped one that it may need")
		}
		x.forge(func(r *round.Round) { r.Phase, r.Results = round.Retired, make([]round.Result, r.Shards()) })
		pass(0)
		if tasks := a.tasks(x.state()); len(tasks) > 0 || len(a.Lacking(1, bankName(1))) > 0 {
			t.Errorf("of a retired round it still has the tasks %v, or asks for a piece", tasks)
		}
	})
}

func TestTheCacheKeepsPiecesOnlyOfARoundThatIsNotOver(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.a.cache = newPieceCache(100, nil)
		for n := range round.Number(3) {
			x.a.CachePiece(n+1, round.Hash{byte(n)}, make([]byte, 10), func() {})
		}
		go x.a.Run(t.Context())
		for _, c := range []struct {
			latest, newest round.Number
			free           int
		}{{0, 1, 70}, {0, 2, 80}, {2, 2, 90}} {
			x.commit(func(s *rules.State) (*rules.Change, error) {
				head := s.Head
				head.Latest, head.Newest = c.latest, c.newest
				return &rules.Change{Head: &head}, nil
			})
			if synctest.Wait(); x.a.cache.free() != c.free {
				t.Errorf("with round %d published and %d the newest, %d bytes are free", c.latest, c.newest, x.a.cache.free())
			}
		}
	})
}
