package intent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The plain model knows only each round's parent. TestRandomRestores, in package client, has the whole product.
func TestTheBaseIsTheBackupsLastRoundFromWhichTheModelDescends(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		parent, published, base := map[round.Number]round.Number{}, []round.Number{1}, round.Number(1)
		backup, backedUpAt := new(policy.Snapshot), random.IntN(10)
		var reverts policy.Reverts
		var lost []Order
		for step := range 16 {
			open, latest := round.Number(step+2), published[len(published)-1]
			if step == backedUpAt {
				backup.Head.Latest, backup.Reverts, lost = latest, slices.Clone(reverts), nil
			}
			if random.IntN(3) > 0 {
				parent[open], published, base = base, append(published, open), open
				continue
			}
			base = published[random.IntN(len(published))]
			revert := OrderOf("", policy.Instruction{Revert: base})
			revert.At = round.Moment{Newest: open, Latest: latest}
			reverts, lost = append(reverts, policy.Revert{To: base, From: open + 1}), append(lost, revert)
		}
		for base > backup.Head.Latest {
			base = parent[base]
		}
		if lost == nil {
			base = 0
		}
		if got := Meant("", backup, lost, nil).Base; got != base {
			t.Fatalf("seed %d: after %v, with a backup up to round %d, the base is %d, not %d",
				seed, reverts, backup.Head.Latest, got, base)
		}
	}
}

func TestWhatALedgerLacksIsNamedUnlessItWasSetSince(t *testing.T) {
	backup := &policy.Snapshot{
		Head: round.Head{Latest: 3}, Rounds: []*round.Round{{Number: 1}, {Number: 2}, {Number: 3}},
		Pins: []policy.Pin{{Round: 1}, {Round: 2}}, Members: []policy.Member{{Bank: "elm", Cap: 5}},
	}
	var lost []Order
	for _, what := range []policy.Instruction{
		{Revert: 2}, {Unpin: 2}, {Unpin: 1}, {Pin: &policy.Pin{Round: 3}}, {Pin: &policy.Pin{Round: 5}},
		{Cap: &policy.CapChange{Bank: "elm", Cap: 6}}, {Cap: &policy.CapChange{Bank: "elm", Cap: 7}},
		{Amend: &policy.Amendment{RetainRounds: new(2), ExpireNow: true}},
	} {
		lost = append(lost, OrderOf("", what))
	}
	meant := Meant("", backup, lost, nil)
	want := "[revert to the result of round 2 let round 1 expire pin round 3 let elm take part with a cap of 7 " +
		"set retain_rounds 2]"
	unmet := meant.Unmet(backup, nil)
	if fmt.Sprint(unmet) != want {
		t.Errorf("the backup lacks %v", unmet)
	}
	if len(meant.LeftOut) != 3 { // the expiry, the unpin of the base, and the pin of a lost round
		t.Errorf("these are left out: %q", meant.LeftOut)
	}
	var since []*policy.Order
	for _, o := range unmet {
		since = append(since, o.Order)
	}
	if unmet := meant.Unmet(backup, since); len(unmet) > 0 {
		t.Errorf("%v would undo what was set since the restore", unmet)
	}
}
