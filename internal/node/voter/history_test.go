package voter

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"
)

// event is a call that was answered: the creation of Key or, without one, a count of all keys.
type event struct {
	Key        string
	Sent, Done time.Duration
	outcome
}

// checkHistory checks that the calls are linearizable in the order of their
// revisions. final holds every key that exists afterwards, with its revision,
// including those whose creation was never answered.
func checkHistory(events []event, final map[string]int64) error {
	created := slices.Sorted(maps.Values(final))
	if len(slices.Compact(slices.Clone(created))) != len(created) {
		return fmt.Errorf("two keys share a revision")
	}
	byDone := slices.Clone(events)
	sort.Slice(byDone, func(i, j int) bool { return byDone[i].Done < byDone[j].Done })
	highest := make([]int64, len(byDone)+1) // among the first i answers
	for i, e := range byDone {
		highest[i+1] = max(highest[i], e.Revision)
	}
	for _, e := range events {
		seen := highest[sort.Search(len(byDone), func(i int) bool { return byDone[i].Done >= e.Sent })]
		existing, _ := slices.BinarySearch(created, e.Revision+1)
		switch {
		case e.Key != "" && final[e.Key] != e.Revision:
			return fmt.Errorf("a committed write was lost or moved to revision %d: %+v", final[e.Key], e)
		case e.Revision < seen || e.Key != "" && e.Revision == seen:
			return fmt.Errorf("revision %d had been seen before this was sent: %+v", seen, e)
		case e.Key == "" && e.Count != int64(existing):
			return fmt.Errorf("%d keys existed at the revision of this read: %+v", existing, e)
		}
	}
	return nil
}

func TestCheckHistory(t *testing.T) {
	write := func(key string, at time.Duration, revision int64) event {
		return event{key, at, at + 1, outcome{Revision: revision}}
	}
	read := func(at time.Duration, revision, count int64) event {
		return event{"", at, at + 1, outcome{Revision: revision, Count: count}}
	}
	final := map[string]int64{"a": 2, "b": 3, "unanswered": 4}
	if err := checkHistory([]event{write("b", 0, 3), write("a", 0, 2), read(5, 4, 3)}, final); err != nil {
		t.Error(err)
	}
	for name, events := range map[string][]event{
		"lost write":         {write("c", 0, 3)},
		"stale read":         {write("b", 0, 3), read(5, 2, 1)},
		"revisions reversed": {write("b", 0, 3), write("a", 5, 2)},
		"read of a fork":     {read(0, 3, 1)},
	} {
		if checkHistory(events, final) == nil {
			t.Errorf("%s was not caught", name)
		}
	}
}
