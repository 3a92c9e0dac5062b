package blobs

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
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
