package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAJobKeepsToItsCoresAndLeavesNoProcess(t *testing.T) {
	const script = "setsid sleep 600 & echo $!; readlink /proc/self/ns/net; grep Cpus_allowed_list /proc/self/status; exit 3"
	ours, core := must.Get(os.Readlink("/proc/self/ns/net")), allowedCores()[0]
	for _, ownNetwork := range []bool{false, mayHaveOwnNetwork()} {
		cmd := confined(t.Context(), []string{"sh", "-c", script}, []int{core}, ownNetwork)
		printed, err := cmd.Output()
		said := strings.Fields(string(printed))
		if cmd.ProcessState.ExitCode() != 3 || len(said) != 4 {
			t.Fatalf("%v: %s", err, printed)
		}
		if _, err := os.Stat("/proc/" + said[0]); err == nil {
			t.Error("a process outlived its job")
		}
		if (said[1] != ours) != ownNetwork || said[3] != fmt.Sprint(core) {
			t.Errorf("asked for core %d and a network of its own (%v), the job had %v", core, ownNetwork, said[1:])
		}
	}
}
