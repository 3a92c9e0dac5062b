package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

const promiseOfTerms = "promise 12, that a round keeps to the terms that the banks agreed to"

// acceptQuorum does what 'sealedsum terms accept' does.
func (w *world) acceptQuorum(bank, quorum int) {
	must.Do(kit.Choose(dealer.BankDir(w.dir, bankName(bank)), func(c *kit.Choices) { c.Terms.Quorum = quorum }))
}

// Bug 186.
func TestAProgramThatKeepsItsKitOpenFollowsTheTermsThatTheBankAccepts(t *testing.T) {
	t.Parallel()
	for name, holders := range map[string]int{"one secret": 0, "key holders": 4} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, holders), func(w *world) {
				bank := w.bank(3)
				w.acceptQuorum(3, 4)
				_, err := bank.Submit(w.Context(), 1, 1, constant(bank, 1))
				w.expectRefusal(promiseOfTerms, "submitting", err, client.ErrTerms, "agreed to a quorum of 4")
				w.submit(1, 0, 1, 2)
				_, err = bank.Fetch(w.Context(), 1, wait)
				w.expectRefusal(promiseOfTerms, "fetching", err, client.ErrTerms, "agreed to a quorum of 4")

				w.acceptQuorum(3, 3)
				must.Get(bank.Fetch(w.Context(), 1, wait))
				w.expect(1, 0, 1, 2)
				must.Get(bank.Submit(w.Context(), 2, 1, constant(bank, 2)))

				must.Do(os.WriteFile(filepath.Join(dealer.BankDir(w.dir, bankName(3)), kit.ChoicesFile), nil, 0o644))
				if _, err = bank.Fetch(w.Context(), 1, wait); err == nil || !strings.Contains(err.Error(), "is damaged") {
					w.Errorf("%s: a bank that cannot read its terms got %v", promiseOfTerms, err)
				}
			})
		})
	}
}

// Bug 186.
func TestAProgramThatKeepsItsKitOpenFollowsTheLimitsThatTheBankAccepts(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		bank, key := w.bank(0), w.firstKey()
		request := key.Plan().Request
		request.Bound = 16
		wider := must.Get(plan.New(request))
		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{
			Reshape: &policy.Shape{Layout: model.Flat(100), Plan: wider, BaseKey: key.ID()},
		}))
		w.play(1, 0, 1, 2)
		_, err := bank.Submit(w.Context(), 2, 1, constant(bank, 1))
		w.expectRefusal(promiseOfTerms, "another bound", err, client.ErrTerms, "model accept")
		must.Do(kit.Choose(dealer.BankDir(w.dir, bankName(0)), func(c *kit.Choices) {
			c.Accepted[policy.FirstModel] = []plan.Limits{wider.Limits()}
		}))
		if _, err := bank.Submit(w.Context(), 2, 1, constant(bank, 12)); err != nil {
			w.Errorf("the bank has accepted the new bound, and its program got %v", err)
		}
	})
}

// Bug 185. No loop starts without the latest base, and the next round needs every bank.
func TestStricterTermsLeaveABankTheRoundsThatItHasAgreedTo(t *testing.T) {
	inMemory(t, specOf(3, 5, 0), func(w *world) {
		const neverFetched, fetchedOnly, absent = 1, 3, 4
		w.play(1, 0, 1, 2)
		must.Do(w.fetch(fetchedOnly, 1))
		for i := range 5 {
			w.acceptQuorum(i, 5)
		}
		for _, i := range []int{0, neverFetched, fetchedOnly} {
			if err := errors.Join(w.fetch(i, client.Latest), w.fetch(i, 1)); err != nil {
				w.Errorf("%s agreed to round 1, and cannot fetch it: %v", bankName(i), err)
			}
		}
		w.expectRefusal(promiseOfTerms, "a round that it never agreed to", w.fetch(absent, 1), client.ErrTerms, "quorum of 5")
		w.acceptQuorum(absent, 3)
		must.Do(w.fetch(absent, 1))
		w.acceptQuorum(absent, 5)
		if err := w.fetch(absent, 1); err != nil {
			w.Errorf("a bank that has consented to one round cannot fetch it again: %v", err)
		}

		// None of that is consent to a later round.
		w.expectRefusal(promiseOfTerms, "submitting", w.offer(0, 2, 1), client.ErrTerms, "quorum of 5")
		for i := 1; i <= 3; i++ {
			w.acceptQuorum(i, 3)
			w.submit(2, i)
		}
		_, err := w.bank(0).Fetch(w.Context(), 2, wait)
		w.expectRefusal(promiseOfTerms, "a later round", err, client.ErrTerms, "quorum of 5")
	})
}
