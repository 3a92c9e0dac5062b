package daemon_test

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var enduranceRounds = flag.Int("rounds", 0, "run TestEndurance for this many rounds; 2000 or more is a fair test")

// footprint is the most that any node uses of each thing.
type footprint struct {
	ledgerBytes, ledgerDirBytes, rssBytes, openFiles int64
	files, bytes                                     int64 // of the store, less the archive
	archiveFiles, archiveBytes                       int64
}

// Only the archive of manifests may grow with the number of rounds.
func TestEndurance(t *testing.T) {
	if *enduranceRounds == 0 {
		t.Skip("this takes minutes: give -rounds 2000")
	}
	const stages = 10
	spec := clustertest.Small()
	spec.Nodes, spec.Federation.Model = 5, model.Flat(2000)
	c := clustertest.Up(t, spec)
	k, err := kit.Open(c.OperatorKit())
	if err != nil {
		t.Fatal(err)
	}
	operator, tr := remote.New(k, nil), startTraffic(t, c, len(spec.Caps))

	var halves [2]footprint
	t.Log(
		"rounds | seconds | ledger MB | its folder MB | resident MB | open files | files | MB | archive files | archive MB")
	for stage, start := 1, time.Now(); stage <= stages; stage++ {
		var peak footprint
		for tr.rounds.Load() < int64(*enduranceRounds*stage/stages) {
			tr.awaitRound()
			peak.measure(t, c, operator)
		}
		halves[(stage-1)*2/stages].raiseTo(peak)
		t.Logf("%d | %.0f | %.1f | %.0f | %.0f | %d | %d | %.1f | %d | %.2f", tr.rounds.Load(), time.Since(start).Seconds(),
			mb(peak.ledgerBytes), mb(peak.ledgerDirBytes), mb(peak.rssBytes), peak.openFiles,
			peak.files, mb(peak.bytes), peak.archiveFiles, mb(peak.archiveBytes))
	}
	early, late := halves[0], halves[1]
	for what, sizes := range map[string][2]int64{
		"the ledger": {early.ledgerBytes, late.ledgerBytes}, "memory": {early.rssBytes, late.rssBytes},
		"open files": {early.openFiles, late.openFiles},
		"files":      {early.files, late.files}, "the store": {early.bytes, late.bytes},
	} {
		// Whatever grows with the rounds would have doubled.
		if sizes[1] > sizes[0]*3/2 {
			t.Errorf("%s grew from %d in the first half to %d in the second", what, sizes[0], sizes[1])
		}
	}
	checkChain(t, operator, round.Number(tr.rounds.Load()))
}

func mb(bytes int64) float64 { return float64(bytes) / 1e6 }

func (f *footprint) raiseTo(g footprint) {
	*f = footprint{
		max(f.ledgerBytes, g.ledgerBytes), max(f.ledgerDirBytes, g.ledgerDirBytes),
		max(f.rssBytes, g.rssBytes), max(f.openFiles, g.openFiles),
		max(f.files, g.files), max(f.bytes, g.bytes),
		max(f.archiveFiles, g.archiveFiles), max(f.archiveBytes, g.archiveBytes),
	}
}

func (f *footprint) measure(t *testing.T, c *devcluster.Cluster, operator *remote.Cluster) {
	status, err := operator.Status(clustertest.Context(t))
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range status.Nodes {
		if n.Health != nil {
			f.raiseTo(footprint{ledgerBytes: n.Health.LedgerBytes, rssBytes: n.Health.RSSBytes})
		}
	}
	for _, n := range c.Nodes() {
		var g footprint
		open, _ := os.ReadDir("/proc/" + strconv.Itoa(n.Pid()) + "/fd") // only Linux tells
		g.openFiles = int64(len(open))
		_, g.ledgerDirBytes = usage(filepath.Join(n.DataDir, "ledger"))
		g.files, g.bytes = usage(filepath.Join(n.DataDir, "store", "rounds"))
		g.archiveFiles, g.archiveBytes = usage(filepath.Join(n.DataDir, "store", "manifests"))
		f.raiseTo(g)
	}
}

// usage counts files and folders. It passes over those that vanish meanwhile.
func usage(dir string) (files, bytes int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			files++
			if !info.IsDir() {
				bytes += info.Size()
			}
		}
		return nil
	})
	return files, bytes
}

// checkChain reads every manifest, and wants each to name the hash of the last.
func checkChain(t *testing.T, operator *remote.Cluster, latest round.Number) {
	var previous round.Hash
	for n := round.Number(1); n <= latest; n++ {
		p, err := operator.Await(clustertest.Context(t), n, 0)
		if err != nil {
			t.Fatalf("round %d: %v", n, err)
		}
		if p.Manifest.Previous != n-1 || p.Manifest.PreviousManifest != previous {
			t.Fatalf("the manifest of round %d does not follow the one before", n)
		}
		previous = p.Manifest.Hash()
	}
	t.Logf("all %d manifests are readable and chained", latest)
}
