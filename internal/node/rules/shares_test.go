package rules_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withOpenRound has the brief's round of 48 shards, dealt equally.
func withOpenRound(zones string, banks int) *rules.State {
	s, r := inZones(zones), &round.Round{Number: 1, Phase: round.Open, Quorum: 2, Banks: banks, Revision: 1}
	r.Groups, r.ResultReplicas = place.Groups(s.Nodes, banks, round.DefaultGroupBanks, 1222, 120_000)
	s.Newest, s.Rounds = 1, map[round.Number]*round.Round{1: r}
	return s
}

// noteSpeeds gives the nodes some speeds in turn, and reports whether a shard has moved.
func noteSpeeds(s *rules.State, speeds ...float64) bool {
	measured := map[round.NodeName]float64{}
	for i, n := range s.Nodes {
		measured[n.Name] = speeds[i%len(speeds)]
	}
	c := s.NoteSpeeds(measured)
	if c == nil {
		return false
	}
	s.Head = *c.Head
	for _, r := range c.Rounds {
		s.Rounds[r.Number] = r
	}
	return len(c.Rounds) > 0
}

// usedPart is how much of all the nodes' speed a round uses, when the fullest node sets the pace.
func usedPart(s *rules.State, speeds ...float64) float64 {
	const standby = 0.15
	work, all := map[round.NodeName]float64{}, 0.0
	for _, replicas := range slices.Concat(s.Current().Groups...) {
		work[replicas[0]]++
		work[replicas[1]]++
		work[replicas[2]] += standby
		all += 2 + standby
	}
	var longest, total float64
	for i, n := range s.Nodes {
		longest, total = max(longest, work[n.Name]/speeds[i%len(speeds)]), total+speeds[i%len(speeds)]
	}
	return all / total / longest
}

func TestUnequalNodesDoNineTenthsOfWhatEqualOnesWould(t *testing.T) {
	for _, zones := range []string{"aaaaaa", "aabbcc", "aaaabbbbcccc"} {
		for _, speeds := range [][]float64{{1, 2}, {1, 1, 1, 2, 2, 2}, {1, 2, 2, 2, 2, 2}, {2, 1, 1, 1, 1, 1}} {
			s := withOpenRound(zones, 300)
			before := usedPart(s, speeds...)
			noteSpeeds(s, speeds...)
			if after := usedPart(s, speeds...); after < 0.9 && before < 0.9 {
				t.Errorf("zones %s, speeds %v: %.2f of the cluster is used, from %.2f", zones, speeds, after, before)
			}
		}
	}
}

// A node's load shows only its pieces. One that stands by for many shards would seem slower after each move.
func TestMeasuringASlowNodeAgainDoesNotLeaveItIdle(t *testing.T) {
	s, speeds := withOpenRound("aaaaaa", 300), []float64{0.4, 1, 1, 1, 1, 1}
	for range 5 {
		pieces, work := map[round.NodeName]float64{}, map[round.NodeName]float64{}
		for _, replicas := range s.Current().Groups[0] {
			pieces[replicas[0]]++
			pieces[replicas[1]]++
			work[replicas[2]] += 0.15
		}
		var measured []float64
		for i, n := range s.Nodes {
			busy := (pieces[n.Name] + work[n.Name]) / speeds[i]
			measured = append(measured, pieces[n.Name]/busy*place.WorkForPieces(s.Current(), n.Name))
		}
		noteSpeeds(s, measured...)
	}
	if got := s.Nodes[0].RelativeSpeed() / s.Nodes[1].RelativeSpeed(); math.Abs(got-speeds[0]) > 0.02 {
		t.Errorf("the slow node counts as %.2f of another", got)
	}
}

func TestAMoveKeepsThePiecesAndTheZonesOfEveryShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 200 {
		s := withOpenRound([]string{"abc", "aabb", "aabbc", "aabbcc", "aaaabc", "aaabbbccc"}[i%6], 100*(1+i%7))
		var speeds []float64
		for range s.Nodes {
			speeds = append(speeds, math.Pow(10, 3*random.NormFloat64())) // any of them may be a lie
		}
		before := s.Current()
		noteSpeeds(s, speeds...)
		r := s.Current()
		for group, placement := range r.Groups {
			for shard, now := range placement {
				was := before.Groups[group][shard]
				if !now.Has(was[0]) || !now.Has(was[1]) || now[0] != was[0] && now[1] != was[1] ||
					now[0] == now[1] || now[1] == now[2] || now[0] == now[2] ||
					place.ZonesOf(&s.Head, now) < place.ZonesOf(&s.Head, was) || now[0][0] == now[1][0] && was[0][0] != was[1][0] {
					t.Fatalf("with the speeds %v, a shard has moved from %v to %v", speeds, was, now)
				}
				if !now.Has(was[2]) && !slices.Contains(r.Former, was[2]) {
					t.Fatalf("nobody will look for what %s has", was[2])
				}
			}
		}
		if len(r.Groups) == 1 && !reflect.DeepEqual(r.Groups[0], r.ResultReplicas) {
			t.Fatal("the results are not where the sums are")
		}
	}
}

func TestShardsStayOnceTheirNewReplicasWouldFetchMoreThanIsToCome(t *testing.T) {
	for _, test := range []struct {
		ciphertexts, banks, lastMove int
	}{{1222, 32, 27}, {20_000, 32, 8}, {20_000, 300, 255}, {20_000, 60, 36}, {20_000, 8, 2}} {
		for in := test.lastMove; in <= test.lastMove+1; in++ {
			s := withOpenRound("aaaaaa", test.banks).Copy()
			s.Current().Params = must.Get(residue.New(residue.Literal{
				Degree: 4096, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: test.ciphertexts,
				MaxWeight: 1000,
			}))
			s.EditGroup(round.GroupID{Round: 1}, func(g *rules.Group) { g.Summary.Banks = in })
			if hasMoved := noteSpeeds(s, 1, 2); hasMoved != (in == test.lastMove) {
				t.Errorf("%+v: with %d banks in, shards move: %t", test, in, hasMoved)
			}
		}
	}
}

func TestNoiseMovesNothingBackAndForth(t *testing.T) {
	s, random := withOpenRound("aabbcc", 300), rand.New(rand.NewPCG(1, 2))
	for _, speeds := range [][]float64{{1, 1, 1, 1, 1, 1}, {1, 2, 1, 2, 1, 2}, {2, 2, 2, 2, 1, 2}} {
		noteSpeeds(s, speeds...)
		for range 100 {
			noisy := slices.Clone(speeds)
			for i := range noisy {
				noisy[i] *= 0.92 + 0.16*random.Float64()
			}
			if noteSpeeds(s, noisy...) {
				t.Fatalf("shards have moved for the speeds %v, after %v", noisy, speeds)
			}
		}
	}
}

func TestALieAboutItsSpeedLeavesEveryOtherNodeWork(t *testing.T) {
	for _, lie := range []float64{1e300, math.Inf(1), 1e-300, 0, -1, math.NaN()} {
		s := withOpenRound("aabbcc", 300)
		for range 3 {
			noteSpeeds(s, lie, 1, 1, 1, 1, 1)
		}
		active := map[round.NodeName]int{}
		for _, replicas := range s.Current().Groups[0] {
			active[replicas[0]]++
			active[replicas[1]]++
		}
		for _, n := range s.Nodes[1:] {
			if active[n.Name] < 8 || active[n.Name] > 24 {
				t.Errorf("after a speed of %v, the nodes take the pieces of %v shards", lie, active)
			}
		}
	}
}

func TestGroupsGetTheSameSpeedInAll(t *testing.T) {
	s := inZones("aaaabbbbcccc")
	for i := range s.Nodes {
		s.Nodes[i].Speed = 60 + 60*(i%4/2)
	}
	r := &round.Round{}
	r.Groups, r.ResultReplicas = place.Groups(s.Nodes, 400, round.DefaultGroupBanks, 1222, 120_000)
	totals := make([]int, 2)
	for _, n := range s.Nodes {
		totals[r.GroupsOf(n.Name)[0]] += n.Speed
	}
	if totals[0] != totals[1] {
		t.Errorf("the groups have the speeds %v", totals)
	}
}
