package liar

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A claim's terms arrive as JSON, and are cut down to five bytes for the ledger.
func TestBankCannotStopARoundWithItsTerms(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Federation.LargestPortion = 40 })
	cheat, key := remoteOf(v.BankKit(3)), must.Get(operate.Snapshot(v.ctx, v.operator)).Settings.Key
	upload := remote.Upload{Round: 1, Key: key.ID, Weight: 1, Source: zeros{must.Get(residue.New(key.Residue))}}
	for _, cheat.Terms = range []round.Terms{{Quorum: -1}, {Quorum: 3, LargestPortion: 257}} {
		if _, err := cheat.Send(v.ctx, upload); !refusal.Is(err, refusal.BadUpdate, refusal.Terms) {
			t.Fatalf("a claim with %s: %v", cheat.Terms, err)
		}
	}
	v.play(1)
}
