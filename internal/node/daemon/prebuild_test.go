package daemon_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// The test runner runs these first, so that the other tests find their builds and modules in Go's caches.

func TestPrebuildCalendar(t *testing.T) { clustertest.PrebuildCalendar(t) }

func TestPrebuildTheLastRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	if said := versionOf(buildPrevious(t)); said == versionOf(clustertest.Binaries(t)) {
		t.Errorf("both builds say that they are %s", said)
	}
}
