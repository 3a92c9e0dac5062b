package witness

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const noForgery = "promise 12, that a node vouches for one statement a round"

func (n *node) hasResults(shards int) func(*rules.State) bool {
	return func(s *rules.State) bool { return len(s.CurrentReport(s.Newest, n.self).Results) == shards }
}

// voucherIn returns who signed a node's report of the closed round, or "" if nobody has for its present statement.
func (n *node) voucherIn(s *rules.State) (serial string) {
	report := s.CurrentReport(s.Newest, n.self)
	message := record.VoucherMessage(s.ManifestOf(s.Current()).Statement(), report.Results)
	by, _ := s.SigningNode(n.self, record.PurposeVoucher, message, report.Signature)
	return by.Serial
}

func (n *node) vouches(s *rules.State) bool { return n.voucherIn(s) != "" }

func (n *node) expectObjection(want string) {
	n.x.Helper()
	if got := fmt.Sprint(n.Objection()); !strings.Contains(got, want) {
		n.x.Errorf("%s: the objection is %q, want %q", noForgery, got, want)
	}
}

// withClosedRound has one node that reports.
func withClosedRound(t *testing.T, test func(x *cluster, a *node, stop func())) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		stop := a.RunLoops(a.report)
		x.Receive(0)
		x.Step()
		test(x, a, stop)
	})
}

func TestAVoucherDoesNotWaitForTheShardsForWhichItsNodeStandsBy(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, _ func()) {
		pass(time.Second)
		a.StoreResults(nil, 0)
		x.ExpectAfter(0, "the voucher", a.vouches)
		a.StoreResults(nil, 1)
		x.ExpectAfter(0, "the report of every result", a.hasResults(2))
		pass(never)
		a.ExpectWrites(2, "two results")
	})
}

func TestOneReportUsuallyCoversAllOfANodesResults(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("b") // which stands by for neither shard
		a.RunLoops(a.report)
		x.Receive(0)
		x.Step()
		pass(time.Second)
		a.StoreResults(nil, 0)
		pass(timing.ReportDelay / 3)
		a.StoreResults(nil, 1)
		x.ExpectAfter(0, "the report of every result", a.vouches)
		pass(never)
		a.ExpectWrites(1, "two results")

		// Each round has a wait of its own, and a signature of its own even for the same results.
		x.Abandon()
		x.Step()
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0)
		x.ExpectAfter(timing.ReportDelay, "a report whose other result is late", a.hasResults(1))
		a.Line.IsFull.Store(true)
		a.StoreResults(nil, 1)
		pass(0)
		a.Line.IsFull.Store(false)
		x.ExpectAfter(timing.Retry, "a report that failed once", a.hasResults(2))
		x.Abandon()
		x.Step()
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher of a later round", a.vouches)
		a.ExpectLogged(0, "damaged")
	})
}

func TestANodeSignsNothingUntilItsCommitmentIsOnItsDisk(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.RunLoops(a.report)
		a.Disk.Fail(blobstest.Put, commitmentFile, errBroken)
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noForgery+", a voucher that a restart would forget", a.vouches)

		var writes atomic.Int64
		a.Disk.Intercept(func(blobstest.Operation, string) error { writes.Add(1); return nil })
		x.ExpectAfter(timing.Retry, "the voucher once the disk works", a.vouches)
		pass(never)
		if writes.Load() != 1 {
			t.Errorf("one commitment took %d writes", writes.Load())
		}
	})
}

// changingSigner is a kit whose certificate can be replaced. Without one, it fails.
type changingSigner struct {
	atomic.Pointer[identity.Credentials]
}

func (s *changingSigner) Self() identity.Identity {
	if s.Load() == nil {
		return identity.Identity{}
	}
	return s.Load().Self()
}

func (s *changingSigner) Certificate() *x509.Certificate {
	if s.Load() == nil {
		return nil
	}
	return s.Load().Certificate()
}

func (s *changingSigner) Sign(purpose string, message []byte) (identity.Signature, error) {
	if s.Load() == nil {
		return identity.Signature{}, errBroken
	}
	return s.Load().Sign(purpose, message)
}

func TestANodeVouchesAgainWithARenewedCertificate(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		stop()
		signer := new(changingSigner)
		a.Signer = signer
		a.StoreResults(nil, 0, 1)
		a.RunLoops(a.report)
		if a.Logged.Count("cannot sign a report") == 0 {
			t.Error("a node that cannot sign does not say so")
		}
		for range 2 {
			renewed := kits.Issue(identity.Subject{Role: identity.Node, Name: "a"})
			signer.Store(renewed)
			pass(timing.Idle)
			if a.voucherIn(x.State()) != renewed.Self().Serial {
				t.Error("promise 10: a round could wait for ever on a voucher whose certificate has ended")
			}
		}
	})
}

// A renewal keeps the key, and with it the certificate's serial number.
func TestAVoucherOutlivesTheRenewalOfItsKeysCertificate(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		stop()
		authority, dir, subject := kits.Authority(), t.TempDir(), identity.Subject{Role: identity.Node, Name: "a"}
		subject.NotAfter = time.Now().Add(time.Hour)
		must.Do(authority.Issue(dir, subject))
		a.Signer = must.Get(identity.Load(dir))
		a.StoreResults(nil, 0, 1)
		a.RunLoops(a.report)
		x.ExpectAfter(0, "the first voucher", a.vouches)

		path := filepath.Join(dir, identity.CertFile)
		renewed := must.Get(authority.Renew(must.Get(os.ReadFile(path)), subject.NotAfter.Add(time.Hour), 0))
		must.Do(durable.WriteFile(path, renewed, 0o644))
		pass(time.Hour + time.Second)
		s := x.State()
		report := s.CurrentReport(s.Newest, a.self)
		message := record.VoucherMessage(s.ManifestOf(s.Current()).Statement(), report.Results)
		if err := s.CheckSignedByNode(a.self, record.PurposeVoucher, message, report.Signature, time.Now()); err != nil {
			t.Errorf("promise 10: the closed round waits for ever: %v", err)
		}
		a.Line.Writes.Store(0)
		pass(never)
		a.ExpectWrites(0, "with a voucher that counts")
	})
}

func TestANodeDoesNotGoBackToAnEarlierRound(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		stop()
		must.Do(a.notes.commitment.Write(commitment{Round: 2, Orders: x.State().Position()}))
		a.loadCommitment()
		a.Recall(x.State())
		a.vouching.checked = nil
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noForgery+", a voucher for a round before the last that it vouched for", a.vouches)
		a.expectObjection("has changed round 1")
		a.ExpectLogged(1, "refusing to vouch")
	})
}

func TestEachNewObjectionIsLoggedOnce(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, _ func()) {
		for times := range 2 {
			a.expectObjection("<nil>")
			a.ExpectLogged(times, "refusing to vouch")
			x.Forge(func(r *round.Round) { r.Salt[0]++ })
			pass(never)
			a.expectObjection("has changed round 1")
			x.Forge(func(r *round.Round) { r.Salt[0]-- })
		}
	})
}

func TestBanksMayBelieveThatARoundDidNotPublishOnlyIfARestoreLostIt(t *testing.T) {
	for resumedAt, isAllowed := range map[round.Number]bool{0: false, 1: false, 2: true} {
		s := (&rules.State{Policy: policy.Policy{ResumedAt: resumedAt}}).Copy()
		s.AddReceipt(&record.Receipt{Round: 2, Consent: record.Consent{Unpublished: 1}})
		if err := checkBeliefs(s, 2, 1); (err == nil) != isAllowed {
			t.Errorf("%s: in a cluster that resumed at round %d: %v", noForgery, resumedAt, err)
		}
	}
}

// A node that forges the ledger can have this one copy a result, or add up another list.
func TestANodeVouchesOnlyForResultsThatItMadeFromTheRoundsOwnList(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, _ func()) {
		must.Do(a.Blobs.PutResult(blobs.Shard{Round: 1, Index: 1}, round.Result{}, round.Hash{1}, nil, nil))
		a.StoreResults(nil, 0)
		x.ExpectAfter(never, "promise 12, that no node can forge a result, a voucher for another list's sum", a.vouches)
	})
}

func TestANodeNamesNoReplacedKeyForARoundThatItHasSeenClosed(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Key.ID = round.KeyID{1} }, func(x *cluster) {
		a, next := x.start("a"), x.Genesis.Settings.Key
		a.expectObjection("<nil>")
		a.RunLoops(a.report)
		next.ID = round.KeyID{2}
		x.Order(policy.Instruction{Amend: &policy.Amendment{Key: &next}})
		whileOpen := a.KeyForUploads(x.State(), 1)
		x.Receive(0)
		x.Step()
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		if got := a.KeyForUploads(x.State(), 1); whileOpen != (round.KeyID{1}) || got != (round.KeyID{}) {
			t.Errorf("promise 12, that no node brings back an old key: it names %v, and for the forged round %v", whileOpen, got)
		}
	})
}
