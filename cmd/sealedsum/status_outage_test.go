package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyWhatTheNewestLogShouldHaveCountsAsMissed(t *testing.T) {
	type rounds = map[string]round.Number
	const founding, trial = 7, 9
	stateDir := t.TempDir()
	must.Do(addToSeen(stateDir, founding, seen{Newest: rounds{"": 5, "cards": 4}}))
	must.Do(addToSeen(stateDir, trial, seen{Newest: rounds{"": 50}}))
	node := func(name round.NodeName, has rounds) operate.NodeRow {
		return operate.NodeRow{Address: round.Address{Name: name}, Standing: &api.Standing{Founding: founding, NewestOf: has}}
	}
	for what, test := range map[string]struct {
		newest rounds
		want   string
	}{
		"all that the kit has seen":         {rounds{"": 5, "cards": 4}, ""},
		"no model that has been removed":    {rounds{"": 5}, ""},
		"an older round of the added model": {rounds{"": 5, "cards": 3}, "round 4 open, in model cards"},
	} {
		nodes := operate.Survey{node("off", rounds{"": 1, "cards": 2}), node("newest", test.newest)}
		if got := must.Get(findMissed(stateDir, nodes, "newest")); got != test.want {
			t.Errorf("the newest log has %s, and is said to lack %q, want %q", what, got, test.want)
		}
	}
}
