package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/sizing"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/fold"
	"github.com/sealedsum/sealedsum/internal/node/host"
)

func TestEveryBudgetAtOnceLeavesAThirdOfThePlannedMemory(t *testing.T) {
	const (
		// The usual buffer_mb, for pieces in flight and in the cache, downloads, and large bodies.
		buffers = 256e6 * (1 + 1 + 1.0/2 + 1.0/8)
		// The ledger, connections, fetched files and the workers' buffers.
		others = 500e6
		live   = buffers + fold.UsualMemoryBytes*5/4 + blobs.MemoryBytes + others
		most   = live + (live+ballastBytes)*gcPercent/100
	)
	if most > sizing.NodeMemoryBytes*2/3 || most < sizing.NodeMemoryBytes/2 {
		t.Errorf("a node may take %.1f GB, and the plan asks for %.1f", most/1e9, sizing.NodeMemoryBytes/1e9)
	}
	if host.PlannedBytes != sizing.NodeMemoryBytes {
		t.Error("the cache borrows memory that the plan does not leave over")
	}
}
