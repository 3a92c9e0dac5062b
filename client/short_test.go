package client_test

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// residents are banks that keep their clients from round to round.
type residents struct {
	*world
	banks []*client.Bank
	round uint64
}

func withResidents(t *testing.T, test func(*residents)) {
	const banks = 4
	spec := specOf(5, banks, 0)
	spec.Federation.Quorum = banks
	inMemory(t, spec, func(w *world) {
		r := &residents{world: w}
		for i := range banks {
			r.banks = append(r.banks, w.bank(i))
			defer r.banks[i].Close()
		}
		r.playAll()
		r.playAll()
		test(r)
	})
}

// playAll plays the next round, and returns how long the first bank took over its submit and over its fetch.
func (r *residents) playAll() (submit, fetch time.Duration) {
	r.round++
	var all sync.WaitGroup
	for i, bank := range r.banks {
		all.Go(func() {
			began, want := time.Now(), 1.5+float32(r.round)/100
			if _, err := bank.Submit(r.Context(), r.round, 1, constant(bank, float32(i)+float32(r.round)/100)); err != nil {
				r.Errorf("%s has no receipt for round %d: %v", bank.Name(), r.round, err)
			}
			submitted := time.Now()
			a, err := bank.Fetch(r.Context(), r.round, wait)
			if err != nil || slices.Min(a.Values) < want-1e-3 || slices.Max(a.Values) > want+1e-3 {
				r.Errorf("%s has not got the average of round %d: %v", bank.Name(), r.round, err)
			}
			if i == 0 {
				submit, fetch = submitted.Sub(began), time.Since(submitted)
			}
		})
	}
	all.Wait()
	return submit, fetch
}

func isOfFirstBank(e *exchange) bool {
	return e.from.Role == identity.Bank && e.from.Name == bankName(0)
}

// stepOf names the kind of a bank's call.
func stepOf(e *exchange) string {
	if strings.Contains(e.URL.Path, "/pieces/") {
		return "piece"
	} else if strings.Contains(e.URL.Path, "/shards/") {
		return "shard"
	}
	return path.Base(e.URL.Path)
}

func TestAShortRoundTakesABankFiveSteps(t *testing.T) {
	withResidents(t, func(r *residents) {
		var mu sync.Mutex
		calls := map[string]int{}
		r.interceptOnly(func(e *exchange) {
			if isOfFirstBank(e) {
				mu.Lock()
				calls[stepOf(e)]++
				mu.Unlock()
			}
			e.deliver()
		})
		r.playAll()
		mu.Lock()
		defer mu.Unlock()
		if want := map[string]int{"mail": 5, "piece": 3, "commit": 1, "confirm": 2, "manifest": 3}; !maps.Equal(calls, want) {
			r.Errorf("the bank made the calls %v, want %v", calls, want)
		}
	})
}

// Only the bank's way to the node is cut, so the cluster has no reason to replace that.
func TestInAShortRoundABankWaitsForNoSilentNode(t *testing.T) {
	for _, step := range []string{"mail", "piece", "commit", "confirm", "manifest", "shard"} {
		t.Run(step, func(t *testing.T) {
			withResidents(t, func(r *residents) {
				healthySubmit, healthyFetch := r.playAll()
				var mu sync.Mutex
				silent := ""
				r.interceptOnly(func(e *exchange) {
					mu.Lock()
					if isOfFirstBank(e) && silent == "" && stepOf(e) == step {
						silent = e.URL.Host
					}
					isCut := isOfFirstBank(e) && e.URL.Host == silent
					mu.Unlock()
					if isCut {
						clock.Sleep(e.Context(), time.Hour)
						return
					}
					if query := e.URL.Query(); step == "shard" {
						query.Del("with")
						e.URL.RawQuery = query.Encode()
					}
					e.deliver()
				})
				submit, fetch := r.playAll()
				if lost := submit + fetch - healthySubmit - healthyFetch; silent == "" || lost > 600*time.Millisecond {
					r.Errorf("with %q silent, the submit took %s and the fetch %s, and otherwise %s and %s",
						silent, submit, fetch, healthySubmit, healthyFetch)
				}
			})
		})
	}
}

func TestAFalseShardThatComesWithTheManifestIsNotUsed(t *testing.T) {
	withResidents(t, func(r *residents) {
		var mu sync.Mutex
		spoiled := 0
		r.interceptOnly(func(e *exchange) {
			if e.deliver(); e.header.Get(api.HeaderManifestBytes) != "" {
				mu.Lock()
				defer mu.Unlock()
				spoiled++
				e.answer[len(e.answer)-100] ^= 0x40
			}
		})
		if r.playAll(); spoiled != len(r.banks) {
			r.Errorf("%d shards came with a manifest", spoiled)
		}
	})
}

func TestABankWhoseLinkHasBecomeSlowSendsItsUpdateOnlyOnce(t *testing.T) {
	withResidents(t, func(r *residents) {
		link, delivered := make(chan struct{}, 1), 0
		r.interceptOnly(func(e *exchange) {
			if isOfFirstBank(e) && stepOf(e) == "piece" {
				link <- struct{}{}
				hasPassed := clock.Sleep(e.Context(), 600*time.Millisecond)
				if hasPassed {
					delivered++
				}
				if <-link; !hasPassed {
					return
				}
			}
			e.deliver()
		})
		const rounds = 6
		for range rounds {
			r.playAll()
		}
		if link <- struct{}{}; delivered != rounds {
			r.Errorf("the link carried %d pieces in %d rounds", delivered, rounds)
		}
		<-link
	})
}

// The node answers pings, as one behind a lossy link does.
func TestInAShortRoundALateQuestionAboutTheDisksGetsASecond(t *testing.T) {
	withResidents(t, func(r *residents) {
		var stalled sync.Map
		r.interceptOnly(func(e *exchange) {
			step := stepOf(e)
			if e.deliver(); !isOfFirstBank(e) || step != "commit" && step != "copies" {
				return
			}
			if _, isSecond := stalled.LoadOrStore(step, true); !isSecond {
				clock.Sleep(e.Context(), time.Hour) // The answer to a second commit says nothing of the disks.
			}
		})
		submit, _ := r.playAll()
		if _, hasAsked := stalled.Load("copies"); !hasAsked || submit > 2*time.Second {
			r.Errorf("the submit took %s, and the bank asked about the disks: %v", submit, hasAsked)
		}
	})
}

func TestAPieceThatIsNoLongerNeededSoonFreesItsLink(t *testing.T) {
	withResidents(t, func(r *residents) {
		var once sync.Once
		lasted := make(chan time.Duration, 1)
		r.interceptOnly(func(e *exchange) {
			isStalled, began := false, time.Now()
			if isOfFirstBank(e) && stepOf(e) == "piece" {
				once.Do(func() { isStalled = true })
			}
			if !isStalled {
				e.deliver()
				return
			}
			clock.Sleep(e.Context(), time.Hour)
			lasted <- time.Since(began)
		})
		r.playAll()
		if took := <-lasted; took > time.Second {
			r.Errorf("the third piece was under way for %s", took)
		}
	})
}
