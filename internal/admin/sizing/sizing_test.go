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
		Machine:        sizing.UsualMachine,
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
		if err != nil {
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

func TestEachOfANodesResourcesCanSetTheNumberOfNodes(t *testing.T) {
	load := loadOf(t, 10_000, 5e6, plan.Compact)
	load.Machine = sizing.Machine{Cores: 16, DiskMBs: 2000, LinkGbits: 25}
	few := must.Get(sizing.For(load)).Nodes
	for limit, machine := range map[string]sizing.Machine{
		"processor time": {Cores: 1, DiskMBs: 2000, LinkGbits: 25},
		"disk speed":     {Cores: 16, DiskMBs: 125, LinkGbits: 25},
		"bandwidth":      {Cores: 16, DiskMBs: 2000, LinkGbits: 1},
		"disk space":     {Cores: 16, DiskMBs: 2000, LinkGbits: 25, DiskGB: 20},
	} {
		load.Machine = machine
		c := must.Get(sizing.For(load))
		if c.Limit != limit || c.Nodes <= 2*few {
			t.Errorf("short of %s: %d nodes, against %d, limited by %s", limit, c.Nodes, few, c.Limit)
		}
		twoCopies := 2 * float64(load.Banks) * float64(load.Params.WholeUpdateBytes())
		if taken := float64(c.Nodes*2/3) * c.InRate * load.UploadWindow.Seconds(); taken < twoCopies {
			t.Errorf("short of %s: two sites take %.0f bytes of %.0f", limit, taken, twoCopies)
		}
	}
}

func TestALargeModelNeedsDiskAndNoMoreMemory(t *testing.T) {
	load := loadOf(t, 2, 1e9, plan.Compact)
	load.UploadWindow, load.DownloadWindow = time.Hour, time.Hour
	c := must.Get(sizing.For(load))
	// Two updates, and the twelve sums that are retained.
	if c.Nodes != 5 || c.MemoryBytes != 4e9 || c.DiskBytes < 14*float64(load.Params.WholeUpdateBytes()) {
		t.Errorf("%+v", c)
	}
	load.Machine.DiskGB = 1
	if c, err := sizing.For(load); err == nil || !strings.Contains(err.Error(), "larger disks") {
		t.Errorf("on disks of 1 GB: %+v, %v", c, err)
	}
}

func TestMoreNodesCannotSplitAShard(t *testing.T) {
	load := loadOf(t, 200_000, 300_000, plan.Compact)
	load.DownloadWindow = 2 * time.Second
	if c, err := sizing.For(load); err == nil || !strings.Contains(err.Error(), "longer windows") {
		t.Errorf("in seconds: %+v, %v", c, err)
	}
	load.UploadWindow, load.DownloadWindow = time.Hour, time.Hour
	if c, err := sizing.For(load); err != nil {
		t.Errorf("in an hour: %+v, %v", c, err)
	}
}
