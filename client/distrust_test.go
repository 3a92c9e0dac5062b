package client_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// The tests in this file give a bank a cluster or a disk that it must not believe.

func wantCode(t *testing.T, what string, err error, code refusal.Code) {
	t.Helper()
	if !refusal.Is(err, code) {
		t.Errorf("%s: got %v, want %s", what, err, code)
	}
}

// snapshot copies every node's data, and returns a function that puts it back.
func snapshot(t *testing.T, c *devcluster.Cluster) (rollBack func()) {
	saved := t.TempDir()
	whileStopped := func(change func(data, copy string)) {
		must.Do(c.Kill())
		for _, n := range c.Nodes() {
			change(n.DataDir, filepath.Join(saved, n.Name))
		}
		must.Do(c.Start(clustertest.Context(t)))
	}
	whileStopped(func(data, copy string) { must.Do(exec.Command("cp", "-Rp", data, copy).Run()) })
	return func() {
		whileStopped(func(data, copy string) {
			must.Do(os.RemoveAll(data))
			must.Do(exec.Command("cp", "-Rp", copy, data).Run())
		})
	}
}

// forgetful opens a bank that remembers nothing of earlier calls.
func forgetful(t *testing.T, c *devcluster.Cluster, i int) *client.Bank {
	return must.Get(client.Open(c.BankKit(i), client.Options{StateDir: t.TempDir(), Patience: clustertest.Patience}))
}

func playForgetfully(t *testing.T, c *devcluster.Cluster, n uint64) {
	for i := range 4 {
		bank := forgetful(t, c, i)
		must.Get(bank.Submit(clustertest.Context(t), n, 1, constant(bank, 2)))
	}
	must.Get(forgetful(t, c, 0).Fetch(clustertest.Context(t), n, clustertest.Patience))
}

func TestRolledBackClusterIsRefused(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, sender, reader := clustertest.Context(t), clustertest.Bank(t, c, 0), forgetful(t, c, 1)
	rollBack := snapshot(t, c)
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	must.Get(reader.Fetch(ctx, 1, clustertest.Patience))
	playForgetfully(t, c, 2)
	lateReader := forgetful(t, c, 2)
	must.Get(lateReader.Fetch(ctx, 2, 0))
	receipt := must.Get(os.ReadFile(stateFile(c, "receipts/1.json")))
	rollBack()

	for what, bank := range map[string]*client.Bank{
		"a receipt": sender, "a result": reader, "a later result": lateReader,
	} {
		_, err := bank.Submit(ctx, 1, 1, constant(bank, 1))
		wantCode(t, "submitting again with "+what, err, refusal.VerificationFailed)
		if status := must.Get(clustertest.Operator(t, c).Status(ctx)); status.Receipts != 0 {
			t.Fatalf("the round has %d receipts", status.Receipts)
		}
		rollBack() // The bank has stopped the nodes, and they must forget that too.
	}

	playForgetfully(t, c, 1)
	_, err := sender.Submit(ctx, 1, 1, constant(sender, 1))
	wantCode(t, "a second receipt", err, refusal.VerificationFailed)
	if now := must.Get(os.ReadFile(stateFile(c, "receipts/1.json"))); string(now) != string(receipt) {
		t.Error("the receipt was replaced")
	}
	_, err = sender.Fetch(ctx, 1, 0)
	wantCode(t, "a result without the bank's receipt", err, refusal.VerificationFailed)
	_, err = reader.Fetch(ctx, 1, 0)
	wantCode(t, "a second result", err, refusal.VerificationFailed)
	rollBack = snapshot(t, c)
	_, err = lateReader.Fetch(ctx, client.Latest, 0)
	wantCode(t, "an earlier latest round", err, refusal.VerificationFailed)
	rollBack()
	playForgetfully(t, c, 2)
	_, err = reader.Fetch(ctx, 2, 0)
	wantCode(t, "a result that follows a second result", err, refusal.VerificationFailed)
}

func newKey(c *devcluster.Cluster) *ckks.Key {
	old := must.Get(ckks.ParseKey(must.Get(must.Get(kit.Open(c.BankKit(0))).SecretKeys())[0]))
	return must.Get(ckks.GenerateKey(old.Plan()))
}

// To a bank, a cluster that has not rotated is the same as a revoked node that
// answers wrong_key.
func TestNoAnswerBringsBackAnOlderKey(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	key := newKey(c)
	must.Do(kit.InstallKey(c.BankKit(0), key.ID(), key.Marshal(), 0))
	bank := clustertest.Bank(t, c, 0)
	_, err := bank.Submit(clustertest.Context(t), 1, 1, constant(bank, 1))
	wantCode(t, "submitting", err, refusal.WrongKey)
}

func TestResultUnderAReplacedKeyIsRefused(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, key := clustertest.Context(t), newKey(c)
	playForgetfully(t, c, 1)
	playForgetfully(t, c, 2)
	must.Do(kit.InstallKey(c.BankKit(0), key.ID(), key.Marshal(), 2))
	bank := clustertest.Bank(t, c, 0)
	must.Get(bank.Fetch(ctx, 1, 0))
	_, err := bank.Fetch(ctx, 2, 0)
	wantCode(t, "fetching", err, refusal.VerificationFailed)
}

func TestRoundBelowTheKitsQuorumIsRefused(t *testing.T) {
	spec := clustertest.Small()
	spec.Federation.Quorum, spec.Federation.LeastQuorum = 4, 3
	c := clustertest.Up(t, spec)
	federation := must.Get(kit.ReadFederation(c.BankKit(0)))
	federation.Terms.Quorum = 4
	must.Do(federation.Write(c.BankKit(0)))
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	must.Get(operate.Amend(ctx, operator, policy.Amendment{Quorum: new(3)}))
	playForgetfully(t, c, 1)
	bank := clustertest.Bank(t, c, 0)
	_, err := bank.Submit(ctx, 2, 1, constant(bank, 1))
	wantCode(t, "submitting", err, "terms")
	must.Get(operate.SetCap(ctx, operator, "bank-0001", 0))
	must.Do(operate.Abandon(ctx, operator, 2, "one bank stays out"))
	clustertest.Submit(t, c, 3, 1, 2, 3)
	_, err = bank.Fetch(ctx, 3, clustertest.Patience)
	wantCode(t, "fetching", err, "terms")
}

// The first upload is interrupted when its only piece is acked, which leaves a whole
// spool and no receipt.
func TestDamagedCiphertextIsEncryptedAgain(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	for i, damage := range []func([]byte) []byte{
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		func(data []byte) []byte { return data[:len(data)/2] },
	} {
		ctx, interrupt := context.WithCancel(clustertest.Context(t))
		bank := must.Get(client.Open(c.BankKit(i), client.Options{Progress: func(int64, int64) { interrupt() }}))
		if _, err := bank.Submit(ctx, 1, 1, constant(bank, 1)); err == nil {
			t.Fatal("the upload was not interrupted")
		}
		path := must.Get(filepath.Glob(filepath.Join(c.BankKit(i), "state/outbox/*.bin")))[0]
		must.Do(os.WriteFile(path, damage(must.Get(os.ReadFile(path))), 0o600))
		if _, err := clustertest.Bank(t, c, i).Submit(clustertest.Context(t), 1, 1, constant(bank, 1)); err != nil {
			t.Error(err)
		}
	}
}

func TestDamagedReceiptIsNotBlamedOnTheCluster(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	path := stateFile(c, "receipts/1.json")
	damaged := strings.Replace(string(must.Get(os.ReadFile(path))), `"weight":1`, `"weight":3`, 1)
	must.Do(os.WriteFile(path, []byte(damaged), 0o600))
	_, err := clustertest.Bank(t, c, 0).Fetch(clustertest.Context(t), 1, clustertest.Patience)
	if err == nil || !strings.Contains(err.Error(), path+" is damaged") {
		t.Error(err)
	}
}

// A duplicate is an error that callers take for success, so what went wrong beside
// it must reach them.
func TestCommandReportsWhatFailedBesideADuplicate(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	bank, update := clustertest.Bank(t, c, 0), filepath.Join(t.TempDir(), "update")
	file := must.Get(os.Create(update))
	must.Do(model.Encode(file, model.Flat(bank.Parameters()), constant(bank, 0)))
	must.Do(file.Close())
	submit := func() string {
		out, _ := exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"),
			"submit", "--kit", c.BankKit(0), "--round=1", "--weight=1", update).CombinedOutput()
		return string(out)
	}
	submit()

	must.Do(os.Truncate(spools(c)[0], 10))
	if out := submit(); !strings.Contains(out, "duplicate") || !strings.Contains(out, "is damaged") {
		t.Errorf("with damaged ciphertext: %s", out)
	}
	must.Do(os.RemoveAll(stateFile(c, "receipts")))
	must.Do(os.Symlink("missing/folder", stateFile(c, "receipts")))
	if out := submit(); !strings.Contains(out, "could not be kept") || strings.Contains(out, "nothing more is needed") {
		t.Errorf("with nowhere to keep the receipt: %s", out)
	}
}
