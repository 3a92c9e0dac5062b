package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// TestResume has a script for each way in which a restored cluster could contradict what banks remember.
func TestResume(t *testing.T) {
	runScripts(t, clustertest.Binaries(t), "testdata/resume")
}
