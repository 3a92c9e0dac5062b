package guides_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// federation has three nodes, four key holders, and three banks that train two models. Commands run in a folder
// with the names that the guides use: olga, kits/authority and cluster.toml. The other kits are in members, where
// the authority's commands cannot reach them.
type federation struct {
	*testing.T
	dir      string
	first    *devcluster.Cluster // as it was founded
	rig      *fault.Rig
	trainers []*trainer
	// givesUpBelow is the first round that must not be abandoned.
	givesUpBelow atomic.Uint64
}

var holders = []string{"holder-1", "holder-2", "holder-3", "holder-4"}

func newFederation(t *testing.T, faults ...workload.Action) *federation {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	f := &federation{T: t, dir: t.TempDir(), rig: fault.NewRig(1, faults...)}
	spec := clustertest.Small()
	spec.Dir, spec.Holders, spec.Caps = f.path("members"), len(holders), spec.Caps[:banks]
	spec.Federation.Model, spec.Federation.Quorum = model.Flat(parameters), banks
	spec.Federation.ReplaceAfter = 3 * time.Second
	spec.Binary = filepath.Join(clustertest.Binaries(t), "sealedsumd")
	f.rig.Shim(&spec.Options)
	f.first = must.Get(devcluster.Create(t.Context(), spec))
	f.rig.Attach(f.first)
	t.Cleanup(func() {
		for _, trainer := range f.trainers {
			trainer.stop()
		}
		f.rig.Close()
		clustertest.Finish(t, f.cluster())
	})
	f.must(f.first.Start(clustertest.Context(t)))
	f.run("mkdir kits requests && mv members/authority kits && ln -s members/operator olga")

	text := "federation = {name = 'dev', profile = 'compact', parameters = 1000, bound = 8.0, quorum = 3, " +
		"allow_fewer_than_five_nodes = true, " +
		"deadline = '1h', allow_exposing_heavy_banks = true, requests = 'requests'}\nnode_defaults = {bind = '127.0.0.1'}\n"
	for bank := range banks {
		text += fmt.Sprintf("[[bank]]\nname = %q\ncap = 1000\n", devcluster.BankName(bank))
		for _, name := range models {
			f.trainers = append(f.trainers, &trainer{model: name, bank: bank, stop: func() {}})
		}
	}
	f.write("cluster.toml", text)
	var layout bytes.Buffer
	f.must(model.Encode(&layout, model.Flat(parameters), make([]float32, parameters)))
	f.write("cards.safetensors", layout.String())
	f.run("sealedsum model add --kit olga cards cards.safetensors")
	f.startBanks()
	f.roundsReach(1)
	return f
}

// cluster has the nodes whose kits are there now.
func (f *federation) cluster() *devcluster.Cluster {
	binary := filepath.Join(clustertest.Binaries(f), "sealedsumd")
	return must.Get(devcluster.Open(f.first.Dir, devcluster.Options{Binary: binary}))
}

func (f *federation) path(name string) string { return filepath.Join(f.dir, name) }

func (f *federation) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *federation) write(name, text string) {
	f.Helper()
	f.must(os.WriteFile(f.path(name), []byte(text), 0o600))
}

// kits lists those in some folders of members, such as "banks/*".
func (f *federation) kits(patterns ...string) (kits []string) {
	for _, pattern := range patterns {
		kits = append(kits, must.Get(filepath.Glob(filepath.Join(f.first.Dir, pattern)))...)
	}
	return kits
}

// try runs a command, once each of its placeholders has been replaced with the value that follows it.
func (f *federation) try(command string, placeholders ...string) (string, error) {
	f.Helper()
	for pair := range slices.Chunk(placeholders, 2) {
		if !strings.Contains(command, pair[0]) {
			f.Fatalf("there is no %q in: %s", pair[0], command)
		}
	}
	command = strings.NewReplacer(placeholders...).Replace(command)
	cmd := exec.CommandContext(clustertest.Context(f), "sh", "-c", command)
	cmd.Dir, cmd.WaitDelay = f.dir, time.Minute
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0", "PATH="+clustertest.Binaries(f)+":"+os.Getenv("PATH"))
	output, err := cmd.CombinedOutput()
	f.Logf("%s $ %s\n%s", time.Now().Format(time.TimeOnly), command, output)
	return string(output), err
}

// run is try for a command that must succeed at the first attempt.
func (f *federation) run(command string, placeholders ...string) string {
	f.Helper()
	output, err := f.try(command, placeholders...)
	if err != nil {
		f.Fatalf("that command failed: %v", err)
	}
	return output
}

func (f *federation) find(pattern, text string) string {
	f.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		f.Fatalf("there is no %s in: %s", pattern, text)
	}
	return match[len(match)-1]
}

func (f *federation) until(what string, isTrue func() bool) {
	f.Helper()
	for ctx := clustertest.Context(f); !isTrue(); time.Sleep(200 * time.Millisecond) {
		if ctx.Err() != nil || f.Failed() {
			f.try("sealedsum status --kit olga --retry-for 5s; sealedsum status --kit olga --retry-for 5s --model cards")
			f.Fatalf("waited in vain until %s", what)
		}
	}
}

// start starts nodes or key holders, and waits for /readyz.
func (f *federation) start(names ...string) {
	f.Helper()
	f.must(f.cluster().Start(clustertest.Context(f), names...))
}

func (f *federation) restartInTurn(names ...string) {
	f.Helper()
	for _, name := range names {
		f.must(f.cluster().Stop(clustertest.Context(f), name))
		f.start(name)
	}
}

// lose destroys machines, with their kits and disks.
func (f *federation) lose(nodes ...string) {
	f.Helper()
	f.must(f.cluster().Kill(nodes...))
	for _, name := range nodes {
		node := must.Get(f.cluster().Node(name))
		clustertest.CheckLog(f, node)
		f.must(os.RemoveAll(node.Dir))
	}
}

const fingerprint = `\b(?:[0-9A-Z]{4}-){4}[0-9A-Z]{4}\b`

// requestKit has a new node send its request, and lists it in the cluster file.
func (f *federation) requestKit(node string) {
	f.Helper()
	joining := lookUp(f.T, "credentials.md", "Joining")
	said := f.run(joining.command("sealedsum join request"), "--kit alder", "--kit members/nodes/"+node, "alder", node)
	f.run("mv " + node + ".request requests")
	f.write("cluster.toml", string(must.Get(os.ReadFile(f.path("cluster.toml"))))+
		fmt.Sprintf("[[node]]\nname = %q\nhost = '127.0.0.1'\nport = %d\nfingerprint = %q\n",
			node, must.Get(devcluster.ReservePorts(f.first.Dir)), f.find(fingerprint, said)))
}

// acceptKit has it take the answer, with the authority's fingerprint from another member.
func (f *federation) acceptKit(node string) {
	f.Helper()
	joining := lookUp(f.T, "credentials.md", "Joining")
	shown := f.run(joining.command("sealedsum cert show") + " --kit olga")
	accept := joining.command("sealedsum join accept")
	f.run(accept, "--kit alder", "--kit members/nodes/"+node, "alder.answer", "kits/answers/"+node+".answer",
		f.find(fingerprint, accept), f.find(`(?i)authority.*?(`+fingerprint+`)`, shown))
}

// listFounders puts the first nodes into the cluster file.
func (f *federation) listFounders() {
	text := string(must.Get(os.ReadFile(f.path("cluster.toml"))))
	for _, node := range f.first.Nodes() {
		text += fmt.Sprintf("[[node]]\nname = %q\nhost = '127.0.0.1'\nport = %s\n", node.Name, f.find(`\d+$`, node.Listen))
	}
	f.write("cluster.toml", text)
}

func (f *federation) addNode(name string) {
	f.Helper()
	g := follow(f.T, "operations.md", "Adding a node")
	g.says("Add its `[[node]]` to the cluster file, and have it send a [request]")
	f.requestKit(name)
	f.run(g.command("sealedsum deal"), "node-6", name)
	g.says("The node runs `join accept`, and then follows step 5 **without `init`**")
	f.acceptKit(name)
	f.start(name)
	for _, kit := range f.kits("banks/*", "operator") {
		f.run(g.command("sealedsum node refresh --kit KIT"), "KIT", kit)
	}
	// Bug 201: a node asks the nodes in its kit for a renewal that it has lost.
	f.run("cp kits/authority/federation.json .")
	for _, kit := range f.kits("nodes/*") {
		f.run(g.command("sealedsum node refresh --kit KIT --from"), "KIT", kit)
		if !strings.Contains(string(must.Get(os.ReadFile(filepath.Join(kit, "federation.json")))), name) {
			f.Errorf("%s does not name the new node", kit)
		}
	}
}

// drain removes a node, and checks that nothing went with it.
func (f *federation) drain(name string) {
	f.Helper()
	g := follow(f.T, "administration.md", "Nodes", "sealedsum node keep")
	f.find(name+" is removed", f.run(g.command("sealedsum node drain"), "node-1", name))
	g.says("to a new folder and [an audit of that backup]")
	f.run(g.command("sealedsum backup") + " --kit olga --out without-" + name)
	f.audit("without-" + name)
}

func (f *federation) audit(backup string) {
	f.Helper()
	g := lookUp(f.T, "administration.md", "Audit of a range, offline")
	f.run(g.command("sealedsum audit"), "oscar", "olga", "rounds", backup)
}

// allIsKept audits every round of both models that the cluster has published.
func (f *federation) allIsKept() {
	f.Helper()
	f.run("sealedsum backup --kit olga --out last")
	f.audit("last")
}
