package daemon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/postbox"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	tensors "github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// renewing is node "a" of a federation, with a ledger in memory. Only its loop for renewals is run.
type renewing struct {
	*testing.T
	*machine
	dir string
}

// withRenewing has a clock that moves only when everything waits for it, so a slow machine changes nothing.
func withRenewing(t *testing.T, test func(x *renewing)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		x := newRenewing(t)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for whatever outlives its context
		test(x)
	})
}

func newRenewing(t *testing.T) *renewing {
	spec := dealer.Spec{Federation: dealer.Federation{
		Name: "test", Model: tensors.Flat(100), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: time.Hour,
	}}
	for _, name := range []string{"a", "b", "c"} {
		config := dealer.NewNodeConfig(name, name, "", 7000, kit.ExternalLedger{})
		spec.Nodes = append(spec.Nodes, dealer.Node{Config: config})
		spec.Banks = append(spec.Banks, dealer.Bank{Name: "bank-" + name, Cap: 10})
	}
	dir := t.TempDir()
	must.Get(dealer.Deal(spec, dir))
	k, config, err := kit.OpenNode(dealer.NodeDir(dir, "a"))
	must.Do(err)
	m, genesis := &machine{kit: k, config: config, log: slog.New(slog.DiscardHandler)}, must.Get(k.Genesis())
	m.ledger = ledger.New(ledgertest.NewMemory(), must.Get(genesis.Policy(k.Credentials)), "a", m.log)
	m.postbox = postbox.New(m.ledger, k.Credentials, k.Federation.Genesis)
	m.revocations = orders.NewRevocations(m.ledger, "a")
	m.membership = &orders.Membership{Kit: k, Ledger: m.ledger, Revocations: m.revocations}
	must.Do(m.ledger.Create(t.Context(), genesis))
	go m.ledger.Run(t.Context())
	return &renewing{t, m, dir}
}

func (x *renewing) expires() time.Time { return x.kit.Credentials.Certificate().NotAfter }

// renew has the authority write its letters.
func (x *renewing) renew(expires time.Time) (bundle *mail.Bundle, edition uint64) {
	file := filepath.Join(x.TempDir(), "renewal.mail")
	cover := must.Get(must.Get(dealer.Open(dealer.AuthorityDir(x.dir))).Renew(file, expires))
	return must.Get(mail.ParseBundle(must.Get(os.ReadFile(file)))), cover.Edition
}

func (x *renewing) publish(bundle *mail.Bundle, edition uint64) {
	operator := must.Get(kit.Open(dealer.OperatorDir(x.dir, dealer.DefaultOperator)))
	must.Do(x.postbox.Put(x.Context(), bundle))
	must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
		order := must.Get(s.Tip().Sign(operator.Credentials, time.Now(), policy.Instruction{Mail: edition}))
		return s.CarryOut(order, time.Now(), rules.Handover{})
	}))
}

// shorten gives the node a certificate from just now, which ends at some moment.
func (x *renewing) shorten(expires time.Time) {
	path := filepath.Join(x.kit.Dir, identity.CertFile)
	authority := must.Get(identity.LoadAuthority(dealer.AuthorityDir(x.dir)))
	must.Do(durable.WriteFile(path, must.Get(authority.Renew(must.Get(os.ReadFile(path)), expires, x.kit.Edition())), 0o644))
}

func (x *renewing) ownLetter(bundle *mail.Bundle) mail.Signed {
	return bundle.Letters[slices.IndexFunc(bundle.Letters, func(signed mail.Signed) bool {
		return must.Get(signed.Peek()).To() == x.kit.Credentials.Self()
	})]
}

// The guide says "at once".
func TestANodePicksUpARenewalAtOnce(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		go x.renewCertificate(x.Context())
		// No period of polling would end at each of these moments.
		for _, pause := range []time.Duration{1700 * time.Millisecond, 23 * time.Second, 11 * time.Minute} {
			time.Sleep(pause)
			expires := x.expires().Add(time.Hour)
			x.publish(x.renew(expires))
			time.Sleep(100 * time.Millisecond)
			if got := x.expires(); !got.Equal(expires) {
				x.Fatalf("0.1 s after a renewal until %v, the node's certificate still ends at %v", expires, got)
			}
		}
	})
}

// The edition has rotted, or the authority's clock was once fast and the cluster has been restored since.
func TestANodeWhoseEditionIsTooHighStillGetsItsRenewal(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		x.shorten(time.Now().Add(identity.RenewWithin + 5*time.Minute))
		must.Do(kit.WriteEdition(x.kit.Dir, 1<<40))
		go x.renewCertificate(x.Context())
		time.Sleep(time.Minute)
		expires := x.expires().Add(identity.DefaultLifetime)
		x.publish(x.renew(expires))
		time.Sleep(6 * time.Minute)
		if got := x.expires(); !got.Equal(expires) {
			x.Fatalf("the node's certificate ends at %v, and it leaves the renewal in the ledger", got)
		}
	})
}

// With a read-only kit, the data folder has the certificate, and the edition that says that it was taken in.
func TestANodeTakesARenewalAgainIfItsCopyHasRotted(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		time.Sleep(time.Minute)
		bundle, edition := x.renew(x.expires().Add(time.Hour))
		signed := x.ownLetter(bundle)
		letter := must.Get(signed.Open(x.kit.Credentials, x.kit.Federation.Genesis))
		rotten := *letter.Cert()
		rotten.Raw = slices.Clone(rotten.Raw)
		rotten.Raw[len(rotten.Raw)-1] ^= 1
		must.Do(os.MkdirAll(x.kit.Spare, 0o700))
		must.Do(os.WriteFile(filepath.Join(x.kit.Spare, identity.CertFile), identity.EncodeCertificate(&rotten), 0o644))
		must.Do(kit.WriteEdition(x.kit.Spare, edition))
		if err := takeRenewal(x.kit, renewal{Signed: signed}); err != nil || !x.expires().Equal(rotten.NotAfter) {
			x.Fatalf("the node's certificate ends at %v, and it refuses its renewal: %v", x.expires(), err)
		}
	})
}

func TestALapsedNodeTakesItsRenewalOnlyWithTheAuthoritiesThatItNames(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		authority, out := must.Get(dealer.Open(dealer.AuthorityDir(x.dir))), x.TempDir()
		must.Get(authority.ChangeAuthorities(out, (*identity.Authority).Rotate))
		bundle := must.Get(mail.ParseBundle(must.Get(os.ReadFile(dealer.TrustLetters(out)))))
		answer := renewal{Signed: x.ownLetter(bundle)}
		if takeRenewal(x.kit, answer) == nil {
			x.Fatal("the node has the letter's edition, and so will never get its authorities")
		}
		// The node that answers has taken its own letter, and has yet to restart.
		other := must.Get(kit.Open(dealer.NodeDir(x.dir, "b")))
		must.Do(identity.InstallTrust(other.Dir, out))
		answer.Trust = other.Credentials.TrustNews()
		must.Do(takeRenewal(x.kit, answer))
		if must.Get(identity.ReadTrust(x.kit.Dir)).Fingerprint() != authority.Fingerprint() {
			x.Error("the node lacks the new authorities")
		}
	})
}

// The node was cut off when the renewal was published, and until its certificate had expired. It never restarts.
func TestARunningNodeWhoseCertificateHasExpiredAsksForItsRenewal(t *testing.T) {
	t.Parallel()
	x := newRenewing(t)
	expires := x.expires().Add(time.Hour)
	bundle, _ := x.renew(expires)
	letter, other := x.ownLetter(bundle), must.Get(identity.Load(dealer.NodeDir(x.dir, "b")))
	server := x.httpServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(letter)
	}))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(transport.Listen(listener, other.AdmitLapsed(other.ServerTLS())))
	defer server.Close()
	must.Get(x.ledger.Update(t.Context(), func(s *rules.State) (*rules.Change, error) {
		head := s.Head
		head.Nodes = slices.Clone(head.Nodes)
		for i := range head.Nodes { // The others fail its check of their names, and so stand for nodes that are down.
			head.Nodes[i].PeerURL = "https://" + listener.Addr().String()
		}
		return &rules.Change{Head: &head}, nil
	}))
	must.Get(x.ledger.Sync(t.Context()))
	x.shorten(time.Now().Add(-time.Minute))

	ctx, stop := context.WithTimeout(t.Context(), 5*timing.Idle)
	var loop sync.WaitGroup
	defer loop.Wait()
	defer stop()
	loop.Go(func() { x.renewCertificate(ctx) })
	for !x.expires().Equal(expires) {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			t.Fatal("promise 10: the node stays out until somebody restarts it")
		}
	}
}

// Bug 195. The ledger was given the spare copy while the kit was read-only, and the renewal goes into the kit.
func TestTheLedgersCertificateFollowsARenewalThatGoesElsewhere(t *testing.T) {
	withRenewing(t, func(x *renewing) { x.renewWithLedgersFileIn(x.TempDir()) })
}

// The rest of bug 195. The folder that could be written at the start no longer can when the renewal comes.
func TestTheLedgersCertificateIsRenewedThoughItsFileCannotBeWritten(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has files in memory")
	}
	withRenewing(t, func(x *renewing) {
		x.chooseLedgerCertFile()
		expires := x.expires().Add(time.Hour)
		renewal, edition := x.renew(expires)
		// Even root can write nothing into a folder that is not there.
		must.Do(os.Rename(x.kit.Dir, x.kit.Dir+".away"))
		spare := x.TempDir()
		x.kit.Dir, x.kit.Spare = x.kit.Dir+".away", spare
		x.kit.Credentials = must.Get(identity.LoadWithSpare(x.kit.Dir, spare))
		go x.renewCertificate(x.Context())
		time.Sleep(time.Second)
		x.publish(renewal, edition)
		time.Sleep(100 * time.Millisecond)
		text, _ := os.ReadFile(x.ledgerCertFile)
		if cert, err := identity.ParseCertificate(text); err != nil || !cert.NotAfter.Equal(expires) {
			x.Errorf("the ledger's file does not have the renewal (%v)", err)
		}
	})
}

// Bug 204. The ledger reads the key from the kit, and the certificate from a copy. No order says that they are new.
func TestTheLedgersCertificateFollowsNewPrivateKeys(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		x.ledgerCertFile = filepath.Join(x.kit.Spare, identity.CertFile)
		must.Do(os.MkdirAll(x.kit.Spare, 0o700))
		go x.renewCertificate(x.Context())
		time.Sleep(1700 * time.Millisecond)
		authority, dir := must.Get(identity.LoadAuthority(dealer.AuthorityDir(x.dir))), x.TempDir()
		must.Do(authority.Issue(dir, identity.Subject{Role: identity.Node, Name: "a"}))
		for _, name := range []string{identity.CertFile, identity.KeyFile} {
			must.Do(os.Rename(filepath.Join(dir, name), filepath.Join(x.kit.Dir, name)))
		}
		time.Sleep(time.Second)
		if _, err := tls.LoadX509KeyPair(x.ledgerCertFile, filepath.Join(x.kit.Dir, identity.KeyFile)); err != nil {
			x.Errorf("a second after new private keys, the ledger can make no handshake: %v", err)
		}
	})
}

func (x *renewing) renewWithLedgersFileIn(dir string) {
	x.ledgerCertFile = filepath.Join(dir, identity.CertFile)
	go x.renewCertificate(x.Context())
	time.Sleep(time.Second)
	expires := x.expires().Add(time.Hour)
	x.publish(x.renew(expires))
	time.Sleep(100 * time.Millisecond)
	text, _ := os.ReadFile(x.ledgerCertFile)
	if cert, err := identity.ParseCertificate(text); err != nil || !cert.NotAfter.Equal(expires) {
		x.Errorf("the ledger's file does not have the renewal (%v)", err)
	}
}

// renewWithSlowClock returns letters that are newer than any made in the next day, whose certificates start later.
func (x *renewing) renewWithSlowClock() (bundle *mail.Bundle, edition uint64) {
	authority := dealer.AuthorityDir(x.dir)
	must.Do(kit.WriteEdition(authority, uint64(time.Now().Add(24*time.Hour).Unix())))
	defer func() { must.Do(kit.WriteEdition(authority, 0)); time.Sleep(10 * time.Minute) }()
	return x.renew(x.expires().Add(2 * time.Hour))
}

// callWith has the node's postbox note a call, and returns what it then lists for the node.
func (x *renewing) callWith(cert *x509.Certificate) api.Certificate {
	ctx, stop := context.WithTimeout(x.Context(), time.Minute)
	defer stop()
	x.postbox.Saw(x.kit.Credentials.Self(), cert, api.ThisProgram)
	x.postbox.Run(ctx)
	list := must.Get(x.postbox.Certificates(x.Context()))
	return list[slices.IndexFunc(list, func(c api.Certificate) bool { return c.Name == "a" })]
}

func (x *renewing) ownCertificate(bundle *mail.Bundle) *x509.Certificate {
	signed := x.ownLetter(bundle)
	return must.Get(signed.Peek()).Cert()
}

// Bug 161. The authority's clock was set back between two renewals.
func TestARenewalThatStartsBeforeTheLastOneIsListedAsWaiting(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		second, edition := x.renewWithSlowClock()
		first, firstEdition := x.renew(x.expires().Add(time.Hour))
		x.publish(first, firstEdition)
		x.publish(second, edition)
		must.Do(x.postbox.Put(x.Context(), second)) // The operator publishes it again.
		old, renewed := x.ownCertificate(first), x.ownCertificate(second)
		if c := x.callWith(old); !c.Seen.Equal(old.NotAfter) || !c.Issued.Equal(renewed.NotAfter) {
			x.Errorf("the renewal is not listed as waiting: %+v", c)
		}
		if c := x.callWith(renewed); !c.Seen.Equal(renewed.NotAfter) || !c.Issued.Equal(renewed.NotAfter) {
			x.Errorf("the renewal is not listed as picked up: %+v", c)
		}
	})
}

// The member's certificate came with its kit, and so was never published.
func TestARenewalThatStartsBeforeTheDealtCertificateIsListedAsWaiting(t *testing.T) {
	withRenewing(t, func(x *renewing) {
		bundle, edition := x.renewWithSlowClock()
		x.shorten(x.expires())
		x.publish(bundle, edition)
		if c := x.callWith(x.kit.Credentials.Certificate()); !c.Issued.Equal(x.ownCertificate(bundle).NotAfter) {
			x.Errorf("the renewal is not listed as waiting: %+v", c)
		}
	})
}
