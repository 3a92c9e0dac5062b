package rules_test

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// FuzzSignedTerms has a bank really sign whatever terms it is given, which FuzzClaim cannot.
// A receipt that one node gives must be the one that all the others read, and must pass there.
func FuzzSignedTerms(f *testing.F) {
	fed := published(f)
	for _, quorum := range []int64{2, 0, -1, 1 << 31, 1 - 1<<32} {
		for _, share := range []int64{0, -1, 256, 257} {
			f.Add(quorum, share)
		}
	}
	f.Fuzz(func(t *testing.T, quorum, share int64) {
		claim := *fed.claims["x"]
		must.Do(claim.Sign(fed.kits.Bank("x"), fed.Genesis, 2, round.Terms{Quorum: int(quorum), LargestPortion: int(share)}))
		change, err := fed.Commit(2, "x", claim)
		if err != nil {
			return
		}
		stored := must.Get(record.ParseReceipt(change.Receipt.Bytes()))
		if err := fed.CheckReceipt(fed.Rounds[2], stored); err != nil || !reflect.DeepEqual(stored, change.Receipt) {
			t.Fatalf("a receipt with %+v was read back with %+v: %v", change.Receipt.Terms, stored.Terms, err)
		}
	})
}

// throughLedger returns a record as other nodes read it.
func throughLedger[T any](record *T) *T {
	stored := new(T)
	must.Do(json.Unmarshal(must.Get(json.Marshal(record)), stored))
	return stored
}

// FuzzSignedOrder has an operator really sign any instruction. If one node takes the order, the
// others must too, and the record of a round that follows it must not look forged to them.
func FuzzSignedOrder(f *testing.F) {
	key := testKey
	key.ID[0]++
	f.Add(must.Get(json.Marshal(policy.Instruction{Amend: &policy.Amendment{Key: &key, Quorum: new(3)}})))
	f.Add([]byte(`{"amend":{"quorum":4294967298,"deadline_ns":1}}`))
	f.Add([]byte(`{"terms":{"quorum":3,"largest_portion":257}}`))
	f.Add([]byte(`{"cap":{"bank":"z\ud800","cap":1}}`))
	f.Add([]byte(`{"abandon":{"round":2,"reason":"<\u2028\ud800"}}`))
	fed := published(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		var what policy.Instruction
		if json.Unmarshal(data, &what) != nil {
			return
		}
		change, err := rulestest.Order(fed.kits, "operator", what, rules.Handover{})(fed.State)
		if err != nil || change == nil {
			return
		}
		next := rules.State{Head: *throughLedger(change.Head)}
		next.Policy, err = fed.kits.Policy(testGenesis()).With(throughLedger(change.Orders[0]))
		if err != nil {
			t.Fatalf("the stored order is refused: %v", err)
		}
		if opening, _ := next.Next(rules.Clock{SinceOpening: time.Hour}); opening != nil {
			r := throughLedger(opening.Rounds[0])
			if err := next.CheckRound(r); err != nil || r.Terms().Check() != nil {
				t.Fatalf("the next round is read back with %+v: %v", r.Terms(), err)
			}
		}
	})
}
