package main

import (
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// TestScripts runs testdata/*.txtar against the real programs.
func TestScripts(t *testing.T) {
	bin := clustertest.LabBinaries(t)
	testscript.Run(t,
		testscript.Params{Dir: "testdata", RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", bin+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			return nil
		}})
}
