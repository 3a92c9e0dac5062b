package overview

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// scene is round 7, with 10 shards on 3 nodes, 100 banks, a quorum of 80 and 600 s.
type scene struct {
	in, uploading int
	leftS         float64
	progress      []api.Tally
	dead          int
	closedFor     time.Duration
	blocked       bool
}

func bank(i int) round.Bank { return round.Bank(fmt.Sprintf("bank-%03d", i)) }

func (sc scene) state() *rules.State {
	r := &round.Round{
		Number: 7, Phase: round.Open, Quorum: 80, Banks: 100, Deadline: 600 * time.Second,
		ResultReplicas: slices.Repeat([]round.ReplicaSet{{"a", "b", "c"}}, 10),
	}
	if sc.closedFor != 0 {
		r.Phase, r.ClosedAt = round.Closed, time.Now().Add(-sc.closedFor)
	}
	s := &rules.State{
		Head: round.Head{Newest: 7}, Rounds: map[round.Number]*round.Round{7: r},
		Policy: policy.Policy{Members: map[round.Bank]policy.Member{"suspended": {}}},
	}
	s = s.Copy()
	for i := range r.Banks {
		s.Members[bank(i)] = (policy.Member{Cap: 1})
		if i < sc.in {
			s.AddReceipt(&record.Receipt{Round: 7, Entry: record.Entry{Bank: bank(i)}})
		}
	}
	return s
}

func (sc scene) overview() *api.Overview {
	o := &api.Overview{
		Status:   api.Status{Receipts: sc.in, Quorum: 80, DeadlineInS: sc.leftS, Blocked: sc.blocked},
		Progress: sc.progress,
	}
	for i, name := range []round.NodeName{"a", "b", "c"} {
		o.Nodes = append(o.Nodes, api.NodeStatus{Address: api.Address{Name: name}})
		if i >= sc.dead {
			o.Nodes[i].Health = &api.Health{}
		}
	}
	uploads := map[round.Bank]api.Upload{}
	for i := range sc.uploading {
		uploads[bank(sc.in+i)] = api.Upload{Pieces: 5, AgeS: 10}
	}
	fill(o, sc.state(), []api.Activity{{Round: 7, Uploads: uploads}})
	return o
}

func TestOutlook(t *testing.T) {
	stalled := []api.Tally{{AtS: 100, Receipts: 60}}
	for name, c := range map[string]struct {
		scene
		want api.Outlook
	}{
		"nobody yet":          {scene{leftS: 590}, api.Waiting},
		"nobody at half time": {scene{leftS: 300}, api.AtRisk},
		"a steady pace": {
			scene{in: 45, leftS: 300, progress: []api.Tally{{AtS: 180, Receipts: 27}}}, api.OnTrack,
		},
		"a rush that has ended":       {scene{in: 60, leftS: 300, progress: stalled}, api.AtRisk},
		"the rest are on their way":   {scene{in: 60, uploading: 20, leftS: 300, progress: stalled}, api.OnTrack},
		"the rest are too slow":       {scene{in: 60, uploading: 20, leftS: 3, progress: stalled}, api.AtRisk},
		"a quorum":                    {scene{in: 80, leftS: 1}, api.OnTrack},
		"one replica is dead":         {scene{in: 80, leftS: 1, dead: 1}, api.OnTrack},
		"two replicas are dead":       {scene{in: 80, leftS: 100, dead: 2}, api.AtRisk},
		"no quorum at the deadline":   {scene{in: 79, uploading: 5, leftS: -1}, api.Delayed},
		"just closed":                 {scene{in: 80, closedFor: time.Millisecond}, api.Publishing},
		"long closed":                 {scene{in: 80, closedFor: time.Hour}, api.Delayed},
		"a quorum, with a piece lost": {scene{in: 90, leftS: 100, blocked: true}, api.Blocked},
	} {
		synctest.Test(t, func(t *testing.T) {
			if o := c.overview(); o.Outlook != c.want {
				t.Errorf("%s: %s (%s), want %s", name, o.Outlook, o.Forecast, c.want)
			}
		})
	}
}

func TestRosterJoinsWhatNodesSaw(t *testing.T) {
	s, start := scene{in: 1}.state(), time.Now()
	now := start.Add(time.Minute)
	var a, b, behind recorder
	send := func(r *recorder, n round.Number, i, pieces int, at time.Time) {
		for range pieces {
			r.end(at, r.start(start, n, bank(i)), 1000)
		}
	}
	send(&a, 7, 0, 10, start) // has its receipt
	send(&a, 7, 1, 3, start)  // silent at one node, and busy at another
	send(&b, 7, 1, 4, now)
	send(&a, 7, 2, 8, start)   // has stopped
	b.start(start, 7, bank(3)) // is a minute into its first piece
	send(&a, 6, 4, 5, now)     // these two are sending to an older round
	send(&behind, 6, 5, 5, now)

	activities := []api.Activity{*a.activity(now, s), *b.activity(now, s), *behind.activity(now, s)}
	if got := slices.Sorted(maps.Keys(activities[0].Uploads)); !slices.Equal(got, []round.Bank{bank(1), bank(2)}) {
		t.Errorf("the first node reports %v", got)
	}
	got := roster(s, s.Current(), 100, activities)
	want := []api.BankProgress{
		{Bank: bank(0), State: api.In},
		{Bank: bank(1), State: api.Uploading, Percent: 70},
		{Bank: bank(2), State: api.Straggling, Percent: 80, SilentS: 60},
		{Bank: bank(3), State: api.Straggling},
		{Bank: bank(4), State: api.Absent},
		{Bank: bank(5), State: api.Absent},
	}
	if len(got) != 100 || !slices.Equal(got[:len(want)], want) {
		t.Errorf("%d banks, starting with %+v", len(got), got[:len(want)])
	}
}

func TestIngestHistoriesLineUp(t *testing.T) {
	s, now := scene{}.state(), time.Now()
	var a, b recorder
	send := func(r *recorder, stepsAgo int, bytes int64) {
		at := now.Add(-time.Duration(stepsAgo) * api.IngestStep)
		r.end(at, r.start(at, 7, bank(0)), bytes)
	}
	send(&a, ingestSteps+3, 1e9) // forgotten, though its slot is in use again
	send(&a, ingestSteps+9, 1e9)
	send(&a, 3, 200)
	send(&a, 1, 400)
	send(&b, 1, 600)
	send(&b, 0, 1e9) // not complete yet
	got := ingestRate([]api.Activity{*a.activity(now, s), *b.activity(now, s), {}})
	if !slices.Equal(got, []int64{100, 0, 500}) {
		t.Error(got)
	}
}

func TestALongRoundKeepsABoundedHistory(t *testing.T) {
	var r recorder
	const week = 7 * 24 * 3600
	for second := range week {
		r.tally(1, api.Tally{AtS: float64(second), Receipts: second})
	}
	if got := r.progress(1); len(got) > maxTallies || got[0].AtS != 0 || got[len(got)-1].AtS < 0.99*week {
		t.Errorf("%d points, from %v to %v", len(got), got[0], got[len(got)-1])
	}
}

func TestViewersShareOneSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cache
		surveys := 0
		for range 3 {
			var wg sync.WaitGroup
			for range 50 {
				wg.Go(func() { c.get(func() *api.Overview { surveys++; return &api.Overview{} }) })
			}
			wg.Wait()
			time.Sleep(maxCacheAge)
		}
		if surveys != 3 {
			t.Errorf("%d surveys", surveys)
		}
	})
}

func TestThePageSaysWhenNoNodeOfAGroupAnswers(t *testing.T) {
	s := scene{}.state()
	s.Followed, s.Rounds[7].Groups = []int{0}, [][]round.ReplicaSet{{{"a", "b", "c"}}, {{"d", "e", "f"}}}
	for answers, want := range map[round.NodeName]int{"a": 1, "e": 0} {
		o := new(api.Overview)
		o.Nodes = []api.NodeStatus{{Address: api.Address{Name: answers}, Health: new(api.Health)}}
		if fill(o, s, nil); len(o.Warnings) != want {
			t.Errorf("only %s answers, and the warnings are %q", answers, o.Warnings)
		}
	}
}
