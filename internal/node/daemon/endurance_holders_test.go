package daemon_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// gauge is one thing that is measured while the rounds go on.
type gauge struct {
	name string
	read func() float64
	// isShownOnly is set for times, which no test judges, and for what is kept for good.
	isShownOnly bool
}

// One key holder of four runs for only a third of the time, so it is the last to answer. Every ten seconds it stops
// for longer than the nodes wait for it.
func TestEnduranceWithASlowKeyHolder(t *testing.T) {
	if *enduranceRounds == 0 {
		t.Skip("this takes half an hour: give -rounds 5000")
	}
	const stages = 10
	spec := clustertest.Small()
	spec.Holders, spec.Caps, spec.Federation.Model = 4, spec.Caps[:3], model.Flat(2000)
	c := clustertest.Up(t, spec)
	operator, tr := clustertest.Operator(t, c), startTraffic(t, c, len(spec.Caps))
	go func() {
		slow := c.Holders()[3].Name
		for i := 1; clock.Sleep(t.Context(), 15*time.Millisecond); i++ {
			c.Signal(slow, syscall.SIGSTOP)
			time.Sleep(30 * time.Millisecond)
			if i%200 == 0 {
				time.Sleep(time.Second)
			}
			c.Signal(slow, syscall.SIGCONT)
		}
	}()

	gauges := gaugesOf(t, c, operator)
	halves, head := make([][2]float64, len(gauges)), "rounds | seconds"
	for _, g := range gauges {
		head += " | " + g.name
	}
	t.Log(head)
	for stage, start := 0, time.Now(); stage < stages; stage++ {
		samples := make([][]float64, len(gauges))
		for len(samples[0]) == 0 || tr.rounds.Load() < int64(*enduranceRounds*(stage+1)/stages) {
			for range 5 {
				tr.awaitRound()
			}
			for i, g := range gauges {
				samples[i] = append(samples[i], g.read())
			}
		}
		row := fmt.Sprintf("%d | %.0f", tr.rounds.Load(), time.Since(start).Seconds())
		for i := range gauges {
			median := slices.Sorted(slices.Values(samples[i]))[len(samples[i])/2]
			halves[i][stage*2/stages] = max(halves[i][stage*2/stages], median)
			row += fmt.Sprintf(" | %.1f", median)
		}
		t.Log(row)
	}
	for i, g := range gauges {
		// Whatever grows with the rounds would have doubled.
		if early, late := halves[i][0], halves[i][1]; !g.isShownOnly && late > early*1.5 {
			t.Errorf("%s grew from %.1f in the first half to %.1f in the second", g.name, early, late)
		}
	}
	checkChain(t, operator, round.Number(tr.rounds.Load()))
}

func gaugesOf(t *testing.T, c *devcluster.Cluster, operator *remote.Cluster) (gauges []gauge) {
	add := func(name string, isShownOnly bool, read func() float64) {
		gauges = append(gauges, gauge{name, read, isShownOnly})
	}
	folder := func(name, dir string, isShownOnly bool) {
		add(name+" files", isShownOnly, func() float64 { files, _ := usage(dir); return float64(files) })
		add(name+" MB", isShownOnly, func() float64 { _, bytes := usage(dir); return mb(bytes) })
	}
	timed := func(name string, call func()) {
		add(name+" ms", true, func() float64 {
			start := time.Now()
			call()
			return time.Since(start).Seconds() * 1000
		})
	}
	node, quick, slow := c.Nodes()[0], c.Holders()[0], c.Holders()[3]
	for _, n := range []devcluster.Node{node, quick, slow} {
		add(n.Name+" resident MB", false, func() float64 { return residentMB(n.Pid()) })
		timed(n.Name+" /readyz", func() { n.Ready(t.Context()) })
	}
	timed("status", func() { must.Get(operator.Status(t.Context())) })
	folder("ledger", filepath.Join(node.DataDir, "ledger"), false)
	folder("rounds", filepath.Join(node.DataDir, "store", "rounds"), false)
	folder("manifests", filepath.Join(node.DataDir, "store", "manifests"), true)
	folder("all of the node", node.DataDir, true)
	folder(quick.Name, quick.DataDir, false)
	folder(slow.Name, slow.DataDir, false)
	folder("a bank", c.BankKit(0), true)
	return gauges
}

// residentMB is 0 except on Linux.
func residentMB(pid int) float64 {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/statm")
	pages, _ := strconv.Atoi(append(strings.Fields(string(text)), "", "")[1])
	return mb(int64(pages * os.Getpagesize()))
}
