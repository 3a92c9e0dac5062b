package main

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// Bug 343.
func TestOrdersAreLostEvenIfTheBackupNamesNoFounding(t *testing.T) {
	const founding = 7
	dir := t.TempDir()
	must.Do(addToSeen(dir, founding, seen{At: map[string]time.Time{"": time.Now()}}))
	text := must.Get(json.Marshal(policy.Order{Instruction: policy.Instruction{Cap: &policy.CapChange{Bank: "elm"}}}))
	note := must.Get(durable.EncodeRecord(seenOrders{Texts: []string{string(text)}}))
	must.Do(os.WriteFile(seenOrdersFile(dir, founding, ""), note, 0o600))
	whole := backup.Whole{{Index: &backup.Index{Ledger: new(policy.Snapshot)}}}
	if lost := must.Get(lostOrders(dir, whole, []string{""})); len(lost) != 1 {
		t.Errorf("the lost orders are %v, want the suspension", lost)
	}
}
