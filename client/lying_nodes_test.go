package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// In these tests the nodes play a round by themselves, and keep whatever a real client signs or sends for it.

const noReading = "promise 13, that no bank can read another's update"

// stage answers banks in the nodes' place. Any round is open, every piece is taken, and each claim is kept and refused.
type stage struct {
	info api.RoundInfo

	mu     sync.Mutex
	claims map[round.Number][]record.Claim
	// previous is given as the manifest before the round, and orders as the chain. Either may be nil.
	previous *record.Manifest
	orders   []*policy.SignedOrder
}

func (w *world) newStage() *stage {
	info := must.Get(w.operator.Round(w.Context(), w.state().Newest))
	s := &stage{info: *info, claims: map[round.Number][]record.Claim{}}
	w.intercept(s.answer)
	return s
}

func (e *exchange) reply(body []byte) {
	e.status, e.header, e.answer = http.StatusOK, http.Header{}, body
}

func (s *stage) answer(e *exchange) {
	if e.from.Role != identity.Bank || !s.lie(e) {
		e.deliver()
	}
}

func (s *stage) lie(e *exchange) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var n round.Number
	var rest string
	fmt.Sscanf(e.URL.Path, "/v1/rounds/%d/%s", &n, &rest)
	switch {
	case rest == "begin":
		info := s.info
		if info.Round = n; s.previous != nil {
			info.Previous = s.previous.Round
		}
		e.reply(must.Get(json.Marshal(info)))
	case rest == "manifest" && s.previous != nil && n == s.previous.Round:
		e.reply(record.Shorten(s.previous.Bytes(), record.Bare))
	case rest == "commit":
		var claim record.Claim
		must.Do(json.Unmarshal(e.body, &claim))
		s.claims[n] = append(s.claims[n], claim)
		e.refuse(refusal.New(refusal.MissingAcks, "try again"))
	case n != 0 && e.Method != http.MethodGet:
		e.reply([]byte("{}"))
	case e.URL.Path == "/v1/orders" && s.orders != nil:
		after := must.Get(strconv.Atoi(e.URL.Query().Get("after")))
		e.reply(must.Get(json.Marshal(s.orders[after:])))
	default:
		return false
	}
	return true
}

func (s *stage) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
}

// envelopes returns the different ones that banks have sent for round n.
func (s *stage) envelopes(n round.Number) (all []*holders.Envelope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range s.claims[n] {
		if !slices.ContainsFunc(all, func(e *holders.Envelope) bool { return e.Header.Nonce() == claim.Nonce }) {
			all = append(all, new(holders.Envelope))
			must.Do(json.Unmarshal(claim.Envelope, all[len(all)-1]))
		}
	}
	return all
}

// holderAt returns a real holder, which only the test calls from then on.
func (w *world) holderAt(seat int) *holder.Holder {
	w.stop(holderName(seat))
	k := must.Get(kit.Open(dealer.HolderDir(w.dir, holderName(seat))))
	return must.Get(holder.Open(holder.Config{
		Dir: filepath.Join(k.Dir, holder.DataDir), Credentials: k.Credentials, Terms: k.Federation.Terms, Log: discard,
	}))
}

func giveShare(h *holder.Holder, seat int, e *holders.Envelope) {
	share := holders.Share{Header: e.Header, Sealed: e.Sealed[seat]}
	h.Answer(holders.Call{Scope: e.Header.Scope, Check: &holders.Check{Charter: &e.Charter, Share: share}})
}

// The nodes keep round 2 from the victim, so they could forge it for the others. They then say that round 4 follows
// a round 3 that they have made up. No holder has pledged in that one, and every bank would sign its hash.
func TestAMadeUpRoundDoesNotHideThatBanksTrainedFromDifferentResults(t *testing.T) {
	for name, lag := range map[string]uint64{"a lag": 1, "an abandoned round": 0} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 4), func(w *world) {
				w.play(1, 0, 1, 2, 3)
				// The nodes stall round 2 until an operator signs it away, and have it unmasked all the same.
				abandon := must.Get(w.state().Tip().Sign(w.operator.Credentials(), time.Now(),
					policy.Instruction{Abandon: &policy.Abandonment{Round: 2, Reason: "it is stuck"}}))
				w.submit(2, 1, 2, 3)
				for i := 1; i < 4; i++ {
					must.Get(w.bank(i).Fetch(w.Context(), 2, wait))
				}
				second := w.manifest(2)
				third := w.forge(2, func(m *record.Manifest) {
					m.Round, m.Previous, m.PreviousManifest = 3, 2, second.Hash()
					m.Shortcuts = record.ShortcutsOf(3, 2, second.Links())
				})
				s := w.newStage()
				if s.change(func() { s.previous = third }); lag == 0 {
					s.change(func() { s.orders = []*policy.SignedOrder{abandon} })
				}
				var errs [4]error
				for i, base := range []uint64{1, 2, 2, 2} {
					bank := w.bank(i)
					_, errs[i] = bank.SubmitLate(w.Context(), 4, base, lag*(2-base), 1, constant(bank, 0.5))
				}
				if sent := s.envelopes(4); len(sent) == 4 {
					h, call := w.holderAt(0), holders.Call{Scope: sent[0].Header.Scope, Unmask: &holders.Unmask{}}
					for _, e := range sent {
						giveShare(h, 0, e)
						call.Unmask.Banks = append(call.Unmask.Banks, holders.Listed{Bank: e.Header.Bank, Nonce: e.Header.Nonce()})
					}
					if h.Answer(call).Pledge != nil {
						w.Fatalf("%s: a holder pledged for one update from round 1 and three from round 2", noReading)
					}
				}
				w.expectRefusal(noReading, "a round that the bank did not train from", errs[0], client.ErrStale, "round 3")
			})
		})
	}
}

// Each encryption gets a challenge of its own, and eleven sketches of 384 numbers determine 4,000 values.
// A holder sketches only 8 uploads of a bank, but with the corrupt holders any one of the honest ones is enough.
func TestNodesCannotHaveTheSameValuesSketchedWithoutEnd(t *testing.T) {
	spec := specOf(3, 4, 4)
	spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), 100
	inMemory(t, spec, func(w *world) {
		for i := 1; i < 4; i++ {
			must.Do(w.offer(i, 1, 0.25))
		}
		var histories []*record.Manifest
		for i := range 11 {
			histories = append(histories, w.forge(1, func(m *record.Manifest) { m.Orders.Count = uint64(i) }))
		}
		s := w.newStage()
		var last error
		for _, m := range histories { // The bank's program tries again after each failure, as it is told to.
			s.change(func() { s.previous = m })
			last = w.offer(0, 2, 0.5)
		}
		w.intercept(nil)
		if err := w.offer(0, 2, 0.5); err != nil {
			w.Errorf("promise 10, that a fault costs only time: the first encryption, for the true history, gave %v", err)
		}
		honest, sketches := []*holder.Holder{w.holderAt(0), w.holderAt(1)}, 0
		for i, e := range s.envelopes(2) {
			giveShare(honest[i%2], i%2, e)
			part := holders.Call{Scope: e.Header.Scope, Part: &holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}}
			if honest[i%2].Answer(part).Part != nil {
				sketches++
			}
		}
		if sketches != 8 {
			w.Fatalf("%s: honest holders have sketched one update %d times in a round, want 8", noReading, sketches)
		}
		w.expectRefusal(noReading, "one more encryption", last, client.ErrForbidden, "8 times")
	})
}

func TestKeptSharesAreNotSentUnderTermsThatTheBankHasGivenUp(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		s := w.newStage()
		s.change(func() { s.info.Terms.Quorum = 4 })
		w.offer(0, 1, 1)
		dir := dealer.BankDir(w.dir, bankName(0))
		stricter := must.Get(client.Open(dir, client.Options{LeastQuorum: 4}))
		client.ConnectThrough(stricter, w.networkOf(must.Get(kit.Open(dir)))).Submit(w.Context(), 1, 1, constant(stricter, 1))
		if sent := s.envelopes(1); sent[len(sent)-1].Header.Terms.Quorum != 4 {
			w.Errorf("%s: a bank that asks for a quorum of 4 told the holders that %s will do",
				noReading, sent[len(sent)-1].Header.Terms)
		}
	})
}

// A node holds an upload up until the bank's program has begun another, of the same values, to the next round.
func TestTwoCallsAtOnceDoNotSignTheSameValuesForTwoRounds(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		s, isHeld, release := w.newStage(), make(chan struct{}), make(chan struct{})
		hold := sync.OnceFunc(func() { close(isHeld) })
		w.intercept(func(e *exchange) {
			if strings.HasPrefix(e.URL.Path, "/v1/rounds/1/pieces/") {
				hold()
				<-release
			}
			s.answer(e)
		})
		first := make(chan error)
		go func() { first <- w.offer(0, 1, 1) }()
		<-isHeld
		w.offer(0, 2, 1)
		close(release)
		err := <-first
		if len(s.claims[1]) > 0 && len(s.claims[2]) > 0 {
			w.Fatalf("%s: the same values are signed for rounds 1 and 2, and may enter both", promiseOfSums)
		}
		w.expectRefusal(promiseOfSums, "the call that was held up", err, client.ErrStale, "meanwhile")
	})
}

func TestANodeCannotAskForCiphertextThatWasNeverSentUnderAnExpelledBanksKey(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.refuseCalls("/pieces/", refusal.Unavailable)
		w.expectRefusal("promise 10", "an outage", w.offer(0, 1, 1), client.ErrUnavailable, "")
		w.intercept(nil)
		info := must.Get(w.operator.Round(w.Context(), 1))
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "bank", Name: bankName(3)}))
		w.rotate(nil)
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "its key is an expelled bank's"))

		var pieces atomic.Int64
		info.Lacking = []int{0}
		w.intercept(func(e *exchange) {
			switch isLiar := e.from.Role == identity.Bank && e.URL.Hostname() == nodeName(0); {
			case isLiar && e.URL.Path == "/v1/rounds/1":
				e.reply(must.Get(json.Marshal(info)))
			case isLiar && strings.HasPrefix(e.URL.Path, "/v1/rounds/1/pieces/"):
				pieces.Add(1)
				e.reply([]byte("{}"))
			case isLiar && strings.HasPrefix(e.URL.Path, "/v1/rounds/1/shards/"):
				e.refuse(refusal.New(refusal.NotHeld, "send it"))
			default:
				e.deliver()
			}
		})
		w.stop(nodeName(2)) // so that the liar is one of the two that the bank asks
		w.submit(2, 0)
		if pieces.Load() > 0 {
			w.Errorf("promise 12, that no node brings back a key which an expelled bank holds: it got a whole update")
		}
	})
}

// The round publishes without the bank, which notes the result before its download. That is no sign of a claim.
func TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.refuseCalls("/pieces/", refusal.Unavailable)
		w.expectRefusal("promise 10", "an outage", w.offer(0, 1, 1), client.ErrUnavailable, "")
		w.intercept(nil)
		info := must.Get(w.operator.Round(w.Context(), 1))
		w.submit(1, 1, 2, 3)
		w.manifest(1)
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "bank", Name: bankName(3)}))
		w.rotate(nil)

		var pieces, downloads, lies atomic.Int64
		info.Lacking = []int{0}
		// A bank asks what is lacking once its download has stood still for 18 s. It has given up its first request
		// by then, so a later one must get through.
		heldUntil := sync.OnceValue(func() time.Time { return time.Now().Add(20 * time.Second) })
		w.intercept(func(e *exchange) {
			rest, isOfRound := strings.CutPrefix(e.URL.Path, "/v1/rounds/1")
			switch isLiar := e.URL.Hostname() == nodeName(0); {
			case e.from.Role != identity.Bank || !isOfRound:
				e.deliver()
			case isLiar && rest == "":
				lie := *info
				if downloads.Load() == 0 { // To call the round open now would only keep the bank waiting.
					lie.Phase = round.Published
				} else {
					lies.Add(1)
				}
				e.reply(must.Get(json.Marshal(lie)))
			case isLiar && strings.HasPrefix(rest, "/pieces/"):
				pieces.Add(1)
				e.reply([]byte("{}"))
			case isLiar && e.Method != http.MethodGet:
				e.refuse(refusal.New(refusal.NotHeld, "send it"))
			case e.Method == http.MethodGet && strings.HasPrefix(rest, "/shards/"):
				downloads.Add(1)
				time.Sleep(time.Until(heldUntil()))
				e.deliver()
			default:
				e.deliver()
			}
		})
		w.stop(nodeName(2)) // so that the liar is one of the two that the bank asks
		w.expect(1, 1, 2, 3)
		if pieces.Load() > 0 || lies.Load() == 0 || downloads.Load() == 0 {
			w.Errorf("promise 12, that no node brings back a key which an expelled bank holds: it got %d pieces "+
				"for %d lies during %d slow downloads", pieces.Load(), lies.Load(), downloads.Load())
		}
	})
}

// The federation began without key holders. Every bank has accepted a key with some, and an operator has published it.
func TestNodesCannotKeepABankFromTheKeyHoldersThatItHasAccepted(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		old := w.firstKey()
		var cards []holders.Card
		for seat := range 4 {
			card, _, err := holder.Init(w.TempDir(), holderName(seat))
			must.Do(err)
			cards = append(cards, card)
		}
		next := must.Get(w.newKeyHeldBy().WithHolders(must.Get(sharing.NewPanel(cards, 3))))
		w.rotateTo(next)
		w.play(1, 0, 1, 2) // Nobody has accepted it yet.
		federation := must.Get(kit.ReadFederation(dealer.BankDir(w.dir, bankName(0))))
		federation.AcceptedKeys = []round.KeyID{next.ID()}
		must.Do(federation.Write(dealer.BankDir(w.dir, bankName(0))))
		w.expectRefusal("promise 7", "a repeated submission", w.offer(0, 1, 0.01), client.ErrDuplicate, "")

		s := w.newStage()
		w.intercept(func(e *exchange) {
			if s.answer(e); e.URL.Path == "/v1/mail" {
				e.reply(must.Get(json.Marshal(api.Mail{Key: old.ID()})))
			}
		})
		err := w.offer(0, 2, 1)
		if len(s.claims[2]) > 0 {
			w.Fatalf("%s: the bank uploaded under the secret that all banks share", noReading)
		}
		w.expectRefusal(noReading, "the old key", err, client.ErrTerms, "has accepted key")
	})
}

func TestNodesCannotKeepABankOnTheKeyHoldersThatItHasReplaced(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 114", "the bank uploads under the holders that it has replaced") {
		return
	}
	t.Run("all four", func(t *testing.T) {
		inMemory(t, specOf(3, 4, 4), func(w *world) {
			var cards []holders.Card
			for seat := range 4 {
				card, _, err := holder.Init(w.TempDir(), holderName(seat))
				must.Do(err)
				cards = append(cards, card)
			}
			next := must.Get(w.newKeyHeldBy().WithHolders(must.Get(sharing.NewPanel(cards, 3))))
			w.announce(next) // The nodes never name it.
			w.play(1, 0, 1, 2, 3)
			federation := must.Get(kit.ReadFederation(dealer.BankDir(w.dir, bankName(0))))
			federation.AcceptedKeys = []round.KeyID{next.ID()}
			must.Do(federation.Write(dealer.BankDir(w.dir, bankName(0))))
			if w.offer(0, 2, 1) == nil {
				w.Fatal("the bank uploads under the holders that it has replaced")
			}
		})
	})
}

// The bank has encrypted an update that no node took. Its key may have leaked since.
func TestANodeGetsNoCiphertextThatTheBankNeverSigned(t *testing.T) {
	for _, name := range []string{"another encryption is signed", "killed after noting the result"} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.refuseCalls("/pieces/", refusal.Unavailable)
				w.expectRefusal("promise 10", "an outage", w.offer(0, 1, 1), client.ErrUnavailable, "")
				w.intercept(nil)
				outbox := filepath.Join(dealer.BankDir(w.dir, bankName(0)), "state", "outbox")
				unsigned := must.Get(os.ReadFile(must.Get(filepath.Glob(filepath.Join(outbox, "1-*.bin")))[0]))
				info := must.Get(w.operator.Round(w.Context(), 1))
				if name == "another encryption is signed" {
					w.submit(1, 0, 1, 2)
					w.manifest(1)
				} else {
					kept := filepath.Join(w.TempDir(), "outbox")
					must.Do(os.CopyFS(kept, os.DirFS(outbox)))
					w.submit(1, 1, 2, 3)
					w.expect(1, 1, 2, 3)
					must.Do(os.CopyFS(outbox, os.DirFS(kept)))
				}

				var pieces, asked atomic.Int64
				info.Lacking = []int{0}
				w.intercept(func(e *exchange) {
					rest, isOfRound := strings.CutPrefix(e.URL.Path, "/v1/rounds/1")
					switch {
					case e.from.Role != identity.Bank || !isOfRound:
						e.deliver()
					case rest == "":
						asked.Add(1)
						e.reply(must.Get(json.Marshal(info)))
					case strings.HasPrefix(rest, "/pieces/"):
						if bytes.Contains(e.body, unsigned[:64]) {
							pieces.Add(1)
						}
						e.reply([]byte("{}"))
					case strings.HasPrefix(rest, "/shards/"):
						e.refuse(refusal.New(refusal.NotHeld, "send it"))
					default:
						e.deliver()
					}
				})
				w.submit(2, 0)
				w.offer(0, 1, 1) // A duplicate offers its pieces too.
				if pieces.Load() > 0 || asked.Load() == 0 {
					w.Errorf("promise 12, that no node brings back a key which an expelled bank holds: "+
						"%d answers got the nodes %d pieces that had never left the bank", asked.Load(), pieces.Load())
				}
			})
		})
	}
}

// The count must hold for calls that overlap, and outlive the ciphertext, which nodes can have the bank delete.
func TestTheLimitOnSketchesHoldsHoweverABankCallsSubmit(t *testing.T) {
	spec := specOf(3, 4, 4)
	spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), 100
	inMemory(t, spec, func(w *world) {
		s := w.newStage()
		w.intercept(func(e *exchange) {
			if strings.HasPrefix(e.URL.Path, "/v1/rounds/1/pieces/") {
				time.Sleep(100 * time.Millisecond)
			}
			s.answer(e)
		})
		var calls sync.WaitGroup
		submit := func(weight int) {
			bank := w.bank(0)
			calls.Go(func() { bank.Submit(w.Context(), 1, uint64(weight), constant(bank, 0.5)) })
		}
		for weight := range 10 { // Each weight takes an encryption of its own.
			submit(1 + weight)
		}
		if calls.Wait(); len(s.envelopes(1)) != 8 {
			w.Errorf("%s: ten calls at once sent the shares of %d encryptions, want 8", noReading, len(s.envelopes(1)))
		}
		before := len(s.envelopes(1))
		must.Do(os.RemoveAll(filepath.Join(dealer.BankDir(w.dir, bankName(0)), "state", "outbox")))
		submit(1)
		if calls.Wait(); len(s.envelopes(1)) != before {
			w.Errorf("%s: once its ciphertext was gone, the bank began to count anew", noReading)
		}
	})
}
