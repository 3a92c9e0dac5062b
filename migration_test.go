package sealedsum_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/admin/migrate"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/node/salvage"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Commit 3bbdef7's own programs played these federations, as releases_test.go and releases_history_test.go
// describe. Each has three nodes, and where a bank was expelled an operator was revoked too. "plain" has a largest
// portion of 60%, and "unlimited" and "history" have none. "expulsion" is "history" with that limit and no added model.
// "limited-models" has both, and only its backup and one kit are kept. "holders" is "plain" with four key holders.
// "restored" added the model cards, was restored with round 50, and added loans. Round 51 came after its backup.
const (
	formerDir   = "testdata/3bbdef7"
	unlimited   = "unlimited"
	historyFile = "converted/" + migrate.HistoryFile
)

func TestWhat3bbdef7StoredIsKeptUnchanged(t *testing.T) {
	run(t, formerDir, "sha256sum", "--check", "--strict", "SHA256SUMS")
}

func unpackFormer(t *testing.T, name string) string {
	clustertest.Binaries(t)
	dir := t.TempDir()
	run(t, ".", "tar", "--no-same-owner", "-xpJf", filepath.Join(formerDir, name+archiveSuffix), "-C", dir)
	return dir
}

func signAgain(dir, member string) (migrate.Progress, error) {
	return migrate.Backup(filepath.Join(dir, "backup"), filepath.Join(dir, "converted"), filepath.Join(dir, member))
}

func convertBackup(t *testing.T, dir string) {
	t.Helper()
	for _, member := range []string{"nodes/node-1", "nodes/node-2", "operator"} {
		run(t, dir, "sealedsum", "migrate", "backup", "backup", "--kit", member, "--out", "converted")
	}
}

// withoutBackup, after a federation's name, has it migrated from its data folders.
const withoutBackup = " without its backup"

// migrated follows docs/compatibility.md, up to a restored cluster that runs.
func migrated(t *testing.T, name string) *devcluster.Cluster {
	name, hasNoBackup := strings.CutSuffix(name, withoutBackup)
	dir := unpackFormer(t, name)
	if hasNoBackup {
		fromDataFolders(t, dir)
	}
	convertBackup(t, dir)
	return restoreConverted(t, dir)
}

// fromDataFolders replaces the backup by one that is made from the data folders.
func fromDataFolders(t *testing.T, dir string) {
	t.Run("the data folders", func(t *testing.T) {
		takeTurn(t)
		must.Do(os.RemoveAll(filepath.Join(dir, "backup")))
		for _, node := range must.Get(fs.Glob(os.DirFS(dir), "nodes/*")) {
			before := contents(filepath.Join(dir, node))
			run(t, dir, "sealedsumd", "migrate", "--kit", node, "--out", "backup", "--give-up-receipts")
			if !maps.Equal(contents(filepath.Join(dir, node)), before) {
				t.Errorf("%s has changed", node)
			}
		}
	})
}

func restoreConverted(t *testing.T, dir string) *devcluster.Cluster {
	kits := append(must.Get(fs.Glob(os.DirFS(dir), "[bhn]*s/*")), "operator", "authority")
	for _, member := range kits {
		run(t, dir, "sealedsum", "migrate", "kit", historyFile, "--kit", member)
	}
	takeTurn(t)
	c := open(t, dir)
	for _, n := range c.Nodes() {
		must.Do(os.Rename(n.DataDir, filepath.Join(dir, n.Name+"-old-data")))
	}
	must.Do(devrestore.Restore(c, filepath.Join(dir, "converted"), firstAfterRestore))
	start(t, c)
	return c
}

func TestAMigratedFederationGoesOn(t *testing.T) {
	for _, name := range []string{plain, unlimited, unlimited + withoutBackup, "holders"} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != plain {
				t.Skip("long: run 'make test-long'")
			}
			c := migrated(t, name)
			want := kit.Terms{Quorum: 3, LargestPortion: map[string]int{plain: 60, "holders": 60}[name]}
			if got := must.Get(kit.ReadFederation(c.BankKit(0))).Terms; got != want {
				t.Errorf("the bank has agreed to %v, want %v", got, want)
			}
			remembered := must.Get(history.Dir(filepath.Join(c.BankKit(0), kit.StateDir)).Result(2))
			for _, bank := range []int{keptBanks - 1, 0} {
				fetch(t, c, 1, bank)
				if got := fetch(t, c, 2, bank).Manifest.Hash; remembered == nil || got != remembered.String() {
					t.Errorf("round 2 has the manifest %s, and the first bank remembers %v", got, remembered)
				}
			}
			if strings.HasPrefix(name, unlimited) { // where the banks' own signatures still hold
				run(t, c.Dir, "sealedsum", "audit", "--kit", c.OperatorKit(), "--export", "converted")
			}
			resume(t, c)
			fetch(t, c, firstAfterRestore, 0)

			run(t, c.Dir, "sealedsum", "key", "rotate", "--authority", c.AuthorityDir(), "--out", "key.mail")
			run(t, c.Dir, "sealedsum", "publish", "--kit", c.OperatorKit(), "key.mail")
			var keys []string
			for n := uint64(firstAfterRestore + 1); n <= firstAfterRestore+2; n++ {
				submit(t, c, n, 0, 1, 2)
				keys = append(keys, fetch(t, c, n, 1).Manifest.Key)
			}
			if keys[1] == fetch(t, c, 2, 1).Manifest.Key {
				t.Error("the authority's new key is not in use")
			}
			run(t, c.Dir, "sealedsum", "backup", "--kit", c.OperatorKit(), "--out", "later")
			wantNoUnreadFile(t, c)
		})
	}
}

func TestAMigratedFederationWithAHistoryGoesOn(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, name := range []string{withHistory, withHistory + withoutBackup} {
		t.Run(name, func(t *testing.T) {
			c := migrated(t, name)
			wantHistory(t, c)
			fetch(t, c, 3, 0)
			wantCounts(t, c, 1, 0)
			wantAverage(t, bankOf(t, c, 0, "cards"), 3, cardsSizes[3])
			resume(t, c)
			fetch(t, c, firstAfterRestore, 0)
		})
	}
}

// Here the hash of every order changes, and with it the banks' running hash of the revocations.
func TestAMigrationKeepsRevocationsAndKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	c := migrated(t, "expulsion")
	notices := must.Get(history.Dir(filepath.Join(c.BankKit(0), kit.StateDir)).Notices())
	if m := history.Dir(filepath.Join(c.BankKit(0), kit.StateDir)).NewestManifest(); len(notices) != 1 ||
		notices[0].Hash != m.Notices {
		t.Errorf("the bank remembers the notices %v, and its last manifest names %s", notices, m.Notices)
	}
	for _, bank := range []int{keptBanks - 1, 0} {
		fetch(t, c, 2, bank)
		fetch(t, c, 3, bank)
	}
	_, err := clustertest.Bank(t, c, expelledBank).Fetch(clustertest.Context(t), 3, 0)
	if !errors.Is(err, client.ErrForbidden) {
		t.Errorf("the expelled bank's fetch gives %v", err)
	}
	resume(t, c)
}

func TestAFederationThatWasRestoredIsMigrated(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	dir := unpackFormer(t, "restored")
	fromDataFolders(t, dir)
	_, err := signAgain(dir, "nodes/node-1")
	wantRefusal(t, err, "the authority must now confirm")
	must.Get(signAgain(dir, "authority"))
	_, err = signAgain(dir, "nodes/node-1")
	wantRefusal(t, err, "--without-model loans")
	run(t, dir, "sealedsum", "migrate", "backup", "backup", "--kit=nodes/node-3", "--out=converted",
		"--without-model=loans")
	convertBackup(t, dir)
	// Bug 355: a bank may remember a round that the restore gave up.
	results := filepath.Join(dir, fmt.Sprintf("banks/bank-%04d/state/results", keptBanks))
	must.Do(os.WriteFile(filepath.Join(results, "2.json"), must.Get(os.ReadFile(filepath.Join(results, "1.json"))), 0o600))
	c := restoreConverted(t, dir)
	run(t, dir, "sealedsum", "restore", "--rehearse", "--kit", "operator", "converted")
	for _, n := range []uint64{1, 50, 51} {
		fetch(t, c, n, 0)
		fetch(t, c, n, 1)
		fetch(t, c, n, keptBanks-1) // which remembers them
	}
	wantAverage(t, bankOf(t, c, keptBanks-1, "cards"), 50, 10)
	if _, err := clustertest.Bank(t, c, 1).Fetch(clustertest.Context(t), 2, 0); !errors.Is(err, client.ErrAbandoned) {
		t.Errorf("a round that the old restore gave up gives %v", err)
	}
	resume(t, c)
	fetch(t, c, firstAfterRestore, keptBanks-1)
}

func TestDataFoldersMakeUpForEachOther(t *testing.T) {
	dir, out := unpackFormer(t, plain), t.TempDir()
	add := func(node string) salvage.Progress {
		return must.Get(salvage.Add(filepath.Join(dir, "nodes", node, "data"), out, true))
	}
	for _, file := range must.Get(filepath.Glob(filepath.Join(dir, "nodes/node-1/data/store/rounds/2/results/0/*"))) {
		must.Do(os.WriteFile(file, []byte("rot"), 0o600))
	}
	if got := add("node-1").Lacking; !slices.Equal(got, []string{"the result of round 2 of model default"}) {
		t.Errorf("with a rotten result, it lacks %q", got)
	}
	if got := add("node-2"); got.Lacking != nil || got.Receipts != 1 {
		t.Errorf("with a second node, it says %+v", got)
	}
	// The third has a round of which no ledger knows.
	manifests := filepath.Join(dir, "nodes/node-3/data/store/manifests/0")
	must.Do(os.Link(filepath.Join(manifests, "2"), filepath.Join(manifests, "3")))
	lacking := add("node-3").Lacking
	if _, err := os.Stat(filepath.Join(out, "index.json")); err == nil || lacking == nil {
		t.Error("a backup that lacks a published round passes for whole")
	}
}

func TestAMigrationRefusesToChangeAModelsKey(t *testing.T) {
	_, err := signAgain(unpackFormer(t, "limited-models"), "nodes/node-1")
	wantRefusal(t, err, "order 7 added or reshaped a model")
}

func contents(dir string) map[string]string {
	files := map[string]string{}
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must.Get(os.ReadFile(filepath.Join(dir, path))))
		}
		return err
	}))
	return files
}

func wantRefusal(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want a refusal that says %q", err, says)
	}
}

func TestAMigrationWaitsForEverySignature(t *testing.T) {
	dir := unpackFormer(t, plain)
	_, err := signAgain(dir, "banks/bank-0001")
	wantRefusal(t, err, "only nodes and operators")
	_, err = signAgain(dir, "operator")
	wantRefusal(t, err, "begin with a node's kit")
	for _, member := range []string{"nodes/node-1", "nodes/node-1", "operator"} {
		if awaited := must.Get(signAgain(dir, member)).Awaited; !slices.Contains(awaited, "another node (it takes 2)") {
			t.Errorf("one node has signed, and after %s it waits for %q", member, awaited)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "converted", "index.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an unfinished backup has an index: %v", err)
	}
	wantRefusal(t, migrate.Kit(filepath.Join(dir, "banks/bank-0001"), "", filepath.Join(dir, historyFile)), "still needs")
	if got := must.Get(signAgain(dir, "nodes/node-3")); got.Awaited != nil || got.Newest != 3 || !got.WithoutConsents {
		t.Errorf("all have signed, and it says %+v", got)
	}
}

func TestAMigrationSignsNothingThatWasNotSignedBefore(t *testing.T) {
	for name, test := range map[string]struct{ file, old, forged, says string }{
		"an order":   {"backup/index.json", `\"deadline_ns\":72`, `\"deadline_ns\":12`, "does not match the order"},
		"a manifest": {"backup/manifests/2", `"max_weight":3811`, `"max_weight":3812`, "vouch for shard 0 of round 2"},
		"its banks":  {"backup/manifests/2", "bank-0001", "bank-0000", "damaged"},
		"the roster": {"nodes/node-1/genesis.json", `"cap":1000`, `"cap":1001`, "another federation"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := unpackFormer(t, plain)
			path := filepath.Join(dir, test.file)
			forged := bytes.Replace(must.Get(os.ReadFile(path)), []byte(test.old), []byte(test.forged), 1)
			must.Do(os.WriteFile(path, forged, 0o600))
			_, err := signAgain(dir, "nodes/node-1")
			wantRefusal(t, err, test.says)
			if written := must.Get(fs.Glob(os.DirFS(dir), "converted/*")); len(written) > 0 {
				t.Errorf("it wrote %q", written)
			}
		})
	}
}

func TestAMigrationLosesNoPublishedRound(t *testing.T) {
	dir := unpackFormer(t, plain)
	must.Do(os.WriteFile(filepath.Join(dir, "nodes/node-3/data/store/manifests/0/3"), nil, 0o600))
	_, err := signAgain(dir, "nodes/node-3")
	wantRefusal(t, err, "make a new backup")

	convertBackup(t, dir)
	// One bank has fetched a later round, and one has seen another round 2.
	for member, result := range map[string]string{"banks/bank-0001": "3.json", "banks/bank-0002": "2.json"} {
		bank := filepath.Join(dir, member)
		must.Do(notes.Replace(filepath.Join(bank, "state/results", result), round.HashOf([]byte("another"))))
		before := contents(bank)
		wantRefusal(t, migrate.Kit(bank, "", filepath.Join(dir, historyFile)), "make a new backup")
		if !maps.Equal(contents(bank), before) {
			t.Errorf("the refusal changed %s", member)
		}
	}
}

func TestAMigrationKeepsTheOriginalsAndCanBeRepeated(t *testing.T) {
	dir := unpackFormer(t, plain)
	bank := filepath.Join(dir, "banks/bank-0001")
	_, err := client.Open(bank, client.Options{})
	wantRefusal(t, err, "'sealedsum migrate kit'")
	convertBackup(t, dir)
	before := contents(bank)
	must.Do(migrate.Kit(bank, "", filepath.Join(dir, historyFile)))
	after := contents(bank)
	for path, original := range before {
		kept := migrate.OriginalsDir + "/" + path
		if name, inState := strings.CutPrefix(path, "state/"); inState {
			kept = "state/" + migrate.OriginalsDir + "/" + name
		}
		if after[path] != original && after[kept] != original {
			t.Errorf("the original of %s is gone", path)
		}
	}
	// This is how a crash leaves it, when some files have been replaced and others have not.
	must.Do(os.Remove(filepath.Join(bank, kit.ChoicesFile)))
	for _, path := range []string{kit.FederationFile, "state/results/2.json"} {
		must.Do(os.WriteFile(filepath.Join(bank, path), []byte(before[path]), 0o600))
	}
	for range 2 {
		must.Do(migrate.Kit(bank, "", filepath.Join(dir, historyFile)))
		if !maps.Equal(contents(bank), after) {
			t.Error("a second run gave another kit")
		}
	}
}

// Bugs 344, 365 and 366.
func TestAMigrationMissesNoModelAndLeavesAFolderThatCanDeal(t *testing.T) {
	dir := unpackFormer(t, "holders")
	convertBackup(t, dir)
	convert := func(member string) error {
		return migrate.Kit(filepath.Join(dir, member), "", filepath.Join(dir, historyFile))
	}
	for member, file := range map[string]string{
		"nodes/node-1":    "data/store/model-cards/manifests/0/1",
		"banks/bank-0001": "state/models/cards/results/1.json",
	} {
		path := filepath.Join(dir, member, file)
		must.Do(os.MkdirAll(filepath.Dir(path), 0o700))
		must.Do(os.WriteFile(path, nil, 0o600))
		wantRefusal(t, convert(member), "--without-model cards")
	}
	must.Do(os.RemoveAll(filepath.Join(dir, "holders/holder-1/data")))
	must.Do(convert("holders/holder-1"))

	must.Do(convert("authority"))
	deal := t.TempDir()
	must.Do(os.Rename(filepath.Join(dir, "authority"), dealer.AuthorityDir(deal)))
	must.Do(dealer.AddNodeToKits(deal, kit.NodeConfig{Name: "node-4"}))
}

func TestAMigrationMissesNoOrder(t *testing.T) {
	dir := unpackFormer(t, unlimited)
	convertBackup(t, dir)
	// The node's database gets the key of a later order.
	node := filepath.Join(dir, "nodes/node-3")
	path := must.Get(filepath.Glob(filepath.Join(node, "data/ledger/log-*/member/snap/db")))[0]
	key := func(n int) []byte { return fmt.Appendf(nil, "state/order/%020d", n) }
	must.Do(os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), key(1), key(9)), 0o600))
	wantRefusal(t, migrate.Kit(node, "", filepath.Join(dir, historyFile)), "has order 9 of model default")
	_, err := signAgain(dir, "nodes/node-3")
	wantRefusal(t, err, "has order 9 of model default")
}

func TestAMigrationGivesUpNoReceiptUnasked(t *testing.T) {
	dir := t.TempDir()
	run(t, ".", "tar", "--no-same-owner", "-xpJf", filepath.Join(formerDir, plain+archiveSuffix), "-C", dir)
	out := t.TempDir()
	var err error
	for _, data := range must.Get(filepath.Glob(filepath.Join(dir, "nodes/*/data"))) {
		_, err = salvage.Add(data, out, false)
	}
	wantRefusal(t, err, "cannot hold the 1 receipts")
	if _, err := os.Stat(filepath.Join(out, "index.json")); err == nil {
		t.Error("there is a backup without the receipt")
	}
}

func TestAMigrationKeepsTheReceiptsOfTheOpenRound(t *testing.T) {
	if knownbug.Stands(t, "K6", "the receipts must be given up: .*cannot hold the 1 receipts") {
		return
	}
	dir, out := unpackFormer(t, plain), t.TempDir()
	var err error
	for _, data := range must.Get(filepath.Glob(filepath.Join(dir, "nodes/*/data"))) {
		_, err = salvage.Add(data, out, false)
	}
	if err != nil {
		t.Error("the receipts must be given up:", err)
	}
}

func TestAMigrationKeepsEveryAddedModel(t *testing.T) {
	if knownbug.Stands(t, "K6", "a model cannot be carried over: .*order 7 added or reshaped a model") {
		return
	}
	if _, err := signAgain(unpackFormer(t, "limited-models"), "nodes/node-1"); err != nil {
		t.Error("a model cannot be carried over:", err)
	}
}
