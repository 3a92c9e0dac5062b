package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// failsAsItsBugMakesIt runs the script of an open bug, which must fail with the symptom.
func failsAsItsBugMakesIt(t *testing.T, bug, symptom string) {
	t.Parallel()
	if !knownbug.Stands(t, "the rest of bug "+bug, symptom) {
		runScripts(t, clustertest.Binaries(t), "testdata/open-bugs/"+bug)
	}
}

func TestARestoreKeepsOutABankThatOnlyALostKitRevoked(t *testing.T) {
	failsAsItsBugMakesIt(t, "234", "FAIL: .*unexpected match for .bank-0004 \\+active")
}

func TestAModelThatOnlyALostKitSawIsNotAddedAgain(t *testing.T) {
	failsAsItsBugMakesIt(t, "293", `> ! exec sealedsum model add .*\n([^>].*\n)*.*FAIL: .*unexpected command success`)
}
