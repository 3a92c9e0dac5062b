package client_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// spoilAndLose lets the first bank fetch round 1. Then the record is forged, and every disk loses the round.
func spoilAndLose(w *world, spoil func(*round.Round)) {
	publishUnfetched(w)
	must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
	time.Sleep(time.Minute)
	w.forgeRound(1, spoil)
	w.stop(nodeName(0), nodeName(1))
	for i := range 3 {
		must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "rounds")))
		must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "manifests")))
		w.start(nodeName(i))
	}
}

func askForFullManifest(w *world) error {
	ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
	defer cancel()
	_, err := w.operator.Manifest(ctx, 1, record.Full, 0)
	return err
}

func spoilAll(r *round.Round) {
	r.Phase, r.KeySums, r.Vouchers, r.Salt = round.Retired, nil, nil, round.Hash{}
	r.Manifest, r.List, r.Details, r.PreviousManifest = round.Hash{1}, round.Hash{2}, round.Hash{3}, round.Hash{4}
	r.Results = make([]round.Result, r.Shards())
	r.BanksIn, r.TotalWeight, r.Quorum, r.LowBits, r.ClosedAt = 1, 1, 1, 0, r.ClosedAt.Add(time.Hour)
	r.Key.ID[0] ^= 1
}

// Bug 15. The banks would otherwise have all the ciphertext, and one of them the manifest, to no purpose.
func TestBanksMendASpoiltRoundFromTheManifestThatOneHasFetched(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		holders int
		spoil   func(*round.Round)
	}{
		"the salt":                     {0, func(r *round.Round) { r.Phase, r.Salt = round.Retired, round.Hash{} }},
		"the salt, with no retirement": {0, func(r *round.Round) { r.Salt = round.Hash{} }},
		"everything":                   {0, spoilAll},
		"everything, with key holders": {4, spoilAll},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, c.holders), func(w *world) {
				spoilAndLose(w, c.spoil)
				if fetchInTurn(w); w.Failed() {
					return
				}
				w.expect(1, 0, 1, 2, 3)
				if err := askForFullManifest(w); err == nil || refusal.Is(err, refusal.VerificationFailed) {
					w.Errorf("the salt is lost, and asking for the full manifest returns %v", err)
				}
				// No disk has the manifest, so the bank must keep what could mend the round again.
				if kept, _ := os.ReadDir(w.stateOf(0, "outbox")); len(kept) == 0 {
					w.Error("promise 4: the bank has deleted its ciphertext")
				}
				w.forgeRound(1, spoilAll)
				w.expect(1, 0, 1, 2, 3)
				w.play(2, 0, 1, 2) // its deadline has passed, so it closes at its quorum
			})
		})
	}
}

// Bug 15. Nodes took a missing record for a round that they had let go.
func TestBanksFetchARoundWhoseRecordAForgerHasDeleted(t *testing.T) {
	t.Parallel()
	t.Run("after a fetch", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			publishUnfetched(w)
			must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
			must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
				head := s.Head
				return &rules.Change{Head: &head, Drop: []round.Number{1}}, nil
			}))
			time.Sleep(time.Minute)
			_, _ = w.bank(0).Fetch(w.Context(), 1, wait) // so that it can show its manifest
			ctx, cancel := context.WithTimeout(w.Context(), 2*wait)
			defer cancel()
			if _, err := w.bank(1).Fetch(ctx, 1, wait); err != nil && !refusal.Is(err, refusal.Unavailable) {
				w.Fatalf("promise 4: banks are told that the latest round has expired, and no disk is lost: %v", err)
			}
			w.expect(1, 0, 1, 2, 3)
		})
	})
}

func (w *world) deleteRecords(forge func(*round.Head), numbers ...round.Number) {
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
		head := s.Head
		forge(&head)
		return &rules.Change{Head: &head, Retire: numbers, Drop: numbers}, nil
	}))
	time.Sleep(time.Minute)
}

// Bug 15. No bank has fetched either round. With seven nodes the results are not where the new record puts them.
func TestDeletedRecordsArePutBackFromTheNodesManifests(t *testing.T) {
	t.Parallel()
	inGroups := specOf(7, 6, 0)
	inGroups.Federation.GroupBanks, inGroups.Federation.Model = 3, model.Flat(10_000)
	for name, spec := range map[string]dealer.Spec{
		"three nodes": specOf(3, 4, 0), "key holders": specOf(3, 4, 4), "groups": inGroups,
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, spec, func(w *world) {
				banks := []int{0, 1, 2, 3, 4, 5}[:len(spec.Banks)]
				for _, n := range []round.Number{1, 2} {
					w.submit(uint64(n), banks...)
					w.within(wait, "the retirement", isRetired(n))
				}
				w.deleteRecords(func(*round.Head) {}, 1, 2)
				for _, node := range spec.Nodes {
					w.stop(string(node.Config.Name))
					w.start(string(node.Config.Name))
				}
				must.Get(w.bank(0).Fetch(w.Context(), client.Latest, wait))
				w.expect(1, banks...)
				w.expect(2, banks...)
				w.play(3, banks[:3]...) // its deadline has passed, so it closes at its quorum
			})
		})
	}
}

// Bug 206. The new record has one group, and the banks' signatures are in the files of two.
func TestARecordThatIsPutBackKeepsTheSignaturesOfAllGroups(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		w.deleteRecords(func(*round.Head) {}, 1)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
		if lacking := must.Get(operate.Consents(w.Context(), w.operator, m)).Lacking(m); lacking != nil {
			w.Errorf("the round would fail an audit, for lack of the signatures of %v", lacking)
		}
		time.Sleep(time.Minute)
		if disks := must.Get(w.operator.Status(w.Context())).Disks; !disks.Complete {
			w.Errorf("the nodes never finish their copies: %+v", disks)
		}
	})
}

// Bug 206. The nodes that stay have a sound file for the new record's one group, with only some banks in it.
func TestADrainAfterARecordIsPutBackKeepsTheSignaturesOfAllGroups(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		secondGroup := w.state().Rounds[1].Groups[1][0]
		w.deleteRecords(func(*round.Head) {}, 1)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		for _, node := range secondGroup {
			must.Get(operate.SetDraining(w.Context(), w.operator, node, true))
			time.Sleep(time.Minute)
			w.stop(string(node))
		}
		m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
		consents, err := operate.Consents(w.Context(), w.operator, m)
		if lacking := consents.Lacking(m); lacking != nil {
			w.Errorf("the round would fail an audit, for lack of the signatures of %v (%v)", lacking, err)
		}
	})
}

// Bug 206. The new record's replicas checked their short files before it was put back, and nothing is drained.
func TestNoDiskIsSafeToRemoveWithTheLastSignaturesOfAGroup(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(1000) // one shard, so three replicas
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		time.Sleep(time.Minute) // The drafts go.
		secondGroup := w.state().Rounds[1].Groups[1][0]
		// The record is back before the nodes' next pass, in which they would forget what they have checked.
		must.Get(w.ledger.Update(w.Context(), func(*rules.State) (*rules.Change, error) {
			return &rules.Change{Drop: []round.Number{1}}, nil
		}))
		time.Sleep(100 * time.Millisecond)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		if disks := must.Get(w.operator.Status(w.Context())).Disks; !disks.Complete {
			w.Fatalf("the nodes wait: %s", disks.Why)
		}
		for _, node := range secondGroup {
			must.Do(os.Remove(filepath.Join(w.diskOf(string(node)), "rounds", "1", "consents-1")))
		}
		m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
		consents, err := operate.Consents(w.Context(), w.operator, m)
		if lacking := consents.Lacking(m); lacking != nil {
			w.Errorf("the round would fail an audit, for lack of the signatures of %v (%v)", lacking, err)
		}
	})
}

// Bug 206. The nodes with the rest have nothing to give at first, as if they had not yet seen the record.
func TestAShortFileOfSignaturesIsTriedAgain(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(1000) // one shard, so three replicas
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		time.Sleep(time.Minute) // The drafts go.
		secondGroup := w.state().Rounds[1].Groups[1][0]
		fileOf := func(node round.NodeName) string {
			return filepath.Join(w.diskOf(string(node)), "rounds", "1", "consents-1")
		}
		for _, node := range secondGroup {
			must.Do(os.Rename(fileOf(node), fileOf(node)+".away"))
		}
		// The record is back before the nodes' next pass, in which they would forget what they have checked.
		must.Get(w.ledger.Update(w.Context(), func(*rules.State) (*rules.Change, error) {
			return &rules.Change{Drop: []round.Number{1}}, nil
		}))
		time.Sleep(100 * time.Millisecond)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		time.Sleep(100 * time.Millisecond)
		for _, node := range secondGroup {
			must.Do(os.Rename(fileOf(node)+".away", fileOf(node)))
		}
		time.Sleep(time.Minute)
		if disks := must.Get(w.operator.Status(w.Context())).Disks; !disks.Complete {
			w.Fatalf("the nodes wait: %s", disks.Why)
		}
		for _, node := range secondGroup {
			must.Do(os.Remove(fileOf(node)))
		}
		m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
		consents, err := operate.Consents(w.Context(), w.operator, m)
		if lacking := consents.Lacking(m); lacking != nil {
			w.Errorf("the round would fail an audit, for lack of the signatures of %v (%v)", lacking, err)
		}
	})
}

// Bug 210. The nodes have only some signatures of the round's one group, as after a restore from a backup that lacked the rest.
func TestNobodyWaitsForSignaturesThatNoNodeHas(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		time.Sleep(time.Minute) // The drafts go.
		for _, node := range w.state().Rounds[1].Groups[1][0] {
			must.Do(os.Remove(filepath.Join(w.diskOf(string(node)), "rounds", "1", "consents-1")))
		}
		w.deleteRecords(func(*round.Head) {}, 1)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		status := must.Get(w.operator.Status(w.Context()))
		if !status.Disks.Complete || !status.IsLost(1, round.LostConsents) {
			w.Errorf("the nodes wait, or do not name the loss: %+v, %q", status.Disks, status.Warnings)
		}
	})
}

// Bug 210. The first group's are lost. A replica of the second then has its signatures in two files, and sends both.
func TestNobodyWaitsForSignaturesBecauseANodeHasOthersTwice(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3, 4, 5)
		w.within(wait, "the retirement", isRetired(1))
		time.Sleep(time.Minute) // The drafts go.
		for _, node := range w.state().Rounds[1].Groups[0][0] {
			must.Do(os.Remove(filepath.Join(w.diskOf(string(node)), "rounds", "1", "consents-0")))
		}
		w.deleteRecords(func(*round.Head) {}, 1)
		w.expect(1, 0, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		status := must.Get(w.operator.Status(w.Context()))
		if !status.Disks.Complete || !status.IsLost(1, round.LostConsents) {
			w.Errorf("the nodes wait, or do not name the loss: %+v, %q", status.Disks, status.Warnings)
		}
	})
}

// putBackWithoutSecondGroup publishes a round of two groups, and has its record put back while
// the nodes with the second group's signatures are down. It returns each group's nodes.
func putBackWithoutSecondGroup(w *world) (first, second []round.NodeName) {
	w.submit(1, 0, 1, 2, 3, 4, 5)
	w.within(wait, "the retirement", isRetired(1))
	time.Sleep(time.Minute) // The drafts go.
	groups := w.state().Rounds[1].Groups
	first, second = groups[0][0][:], groups[1][0][:]
	for _, node := range second {
		w.stop(string(node))
	}
	must.Get(w.ledger.Update(w.Context(), func(*rules.State) (*rules.Change, error) {
		return &rules.Change{Drop: []round.Number{1}}, nil
	}))
	time.Sleep(100 * time.Millisecond)
	w.expect(1, 0, 1, 2, 3, 4, 5)
	return first, second
}

// expectAllSignatures fails if the nodes that run cannot give every bank's signature of round 1.
func expectAllSignatures(w *world, when string) {
	m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
	consents, err := operate.Consents(w.Context(), w.operator, m)
	if lacking := consents.Lacking(m); lacking != nil {
		w.Fatalf("%s: the round would fail an audit, for lack of the signatures of %v (%v)", when, lacking, err)
	}
}

// Bug 206. The replicas asked for the rest only twice, and then took their short files for checked.
func TestSignaturesThatWereOutOfReachAreCopiedBeforeTheirDisksAreSafeToRemove(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(1000) // one shard, so three replicas
	inMemory(t, spec, func(w *world) {
		_, second := putBackWithoutSecondGroup(w)
		time.Sleep(20 * time.Second)
		for _, node := range second {
			w.start(string(node))
		}
		time.Sleep(20 * time.Second)
		expectAllSignatures(w, "at first")
		for _, node := range second {
			if disks := must.Get(w.operator.Status(w.Context())).Disks; !disks.Complete {
				w.Fatalf("the nodes wait: %s", disks.Why)
			}
			w.stop(string(node))
			must.Do(os.RemoveAll(w.diskOf(string(node))))
			w.start(string(node))
			time.Sleep(20 * time.Second)
		}
		expectAllSignatures(w, "once the disks are emptied")
	})
}

// Bug 210. Half of the signatures are lost for good. The other half must outlast every disk that had it.
func TestTheSignaturesThatAreLeftAreCopiedToEmptyDisks(t *testing.T) {
	spec := specOf(6, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(1000) // one shard, so three replicas
	inMemory(t, spec, func(w *world) {
		first, second := putBackWithoutSecondGroup(w)
		for _, node := range second {
			must.Do(os.Remove(filepath.Join(w.diskOf(string(node)), "rounds", "1", "consents-1")))
			w.start(string(node))
		}
		time.Sleep(20 * time.Second)
		for _, node := range first {
			if disks := must.Get(w.operator.Status(w.Context())).Disks; !disks.Complete {
				w.Fatalf("the nodes wait: %s", disks.Why)
			}
			w.stop(string(node))
			must.Do(os.RemoveAll(w.diskOf(string(node))))
			w.start(string(node))
			time.Sleep(20 * time.Second)
		}
		m := must.Get(w.operator.Manifest(w.Context(), 1, record.Full, wait))
		if consents, err := operate.Consents(w.Context(), w.operator, m); len(consents) != 3 {
			w.Errorf("the nodes had three banks' signatures, and now have %d (%v)", len(consents), err)
		}
	})
}

// Bug 206. A node that said that it holds none would let another, which has seen the record again, call them lost.
func TestANodeThatLacksARecordDoesNotDenyHavingItsSignatures(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2, 3)
		w.within(wait, "the retirement", isRetired(1))
		w.deleteRecords(func(*round.Head) {}, 1)
		if _, err := w.node(nodeName(0)).Blobs.Consents(1); !refusal.Is(err, refusal.Unavailable) {
			w.Errorf("the node has the signatures on its disk, and says: %v", err)
		}
	})
}

// The new replicas cannot make the whole file. Under the undone fix of bug 210 they called it lost, and copied none.
func TestADrainKeepsOneGroupsSignaturesWhileAnothersAreOutOfReach(t *testing.T) {
	spec := specOf(9, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(1000) // one shard, so three replicas
	inMemory(t, spec, func(w *world) {
		first, second := putBackWithoutSecondGroup(w)
		time.Sleep(20 * time.Second)
		var drained []string
		for _, node := range first {
			must.Get(operate.SetDraining(w.Context(), w.operator, node, true))
			time.Sleep(20 * time.Second)
			state, holdings := w.state(), map[round.NodeName]round.Holding{}
			for _, other := range state.UsableNodes() {
				holdings[other] = must.Get(w.node(string(other)).Blobs.Holding())
			}
			if state.StillNeeded(node, rules.Handover{Holdings: holdings}) != "" {
				break // A drain may wait for the nodes that are down.
			}
			drained = append(drained, string(node))
		}
		w.stop(drained...)
		for _, node := range second {
			w.start(string(node))
		}
		time.Sleep(20 * time.Second)
		expectAllSignatures(w, "after the drains")
	})
}

// Bug 15. The round is not gone for good, since a backup may have it.
func TestARoundWithNoRecordAndNoManifestIsNotCalledExpired(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		spoilAndLose(w, spoilAll) // or the nodes would make the manifest again from the receipts
		w.deleteRecords(func(*round.Head) {}, 1)
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
		defer cancel()
		if _, err := w.operator.Round(ctx, 1); !refusal.Is(err, refusal.Unavailable) {
			w.Errorf("promise 4: the latest round cannot have expired, and a reader is told: %v", err)
		}
	})
}

// The ledger then has fewer rounds than are retained, and nobody has lied.
func TestARoundThatExpiredStaysSoWhenMoreAreRetained(t *testing.T) {
	spec := specOf(3, 4, 0)
	spec.Federation.RetainRounds = 1
	inMemory(t, spec, func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		w.within(wait, "the expiry", func(s *rules.State) bool { return s.Rounds[1] == nil })
		for _, retained := range []int{3, 5} {
			must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{RetainRounds: &retained}))
		}
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
		defer cancel()
		if _, err := w.bank(0).Fetch(ctx, 1, 0); !refusal.Is(err, refusal.Expired) || w.state().Rounds[1] != nil {
			w.Errorf("round 1 has expired, and the bank is told: %v", err)
		}
	})
}

// Bug 15. A backup may honestly lack a round, and any node can write that the cluster was restored.
func TestAForgedRestoreDoesNotMakeADeletedRoundExpire(t *testing.T) {
	t.Parallel()
	t.Run("before any fetch", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			w.submit(1, 0, 1, 2, 3)
			w.within(wait, "the retirement", isRetired(1))
			w.deleteRecords(func(h *round.Head) { h.Newest, h.RestoredAt = 99, 100 }, 1, 2)
			if _, err := w.bank(1).Fetch(w.Context(), 1, wait); refusal.Is(err, refusal.Expired) {
				w.Fatalf("promise 4: banks are told that the latest round has expired, and no disk is lost: %v", err)
			}
		})
	})
}

// Bug 15. A backup lacks a round that expired while it was copied. The restored ledger then has fewer than are retained.
func TestARoundThatExpiredBeforeARestoreStaysSo(t *testing.T) {
	spec := specOf(3, 4, 0)
	spec.Federation.RetainRounds = 2
	inMemory(t, spec, func(w *world) {
		for n := range uint64(3) {
			w.play(n+1, 0, 1, 2, 3)
		}
		w.within(wait, "the expiry", func(s *rules.State) bool { return s.Rounds[1] == nil })
		w.deleteRecords(func(h *round.Head) { h.Newest, h.RestoredAt = 99, 100 }, 2, 4)
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
		defer cancel()
		if _, err := w.operator.Round(ctx, 1); !refusal.Is(err, refusal.Expired) || w.state().Rounds[1] != nil {
			w.Errorf("round 1 has expired, and a reader is told: %v (it has a record: %t)", err, w.state().Rounds[1] != nil)
		}
	})
}

// One bank's short copy lets the others fetch. They must still be asked for their receipts, or no audit is possible.
func TestABanksCopyDoesNotKeepTheFullManifestFromBeingMadeAgain(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2, 3)
		w.within(wait, "the retirement", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		w.submit(2, 0, 1, 2, 3) // so the banks delete their ciphertext of round 1, and no longer ask about it
		time.Sleep(time.Minute)
		w.stop(nodeName(0), nodeName(1), nodeName(2))
		for i := range 3 {
			must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "manifests")))
		}
		for i := range 3 {
			w.start(nodeName(i))
		}
		fetchInTurn(w)
		if err := askForFullManifest(w); err != nil {
			w.Errorf("every bank has fetched round 1, and it has no full manifest: %v", err)
		}
	})
}

// showManifest has the last bank show a manifest to every node, unasked.
func showManifest(w *world, m *record.Manifest) {
	bankKit := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(3))))
	bank := remote.New(bankKit, w.networkOf(bankKit))
	for i := range 3 {
		complaint := record.Complaint{Round: m.Round, Proof: &record.Proof{Manifest: m.Bytes()}}
		must.Do(bank.Conn(round.NodeName(nodeName(i))).Complain(w.Context(), complaint))
	}
}

func revisionOf(w *world, n round.Number) int64 {
	time.Sleep(time.Second)
	return w.state().Rounds[n].Revision
}

// falsified returns a manifest with another result, for which some nodes vouch.
func falsified(w *world, m record.Manifest, nodes ...int) *record.Manifest {
	m.Shards, m.Vouchers = slices.Clone(m.Shards), nil
	m.Shards[0].Sum[0] ^= 1
	results := map[int]round.Result{}
	for shard, result := range m.Shards {
		results[shard] = result
	}
	for _, i := range nodes {
		m.Vouchers = append(m.Vouchers, must.Get(record.Vouch(w.nodeKit(nodeName(i)).Credentials, m.Statement(), results)))
	}
	return &m
}

func TestABankCannotMendARecordWithAFalseOrPaddedManifest(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		var first atomic.Pointer[record.Manifest]
		w.intercept(func(e *exchange) {
			if e.deliver(); strings.HasSuffix(e.URL.Path, "/manifest") {
				m, _ := record.ParseManifest(e.answer)
				first.CompareAndSwap(nil, m)
			}
		})
		spoilAndLose(w, spoilAll)
		w.intercept(nil)
		m, before := first.Load(), revisionOf(w, 1)
		showManifest(w, falsified(w, *m, 2, 2))
		if revisionOf(w, 1) != before {
			w.Fatal("promise 12: a manifest that one node vouches for has been written to the ledger")
		}
		padded := *m
		padded.Vouchers = slices.Concat(m.Vouchers[:1], m.Vouchers)
		padded.Vouchers[0].Signature.Value = []byte("padding")
		showManifest(w, &padded)
		if revisionOf(w, 1); !bytes.Equal(w.state().Rounds[1].Vouchers, record.EncodeVouchers(m.Vouchers, m.Shards)) {
			w.Error("the record does not have just the true vouchers")
		}
		fetchInTurn(w)
	})
}

// Every manifest is lost, so the nodes do look at what they are shown.
func TestAShownManifestChangesNoSoundRecord(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		var m *record.Manifest
		spoilAndLose(w, func(r *round.Round) {
			m = w.state().ManifestOf(r)
			m.Detail, r.Phase = record.Short, round.Retired
		})
		before := revisionOf(w, 1)
		showManifest(w, falsified(w, *m, 1, 2))
		showManifest(w, m)
		if revisionOf(w, 1) != before {
			w.Error("a bank has had a sound record written again")
		}
		fetchInTurn(w)
		w.expect(1, 0, 1, 2, 3)
	})
}
