package helm_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/archive/s3test"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const clusterFile = `
bank = [{name = "alder", cap = 10}, {name = "birch", cap = 10}, {name = "cedar", cap = 10}]
reader = [{name = "nightly"}]
node_defaults = {bind = "127.0.0.1", data_dir = "/var/lib/sealedsum"}
[federation]
name = "test"
profile = "compact"
parameters = 1
bound = 8.0
quorum = 3
deadline = "1h"
allow_fewer_than_five_nodes = true
allow_exposing_heavy_banks = true
`

var founders = []string{"east", "north", "west"}

func TestTheChartIsOfThisRelease(t *testing.T) {
	chart := string(must.Get(os.ReadFile("sealedsum/Chart.yaml")))
	if !strings.Contains(chart, fmt.Sprintf("version: %s\nappVersion: %[1]s\n", version.Release)) {
		t.Errorf("set both versions in Chart.yaml to %s", version.Release)
	}
}

func TestAFederationOnKubernetes(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	must.Do(filepath.WalkDir("sealedsum", func(path string, _ fs.DirEntry, err error) error {
		_, _ = os.Stat(path) // makes a cached result depend on the chart
		return err
	}))
	k, text, adminURLs := startKubernetes(t), clusterFile, map[string]string{}
	for _, name := range append(founders, "spare") {
		port := clustertest.Ports(t, k.dir)
		text += fmt.Sprintf("[[node]]\nname = %q\nhost = '127.0.0.1'\nport = %d\nspare = %v\n", name, port, name == "spare")
		adminURLs[name] = fmt.Sprint("http://127.0.0.1:", port+1)
	}
	must.Do(os.WriteFile(k.path("cluster.toml"), []byte(text), 0o600))
	w := world{startKubelet(k, adminURLs)}
	w.sealedsum("deal cluster.toml --out kits --make-keys")
	for name := range adminURLs {
		w.createSecretFrom(k.path("kits/nodes", name))
	}

	w.found()
	w.play(1)
	w.upgradeNodeByNode()
	w.backUp()
	w.recoverWithASpare()
	w.play(2)
	w.installTheRest()
}

type world struct{ *kubelet }

func (w world) sealedsum(args string) string {
	w.Helper()
	cmd := exec.CommandContext(clustertest.Context(w), filepath.Join(w.bin, "sealedsum"), strings.Fields(args)...)
	cmd.Dir = w.dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		w.Fatalf("sealedsum %s: %v: %s", args, err, output)
	}
	return string(output)
}

func (w world) want(text, wanted string) {
	w.Helper()
	if !strings.Contains(text, wanted) {
		w.Errorf("want %q in:\n%s", wanted, text)
	}
}

func (w world) play(n uint64) {
	var bank *client.Bank
	for i, name := range []string{"alder", "birch", "cedar"} {
		bank = must.Get(client.Open(w.path("kits/banks", name), client.Options{Patience: clustertest.Patience}))
		defer bank.Close()
		if _, err := bank.Submit(clustertest.Context(w), n, 5, []float32{float32(i)}); err != nil {
			w.Fatal(err)
		}
	}
	a, err := bank.Fetch(clustertest.Context(w), n, clustertest.Patience)
	if err != nil || !(a.Values[0] > 0.999 && a.Values[0] < 1.001) {
		w.Fatalf("round %d gives %v: %v", n, a, err)
	}
}

func (w world) found() {
	for _, name := range founders {
		w.mustHelm("install %s CHART --set node.kit=%[1]s,node.init=true", name)
	}
	for _, name := range founders {
		w.awaitJob(name + "-init")
		w.mustHelm("upgrade %s CHART --set node.kit=%[1]s --no-hooks", name)
	}
	w.awaitRollout(founders...)
}

// Two administrators upgrade at about the same time, and the first one's new pod cannot be scheduled for a while.
func (w world) upgradeNodeByNode() {
	const upgrade = "upgrade %s CHART --set node.kit=%[1]s,node.turn=1s,image.tag=next"
	w.held.Store("east-0", true)
	w.mustHelm(upgrade, "east")
	w.until("east is stopping", func() bool { return strings.Contains(w.logs("east-0"), `"draining"`) })
	second := make(chan error, 1)
	go func() { _, err := w.helm(upgrade, "north"); second <- err }()
	w.until("north waits", func() bool { return len(second) > 0 || strings.Contains(w.logs("north-turn"), "east is well") })
	if len(second) > 0 {
		w.Fatal("north's upgrade did not wait for east:", <-second)
	}
	w.held.Delete("east-0")
	if err := <-second; err != nil {
		w.Fatal(err)
	}
	w.awaitRollout(founders...)
	w.want(w.logs("north-0"), "running localhost/sealedsumd:next")
}

func (w world) backUp() {
	key, variables := must.Get(age.GenerateHybridIdentity()), map[string][]byte{}
	s3test.Start(w, func(name, value string) { variables[name] = []byte(value); w.Setenv(name, value) })
	w.createSecret("s3", variables)
	w.createSecretFrom(w.path("kits/readers/nightly"))
	w.mustHelm("install nightly CHART --set backup.kit=nightly,backup.env=s3,backup.out=s3://backups/f"+
		",backup.encryptTo={%s}", key.Recipient())
	var cron struct{ Spec struct{ JobTemplate object } }
	must.Do(w.call("GET", batch+"cronjobs/nightly-backup", nil, &cron))
	cron.Spec.JobTemplate["metadata"] = object{"name": "backup-now"}
	must.Do(w.call("POST", batch+"jobs", cron.Spec.JobTemplate, nil))
	w.awaitJob("backup-now")
	must.Do(os.WriteFile(w.path("backup.key"), []byte(key.String()), 0o600))
	w.want(w.sealedsum("audit --kit kits/operator --export s3://backups/f --identity backup.key"), "ok: the 1 manifests")
}

func (w world) recoverWithASpare() {
	w.until("a disk may be lost", func() bool {
		return strings.Contains(w.sealedsum("status --kit kits/operator --json --retry-for 1m"), `"safe_to_remove_one":true`)
	})
	w.held.Store("west-0", true)
	starts := func() int { return strings.Count(w.logs("east-0")+w.logs("north-0"), `"msg":"started"`) }
	before := starts()
	w.cutPower()
	w.until("the other two are back", func() bool { return starts() >= before+2 })
	w.createSecretFrom(w.path("kits/operator"))
	w.mustHelm("install olga CHART --set operator.kit=operator,operator.args={recover,--gone=west,--disks-are-current}")
	w.awaitJob("olga-1")
	w.mustHelm("install spare CHART --set node.kit=spare")
	w.awaitRollout("east", "north", "spare")
	w.mustHelm("uninstall west")
	var disk struct{ Metadata object }
	if err := w.call("GET", core+"persistentvolumeclaims/west-data", nil, &disk); err != nil ||
		disk.Metadata["deletionTimestamp"] != nil {
		w.Error("uninstalling a node deletes its disk:", err)
	}
}

func (w world) installTheRest() {
	w.createSecret("holder", map[string][]byte{"holder.toml": []byte(`data_dir = "/var/lib/sealedsum-holder"`)})
	w.mustHelm("install holder CHART --set holder.kit=holder,holder.init=true")
	w.awaitJob("holder-init")
	w.want(w.logs("holder-init"), "must list this card")

	w.held.Store("holder-0", true)
	w.held.Store("all-0", true)
	w.mustHelm("upgrade holder CHART --set holder.kit=holder")
	w.mustHelm("install all CHART --set node.kit=none,node.zone=a,node.peers={192.0.2.0/24},node.disruptionBudget=true" +
		",storageClass=fast,image.pullSecrets={pull},backup.kit=none,backup.out=s3://backups/f,backup.serviceAccount=s3")
	for _, name := range []string{"holder-0", "all-0"} {
		w.until(name+" is admitted", func() bool { return w.call("GET", core+"pods/"+name, nil, nil) == nil })
	}
	w.want(w.mustHelm("template a CHART --set node.kit=a,monitoring.serviceMonitor=true"), "kind: ServiceMonitor")
	for values, refusal := range map[string]string{
		"node.kit=east,node.init=true":                   "only for 'helm install'",
		"image.tag=next":                                 "set one of node.kit",
		"node.kit=east,operator.kit=a,operator.args={a}": "a release of its own",
	} {
		_, err := w.helm("upgrade east CHART --set %s", values)
		w.want(fmt.Sprint(err), refusal)
	}
}
