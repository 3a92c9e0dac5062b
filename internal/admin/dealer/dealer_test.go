package dealer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// dealExample deals the documented cluster file, after replacing pairs of strings.
func dealExample(t *testing.T, replace ...string) (out string, key *ckks.Key, err error) {
	t.Helper()
	text := strings.NewReplacer(replace...).Replace(string(must.Get(os.ReadFile("../../../deploy/cluster.toml"))))
	out = t.TempDir()
	spec, err := ReadClusterFile(save(t, []byte(text)))
	if err == nil {
		key, err = Deal(spec, out)
	}
	return out, key, err
}

func save(t *testing.T, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEachSecretGoesOnlyToItsHolder(t *testing.T) {
	out, key, err := dealExample(t)
	if err != nil {
		t.Fatal(err)
	}
	privateKeys := map[string]string{}
	filepath.WalkDir(out, func(path string, entry fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		isSecret, isPrivate := bytes.Contains(data, []byte("SECRET KEY")), bytes.Contains(data, []byte("PRIVATE KEY"))
		if isSecret && !strings.HasPrefix(path, BankDir(out, "")) && !strings.HasPrefix(path, AuthorityDir(out)) {
			t.Errorf("%s holds the secret key", path)
		}
		if other, seen := privateKeys[string(data)]; seen {
			t.Errorf("%s and %s are one key", path, other)
		} else if isPrivate {
			privateKeys[string(data)] = path
		}
		if mode := must.Get(entry.Info()).Mode(); (isSecret || isPrivate) && mode.Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, mode)
		}
		return nil
	})
	if want := 2 + 5 + 2*4 + 1; len(privateKeys) != want { // authorities, nodes, two for each bank, operator
		t.Errorf("%d private keys, want %d", len(privateKeys), want)
	}

	bank := must.Get(kit.Open(BankDir(out, "alder")))
	got := must.Get(ckks.ParseKey(must.Get(bank.SecretKeys())[0]))
	if got.ID() != key.ID() || len(bank.Federation.Nodes) != 5 {
		t.Errorf("alder has %v and %+v", got, bank.Federation)
	}
	if self := must.Get(kit.Open(OperatorDir(out, DefaultOperator))).Credentials.Self(); self.Role != identity.Operator {
		t.Error(self)
	}
	node, config, err := kit.OpenNode(NodeDir(out, "node-2"))
	if err != nil || config.Zone != "b" || config.DataDir != "/var/lib/sealedsum" || len(config.Ledger.Seeds) != 5 {
		t.Fatalf("%+v, %v", config, err)
	}
	if err := node.Credentials.Certificate().VerifyHostname("node-2.example.org"); err != nil {
		t.Error(err)
	}
	var genesis policy.Genesis
	err = json.Unmarshal(must.Get(os.ReadFile(filepath.Join(node.Dir, kit.GenesisFile))), &genesis)
	if err != nil || genesis.Hash() != node.Federation.Genesis ||
		genesis.Settings.Key.ID != key.ID() || len(genesis.Members) != 4 {
		t.Errorf("%+v, %v", genesis, err)
	}

	if _, err := Deal(must.Get(ReadClusterFile("../../../deploy/cluster.toml")), out); err == nil {
		t.Error("dealt over existing kits")
	}
	must.Get(Open(AuthorityDir(out)))
}

func TestUnsafeSettingsNameTheFixAndWriteNothing(t *testing.T) {
	const defaults = "[node_defaults]"
	node := func(n int, zone string) string {
		return fmt.Sprintf("[[node]]\nname = \"node-%d\"\nhost = \"node-%[1]d.example.org\"\nzone = %q", n, zone)
	}
	wrongRequest := save(t, must.Get(inbox.NewRequest(t.TempDir(), "birch")))
	for want, replace := range map[string][]string{
		`unknown setting "federation.quorom"`: {"quorum", "quorom"},
		`unknown setting "node.region"`:       {"zone", "region"},
		"quorum to at least 3":                {"quorum = 4", "quorum = 2"},
		"4 active banks":                      {"quorum = 4", "quorum = 5"},
		"write a duration":                    {"150s", "150"},
		"raise federation.cadence":            {"10m", "10s"},
		"unknown profile":                     {"compact", "tiny"},
		"one of federation.model and":         {"parameters = 5_000_000", ""},
		"divide the weight caps": {"total_weight = 100_000_000",
			"total_weight = 9_000_000_000_000_000_000"},
		"make it step_bound":          {"# differences", "differences"},
		"needs differences = true":    {"# step_bound", "step_bound"},
		"has no weight cap":           {"cap = 1_500_000", ""},
		"used twice":                  {"birch", "alder"},
		"not a valid name":            {"birch", "../birch"},
		"use three zones, or one":     {`zone = "c"`, `zone = "a"`},
		"differ only in case":         {`zone = "c"`, `zone = "A"`},
		`and " b" of node "node-3"`:   {`zone = "c"`, `zone = " b"`},
		"only a shell would expand":   {"/var/lib/sealedsum", "~/sealedsum"},
		`"$HOME/banks.csv", which`:    {"[federation]", "[federation]\nbanks = '$HOME/banks.csv'"},
		"a duration with its unit":    {`"150s"`, "150"},
		"as a whole number":           {"quorum = 4", `quorum = "4"`},
		"U+201C":                      {`"150s"`, "“150s”"},
		"U+00A0":                      {"quorum = 4", "quorum\u00a0= 4"},
		"some nodes have no zone":     {`zone = "c"`, ""},
		"at least 3 nodes":            {node(3, "c"), "", node(4, "a"), "", node(5, "b"), "", `zone = "b"`, `zone = "a"`},
		"at least 4 apart":            {"node-2.example", "node-1.example"},
		"do not mix loopback":         {"node-2.example.org", "localhost"},
		"without a port":              {"node-2.example.org", "node-2:7400"},
		"expose_admin = true":         {defaults, defaults + "\nadmin_bind = '0.0.0.0'"},
		"every link uses TLS":         {defaults, "[external_ledger]\nendpoints = ['http://etcd:2379']\n" + defaults},
		"check whose request this is": {`"alder"`, fmt.Sprintf("'alder'\nrequest = %q", wrongRequest)},
	} {
		out, _, err := dealExample(t, replace...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if left := must.Get(os.ReadDir(out)); len(left) > 0 {
			t.Errorf("%q left %v", want, left)
		}
	}
}

func TestDaysAndAFinalSlashAreReadAsMeant(t *testing.T) {
	text := strings.NewReplacer(`"10m"`, `"1d12h"`, `zone = "c"`, "zone = 'c'\nurl = 'https://c.example.org:443/'").
		Replace(string(must.Get(os.ReadFile("../../../deploy/cluster.toml"))))
	spec := must.Get(ReadClusterFile(save(t, []byte(text))))
	if url := spec.Nodes[2].Config.URL; spec.Federation.Cadence != 36*time.Hour || url != "https://c.example.org:443" {
		t.Errorf("the cadence is %v, and the url %s", spec.Federation.Cadence, url)
	}
}

func TestDealsAModelOfDifferences(t *testing.T) {
	_, key, err := dealExample(t, "bound = 8.0", "differences = true\nstep_bound = 0.01\nbits = 14\nouter_rate = 0.7")
	must.Do(err)
	if p := key.Plan(); !p.Differences || p.Bound != 0.01 || p.Bits != 14 || p.OuterRate != 0.7 {
		t.Errorf("got the plan %+v", p)
	}
	withKey := fmt.Sprintf("bound = 0.01\nkey_file = %q", save(t, key.Marshal()))
	if _, _, err := dealExample(t, "bound = 8.0", withKey); err == nil || !strings.Contains(err.Error(), "differences") {
		t.Errorf("a key for differences was taken for whole weights: %v", err)
	}
}

func TestImportsACeremonysKey(t *testing.T) {
	_, ceremony, _ := dealExample(t)
	withKey := []string{"[federation]", fmt.Sprintf("[federation]\nkey_file = %q", save(t, ceremony.Marshal()))}
	if _, key, err := dealExample(t, withKey...); err != nil || key.ID() != ceremony.ID() {
		t.Errorf("%v, %v", key, err)
	}
	if _, _, err := dealExample(t, append(withKey, "8.0", "16.0")...); err == nil {
		t.Error("took a key that was planned for a smaller bound")
	}
}

func TestBanksComeFromASpreadsheetAndRequestsFromAFolder(t *testing.T) {
	requests := t.TempDir()
	request := must.Get(inbox.NewRequest(t.TempDir(), "elm"))
	must.Do(os.WriteFile(filepath.Join(requests, "elm.request"), request, 0o644))
	deal := func(csv string) (string, error) {
		settings := fmt.Sprintf("banks = %q\nrequests = %q", save(t, []byte(csv)), requests)
		out, _, err := dealExample(t, `requests = "requests"`, settings)
		return out, err
	}
	fingerprint := must.Get(mail.ParseRequest(request)).Fingerprint
	const header = "\ufeffName, Cap ,min_weight,fingerprint\r\n" // as a spreadsheet might write it
	out := must.Get(deal(header + "elm,2000000,," + fingerprint + "\r\nfir,1_500_000,900000,\r\n"))
	if _, err := os.Stat(BankDir(out, "elm")); err == nil {
		t.Error("the dealer made a kit for a bank that sent a request")
	}
	must.Get(os.Stat(AnswerFile(out, "elm")))
	members := must.Get(kit.ReadGenesis(AuthorityDir(out))).Members
	if len(members) != 6 || members[4].Least != 500_000 || members[5].Least != 900_000 {
		t.Errorf("%+v", members)
	}
	for want, csv := range map[string]string{
		"does not have the fingerprint that elm gave": "name,cap,fingerprint\nelm,2000000,0000-0000-0000-0000-0000",
		`the column "weight"`:                         "name,weight\nelm,5",
		"must be a whole number":                      "name,cap\nelm,2e-6",
		"wrong number of fields":                      "name,cap\nelm,2,000",
		"has no weight cap":                           "name,cap\nelm",
		"used twice":                                  "name,cap\nalder,2000000",
	} {
		if _, err := deal(csv); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestASpareNodeIsDealtForAnExistingEtcd(t *testing.T) {
	out, _, err := dealExample(t, "[node_defaults]", "[external_ledger]\nendpoints = ['https://etcd:2379']\n"+
		"[[node]]\nname = 'reserve'\nhost = 'reserve.example.org'\nzone = 'east'\nspare = true\n[node_defaults]")
	if err != nil {
		t.Fatal(err)
	}
	if _, config, err := kit.OpenNode(NodeDir(out, "reserve")); err != nil || len(config.Ledger.Seeds) > 0 {
		t.Errorf("the spare has the seeds %v (%v)", config.Ledger.Seeds, err)
	}
}
