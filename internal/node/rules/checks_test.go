package rules_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// Whichever byte a node changes, in a manifest of any detail, a bank refuses it.
func TestEveryByteOfAManifestIsSignedOrChecked(t *testing.T) {
	f := published(t)
	m := f.ManifestOf(f.Rounds[1])
	encoded := m.Bytes()
	expectRefusal(t, "promise 10", "a sound manifest", f.CheckVouchers(must.Get(record.ParseManifest(encoded))), "")
	for i := range encoded {
		changed := bytes.Clone(encoded)
		changed[i] ^= 0x20 // which also gives JSON's names in another case
		got, err := record.ParseManifest(changed)
		if err == nil && f.CheckVouchers(got) == nil {
			t.Errorf("promise 12, that no single node can forge a result: byte %d of a manifest can be changed", i)
		}
	}
	m.Federation[0]++
	expectRefusal(t, "promise 12", "another federation's manifest",
		f.CheckVouchers(roundtest.Vouch(m, f.kits.Node("a"), f.kits.Node("b"))), "another federation's")
}

func TestAForkIsProvedOnlyByTwoVouchedManifestsThatContradictEachOther(t *testing.T) {
	f := published(t)
	signed := func(change func(*record.Manifest), nodes ...round.NodeName) []byte {
		m := f.ManifestOf(f.Rounds[1])
		change(m)
		return roundtest.Vouch(m, f.kits.Node(nodes[0]), f.kits.Node(nodes[len(nodes)-1])).Bytes()
	}
	same, other := func(*record.Manifest) {}, func(m *record.Manifest) { m.Shards[0].Aggregate[0]++ }
	first := signed(same, "a", "b")
	after := func(n, previous round.Number, hash round.Hash) []byte {
		return signed(func(m *record.Manifest) { m.Round, m.Previous, m.PreviousManifest = n, previous, hash }, "b", "c")
	}
	for what, c := range map[string]struct {
		later []byte
		want  string
	}{
		"another result":     {signed(other, "b", "c"), "round 1 has two different results, by [b]"},
		"a round left out":   {after(2, 0, round.Hash{}), "round 2 leaves out round 1, which was published, by [b]"},
		"another past":       {after(2, 1, round.Hash{1}), "round 2 follows another result for round 1, by [b]"},
		"the same result":    {signed(same, "c", "d"), "the two manifests do not contradict each other"},
		"the next round":     {after(2, 1, f.LatestManifest), "the two manifests do not contradict each other"},
		"a much later round": {after(9, 8, round.Hash{8}), "the two manifests do not contradict each other"},
		"one node's word":    {signed(other, "b"), "fewer than 2 different nodes vouch for shard 0 of round 1"},
		"another federation": {
			signed(func(m *record.Manifest) { m.Federation[0]++ }, "b", "c"), "the manifest is another federation's",
		},
		"no manifest": {nil, "manifest: unknown format"},
	} {
		verdict, err := record.Fork{Earlier: first, Later: c.later}.Check(f.kits.Bank("x"), f.Genesis)
		got := fmt.Sprint(verdict.Contradiction, ", by ", verdict.Both)
		if err != nil {
			got = err.Error()
		}
		if got != c.want {
			t.Errorf("promise 4, that a published round never changes: %s shows %q, want %q", what, got, c.want)
		}
	}
}

func TestAnAuditTiesTheAggregateToTheFingerprint(t *testing.T) {
	const promise = "promise 2, that each update is in the aggregate exactly once"
	f := published(t)
	m, params := f.ManifestOf(f.Rounds[1]), f.Rounds[1].Params
	sumOf := func(value uint64) []byte {
		body := make([]byte, params.UploadBytes())
		row := slices.Repeat([]uint64{value}, testKey.Residue.Degree)
		sum := params.NewSum(0, 1)
		params.PackUpload(body, [][]uint64{row, row})
		sum.Add(body, 1)
		return sum.Bytes()
	}
	shrunk := func(sum []byte) []byte { return must.Get(params.Shrink(sum, m.TotalWeight)) }
	sum, other := sumOf(1<<35), sumOf(1<<36)
	m.Shards[0].Fingerprint = must.Get(params.SumFingerprint(0, sum))
	expectRefusal(t, promise, "other hashes", m.AuditShard(params, 0, sum, shrunk(sum)), "other low or high bits")
	m.Shards[0] = m.Shards[0].WithAggregate(shrunk(sum), params, m.LowBits)
	expectRefusal(t, promise, "a sound shard", m.AuditShard(params, 0, sum, shrunk(sum)), "")
	expectRefusal(t, promise, "another sum", m.AuditShard(params, 0, other, shrunk(other)), "fingerprint")
	expectRefusal(t, promise, "a longer sum",
		m.AuditShard(params, 0, append(sum, sumOf(0)...), shrunk(sum)), "fingerprint")
	expectRefusal(t, promise, "another aggregate", m.AuditShard(params, 0, sum, shrunk(other)), "is not its sum shrunk")
	m.Shards[0].Fingerprint = round.Result{}.Fingerprint
	expectRefusal(t, promise, "residues out of range",
		m.AuditShard(params, 0, bytes.Repeat([]byte{0xff}, len(sum)), nil), "fingerprint")
}

func TestAnAuditTakesOnlyTheBanksOwnSignatures(t *testing.T) {
	f := published(t)
	m, all := f.ManifestOf(f.Rounds[1]), record.ConsentsOf(f.ReceiptsInView(1))
	found := record.Consents{}
	found.Add(f.kits.Operator("olga"), m, record.Consents{"x": all["x"], "y": all["x"], "z": all["y"]}.Bytes())
	if lacking := found.Lacking(m); !slices.Equal(lacking, []round.Bank{"y"}) || len(found) != 1 {
		t.Errorf("promise 12, that every update in a round was really sent: the audit misses %v, want y", lacking)
	}
}

func TestAnAuditTakesNoSignatureForOtherBanks(t *testing.T) {
	f := published(t)
	m := f.ManifestOf(f.Rounds[1])
	receipts := f.ReceiptsInView(1)
	receipt := receipts[slices.IndexFunc(receipts, func(r *record.Receipt) bool { return r.Bank == "x" })]
	for other, taken := range map[string]int{"y": 1, "z": 0} {
		claim := record.Claim{Key: m.Key.ID, Nonce: receipt.Nonce, Weight: receipt.Weight}
		claim.Among = round.Among([]string{other, "x"})
		for _, hash := range receipt.Pieces {
			claim.Pieces = append(claim.Pieces, record.PieceClaim{Hash: hash})
		}
		must.Do(claim.Sign(f.kits.Bank("x"), m.Federation, 1, m.Terms()))
		found := record.Consents{}
		found.Add(f.kits.Operator("olga"), m, record.Consents{"x": claim.Consent}.Bytes())
		if len(found) != taken {
			t.Errorf("promise 12: the audit of a sum of x and y takes %d signatures for one of x and %s", len(found), other)
		}
	}
}

func TestTermsAtTheirEdges(t *testing.T) {
	const promise = "promise 8, that no round is weaker than a bank has agreed to"
	terms := func(quorum, share int) round.Terms { return round.Terms{Quorum: quorum, LargestPortion: share} }
	for given, sound := range map[round.Terms]bool{
		terms(1, 0): true, terms(1, 99): true, terms(0, 0): false, terms(1, -1): false, terms(1, 100): false,
	} {
		if (given.Check() == nil) != sound {
			t.Errorf("%s: %+v", promise, given)
		}
	}
	for given, honours := range map[round.Terms]bool{
		terms(3, 50): true, terms(4, 1): true, terms(2, 50): false, terms(3, 51): false, terms(3, 0): false,
	} {
		if (given.CheckAgreed(1, terms(3, 50)) == nil) != honours {
			t.Errorf("%s: %s, for a bank that agreed to 3 and 50%%", promise, given)
		}
	}
	of := func(banks int, heaviest, total uint64) round.Weights {
		return round.Weights{Banks: banks, Heaviest: heaviest, Total: total}
	}
	for weights, meets := range map[round.Weights]bool{
		of(3, 5, 10): true, of(2, 5, 10): false, of(3, 6, 11): false, of(3, 1, 1<<63): true, of(3, 1<<62, 1<<62+2): false,
	} {
		if terms(3, 50).MetBy(weights) != meets {
			t.Errorf("%s: %+v", promise, weights)
		}
	}
	g := testGenesis()
	g.Terms.Quorum = g.Settings.Quorum + 1
	_, err := g.Policy(nil)
	expectRefusal(t, promise, "a genesis below its own terms", err, "below the least quorum")
}

// impostor signs with its own key, for another's name.
type impostor struct {
	round.Signer
	name string
}

func (i impostor) Self() identity.Identity { return identity.Identity{Name: i.name} }

func TestAPieceWithAReceiptIsRefusedIfAForgerHasSpoiltItsRound(t *testing.T) {
	for what, spoil := range map[string]func(*federation){
		"nothing":          func(*federation) {},
		"the whole record": func(f *federation) { delete(f.Rounds, 1) },
		"its last shard":   func(f *federation) { f.Rounds[1].ResultReplicas = f.Rounds[1].ResultReplicas[:1] },
	} {
		f := play(t, `
			next -> 1 open
			upload x 1
			commit x 1`)
		h, hash := f.header("x", 1), f.receiptOf("x").Pieces[1]
		spoil(f)
		if _, err := f.Wants(1, h, hash); (err == nil) != (what == "nothing") {
			t.Errorf("with %s spoilt, the answer is %v", what, err)
		}
	}
}

func TestAPieceOrAClaimMustFitItsRound(t *testing.T) {
	const promise = "promise 3, that every shard covers the same banks"
	f := published(t)
	for want, spoil := range map[string]func(*record.Header){
		"":              func(*record.Header) {},
		"uses key":      func(h *record.Header) { h.Key[0]++ },
		"made for":      func(h *record.Header) { h.Round++ },
		"not shard -1":  func(h *record.Header) { h.Shard, h.Span = -1, f.Rounds[2].Span(-1) },
		"not shard 2":   func(h *record.Header) { h.Shard, h.Span = 2, f.Rounds[2].Span(2) },
		"0+2 are not":   func(h *record.Header) { h.Count++ },
		"weight 11 is ": func(h *record.Header) { h.Weight = 11 },
	} {
		h := f.header("x", 0)
		spoil(&h)
		_, err := f.Wants(2, h, round.Hash{})
		expectRefusal(t, promise, "a header", err, want)
	}
	for want, spoil := range map[string]func(*record.Claim){
		"":               func(*record.Claim) {},
		"send one":       func(c *record.Claim) { c.Pieces = c.Pieces[:1] },
		"did not sign":   func(c *record.Claim) { c.Unpublished++ },
		"x did not sign": func(c *record.Claim) { must.Do(c.Sign(impostor{f.kits.Bank("z"), "x"}, f.Genesis, 2, f.Terms)) },
		"agreed to":      func(c *record.Claim) { must.Do(c.Sign(f.kits.Bank("x"), f.Genesis, 2, round.Terms{Quorum: 3})) },
		"the belief":     func(c *record.Claim) { c.Unpublished++; must.Do(c.Sign(f.kits.Bank("x"), f.Genesis, 2, f.Terms)) },
	} {
		claim := *f.claims["x"]
		spoil(&claim)
		_, err := f.Commit(2, "x", claim)
		expectRefusal(t, "promise 12, that an update enters only the sums that its bank signed for", "a claim", err, want)
	}
}
