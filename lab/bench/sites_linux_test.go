package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// apart has four banks in two regions, and five nodes in three sites.
// Its tests take turns, since each needs two cores under the race detector.
const apart = `
federation = {banks = 4, quorum = 4, parameters = 20_011, deadline_s = 600}
weights = {kind = "zipf", max = 1000}
arrival = {link_mb_s = 1}
site = [{name = "a", nodes = 2}, {name = "b", nodes = 2}, {name = "c", nodes = 1}]
region = [{name = "east", count = 1, pick = "heaviest"}, {name = "west", count = 3}]
path = [
	{between = ["a", "b"], round_trip_ms = 50, loss_percent = 0.5, link_mb_s = 20},
	{between = ["a", "c"], round_trip_ms = 50},
	{between = ["east", "a"], round_trip_ms = 60},
	{between = ["c", "west"], round_trip_ms = 50},
]
`

// The indexes of two of those paths.
const aToC, westToC = 1, 3

func needNamespaces(t *testing.T) {
	network := wan.New(wan.OrdinaryMTU, 0)
	defer network.Close()
	if _, err := network.Add("a test", ""); err != nil {
		t.Skip(err)
	}
}

func writeWorkload(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "workload.toml")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func benchCommand(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(clustertest.LabBinaries(t), "sealedsum"),
		append([]string{"bench"}, args...)...)
}

// runIn runs a command, and shows follow each line of its log. It returns any report that it printed.
func runIn(t *testing.T, namespace string, cmd *exec.Cmd, follow func(line string)) (report Report) {
	var output bytes.Buffer
	cmd.Stdout = &output
	log := must.Get(cmd.StderrPipe())
	wait := must.Get(wan.Start(namespace, cmd))
	for lines := bufio.NewScanner(log); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "DATA RACE") {
			t.Fail()
		}
		follow(lines.Text())
	}
	err := wait()
	if json.Unmarshal(output.Bytes(), &report) == nil && report.Rounds != nil && report.OK != (err == nil) {
		t.Errorf("the command ended with %v, and its violations are %q", err, report.Violations)
	}
	return report
}

func ignore(string) {}

func TestSitesOnOneMachine(t *testing.T) {
	needNamespaces(t)
	dir := t.TempDir()
	report := runIn(t, "", benchCommand(t, "--json", "--dir", dir, writeWorkload(t, apart+`
		rounds = 3
		limits = {added_wait_s = [600], left_out = 0, real_banks = 2}
		fault = [
			{at = "publish", action = "cut", between = ["west", "c"], rounds = [1]},
			{at = "publish", action = "isolate", target = "site", site = "c", rounds = [2]},
		]`)), ignore)
	report.Print(t.Output())
	if left, _ := os.ReadDir(dir); !report.OK || len(left) > 0 {
		t.Fatalf("the run failed, or left %v behind", left)
	}
	if report.Generators != 2 || report.Applied["paths"] != 4 || report.Applied["limits"] != 6 {
		t.Errorf("%d generators, and the checks %v", report.Generators, report.Applied)
	}
	for i, silent := range [][]int{{}, {westToC}, {westToC, aToC}} {
		r := report.Rounds[i]
		for path, bytes := range r.Carried.PathBytes {
			// Banks need not call any given site.
			if slices.Contains(silent, path) && bytes > 0 || path <= aToC && !slices.Contains(silent, path) && bytes == 0 {
				t.Errorf("in round %d, the path %v carried %d bytes", i+1, report.Paths[path].Between, bytes)
			}
		}
		if len(r.RealBanks) != 2 || !r.RealBanks[0].HadLink || r.SiteBytesPerByte <= 0 || r.SiteRoundTrips.Submit <= 0 {
			t.Errorf("%+v", r)
		}
	}
}

func TestOtherFaultsGoWithSites(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	needNamespaces(t)
	report := runIn(t, "", benchCommand(t, "--json", "--dir", t.TempDir(), "--mtu", "9000", writeWorkload(t, apart+`
		rounds = 4
		fault = [
			{at = "bytes:50%", action = "isolate", target = "site", site = "leader", for_s = 2, rounds = [1]},
			{at = "time:0", action = "starve", cpu_share = 0.3, target = "leader", for_s = 1, rounds = [2]},
			{at = "time:0", action = "slow-link", link_mb_s = 0.5, for_s = 1, rounds = [2]},
			{at = "close", action = "partition", for_s = 1, rounds = [3]},
			{at = "time:0", action = "slow-disk", target = "site", site = "b", for_s = 1, rounds = [4]},
			{at = "download:30%", action = "kill", target = "site", site = "b", for_s = 1, rounds = [4]},
		]`)), ignore)
	if !report.OK {
		t.Fatal(report.Violations)
	}
	sites := []string{"[node-1 node-4]", "[node-2 node-5]", "[node-3]"}
	if !slices.Contains(sites, fmt.Sprint(report.Faults[0].Nodes)) || fmt.Sprint(report.Faults[5].Nodes) != sites[1] {
		t.Errorf("%+v", report.Faults)
	}
}

// processesOf returns those of the run in dir, apart from the one that the user started, with their parents.
func processesOf(dir string) map[int]int {
	found := map[int]int{}
	for _, p := range must.Get(procfs.AllProcs()) {
		environment, _ := p.Environ()
		stat, err := p.Stat()
		isOurs := func(variable string) bool { return strings.HasPrefix(variable, EnclosureVariable+"="+dir) }
		if err == nil && slices.ContainsFunc(environment, isOurs) {
			found[p.PID] = stat.PPID
		}
	}
	return found
}

// A namespace has no name, so it is gone once its processes are.
func TestAnEndedRunLeavesNothingBehind(t *testing.T) {
	needNamespaces(t)
	for name, c := range map[string]struct {
		isInner bool
		signal  syscall.Signal
	}{"Ctrl-C": {false, syscall.SIGINT}, "a kill": {false, syscall.SIGKILL}, "a crash": {true, syscall.SIGKILL}} {
		t.Run(name, func(t *testing.T) {
			ctx, dir := clustertest.Context(t), t.TempDir()
			cmd := benchCommand(t, "--dir", dir, writeWorkload(t, apart+`
				limits = {real_banks = 1}
				group = [{count = 1, behaviour = "late"}]`))
			running := 0
			runIn(t, "", cmd, func(line string) {
				if line != "round 1: open" {
					return
				}
				victim := cmd.Process.Pid
				for pid, parent := range processesOf(dir) {
					running++
					if c.isInner && parent == cmd.Process.Pid {
						victim = pid
					}
				}
				must.Do(syscall.Kill(victim, c.signal))
			})
			for len(processesOf(dir)) > 0 && clock.Sleep(ctx, retryPause) {
			}
			if left, _ := os.ReadDir(dir); running < 8 || len(left) > 0 || ctx.Err() != nil {
				t.Errorf("of %d processes, %v are left, and the files %v", running, processesOf(dir), left)
			}
		})
	}
}

// machines are hosts that stand for separate machines. To the generators, their paths and faults come from outside.
type machines struct {
	t          *testing.T
	network    *wan.Network
	kits       string
	nodes      map[string]*wan.Host
	pids       sync.Map
	generators []*wan.Host
	// isIdle is set if nobody carries the faults out.
	isIdle bool
}

func startMachines(t *testing.T) *machines {
	path := writeWorkload(t, apart)
	w := must.Get(workload.Load(path))
	var paths []wan.Path
	for _, p := range w.Paths {
		paths = append(paths, wan.Path{Between: [2]string(p.Between), RoundTrip: p.RoundTrip()})
	}
	m := &machines{
		t: t, network: wan.New(wan.OrdinaryMTU, 0, paths...),
		kits: filepath.Join(t.TempDir(), "kits"), nodes: map[string]*wan.Host{},
	}
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); m.network.Close() })
	var addresses []string
	for i, site := range w.NodeSites() {
		host := must.Get(m.network.Add(devcluster.NodeName(i), site))
		m.nodes[host.Name], addresses = host, append(addresses, host.Address.String())
	}
	for _, region := range w.Regions {
		m.generators = append(m.generators, must.Get(m.network.Add(region.Name, region.Name)))
	}
	must.Get(benchCommand(t, "deal", path, "--hosts", strings.Join(addresses, ","), "--out", m.kits).Output())
	program := filepath.Join(clustertest.LabBinaries(t), "sealedsumd")
	for name, host := range m.nodes {
		must.Do(exec.Command(program, "init", "--kit", dealer.NodeDir(m.kits, name)).Run())
		running.Go(func() {
			cmd := exec.CommandContext(t.Context(), program, "run", "--kit", dealer.NodeDir(m.kits, name))
			wait := must.Get(wan.Start(host.Namespace(), cmd))
			m.pids.Store(name, cmd.Process.Pid)
			wait()
		})
	}
	return m
}

// carryOut does what a line of generator 0 announces.
func (m *machines) carryOut(words []string) (heal func()) {
	action, host := words[1], m.nodes[words[2]]
	if action != "starve" {
		return m.network.Cut(func(from, to *wan.Host) bool {
			isBeyond := func(h *wan.Host) bool { return action == "isolate" || h.Place == words[4] }
			return from == host && isBeyond(to) || to == host && isBeyond(from)
		})
	}
	pid, _ := m.pids.Load(host.Name)
	return every(m.t.Context(), 20*time.Millisecond, func(context.Context) {
		syscall.Kill(pid.(int), syscall.SIGSTOP)
		time.Sleep(80 * time.Millisecond)
		syscall.Kill(pid.(int), syscall.SIGCONT)
	})
}

// play runs a generator in each region, and returns the merge of their records.
// It heals a fault once the run has seen it.
func (m *machines) play(text string) Report {
	path, dir := writeWorkload(m.t, text), m.t.TempDir()
	merge := []string{"merge", "--json", path}
	var heals []func()
	healAll := func() {
		for _, heal := range heals {
			heal()
		}
	}
	defer healAll()
	operate := func(line string) {
		if due, ok := strings.CutPrefix(line, "fault due: "); ok && !m.isIdle {
			heals = append(heals, m.carryOut(strings.Fields(due)))
		} else if strings.Contains(line, " struck ") {
			healAll()
		}
	}
	var generators sync.WaitGroup
	for i, host := range m.generators {
		out := filepath.Join(dir, host.Name)
		merge = append(merge, out)
		cmd := benchCommand(m.t, path, "--kits", m.kits, "--share", Share{i, len(m.generators)}.String(),
			"--coordinator", m.generators[0].Address.String()+":7398", "--out", out)
		generators.Go(func() { runIn(m.t, host.Namespace(), cmd, operate) })
	}
	generators.Wait()
	return runIn(m.t, "", benchCommand(m.t, merge...), ignore)
}

func TestSitesOnSeparateMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	needNamespaces(t)
	// The test carries the packets, so it needs a process that does not take turns with every other test.
	const isAlone = "SEALEDSUM_TEST_CARRIES_PACKETS"
	if os.Getenv(isAlone) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=30m")
		cmd.Env, cmd.Stdout = append(os.Environ(), isAlone+"=1"), t.Output()
		cmd.Stderr = cmd.Stdout
		if err := must.Get(wan.Start("", cmd))(); err != nil {
			t.Error(err)
		}
		return
	}
	wan.GoFirst()
	for name, fault := range map[string]string{
		"a starved node":      `action = "starve", cpu_share = 0.2`,
		"a cut of a region":   `action = "cut", between = ["c", "west"]`,
		"a cut between sites": `action = "cut", between = ["a", "b"]`,
		"a silent site":       `action = "isolate", target = "site", site = "leader"`,
	} {
		t.Run(name, func(t *testing.T) {
			report := startMachines(t).play(apart + "limits = {added_wait_s = [600], left_out = 0, real_banks = 1}\n" +
				"fault = [{at = 'time:0', for_s = 600, " + fault + "}]")
			if !report.OK || report.Applied["paths"] != 2 || report.Applied["limits"] != 2 || !report.Faults[0].Fired {
				t.Errorf("the violations are %q, and the checks %v", report.Violations, report.Applied)
			}
		})
	}
	t.Run("a path and a cut that nobody made, and a limit that no round can keep", func(t *testing.T) {
		m := startMachines(t)
		m.isIdle = true
		report := m.play(strings.Replace(apart, "= 60}", "= 200}", 1) + `limits = {added_wait_s = [0]}
			fault = [{at = "time:0", action = "cut", between = ["a", "b"]}]`)
		if v := report.Violations; len(v) != 3 || !hasMatch(v, "limits: .* the limit is 0 s") ||
			!hasMatch(v, "paths: between east and a, .* should take 200") || !hasMatch(v, "cut a from b .* not observed") {
			t.Errorf("the violations are %q", v)
		}
	})
}
