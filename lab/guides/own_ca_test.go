package guides_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// block returns one of a section's blocks of shell, as a script that stops at the first failure.
func (g *guide) block(i int) string {
	return "set -e\n" + regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(g.text, -1)[i][1]
}

// opensslCA is the consortium's: an RSA root, and an issuing CA under it.
const opensslCA = `set -e
openssl req -x509 -newkey rsa:2048 -noenc -keyout root-key.pem -subj /CN=Root -days 7000 -out root.pem
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-384 -noenc -keyout issuing-key.pem -subj /CN=Issuing \
  -CA root.pem -CAkey root-key.pem -days 3000 -out issuing.pem`

// A federation is founded under an OpenSSL root, with every key that can be in SoftHSM. It runs rounds, renews its
// certificates and is restored. Its audit logs must then have all that this test has noted from outside.
func TestOwnCAAndHSM(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, tool := range []string{"softhsm2-util", "pkcs11-tool", "openssl"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("there is no %s: install the packages softhsm2, opensc and openssl", tool)
		}
	}
	f := &federation{T: t, dir: t.TempDir()}
	t.Setenv("SOFTHSM2_CONF", f.path("softhsm2.conf"))
	t.Setenv("HSM_PIN", "271828")
	f.write("softhsm2.conf", "directories.tokendir = "+f.path("tokens"))
	f.run("mkdir -p tokens requests members/nodes\n" + opensslCA)
	bankNames, nodes := []string{"alder", "birch", "cedar"}, []string{"node-1", "node-2", "node-3"}
	f.foundUnderOwnCA(bankNames, nodes)

	var record []string // of "caller action round"
	play := func(n, base string) {
		for i, bank := range bankNames {
			var update bytes.Buffer
			value := float32(i) + float32(len(record))/64
			f.must(model.Encode(&update, model.Flat(parameters), slices.Repeat([]float32{value}, parameters)))
			f.write("update", update.String())
			f.run(fmt.Sprintf("sealedsum submit --kit %s --round %s --weight 1000 %s update", bank, n, base))
			record = append(record, bank+" receipt "+n)
		}
		for _, bank := range bankNames {
			f.run(fmt.Sprintf("sealedsum fetch --kit %s --round %s --wait 10m --out average", bank, n))
			record = append(record, bank+" download "+n)
		}
		f.run("sealedsum audit --kit olga --round " + n)
		record = append(record, "olga download "+n)
	}
	play("1", "--after 0")
	said, err := f.try("HSM_PIN=314159 sealedsum status --kit alder")
	if err == nil || strings.Count(said, "CKR_PIN_INCORRECT") != 1 {
		t.Errorf("a wrong PIN gives: %s", said)
	}
	f.renew()
	play("2", "--after 1")
	f.until("everybody has renewed", func() bool {
		return !regexp.MustCompile("waiting|not been seen").MatchString(f.run("sealedsum bank list --kit olga"))
	})
	f.run(lookUp(t, "own-ca.md", "Founding").block(1))
	f.run(lookUp(t, "administration.md", "Backup").command("sealedsum backup"), "/backups/federation", "backup")
	record = append(record, "olga letters 0", "olga order 0", "olga backup 0")

	restore := lookUp(t, "administration.md", "Restore")
	f.must(f.first.Stop(clustertest.Context(t), nodes...))
	f.run("rm -r members/nodes/*/data")
	f.must(f.first.Launch(nodes...))
	f.until("the nodes wait for the backup", func() bool {
		_, err := f.try(restore.command("sealedsum restore --kit olga /backups/federation --out"),
			"/backups/federation", "backup")
		return err == nil
	})
	first := f.find(`go on from (\d+)`, f.run(restore.command("sealedsum key confirm")))
	f.run(restore.command("sealedsum restore --kit olga /backups/federation --confirmation"),
		"/backups/federation", "backup")
	record = append(record, "olga restore 0")
	play(first, "--after 2")

	var log struct{ Actions []struct{ What string } }
	f.run("sealedsum log --kit olga --json > orders.json")
	f.must(json.Unmarshal(must.Get(os.ReadFile(f.path("orders.json"))), &log))
	for _, node := range nodes {
		for _, order := range log.Actions {
			record = append(record, node+": "+order.What)
		}
	}
	f.until("the audit logs have the whole record", func() bool {
		found := f.audited(nodes)
		missing := slices.DeleteFunc(slices.Clone(record), func(event string) bool { return found[event] })
		t.Logf("Of %d events, the audit logs lack %q.", len(record), missing)
		return len(missing) == 0
	})
	if said := f.run("grep -rl 'BEGIN PRIVATE KEY' ca kits alder birch cedar olga || true"); said != "" {
		t.Errorf("signing keys are on the disk: %s", said)
	}
}

func (f *federation) foundUnderOwnCA(bankNames, nodes []string) {
	page := func(heading string) *guide { return lookUp(f.T, "own-ca.md", heading) }
	for _, token := range append([]string{"node-ca", "member-ca", "olga"}, bankNames...) {
		f.run(page("The signing command").block(0), "alder", token)
	}
	f.run(page("The authorities' keys").block(0))
	f.run(page("Your CA's certificates").block(0))

	text := fmt.Sprintf("federation = {name = 'own', profile = 'compact', parameters = %d, bound = 8.0, quorum = 3, "+
		"deadline = '1h', allow_fewer_than_five_nodes = true, allow_exposing_heavy_banks = true, requests = 'requests'}\n"+
		"node_defaults = {bind = '127.0.0.1'}\n", parameters)
	kits := map[string]string{}
	list := func(table, name, kit, said, rest string) {
		kits[name] = kit
		text += fmt.Sprintf("[[%s]]\nname = %q\nfingerprint = %q\n%s\n", table, name, f.find(fingerprint, said), rest)
	}
	list("operator", "olga", "olga", f.run(page("A member's key").block(0), "alder", "olga"), "")
	for _, name := range bankNames {
		list("bank", name, name, f.run(page("A member's key").block(0), "alder", name), "cap = 1000")
	}
	for _, name := range nodes {
		said := f.run("sealedsum join request --kit members/nodes/" + name + " " + name)
		list("node", name, "members/nodes/"+name, said,
			fmt.Sprintf("host = '127.0.0.1'\nport = %d", must.Get(devcluster.ReservePorts(f.path("members")))))
	}
	f.write("cluster.toml", text)
	authority := f.find(`(?is)fingerprint.*?(`+fingerprint+`)`,
		f.run("mv *.request requests\n"+page("Founding").block(0)))
	for name, kit := range kits {
		f.run(fmt.Sprintf("sealedsum join accept --kit %s --fingerprint %s kits/answers/%s.answer", kit, authority, name))
	}
	for _, name := range nodes { // The logs are to outlive the data.
		settings := filepath.Join(kits[name], "node.toml")
		f.write(settings, fmt.Sprintf("audit_log = %q\n%s", f.path("logs/"+name+".jsonl"),
			must.Get(os.ReadFile(f.path(settings)))))
		f.run("sealedsumd init --kit " + kits[name])
	}
	binary := filepath.Join(clustertest.Binaries(f), "sealedsumd")
	f.first = must.Get(devcluster.Open(f.path("members"), devcluster.Options{Binary: binary}))
	f.Cleanup(func() { clustertest.Finish(f, f.first) })
	f.start(nodes...)
}

// audited lists the calls that have succeeded, and the orders that each node has recorded.
func (f *federation) audited(nodes []string) map[string]bool {
	found := map[string]bool{}
	for _, node := range nodes {
		for text := range bytes.Lines(must.Get(os.ReadFile(f.path("logs/" + node + ".jsonl")))) {
			var l auditlog.Line
			switch {
			case json.Unmarshal(text, &l) != nil || l.Serial == "": // The last line may be half written.
			case l.Outcome == auditlog.InForce:
				found[node+": "+l.Detail] = true
			case l.Outcome == auditlog.OK && l.Address != "":
				found[fmt.Sprint(l.Caller, " ", l.Action, " ", l.Round)] = true
			}
		}
	}
	return found
}
