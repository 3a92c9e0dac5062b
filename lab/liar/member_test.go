package liar

import (
	"context"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func remoteOf(kitDir string) *remote.Cluster { return remote.New(must.Get(kit.Open(kitDir)), nil) }

// run runs the command, and returns its output whether or not it fails.
func (v *victim) run(line string, kitDir string) string {
	args := append(strings.Fields(line), "--json", "--kit", kitDir)
	output, _ := exec.CommandContext(v.ctx, filepath.Join(clustertest.Binaries(v.t), "sealedsum"), args...).Output()
	return string(output)
}

func (v *victim) wantOutput(line, kitDir, words string) {
	v.t.Helper()
	if output := v.run(line, kitDir); !strings.Contains(output, words) {
		v.t.Errorf("%s: got %s, want %s", line, output, words)
	}
}

func (v *victim) submit(bank int, n, weight uint64) error {
	b := v.bank(bank)
	_, err := b.Submit(v.ctx, n, weight, make([]float32, b.Parameters()))
	return err
}

func fiveOfSix(s *devcluster.Spec) {
	s.Caps, s.Federation.Quorum, s.Federation.LargestPortion, s.Federation.Manual = append(s.Caps, 1000, 1000), 5, 40, true
}

func TestOneOperatorCannotExposeABank(t *testing.T) {
	v := newVictim(t, fiveOfSix)
	operator := v.OperatorKit()
	v.wantOutput("settings --quorum 3", operator, `"code":"terms"`)
	for range 2 {
		v.wantOutput("terms propose --quorum 3 --largest-portion 0", operator, "a second operator")
	}
	v.wantOutput("terms show", operator, `{"terms":{"quorum":5,"largest_portion":40}`)
	v.wantOutput("bank suspend bank-0006", operator, "next_round")
	v.wantOutput("bank suspend bank-0005", operator, `"code":"bad_request"`)

	// All that is left is to make the others so light that the average is the victim's update.
	for i := 1; i <= 4; i++ {
		must.Get(operate.SetCap(v.ctx, v.operator, round.Bank(devcluster.BankName(i)), 1))
	}
	must.Do(operate.OpenRound(v.ctx, v.operator, 1))
	must.Do(v.submit(0, 1, 1000))
	clustertest.Submit(t, v.Cluster, 1, 1, 2, 3, 4)
	if status := v.until(1, "more than 40% of its weight"); status.Phase != round.Open {
		t.Errorf("the round is %s", status.Phase)
	}
	// The victim can read who did that. A node that joins in gets no further.
	v.wantOutput("log", v.BankKit(0),
		`"operator":"operator","what":"let bank-0002 take part with a cap of 1 from round 1"`)
	f := v.forger()
	f.editRound(1, func(r *round.Round) { r.Phase, r.Orders = round.Closed, uint64(len(f.state().Orders)) })
	f.wantNoVouchers(1, "one bank has more than 40% of the weight")
}

func TestOperatorsKitCannotMakeAnyoneElse(t *testing.T) {
	v := newVictim(t, nil)
	for _, dir := range []string{v.OperatorKit(), v.Nodes()[0].Dir, v.BankKit(0)} {
		if _, err := identity.LoadAuthority(dir); err == nil {
			t.Errorf("%s can issue certificates", dir)
		}
	}
	// Enrolling a name gives nobody a certificate for it, and the operator's own is no bank's.
	must.Get(operate.SetCap(v.ctx, v.operator, "operator", 1))
	_, err := v.operator.Begin(v.ctx, 1, api.Begin{Weight: 1})
	v.want("uploading", err, refusal.Forbidden, "role")
}

func TestWeakerTermsTakeTwoOperatorsAndEachBanksConsent(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, fiveOfSix)
	second := filepath.Join(t.TempDir(), "oscar")
	must.Do(must.Get(dealer.Open(v.AuthorityDir())).OperatorKit(second, dealer.Operator{Name: "oscar"}))
	const terms = " --quorum 3 --largest-portion 0"
	v.wantOutput("terms propose"+terms, v.OperatorKit(), "a second operator")
	v.wantOutput("terms propose --allow-minority-quorum"+terms, second, "next_round")
	for bank := 1; bank <= 3; bank++ {
		v.wantOutput("terms accept"+terms, v.BankKit(bank), `"quorum":3`)
	}
	for _, bank := range []round.Bank{"bank-0005", "bank-0006"} {
		must.Get(operate.SetCap(v.ctx, v.operator, bank, 0))
	}
	must.Do(operate.OpenRound(v.ctx, v.operator, 1))
	v.want("submitting without consent", v.submit(0, 1, 1), refusal.Terms, "agreed to a quorum of 5")

	// A node that misstates the round's terms to that bank, and then files its signed
	// claim all the same, finds no other that will vouch.
	clustertest.Submit(t, v.Cluster, 1, 1, 2, 3)
	f := v.forger()
	receipt := f.signedUpload(1, 0)
	f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = receipt })
	f.wantNoVouchers(1, "agreed to a quorum of 5")

	// The banks that have consented go on without it.
	must.Do(operate.Abandon(v.ctx, v.operator, 1, "it is forged"))
	must.Get(operate.SetCap(v.ctx, v.operator, "bank-0001", 0))
	must.Do(operate.OpenRound(v.ctx, v.operator, 2))
	clustertest.Submit(t, v.Cluster, 2, 1, 2, 3)
	must.Get(v.bank(1).Fetch(v.ctx, 2, clustertest.Patience))
	_, err := v.bank(0).Fetch(v.ctx, 2, 0)
	v.want("fetching without consent", err, refusal.Terms, "agreed to a quorum of 5")
}

// zeros is an update that is well formed, and is the encryption of nothing.
type zeros struct{ *residue.Params }

func (z zeros) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	data := make([]byte, span.Count*z.UploadBytes())
	fingerprint, err := z.Check(span.First, data)
	return data, fingerprint, err
}

func TestRoundThatNobodyCanDecryptRaisesAnAlarm(t *testing.T) {
	v := newVictim(t, nil)
	clustertest.Submit(t, v.Cluster, 1, 0, 1, 2)
	key := must.Get(operate.Snapshot(v.ctx, v.operator)).Settings.Key
	must.Get(remoteOf(v.BankKit(3)).Send(v.ctx, remote.Upload{
		Round: 1, Key: key.ID, Weight: 1, Source: zeros{must.Get(residue.New(key.Residue))},
	}))
	for bank := range 2 {
		_, err := v.bank(bank).Fetch(v.ctx, 1, clustertest.Patience)
		v.want("fetching", err, refusal.VerificationFailed, "ciphertext")
	}
	// A node cannot complain in a bank's name.
	v.forger().write(func(s *rules.State, c *rules.Change) {
		c.Complaint = new(*s.Complaints[1][0])
		c.Complaint.Bank = "bank-0003"
	})
	for i, node := range v.Nodes() {
		v.until(i, "Round 1 was refused as undecryptable by bank-0001, bank-0002.")
		overview := must.Get(v.operator.Conn(round.NodeName(node.Name)).Overview(v.ctx))
		if overview.Outlook != api.Refused && overview.Outlook != api.Unknown {
			t.Errorf("%s calls the outlook %s", node.Name, overview.Outlook)
		}
		response := must.Get(http.Get(node.AdminURL() + "/metrics"))
		if metrics := must.Get(io.ReadAll(response.Body)); strings.Contains(string(metrics), "sealedsum_complaints 0") {
			t.Errorf("%s counts no complaints", node.Name)
		}
		response.Body.Close()
	}
}

func TestEveryKindOfCallIsMetered(t *testing.T) {
	v := newVictim(t, nil)
	flooding, stop := context.WithCancel(v.ctx)
	var flood sync.WaitGroup
	for bank, path := range []string{api.PingPath, "/v1/nothing"} {
		conn := remoteOf(v.BankKit(bank)).Conn("node-1")
		flood.Go(func() {
			for flooding.Err() == nil {
				_ = conn.Call(flooding, http.MethodGet, path, nil, nil) // it does not care for the answer
			}
		})
	}
	v.until(1, "Slowed down for asking far more than a round needs: bank-0001, bank-0002.")
	stop()
	flood.Wait()
}
