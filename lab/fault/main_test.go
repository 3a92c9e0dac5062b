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
	flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), 4), 16))) // the command line comes later, and wins
	os.Exit(m.Run())
}
