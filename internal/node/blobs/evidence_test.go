package blobs

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// publishLater adds a retired round that two nodes have vouched for.
func (x *fixture) publishLater(n round.Number) {
	m := must.Get(record.ParseManifest(manifestContent))
	m.Round, m.Vouchers = n, nil
	m = roundtest.Vouch(m, kits.Node("a"), kits.Node("b"))
	x.remote[manifestFile(n)] = m.Bytes()
	x.ledger.Rounds[n] = &round.Round{Number: n, Phase: round.Retired, Manifest: m.Hash()}
	x.ledger.Newest, x.ledger.Latest = n, n
}

// A forger can drop a round's record, and have the next round open under any number.
func TestARoundIsDeletedOnlyAfterAsManyVouchedRoundsAsAreRetained(t *testing.T) {
	x := newFixtureOn(blobstest.New(), round.Retired)
	x.ledger.Settings.RetainRounds = 2
	delete(x.ledger.Rounds, 1)
	for _, n := range []round.Number{1000, 1001} {
		if _, err := x.Load(Shard{1, 0}.Result(hash), nil); err != nil {
			t.Fatalf("before round %d has published, the result of round 1 is gone: %v", n, err)
		}
		x.publishLater(n)
		x.deleteUnneeded(x.ledger)
	}
	if _, err := x.Load(Shard{1, 0}.Result(hash), nil); err == nil {
		t.Error("a round that has expired is kept")
	}
}

func TestAForgedLatestRoundCostsNoEndlessWork(t *testing.T) {
	const far = 4 * rules.MaxUnprovenRounds
	x := newFixtureOn(blobstest.New(), round.Retired)
	x.ledger.Newest, x.ledger.Latest = far, far
	x.proveLatest(x.ledger)
	if due, _ := x.survey(x.ledger); len(due) > 1 {
		t.Errorf("on the ledger's word it looks for %d files", len(due))
	}
	x.publishLater(far)
	x.proveLatest(x.ledger)
	if due := x.manifestsDue(x.ledger); len(due) != far {
		t.Errorf("once two nodes vouch for the latest round, it keeps %d manifests", len(due))
	}
}

func TestAHealthCheckPassesOverOldManifestsOnlyWhileTheyAreSound(t *testing.T) {
	const latest = 1000
	x := newFixtureOn(blobstest.New(), round.Retired)
	x.publishLater(latest)
	clear(x.ledger.Rounds)
	verify := func() {
		for _, f := range x.manifestsDue(x.ledger) {
			x.inventory.noteRead(&read{file: f, began: now(x.ledger)})
		}
	}
	want := func(when string, unfinished int) {
		t.Helper()
		for range 2 {
			if got := x.Unfinished(x.ledger); got != unfinished {
				t.Errorf("promise 11, that a node knows what it lacks: %s it has %d unfinished, want %d", when, got, unfinished)
			}
		}
	}
	want("at its start", latest-1) // The fixture has written the first.
	verify()
	want("once it has read all", 0)
	if left := len(x.manifestsDueAfter(x.ledger, x.inventory.settled.Load().through)); left > 1 {
		t.Errorf("each health check goes through %d manifests", left)
	}
	x.inventory.noteFailedRead(manifestFile(7))
	want("after a failed read", 1)
	verify()
	want("after the repair", 0)
	x.Reread()
	want("when it is told to read all again", latest)

	// It is an archivist of only some rounds, until the other nodes go.
	alone := x.ledger.Nodes
	for _, name := range []round.NodeName{"v", "w", "x", "y", "z"} {
		x.ledger.Nodes = append(slices.Clone(x.ledger.Nodes), round.Node{Name: name, Incarnation: 1})
	}
	verify()
	want("among many nodes", 0)
	kept := len(x.manifestsDue(x.ledger))
	x.ledger.Nodes = alone
	want("once those have gone", latest-kept)
	if kept == latest {
		t.Error("it kept every manifest all along, so this shows nothing")
	}
}

func TestLaterRoundsAreNoProofThatAPinnedRoundIsGone(t *testing.T) {
	x := newFixtureOn(blobstest.New(), round.Retired)
	x.ledger.Settings.RetainRounds = 1
	x.publishLater(9)
	x.ledger.Pins, x.ledger.Reverts = []policy.Pin{{From: 3, Round: 4}}, policy.Reverts{{To: 6, From: 11}}
	for n, isGone := range map[round.Number]bool{2: true, 3: false, 4: false, 5: true, 6: false} {
		if x.isProvenGone(x.ledger, n) != isGone {
			t.Errorf("round %d counts as gone: %t", n, !isGone)
		}
	}
}
