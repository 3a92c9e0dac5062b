package simulation

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// keepsPace reports whether three nodes publish twenty rounds in the minute for which one of them has a fault.
func keepsPace(t *testing.T, strike func(*world, *machine, dice, time.Duration)) (keeps bool) {
	const rounds = 20
	s := calm(1)
	s.Nodes, s.Workers, s.UsedRounds, s.Mischief, s.Weights, s.Pings = 3, 1, 0, 0, []uint64{1, 1}, false
	s.Latency, s.FaultGap, s.StormRounds, s.StormLength = 2*time.Millisecond, time.Millisecond, rounds, time.Minute
	s.Settings.Manual, s.Settings.Quorum, s.Settings.Cadence, s.Settings.GroupBanks = false, 2, 0, 0
	s.Settings.Deadline, s.Settings.ReplaceAfter, s.Settings.AlwaysCut = time.Second, 3*time.Second, true
	s.Faults = onlyFault("one of three", func(w *world, d dice) {
		strike(w, w.machines[0], d, time.Minute)
		keeps = w.await(time.Minute, func() bool { return w.oracle.state.Latest >= rounds })
	})
	if o := play(t, s, nil); o.Violation != "" {
		t.Fatal(o.Violation)
	}
	return keeps
}

func TestThreeNodesKeepTheirPaceBesideADeadOne(t *testing.T) {
	if !keepsPace(t, (*world).losePower) {
		t.Error("the rounds wait for the dead node")
	}
}

// Two disks will do only while the third node is down, so three nodes go at the pace of their slowest disk.
func TestThreeNodesKeepTheirPaceBesideAVerySlowDisk(t *testing.T) {
	if knownbug.Stands(t, "bug 587", "the rounds wait for the slow disk") {
		return
	}
	if !keepsPace(t, slowDisk) {
		t.Error("the rounds wait for the slow disk")
	}
}
