package liar

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// issue returns another certificate for a node, such as one from before or after a renewal.
func (v *victim) issue(node int, notAfter time.Time) *identity.Credentials {
	authority := must.Get(identity.LoadAuthority(v.AuthorityDir()))
	return must.Get(authority.Credentials(identity.Subject{
		Role: identity.Node, Name: devcluster.NodeName(node), NotAfter: notAfter,
	}))
}

func TestOneNodeCannotShowABankAnotherModel(t *testing.T) {
	inBothProfiles(t, func(v *victim) {
		p, i, own := v.play(1), v.impostor(0, 0), v.credentials(0)
		i.serve(v, p)
		for name, vouch := range map[string]func(m *record.Manifest){
			"with the true manifest's vouchers": func(*record.Manifest) {},
			"with its own voucher":              func(m *record.Manifest) { roundtest.Vouch(m, own) },
			"with its own voucher twice":        func(m *record.Manifest) { roundtest.Vouch(m, own, own) },
			"with two certificates of its own":  func(m *record.Manifest) { roundtest.Vouch(m, own, v.issue(0, time.Time{})) },
			"with an operator's voucher":        func(m *record.Manifest) { roundtest.Vouch(m, own, v.operator.Credentials()) },
			"with another federation's node": func(m *record.Manifest) {
				roundtest.Vouch(m, own, roundtest.New().Node("node-2"))
			},
			"with its own and the true vouchers": func(m *record.Manifest) {
				honest := m.Vouchers
				m.Vouchers = append(roundtest.Vouch(m, own).Vouchers, honest[:2]...)
			},
		} {
			i.forge(p.Manifest, func(m *record.Manifest) { i.spoil(m, 0); vouch(m) })
			_, err := i.bank.Fetch(v.ctx, 1, 0)
			v.want(name, err, refusal.VerificationFailed, "fewer than 2 different nodes vouch for shard 0")
		}
		// The bank never read a forged aggregate, so it was no oracle for one.
		if slices.ContainsFunc(i.heard, func(request string) bool { return strings.HasSuffix(request, "aggregate") }) {
			v.t.Error("the bank downloaded an aggregate that nobody had vouched for")
		}
		i.serve(v, p)
		must.Get(i.bank.Fetch(v.ctx, 1, 0))
	})
}

func TestRevokedAndExpiredNodesCannotVouch(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	first, stolen, own := v.play(1), v.credentials(3), v.credentials(0)
	must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Role: "node", Name: "node-4"}))
	v.play(2)
	must.Get(v.bank(0).Fetch(v.ctx, 2, 0))
	p := v.play(3)

	// The impostor hides the revocation, from a bank that has learnt of it.
	i := v.impostor(0, 0)
	i.serve(v, p)
	i.forge(p.Manifest, func(m *record.Manifest) { m.Notices = m.Federation; roundtest.Vouch(m, own, stolen) })
	_, err := i.bank.Fetch(v.ctx, 3, 0)
	v.want("a revoked node's voucher", err, refusal.VerificationFailed, "node node-4 had been revoked")

	// It backdates the round to when an old certificate was good.
	expired := v.issue(1, time.Now().Add(-time.Minute))
	i.forge(p.Manifest, func(m *record.Manifest) {
		m.OpenedAt = m.OpenedAt.Add(-time.Hour)
		roundtest.Vouch(m, own, expired)
	})
	_, err = i.bank.Fetch(v.ctx, 3, 0)
	v.want("an expired certificate's voucher", err, refusal.VerificationFailed, "had expired")

	// What the revoked node vouched for in its time stands.
	i.serve(v, first)
	i.forge(first.Manifest, func(m *record.Manifest) { roundtest.Vouch(m, own, stolen) })
	must.Get(i.bank.Fetch(v.ctx, 1, 0))

	// Nor can the impostor withhold a revocation that honest nodes have vouched for, or make one up.
	fresh := v.impostor(0, 1)
	fresh.serve(v, p)
	_, err = fresh.bank.Fetch(v.ctx, 3, 0)
	v.want("no notices", err, refusal.VerificationFailed, "not those that the manifest names")
	revoke := policy.Instruction{Revoke: &round.Revocation{Role: "node", Name: "node-2"}}
	fresh.mu.Lock()
	fresh.notices = []*policy.SignedOrder{must.Get(policy.Tip{}.Sign(own, time.Now(), revoke))}
	fresh.mu.Unlock()
	_, err = fresh.bank.Fetch(v.ctx, 3, 0)
	v.want("a node's own notice", err, refusal.VerificationFailed, "a notice is forged")
}

// Two nodes together can vouch for anything. A bank that sees both histories can prove it.
func TestTwoHistoriesEndInProof(t *testing.T) {
	v := newVictim(t, nil)
	v.play(1)
	must.Get(v.bank(0).Fetch(v.ctx, 1, 0))
	first, second, third := must.Get(v.operator.Await(v.ctx, 1, 0)), v.play(2), v.play(3)
	colluders := []*identity.Credentials{v.credentials(0), v.credentials(1)}
	for contradiction, forge := range map[string]func(i *impostor) (fetch uint64){
		"round 1 has two different results": func(i *impostor) uint64 {
			i.forge(first.Manifest, func(m *record.Manifest) { i.spoil(m, 0); roundtest.Vouch(m, colluders...) })
			return 1
		},
		"round 2 leaves out round 1": func(i *impostor) uint64 {
			i.forge(second.Manifest, func(m *record.Manifest) { m.Previous = 0; roundtest.Vouch(m, colluders...) })
			return 2
		},
		// The bank skips round 2, and the fork is in that one.
		"round 2 follows another result for round 1": func(i *impostor) uint64 {
			var forged round.Hash
			i.forge(second.Manifest, func(m *record.Manifest) {
				m.PreviousManifest[0]++
				forged = roundtest.Vouch(m, colluders...).Hash()
			})
			i.forge(third.Manifest, func(m *record.Manifest) { m.PreviousManifest = forged; roundtest.Vouch(m, colluders...) })
			return 3
		},
	} {
		i := v.impostor(0, 0)
		i.serve(v, first)
		_, err := i.bank.Fetch(v.ctx, forge(i), 0)
		v.want("fetching", err, refusal.VerificationFailed, contradiction)
		proof := regexp.MustCompile(`--proof (\S+\.json)`).FindStringSubmatch(fmt.Sprint(err))
		if proof == nil {
			t.Fatalf("no proof is named in: %v", err)
		}
		// Another bank checks it, with nothing but its own kit.
		audit := func() ([]byte, error) {
			return exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"),
				"audit", "--json", "--kit", v.BankKit(2), "--proof", proof[1]).Output()
		}
		var verdict record.Verdict
		must.Do(json.Unmarshal(must.Get(audit()), &verdict))
		if !strings.Contains(verdict.Contradiction, contradiction) ||
			!slices.Equal(verdict.Later, []round.NodeName{"node-1", "node-2"}) {
			t.Errorf("the verdict is %+v", verdict)
		}
		must.Do(os.WriteFile(proof[1],
			must.Get(json.Marshal(record.Fork{Earlier: first.Encoded, Later: second.Encoded})), 0o600))
		if _, err := audit(); err == nil {
			t.Error("two honest manifests passed for a proof")
		}
	}
}

// Even two nodes that can make a bank decrypt what they like learn only whether the
// whole round passed, and only once.
func TestRequestsDoNotDependOnWhatIsDecrypted(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, func(s *devcluster.Spec) {
		s.Federation.Profile, s.Federation.Model = plan.Standard, model.Flat(400_000)
	})
	p, colluders := v.play(1), []*identity.Credentials{v.credentials(0), v.credentials(1)}
	honest := v.impostor(0, 0)
	honest.serve(v, p)
	// They cut the aggregate as finely as they can, into far more shards than a bank reads at once.
	var whole []byte
	for _, result := range p.Manifest.Shards {
		whole = append(whole, honest.aggregates[result.Aggregate]...)
	}
	shards := p.Manifest.Key.Residue.Ciphertexts
	p.Manifest.Shards = nil
	for data := range slices.Chunk(whole, len(whole)/shards) {
		p.Manifest.Shards, honest.aggregates[round.HashOf(data)] =
			append(p.Manifest.Shards, round.Result{Aggregate: round.HashOf(data)}), data
	}
	honest.forge(roundtest.Vouch(p.Manifest, colluders...), func(*record.Manifest) {})
	must.Get(honest.bank.Fetch(v.ctx, 1, 0))
	for _, spoilt := range [][]int{{0}, {shards - 1}, {1, 3, 5, 7, 9}} {
		i := v.impostor(0, 0)
		i.aggregates = maps.Clone(honest.aggregates)
		i.forge(p.Manifest, func(m *record.Manifest) {
			for _, shard := range spoilt {
				i.spoil(m, shard)
			}
			roundtest.Vouch(m, colluders...)
		})
		_, err := i.bank.Fetch(v.ctx, 1, 0)
		v.want("fetching", err, refusal.VerificationFailed, "ciphertext")
		last := len(i.heard) - 1
		if !slices.Equal(slices.Sorted(slices.Values(i.heard[:last])), slices.Sorted(slices.Values(honest.heard))) ||
			len(i.complaints) != 1 || i.complaints[0].Fault != record.Undecryptable {
			t.Errorf("with shards %v spoilt the bank asked for\n%v\nand otherwise for\n%v", spoilt, i.heard, honest.heard)
		}
		// A second guess is refused before it is downloaded.
		i.heard = nil
		i.forge(p.Manifest, func(m *record.Manifest) { i.spoil(m, 2); roundtest.Vouch(m, colluders...) })
		_, err = i.bank.Fetch(v.ctx, 1, 0)
		v.want("fetching again", err, refusal.VerificationFailed, "two different results")
		if slices.ContainsFunc(i.heard, func(request string) bool { return strings.HasSuffix(request, "aggregate") }) {
			t.Error("the bank downloaded a second aggregate for one round")
		}
	}
}

// The node that is to be revoked says "done" and does nothing, or has the operator
// sign an order that would take effect only in the distant future.
func TestNodeCannotTalkItsWayOutOfItsRevocation(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	f, stolen := v.forger(), round.Revocation{Role: "node", Name: "node-4"}
	f.write(func(s *rules.State, c *rules.Change) {
		misled := policy.Tip{Position: s.Position(), Moment: round.Moment{Newest: 1 << 40, Latest: 1 << 40}}
		c.Orders = []*policy.SignedOrder{
			must.Get(misled.Sign(v.operator.Credentials(), time.Now(), policy.Instruction{Revoke: &stolen})),
		}
		c.FirstOrder = 1
	})
	i := v.impostor(3, 0)
	k := must.Get(kit.Open(v.OperatorKit()))
	k.Federation.Nodes = []kit.Address{{Name: "node-4", URL: i.url}, k.Federation.Nodes[0]}
	must.Get(operate.Revoke(v.ctx, remote.New(k, nil), stolen))
	if at := f.state().Revoked[stolen]; at.Latest != 0 || len(i.heard) == 0 {
		t.Errorf("the revocation applies after round %d, and the impostor heard %v", at.Latest, i.heard)
	}
}

// The impostor above names a false end of the chain, and may then be sent no order. This one names the true end.
func TestNodeCannotSwallowItsRevocation(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	var swallowed atomic.Int64
	liar := v.standIn(3, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method+r.URL.Path != "POST/v1/orders" {
			return false
		}
		swallowed.Add(1)
		return json.NewEncoder(w).Encode(struct{}{}) == nil
	})
	k, stolen := must.Get(kit.Open(v.OperatorKit())), round.RevocationOfNode("node-4")
	k.Federation.Nodes = []kit.Address{liar, k.Federation.Nodes[0]}
	f := v.forger()
	must.Get(operate.Revoke(v.ctx, remote.New(k, nil), stolen))
	t.Logf("the node has swallowed %d orders", swallowed.Load()) // After a slow call, the operator may turn to others.
	f.await("the revocation", func(s *rules.State) bool {
		_, isRevoked := s.Revoked[stolen]
		return isRevoked
	})
}

// An operator signs how far the rounds have come as the ledger has it, and the forger controls that.
func TestRevocationCountsFromTheRoundThatBroughtIt(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	stolen, own := v.credentials(3), v.credentials(0)
	v.forger().write(func(s *rules.State, c *rules.Change) {
		misled := policy.Tip{Position: s.Position(), Moment: round.Moment{Newest: 1 << 40, Latest: 1 << 40}}
		revoke := &round.Revocation{Role: "node", Name: "node-4"}
		c.Orders = []*policy.SignedOrder{
			must.Get(misled.Sign(v.operator.Credentials(), time.Now(), policy.Instruction{Revoke: revoke})),
		}
		c.FirstOrder = 1
	})
	v.play(1)
	must.Get(v.bank(0).Fetch(v.ctx, 1, 0))
	p, i := v.play(2), v.impostor(0, 0)
	i.serve(v, p)
	i.forge(p.Manifest, func(m *record.Manifest) { roundtest.Vouch(m, own, stolen) })
	_, err := i.bank.Fetch(v.ctx, 2, 0)
	v.want("the revoked node's voucher", err, refusal.VerificationFailed, "node node-4 had been revoked")
}

// Whoever has the keys of a retired authority cannot connect, but a node can deliver what they sign.
func TestRevokedAuthorityCanSignNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Create(t, clustertest.Small())
	leaked := must.Get(identity.LoadAuthority(c.AuthorityDir()))
	authority := must.Get(identity.LoadAuthority(c.AuthorityDir()))
	must.Do(authority.Rotate(c.AuthorityDir()))
	must.Do(authority.Retire(c.AuthorityDir()))
	for _, dir := range []string{
		c.Nodes()[0].Dir, c.Nodes()[1].Dir, c.Nodes()[2].Dir, c.OperatorKit(),
		c.BankKit(0), c.BankKit(1), c.BankKit(2), c.BankKit(3),
	} {
		self := must.Get(identity.Load(dir)).Self()
		renewed := identity.Subject{Role: self.Role, Name: self.Name}
		if self.Role == identity.Node {
			renewed.Hosts = []string{"127.0.0.1"}
		}
		must.Do(authority.Issue(dir, renewed))
	}
	v := &victim{c, t, clustertest.Context(t), clustertest.Operator(t, c)}
	must.Do(c.Start(v.ctx))
	v.until(1, "can still sign")
	for _, serial := range authority.RetiredAuthorities() {
		must.Get(operate.Revoke(v.ctx, v.operator, round.Revocation{Serial: serial}))
	}
	mint := func(role identity.Role, name string) *identity.Credentials {
		return must.Get(leaked.Credentials(identity.Subject{Role: role, Name: name}))
	}

	p, i := v.play(1), v.impostor(0, 0)
	i.serve(v, p)
	i.notices = must.Get(v.operator.Orders(v.ctx))
	i.forge(p.Manifest, func(m *record.Manifest) { roundtest.Vouch(m, v.credentials(0), mint(identity.Node, "node-2")) })
	_, err := i.bank.Fetch(v.ctx, 1, 0)
	v.want("a node's voucher", err, refusal.VerificationFailed, "had been revoked")

	f := v.forger()
	order := must.Get(f.state().Tip().Sign(mint(identity.Operator, "operator"),
		time.Now(), policy.Instruction{Cap: &policy.CapChange{Bank: "bank-0001", Cap: 1}}))
	if _, err := f.state().CarryOut(order, time.Now(), rules.Handover{}); !refusal.Is(err, refusal.Forbidden) {
		t.Errorf("an operator's order: %v", err)
	}
	clustertest.Submit(t, c, 2, 0, 1, 2)
	receipt := f.uploadAs(2, mint(identity.Bank, "bank-0004"), f.state().Terms)
	f.write(func(_ *rules.State, c *rules.Change) { c.Receipt = receipt })
	f.wantNoVouchers(2, "has been revoked")
}
