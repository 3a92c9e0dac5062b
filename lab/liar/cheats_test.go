package liar

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (e *escrow) submit(bank int, n uint64, value float32) error {
	_, err := clustertest.Bank(e.t, e.Cluster, bank).Submit(clustertest.Context(e.t),
		n, 1, slices.Repeat([]float32{value}, e.key.Plan().Parameters))
	return err
}

// A bank cannot tell an abandoned round from one that lying nodes have had opened in secret. If three banks
// sent the same values to the next round, the difference of the two sums would be the fourth bank's update.
func TestABankDoesNotSendTheSameValuesToTwoSums(t *testing.T) {
	e := newEscrow(t, 4)
	ctx := clustertest.Context(t)
	must.Do(e.Start(ctx))
	must.Do(e.submit(0, 1, 0.5))
	must.Do(operate.Abandon(ctx, clustertest.Operator(t, e.Cluster), 1, "a pretext"))
	err := e.submit(0, 2, 0.5)
	if refused, ok := errors.AsType[*client.Error](err); !ok || refused.Code != client.ErrTerms || refused.SentTo != 1 {
		t.Fatalf("the values of an abandoned round: %v", err)
	}
	for bank := range 4 {
		must.Do(e.submit(bank, 2, 0.25))
	}
	must.Get(clustertest.Bank(t, e.Cluster, 0).Fetch(ctx, 2, clustertest.Patience))
	// A caller that has its receipt for a published round knows what it is repeating.
	must.Do(e.submit(1, 3, 0.25))
	// This bank is in round 2 as well, but the nodes kept its receipt from it.
	must.Do(os.Remove(filepath.Join(stateOf(e, 2), "receipts", "2.json")))
	if err := e.submit(2, 3, 0.25); !errors.Is(err, client.ErrTerms) {
		t.Errorf("the values of a round that took them without saying so: %v", err)
	}
}

func TestValuesThatARoundPublishedWithoutMayGoToTheNext(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Holders, spec.Federation.NormLimit, spec.Federation.Deadline = 4, 100, time.Second
	e, ctx := escrowOf(t, spec), clustertest.Context(t)
	must.Do(e.Start(ctx))
	for n := uint64(1); n <= 2; n++ {
		// Only the holders give this refusal, so the client has sent the values.
		if err := e.submit(0, n, 2); !errors.Is(err, client.ErrRejectedUpdate) {
			t.Fatalf("round %d: %v", n, err)
		}
		clustertest.Submit(t, e.Cluster, n, 1, 2, 3)
		must.Get(clustertest.Bank(t, e.Cluster, 1).Fetch(ctx, n, clustertest.Patience))
	}
}

func stateOf(e *escrow, bank int) string { return filepath.Join(e.BankKit(bank), "state") }

// Only the first holder gets good shares of eight uploads, so only it refuses a ninth.
func TestABankCannotDisableAHolderByUsingUpItsAttemptsThere(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	e := newEscrow(t, 4)
	must.Do(e.Start(clustertest.Context(t)))
	must.Do(e.Kill("holder-4")) // Now no node can go on without the first holder's answer.
	for range 8 {
		z := e.withBadShare(0, 1)
		z.Sealed[2][2000] ^= 1
		if err := e.send(0, z, clustertest.Patience); !refusal.Is(err, refusal.RejectedUpdate) {
			t.Fatalf("two bad shares: %v", err)
		}
	}
	// Each node counts attempts too, but only its own and only in memory.
	must.Do(e.Kill("node-1", "node-2", "node-3"))
	must.Do(e.Start(clustertest.Context(t), "node-1", "node-2", "node-3"))
	err := e.send(0, e.honest(0), clustertest.Patience)
	if !refusal.Is(err, refusal.Forbidden) || !strings.Contains(err.Error(), "holder-1") {
		t.Errorf("an upload that one holder will never take: %v", err)
	}
}

// The holders that kept such shares could not send them on, so nobody would ever find them bad.
func TestAnOversizeShareIsRefusedEvenIfItsHolderIsAway(t *testing.T) {
	e := newEscrow(t, 4)
	must.Do(e.Start(clustertest.Context(t)))
	must.Do(e.Kill("holder-1"))
	z := e.honest(0)
	z.Sealed[0] = make([]byte, 1<<20)
	rand.Read(z.Sealed[0])
	if err := e.send(0, z, clustertest.Patience); !refusal.Is(err, refusal.BadUpdate) {
		t.Errorf("a share of a megabyte: %v", err)
	}
}

func TestOneOperatorCannotLowerTheHoldersThreshold(t *testing.T) {
	e := newEscrow(t, 4)
	ctx, panel := clustertest.Context(t), *e.key.Holders()
	must.Do(e.Start(ctx))
	panel.Threshold = 4
	next := must.Get(must.Get(ckks.GenerateKey(e.key.Plan())).WithHolders(panel))
	must.Do(kit.InstallKey(e.BankKit(0), next.ID(), next.Marshal(), 0))
	operator, told := clustertest.Operator(t, e.Cluster), sharing.ForNodes(next)
	told.Holders.Threshold = 3
	must.Get(operate.Order(ctx, operator, policy.Instruction{Amend: &policy.Amendment{Key: &told}}))
	must.Do(operate.Abandon(ctx, operator, 1, "so that the new key takes effect"))
	if err := e.submit(0, 2, 0); !errors.Is(err, client.ErrWrongKey) || !strings.Contains(err.Error(), "threshold") {
		t.Errorf("a round with a threshold of three, for a key with one of four: %v", err)
	}
}

// Invented banks could be a victim's only company in a set, and so reveal its update.
func TestHoldersCountNoBankOfARetiredAuthority(t *testing.T) {
	e := newEscrow(t, 4)
	leaked := must.Get(identity.LoadAuthority(e.AuthorityDir()))
	authority := must.Get(identity.LoadAuthority(e.AuthorityDir()))
	must.Do(authority.Rotate(e.AuthorityDir()))
	must.Do(authority.Retire(e.AuthorityDir()))
	must.Do(authority.Issue(e.Nodes()[0].Dir, identity.Subject{
		Role: identity.Node, Name: "node-1", Hosts: []string{"127.0.0.1"},
	}))
	for _, h := range e.Holders() {
		must.Do(authority.Issue(h.Dir, identity.Subject{Role: identity.Holder, Name: h.Name}))
	}
	e.playNodes()
	for issuer, wantTaken := range map[*identity.Authority]bool{leaked: false, authority: true} {
		z := e.encrypt(must.Get(issuer.Credentials(identity.Subject{Role: identity.Bank, Name: "invented"})),
			round.Terms{Quorum: 3})
		if a := e.check(0, z.Header, z.Sealed[0]); (a.Refusal == nil) != wantTaken {
			t.Errorf("promise 13: a share that should be taken (%t): %v", wantTaken, a.Refusal)
		}
	}
}

// What the screen must allow for rounding is several times the error bound, which is the limit without holders.
func TestACheatCannotSpoilARoundThroughItsCheckSlots(t *testing.T) {
	spec := clustertest.Small()
	spec.Caps = slices.Repeat([]uint64{1_000_000}, 4)
	spec.Holders, spec.Federation.NormLimit, spec.Federation.Model = 4, 10, model.Flat(400_000)
	e := escrowOf(t, spec)
	ctx, params := clustertest.Context(t), e.key.Params()
	must.Do(e.Start(ctx))
	z := e.honest(0)
	body, prime := params.NewBody()
	params.UnpackBody(body, z.ciphertexts[:params.UploadBytes()])
	steps := 0.5 * e.key.Plan().CheckSumLimit() * float64(prime) / plan.CompactPrime
	body[len(body)-1] = (body[len(body)-1] + uint64(steps)) % prime
	params.PackUpload(z.ciphertexts, [][]uint64{body})
	must.Do(e.send(0, z, clustertest.Patience))
	for bank := 1; bank < 4; bank++ {
		must.Do(e.submit(bank, 1, 0))
	}
	if _, err := clustertest.Bank(t, e.Cluster, 1).Fetch(ctx, 1, clustertest.Patience); err != nil {
		t.Errorf("a round in which every upload passed the screen: %v", err)
	}
}
