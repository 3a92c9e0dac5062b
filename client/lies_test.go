package client_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// In these tests every answer that a bank gets may be a lie, and each is aimed at one of its checks.
// Some lies take two nodes' keys. Those are beyond promise 12, and the bank's own records catch them.

const noForgery = "promise 12, that no node can make a bank accept a false result"

func (w *world) expectRefusal(promise, what string, err error, code client.Code, words string) {
	w.Helper()
	if !errors.Is(err, code) || !strings.Contains(err.Error(), words) {
		w.Errorf("%s: %s gave %v, want %s with %q", promise, what, err, code, words)
	}
}

func (w *world) fetch(bank int, n uint64) error {
	_, err := w.bank(bank).Fetch(w.Context(), n, time.Second)
	return err
}

// answerWith has every node answer banks' and operators' calls whose path has some text in it.
// A bank asks several nodes at once, so the lies take turns. A call that it has given up gets none.
func (w *world) answerWith(path string, lie func(e *exchange)) {
	turn := make(chan struct{}, 1)
	w.intercept(func(e *exchange) {
		e.deliver()
		if e.from.Role != identity.Node && strings.Contains(e.URL.Path, path) && !e.wasGivenUp() {
			turn <- struct{}{}
			defer func() { <-turn }()
			lie(e)
		}
	})
}

func (e *exchange) refuse(err *refusal.Error) {
	problem := api.ProblemOf(err)
	e.status = problem.Status
	e.header = http.Header{"Content-Type": {"application/problem+json"}}
	e.answer = must.Get(json.Marshal(problem))
}

// manifest returns a published round's manifest as a bank gets it.
func (w *world) manifest(n round.Number) *record.Manifest {
	return must.Get(record.ParseManifest(
		record.Shorten(must.Get(w.operator.Manifest(w.Context(), n, record.Full, wait)).Bytes(), record.Short)))
}

// forge returns a changed manifest for which two nodes vouch.
func (w *world) forge(n round.Number, change func(*record.Manifest)) *record.Manifest {
	m := must.Get(w.operator.Manifest(w.Context(), n, record.Full, wait))
	change(m)
	return roundtest.Vouch(m, w.nodeKit(nodeName(0)).Credentials, w.nodeKit(nodeName(1)).Credentials)
}

// show has every node give out these manifests, in place of those of their rounds.
func (w *world) show(manifests ...*record.Manifest) {
	w.answerWith("/manifest", func(e *exchange) {
		for _, m := range manifests {
			if strings.Contains(e.URL.Path, fmt.Sprintf("/%d/", m.Round)) {
				e.status, e.answer = http.StatusOK, record.Shorten(m.Bytes(), record.Short)
			}
		}
	})
}

func (w *world) stateOf(bank int, path string) string {
	return filepath.Join(dealer.BankDir(w.dir, bankName(bank)), "state", path)
}

func TestABankRefusesEachFalseManifest(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2, 3)
		w.submit(2, 0, 1, 2, 3)
		oneVoucher, unlisted := w.manifest(1), w.manifest(1)
		oneVoucher.Vouchers, unlisted.Detail = oneVoucher.Vouchers[:1], record.Bare
		otherList := w.manifest(1).Bytes()
		otherList[len(otherList)-1]++
		forged := func(change func(*record.Manifest)) []byte { return w.forge(1, change).Bytes() }
		for words, c := range map[string]struct {
			manifest []byte
			code     client.Code
		}{
			"fewer than 2 different nodes": {manifest: oneVoucher.Bytes()},
			"only part of its manifest":    {manifest: unlisted.Bytes()},
			"the list of banks is not":     {manifest: otherList},
			"unknown format":               {manifest: []byte("hello")},
			"got another's manifest":       {manifest: w.manifest(2).Bytes()},
			"another's manifest":           {manifest: forged(func(m *record.Manifest) { m.Federation[0]++ })},
			"notices are not those":        {manifest: forged(func(m *record.Manifest) { m.Notices[0]++ })},
			"that is not in its manifest":  {manifest: forged(func(m *record.Manifest) { m.Banks[0].Nonce[0]++ })},
			"is not in its manifest": {
				manifest: forged(func(m *record.Manifest) { m.Banks[0].Weight++; m.TotalWeight++ }),
			},
			"are not those of its key": {manifest: forged(func(m *record.Manifest) { m.Key.Residue.MaxWeight++ })},
			"not in this kit":          {forged(func(m *record.Manifest) { m.Key.ID[0]++ }), client.ErrWrongKey},
			"this bank agreed to":      {forged(func(m *record.Manifest) { m.Quorum-- }), client.ErrTerms},
		} {
			w.answerWith("/1/manifest", func(e *exchange) { e.answer = c.manifest })
			w.expectRefusal(noForgery, "a false manifest", w.fetch(0, 1), cmp.Or(c.code, client.ErrVerificationFailed), words)
		}
		if complaints := w.state().ComplaintsAbout(1); len(complaints) != 1 || complaints[0].Fault != record.Forged {
			w.Errorf("the bank has not told the cluster: %v", complaints)
		}

		// One node that lies costs only time, and one that swallows complaints does not keep them from the rest.
		if err := w.fetch(2, 3); !errors.Is(err, client.ErrNotPublished) || len(w.state().ComplaintsAbout(3)) > 0 {
			w.Errorf("a bank that only came too early got %v, or has complained", err)
		}
		var liar string
		w.answerWith("/1/manifest", func(e *exchange) {
			liar = cmp.Or(liar, e.URL.Host)
			if liar == e.URL.Host {
				e.answer = oneVoucher.Bytes()
			}
		})
		w.expect(1, 0, 1, 2, 3)
		var hasSwallowed atomic.Bool
		w.intercept(func(e *exchange) {
			isComplaint := strings.HasSuffix(e.URL.Path, "/complaints")
			if isComplaint && !hasSwallowed.Swap(true) {
				e.status, e.header, e.answer = http.StatusOK, http.Header{}, []byte("{}")
			} else {
				e.deliver()
				if strings.HasSuffix(e.URL.Path, "/2/manifest") && e.from.Role == identity.Bank {
					e.answer = nil
				}
			}
		})
		err := w.fetch(1, 2)
		if len(w.state().ComplaintsAbout(2)) != 1 {
			w.Errorf("%s: one node kept a complaint from the others: %v", noForgery, err)
		}
	})
}

func TestABankAndAnAuditorRefuseEachFalseShard(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2, 3)
		var aggregate []byte
		var liar string
		w.answerWith("/aggregate", func(e *exchange) {
			liar = cmp.Or(liar, e.URL.Host)
			if liar == e.URL.Host {
				aggregate, e.answer = e.answer, make([]byte, len(e.answer))
			}
		})
		w.expect(1, 0, 1, 2, 3)
		w.answerWith("/aggregate", func(e *exchange) { e.answer[0] ^= 1 })
		w.expectRefusal(noForgery, "a changed bit",
			w.fetch(0, 1), client.ErrVerificationFailed, "does not match the manifest's hash")

		// Two nodes can vouch for any bytes, but cannot make them decrypt or add up.
		for i, data := range [][]byte{bytes.Repeat([]byte{7}, len(aggregate)), aggregate[1:]} {
			m := w.forge(1, func(m *record.Manifest) { m.Shards[0].Aggregate = round.HashOf(data) })
			w.answerWith("/rounds/1/", func(e *exchange) {
				if strings.HasSuffix(e.URL.Path, "/manifest") {
					e.answer = m.Bytes()
				} else if strings.HasSuffix(e.URL.Path, "/aggregate") {
					e.answer = data
				}
			})
			w.expectRefusal(noForgery, "other bytes",
				w.fetch(i+1, 1), client.ErrVerificationFailed, []string{"do not use this round", "wrong length"}[i])
			if err := w.audit(1); !strings.Contains(fmt.Sprint(err), "is not its sum shrunk") {
				w.Errorf("%s: an audit of other bytes gave %v", noForgery, err)
			}
			w.intercept(nil)
		}
		m := w.forge(1, func(m *record.Manifest) { m.Banks[0].Fingerprint[0] ^= 1 })
		w.answerWith("/manifest", func(e *exchange) { e.answer = m.Bytes() })
		if err := w.audit(1); !strings.Contains(fmt.Sprint(err), "not the weighted sum of its receipts") {
			w.Errorf("promise 2, that each update is in the sum once: an audit of a miscount gave %v", err)
		}
	})
}

func TestABankHoldsEveryRoundToThoseThatItHasSeen(t *testing.T) {
	const promise = "promise 4, that a published round never changes"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		for n := range uint64(4) {
			w.submit(n+1, 0, 1, 2)
		}
		w.expect(2, 0, 1, 2)
		later := func(m *record.Manifest) { m.ClosedAt = m.ClosedAt.Add(time.Second) }
		first, second := w.forge(1, later), w.forge(2, later)
		third := w.forge(3, func(m *record.Manifest) { m.PreviousManifest = second.Hash() })
		fourth := w.forge(4, func(m *record.Manifest) {
			m.PreviousManifest, m.Shortcuts = third.Hash(), record.ShortcutsOf(4, 3, third.Links())
		})
		skipping := w.forge(3, func(m *record.Manifest) {
			m.Previous, m.PreviousManifest, m.Shortcuts = 1, w.manifest(1).Hash(), nil
		})
		unlinked := w.forge(4, func(m *record.Manifest) { m.PreviousManifest, m.Shortcuts = round.Hash{1}, nil })
		refuses := func(proof string) {
			w.Helper()
			for words, shown := range map[string][]*record.Manifest{
				"round 2 has two different results":          {second},
				"round 3 follows another result for round 2": {third},
				"round 3 leaves out round 2":                 {skipping},
				"round 4 follows another result for round 2": {fourth, third},
				"round 4 follows another result for round 3": {unlinked},
				"round 2 follows another result for round 1": {first},
			} {
				w.show(shown...)
				err := w.fetch(0, uint64(shown[0].Round))
				w.expectRefusal(promise, "a second history", err, client.ErrVerificationFailed, words)
				if shown[0] == second {
					w.expectRefusal(promise, "a second history", err, client.ErrVerificationFailed, proof)
				}
			}
		}
		refuses("audit --proof")

		// Of older rounds a bank keeps only the hash.
		must.Do(os.RemoveAll(w.stateOf(0, "witnesses")))
		refuses("no longer has the earlier manifest")
		w.intercept(nil)
		w.show(first, w.forge(2, func(m *record.Manifest) { m.PreviousManifest = first.Hash() }))
		w.expectRefusal(promise, "a second past", w.fetch(0, 1), client.ErrVerificationFailed,
			"not the one that this bank fetched before")

		w.answerWith("/rounds/", func(e *exchange) {
			if strings.HasSuffix(e.URL.Path, "/4/manifest") {
				e.answer = unlinked.Bytes()
			} else if strings.HasSuffix(e.URL.Path, "/3/manifest") {
				e.refuse(refusal.New(refusal.NotPublished, "no"))
			}
		})
		w.expectRefusal(promise, "a link that leads nowhere",
			w.fetch(0, 4), client.ErrVerificationFailed, "which the cluster denies")
		w.intercept(nil)
		w.expect(4, 0, 1, 2)
		w.expect(1, 0, 1, 2)

		const inOrder = "promise 5, that rounds never go backwards"
		w.answerWith("/latest", func(e *exchange) { e.refuse(refusal.New(refusal.NotPublished, "none")) })
		w.expectRefusal(inOrder, "no latest round",
			w.fetch(0, client.Latest), client.ErrVerificationFailed, "has seen round 4")
		w.answerWith("/latest", func(e *exchange) { e.URL.Path = "/v1/rounds/3"; e.deliver() })
		w.expectRefusal(inOrder, "an older latest round",
			w.fetch(0, client.Latest), client.ErrVerificationFailed, "has seen round 4")
		w.intercept(nil)
		must.Do(w.fetch(0, client.Latest))
		w.answerWith("/begin", func(e *exchange) { e.refuse(refusal.New(refusal.RoundNotOpen, "not yet")) })
		bank := w.bank(0)
		_, err := bank.Submit(w.Context(), 4, 1, constant(bank, 0))
		w.expectRefusal(promise, "a round that is offered again", err, client.ErrVerificationFailed, "has forgotten round 4")
	})
}

func TestABankCountsNoVoucherOfARevokedOrExpiredNode(t *testing.T) {
	inMemory(t, specOf(4, 3, 0), func(w *world) {
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "node", Name: nodeName(1)}))
		w.stop(nodeName(1))
		w.submit(1, 0, 1, 2)
		w.show(w.forge(1, func(*record.Manifest) {}))
		w.expectRefusal(noForgery, "a revoked node's voucher",
			w.fetch(0, 1), client.ErrVerificationFailed, "had been revoked")
		w.intercept(nil)
		w.expect(1, 0, 1, 2)

		// The bank remembers, so it is no use to leave the revocation out of a later manifest.
		w.submit(2, 0, 1, 2)
		w.show(w.forge(2, func(m *record.Manifest) { m.Notices = m.Federation }))
		w.expectRefusal(noForgery, "a forgotten revocation", w.fetch(0, 2), client.ErrVerificationFailed, "had been revoked")

		// Nor is it to date a round back to when a certificate was good: the bank knows when it sent its update.
		w.intercept(nil)
		m := w.forge(2, func(m *record.Manifest) { m.OpenedAt = m.OpenedAt.Add(-time.Hour) })
		authority := must.Get(identity.LoadAuthority(dealer.AuthorityDir(w.dir)))
		old := must.Get(authority.Credentials(identity.Subject{
			Role: identity.Node, Name: nodeName(2), NotAfter: m.OpenedAt.Add(time.Minute),
		}))
		w.show(roundtest.Vouch(m, w.nodeKit(nodeName(0)).Credentials, old))
		w.expectRefusal(noForgery, "an expired node's voucher", w.fetch(0, 2), client.ErrVerificationFailed, "had expired")

		w.intercept(nil)
		must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "operator", Name: "mallory"}))
		w.play(3, 0, 1, 2)
		if kept := must.Get(os.ReadDir(w.stateOf(0, "notices"))); len(kept) != 2 {
			w.Errorf("%s: the bank has kept %d of two revocations", noForgery, len(kept))
		}
	})
}

func TestABankBelievesOnlyItsOwnSignedReceipt(t *testing.T) {
	const promise = "promise 1, that an update is saved once its bank holds a receipt"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		submit := func(i int, n uint64) (*client.Submission, error) {
			return w.bank(i).Submit(w.Context(), n, 1, constant(w.bank(i), 1))
		}
		earlier := must.Get(submit(0, 1)).Receipt.Signed
		w.submit(1, 1, 2)
		w.manifest(1)
		anothers, own := must.Get(submit(1, 2)).Receipt.Signed, must.Get(submit(0, 2)).Receipt.Signed
		var changed api.Receipt
		must.Do(json.Unmarshal(own, &changed))
		changed.Weight++
		showsDuplicate := func(receipt []byte) error {
			w.answerWith("/begin", func(e *exchange) {
				duplicate := record.Duplicate(2, "bank-0")
				duplicate.Receipt = receipt
				e.refuse(duplicate)
			})
			_, err := submit(0, 2)
			return err
		}
		w.expectRefusal(promise, "its own receipt", showsDuplicate(own), client.ErrDuplicate, "")
		signedAgain := changed
		signedAgain.Signature = must.Get(w.nodeKit(nodeName(0)).Credentials.Sign(api.PurposeReceipt,
			changed.ReceiptMessage(2)))
		w.expectRefusal(promise, "a second receipt",
			showsDuplicate(must.Get(json.Marshal(signedAgain))), client.ErrVerificationFailed, "two different receipts")
		must.Do(os.Remove(w.stateOf(0, "receipts/2.json")))
		for what, receipt := range map[string][]byte{
			"no receipt": nil, "an earlier round's": earlier, "another bank's": anothers,
			"a changed receipt": must.Get(json.Marshal(changed)),
		} {
			w.expectRefusal(promise, what, showsDuplicate(receipt), client.ErrVerificationFailed, "")
		}
	})
}

func TestOnlyTwoNodesWordMakesAnOrderCount(t *testing.T) {
	const promise = "promise 12, that no node can have a bank send its update to two sums"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		must.Get(operate.SetCap(w.Context(), w.operator, "bank-0", 9))
		w.play(1, 0, 1, 2)
		chain := w.state().Orders
		unused := must.Get(w.state().Tip().Sign(w.operator.Credentials(), time.Now(), policy.Instruction{
			Abandon: &policy.Abandonment{Round: 2, Reason: "a test"},
		}))
		forged := &policy.SignedOrder{Text: unused.Text, Signature: chain[0].Signature}
		shows := func(liars int, orders ...*policy.SignedOrder) {
			var lying []string
			w.answerWith("/v1/", func(e *exchange) {
				if strings.Contains(e.URL.Path, "/rounds/2") {
					e.refuse(refusal.New(refusal.Abandoned, "it was given up"))
				}
				if e.URL.Path == "/v1/orders" && len(lying) < liars && !slices.Contains(lying, e.URL.Host) {
					lying = append(lying, e.URL.Host)
				}
				if e.URL.Path == "/v1/orders" && slices.Contains(lying, e.URL.Host) {
					after, _ := strconv.Atoi(e.URL.Query().Get("after"))
					e.answer = must.Get(json.Marshal(orders[min(after, len(orders)):]))
				}
			})
		}
		shows(0)
		w.expectRefusal(promise, "no order", w.fetch(0, 2), client.ErrUnavailable, "no operator has signed")
		shows(1, chain[0], forged)
		w.expectRefusal(promise, "one forged log", w.fetch(0, 2), client.ErrUnavailable, "no operator has signed")
		shows(3, chain[0], forged)
		w.expectRefusal(promise, "only forged logs", w.fetch(0, 2), client.ErrVerificationFailed, "is forged")
		shows(1, chain[0], unused)
		w.expectRefusal(promise, "an order that was not carried out",
			w.fetch(0, 2), client.ErrUnavailable, "have not carried out")

		w.answerWith("/v1/", func(e *exchange) {
			if strings.Contains(e.URL.Path, "/rounds/2") {
				e.refuse(refusal.New(refusal.Abandoned, "it was given up"))
			} else if e.URL.Path == "/v1/orders" && e.URL.Query().Get("after") == "0" {
				e.answer = must.Get(json.Marshal([]*policy.SignedOrder{chain[0], unused}))
			} else if e.URL.Path == "/v1/orders" && e.URL.Query().Get("after") == "1" {
				e.answer = must.Get(json.Marshal(chain))
			}
		})
		w.expectRefusal(promise, "another order in its place", w.fetch(0, 2), client.ErrUnavailable, "have not carried out")

		// An operator's log must reach the order that the latest manifest names.
		other := must.Get(policy.Tip{Position: round.Position{Hash: w.genesis.Hash()}}.Sign(w.operator.Credentials(),
			time.Now(), policy.Instruction{Open: 1}))
		for _, log := range [][]*policy.SignedOrder{nil, {other}} {
			shows(3, log...)
			if _, err := w.operator.Log(w.Context()); !strings.Contains(fmt.Sprint(err), "lacks order 1") {
				w.Errorf("promise 12, that no node can hide an order: %v", err)
			}
		}
		w.intercept(nil)
		must.Do(operate.Abandon(w.Context(), w.operator, 2, "for real"))
		w.expectRefusal(promise, "a real order", w.fetch(0, 2), client.ErrAbandoned, "for real")
		if log, err := w.operator.Log(w.Context()); len(log) != 2 {
			w.Errorf("promise 12, that anybody can read what operators did: the log is %v: %v", log, err)
		}
		w.play(3, 0, 1, 2)

		// A bank that trained from an older round says so, and is left out.
		bank := w.bank(0)
		_, err := bank.SubmitAfter(w.Context(), 4, 1, 1, constant(bank, 0))
		w.expectRefusal(promise, "an update from an old base", err, client.ErrStale, "round 3")
	})
}

// Shortcuts come from the ledger, so one node can make them up.
func TestAFalseShortcutDoesNotJoinTwoHistories(t *testing.T) {
	const promise = "promise 12, that no bank accepts two histories"
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		for n := range uint64(4) {
			w.submit(n+1, 0, 1, 2)
		}
		w.expect(1, 0, 1, 2)
		second := w.forge(2, func(m *record.Manifest) { m.Previous, m.PreviousManifest = 0, round.Hash{} })
		w.show(second, w.forge(4, func(m *record.Manifest) {
			m.Shortcuts = []round.Link{{Round: 2, Manifest: second.Hash()}, {Round: 1, Manifest: w.manifest(1).Hash()}}
		}))
		must.Do(w.fetch(0, 4))
		w.expectRefusal(promise, "the round in between", w.fetch(0, 2), client.ErrVerificationFailed, "leaves out round 1")

		w.intercept(nil)
		must.Do(operate.Abandon(w.Context(), w.operator, 5, "a test"))
		w.submit(6, 0, 1, 2)
		w.within(wait, "round 7", func(s *rules.State) bool { return s.Newest == 7 })
		w.forgeRound(7, func(r *round.Round) { r.Shortcuts = []round.Link{{Round: 5}} })
		got := fmt.Sprint(w.node(nodeName(0)).Witness.Objection())
		if !strings.Contains(got, "round 5, which an operator gave up") {
			w.Errorf("%s: to a shortcut to an abandoned round, a node's objection is %q", promise, got)
		}
	})
}

// forgeRound rewrites a round's record, as any node can.
func (w *world) forgeRound(n round.Number, change func(*round.Round)) {
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
		r, head := *s.Rounds[n], s.Head
		r.Overdue = nil // The forger is given the signatures that it would have to wait for until the deadline.
		for i := range round.VouchersNeeded {
			k, _, err := kit.OpenNode(dealer.NodeDir(w.dir, nodeName(i)))
			must.Do(err)
			r.Overdue = append(r.Overdue, must.Get(s.SignOverdue(k.Credentials, n)))
		}
		change(&r)
		return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
	}))
	time.Sleep(2 * time.Second)
}

func TestANodeVouchesForOneStatementARoundEvenAfterARestart(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		w.stop(nodeName(1), nodeName(2))
		honest := nodeName(0)
		w.forgeRound(1, func(r *round.Round) { r.Phase = round.Closed })
		statement := w.state().ManifestOf(w.state().Rounds[1]).Statement()
		expect := func(objection string) {
			w.Helper()
			s := w.state()
			report := s.CurrentReport(1, round.NodeName(honest))
			m := s.ManifestOf(s.Rounds[1])
			m.Shards[0], m.Vouchers = report.Results[0], []record.Voucher{{Results: report.Results, Signature: report.Signature}}
			m.Vouchers = append(m.Vouchers,
				must.Get(record.Vouch(w.nodeKit(nodeName(1)).Credentials, m.Statement(), report.Results)))
			if vouches := s.CheckVouchers(m) == nil; vouches != (m.Statement() == statement) {
				w.Errorf("%s: that the node vouches for this statement is %v", noForgery, vouches)
			}
			if got := fmt.Sprint(w.node(honest).Witness.Objection()); !strings.Contains(got, objection) {
				w.Errorf("%s: the node's objection is %q, want %q", noForgery, got, objection)
			}
		}
		expect("<nil>")
		w.forgeRound(1, func(r *round.Round) { r.Salt[0]++ })
		expect("has changed round 1 since it closed")
		w.stop(honest)
		w.start(honest)
		time.Sleep(2 * time.Second)
		expect("has changed round 1 since it closed")
		w.forgeRound(1, func(r *round.Round) { r.Salt[0]-- })
		expect("<nil>")
	})
}

func TestNodesNeitherFoldNorVouchForAForgedReceipt(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
			receipt, _ := s.ReceiptOf(1, "bank-0")
			copied := *receipt
			copied.Bank = "bank-3"
			return &rules.Change{Receipt: &copied}, nil
		}))
		time.Sleep(wait)
		s := w.state()
		if s.Latest != 0 || s.IsReported(round.GroupShard{GroupID: round.GroupID{Round: 1}}, 4) {
			w.Errorf("%s: an update that its bank never sent is in a sum", noForgery)
		}
		err := w.node(nodeName(0)).Witness.Objection()
		if !strings.Contains(fmt.Sprint(err), "a receipt in the ledger is forged") {
			w.Errorf("%s: the node's objection to a forged receipt is %v", noForgery, err)
		}
	})
}

func TestOneLyingHolderNeitherRejectsABankNorSpoilsARound(t *testing.T) {
	spec := specOf(3, 3, 4)
	spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), 200
	inMemory(t, spec, func(w *world) {
		// Its verdicts and its sums are false, and it is the quickest.
		w.intercept(func(e *exchange) {
			var a holders.Answer
			switch {
			case !strings.HasSuffix(e.URL.Path, "/holder/answers") || json.Unmarshal(e.body, &a) != nil:
			case e.from.Name != "holder-1":
				time.Sleep(10 * time.Millisecond)
			case a.Sum != nil:
				a.Sum.Sealed[0]++
				e.body = must.Get(json.Marshal(a))
			case reflect.DeepEqual(a, holders.Answer{ID: a.ID}):
				a.Refusal = refusal.New(refusal.RejectedUpdate, "out of spite")
				e.body = must.Get(json.Marshal(a))
			}
			e.deliver()
		})
		bank := w.bank(0)
		if _, err := bank.Submit(w.Context(), 1, 1, constant(bank, 0.01)); err != nil {
			w.Fatalf("promise 13, that a corrupt holder cannot reject an honest bank: %v", err)
		}
		w.submit(1, 1, 2)
		w.expect(1, 0, 1, 2)
	})
}

func TestWithHoldersTheSameValuesGoToOnlyOneSum(t *testing.T) {
	const promise = "promise 13, that no two sums differ by one bank's update"
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		submit := func(n uint64) error {
			_, err := w.bank(3).Submit(w.Context(), n, 1, constant(w.bank(3), 1))
			return err
		}
		// The nodes take the update in, and tell its bank that it came too late.
		w.submit(1, 0, 1)
		w.answerWith("/commit", func(e *exchange) { e.refuse(refusal.New(refusal.RoundClosed, "too late")) })
		w.expectRefusal(promise, "a false refusal", submit(1), client.ErrRoundClosed, "")
		w.intercept(nil)
		w.expectRefusal(promise, "a round that has yet to open", submit(2), client.ErrRoundNotOpen, "")
		w.manifest(1)
		w.answerWith("/manifest", func(e *exchange) { e.refuse(refusal.New(refusal.NotPublished, "not yet")) })
		w.expectRefusal(promise, "another round before this one is known",
			submit(2), client.ErrNotPublished, "can go nowhere else")
		w.intercept(nil)
		w.expectRefusal(promise, "values that are in a sum", submit(2), client.ErrTerms, "were sent to round 1")

		// Only the holders' own signatures can show that it was left out.
		w.show(w.forge(1, func(m *record.Manifest) {
			m.Banks[2].Bank, m.Key.Holders, m.KeySums = "bank-2", nil, nil
		}))
		w.expectRefusal(promise, "a list that no holder signed", submit(2), client.ErrTerms, "were sent to round 1")
	})
}

func TestTheValuesOfAnAbandonedRoundGoToNoOtherEvenWithoutHolders(t *testing.T) {
	const promise = "promise 12, that no two sums differ by one bank's update"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		must.Do(w.offer(0, 1, 5))
		must.Do(operate.Abandon(w.Context(), w.operator, 1, "a pretext"))
		w.within(time.Minute, "round 2", func(s *rules.State) bool { return s.Newest == 2 })
		w.expectRefusal(promise, "the next round", w.offer(0, 2, 5), client.ErrTerms, "were sent to round 1")
		w.play(2, 0, 1, 2, 3)
		w.within(time.Minute, "round 3", func(s *rules.State) bool { return s.Newest == 3 })
		w.expectRefusal(promise, "a round after a result", w.offer(0, 3, 5), client.ErrTerms, "were sent to round 1")
	})
}

// A node files an update, and then ends its bank's program with a refusal. When that starts again, the node
// names the same base, and the bank trains much the same update.
func TestALagDoesNotLetAnUpdateFollowOneThatGotNoReceipt(t *testing.T) {
	const promise = "promise 12, that no update enters two sums"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		const base, lag = 1, 1
		w.play(base, 0, 1, 2)
		w.intercept(func(e *exchange) {
			e.deliver()
			if strings.HasSuffix(e.URL.Path, "/commit") && e.from.Name == bankName(0) {
				problem := api.ProblemOf(refusal.New(refusal.BadRequest, "so says this node"))
				e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
			}
		})
		bank := w.bank(0)
		_, err := bank.SubmitLate(w.Context(), 2, base, lag, 1, constant(bank, 0))
		w.expectRefusal(promise, "the lie", err, client.ErrBadRequest, "so says this node")
		w.intercept(nil)
		w.submit(2, 1, 2)
		w.within(wait, "round 3 opens", func(s *rules.State) bool { return s.Newest == 3 })

		bank = w.bank(0)
		_, err = bank.SubmitLate(w.Context(), 3, base, lag, 1, constant(bank, 0.001))
		w.expectRefusal(promise, "an update from the same base", err, client.ErrStale, "round 2 had not published")

		// A bank that sent nothing to round 2 may be late, and the first goes on once it has that round.
		late := w.bank(3)
		must.Get(late.SubmitLate(w.Context(), 3, base, lag, 1, constant(late, 3)))
		must.Get(bank.Fetch(w.Context(), 2, 0))
		must.Get(bank.SubmitLate(w.Context(), 3, 2, lag, 1, constant(bank, 0)))
	})
}

// A node says that round 3 is open while round 2 is, plays the cluster, and keeps the claim. When the bank's program
// starts again, it sends much the same update to round 2. Despite the lag, the first claim must be no good after that.
func TestALagDoesNotLetAnUpdateGoBeforeOneThatANodeHasKept(t *testing.T) {
	const promise = "promise 12, that no update enters two sums"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		const base, lag = 1, 1
		w.play(base, 0, 1, 2)
		var kept record.Claim
		w.intercept(func(e *exchange) {
			switch {
			case !strings.HasPrefix(e.URL.Path, "/v1/rounds/3/"):
				e.deliver()
			case strings.HasSuffix(e.URL.Path, "/begin"):
				e.URL.Path = "/v1/rounds/2/begin"
				e.deliver()
				e.answer = bytes.Replace(e.answer, []byte(`"round":2`), []byte(`"round":3`), 1)
			case strings.HasSuffix(e.URL.Path, "/commit"):
				must.Do(json.Unmarshal(e.body, &kept))
				problem := api.ProblemOf(refusal.New(refusal.BadRequest, "so says this node"))
				e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
			default:
				e.status, e.answer = http.StatusOK, []byte("{}") // a bank cannot check acks
			}
		})
		bank := w.bank(0)
		_, err := bank.SubmitLate(w.Context(), 3, base, lag, 1, constant(bank, 0))
		w.expectRefusal(promise, "the lie", err, client.ErrBadRequest, "so says this node")
		if kept.Weight == 0 || kept.CheckFollows(3, 2, 0) == nil {
			w.Fatalf("%s: the node has no claim, or one that may follow round 2: %+v", promise, kept)
		}
		w.intercept(nil)

		bank = w.bank(0)
		must.Get(bank.SubmitLate(w.Context(), 2, base, lag, 1, constant(bank, 0.5)))
		w.submit(2, 1, 2)
		w.within(wait, "round 3 opens", func(s *rules.State) bool { return s.Newest == 3 })
		must.Get(bank.Fetch(w.Context(), 2, 0))
		must.Get(bank.SubmitLate(w.Context(), 3, 2, lag, 1, constant(bank, 0)))
	})
}

// Having fetched a round is not having trained from it. A node files an update and refuses it. The bank's program
// fetches that round to check, and the node then keeps it on the old base.
func TestALagDoesNotLetAnUpdateFollowOneWhoseRoundWasFetchedAndNotLoaded(t *testing.T) {
	const promise = "promise 12, that no update enters two sums"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		const base, lag = 1, 1
		w.play(base, 0, 1, 2)
		bank, late := w.bank(0), w.bank(3)
		must.Get(bank.Fetch(w.Context(), base, 0))
		w.intercept(func(e *exchange) {
			isCommit := strings.HasSuffix(e.URL.Path, "/commit")
			if !isCommit || e.from.Name != bankName(3) {
				e.deliver()
			}
			if isCommit {
				problem := api.ProblemOf(refusal.New(refusal.BadRequest, "so says this node"))
				e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
			}
		})
		for _, b := range []*client.Bank{bank, late} {
			_, err := b.SubmitLate(w.Context(), 2, base, lag, 1, constant(b, 0))
			w.expectRefusal(promise, "the lie", err, client.ErrBadRequest, "so says this node")
		}
		w.intercept(nil)
		w.submit(2, 1, 2)
		w.within(wait, "round 3 opens", func(s *rules.State) bool { return s.Newest == 3 })

		for _, b := range []*client.Bank{bank, late} {
			must.Get(b.Fetch(w.Context(), 2, wait))
		}
		_, err := bank.SubmitLate(w.Context(), 3, base, lag, 1, constant(bank, 0))
		w.expectRefusal(promise, "an update from the same base", err, client.ErrStale, "round 2 had not published")

		// The other bank has seen that its claim is in no sum, so it may be late.
		must.Get(late.SubmitLate(w.Context(), 3, base, lag, 1, constant(late, 0)))
	})
}

// A node holds an upload up, and meanwhile a second call from the same base goes to the round before.
func TestALagDoesNotLetTwoCallsAtOnceSignForTwoSums(t *testing.T) {
	const promise = "promise 12, that no update enters two sums"
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		const base, lag = 1, 1
		w.play(base, 0, 1, 2)
		isHeld, goOn, failure := make(chan bool, 1), make(chan bool), make(chan error)
		w.intercept(func(e *exchange) {
			if e.URL.Path == "/v1/rounds/3/begin" {
				select {
				case isHeld <- true:
				default:
				}
				<-goOn
			}
			e.deliver()
		})
		first, second := w.bank(0), w.bank(0)
		go func() {
			_, err := first.SubmitLate(w.Context(), 3, base, lag, 1, constant(first, 0))
			failure <- err
		}()
		<-isHeld
		must.Get(second.SubmitLate(w.Context(), 2, base, lag, 1, constant(second, 0)))
		w.submit(2, 1, 2)
		w.within(wait, "round 3 opens", func(s *rules.State) bool { return s.Newest == 3 })
		close(goOn)
		w.expectRefusal(promise, "the call that was held up", <-failure, client.ErrStale, "round 2 already has")
	})
}
