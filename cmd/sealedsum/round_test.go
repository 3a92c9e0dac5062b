package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// TestResume has a script for each way in which a restored cluster could contradict what banks remember.
func TestResume(t *testing.T) {
	runScripts(t, clustertest.Binaries(t), "testdata/resume")
}

func TestAnOperatorWhoMissedADrainDoesNotResumeWithThatNode(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it drains a node and restores a cluster")
	}
	if knownbug.Stands(t, "bug 220", `Rounds go on(?s:.*)resume.txtar:\d+: unexpected command success`) {
		return
	}
	runScripts(t, clustertest.Binaries(t), "testdata/open-bugs/220")
}

func TestABankFetchesARoundThatASecondRestoreBringsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it restores a cluster twice")
	}
	if knownbug.Stands(t, "bug 225", `round 2 was lost when the cluster was restored`) {
		return
	}
	runScripts(t, clustertest.Binaries(t), "testdata/open-bugs/225")
}
