package simulation

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// Two disks will do only while the third node is down, so three nodes go at the pace of their slowest disk.
func TestThreeNodesKeepTheirPaceBesideAVerySlowDisk(t *testing.T) {
	if knownbug.Stands(t, "bug 587", "no progress: round") {
		return
	}
	s := calm(1)
	s.Nodes, s.Workers, s.UsedRounds, s.StormRounds, s.Mischief, s.Pings = 3, 1, 0, 1, 0, false
	s.Settings.Manual, s.Settings.AlwaysCut, s.Settings.Key.Residue.Ciphertexts = false, true, 7
	s.Latency, s.Handicap = 2*time.Millisecond, &Fault{"slow disk", slowDisk}
	if o := play(t, s, nil); o.Violation != "" {
		t.Fatal(o.Violation)
	}
}
