package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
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
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// post has the authority write letters, and an operator publish them.
func (w *world) post(write func(d *dealer.Dealer, file string) (*mail.Cover, error)) {
	file := filepath.Join(w.TempDir(), "mail")
	cover := must.Get(write(must.Get(dealer.Open(dealer.AuthorityDir(w.dir))), file))
	must.Do(operate.PostMail(w.Context(), w.operator, must.Get(mail.ParseBundle(must.Get(os.ReadFile(file)))),
		cover.Edition))
}

// rotate posts a new key, with any change to its plan, and orders it for the rounds after the open one.
func (w *world) rotate(change func(*plan.Request)) *ckks.Key {
	request := w.firstKey().Plan().Request
	if change != nil {
		change(&request)
	}
	key := must.Get(ckks.GenerateKey(must.Get(plan.New(request))))
	w.rotateTo(key)
	return key
}

func (w *world) rotateTo(key *ckks.Key) {
	w.announce(key)
	must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{Key: new(sharing.ForNodes(key))}))
}

func (w *world) announce(key *ckks.Key) {
	w.post(func(d *dealer.Dealer, file string) (*mail.Cover, error) { return d.Rotate(file, key) })
}

// changeMail has every node change what it says of a bank's mail.
func (w *world) changeMail(change func(*api.Mail)) {
	w.answerWith("/v1/mail", func(e *exchange) {
		var m api.Mail
		must.Do(json.Unmarshal(e.answer, &m))
		change(&m)
		e.answer = must.Get(json.Marshal(m))
	})
}

func TestABankTakesANewKeyOnlyFromTheAuthoritysLetter(t *testing.T) {
	const promise = "promise 12, that no node chooses a bank's key"
	inMemory(t, specOf(3, 5, 0), func(w *world) {
		old := w.firstKey()
		w.rotate(nil)
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)

		// Banks 3 and 4 have been away, and have only the old key.
		withheld := func(m *api.Mail) { m.Bundle = nil }
		forged := func(m *api.Mail) { m.Bundle.Letters[0].Signature[9]++ }
		for _, c := range []struct {
			change            func(*api.Mail)
			toUpload, toFetch string
		}{
			{withheld, "has no letter with it", "not in this kit"},
			{forged, "letter from the cluster was refused", "could not be picked up"},
		} {
			w.changeMail(c.change)
			w.expectRefusal(promise, "an upload without the key", w.offer(3, 3, 0), client.ErrWrongKey, c.toUpload)
			w.expectRefusal(promise, "a result without the key", w.fetch(3, 2), client.ErrWrongKey, c.toFetch)
		}
		w.answerWith("/v1/mail", func(e *exchange) { e.refuse(refusal.New(refusal.Unavailable, "no mail today")) })
		w.expectRefusal(promise, "a result while mail fails", w.fetch(3, 2), client.ErrUnavailable, "no mail today")
		must.Do(w.fetch(0, 2))
		w.changeMail(func(m *api.Mail) { m.Bundle, m.Key = nil, round.KeyID{} })
		w.expectRefusal(promise, "a replaced key", w.offer(3, 3, 0), client.ErrWrongKey, "has been replaced")
		w.expectRefusal(promise, "a closed round's key", w.offer(3, 1, 0), client.ErrRoundClosed, "")

		// A bank that has used the new key never goes back to the old one, whatever the nodes say.
		w.changeMail(func(m *api.Mail) { m.Key = old.ID() })
		w.submit(3, 0)
		w.intercept(nil)
		must.Do(w.fetch(3, 2))
		w.submit(3, 1, 4)
		w.expect(3, 0, 1, 4)
	})
}

func TestABankUsesAKeyWithOtherLimitsOnlyOnceItHasAcceptedIt(t *testing.T) {
	const promise = "promise 12, that a round keeps to the terms that the banks agreed to"
	for words, change := range map[string]func(*plan.Request){
		"bound":   func(r *plan.Request) { r.Bound = 16 },
		"profile": func(r *plan.Request) { r.Profile = plan.Standard },
	} {
		t.Run(words, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				key := w.rotate(change)
				w.play(1, 0, 1, 2)
				w.expectRefusal(promise, "another "+words, w.offer(0, 2, 0), client.ErrTerms, words)
				for i := range 4 {
					federation := must.Get(kit.ReadFederation(dealer.BankDir(w.dir, bankName(i))))
					federation.AcceptedKeys = []round.KeyID{key.ID()}
					must.Do(federation.Write(dealer.BankDir(w.dir, bankName(i))))
				}
				// This value is beyond the old key's bound, and bank 3 has yet to pick up the new one.
				if err := w.offer(3, 2, 9); (err == nil) != (words == "bound") {
					w.Errorf("promise 6, that no value overflows: with a new %s, the value 9 gives %v", words, err)
				}
				w.submit(2, 0)
			})
		})
	}
}

func TestBadValuesAreRefusedSoonEvenInAnOutage(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.stop(nodeName(0), nodeName(1), nodeName(2))
		began := time.Now()
		w.expectRefusal("promise 6", "an infinite value", w.offer(0, 1, float32(math.Inf(1))), client.ErrBadUpdate, "")
		if time.Since(began) > 5*time.Second {
			w.Errorf("the caller heard that after %v", time.Since(began))
		}
		w.expectRefusal("promise 10", "sound values", w.offer(0, 1, 1), client.ErrUnavailable, "")
		w.expectRefusal("promise 10", "a value that a new bound may take", w.offer(0, 1, 9), client.ErrUnavailable, "")
	})
}

func TestABankThatOnlyReadsRenewsItsCertificateInTime(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		renew := func(life time.Duration) time.Time {
			end := time.Now().Add(life).Truncate(time.Second)
			w.post(func(d *dealer.Dealer, file string) (*mail.Cover, error) { return d.Renew(file, end) })
			return end
		}
		var looks atomic.Int64
		w.answerWith("/v1/mail", func(*exchange) { looks.Add(1) })
		bank := w.bank(0)
		looksFor := func() bool {
			looks.Store(0)
			must.Get(bank.Status(w.Context()))
			return looks.Load() > 0
		}
		if looksFor() {
			w.Error("a bank looks for a renewal long before it needs one")
		}
		renew(identity.RenewWithin / 2)
		must.Do(bank.PrepareFor(w.Context(), 1))
		if !looksFor() || looksFor() {
			w.Error("near its certificate's end, a bank should look for a renewal, but not at every call")
		}
		end := renew(2 * identity.RenewWithin)
		bank = w.bank(0)
		looksFor()
		if got := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0)))).Credentials.Certificate(); !got.NotAfter.Equal(end) {
			w.Errorf("its certificate ends at %v, want %v", got.NotAfter, end)
		}
	})
}

func TestClipScalesOnlyWhatIsOverALimit(t *testing.T) {
	infinity := float32(math.Inf(1))
	for _, c := range []struct {
		values, want []float32
		limit        float64
	}{
		{[]float32{6, 8}, []float32{3, 4}, 5},
		{[]float32{3, 4}, []float32{3, 4}, 10},
		{[]float32{3, 4}, []float32{3, 4}, 0},
		{[]float32{infinity, 4}, []float32{infinity, 4}, 5}, // for Submit to refuse
	} {
		if client.Clip(c.values, c.limit); !slices.Equal(c.values, c.want) {
			t.Errorf("a limit of %g gives %v, want %v", c.limit, c.values, c.want)
		}
	}
}

func TestARejectedBankIsToldHowItsNormComparesWithTheLimit(t *testing.T) {
	for limit, words := range map[float64][]string{0: {"", ""}, 200: {"within the limit of 200", "Clipping would"}} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			spec := specOf(3, 3, 4)
			spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), limit
			inMemory(t, spec, func(w *world) {
				if bank := w.bank(0); bank.Holders(1) != 4 || bank.NormLimit(1) != limit {
					w.Errorf("the bank knows of %d holders, and a limit of %g", bank.Holders(1), bank.NormLimit(1))
				}
				w.intercept(func(e *exchange) {
					if strings.HasSuffix(e.URL.Path, "/commit") {
						e.refuse(refusal.New(refusal.RejectedUpdate, "no"))
					} else {
						e.deliver()
					}
				})
				for i, value := range []float32{1, 8} {
					err := w.offer(0, 1, value)
					w.expectRefusal("promise 13", "a rejection", err, client.ErrRejectedUpdate, words[i])
					if limit == 0 && strings.Contains(fmt.Sprint(err), "norm") {
						w.Errorf("without a screen, the rejection is %v", err)
					}
				}
			})
		})
	}
}

// Honest nodes name the new key for any round to come. So one node can play a distant round, and sign its receipt.
// The bank must still learn from which round the key is really in use.
func TestAReceiptForADistantRoundDoesNotLetABankGoBackToTheOldKey(t *testing.T) {
	const promise = "promise 12, that no node chooses a bank's key"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		const distant = 1000
		old := w.firstKey()
		w.rotate(nil)
		w.play(1, 0, 1, 2)
		var given []byte
		w.intercept(func(e *exchange) {
			switch {
			case !strings.HasPrefix(e.URL.Path, "/v1/rounds/1000/"):
				e.deliver()
			case strings.HasSuffix(e.URL.Path, "/copies"): // and even if two call the round over
				var q api.CopiesQuestion
				var copies api.Copies
				must.Do(json.Unmarshal(e.body, &q))
				copies.Asked = api.HashesOf(q)
				for i := range round.VouchersNeeded {
					h := api.Held{Node: round.NodeName(nodeName(i)), IsOver: true}
					h.Signature = must.Get(w.nodeKit(nodeName(i)).Credentials.Sign(api.PurposeCopies, h.Message(distant, copies.Asked)))
					copies.Held = append(copies.Held, h)
				}
				e.status, e.answer = http.StatusOK, must.Get(json.Marshal(copies))
			case given != nil: // even if a second node confirms it
				var second api.Receipt
				must.Do(json.Unmarshal(given, &second))
				signer := w.nodeKit(e.URL.Hostname()).Credentials
				second.Signature = must.Get(signer.Sign(api.PurposeReceipt, second.ReceiptMessage(distant)))
				e.status, e.answer = http.StatusOK, must.Get(json.Marshal(second))
			case strings.HasSuffix(e.URL.Path, "/begin"):
				e.URL.Path = "/v1/rounds/2/begin"
				e.deliver()
				e.answer = bytes.Replace(e.answer, []byte(`"round":2`), []byte(`"round":1000`), 1)
			case strings.HasSuffix(e.URL.Path, "/commit"):
				var claim record.Claim
				must.Do(json.Unmarshal(e.body, &claim))
				receipt := api.Receipt{Round: distant, Entry: record.Entry{
					Bank: round.Bank(bankName(0)), Weight: claim.Weight, Nonce: claim.Nonce, Digest: claim.Digest(),
				}}
				liar := w.nodeKit(nodeName(0)).Credentials
				receipt.Signature = must.Get(liar.Sign(api.PurposeReceipt, receipt.ReceiptMessage(distant)))
				given = must.Get(json.Marshal(receipt))
				e.status, e.answer = http.StatusOK, given
			default:
				e.status, e.answer = http.StatusOK, []byte("{}") // a bank cannot check acks
			}
		})
		must.Do(w.offer(0, distant, 0))
		w.intercept(nil)
		w.play(2, 0, 1, 2)

		// The liar's second is a node that has not seen the order for the new key.
		w.intercept(func(e *exchange) {
			var begin api.Begin
			if strings.HasSuffix(e.URL.Path, "/begin") && json.Unmarshal(e.body, &begin) == nil && begin.Key == old.ID() {
				w.Errorf("%s: a bank that has used the new key begins an upload under the old one", promise)
			}
			e.deliver()
			if e.URL.Path == "/v1/mail" && !e.wasGivenUp() {
				var m api.Mail
				must.Do(json.Unmarshal(e.answer, &m))
				m.Key = old.ID()
				e.answer = must.Get(json.Marshal(m))
			}
		})
		w.submit(3, 0)
	})
}

func TestAKitGetsBackAKeyWhoseFileItHasLost(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		old, next := w.firstKey(), w.rotate(nil)
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)
		lose := func(bank int, key *ckks.Key) {
			pattern := filepath.Join(dealer.BankDir(w.dir, bankName(bank)), kit.KeysDir, fmt.Sprintf("*%x.pem", key.ID()))
			must.Do(os.Remove(must.Get(filepath.Glob(pattern))[0]))
		}
		lose(0, next)
		w.expect(2, 0, 1, 2)
		lose(1, next)
		lose(2, old)
		must.Do(w.fetch(2, 1))
		w.play(3, 0, 1, 2)
	})
}
