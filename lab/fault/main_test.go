package fault_test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// These tests mostly wait, so even a small machine runs several at once.
func TestMain(m *testing.M) {
	// The command line comes later, and wins.
	flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), 4), 16)))
	os.Exit(m.Run())
}
