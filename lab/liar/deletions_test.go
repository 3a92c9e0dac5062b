package liar

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (f *forger) awaitRetired(n round.Number) *rules.State {
	return f.await("a retired round", func(s *rules.State) bool { return s.Rounds[n].Phase == round.Retired })
}

// filesOnHonestNodes counts the files of one kind that the nodes other than the forger have of a round.
func (f *forger) filesOnHonestNodes(pattern string) (count int) {
	for _, node := range f.Nodes()[1:] {
		count += len(must.Get(filepath.Glob(filepath.Join(node.DataDir, "store", "rounds", pattern))))
	}
	return count
}

// docs/guarantees.md: "Nothing is deleted while it may be needed". Here one node's unsigned record says that it is not.
func TestOneForgedRecordDeletesNothingThatWasConfirmed(t *testing.T) {
	v := newVictim(t, nil)
	v.play(1)
	clustertest.Submit(t, v.Cluster, 2, 0, 1, 2)
	f := v.forger()
	before := f.awaitRetired(1)
	results, pieces := f.filesOnHonestNodes("1/results/*/*"), f.filesOnHonestNodes("2/pieces/*")

	f.write(func(_ *rules.State, c *rules.Change) { c.Drop = []round.Number{1, 2}; c.Head.Newest = 2 })
	time.Sleep(5 * time.Second)
	if now := f.filesOnHonestNodes("1/results/*/*"); now < results {
		t.Errorf("the honest nodes had %d files of the latest published round, and have %d", results, now)
	}
	if now := f.filesOnHonestNodes("2/pieces/*"); now < pieces {
		t.Errorf("the honest nodes had %d files of receipted pieces, and have %d", pieces, now)
	}

	// With the true records back, both rounds must be whole.
	f.write(func(_ *rules.State, c *rules.Change) { c.Rounds = []*round.Round{before.Rounds[1], before.Rounds[2]} })
	fetch := exec.CommandContext(v.ctx, filepath.Join(clustertest.Binaries(t), "sealedsum"), "fetch",
		"--kit", v.BankKit(3), "--round", "1", "--retry-for", "10s", "--out", filepath.Join(t.TempDir(), "average"))
	if output, err := fetch.CombinedOutput(); err != nil {
		t.Errorf("round 1 is lost: %s", output)
	}
	// A count of files misses a hole in one. So round 2 must publish, though no bank can send its pieces again.
	for bank := range 3 {
		must.Do(os.RemoveAll(filepath.Join(v.BankKit(bank), "state", "outbox")))
	}
	clustertest.Submit(t, v.Cluster, 2, 3)
	if banks := must.Get(v.bank(3).Fetch(v.ctx, 2, clustertest.Patience)).Manifest.Banks; len(banks) != 4 {
		t.Errorf("round 2 has only %v", banks)
	}
}

// Round 1 is the only published round, and twelve are to be retained.
func TestOneNodeCannotHaveARetainedAggregateDeleted(t *testing.T) {
	v := newVictim(t, nil)
	f := v.forger()
	v.play(1)
	retired := f.await("round 1 retired", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired }).Rounds[1]
	copies := func() (count int) {
		for _, node := range v.Nodes() {
			if _, err := os.Stat(filepath.Join(node.DataDir, "store", "rounds", "1", "results")); err == nil {
				count++
			}
		}
		return count
	}
	if copies() != 3 {
		t.Fatalf("the test finds %d copies of round 1", copies())
	}
	f.write(func(_ *rules.State, c *rules.Change) { c.Drop = []round.Number{1} })
	for until := time.Now().Add(5 * time.Second); copies() > 0 && time.Now().Before(until); {
		time.Sleep(20 * time.Millisecond)
	}
	left := copies()
	// Even putting the record back does not help.
	f.write(func(_ *rules.State, c *rules.Change) { c.Rounds = []*round.Round{retired} })
	bank := must.Get(client.Open(v.BankKit(0), client.Options{Patience: 10 * time.Second}))
	if _, err := bank.Fetch(v.ctx, 1, 0); err != nil {
		t.Errorf("%d of 3 nodes still have the aggregate, and a fetch gets: %v", left, err)
	}
}
