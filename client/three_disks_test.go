package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// replicas are those of round 1's first shard. The last is the standby.
func (w *world) replicas() (names []string) {
	for _, name := range w.state().Rounds[1].Groups[0][0] {
		names = append(names, string(name))
	}
	return names
}

// slowFiles makes every piece, sum or result that a node fetches, or that is pushed to the standby, take so long.
func (w *world) slowFiles(each time.Duration) {
	standby := w.replicas()[2]
	w.intercept(func(e *exchange) {
		if strings.Contains(e.URL.Path, "/files/") || strings.Contains(e.URL.Path, "/pieces/") && e.URL.Hostname() == standby {
			select {
			case <-time.After(each):
			case <-e.Context().Done():
				return
			}
		}
		e.deliver()
	})
}

// keepFrom lets no piece, sum or result get to a node, which answers all else.
func (w *world) keepFrom(node string, also func(*exchange)) {
	w.intercept(func(e *exchange) {
		isPush := strings.Contains(e.URL.Path, "/pieces/") && e.URL.Hostname() == node
		if isPull := strings.Contains(e.URL.Path, "/files/") && e.from.Name == node; !isPush && !isPull {
			e.deliver()
		}
		if also != nil {
			also(e)
		}
	})
}

// keepOnTwo lets no piece, sum or result get to any node but the first two replicas, and so to no spare either.
func (w *world) keepOnTwo() {
	two := w.replicas()[:2]
	w.intercept(func(e *exchange) {
		isPush := strings.Contains(e.URL.Path, "/pieces/") && !slices.Contains(two, e.URL.Hostname())
		if isPull := strings.Contains(e.URL.Path, "/files/") && !slices.Contains(two, e.from.Name); !isPush && !isPull {
			e.deliver()
		}
	})
}

// destroy takes some disks at one instant, and starts their nodes with empty ones.
func (w *world) destroy(nodes ...string) {
	w.intercept(func(*exchange) {}) // Nothing gets out while they stop.
	w.stop(nodes...)
	w.intercept(nil)
	for _, node := range nodes {
		must.Do(os.Rename(w.diskOf(node), w.diskOf(node)+".lost"))
		w.start(node)
	}
}

func (w *world) submitWithin(limit time.Duration, i int) error {
	ctx, cancel := context.WithTimeout(w.Context(), limit)
	defer cancel()
	bank := w.bank(i)
	_, err := bank.Submit(ctx, 1, uint64(i+1), constant(bank, float32(i)+0.01))
	return err
}

func (w *world) expectNotYetSafe(i int) error {
	w.Helper()
	err := w.submitWithin(wait, i)
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "round 1, but is not yet safe") {
		w.Fatalf("promise 11: with two disks, Submit says: %v", err)
	}
	if _, statErr := os.Stat(w.stateOf(i, "receipts/1.json")); statErr == nil {
		w.Error("the bank has kept a receipt")
	}
	return err
}

func TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing(t *testing.T) {
	for _, holders := range []int{0, 4} {
		for spared := range round.Replicas {
			t.Run(fmt.Sprintf("%d key holders, replica %d is left", holders, spared), func(t *testing.T) {
				inMemory(t, specOf(5, 3, holders), func(w *world) {
					w.slowFiles(12 * time.Second)
					w.submit(1, 1)
					w.destroy(slices.Delete(w.replicas(), spared, spared+1)...)
					must.Do(os.RemoveAll(w.stateOf(1, "")))
					w.submit(1, 0, 2)
					w.expect(1, 0, 1, 2)
				})
			})
		}
	}
}

func TestASlowOrDrainingReplicaIsNoExcuse(t *testing.T) {
	for name, mark := range map[string]func(*round.Node){
		"sound":    func(*round.Node) {},
		"slow":     func(n *round.Node) { n.Slow = true },
		"draining": func(n *round.Node) { n.Draining = true },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				third := w.replicas()[2]
				w.keepFrom(third, nil)
				must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
					head := s.Head
					head.Nodes = slices.Clone(head.Nodes)
					i, _ := s.IndexOf(round.NodeName(third))
					mark(&head.Nodes[i])
					return &rules.Change{Head: &head}, nil
				}))
				if err := w.expectNotYetSafe(1); !strings.Contains(err.Error(), fmt.Sprintf("waits for [%q]", third)) {
					w.Errorf("the error does not name %s: %v", third, err)
				}
			})
		})
	}
}

func TestADuplicateWaitsForTheThirdDiskToo(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.keepFrom(w.replicas()[2], nil)
		_, _ = w.expectNotYetSafe(1), w.expectNotYetSafe(1)
		w.slowFiles(12 * time.Second)
		if err := w.submitWithin(wait, 1); !errors.Is(err, client.ErrDuplicate) {
			w.Fatalf("once the copy can be made, Submit says: %v", err)
		}
		w.destroy(w.replicas()[:2]...)
		must.Do(os.RemoveAll(w.stateOf(1, "")))
		w.submit(1, 0, 2)
		w.expect(1, 0, 1, 2)
	})
}

func TestABankThatWaitsSendsLostPiecesAgain(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.keepFrom(w.replicas()[2], nil)
		var waiting sync.WaitGroup
		waiting.Go(func() {
			if err := w.submitWithin(wait, 1); err != nil {
				w.Errorf("the bank has no receipt: %v", err)
			}
		})
		time.Sleep(3 * time.Second)
		w.destroy(w.replicas()[:2]...)
		waiting.Wait()
		must.Do(os.RemoveAll(w.stateOf(1, "")))
		w.submit(1, 0, 2)
		w.expect(1, 0, 1, 2)
	})
}

func TestTwoDisksAreEnoughOnlyWhileNoThirdNodeWorks(t *testing.T) {
	for nodes, want := range map[int]int{3: 2, 4: 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			spec := specOf(nodes, 3, 0)
			spec.Federation.ReplaceAfter = time.Hour
			inMemory(t, spec, func(w *world) {
				w.stop(w.replicas()[2])
				must.Do(w.submitWithin(15*time.Second, 0))
				disks := 0
				for i := range nodes {
					if w.node(nodeName(i)).Blobs.HeldPrefix(w.state(), round.GroupShard{GroupID: round.GroupID{Round: 1}}) > 0 {
						disks++
					}
				}
				warnings := strings.Join(must.Get(w.operator.Status(w.Context())).Warnings, " ")
				if disks != want || strings.Contains(warnings, "only two disks") != (want == 2) {
					w.Errorf("the update is on %d disks, and the status warns %q", disks, warnings)
				}
				w.submit(1, 1, 2)
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestSubmitsToAnIdleClusterSitOutNoTimer(t *testing.T) {
	const banks = 8
	spec := specOf(5, banks, 0)
	spec.Federation.Deadline = time.Hour
	inMemory(t, spec, func(w *world) {
		for i := range banks {
			if err := w.submitWithin(200*time.Millisecond, i); err != nil {
				w.Fatalf("bank %d: %v", i, err)
			}
		}
	})
}

func TestNoNodeCanSpeakForAnothersDisk(t *testing.T) {
	type lie func(w *world, third round.NodeName, q api.CopiesQuestion, own api.Held) []api.Held
	signed := func(w *world, by round.NodeName, q api.CopiesQuestion, h api.Held) api.Held {
		h.Signature = must.Get(w.nodeKit(string(by)).Credentials.Sign(api.PurposeCopies, h.Message(1, api.HashesOf(q))))
		return h
	}
	for name, tell := range map[string]lie{
		"it repeats itself": func(_ *world, _ round.NodeName, _ api.CopiesQuestion, own api.Held) []api.Held {
			return []api.Held{own, own}
		},
		"it signs in another's name": func(w *world, third round.NodeName, q api.CopiesQuestion, own api.Held) []api.Held {
			theirs := own
			theirs.Node = third
			return []api.Held{signed(w, own.Node, q, theirs)}
		},
		"it shows an old answer": func(w *world, third round.NodeName, q api.CopiesQuestion, own api.Held) []api.Held {
			own.Node, q.Challenge[0] = third, q.Challenge[0]+1
			return []api.Held{signed(w, third, q, own)}
		},
		"it says that no third is needed": func(w *world, _ round.NodeName, q api.CopiesQuestion, own api.Held) []api.Held {
			own.NoThird, own.IsOver = true, true
			return slices.Repeat([]api.Held{signed(w, own.Node, q, own)}, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				var lies atomic.Int64
				third := w.replicas()[2]
				w.keepFrom(third, func(e *exchange) {
					var q api.CopiesQuestion
					var copies api.Copies
					if e.URL.Path != "/v1/rounds/1/copies" || json.Unmarshal(e.answer, &copies) != nil || len(copies.Held) == 0 {
						return
					}
					must.Do(json.Unmarshal(e.body, &q))
					copies.Held = append(copies.Held, tell(w, round.NodeName(third), q, copies.Held[0])...)
					e.answer = must.Get(json.Marshal(copies))
					lies.Add(1)
				})
				if _ = w.expectNotYetSafe(0); lies.Load() == 0 {
					w.Error("no lie was told")
				}
			})
		})
	}
}

func TestOneNodeThatCollectsNothingDoesNotKeepABankWaiting(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var liar atomic.Value
		w.intercept(func(e *exchange) {
			node := e.URL.Hostname()
			if e.URL.Path == "/v1/rounds/1/copies" && (liar.CompareAndSwap(nil, node) || liar.Load() == node) {
				<-e.Context().Done()
				return
			}
			e.deliver()
			e.answer = bytes.Replace(e.answer, []byte(`"copies":`), []byte(`"unread":`), 1) // from the commit's answer
		})
		if err := w.submitWithin(40*time.Second, 0); liar.Load() == nil || err != nil {
			w.Errorf("Submit says %v, and the liar was %v", err, liar.Load())
		}
	})
}

func TestABankGetsItsReceiptThoughALinkIsCut(t *testing.T) {
	for name, isCut := range map[string]func(from identity.Identity, to string) bool{
		"from the bank to a replica": func(from identity.Identity, to string) bool {
			return from.Role == identity.Bank && to == nodeName(0)
		},
		"between two replicas, and from the bank to the third": func(from identity.Identity, to string) bool {
			if from.Role == identity.Bank {
				return to == nodeName(2)
			}
			return from.Role == identity.Node && from.Name != to && from.Name != nodeName(2) && to != nodeName(2)
		},
		"between two replicas": func(from identity.Identity, to string) bool {
			return from.Role == identity.Node && from.Name != to && from.Name != nodeName(2) && to != nodeName(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			spec := specOf(3, 3, 0)
			spec.Federation.ReplaceAfter = time.Hour
			inMemory(t, spec, func(w *world) {
				w.intercept(func(e *exchange) {
					if !isCut(e.from, e.URL.Hostname()) {
						e.deliver()
					}
				})
				for i := range 3 {
					must.Do(w.submitWithin(30*time.Second, i))
				}
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestAReceiptThatComesAsADuplicateBindsTheBankToItsKey(t *testing.T) {
	for _, lost := range []string{"nothing", "outbox"} {
		t.Run(lost+" is lost", func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				key := w.rotate(nil)
				w.play(1, 0, 1, 2)
				ctx, kill := context.WithCancel(w.Context())
				defer kill()
				w.answerWith("/confirm", func(e *exchange) { kill(); e.status = 0 })
				bank := w.bank(3)
				if _, err := bank.Submit(ctx, 2, 1, constant(bank, 1)); err == nil {
					w.Fatal("the bank was not killed")
				}
				w.intercept(nil)
				must.Do(os.RemoveAll(w.stateOf(3, lost)))
				if _, err := w.bank(3).Submit(w.Context(), 2, 1, constant(bank, 1)); !errors.Is(err, client.ErrDuplicate) {
					w.Fatalf("the second call says: %v", err)
				}
				if first := must.Get(history.Dir(w.stateOf(3, "")).FirstUse(key.ID())); first != 2 {
					w.Errorf("promise 12: the bank has noted round %d as its first under the new key", first)
				}
			})
		})
	}
}

func TestTwoDisksThatAreLostAsFetchReturnsTakeNothing(t *testing.T) {
	for _, holders := range []int{0, 4} {
		t.Run(fmt.Sprint(holders, " key holders"), func(t *testing.T) {
			inMemory(t, specOf(5, 3, holders), func(w *world) {
				w.submit(1, 0, 1)
				w.slowFiles(12 * time.Second)
				if err := w.submitWithin(2*time.Second, 2); err == nil {
					w.Fatal("the last bank did not have to wait")
				}
				if why := must.Get(w.operator.Status(w.Context())).Why; !strings.Contains(why, w.replicas()[2]+" has the third") {
					w.Errorf("the status says: %s", why)
				}
				if _, err := w.bank(1).Fetch(w.Context(), 1, wait); err != nil {
					w.Fatalf("%v; the status says: %s", err, must.Get(w.operator.Status(w.Context())).Why)
				}
				w.destroy(w.replicas()[:2]...)
				must.Do(errors.Join(os.RemoveAll(w.stateOf(1, "")), os.RemoveAll(w.stateOf(2, ""))))
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestRoundsGoOnThoughAReplicaAnswersAndCannotCall(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inMemory(t, specOf(nodes, 3, 0), func(w *world) {
				third := w.replicas()[2]
				w.intercept(func(e *exchange) {
					if e.from.Name != third {
						e.deliver()
					}
				})
				for i := range 3 {
					must.Do(w.submitWithin(30*time.Second, i))
				}
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestTheAnswerToACommitShowsTheDisksUnlessItIsFalse(t *testing.T) {
	for name, spoil := range map[string]func(*api.Copies, *api.Copies){
		"sound":            nil,
		"a disk is absent": func(c, _ *api.Copies) { c.Held = c.Held[:2] },
		"another's":        func(c, earlier *api.Copies) { *c = *earlier },
		"another's, with the bank's own question": func(c, earlier *api.Copies) { c.Held = earlier.Held },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				var earlier atomic.Pointer[api.Copies]
				var questions atomic.Int64
				w.intercept(func(e *exchange) {
					var receipt api.Receipt
					if e.deliver(); e.URL.Path == "/v1/rounds/1/copies" {
						questions.Add(1)
					} else if e.URL.Path == "/v1/rounds/1/commit" && json.Unmarshal(e.answer, &receipt) == nil &&
						!earlier.CompareAndSwap(nil, receipt.Copies) && spoil != nil {
						spoil(receipt.Copies, earlier.Load())
						e.answer = must.Get(json.Marshal(receipt))
					}
				})
				w.submit(1, 0)
				if w.submit(1, 1); (questions.Load() > 0) != (spoil != nil) {
					w.Errorf("promise 11: the banks have asked about the disks %d times", questions.Load())
				}
			})
		})
	}
}
