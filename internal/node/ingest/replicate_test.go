package ingest

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// The five digits of each case, in base three, say what becomes of the three writes and the two copies.
func TestAPieceIsAckedOnlyByTwoDisksThatHaveIt(t *testing.T) {
	for i := range 243 {
		var o [5]outcome
		for k, rest := 0, i; k < len(o); k, rest = k+1, rest/3 {
			o[k] = outcomes[rest%3]
		}
		t.Run(fmt.Sprintf("%q", o), func(t *testing.T) {
			withCluster(t, func(x *cluster) {
				x.a.disk.writes, x.b.disk.writes, x.c.disk.writes, x.b.copies, x.c.copies = o[0], o[1], o[2], o[3], o[4]
				var sound []*node
				for _, n := range []*node{x.a, x.b, x.c} {
					if n.disk.writes == succeeds && n.copies == succeeds {
						sound = append(sound, n)
					}
				}
				u := x.upload(0)
				acks, err := u.sendTo(x.a)
				if len(sound) >= 2 {
					u.expectAcks(acks, sound[:2]...)
				} else {
					u.expectAcks(acks)
					x.expectRefusal("without two sound replicas", err, refusal.Unavailable)
				}
				if synctest.Wait(); u.releases.Load() != 1 {
					x.Errorf("the buffer was released %d times", u.releases.Load())
				}
				if len(sound) == 3 && x.c.offered.Load() != 0 {
					x.Error("the standby got a copy that nobody needed")
				}

				// What a failure has left behind is no obstacle, and is not stored twice.
				for _, n := range x.nodes {
					n.disk.writes, n.copies = succeeds, succeeds
				}
				acks = must.Get(u.sendTo(x.a))
				u.expectAcks(acks, x.a, x.b)
				must.Get(u.commitAt(x.a, acks))
				if a, b := x.a.stored.Load(), x.b.stored.Load(); a != 1 || b != 1 {
					x.Errorf("the piece was stored %d and %d times", a, b)
				}
			})
		})
	}
}

// timeUpload returns how long a bank waits for the acks, which must be of a and of one other node.
func (x *cluster) timeUpload(u *upload, other *node) time.Duration {
	x.Helper()
	began := time.Now()
	u.expectAcks(must.Get(u.sendTo(x.a)), x.a, other)
	return time.Since(began)
}

func TestTheStandbyOvertakesALateCopy(t *testing.T) {
	withCluster(t, func(x *cluster) {
		x.b.delay = time.Hour
		u := x.upload(0)
		if took := x.timeUpload(u, x.c); took != time.Second {
			x.Errorf("the first piece took %v", took)
		}
		if x.suspicions.Load() == 0 {
			x.Error("the late node is not suspected")
		}
		if took := x.timeUpload(x.upload(1), x.c); took != 0 {
			x.Errorf("the next piece waited %v for the node that is still late", took)
		}
		if synctest.Wait(); u.releases.Load() != 0 {
			x.Error("the buffer was released while the late copy could still read it")
		}
		time.Sleep(lateCopyGrace)
		if synctest.Wait(); u.releases.Load() != 1 {
			x.Error("the late copy was not given up")
		}
	})
}

// Each copy takes 3 s, whoever gets it. A third one would only make that worse.
func TestThirdCopiesStopOnLinksThatAreAllNarrow(t *testing.T) {
	withCluster(t, func(x *cluster) {
		x.b.delay, x.c.delay = 3*time.Second, 3*time.Second
		for bank := range 100 {
			x.timeUpload(x.upload(bank), x.b)
		}
		if thirds, trials := x.c.offered.Load(), x.suspicions.Load(); thirds > 3 || trials > 3 {
			x.Errorf("100 pieces caused %d third copies and %d suspicions", thirds, trials)
		}
		x.b.copies, x.b.delay = fails, 0
		u := x.upload(0)
		if took := x.timeUpload(u, x.c); took != x.c.delay {
			x.Errorf("with a replica dead, a piece took %v", took)
		}
	})
}

func TestWithThirdCopiesAnyTwoOfTheAcksGetTheReceipt(t *testing.T) {
	for lost := range 3 {
		withCluster(t, func(x *cluster) {
			x.a.Blobs = blobs.New(blobs.Config{Self: x.a.self, View: x.a.View, Disk: &x.a.disk, LargeBytes: 1})
			u := x.upload(0)
			acks := must.Get(u.sendTo(x.a))
			if len(acks) != 3 {
				x.Fatalf("the bank has %d acks", len(acks))
			}
			must.Get(u.commitAt(x.a, slices.Delete(acks, lost, lost+1)))
		})
	}
}

func TestPiecesArePushedToTheThirdReplicaInASmallRoundAndWhileFewBanksSend(t *testing.T) {
	for pushBytes, want := range map[int64][]int{1 << 40: {3, 3, 3, 3, 3, 3, 3}, 1: {3, 3, 3, 2, 2, 3, 2}} {
		withCluster(t, func(x *cluster) {
			x.a.PushBytes = pushBytes
			var acks []int
			for i, bank := range []int{0, 1, 2, 3, 0, 4, 3} {
				if i == 5 { // Bank 3 has left pieces to a sum, so its others would be pushed in vain.
					time.Sleep(busyWithin)
				}
				acks = append(acks, len(must.Get(x.upload(bank).sendTo(x.a))))
			}
			if !slices.Equal(acks, want) {
				x.Errorf("with rounds of up to %d bytes counted as small, the acks are %v, want %v", pushBytes, acks, want)
			}
		})
	}
}

func TestASmallRoundIsLeftToSumsIfItsLinksAreTooNarrowForItsDeadline(t *testing.T) {
	// The deadline is an hour, and one copy has been timed. The round's own are too small to show a rate.
	for roundTakes, want := range map[time.Duration]int{50 * time.Minute: 3, 70 * time.Minute: 2} {
		withCluster(t, func(x *cluster) {
			x.a.PushBytes = 1 << 40
			r := x.state().Rounds[1]
			const copyBytes = 256 << 10
			_, transfer := x.a.Pace.Begin(x.Context(), x.b.self, copyBytes, minLate)
			time.Sleep(roundTakes / time.Duration(int64(r.Banks)*r.Params.WholeUpdateBytes()) * copyBytes)
			transfer.End(nil)
			var acks int
			for bank := range busyBanks {
				acks = len(must.Get(x.upload(bank).sendTo(x.a)))
			}
			if acks != want {
				x.Errorf("on links that need %s for the round, a piece has %d acks, want %d", roundTakes, acks, want)
			}
		})
	}
}

func TestOnlyThreeAcksSaveAnEntryAtItsCommit(t *testing.T) {
	withCluster(t, func(x *cluster) {
		x.a.PushBytes = 1 << 40
		for bank, kept := range []int{3, 2} {
			u := x.upload(bank)
			must.Get(u.commitAt(x.a, must.Get(u.sendTo(x.a))[:kept]))
			if entry := x.state().ReceiptsInView(1)[bank]; entry.NeedsMark != (kept == 2) {
				x.Errorf("promise 11: with %d acks, the entry needs a mark: %t", kept, entry.NeedsMark)
			}
		}
	})
}
