package sealedsum_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// These tests run today's code on the federations that each release left behind. In each, three banks
// have published rounds 1 and 2, and the first bank has a receipt for round 3. The last bank has never
// fetched. releases_record_test.go makes them. If one fails, a format has changed: see docs/compatibility.md.
const (
	releasesDir   = "testdata/releases"
	archiveSuffix = ".test-keys.tar.xz"
	manifestsFile = "manifests.json"
	plain         = "plain" // the kind of federation that is described above
	keptBanks     = 3
	// A ledger records its voters' addresses, so these federations cannot be given free ports. They
	// take turns at those from firstKeptPort up, which lie below the ports of every other test.
	firstKeptPort = 7461
	turnAddress   = "127.0.0.1:7460"
)

// update is what a bank sends in a round, with a weight of 100 times its number. Old releases
// have encrypted these values, so they must never change. The steps are small, as in training.
func update(bank int, round uint64, parameters int) []float32 {
	values := make([]float32, parameters)
	for i := range values {
		values[i] = float32(i%13-6+bank)/2 + float32(round)/4096
	}
	return values
}

func submit(t *testing.T, c *devcluster.Cluster, round uint64, banks ...int) {
	t.Helper()
	for _, i := range banks {
		bank := clustertest.Bank(t, c, i)
		_, err := bank.Submit(clustertest.Context(t), round, uint64(100*(i+1)), update(i, round, bank.Parameters()))
		if err != nil {
			t.Fatalf("%s in round %d: %v", bank.Name(), round, err)
		}
	}
}

// fetch has a bank verify and decrypt a round, which must be the average of all the banks.
func fetch(t *testing.T, c *devcluster.Cluster, round uint64, i int) *client.Aggregate {
	t.Helper()
	bank := clustertest.Bank(t, c, i)
	return wantAverage(t, bank, round, bank.Parameters())
}

func wantAverage(t *testing.T, bank *client.Bank, round uint64, parameters int) *client.Aggregate {
	t.Helper()
	got, err := bank.Fetch(clustertest.Context(t), round, clustertest.Patience)
	if err != nil {
		t.Fatalf("%s fetching round %d: %v", bank.Name(), round, err)
	}
	want := make([]float64, parameters)
	for b := range keptBanks {
		for at, v := range update(b, round, len(want)) {
			want[at] += float64(v) * float64(b+1) / (1 + 2 + 3)
		}
	}
	for at := range want {
		if !(math.Abs(float64(got.Values[at])-want[at]) <= 1e-5) {
			t.Fatalf("value %d of round %d is %v, want %v", at, round, got.Values[at], want[at])
		}
	}
	return got
}

// run runs a program in a folder. One of ours is the one built from this checkout.
func run(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	if strings.HasPrefix(program, "sealedsum") {
		program = filepath.Join(clustertest.Binaries(t), program)
	}
	cmd := exec.CommandContext(clustertest.Context(t), program, args...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}

// takeTurn waits until no other test on this machine uses the fixed ports, and keeps them until this one ends.
func takeTurn(t *testing.T) {
	for ctx := clustertest.Context(t); ; time.Sleep(20 * time.Millisecond) {
		turn, err := net.Listen("tcp", turnAddress)
		if err == nil {
			t.Cleanup(func() { turn.Close() })
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

func open(t *testing.T, dir string) *devcluster.Cluster {
	c := must.Get(devcluster.Open(dir, devcluster.Options{Binary: filepath.Join(clustertest.Binaries(t), "sealedsumd")}))
	t.Cleanup(func() { clustertest.Finish(t, c) })
	return c
}

func start(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	if err := c.Start(clustertest.Context(t)); err != nil {
		t.Fatal(err)
	}
}

// onEachFederation unpacks each release's federations of one kind, and runs a test on each. No node is running yet.
func onEachFederation(t *testing.T, kind string, test func(*testing.T, *devcluster.Cluster)) {
	clustertest.Binaries(t) // which may take long, so it comes before the turn
	for _, archive := range must.Get(filepath.Glob(filepath.Join(releasesDir, "*", kind+"*"+archiveSuffix))) {
		t.Run(strings.TrimSuffix(strings.TrimPrefix(archive, releasesDir+"/"), archiveSuffix), func(t *testing.T) {
			if testing.Short() && !strings.HasSuffix(t.Name(), "compact") {
				t.Skip("long: run 'make test-long'")
			}
			takeTurn(t)
			dir := t.TempDir()
			run(t, ".", "tar", "--no-same-owner", "-xpJf", archive, "-C", dir)
			test(t, open(t, dir))
		})
	}
}

// wantOldRounds has the bank that has never fetched do so, and returns the size of its first download.
func wantOldRounds(t *testing.T, c *devcluster.Cluster) (whole int64) {
	t.Helper()
	var hashes []string
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(c.Dir, manifestsFile))), &hashes))
	for i, want := range hashes {
		got := fetch(t, c, uint64(i+1), keptBanks-1)
		if got.Manifest.Hash != want {
			t.Errorf("round %d has the manifest %s, and was published with %s", i+1, got.Manifest.Hash, want)
		}
		whole = max(whole, got.Bytes)
	}
	return whole
}

// A folder that was recorded again, by later code, would no longer show that the old one opens.
func TestWhatWasReleasedIsKeptUnchanged(t *testing.T) {
	run(t, releasesDir, "sha256sum", "--check", "--strict", "SHA256SUMS")
	listed := string(must.Get(os.ReadFile(filepath.Join(releasesDir, "SHA256SUMS"))))
	for _, path := range must.Get(filepath.Glob(filepath.Join(releasesDir, "*", "*"))) {
		if !strings.Contains(listed, strings.TrimPrefix(path, releasesDir+"/")+"\n") {
			t.Errorf("%s is not in SHA256SUMS", path)
		}
	}
	isReleased := strings.Contains(string(must.Get(os.ReadFile("CHANGELOG.md"))), "\n## "+version.Release)
	if isReleased && !strings.Contains(listed, " "+version.Release+"/") {
		t.Errorf("%s has left no federations: run 'make release-fixtures'", version.Release)
	}
}

func TestAReleasesFederationGoesOn(t *testing.T) {
	onEachFederation(t, plain, func(t *testing.T, c *devcluster.Cluster) {
		vouched := filepath.Join(c.Nodes()[0].DataDir, "store", "vouched")
		vouchedBefore := string(must.Get(os.ReadFile(vouched)))
		start(t, c)
		whole := wantOldRounds(t, c)

		// The first bank's update is the one that the release encrypted and stored. In the compact
		// profile that bank needs only the low bits, if it can read the average that the release kept.
		must.Do(kit.Choose(c.BankKit(0), func(c *kit.Choices) { c.WholeDownloads = new(false) }))
		submit(t, c, 3, 1, 2)
		got := fetch(t, c, 3, 0)
		if !strings.HasSuffix(t.Name(), "standard") && got.Bytes >= whole {
			t.Errorf("the bank downloaded %d bytes of %d, so it made no use of its last average", got.Bytes, whole)
		}

		// The authority's folder and the operator's kit work, and banks can open what is sealed to them.
		run(t, c.Dir, "sealedsum", "audit", "--kit", c.OperatorKit(), "--round", "1")
		run(t, c.Dir, "sealedsum", "key", "rotate", "--authority", c.AuthorityDir(), "--out", "key.mail")
		run(t, c.Dir, "sealedsum", "publish", "--kit", c.OperatorKit(), "key.mail")
		var key string
		for round := uint64(4); round <= 5; round++ {
			submit(t, c, round, 0, 1, 2)
			key = fetch(t, c, round, 1).Manifest.Key
		}
		if key == got.Manifest.Key {
			t.Error("round 5 still has the old key")
		}

		// A node or bank that looked for these elsewhere would forget its past, and carry on without complaint.
		if string(must.Get(os.ReadFile(vouched))) == vouchedBefore {
			t.Errorf("the node no longer uses %s", vouched)
		}
		if _, err := os.Stat(filepath.Join(c.BankKit(0), "state", "receipts", "5.json")); err != nil {
			t.Errorf("the bank no longer keeps its receipts beside the release's: %v", err)
		}

		wantNoUnreadFile(t, c)
	})
}

// A node replaces a file that it cannot read and carries on, so only its log may show that.
func wantNoUnreadFile(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	complaint := regexp.MustCompile(`.*(damaged|checksum|cannot recall).*`)
	for _, n := range append(c.Nodes(), c.Holders()...) {
		if line := complaint.Find(must.Get(os.ReadFile(n.LogPath()))); line != nil {
			t.Errorf("%s could not read a file of the release: %s", n.Name, line)
		}
	}
}

const firstAfterRestore = 100

// restore audits the backup, and starts the nodes from it on empty disks.
func restore(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	run(t, c.Dir, "sealedsum", "audit", "--kit", c.OperatorKit(), "--export", "backup")
	for _, n := range c.Nodes() {
		must.Do(os.RemoveAll(n.DataDir))
	}
	must.Do(devrestore.Restore(c, filepath.Join(c.Dir, "backup"), firstAfterRestore))
	start(t, c)
}

// resume lets rounds open again, and plays one.
func resume(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	run(t, c.Dir, "sealedsum", "round", "resume", "--kit", c.OperatorKit(), "--first-round", fmt.Sprint(firstAfterRestore))
	submit(t, c, firstAfterRestore, 0, 1, 2)
	fetch(t, c, firstAfterRestore, 1)
}

func TestAReleasesBackupIsRestored(t *testing.T) {
	onEachFederation(t, plain, func(t *testing.T, c *devcluster.Cluster) {
		restore(t, c)
		wantOldRounds(t, c)
		resume(t, c)
	})
}
