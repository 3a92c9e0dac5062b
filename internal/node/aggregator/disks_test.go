package aggregator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func firstBanks(count int) (banks []int) {
	for i := range count {
		banks = append(banks, i)
	}
	return banks
}

// The disks have room for the pieces of most of the 40 banks, and the quorum is 20. It is right that the
// last banks are refused. But those that got receipts must get their round.
func TestRoundWithAQuorumPublishesAfterItsPiecesHaveFilledTheDisks(t *testing.T) {
	shape := clusterShape{nodes: 3, banks: 40, quorum: 20, diskBytes: 30 * updateBytes, before: asBusy}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		receipts := 0
		for bank := range 40 {
			if x.submit(1, bank) == nil {
				receipts++
			}
		}
		x.Logf("%d banks have receipts", receipts)
		if receipts < 20 || receipts == 40 {
			x.Fatal("the disks have the wrong size for this test")
		}
		x.mustRead(1)
	})
}

// A node that is full must add up pieces that only the others took, and banks that send at once all find room
// before any of them has used it. Neither may cost the room for the sums.
func TestRoundsGoOnAfterPiecesHaveFilledUnequalDisksOrAllCameAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		updates  [3]int64
		oneByOne int
	}{"unequal": {[3]int64{10, 26, 26}, 40}, "at once": {[3]int64{24, 24, 24}, 16}} {
		t.Run(name, func(t *testing.T) {
			withWholeNodes(t, clusterShape{nodes: 3, banks: 40, quorum: 12, before: func(x *wholeNodes) {
				for i, updates := range c.updates {
					x.disks[nodeName(i)].capacity = updates * updateBytes
					x.disks[nodeName(i)].writeTime = time.Millisecond
				}
			}}, func(x *wholeNodes) {
				x.mustSubmit(1, firstBanks(12)...)
				var wg sync.WaitGroup
				for bank := 12; bank < 40; bank++ {
					wg.Go(func() { x.within(3*time.Second, func() bool { return x.submit(1, bank) == nil }) })
					if bank < c.oneByOne {
						wg.Wait()
					}
				}
				wg.Wait()
				x.mustRead(1)
				x.mustSubmit(2, firstBanks(12)...)
				x.mustRead(2)
			})
		})
	}
}

// A slow node becomes the standby, and the round lists it as replaced. Then another node dies, so that the round cannot
// retire. The disks have no room for two rounds' pieces.
func TestANodeThatWasSlowDeletesThePiecesOfARoundThatCannotRetire(t *testing.T) {
	const banks = 30
	shape := clusterShape{nodes: 3, banks: banks, quorum: banks, diskBytes: (banks + 12) * updateBytes}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.mustSubmit(1, firstBanks(banks-1)...)
		slow, _ := x.state().Node("node-1")
		must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
			return s.MarkSlow(slow.Name, slow.Incarnation, true), nil
		}))
		if !x.within(mendingTime, func() bool { return slices.Contains(x.state().Rounds[1].Former, slow.Name) }) {
			x.Fatal("the slow node keeps its place")
		}
		x.stop("node-3")
		x.mustSubmit(1, banks-1)
		x.mustRead(1)
		x.mustSubmit(2, firstBanks(banks)...)
		x.mustRead(2)
		// Its disk alone is still enough for both rounds.
		x.wipe("node-2", "node-3")
		x.start("node-2", "node-3")
		x.mustRead(1)
		x.mustRead(2)
	})
}

// The disks have what package sizing plans: two rounds' pieces, and twelve rounds' results.
// The control shows that this is enough while all three nodes are up.
func TestRoundsGoOnWithOneOfThreeNodesDownOnDisksOfThePlannedSize(t *testing.T) {
	const banks, results = 100, updateBytes * 3 / 2
	const planned = 2*banks*updateBytes*2/3 + policy.DefaultRetainRounds*results
	for name, down := range map[string][]round.NodeName{"control": nil, "one down": {"node-3"}} {
		t.Run(name, func(t *testing.T) {
			withWholeNodes(t, clusterShape{nodes: 3, banks: banks, quorum: 80, diskBytes: planned}, func(x *wholeNodes) {
				x.stop(down...)
				last := round.Number(4)
				if down != nil {
					last = policy.DefaultRetainRounds + 3
				}
				for n := round.Number(1); n <= last; n++ {
					x.mustSubmit(n, firstBanks(80)...)
					x.mustRead(n)
				}
			})
		})
	}
}

// The third node dies between a round's retirement and the others' question about it, or it never answers that.
func TestAnUnconfirmedRetirementDoesNotFillDisksOfThePlannedSize(t *testing.T) {
	const banks, results = 30, updateBytes * 3 / 2
	const planned = 2*banks*updateBytes*2/3 + policy.DefaultRetainRounds*results
	for name, down := range map[string][]round.NodeName{"mute": nil, "dead": {"node-3"}} {
		t.Run(name, func(t *testing.T) {
			withWholeNodes(t, clusterShape{nodes: 3, banks: banks, quorum: 24, diskBytes: planned}, func(x *wholeNodes) {
				x.isThirdMute.Store(true)
				for n := round.Number(1); n <= policy.DefaultRetainRounds; n++ {
					x.mustSubmit(n, firstBanks(24)...)
					x.mustRead(n)
					x.within(time.Minute, func() bool { return x.state().Rounds[1].Phase == round.Retired })
					x.stop(down...)
				}
			})
		})
	}
}

// Promise 11. The standby has a sound copy of a sum that two nodes signed while they were in good standing.
func TestUpdatesOnThreeDisksSurviveTheRevocationOfTwoLostNodes(t *testing.T) {
	for name, isRevoked := range map[string]bool{"control": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			withWholeNodes(t, clusterShape{nodes: 5, banks: 4, quorum: 4, diskBytes: ampleDisk}, func(x *wholeNodes) {
				x.mustSubmit(1, 0, 1, 2)
				time.Sleep(10 * time.Second)
				lost := x.state().Rounds[1].Groups[0][0].Active()
				x.wipe(lost...)
				for _, name := range lost {
					if revocation := round.RevocationOfNode(name); isRevoked {
						x.order(policy.Instruction{Revoke: &revocation})
					}
				}
				x.mustSubmit(1, 3)
				x.mustRead(1)
			})
		})
	}
}

// Every node restarts with its renewed certificate, and two have lost their disks. The certificates
// that signed the partial sums have run out meanwhile, during a round that is waiting for its quorum.
func TestUpdatesOnThreeDisksSurviveTheExpiryOfTheCertificatesThatSignedThem(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"control": 24 * time.Hour, "expired": time.Minute} {
		t.Run(name, func(t *testing.T) {
			shape := clusterShape{nodes: 3, banks: 4, quorum: 4, diskBytes: ampleDisk, before: func(x *wholeNodes) {
				for _, name := range x.all() {
					x.signers[name] = x.kits.Issue(identity.Subject{
						Role: identity.Node, Name: string(name), NotAfter: time.Now().Add(lifetime),
					})
				}
			}}
			withWholeNodes(t, shape, func(x *wholeNodes) {
				x.mustSubmit(1, 0, 1, 2)
				time.Sleep(10 * time.Second)
				// Two disks are lost and mended. The nodes copy the partial sums, and never get the pieces back.
				x.wipe("node-1", "node-2")
				x.start("node-1", "node-2")
				x.mustSettle()
				// All three now have the sums. They stop, the certificates are renewed, and they start again.
				x.stop(x.all()...)
				time.Sleep(2 * time.Minute)
				for _, name := range x.all() {
					x.signers[name] = x.kits.Node(name)
				}
				x.start(x.all()...)
				x.mustSubmit(1, 3)
				x.mustRead(1)
			})
		})
	}
}

// Two disks are lost just as every certificate runs out, so no signature of the third disk's sum counts any more.
func TestUpdatesOnThreeDisksSurviveTwoLostDisksAndAnExpiryAtOnce(t *testing.T) {
	shape := clusterShape{nodes: 3, banks: 4, quorum: 4, diskBytes: ampleDisk, before: expireInAMinute}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1, 2)
		time.Sleep(10 * time.Second)
		x.wipe(x.state().Rounds[1].Groups[0][0].Active()...)
		x.renewAndStart(x.all()...)
		x.mustSubmit(1, 3)
		x.mustRead(1)
	})
}

// With a node down, a sum has only two signers. Each takes it up from its own disk, though its pieces have rotted.
func TestTwoSignersTakeUpTheirOwnSumAfterAnExpiry(t *testing.T) {
	shape := clusterShape{nodes: 3, banks: 4, quorum: 4, diskBytes: ampleDisk, before: expireInAMinute}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.stop("node-3")
		x.mustSubmit(1, 0, 1, 2)
		time.Sleep(20 * time.Second)
		x.disks["node-1"].rot("pieces")
		x.disks["node-2"].rot("pieces")
		x.renewAndStart("node-1", "node-2")
		x.mustSubmit(1, 3)
		x.mustRead(1)
	})
}

func expireInAMinute(x *wholeNodes) {
	for _, name := range x.all() {
		x.signers[name] = x.kits.Issue(identity.Subject{
			Role: identity.Node, Name: string(name), NotAfter: time.Now().Add(time.Minute),
		})
	}
}

func (x *wholeNodes) renewAndStart(names ...round.NodeName) {
	x.stop(x.all()...)
	time.Sleep(2 * time.Minute)
	for _, name := range names {
		x.signers[name] = x.kits.Node(name)
	}
	x.start(names...)
}

// The nodes still have the other group's signatures of that round, and send those when they are asked.
func TestTheLostSignaturesOfOneGroupAreNamedAndHoldNothingUp(t *testing.T) {
	shape := clusterShape{nodes: 6, banks: 4, quorum: 4, groupBanks: 2, diskBytes: ampleDisk}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1, 2, 3)
		x.mustRead(1)
		x.mustSettle()
		time.Sleep(time.Minute)
		keeper := x.state().Rounds[1].Groups[1][0][0]
		x.stop(x.all()...)
		for _, disk := range x.disks {
			disk.rot("consents-1")
		}
		x.start(x.all()...)
		files, want := must.Get(x.node(keeper)).Blobs, []round.Loss{{First: 1, Last: 1, Files: round.LostConsents}}
		isSettled := func() bool { return slices.Equal(files.Losses(), want) && files.Unfinished(x.state()) == 0 }
		if !x.within(time.Minute, isSettled) {
			x.Errorf("%s names the losses %v, and waits for %d files", keeper, files.Losses(), files.Unfinished(x.state()))
		}
	})
}

// A drain may go on without a file only if the nodes have no sound copy. A read that fails does not show that.
func TestAFileIsNotLostWhileADiskFailsToReadIt(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1)
		x.mustRead(1)
		x.mustSettle()
		time.Sleep(time.Minute)
		x.disks["node-3"].failWith(func(write bool, name string) error {
			if !write && strings.Contains(name, "manifests") {
				return errors.New("input/output error")
			}
			return nil
		})
		x.disks["node-1"].rot("manifests")
		x.disks["node-2"].rot("manifests")
		x.stop(x.all()...) // so that none has it in memory
		x.start(x.all()...)
		isLost := func() bool { return must.Get(x.node("node-1")).Blobs.Losses() != nil }
		if x.within(time.Minute, isLost) {
			x.Fatal("the manifest counts as lost, though node-3 has a sound copy")
		}
		x.disks["node-3"].rot("manifests")
		x.disks["node-3"].failWith(nil)
		if !x.within(time.Minute, isLost) {
			x.Fatal("every copy of the manifest has rotted, and it does not count as lost")
		}
	})
}

// Promise 11. The one disk that is left has no pieces of the first updates, only a sum. It has added one
// more update to that with a second node, which is then lost and revoked before the third has signed.
func TestASumOnThreeDisksIsKeptUntilALaterOneHasThreeSigners(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 5, banks: 5, quorum: 5, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1, 2)
		time.Sleep(10 * time.Second)
		replicas := x.state().Rounds[1].Groups[0][0]
		x.wipe(replicas[0])
		x.start(replicas[0])
		x.mustSettle()
		x.wipe(replicas.Standby())
		x.mustSubmit(1, 3)
		time.Sleep(10 * time.Second)
		x.wipe(replicas[1])
		for _, name := range replicas[1:] {
			x.order(policy.Instruction{Revoke: new(round.RevocationOfNode(name))})
		}
		x.mustSubmit(1, 4)
		x.mustRead(1)
	})
}

// Two nodes have called a result lost while the third was down. It comes back with the last copy.
func TestTheLastCopyMayNotGoJustBecauseItWasOnceThoughtLost(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.mustSubmit(1, 0, 1)
		x.mustRead(1)
		time.Sleep(time.Minute)
		x.stop(x.all()...)
		x.disks["node-1"].rot("results")
		x.disks["node-2"].rot("results")
		x.start("node-1", "node-2")
		if !x.within(mendingTime, func() bool {
			return must.Get(x.node("node-1")).Blobs.Losses() != nil && x.isSettled()
		}) {
			x.Fatalf("no result counts as lost\n%s", x.describe())
		}
		x.sendTime.Store(int64(timing.Transfer / 2))
		x.start("node-3")
		if !x.within(mendingTime, func() bool {
			status, err := must.Get(x.node("node-1")).Status.Status(x.Context())
			return err == nil && status.Disks != nil && status.Disks.Complete
		}) {
			x.Fatalf("it is never safe to take a disk away\n%s", x.describe())
		}
		x.wipe("node-3")
		x.sendTime.Store(0)
		time.Sleep(time.Minute)
		x.mustRead(1)
	})
}

// Any node can write that a round has retired. The standby has the whole sum, and not yet the result.
func TestAForgedRetirementTakesNoUpdateOffADisk(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.disks["node-3"].failWith(func(write bool, name string) error {
			if write && strings.Contains(name, "results") {
				return errors.New("input/output error")
			}
			return nil
		})
		x.mustSubmit(1, 0, 1)
		x.mustRead(1)
		time.Sleep(time.Minute)
		x.state()
		must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
			forged, head := *s.Rounds[1], s.Head
			forged.Phase = round.Retired
			return &rules.Change{Head: &head, Rounds: []*round.Round{&forged}, Retire: []round.Number{1}}, nil
		}))
		time.Sleep(time.Minute)
		x.wipe("node-1", "node-2")
		x.stop("node-3") // so that it has nothing in memory
		x.disks["node-3"].failWith(nil)
		x.start(x.all()...)
		x.mustRead(1)
	})
}

// The forger also takes the third replica off the record for a while, so that it has no result to wait for.
func TestAForgedRetirementThatRenamesAReplicaTakesNoUpdateOffItsDisk(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 3, banks: 2, quorum: 2, diskBytes: ampleDisk}, func(x *wholeNodes) {
		x.disks["node-3"].failWith(func(write bool, name string) error {
			if write && strings.Contains(name, "results") {
				return errors.New("input/output error")
			}
			return nil
		})
		x.mustSubmit(1, 0, 1)
		x.mustRead(1)
		time.Sleep(time.Minute)
		replicas := x.state().Rounds[1].ResultReplicas
		without := slices.Repeat([]round.ReplicaSet{{"node-1", "node-2", "node-4"}}, len(replicas))
		for _, named := range [][]round.ReplicaSet{without, replicas} {
			must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
				forged, head := *s.Rounds[1], s.Head
				forged.Phase, forged.ResultReplicas = round.Retired, named
				return &rules.Change{Head: &head, Rounds: []*round.Round{&forged}, Retire: []round.Number{1}}, nil
			}))
			time.Sleep(time.Minute)
		}
		x.wipe("node-1", "node-2")
		x.stop("node-3")
		x.disks["node-3"].failWith(nil)
		x.start(x.all()...)
		x.mustRead(1)
	})
}

// One replica cannot store its results. With several groups, no disk has a partial sum that equals one.
func TestNothingIsDeletedUntilThreeNodesSayThatTheyHoldTheResult(t *testing.T) {
	shape := clusterShape{nodes: 6, banks: 4, quorum: 4, groupBanks: 2, diskBytes: ampleDisk}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		slow := x.state().Rounds[1].ResultReplicas[0].Standby()
		x.disks[slow].failWith(func(write bool, name string) error {
			if write && strings.Contains(name, "results") {
				return errors.New("input/output error")
			}
			return nil
		})
		x.mustSubmit(1, 0, 1, 2, 3)
		x.forgeReport(slow)
		x.mustRead(1)
		forge := func(change *rules.Change) {
			x.state()
			must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
				change.Head = new(s.Head)
				return change, nil
			}))
		}
		// Each answer is a node's to a bank, and each file a sum that a node has kept.
		expect := func(isKept bool, when string) {
			for _, name := range x.all() {
				info, err := must.Get(x.node(name)).Download.Round(x.Context(), 1, bankName(0))
				if isInDoubt := err == nil && info.InDoubt || err != nil && refusal.From(err).InDoubt; isInDoubt != isKept {
					x.Errorf("promise 4: %s, %s tells a bank that the round is in doubt: %t (%v)", when, name, isInDoubt, err)
				}
				if isKept && must.Get(x.node(name)).Download.RoundsOver(x.state(), bankName(0)) != nil {
					x.Errorf("promise 4: %s, the mail of %s calls the round over", when, name)
				}
				if sums, _ := x.disks[name].List("rounds/1/partials"); name != slow && (len(sums) > 0) != isKept {
					x.Errorf("promise 4: %s, %s has the sums of shards %v", when, name, sums)
				}
			}
		}
		retired := *x.state().Rounds[1]
		retired.Phase = round.Retired
		renamed := retired
		renamed.ResultReplicas = slices.Clone(retired.ResultReplicas)
		renamed.ResultReplicas[0][2] = renamed.ResultReplicas[0][0]
		for _, r := range []*round.Round{&retired, &renamed} {
			forge(&rules.Change{Rounds: []*round.Round{r}, Retire: []round.Number{1}})
			time.Sleep(3 * time.Second) // too short for the slow node to be replaced
			expect(true, "after a forged retirement")
		}
		forge(&rules.Change{Drop: []round.Number{1}})
		time.Sleep(time.Minute)
		expect(true, "after a forged expiry")
		x.disks[slow].failWith(nil)
		forge(&rules.Change{Rounds: []*round.Round{&retired}})
		time.Sleep(2 * time.Minute)
		expect(false, "once there are three copies")
	})
}

// Every copy of the results is then lost, all nodes restart, and the forger names a false sum for each group.
func TestAResultIsAddedUpAgainFromItsGroupsAfterAForgedRetirement(t *testing.T) {
	shape := clusterShape{nodes: 6, banks: 4, quorum: 4, groupBanks: 2, diskBytes: ampleDisk}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		slow := x.state().Rounds[1].ResultReplicas[0].Standby()
		x.disks[slow].failWith(func(write bool, name string) error {
			if write && strings.Contains(name, "results") {
				return errors.New("input/output error")
			}
			return nil
		})
		x.mustSubmit(1, 0, 1, 2, 3)
		x.forgeReport(slow)
		x.mustRead(1)
		time.Sleep(time.Second)
		for group := range 3 {
			lie := []record.PartialSum{{Receipts: 1, Hash: round.Hash{1}}}
			must.Do(must.Get(x.node("node-6")).Blobs.NoteFinalSums(round.GroupID{Round: 1, Group: group}, lie))
		}
		x.forgeRetirement(1)
		time.Sleep(3 * time.Second)
		x.stop(x.all()...)
		x.disks[slow].failWith(nil)
		for _, name := range x.all() {
			must.Do(x.disks[name].Remove("rounds/1/results"))
		}
		x.start(x.all()...)
		x.mustRead(1)
	})
}

// forgeReport says that a node has its results of round 1, so that the round publishes on two disks.
func (x *wholeNodes) forgeReport(name round.NodeName) {
	x.within(mendingTime, func() bool { s := x.state(); return s.Stage(s.Rounds[1]) == rules.AwaitingPublication })
	must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
		node, _ := s.Node(name)
		report := rules.Report{Round: 1, Node: name, Incarnation: node.Incarnation, Results: map[int]round.Result{}}
		for _, shard := range s.Rounds[1].ShardsOf(name) {
			report.Results[shard], _ = s.Agreement(s.Rounds[1], shard)
		}
		return s.Report(report), nil
	}))
}

func (x *wholeNodes) forgeRetirement(n round.Number) {
	x.state()
	must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
		forged := *s.Rounds[n]
		forged.Phase = round.Retired
		return &rules.Change{Head: new(s.Head), Rounds: []*round.Round{&forged}, Retire: []round.Number{n}}, nil
	}))
}

// submitTogether gets the first banks into one checkpoint of round 1, once the nodes that are down have been replaced.
func (x *wholeNodes) submitTogether(banks int) {
	time.Sleep(30 * time.Second)
	x.commitAt = time.Now().Add(5 * time.Second)
	x.inTurn(banks, 0, func(i int) { x.mustSubmit(1, i) })
}

// Only two nodes have signed the sum, and both are then lost and revoked, so it no longer counts. Whatever the
// third disk has of the sum or of its pieces is enough. The quorum shows that the round has all four banks.
func TestASumWhoseOnlyTwoSignersAreRevokedIsMadeAgain(t *testing.T) {
	for name, left := range map[string]string{
		"from a copy that is not signed yet": "partials", "from the pieces": "pieces", "by the banks": "nothing",
	} {
		t.Run(name, func(t *testing.T) {
			withWholeNodes(t, clusterShape{nodes: 5, banks: 4, quorum: 4, diskBytes: ampleDisk}, func(x *wholeNodes) {
				signers, others := x.all()[:2], x.all()[2:]
				x.stop(others...)
				x.submitTogether(3)
				time.Sleep(time.Minute)
				x.stop(signers...)
				s := x.state()
				for shard, replicas := range s.Rounds[1].Groups[0] {
					id := round.GroupShard{GroupID: round.GroupID{Round: 1}, Shard: shard}
					if sums := s.AgreedSums(id, 3); len(sums) != 1 || s.IsLasting(id, sums[0]) {
						x.Fatalf("shard %d should have one sum with two signers, and has %v", shard, sums)
					}
					third := slices.Max(replicas[:])
					for file, data := range x.disks[signers[0]].files {
						if strings.Contains(file, left) {
							must.Do(x.disks[third].Put(file, data))
						}
					}
				}
				x.wipe(signers...)
				for _, name := range signers {
					x.order(policy.Instruction{Revoke: new(round.RevocationOfNode(name))})
				}
				x.start(others...)
				x.mustSubmit(1, 3)
				if left == "nothing" {
					if time.Sleep(time.Minute); x.read(1) == nil {
						x.Fatal("the round has published, though no disk should have its first updates")
					}
					x.within(mendingTime, func() bool {
						_ = errors.Join(x.submit(1, 0), x.submit(1, 1), x.submit(1, 2)) // They are duplicates.
						return x.read(1) == nil
					})
				}
				x.mustRead(1)
			})
		})
	}
}

// The one disk that is left is a signer's, and its pieces have rotted. The others cannot tell its sum from
// one that a liar has signed with a stolen key too. So the round waits for the banks, and loses none of them.
func TestASumWithOneSignerLeftAndNoPiecesWaitsForItsBanks(t *testing.T) {
	withWholeNodes(t, clusterShape{nodes: 5, banks: 4, quorum: 4, diskBytes: ampleDisk}, func(x *wholeNodes) {
		left, lost, others := x.all()[0], x.all()[1], x.all()[2:]
		x.stop(others...)
		x.submitTogether(3)
		time.Sleep(time.Minute)
		x.disks[left].rot("pieces")
		x.wipe(lost)
		x.order(policy.Instruction{Revoke: new(round.RevocationOfNode(lost))})
		x.start(others...)
		x.mustSubmit(1, 3)
		if time.Sleep(time.Minute); x.read(1) == nil {
			x.Fatal("the round has published on the word of one node in good standing")
		}
		x.within(mendingTime, func() bool {
			_ = errors.Join(x.submit(1, 0), x.submit(1, 1), x.submit(1, 2)) // They are duplicates.
			return x.read(1) == nil
		})
		x.mustRead(1)
	})
}

// Whenever the third node dies, and although another restarts, a published round's pieces leave the two that are left.
// Either of their disks is then enough for every round.
func TestPiecesGoAndOneDiskIsEnoughWheneverTheThirdNodeDies(t *testing.T) {
	const banks, write = 4, 300 * time.Millisecond
	slow := func(x *wholeNodes) {
		for _, disk := range x.disks {
			disk.writeTime = write
		}
	}
	for moment := range 8 {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			t.Parallel()
			shape := clusterShape{nodes: 3, banks: banks, quorum: banks, diskBytes: ampleDisk, before: slow}
			withWholeNodes(t, shape, func(x *wholeNodes) {
				last, restarted, dead := nodeName(0), nodeName(1), nodeName(2)
				x.isThirdMute.Store(true) // so that no retirement is confirmed
				x.mustSubmit(1, firstBanks(banks)...)
				time.Sleep(time.Duration(moment) * write / 2)
				x.stop(dead)
				if moment%2 == 1 {
					x.stop(restarted)
					x.start(restarted)
				}
				x.mustRead(1)
				x.mustSubmit(2, firstBanks(banks)...)
				x.mustRead(2)
				for _, name := range []round.NodeName{restarted, last} {
					for _, folder := range []string{"rounds/1/pieces", "rounds/2/pieces"} {
						if !x.within(mendingTime, func() bool { return len(must.Get(x.disks[name].List(folder))) == 0 }) {
							x.Errorf("%s keeps %s", name, folder)
						}
					}
				}
				x.wipe(dead, restarted)
				x.start(dead, restarted)
				x.mustRead(1)
				x.mustRead(2)
			})
		})
	}
}
