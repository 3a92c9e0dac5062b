package liar

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 249. Half of a round's banks have their receipts when all five nodes are killed.
func TestAfterAFullStopNodesWhoseNotesAreAllDamagedHealWithNoOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 5 })
	must.Get(operate.SetCap(v.ctx, v.operator, "bank-0004", 999))
	v.play(1)
	notes := []string{
		"ledger/peers", "orders/" + policy.FirstModel + "/0", "store/acquaintances", "store/vouched", "store/witnessed",
	}
	for i, count := range []int{2, 5} {
		v.ctx = clustertest.Context(t)
		n, nodes, damaged := round.Number(2+i), v.Nodes()[:count], map[string][]byte{}
		clustertest.Submit(t, v.Cluster, uint64(n), 0, 1)
		for _, node := range nodes {
			for _, note := range notes {
				path := filepath.Join(node.DataDir, note)
				v.awaitSound(path)
				damaged[path] = nil
			}
		}
		must.Do(v.Kill())
		for path := range damaged {
			must.Do(os.RemoveAll(path + durable.DamagedSuffix))
			damaged[path] = must.Get(os.ReadFile(path))
			damaged[path][len(damaged[path])/2] ^= 1
			must.Do(durable.WriteFile(path, damaged[path], 0o600))
		}
		must.Do(v.Start(v.ctx))
		clustertest.Submit(t, v.Cluster, uint64(n), 2, 3)
		must.Get(v.operator.Await(v.ctx, n, clustertest.Patience)) // which takes all four receipts
		for _, node := range nodes {
			v.until(1, node.Name+" has recovered from damaged notes ("+strings.Join(notes, ", "))
		}
		for path, want := range damaged {
			v.awaitSound(path)
			if kept, _ := os.ReadFile(path + durable.DamagedSuffix); !bytes.Equal(kept, want) {
				t.Errorf("%s has not been kept as it was found", path)
			}
		}
	}
}

func (v *victim) awaitSound(path string) {
	v.t.Helper()
	for !isSoundNote(path) {
		if !clock.Sleep(v.ctx, timing.QuickRetry) {
			v.t.Fatalf("%s is never written", path)
		}
	}
}

// isSoundNote takes both a plain note and a log.
func isSoundNote(path string) bool {
	if _, err := os.Stat(path); err != nil {
		return false
	}
	shelf := durable.Shelf{Files: durable.Dir(filepath.Dir(path)), Damage: durable.NewDamage(slog.New(slog.DiscardHandler))}
	_, _, isSound := durable.NewLog[any, any](shelf, filepath.Base(path), durable.Forget).Read()
	return isSound
}
