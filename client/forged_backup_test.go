package client_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 441. Nobody signs the ledger's records, and a restored cluster would serve its rounds from them.
func TestAForgedRecordSpoilsNoBackup(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*rules.Change){
		"vouchers": func(c *rules.Change) { c.Rounds[0].Vouchers = nil },
		"weight":   func(c *rules.Change) { c.Rounds[0].TotalWeight++ },
		"links":    func(c *rules.Change) { c.Head.LatestLinks = []round.Link{{Round: 1}} },
		"founding": func(c *rules.Change) { c.Head.Founding = 9 },
		"deleted":  func(c *rules.Change) { c.Rounds, c.Drop = nil, []round.Number{1} },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				write := func(rule func(*rules.State) *rules.Change) {
					must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return rule(s), nil }))
					time.Sleep(time.Minute)
				}
				w.play(1, 0, 1, 2, 3)
				w.play(2, 0, 1, 2, 3)
				write(func(s *rules.State) *rules.Change { return s.NoteFounding(7) })
				sound := must.Get(backup.From(w.operator).Backup(w.Context(), w.TempDir()))
				write(func(s *rules.State) *rules.Change {
					c := &rules.Change{Head: new(s.Head), Rounds: []*round.Round{new(*s.Rounds[1])}}
					forge(c)
					return c
				})
				got := must.Get(backup.From(w.operator).Backup(w.Context(), w.TempDir()))
				if !reflect.DeepEqual(got.Ledger.Head, sound.Ledger.Head) || !reflect.DeepEqual(got.WithSums, sound.WithSums) {
					w.Fatalf("the backup has rounds %v, and the head %+v", got.WithSums, got.Ledger.Head)
				}
				r, want := got.Ledger.Rounds[0], sound.Ledger.Rounds[0]
				if r.TotalWeight != want.TotalWeight || !reflect.DeepEqual(r.Vouchers, want.Vouchers) {
					w.Error("the backup has the forged record of round 1")
				}
			})
		})
	}
}
