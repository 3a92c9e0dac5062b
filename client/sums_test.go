package client_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// sumAmong has bank i send its numbers to round 1, for a sum among some banks and no others.
func (w *world) sumAmong(i int, banks ...string) error {
	dir := dealer.BankDir(w.dir, bankName(i))
	options := client.Options{Among: client.RosterDigest(banks), LeastQuorum: len(banks)}
	bank := client.ConnectThrough(must.Get(client.Open(dir, options)), w.networkOf(must.Get(kit.Open(dir))))
	_, err := bank.SubmitIntegers(w.Context(), 1, slices.Repeat([]int64{7}, 100))
	return err
}

func TestOneNodeCannotConfirmAFalseRoster(t *testing.T) {
	const promise = "promise 12, that no two sums differ by one bank's numbers"
	spec := specOf(3, 3, 0)
	spec.Federation.Model = model.Layout{{Name: "counts", Shape: []int{100}, Dtype: model.Int64}}
	inMemory(t, spec, func(w *world) {
		others := []string{bankName(0), bankName(1), "a-bank-that-is-left-out"}
		for liar := range 3 {
			w.answerWith("/status", func(e *exchange) {
				var status api.Status
				if strings.HasPrefix(e.URL.Host, nodeName(liar)) && json.Unmarshal(e.answer, &status) == nil {
					status.RosterDigest = client.RosterDigest(others)
					e.answer = must.Get(json.Marshal(status))
				}
			})
			w.expectRefusal(promise, "one node's word", w.sumAmong(0, others...), client.ErrTerms, "not among just")
			// Nor can that node keep a bank from a round whose roster is right.
			if liar > 0 {
				must.Do(w.sumAmong(liar, bankName(2), bankName(1), bankName(0)))
			}
		}
	})
}
