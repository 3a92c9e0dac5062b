package rules_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withRounds has a retired round and an open one, both placed on the nodes that work.
func withRounds(zones string, banks int) *rules.State {
	s := inZones(zones)
	s.Newest, s.Rounds, s.Settings.RetainRounds = 2, map[round.Number]*round.Round{}, 10
	for i, phase := range []round.Phase{round.Retired, round.Open} {
		r := &round.Round{Number: round.Number(i + 1), Phase: phase, Quorum: 2, Banks: banks}
		r.Groups, r.ResultReplicas = place.Groups(s.Nodes, banks, round.DefaultGroupBanks, 1222, 160_000)
		s.Rounds[r.Number] = r
	}
	return s
}

func apply(s *rules.State, c *rules.Change) {
	if c == nil {
		return
	}
	s.Head = *c.Head
	for _, r := range c.Rounds {
		s.Rounds[r.Number] = r
	}
}

// settle takes every step that is due, and reports whether they came to an end.
func settle(s *rules.State, clock rules.Clock) bool {
	for range 20 {
		c, _ := s.Next(clock)
		if c == nil {
			return true
		}
		apply(s, c)
	}
	return false
}

// zonesDue counts the zones that every shard must be in, by the promise and not by the code of package place.
func zonesDue(s *rules.State) int {
	all, answering, working := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, n := range s.Nodes {
		all[n.Zone] = true
		if !n.Down && !n.Quiet {
			answering[n.Zone] = true
			if !n.Slow {
				working[n.Zone] = true
			}
		}
	}
	if len(all) >= 3 && len(working) < 2 {
		return min(len(answering), 2)
	}
	return min(len(working), 3)
}

func TestEveryShardIsInAsManyZonesAsWorkAfterAnyMarks(t *testing.T) {
	clusters := []string{
		"aaabc", "aaabbcc", "aabbcc", "aaabbbccc", "aaaaaabc", "aaab", "aabbcd", "aaaaaaaaaabbbbbbbbbbcccccccccc",
	}
	for seed := range uint64(400) {
		d := rand.New(rand.NewPCG(seed, 0))
		zones := clusters[d.IntN(len(clusters))]
		s := withRounds(zones, []int{4, 300, 3000}[d.IntN(3)])
		for step := range 16 {
			some := []round.Node{s.Nodes[d.IntN(len(s.Nodes))]}
			if zone := some[0].Zone; d.IntN(2) == 0 {
				some = slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool { return n.Zone != zone })
			}
			switch d.IntN(6) {
			case 0:
				apply(s, s.MarkQuiet(some, time.Unix(int64(step), 0)))
			case 1:
				apply(s, s.MarkQuiet(some, time.Unix(int64(step), 0)))
				apply(s, s.MarkAll(some, true))
			case 2:
				apply(s, s.MarkSlow(some[0].Name, 0, !some[0].Slow))
			default:
				apply(s, s.MarkAll(some, false))
				apply(s, s.ClearQuiet(some))
			}
			if !settle(s, rules.Clock{IsZoneReturning: true}) || d.IntN(2) == 0 && !settle(s, rules.Clock{}) {
				t.Fatalf("seed %d, step %d: the shards on %s never stop moving", seed, step, zones)
			}
		}
		settle(s, rules.Clock{})
		for _, r := range s.Rounds {
			for _, replicas := range slices.Concat(slices.Concat(r.Groups...), r.ResultReplicas) {
				isTwice := replicas[0] == replicas[1] || slices.Contains(replicas.Active(), replicas.Standby())
				if due := zonesDue(s); isTwice || place.ZonesOf(&s.Head, replicas) < due {
					t.Fatalf("seed %d: round %d has a shard on %v, though %d zones of %s work", seed, r.Number, replicas, due, zones)
				}
			}
		}
	}
}

func TestTheLastNodeOutsideAZoneDoesNotRestForBeingSlow(t *testing.T) {
	for zones, want := range map[string]bool{"aaabC": false, "aaabc": true, "aaabbC": true} {
		if s := withRounds(zones, 4); s.MayRest(s.Nodes[3:4]) != want {
			t.Errorf("among %s, a slow node of b should be let rest: %t", zones, want)
		}
	}
}
