package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node tells only of what it lacks itself. Here the first two nodes that are asked lack nothing, and the third does.
func TestALostPieceIsNoticedThoughTheFirstTwoNodesLackNothing(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0)
		var mu sync.Mutex
		content := map[string]bool{}
		w.intercept(func(e *exchange) {
			e.deliver()
			if !strings.HasSuffix(e.URL.Path, "/rounds/1") || e.wasGivenUp() {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if len(content) < 2 {
				content[e.URL.Host] = true
			}
			var info api.RoundInfo
			must.Do(json.Unmarshal(e.answer, &info))
			info.Phase = round.Published
			if !content[e.URL.Host] {
				info.Lacking = []int{0}
			}
			e.answer = must.Get(json.Marshal(info))
		})
		if need := w.operator.NeedOfUpdate(w.Context(), 1, wait); need.IsOver || !need.IsLacking() {
			w.Errorf("a replica lacks a piece, and the caller finds %+v", need)
		}
	})
}

// loss plays a cluster in which no round retires, and notes where the first bank offers pieces again.
type loss struct {
	*world
	mu sync.Mutex
	// asked has the nodes in the order in which the bank has first asked them about the round.
	asked, offeredTo []string
	// hasBegun is set by the bank's first commit after the rounds have been played.
	hasPlayed, hasBegun bool
}

// lose has rounds up to n publish, and then lets say change what the nodes answer about them. place is the node's
// place in asked, which counts from the bank's next commit. If say returns false, the node stays silent.
func (w *world) lose(n uint64, say func(place int, info *api.RoundInfo) bool) *loss {
	l := &loss{world: w}
	w.intercept(func(e *exchange) {
		e.deliver()
		if e.from.Name == bankName(0) && !l.tamper(e, n, say) {
			<-e.Context().Done()
			e.status = 0
		}
	})
	for i := range n {
		w.play(i+1, 0, 1, 2)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasPlayed = true
	return l
}

func (l *loss) tamper(e *exchange, n uint64, say func(int, *api.RoundInfo) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	node := e.URL.Hostname()
	l.hasBegun = l.hasBegun || l.hasPlayed && strings.HasSuffix(e.URL.Path, "/commit")
	if l.hasBegun && isOffer(e, n) {
		l.offeredTo = append(l.offeredTo, node)
	}
	var info api.RoundInfo
	if strings.Count(e.URL.Path, "/") != 3 || !strings.HasPrefix(e.URL.Path, "/v1/rounds/") ||
		e.status != http.StatusOK || json.Unmarshal(e.answer, &info) != nil || info.Phase == round.Open {
		return true
	}
	info.Phase = round.Published
	if l.hasBegun && !slices.Contains(l.asked, node) {
		l.asked = append(l.asked, node)
	}
	answers := !l.hasBegun || say(slices.Index(l.asked, node), &info)
	e.answer = must.Get(json.Marshal(info))
	return answers
}

func TestABankAsksAboutItsLastRoundUnlessTwoNodesCalledItOverWithTheKey(t *testing.T) {
	for sure, wantsQuestions := range map[int]bool{3: false, 1: true} {
		t.Run(fmt.Sprint(sure), func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				w.submit(1, 0, 1, 2)
				time.Sleep(time.Minute)
				w.stop(nodeName(2)) // so that the first node is one of the two that the bank asks
				var asked atomic.Bool
				w.interceptOnly(func(e *exchange) {
					e.deliver()
					if e.URL.Hostname() >= nodeName(sure) {
						e.sayOnlyTheKey()
					}
					if e.URL.Path == "/v1/rounds/1" {
						asked.Store(true)
					}
				})
				w.submit(2, 0)
				kept := must.Get(filepath.Glob(filepath.Join(w.stateOf(0, "outbox"), "1-*.bin")))
				if asked.Load() != wantsQuestions || len(kept) > 0 {
					w.Errorf("the bank asked about the round: %t, and keeps %v", asked.Load(), kept)
				}
			})
		})
	}
}

func isOffer(e *exchange, n uint64) bool {
	return strings.HasPrefix(e.URL.Path, fmt.Sprintf("/v1/rounds/%d/", n)) &&
		(strings.Contains(e.URL.Path, "/acks/") || strings.Contains(e.URL.Path, "/pieces/"))
}

// wantOfferAt wants the bank to have offered a piece to the node at a place.
func (l *loss) wantOfferAt(place int) {
	l.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.asked) <= place || !slices.Contains(l.offeredTo, l.asked[place]) {
		l.Errorf("the bank asked %v, of which number %d lacks a piece, and offered it to %v", l.asked, place+1, l.offeredTo)
	}
}

func TestASilentReplicaOfOneRoundKeepsNoLaterRoundFromBeingMended(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		l := w.lose(2, func(place int, info *api.RoundInfo) bool {
			if info.Round == 2 {
				info.Lacking = []int{0}
			}
			return info.Round == 2 || place != 2
		})
		w.submit(3, 0)
		l.wantOfferAt(0)
	})
}

func TestAPausedNodeThatIsAskedFirstKeepsNoRoundFromBeingMended(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		l := w.lose(1, func(place int, info *api.RoundInfo) bool {
			if place == 2 {
				info.Lacking = []int{0}
			}
			return place != 0
		})
		w.submit(2, 0)
		l.wantOfferAt(2)
	})
}

func TestALyingNodeKeepsNoRoundFromBeingMended(t *testing.T) {
	for name, lie := range map[string]func(*api.RoundInfo){
		"that it has retired": func(info *api.RoundInfo) { info.Phase = round.Retired },
		"that it is open":     func(info *api.RoundInfo) { info.Phase = round.Open },
		"of its replicas":     func(info *api.RoundInfo) { info.PieceReplicas[0] = round.ReplicaSet{} },
		"that they are down": func(info *api.RoundInfo) {
			for i := range info.Nodes {
				info.Nodes[i].Down = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				l := w.lose(1, func(place int, info *api.RoundInfo) bool {
					if place == 0 {
						lie(info)
					} else if place == 2 {
						info.Lacking = []int{0}
					}
					return true
				})
				w.submit(2, 0)
				l.wantOfferAt(2)
			})
		})
	}
}

// The node at which the bank waits never says that the round has closed.
func TestAWaitingBankMendsARoundThatOneNodeCallsOpen(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.submit(1, 0)
		var hasOffered atomic.Bool
		w.intercept(func(e *exchange) {
			e.deliver()
			if isOffer(e, 1) {
				hasOffered.Store(true)
			}
			if info := new(api.RoundInfo); e.URL.RequestURI() == "/v1/rounds/1" && json.Unmarshal(e.answer, info) == nil {
				info.Phase, info.Lacking = round.Closed, []int{0}
				e.answer = must.Get(json.Marshal(info))
			}
		})
		_, _ = w.bank(0).Fetch(w.Context(), 1, wait) // The round has no quorum.
		if !hasOffered.Load() {
			w.Error("the bank has offered nothing")
		}
	})
}

// Any node can have a bank send it pieces. This one takes them, and never answers.
func TestANodeThatAsksForPiecesHoldsNoSubmitUpForLong(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.lose(1, func(_ int, info *api.RoundInfo) bool { info.Lacking = []int{0}; return true })
		w.holdOffers()
		began := time.Now()
		if w.submit(2, 0); time.Since(began) > time.Minute {
			w.Errorf("the submit took %v", time.Since(began))
		}
	})
}

// The node that is asked first says that the round is open, and the others that it has closed.
func TestALyingNodeKeepsNoBankFromSendingItsSharesAgain(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.submit(1, 0)
		var liar atomic.Value
		var hasSent atomic.Bool
		w.intercept(func(e *exchange) {
			e.deliver()
			if e.URL.Path == "/v1/rounds/1/shares" {
				hasSent.Store(true)
			}
			if info := new(api.RoundInfo); e.URL.RequestURI() == "/v1/rounds/1" && json.Unmarshal(e.answer, info) == nil {
				if liar.CompareAndSwap(nil, e.URL.Host); liar.Load() != e.URL.Host {
					info.Phase = round.Closed
				}
				e.answer = must.Get(json.Marshal(info))
			}
		})
		bank := w.bank(0)
		if _, err := bank.Submit(w.Context(), 1, 1, constant(bank, 0.01)); !hasSent.Load() {
			w.Errorf("the bank has sent no shares: %v", err)
		}
	})
}

// The liar is the first node that this bank asks. It says of every round that it has yet to retire, and lacks a piece.
func TestALyingNodeMakesNoBankKeepAndSendARoundThatHasRetired(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inMemory(t, specOf(nodes, 3, 0), func(w *world) {
				w.submit(1, 0, 1, 2)
				w.within(wait, "retirement", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
				var liar atomic.Value
				var hasOffered atomic.Bool
				w.intercept(func(e *exchange) {
					e.deliver()
					if e.from.Name == bankName(0) && isOffer(e, 1) {
						hasOffered.Store(true)
					}
					info := new(api.RoundInfo)
					if e.from.Name != bankName(0) || e.URL.RequestURI() != "/v1/rounds/1" ||
						json.Unmarshal(e.answer, info) != nil {
						return
					}
					if liar.CompareAndSwap(nil, e.URL.Host); liar.Load() == e.URL.Host {
						info.Phase, info.Lacking = round.Published, []int{0}
					}
					if nodes > 3 { // as when the round has expired, no answer leads the bank to a third node
						for i := range info.Nodes {
							info.Nodes[i].Down = true
						}
					}
					e.answer = must.Get(json.Marshal(info))
				})
				w.submit(2, 0)
				kept := must.Get(filepath.Glob(filepath.Join(w.stateOf(0, "outbox"), "*.bin")))
				if len(kept) != 1 || hasOffered.Load() {
					w.Errorf("the bank keeps %v, and has offered round 1: %t", kept, hasOffered.Load())
				}
			})
		})
	}
}

// The first and the third node to answer saw three copies of the result. The others have lost theirs since.
func TestTwoNodesThatLackAPieceOutweighTwoThatCallTheRoundOver(t *testing.T) {
	inMemory(t, specOf(5, 3, 0), func(w *world) {
		w.submit(1, 0)
		var mu sync.Mutex
		unasked := []string{nodeName(0), nodeName(1), nodeName(2), nodeName(3), nodeName(4)}
		w.intercept(func(e *exchange) {
			e.deliver()
			mu.Lock()
			defer mu.Unlock()
			info := new(api.RoundInfo)
			if e.URL.RequestURI() == "/v1/rounds/1" && json.Unmarshal(e.answer, info) == nil {
				unasked = slices.DeleteFunc(unasked, func(name string) bool { return name == e.URL.Hostname() })
				if info.Phase = round.Retired; len(unasked) != 4 && len(unasked) != 2 {
					info.InDoubt, info.Lacking = true, []int{0}
				}
				for i := 0; len(unasked) == 3 && i < 3; i++ {
					name := round.NodeName(unasked[i])
					info.PieceReplicas[0][i], info.Nodes = name, append(info.Nodes[:i], api.Address{Name: name})
				}
				e.answer = must.Get(json.Marshal(info))
			}
		})
		if need := w.operator.NeedOfUpdate(w.Context(), 1, wait); need.IsOver || !need.IsLacking() {
			w.Errorf("three nodes lack a piece, and the caller finds %+v", need)
		}
	})
}

// The liar takes the pieces that it has asked for, and says for ever that it is working on them.
func TestANodeThatAsksForPiecesHoldsNoRepeatedSubmitUpForLong(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.lose(1, func(_ int, info *api.RoundInfo) bool { info.Lacking = []int{0}; return true }).hasBegun = true
		w.holdOffers()
		bank, began := w.bank(0), time.Now()
		_, err := bank.Submit(w.Context(), 1, 1, constant(bank, 0.01))
		if !errors.Is(err, client.ErrDuplicate) || time.Since(began) > 150*time.Second {
			w.Errorf("the submit took %v, and says %v", time.Since(began), err)
		}
	})
}

// holdOffers has the nodes never answer an offer for round 1, though they say that they are working on it.
func (w *world) holdOffers() {
	others := w.tamper
	w.intercept(func(e *exchange) {
		if isOffer(e, 1) {
			<-e.Context().Done()
		} else if others(e); e.URL.Path == api.PingPath && e.header != nil {
			e.header.Set("Sealedsum-Call-State", "working")
		}
	})
}

func TestAFetchEndsWithItsWaitThoughANodeTakesItsPiecesSlowly(t *testing.T) {
	for wait, limit := range map[time.Duration]time.Duration{time.Second: 6 * time.Second, time.Minute: 61 * time.Second} {
		t.Run(wait.String(), func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				w.submit(1, 0)
				w.intercept(func(e *exchange) {
					e.deliver()
					info, refused := new(api.RoundInfo), new(refusal.Error)
					if e.URL.RequestURI() == "/v1/rounds/1" && json.Unmarshal(e.answer, info) == nil {
						info.Phase, info.Lacking = round.Closed, []int{0}
						e.answer = must.Get(json.Marshal(info))
					}
					if json.Unmarshal(e.answer, refused) == nil && refused.Code == refusal.NotPublished {
						refused.Closed = true
						e.answer = must.Get(json.Marshal(refused))
					}
				})
				w.holdOffers()
				var hasOffered atomic.Bool
				holding := w.tamper
				w.intercept(func(e *exchange) {
					hasOffered.CompareAndSwap(false, isOffer(e, 1))
					holding(e)
				})
				began := time.Now()
				_, err := w.bank(0).Fetch(w.Context(), 1, wait)
				if took := time.Since(began); !errors.Is(err, client.ErrNotPublished) || took > limit || !hasOffered.Load() {
					w.Errorf("a wait of %v ended after %v with %v; pieces were offered: %v", wait, took, err, hasOffered.Load())
				}
			})
		})
	}
}

func TestAFetchEndsWithItsWaitThoughItMovesToAnotherNode(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.firstAskedLies("/manifest", func(e *exchange) { e.status = 0 }) // The connection breaks as the wait ends.
		began := time.Now()
		_, err := w.bank(0).Fetch(w.Context(), 1, 5*time.Second)
		if took := time.Since(began); !errors.Is(err, client.ErrNotPublished) || took > 6*time.Second {
			w.Errorf("a wait of 5s ended after %v with %v", took, err)
		}
	})
}
