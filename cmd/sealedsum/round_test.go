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

func TestEveryBankTakesTheRoundsOfARestoredCluster(t *testing.T) {
	t.Parallel()
	for bug, refusal := range map[string]string{
		"22":  `the authority must copy`,
		"220": `node-1.*revoked|revoked.*node-1`,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			// The refusal must come before the script's next command, which the log marks with ">".
			symptom := `--out wanted.*\n([^>].*\n)*.*(` + refusal + `)(?s:.*)FAIL: .*wanted does not exist`
			if !knownbug.Stands(t, "bug "+bug, symptom) {
				runScripts(t, clustertest.Binaries(t), "testdata/open-bugs/"+bug)
			}
		})
	}
}
