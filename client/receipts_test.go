package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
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
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestAnUpdateIsSavedOnlyOnceASecondNodeConfirmsItsReceipt(t *testing.T) {
	for _, form := range []string{"receipt", "duplicate"} {
		t.Run(form, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.intercept(func(e *exchange) {
					var claim record.Claim
					if !strings.HasSuffix(e.URL.Path, "/commit") || json.Unmarshal(e.body, &claim) != nil {
						e.deliver()
						return
					}
					receipt := api.Receipt{Round: 1, Witnesses: 2, Entry: record.Entry{
						Bank: round.Bank(bankName(0)), Weight: claim.Weight, Nonce: claim.Nonce, Digest: claim.Digest(),
					}}
					liar := w.nodeKit(nodeName(0)).Credentials
					receipt.Signature = must.Get(liar.Sign(api.PurposeReceipt, receipt.ReceiptMessage(1)))
					e.status, e.answer = http.StatusOK, must.Get(json.Marshal(receipt))
					if form == "duplicate" {
						duplicate := record.Duplicate(1, receipt.Bank)
						duplicate.Receipt = e.answer
						problem := api.ProblemOf(duplicate)
						e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
					}
				})
				if err := w.offer(0, 1, 1); !errors.Is(err, client.ErrUnavailable) {
					w.Errorf("promise 1: for a receipt that one node made up, Submit returns %v", err)
				}
				w.intercept(nil)
				must.Do(w.offer(0, 1, 1))
			})
		})
	}
}

// Otherwise a forger could take that round out of the chain, and have this node vouch for the next.
func TestANodeThatWasAwayForTheCloseStillNotesThatTheRoundPublished(t *testing.T) {
	inMemory(t, specOf(4, 3, 0), func(w *world) {
		w.stop(nodeName(3))
		w.play(1, 0, 1, 2)
		w.start(nodeName(3))
		time.Sleep(time.Second)
		shelf := w.node(nodeName(3)).Blobs.Notes()
		vouched := durable.NewNote[struct{ Published round.Number }](shelf, "vouched", durable.Forget)
		if note, isSound := vouched.Read(); note.Published != 1 {
			w.Errorf("it has noted that round %d published (sound: %v)", note.Published, isSound)
		}
	})
}

// Much can happen between the commit and the bank's call to a second node.
func TestASecondNodeConfirmsAReceiptWhateverHasBecomeOfItsRound(t *testing.T) {
	publish := func(w *world) {
		w.submitTogether(1, 1, 2, 3)
		time.Sleep(time.Minute)
	}
	for name, c := range map[string]struct {
		meanwhile func(w *world, first string)
		want      error
	}{
		"the first node dies": {meanwhile: func(w *world, first string) { w.stop(first) }},
		"it retires":          {meanwhile: func(w *world, _ string) { publish(w) }},
		"it publishes with a node down": {meanwhile: func(w *world, first string) {
			w.stop(first)
			publish(w)
		}},
		"it retires and all nodes restart": {meanwhile: func(w *world, _ string) {
			publish(w)
			for name := range w.running {
				w.stop(name)
				w.start(name)
			}
		}},
		"it is abandoned": {want: client.ErrUnavailable, meanwhile: func(w *world, _ string) {
			must.Do(operate.Abandon(w.Context(), w.operator, 1, "test"))
		}},
	} {
		for layout, nodes := range map[string]int{"one group": 3, "two groups": 6} {
			t.Run(name+", "+layout, func(t *testing.T) {
				spec := specOf(nodes, 4, 0)
				spec.Federation.GroupBanks = 2
				inMemory(t, spec, func(w *world) {
					var hasHappened atomic.Bool
					w.intercept(func(e *exchange) {
						e.deliver()
						var receipt api.Receipt
						if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.answer, &receipt) == nil {
							w.intercept(func(e *exchange) { // A second commit must not overtake the answer that is held.
								for isOfFirstBank(e) && !hasHappened.Load() {
									time.Sleep(100 * time.Millisecond)
								}
								e.deliver()
							})
							c.meanwhile(w, e.URL.Hostname())
							hasHappened.Store(true)
						}
					})
					if err := w.offer(0, 1, 1); !errors.Is(err, c.want) || !hasHappened.Load() {
						w.Errorf("Submit returns %v (after it happened: %t), want %v", err, hasHappened.Load(), c.want)
					}
				})
			})
		}
	}
}

// The bank would otherwise wait out all its patience, and miss the rounds that follow. This clock is simulated.
func TestABankDoesNotWaitToConfirmAReceiptWhoseRoundWasGivenUp(t *testing.T) {
	for name, dies := range map[string]func(first string) []string{
		"all nodes run":       func(string) []string { return nil },
		"the first node dies": func(first string) []string { return []string{first} },
		"another node dies": func(first string) []string {
			return slices.DeleteFunc([]string{nodeName(0), nodeName(1)}, func(n string) bool { return n == first })[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				var givenUpAt atomic.Int64
				w.intercept(func(e *exchange) {
					e.deliver()
					if strings.HasSuffix(e.URL.Path, "/commit") && e.status == http.StatusOK {
						w.intercept(nil)
						must.Do(operate.Abandon(w.Context(), w.operator, 1, "test"))
						w.stop(dies(e.URL.Hostname())...)
						givenUpAt.Store(time.Now().UnixNano())
					}
				})
				w.expectRefusal("a true answer", "a lost receipt", w.offer(0, 1, 1), client.ErrUnavailable, "round 1 is over")
				if waited := time.Since(time.Unix(0, givenUpAt.Load())); waited > 10*time.Second {
					w.Errorf("the bank waited for %v", waited)
				}
				w.expectRefusal("a true answer", "a repeat", w.offer(0, 1, 1), client.ErrRoundClosed, "")
			})
		})
	}
}

// The round retires before the receipt arrives. One node then says again and again that the bank came too late, and the
// last is out of reach for a while.
func TestOneNodeThatCallsTheRoundOverEndsNoWaitToConfirmAReceipt(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.submit(1, 1, 2)
		var first, liar atomic.Value
		reachableAt := time.Now().Add(30 * time.Second)
		late := must.Get(json.Marshal(api.ProblemOf(refusal.New(refusal.RoundClosed, "too late"))))
		w.intercept(func(e *exchange) {
			e.deliver()
			switch node := e.URL.Hostname(); {
			case strings.HasSuffix(e.URL.Path, "/commit") && e.status == http.StatusOK:
				w.within(wait, "retirement", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
				first.Store(node)
			case !strings.HasSuffix(e.URL.Path, "/confirm") || first.Load() == nil || first.Load() == node:
			case liar.CompareAndSwap(nil, node) || liar.Load() == node:
				e.status, e.answer = http.StatusConflict, late
			case time.Now().Before(reachableAt):
				e.status = 0
			}
		})
		if w.submit(1, 0); time.Now().Before(reachableAt) {
			w.Error("the receipt was confirmed with no second honest node")
		}
	})
}

// Such a request kept its buffer for ever, also after the round was abandoned and the forger revoked.
func TestAnUploadEndsThoughTheRecordNamesOneReplicaThreeTimes(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.forgeRound(1, func(r *round.Round) {
			only := r.ResultReplicas[0][0]
			r.Groups = [][]round.ReplicaSet{slices.Repeat([]round.ReplicaSet{{only, only, only}}, r.Shards())}
		})
		ended := make(chan error, 1)
		go func() { ended <- w.offer(0, 1, 1) }()
		select {
		case err := <-ended:
			if !errors.Is(err, client.ErrUnavailable) {
				w.Errorf("promise 1: with one replica, Submit returns %v", err)
			}
		case <-time.After(10 * time.Minute):
			w.Error("the node never answers the upload")
		}
	})
}

// With one of three nodes down, the round is on two disks.
func TestABankKeepsItsCiphertextThroughAForgedRetirement(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.stop(nodeName(2))
		w.submitTogether(1, 0, 1, 2, 3)
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		time.Sleep(time.Minute) // in which the nodes store the manifest
		w.forgeRound(1, func(r *round.Round) { r.Phase = round.Retired })
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		if kept, _ := os.ReadDir(w.stateOf(0, "outbox")); len(kept) == 0 {
			t.Fatal("promise 4: the bank has deleted its ciphertext on one node's word")
		}
		w.start(nodeName(2))
		time.Sleep(time.Minute)
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		if kept, _ := os.ReadDir(w.stateOf(0, "outbox")); len(kept) > 0 {
			t.Errorf("the result has three copies, and the outbox still has %v", kept)
		}
	})
}

// The third node was down all along, so only the banks have the updates.
func TestBanksMendARoundWhoseRetirementWasForged(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) { loseAfterAForgedRetirement(w, "rounds") })
}

// The retirement is a true one, but every sum is lost before the banks have heard of it.
func TestBanksInGroupsMendARetiredRound(t *testing.T) {
	spec := specOf(6, 4, 0)
	spec.Federation.GroupBanks = 2
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2, 3)
		w.within(time.Minute, "retirement", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
		for i := range 6 {
			w.stop(nodeName(i))
			must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "rounds")))
		}
		for i := range 6 {
			w.start(nodeName(i))
		}
		fetchInTurn(w)
	})
}

// The receipts are gone from the ledger, so only the banks have what the manifest is made from.
func TestBanksMendARoundWhoseManifestIsLostAfterAForgedRetirement(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) { loseAfterAForgedRetirement(w, "rounds", "manifests") })
}

// The step that publishes the round also retires it, so no node ever sees it published beside its receipts.
func TestARoundThatIsRetiredAsItPublishesCanBeFetchedAndAudited(t *testing.T) {
	t.Run("two groups", func(t *testing.T) {
		spec := specOf(6, 4, 0)
		spec.Federation.GroupBanks = 2
		inMemory(t, spec, retireAsItPublishes)
	})
	t.Run("one group with key holders", func(t *testing.T) { inMemory(t, specOf(3, 4, 7), retireAsItPublishes) })
}

func retireAsItPublishes(w *world) {
	var isForged atomic.Bool
	forge := func(ops []ledger.Op) []ledger.Op {
		for i, op := range ops {
			var r round.Round
			if json.Unmarshal(op.Value, &r) != nil || r.Number != 1 || r.Phase != round.Published {
				continue
			}
			r.Phase, r.KeySums = round.Retired, nil
			ops = slices.Clone(ops)
			ops[i].Value = must.Get(json.Marshal(&r))
			for _, e := range must.Get(w.store.List(w.Context(), "sealedsum/")) {
				if strings.Contains(e.Key, "/of-round/") || strings.Contains(e.Key, "/report/") {
					ops = slices.Insert(ops, 0, ledger.Op{Key: e.Key})
				}
			}
			isForged.Store(true)
			break
		}
		return ops
	}
	for _, node := range w.state().Nodes {
		w.node(string(node.Name)).kv.rewrite.Store(&forge)
	}
	w.submit(1, 0, 1, 2, 3)
	w.within(time.Minute, "the forgery", func(s *rules.State) bool { return isForged.Load() && s.Latest == 1 })
	time.Sleep(time.Minute)
	ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
	defer cancel()
	if _, err := w.bank(0).Fetch(ctx, 1, 0); err != nil {
		w.Fatalf("promise 4: round 1 cannot be fetched: %v", err)
	}
	w.expect(1, 0, 1, 2, 3)
	if err := operate.Audit(ctx, w.operator, must.Get(w.operator.Await(ctx, 1, 0))); err != nil {
		w.Errorf("round 1 fails its audit: %v", err)
	}
}

// The key sums are in the manifest, and in no receipt. So they come from the bank that has fetched the round.
func TestBanksMendARoundWithKeyHoldersWhoseManifestIsLost(t *testing.T) {
	inMemory(t, specOf(3, 4, 7), func(w *world) { loseAfterAForgedRetirement(w, "rounds", "manifests") })
}

// Bug 176. The fourth bank never shows its receipt, so no node can make the manifest again.
func TestRoundsWithKeyHoldersGoOnFromAManifestThatOnlyBanksHave(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		for _, i := range []int{1, 2} {
			must.Get(w.bank(i).Fetch(w.Context(), 1, wait))
		}
		time.Sleep(time.Minute)
		w.stop(nodeName(0), nodeName(1), nodeName(2))
		for i := range 3 {
			for _, folder := range []string{"rounds", "manifests"} {
				must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), folder)))
			}
			w.start(nodeName(i))
		}
		w.play(2, 0, 1, 2)
		w.play(3, 0, 1, 2)
	})
}

// Bug 176. The short wait for the previous manifest must not take the place of the caller's patience.
func TestASubmitWithKeyHoldersOutlastsNodesTooBusyForThePreviousManifest(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		busyUntil := time.Now().Add(timing.LedgerRequest + 2*time.Second)
		w.intercept(func(e *exchange) {
			if e.from.Role != identity.Bank || !strings.HasSuffix(e.URL.Path, "/1/manifest") || time.Now().After(busyUntil) {
				e.deliver()
				return
			}
			problem := api.ProblemOf(refusal.New(refusal.Overloaded, "slow down"))
			e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
		})
		if err := w.offer(0, 2, 2); err != nil {
			w.Errorf("Submit returns %v", err)
		}
	})
}

// No bank and no honest node has the key sums, so the holders are asked again.
func TestBanksMendARoundWithKeyHoldersThatIsLostBeforeAnyFetch(t *testing.T) {
	inMemory(t, specOf(3, 4, 7), func(w *world) {
		publishUnfetched(w)
		for i := range 7 {
			w.stop(dealer.HolderName(i))
			w.startHolder(dealer.HolderName(i))
		}
		retireAndLose(w, "rounds", "manifests")
		w.expect(1, 0, 1, 2, 3)
	})
}

// The others are a threshold, but the vouchers have signed that holder's sum too.
func TestBanksMendARoundThatIsLostWithOneOfItsKeyHolders(t *testing.T) {
	t.Parallel()
	t.Run("four holders", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 4), func(w *world) {
			publishUnfetched(w)
			r := w.state().Rounds[1]
			w.stop(r.Key.Holders.Seats[r.KeySums[0].Seat].Name)
			retireAndLose(w, "rounds", "manifests")
			w.expect(1, 0, 1, 2, 3)
		})
	})
}

// The round publishes all the same, and the holders still have their own.
func TestBanksMendARoundWhoseKeySumsNoHolderWasGiven(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.intercept(func(e *exchange) {
			e.deliver()
			var polled api.Calls
			if e.URL.Path == "/v1/holder/calls" && json.Unmarshal(e.answer, &polled) == nil {
				polled.Calls = slices.DeleteFunc(polled.Calls, func(c holders.Call) bool { return c.Lodge != nil })
				e.answer = must.Get(json.Marshal(polled))
			}
		})
		publishUnfetched(w)
		retireAndLose(w, "rounds", "manifests")
		w.expect(1, 0, 1, 2, 3)
	})
}

// One voucher gives the holders other sums than the manifest has.
func TestALyingNodeDoesNotKeepTheTrueKeySumsFromTheHolders(t *testing.T) {
	for liar := range 2 {
		t.Run(nodeName(liar), func(t *testing.T) {
			inMemory(t, specOf(3, 4, 4), func(w *world) {
				w.intercept(func(e *exchange) {
					e.deliver()
					var polled api.Calls
					if e.URL.Path != "/v1/holder/calls" || json.Unmarshal(e.answer, &polled) != nil {
						return
					}
					for i, call := range polled.Calls {
						if call.Lodge != nil && e.URL.Hostname() == nodeName(liar) {
							polled.Calls[i].Lodge = call.Lodge[1:]
						} else if call.Lodge != nil {
							time.Sleep(time.Second) // so that the lie comes first
						}
					}
					e.answer = must.Get(json.Marshal(polled))
				})
				publishUnfetched(w)
				r := w.state().Rounds[1]
				w.stop(r.Key.Holders.Seats[r.KeySums[0].Seat].Name)
				retireAndLose(w, "rounds", "manifests")
			})
		})
	}
}

func publishUnfetched(w *world) {
	w.stop(nodeName(2))
	w.submitTogether(1, 0, 1, 2, 3)
	w.within(wait, "the publication", func(s *rules.State) bool { return s.Latest == 1 })
}

// With a node's kit, one bank can show receipts in any names.
func TestAReceiptInAnotherNameDoesNotSpoilTheMakingOfAManifest(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		var proofs []*record.Proof
		for _, name := range []round.Bank{"invented", "made-up"} { // A node would find one, by leaving each out in turn.
			proof := &record.Proof{Entry: record.Entry{Bank: name, Weight: 1}}
			signReceipt(w, proof, 2, 1)
			proofs = append(proofs, proof)
		}
		w.intercept(func(e *exchange) {
			if body := e.body; strings.HasSuffix(e.URL.Path, "/complaints") && e.from.Name == bankName(0) {
				for _, proof := range proofs {
					e.body = must.Get(json.Marshal(record.Complaint{Round: 1, Proof: proof}))
					e.deliver()
				}
				e.body = body
			}
			e.deliver()
		})
		loseAfterAForgedRetirement(w, "rounds", "manifests")
	})
}

func signReceipt(w *world, proof *record.Proof, nodes ...int) {
	for _, i := range nodes {
		signer := w.nodeKit(nodeName(i)).Credentials
		proof.Receipt = must.Get(signer.Sign(api.PurposeReceipt, proof.Entry.ReceiptMessage(1)))
		proof.Confirmations = append(proof.Confirmations, proof.Receipt)
	}
}

// showFalseReceipts has some banks show false receipts for round 1 in their own names, which some nodes have signed.
// They do so before each true one.
func showFalseReceipts(w *world, signers []int, banks ...int) {
	var lies []func(round.NodeName)
	for _, i := range banks {
		proof := record.Proof{Entry: record.Entry{Bank: round.Bank(bankName(i)), Weight: 1}}
		signReceipt(w, &proof, signers...)
		liarKit := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(i))))
		liar := remote.New(liarKit, w.networkOf(liarKit))
		lies = append(lies, func(node round.NodeName) {
			_ = liar.Conn(node).Complain(w.Context(), record.Complaint{Round: 1, Proof: &proof})
		})
	}
	w.intercept(func(e *exchange) {
		var complaint record.Complaint // The lies name no bank here.
		if strings.HasSuffix(e.URL.Path, "/complaints") && json.Unmarshal(e.body, &complaint) == nil &&
			complaint.Bank != "" {
			for _, lie := range lies {
				lie(round.NodeName(e.URL.Hostname()))
			}
		}
		e.deliver()
	})
}

// An honest node may have signed it too, before a forger deleted it.
func TestAFalseReceiptOfABankOutsideTheRoundDoesNotSpoilTheMakingOfAManifest(t *testing.T) {
	t.Parallel()
	lie := func(w *world) {
		showFalseReceipts(w, []int{2, 1}, 4)
		loseAfterAForgedRetirement(w, "rounds", "manifests")
	}
	t.Run("no key holders", func(t *testing.T) { inMemory(t, specOf(3, 5, 0), lie) })
	t.Run("key holders", func(t *testing.T) { inMemory(t, specOf(3, 5, 4), lie) })
	t.Run("key holders, before any fetch", func(t *testing.T) {
		inMemory(t, specOf(3, 5, 4), func(w *world) {
			showFalseReceipts(w, []int{2, 1}, 4)
			publishUnfetched(w)
			retireAndLose(w, "rounds", "manifests")
		})
	})
}

func TestFalseReceiptsOfTwoBanksDoNotSpoilTheMakingOfAManifest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		holders        int
		signers, banks []int
	}{
		"no key holders":        {0, []int{2}, []int{4, 5}},
		"key holders":           {4, []int{2}, []int{4, 5}},
		"one node signs twice":  {0, []int{2, 2}, []int{4, 5}},
		"they are in the round": {0, []int{2, 2}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 6, c.holders), func(w *world) {
				showFalseReceipts(w, c.signers, c.banks...)
				publishUnfetched(w)
				retireAndLose(w, "rounds", "manifests")
				w.expect(1, 0, 1, 2, 3)
			})
		})
	}
}

// Otherwise one node could leave an honest bank with a receipt that no node would believe.
func TestASecondNodeMustSignTheReceiptThatItConfirms(t *testing.T) {
	for name, spoil := range map[string]func(first identity.Signature, second *identity.Signature){
		"a bad signature": func(_ identity.Signature, second *identity.Signature) { second.Value = []byte("bad") },
		"the first again": func(first identity.Signature, second *identity.Signature) { *second = first },
	} {
		t.Run(name, func(t *testing.T) {
			spec := specOf(3, 4, 0)
			spec.Federation.Deadline = time.Minute // The first bank waits until the node is marked down.
			inMemory(t, spec, func(w *world) {
				w.stop(nodeName(2))
				w.submit(1, 1, 2, 3)
				var first atomic.Pointer[api.Receipt]
				w.intercept(func(e *exchange) {
					e.deliver()
					var receipt api.Receipt
					if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.answer, &receipt) == nil {
						first.CompareAndSwap(nil, &receipt)
					}
					if strings.HasSuffix(e.URL.Path, "/confirm") && first.Load() != nil {
						receipt = *first.Load()
						signer := w.nodeKit(e.URL.Hostname()).Credentials
						receipt.Signature = must.Get(signer.Sign(api.PurposeReceipt, receipt.ReceiptMessage(1)))
						spoil(first.Load().Signature, &receipt.Signature)
						e.answer = must.Get(json.Marshal(receipt))
					}
				})
				w.expectRefusal("a second node", "a receipt", w.offer(0, 1, 1), client.ErrUnavailable, "has not signed")
				// The repeat is a duplicate, whose receipt must be kept with two signatures too.
				w.intercept(nil)
				w.expectRefusal("a true answer", "a repeat", w.offer(0, 1, 1), client.ErrDuplicate, "")
				retireAndLose(w, "rounds", "manifests")
			})
		})
	}
}

// No honest party has the vouchers any more, so none can tell this round from one that never had two.
func TestBanksMendALostRoundWhoseVouchersAreDeletedToo(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 15", "the banks have their ciphertext, and round 1 cannot be fetched") {
		return
	}
	t.Run("before any fetch", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			publishUnfetched(w)
			w.forgeRound(1, func(r *round.Round) { r.Vouchers = nil })
			retireAndLose(w, "rounds", "manifests")
		})
	})
}

// Here an honest bank has the vouchers. shown_test.go has other ways to spoil the record.
func TestBanksMendALostRoundWhoseVouchersOnlyABankHas(t *testing.T) {
	t.Parallel()
	t.Run("after a fetch", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 0), func(w *world) {
			publishUnfetched(w)
			must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
			w.forgeRound(1, func(r *round.Round) { r.Vouchers = nil })
			retireAndLose(w, "rounds", "manifests")
		})
	})
}

// The forger publishes round 1 without its vouchers, so that no honest node can make the manifest.
// It could still give banks the true one. Round 2 then names another.
func TestNoRoundPublishesWithAForgedLinkToAManifestThatIsHidden(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		hide := func(ops []ledger.Op) []ledger.Op {
			ops = slices.Clone(ops)
			for i, op := range ops {
				var r round.Round
				if json.Unmarshal(op.Value, &r) == nil && r.Number == 1 && r.Phase == round.Published {
					r.Vouchers = nil
					ops[i].Value = must.Get(json.Marshal(&r))
				}
			}
			return ops
		}
		for i := range 3 {
			w.node(nodeName(i)).kv.rewrite.Store(&hide)
		}
		w.submit(1, 0, 1, 2, 3)
		w.within(wait, "round 2", func(s *rules.State) bool { return s.Latest == 1 && s.Rounds[2] != nil })
		w.submit(2, 0, 1, 2)
		w.forgeRound(2, func(r *round.Round) { r.PreviousManifest[0] ^= 1 })
		time.Sleep(time.Minute)
		if r := w.state().Rounds[2]; r.Phase != round.Closed {
			w.Errorf("promise 12: a round that belongs to another history is %s", r.Phase)
		}
	})
}

// Bug 130. No disk has the manifest of round 1. Except in the honest case, round 2 names a false hash for it.
func TestARoundFollowsALostManifestOnlyIfItsRecordProvesIt(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*round.Round){
		"honest":        nil,
		"a true record": func(*round.Round) {},
		"other results": func(r *round.Round) { r.Results = slices.Clone(r.Results); r.Results[0].Sum[0] ^= 1 },
		"another list":  func(r *round.Round) { r.List[0] ^= 1 },
		"no vouchers":   func(r *round.Round) { r.Vouchers = nil },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.submit(1, 0, 1, 2, 3)
				w.within(wait, "the retirement", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
				if spoil != nil {
					w.forgeRound(1, spoil)
					forged, _ := w.state().BareManifest(1)
					w.forgeRound(2, func(r *round.Round) {
						if r.PreviousManifest == forged.Hash() {
							r.PreviousManifest[0] ^= 1
						} else {
							r.PreviousManifest = forged.Hash()
						}
					})
				}
				w.stop(nodeName(0), nodeName(1), nodeName(2))
				for i := range 3 {
					must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "rounds")))
					must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), "manifests")))
				}
				for i := range 3 {
					w.start(nodeName(i))
				}
				w.submit(2, 0, 1, 2, 3)
				time.Sleep(time.Minute)
				if r := w.state().Rounds[2]; r.IsPublished() != (spoil == nil) {
					w.Errorf("promises 10 and 12: round 2 is %s", r.Phase)
				}
			})
		})
	}
}

// A forged head would have every later round name a manifest that was never published.
func TestNoRoundPublishesWithForgedLinksToEarlierOnes(t *testing.T) {
	for name, forge := range map[string]func(*round.Round){
		"the last":  func(r *round.Round) { r.PreviousManifest[0] ^= 1 },
		"shortcuts": func(r *round.Round) { r.Shortcuts[0].Manifest[0] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				n := uint64(1)
				for ; len(w.state().Current().Shortcuts) == 0; n++ {
					w.play(n, 0, 1, 2, 3)
					time.Sleep(time.Second)
				}
				w.submit(n, 0, 1, 2)
				w.forgeRound(round.Number(n), func(r *round.Round) {
					r.Shortcuts = slices.Clone(r.Shortcuts)
					forge(r)
				})
				time.Sleep(time.Minute)
				if r := w.state().Rounds[round.Number(n)]; r.Phase != round.Closed {
					w.Errorf("promise 12: a round that belongs to another history is %s", r.Phase)
				}
			})
		})
	}
}

func loseAfterAForgedRetirement(w *world, folders ...string) {
	w.stop(nodeName(2))
	w.submitTogether(1, 0, 1, 2, 3)
	must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
	retireAndLose(w, folders...)
}

func retireAndLose(w *world, folders ...string) {
	time.Sleep(time.Minute)
	w.forgeRound(1, func(r *round.Round) { r.Phase, r.KeySums = round.Retired, nil })
	w.stop(nodeName(0), nodeName(1))
	for i := range 3 {
		for _, folder := range folders {
			must.Do(os.RemoveAll(filepath.Join(w.diskOf(nodeName(i)), folder)))
		}
		w.start(nodeName(i))
	}
	if slices.Contains(folders, "manifests") {
		// No piece is asked for until the last bank has shown its receipt, so each bank has to call twice.
		for i := range 4 {
			ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
			_, _ = w.bank(i).Fetch(ctx, 1, 0)
			cancel()
		}
	}
	fetchInTurn(w)
	// The banks could do with one bank's short copy. Only their receipts make the full manifest again.
	if err := askForFullManifest(w); err != nil {
		w.Errorf("round 1 has no full manifest: %v", err)
	}
}

// fetchInTurn gives each bank the chance to mend round 1, which the first must then be able to fetch.
func fetchInTurn(w *world) {
	var err error
	for _, i := range []int{0, 1, 2, 3, 0} {
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
		_, err = w.bank(i).Fetch(ctx, 1, 0)
		cancel()
	}
	if err != nil {
		w.Errorf("the banks have their ciphertext, and round 1 cannot be fetched: %v", err)
	}
}
