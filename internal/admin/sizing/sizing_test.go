package sizing_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/sizing"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

func loadOf(t *testing.T, banks, parameters int, profile plan.Profile) sizing.Load {
	p, err := plan.New(plan.Request{
		Profile: profile, Parameters: parameters, Bound: 8, Tolerance: 1e-3, TotalWeight: 50_000_000,
	})
	if err != nil {
		t.Fatal(err)
	}
	params, err := residue.New(p.Residue)
	if err != nil {
		t.Fatal(err)
	}
	return sizing.Load{
		Banks:          banks,
		Params:         params,
		UploadWindow:   sizing.DefaultUploadWindow,
		DownloadWindow: sizing.DefaultDownloadWindow,
	}
}

func TestTheDocumentedTableIsCurrent(t *testing.T) {
	document, err := os.ReadFile("../../../docs/sizing.md")
	if err != nil {
		t.Error(err)
	}
	for _, row := range []struct {
		banks, millions int
		profile         plan.Profile
	}{
		{30, 5, plan.Compact}, {30, 5, plan.Standard}, {300, 5, plan.Compact}, {300, 5, plan.Standard},
		{300, 100, plan.Compact}, {1000, 5, plan.Compact}, {1000, 5, plan.Standard}, {1000, 100, plan.Compact},
		{4400, 5, plan.Compact}, {10_000, 1, plan.Compact}, {10_000, 5, plan.Compact}, {30_000, 1, plan.Compact},
	} {
		load := loadOf(t, row.banks, row.millions*1e6, row.profile)
		c, err := sizing.For(load)
		if err != nil || !c.Enough {
			t.Fatalf("%+v: %+v, %v", row, c, err)
		}
		line := fmt.Sprintf("| %d | %d million | %s | %.0f MB | %d | %.0f GB | %.2f | %.2f |",
			row.banks, row.millions, row.profile,
			float64(load.Params.WholeUpdateBytes())/1e6, c.Nodes, c.DiskBytes/1e9, c.InRate*8/1e9, c.OutRate*8/1e9)
		if !strings.Contains(string(document), line) {
			t.Errorf("docs/sizing.md lacks the row\n%s", line)
		}
	}
}

// These are the most that a node of three was seen to use, with no limit set.
func TestNodesGetTheMemoryThatWasMeasured(t *testing.T) {
	for _, run := range []struct {
		millions  int
		tolerance float64
		least     uint64
		usedGB    float64
	}{{5, 1e-5, 1, 1.2}, {100, 1e-5, 1, 2.2}, {200, 1e-5, 1, 4.2}, {500, 1e-3, 1e6, 6.9}, {1000, 1e-3, 1e6, 8.3}} {
		request := plan.Request{Profile: plan.Compact, Parameters: run.millions * 1e6, Bound: 8, Tolerance: run.tolerance}
		bank := residue.WeightRange{Least: run.least, Cap: 1e6}
		p := must.Get(plan.New(request.ForRoster(residue.Roster{bank, bank}, 2)))
		c := must.Get(sizing.For(sizing.Load{
			Banks: 2, Params: must.Get(residue.New(p.Residue)), UploadWindow: time.Hour, DownloadWindow: time.Hour,
		}))
		if gb := c.MemoryBytes / 1e9; c.Nodes != 5 || gb < run.usedGB || gb > max(4, 2*run.usedGB) {
			t.Errorf("%+v: %d nodes of %.1f GB", run, c.Nodes, gb)
		}
	}
}

func TestMoreNodesCannotSplitAShard(t *testing.T) {
	load := loadOf(t, 200_000, 300_000, plan.Compact)
	load.DownloadWindow = 2 * time.Second
	if c, err := sizing.For(load); err != nil || c.Enough || c.Nodes != 3*c.Groups*c.Shards+5 {
		t.Errorf("in seconds: %+v, %v", c, err)
	}
	load.UploadWindow, load.DownloadWindow = time.Hour, time.Hour
	if c, err := sizing.For(load); err != nil || !c.Enough {
		t.Errorf("in an hour: %+v, %v", c, err)
	}
}
