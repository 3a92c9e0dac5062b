package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// liarOfFive has a node say that it has seen nothing, and that two witnesses are enough.
func (w *world) liarOfFive(liar string) {
	w.intercept(func(e *exchange) {
		if e.deliver(); e.URL.Hostname() != liar || e.status != http.StatusOK {
			return
		}
		var answer map[string]any
		if json.Unmarshal(e.answer, &answer) == nil {
			delete(answer, "receipts")
			delete(answer, "next_order")
			if answer["witnesses"] != nil {
				answer["witnesses"] = 2
			}
			e.answer = must.Get(json.Marshal(answer))
		}
	})
}

// byRole returns all the nodes, the replicas of the round's one shard first.
func (w *world) byRole() (names []string) {
	for _, name := range w.state().Current().Groups[0][0] {
		names = append(names, string(name))
	}
	for _, node := range w.state().Nodes {
		if !slices.Contains(names, string(node.Name)) {
			names = append(names, string(node.Name))
		}
	}
	return names
}

// withhold keeps the ledger's changes from some nodes for a while, as its leader can. It then has them start
// again, so that they never see what has been deleted meanwhile.
func (w *world) withhold(nodes []string, meanwhile func(ctx context.Context)) {
	for _, name := range nodes {
		w.node(name).kv.lag.Store(int64(time.Minute))
	}
	ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
	defer cancel()
	meanwhile(ctx)
	var stopping sync.WaitGroup
	for _, name := range nodes {
		stopping.Go(func() { w.stop(name) })
	}
	stopping.Wait()
	for _, name := range nodes {
		w.start(name)
	}
}

// Bug 13. The liar shows the receipt to as few nodes as it can, and deletes it. One of them then goes down.
func TestOfFiveNodesALiarAndOneThatIsDownCostNoReceipt(t *testing.T) { expectNoReceiptLost(t, 5) }
func TestOfFourNodesALiarAndOneThatIsDownCostNoReceipt(t *testing.T) { expectNoReceiptLost(t, 4) }

func expectNoReceiptLost(t *testing.T, size int) {
	for _, honestWitnesses := range []int{1, 2} {
		t.Run(fmt.Sprint(honestWitnesses, " honest nodes see it"), func(t *testing.T) {
			inMemory(t, specOf(size, 4, 0), func(w *world) {
				nodes, bank := w.byRole(), w.bank(0)
				liar, down := nodes[0], nodes[1]
				w.liarOfFive(liar)
				// The key is agreed on first, which takes three nodes too.
				withheld, isSaved := make(chan struct{}), make(chan bool, 1)
				lie, began := w.tamper, make(chan struct{})
				atCommit := sync.OnceFunc(func() { close(began); <-withheld })
				w.intercept(func(e *exchange) {
					if strings.HasSuffix(e.URL.Path, "/commit") {
						atCommit()
					}
					lie(e)
				})
				submitting, giveUp := context.WithCancel(w.Context())
				go func() {
					_, err := bank.Submit(submitting, 1, 1, constant(bank, 0))
					isSaved <- err == nil
				}()
				<-began
				var wasSaved bool
				w.withhold(nodes[1+honestWitnesses:], func(ctx context.Context) {
					defer context.AfterFunc(ctx, giveUp)()
					close(withheld)
					wasSaved = <-isSaved
					w.stop(liar, down)
					must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
						return &rules.Change{Head: new(s.Head), Retire: []round.Number{1}}, nil
					}))
					must.Do(os.RemoveAll(filepath.Join(w.diskOf(liar), "witnessed")))
					w.start(liar)
				})
				if wasSaved != (honestWitnesses == 2) {
					w.Errorf("the bank is told that its update is saved: %v", wasSaved)
				}
				time.Sleep(wait)
				w.submit(1, 1, 2, 3)
				time.Sleep(wait)
				if isPublished := w.state().Latest == 1; isPublished == wasSaved {
					w.Errorf("promises 2 and 10: the update was saved: %v; the round publishes without it: %v",
						wasSaved, isPublished)
				}
			})
		})
	}
}

// Bug 135.
func TestOfFiveNodesALiarAndOneOtherConfirmNoOrder(t *testing.T) { expectNoOrderOnTwoWords(t, 5) }
func TestOfFourNodesALiarAndOneOtherConfirmNoOrder(t *testing.T) { expectNoOrderOnTwoWords(t, 4) }

func expectNoOrderOnTwoWords(t *testing.T, size int) {
	inMemory(t, specOf(size, 4, 0), func(w *world) {
		nodes := w.byRole()
		w.liarOfFive(nodes[0])
		w.withhold(nodes[2:], func(ctx context.Context) {
			_, err := operate.SetCap(ctx, w.operator, round.Bank(bankName(3)), 0)
			if len(w.state().Orders) == 0 {
				w.Fatal("the order was not even filed")
			}
			if err == nil {
				w.Error("promise 10: the operator is told that an order holds, which only one honest node has")
			}
		})
		must.Get(operate.SetCap(w.Context(), w.operator, round.Bank(bankName(3)), 0))
	})
}

// Bug 135. The second node hears only the liar, as it would if the other three were dead.
func TestOfFiveNodesALiarAndOneOtherConfirmNoRevocationOfASoundNode(t *testing.T) {
	if knownbug.Stands(t, "bug 135", "the operator is told that a revocation holds") {
		return
	}
	inMemory(t, specOf(5, 4, 0), func(w *world) {
		nodes := w.byRole()
		liar, cutOff := nodes[0], nodes[1]
		time.Sleep(time.Second)
		w.liarOfFive(liar)
		lie := w.tamper
		w.intercept(func(e *exchange) {
			ends := []string{e.from.Name, e.URL.Hostname()}
			if !strings.HasSuffix(e.URL.Path, "/testimony") || !slices.Contains(ends, cutOff) || slices.Contains(ends, liar) {
				lie(e)
			}
		})
		w.withhold(nodes[2:], func(ctx context.Context) {
			if _, err := operate.Revoke(ctx, w.operator, round.RevocationOfNode(round.NodeName(nodes[4]))); err == nil {
				w.Error("the operator is told that a revocation holds, which only one honest node has")
			}
		})
	})
}

// Bug 135. The bank reaches only the liar, and a node that is cut off with it and may have missed a new key.
func TestOfFiveNodesALiarAndOneOtherNameNoKey(t *testing.T) { expectNoKeyOnTwoWords(t, 5) }
func TestOfFourNodesALiarAndOneOtherNameNoKey(t *testing.T) { expectNoKeyOnTwoWords(t, 4) }

func expectNoKeyOnTwoWords(t *testing.T, size int) {
	inMemory(t, specOf(size, 4, 0), func(w *world) {
		w.liarOfFive(nodeName(0))
		lie, isKeptFromOthers := w.tamper, atomic.Bool{}
		w.intercept(func(e *exchange) {
			if !isKeptFromOthers.Load() || e.URL.Path != "/v1/mail" || e.URL.Hostname() <= nodeName(1) {
				lie(e)
			}
		})
		isKeptFromOthers.Store(true)
		w.expectRefusal("promise 10", "a key that two nodes name", w.offer(0, 1, 1), client.ErrUnavailable, "round's key")
		isKeptFromOthers.Store(false)
		must.Do(w.offer(0, 1, 1))
	})
}

// The lost nodes swallow every call, so each is waited for as long as anybody is willing to.
func TestALostSiteStopsNeitherReceiptsNorRounds(t *testing.T) {
	for _, size := range []struct{ nodes, lost, groupBanks int }{{5, 2, 0}, {12, 4, 0}, {12, 4, 2}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			spec := specOf(size.nodes, 4, 0)
			spec.Federation.GroupBanks, spec.Federation.Quorum = size.groupBanks, 4 // They take turns, so none may be late.
			for i := range spec.Nodes {
				spec.Nodes[i].Config.Zone = fmt.Sprint("site-", i%3)
			}
			inMemory(t, spec, func(w *world) {
				w.play(1, 0, 1, 2, 3)
				for i := range size.lost {
					w.stop(nodeName(3 * i))
				}
				w.intercept(func(e *exchange) {
					if w.node(e.URL.Hostname()).ctx.Err() != nil {
						clock.Sleep(e.Context(), timing.ProbeTimeout)
					}
					e.deliver()
				})
				w.play(2, 0, 1, 2, 3)
				w.play(3, 0, 1, 2, 3)
			})
		})
	}
}

// The first honest witness confirms, gets a new disk and hears all the others. Only then does the liar show the
// receipt to the second.
func TestAWitnessThatLosesItsDiskBeforeTheNextConfirmsIsAskedAgain(t *testing.T) {
	inMemory(t, specOf(5, 4, 0), func(w *world) {
		nodes := w.byRole()
		first, second := nodes[3], nodes[4]
		var confirmations atomic.Int64
		var isBack, mayConfirmAgain atomic.Bool
		w.intercept(func(e *exchange) {
			to, isConfirm := e.URL.Hostname(), strings.HasSuffix(e.URL.Path, "/confirm")
			firstAnswers := confirmations.Load() == 0 || mayConfirmAgain.Load()
			if !isConfirm || to == first && firstAnswers || to == second && isBack.Load() {
				e.deliver()
			}
			if isConfirm && to == first && e.status == http.StatusOK {
				confirmations.Add(1)
			}
		})
		submitted := make(chan error, 1)
		go func() { submitted <- w.offer(0, 1, 1) }()
		for confirmations.Load() == 0 {
			time.Sleep(timing.QuickRetry)
		}
		w.stop(first)
		must.Do(os.RemoveAll(w.diskOf(first)))
		w.start(first)
		time.Sleep(timing.ProbeTimeout)
		before := confirmations.Load()
		isBack.Store(true)
		time.Sleep(5 * timing.ProbeTimeout) // The second confirms meanwhile.
		mayConfirmAgain.Store(true)
		must.Do(<-submitted)
		if confirmations.Load() == before {
			w.Error("promise 2: the bank counts a witness that has lost its disk since it confirmed the receipt")
		}
	})
}

// Bug 275. No node hears either witness once the first is revoked, as if the liar had filed both orders together.
func TestTwoWitnessesThatAreRevokedTogetherCostNoReceipt(t *testing.T) {
	inMemory(t, specOf(9, 4, 0), func(w *world) {
		nodes := w.byRole()
		liar, witnesses := nodes[0], nodes[1:3]
		w.liarOfFive(liar)
		lie, began, withheld := w.tamper, make(chan struct{}), make(chan struct{})
		atCommit := sync.OnceFunc(func() { close(began); <-withheld })
		w.intercept(func(e *exchange) {
			if strings.HasSuffix(e.URL.Path, "/commit") {
				atCommit()
			}
			lie(e)
			var answer map[string]json.RawMessage
			if strings.Contains(string(e.body), "wants_handover") && json.Unmarshal(e.answer, &answer) == nil {
				delete(answer, "handover")
				e.answer = must.Get(json.Marshal(answer))
			}
		})
		submitted := make(chan error, 1)
		go func() { submitted <- w.offer(0, 1, 1) }()
		<-began
		w.withhold(nodes[3:], func(context.Context) {
			close(withheld)
			must.Do(<-submitted)
			w.stop(liar)
			must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
				return &rules.Change{Head: new(s.Head), Retire: []round.Number{1}}, nil
			}))
			must.Do(os.Remove(filepath.Join(w.diskOf(liar), "witnessed")))
			w.start(liar)
		})
		time.Sleep(wait)
		for _, name := range witnesses {
			must.Get(operate.Revoke(w.Context(), w.operator, round.RevocationOfNode(round.NodeName(name))))
			w.stop(name)
		}
		time.Sleep(wait)
		w.submit(1, 1, 2, 3)
		if time.Sleep(wait); w.state().Latest == 1 {
			w.Fatal("promise 2: the round publishes without an update that was saved")
		}
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "it lacks a receipt"))
		w.submit(2, 1, 2, 3)
		w.within(wait, "round 2", func(s *rules.State) bool { return s.Latest == 2 })
	})
}

// The liar plays dead to the nodes, and an honest one then stops. The bank reaches the liar and one of the other two.
func TestOfFourNodesALiarThatPlaysDeadIsNoSecondWitness(t *testing.T) {
	inMemory(t, specOf(4, 4, 0), func(w *world) {
		nodes := w.byRole()
		liar, unreached, down := nodes[0], nodes[2], nodes[3]
		time.Sleep(time.Second)
		w.liarOfFive(liar)
		lie, isReached := w.tamper, atomic.Bool{}
		w.intercept(func(e *exchange) {
			to, path := e.URL.Hostname(), e.URL.Path
			isForReceipt := strings.HasSuffix(path, "/confirm") || strings.HasSuffix(path, "/commit")
			playsDead := strings.HasSuffix(path, "/testimony") && (to == liar || e.from.Name == liar)
			if !playsDead && (!isForReceipt || to != unreached || isReached.Load()) {
				lie(e)
			}
		})
		time.Sleep(2 * timing.Idle)
		w.stop(down)
		time.Sleep(2 * timing.Idle)
		w.expectRefusal("promise 2", "a receipt with one honest witness", w.offer(0, 1, 1), client.ErrUnavailable, "")
		isReached.Store(true)
		w.stop(liar)
		must.Do(w.offer(1, 1, 1))
	})
}
