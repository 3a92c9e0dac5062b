package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// TestRecovery has a script for each drill that one operator does with a kit alone.
func TestRecovery(t *testing.T) {
	t.Parallel()
	runScripts(t, clustertest.Binaries(t), "testdata/recovery")
}
