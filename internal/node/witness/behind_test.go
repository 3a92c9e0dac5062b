package witness

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The ledger has round 1 open, and the node's store remembers more.
func TestANodeWhoseStoreIsAheadOfTheLedgerServesNoBank(t *testing.T) {
	bank := identity.Identity{Role: identity.Bank, Name: "bank-0"}
	for want, seen := range map[string]commitment{
		"": {}, "round 1 closed": {Round: 1}, "round 1 published": {Round: 1, Published: 1}, "round 2 closed": {Round: 2},
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a := x.prepare("a", blobstest.New())
			must.Do(a.notes.commitment.Write(seen))
			err := a.join().View.Authorize(x.Context(), bank)
			if (err == nil) != (want == "") ||
				err != nil && (!refusal.Is(err, refusal.Unavailable) || !strings.Contains(err.Error(), want)) {
				t.Errorf("promise 5, that rounds never go back: a bank is told %v, want %q", err, want)
			}
			x.Order(policy.Instruction{Abandon: &policy.Abandonment{Round: 1, Reason: "the ledger lost it"}})
			if err := a.View.Behind(); (err == nil) != (seen.Round < 2) {
				t.Errorf("with round 1 given up, and %q in the store: %v", want, err)
			}
		})
	}
}

func TestACloseThatANodeOnlyWitnessedShowsThatTheLedgerIsBehind(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.prepare("a", blobstest.New())
		seen := decide.RoundSeen{Closed: true, Receipts: map[round.Bank]round.Hash{"bank-0": {1}}}
		must.Do(a.notes.memory.Write(decide.Memory{Rounds: map[round.Number]decide.RoundSeen{1: seen}}))
		if a.join().View.Behind() == nil {
			t.Error("promise 5, that rounds never go back: the node serves a round that it has seen close")
		}
	})
}

func TestARevokedNodeConfirmsOnlyTheReceiptsOfRoundsThatHadOpened(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		s := *must.Get(x.Ledger.Sync(x.Context()))
		s.Revoked = round.Revocations{round.RevocationOfNode("b"): {Newest: 2, Latest: 1}}
		for n, want := range map[round.Number]bool{1: true, 2: true, 3: false} {
			proof := &record.Proof{Entry: record.Entry{Bank: "bank-0", Weight: 1}}
			for _, node := range []round.NodeName{"a", "b"} {
				signature := must.Get(kits.Node(node).Sign(api.PurposeReceipt, proof.Entry.ReceiptMessage(n)))
				proof.Confirmations = append(proof.Confirmations, signature)
			}
			if isConfirmed(&s, n, proof) != want || isConfirmed(&s, n+1, proof) {
				t.Errorf("a receipt for round %d should count: %t, and for no other round", n, want)
			}
		}
	})
}
