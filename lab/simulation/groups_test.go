package simulation

import (
	"slices"
	"testing"
	"time"
)

// calm is a scenario in which nothing goes wrong, and every bank is waited for.
func calm(seed uint64) Scenario {
	s := NewScenario(seed)
	s.Faults, s.Handicap, s.MishapRate, s.Reckless, s.DoubleLoss = nil, nil, 0, false, false
	s.Settings.Quorum = len(s.Weights)
	return s
}

// withGroups gives a scenario so many groups, and a spare node.
func withGroups(s Scenario, groups int) Scenario {
	s.Nodes, s.Settings.GroupBanks, s.Weights = 3*groups+1, 1, slices.Repeat([]uint64{1}, 3*groups)
	s.Settings.Quorum = len(s.Weights)
	return s
}

func doubleLoss(seed uint64) Scenario {
	s := withGroups(calm(seed), 1+int(seed%3))
	s.aimAtSlack()
	s.EarlyLoss = false
	return s
}

// playAll wants some seeds to pass, and between them to reach some events.
func playAll(t *testing.T, scenario func(seed uint64) Scenario, events ...string) {
	playSeeds(t, 12, scenario, events...)
}

func playSeeds(t *testing.T, seeds uint64, scenario func(seed uint64) Scenario, events ...string) {
	playUntil(t, seeds, seeds, scenario, events...)
}

// playUntil plays at least so many seeds, and goes on up to the most while an event has not been reached.
func playUntil(t *testing.T, least, most uint64, scenario func(seed uint64) Scenario, events ...string) {
	counts := map[string]int{}
	isMissing := func(event string) bool { return counts[event] == 0 }
	for seed := uint64(0); seed < least || seed < most && slices.ContainsFunc(events, isMissing); seed++ {
		o := play(t, scenario(seed), nil)
		if o.Violation != "" {
			t.Errorf("seed %d: %s", seed, o.Violation)
		}
		for _, event := range events {
			counts[event] += o.Counts[event]
		}
	}
	for _, event := range events {
		if counts[event] == 0 {
			t.Errorf("no seed reached %q", event)
		}
	}
	t.Log(counts)
}

func TestUpdateSurvivesAnyTwoDisksTenSecondsAfterItsReceipt(t *testing.T) {
	playAll(t, doubleLoss, "slack checked", "fault: two disks", "further checkpoint", "round with 3 groups")
}

func TestWaitingBankMendsWhatTwoDisksTookSooner(t *testing.T) {
	playAll(t, func(seed uint64) Scenario {
		s := doubleLoss(seed)
		s.EarlyLoss, s.StaysAway = true, false
		return s
	}, "asked to resend")
}

// With many banks in a group, the third copies are sums, and a strike voids some.
func TestAPendingEntryThatTwoDisksTookIsStruckOut(t *testing.T) {
	playSeeds(t, *seeds/2, func(seed uint64) Scenario {
		s := doubleLoss(seed)
		s.EarlyLoss, s.StaysAway = true, true
		if seed%2 == 1 {
			s.Weights = slices.Repeat([]uint64{1}, 3*len(s.Weights))
		}
		s.Settings.Quorum = max(len(s.Weights)-int(seed%4), 1)
		s.Settings.Deadline = []time.Duration{time.Second, s.Settings.Deadline}[seed%5%2]
		return s
	}, "entry struck", "round closing", "round published")
}

func TestGroupsChangeAndReplicasAreReplacedTwice(t *testing.T) {
	playAll(t, func(seed uint64) Scenario {
		s := withGroups(calm(seed), 2+int(seed%2))
		s.Faults, s.FaultGap, s.StormRounds, s.Mischief = GroupFaults, 2*time.Second, 4, 0.5
		s.Settings.ReplaceAfter = time.Second
		return s
	}, "number of groups changed", "replaced twice", "standby made a sum",
		"stray pieces refused", "fault: forged partial sum")
}

func TestSharesMoveAmidEveryOtherFault(t *testing.T) {
	playSeeds(t, *seeds/3, func(seed uint64) Scenario {
		s := NewScenario(seed)
		s.Faults = append(slices.Repeat([]Fault{{"new speeds", (*world).changeSpeeds}}, len(s.Faults)+1), s.Faults...)
		return s
	}, "shards moved by speed", "round published")
}
