package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

const cadence = 10 * time.Minute

func TestNodesThatMissedAnOpeningDoNotPutTheNextOff(t *testing.T) {
	twoNewDisks := func(x *timed) {
		x.away(wiped, 3*time.Minute, 4*time.Minute, "a")
		x.away(wiped, 5*time.Minute, 6*time.Minute, "b")
	}
	for name, faults := range map[string]func(*timed){
		"two new disks": twoNewDisks,
		"two new disks, and a power cut": func(x *timed) {
			twoNewDisks(x)
			x.away(killed, 7*time.Minute, 8*time.Minute, x.all...)
		},
		"a new disk, and a death": func(x *timed) {
			x.away(wiped, 3*time.Minute, 4*time.Minute, "a")
			pass(time.Minute)
			paused(x, "b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(c *cluster) {
				x := startTimed(c, nil)
				pass(10 * second)
				x.Abandon()
				faults(x)
				if pass(cadence - 3*ageSlack - time.Since(x.opened)); x.State().Newest != 1 {
					t.Fatal("the next round has opened before its cadence")
				}
				if pass(6 * ageSlack); x.State().Newest != 2 {
					t.Error("the next round has not opened at its cadence")
				}
			})
		})
	}
}

// A node takes a round's age only from two others, since one may lie.
func TestANewDiskBesideADeadNodeDoesNotPutTheNextOpeningOff(t *testing.T) {
	if knownbug.Stands(t, "the rest of bug 555", "the next round has not opened") {
		return
	}
	withCluster(t, 3, func(s *policy.Settings) { s.Cadence = cadence }, func(c *cluster) {
		x := startTimed(c, nil)
		pass(10 * second)
		x.Abandon()
		paused(x, "b")
		x.away(wiped, 3*time.Minute, 4*time.Minute, "a")
		if pass(cadence + 3*ageSlack - time.Since(x.opened)); x.State().Newest != 2 {
			x.Error("the next round has not opened at its cadence")
		}
	})
}
