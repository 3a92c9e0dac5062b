package rules_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// published has round 1 published, and round 2 open with a claim from bank x.
func published(t testing.TB) *federation {
	return play(t, `
		next -> 1 open
		upload y 10
		upload x 1
		commit y 1
		commit x 1
		at 60
		next -> 1 closed
		report a 1
		report c 1
		report b 1 unsigned
		report d 1 unsigned
		next -> 1 published with weight 11 after 0, 2 open
		upload x 7`)
}

func TestEncodingsRoundTripAndRefuseOtherLengths(t *testing.T) {
	f := published(t)
	header := f.header("x", 1)
	header.Bank = round.Bank(strings.Repeat("x", round.MaxNameBytes))
	manifest := f.ManifestOf(f.Rounds[1])
	if manifest.Hash() != f.LatestManifest {
		t.Error("the manifest is not the one that was published")
	}
	for name, c := range map[string]struct {
		value interface{ Bytes() []byte }
		parse func([]byte) (any, error)
	}{
		"header":   {header, func(b []byte) (any, error) { return record.ParseHeader(b) }},
		"receipt":  {f.receiptOf("x"), func(b []byte) (any, error) { return record.ParseReceipt(b) }},
		"manifest": {manifest, func(b []byte) (any, error) { return record.ParseManifest(b) }},
	} {
		encoded := c.value.Bytes()
		if got, err := c.parse(encoded); err != nil || !reflect.DeepEqual(got, c.value) {
			t.Errorf("%s: %+v came back as %+v, %v", name, c.value, got, err)
		}
		for length := range encoded {
			// A manifest may end after its vouchers, or after its list of banks.
			mayEnd := name == "manifest" &&
				(length == len(record.Shorten(encoded, record.Bare)) || length == len(record.Shorten(encoded, record.Short)))
			if _, err := c.parse(encoded[:length]); (err == nil) != mayEnd {
				t.Errorf("%s: took %d of %d bytes", name, length, len(encoded))
			}
		}
		// Ciphertexts follow a header. Nothing follows the others.
		if _, err := c.parse(append(encoded, 0)); (err == nil) != (name == "header") {
			t.Errorf("%s with a byte more: %v", name, err)
		}
	}
}

func TestManifestMustAgreeWithItself(t *testing.T) {
	for name, spoil := range map[string]func(*record.Manifest){
		"a bank twice":       func(m *record.Manifest) { m.Banks[1].Bank = m.Banks[0].Bank },
		"banks out of order": func(m *record.Manifest) { slices.Reverse(m.Banks) },
		"a weight of 0":      func(m *record.Manifest) { m.Banks[0].Weight, m.TotalWeight = 0, 10 },
		"weights that wrap":  func(m *record.Manifest) { m.Banks[0].Weight, m.TotalWeight = 1<<64-1, 9 },
		"too much weight":    func(m *record.Manifest) { m.Banks[0].Weight, m.TotalWeight = 991, 1001 },
		"a wrong total":      func(m *record.Manifest) { m.TotalWeight++ },
		"no quorum":          func(m *record.Manifest) { m.Quorum = 3 },
		"too large a share":  func(m *record.Manifest) { m.LargestPortion = 90 },
		"a share above 99":   func(m *record.Manifest) { m.LargestPortion = 100 },
		"itself before it":   func(m *record.Manifest) { m.Previous = m.Round },
		"a shortcut forward": func(m *record.Manifest) { m.Round, m.Previous, m.Shortcuts = 9, 8, []round.Link{{Round: 8}} },
		"needless key sums":  func(m *record.Manifest) { m.KeySums = []round.KeySum{{}} },
		"no shards":          func(m *record.Manifest) { m.Shards = nil },
		"too many shards":    func(m *record.Manifest) { m.Shards = append(m.Shards, round.Result{}) },
	} {
		f := published(t)
		m := f.ManifestOf(f.Rounds[1])
		spoil(m)
		m.Seal()
		if _, err := record.ParseManifest(m.Bytes()); err == nil {
			t.Errorf("promise 12, that no node can forge a result: took a manifest with %s", name)
		}
	}
}

func TestGenesisRefusesWhatCannotWork(t *testing.T) {
	for name, spoil := range map[string]func(*policy.Genesis){
		"two nodes":    func(g *policy.Genesis) { g.Nodes = g.Nodes[:2] },
		"a node twice": func(g *policy.Genesis) { g.Nodes[3] = g.Nodes[0] },
		"a bank twice": func(g *policy.Genesis) { g.Members[2] = g.Members[0] },
		"a name that is too long": func(g *policy.Genesis) {
			g.Members[0].Bank = round.Bank(strings.Repeat("x", round.MaxNameBytes+1))
		},
		"caps that overflow":    func(g *policy.Genesis) { g.Members[0].Cap = 981 },
		"caps that wrap":        func(g *policy.Genesis) { g.Members[1].Cap = 1<<64 - 5 },
		"a quorum of 0":         func(g *policy.Genesis) { g.Settings.Quorum = 0 },
		"a quorum out of reach": func(g *policy.Genesis) { g.Members[0].Cap, g.Members[1].Cap = 0, 0 },
		"no deadline":           func(g *policy.Genesis) { g.Settings.Deadline = 0 },
		"a negative cadence":    func(g *policy.Genesis) { g.Settings.Cadence = -1 },
		"no time to replace":    func(g *policy.Genesis) { g.Settings.ReplaceAfter = -1 },
		"groups of no banks":    func(g *policy.Genesis) { g.Settings.GroupBanks = -1 },
		"nothing retained":      func(g *policy.Genesis) { g.Settings.RetainRounds = -1 },
		"a bank with no name":   func(g *policy.Genesis) { g.Members[0].Bank = "" },
		"no format":             func(g *policy.Genesis) { g.Settings.Key = round.Key{} },
	} {
		g := testGenesis()
		spoil(&g)
		_, errOfNodes := g.Head()
		if _, err := g.Policy(nil); err == nil && errOfNodes == nil {
			t.Errorf("promises 1, 6 and 8, which need three nodes, no overflow and a quorum: took a genesis with %s", name)
		}
	}
}

func TestOlderSnapshotsDoNotSeeLaterReceipts(t *testing.T) {
	older := rules.Receipts{}.With(&record.Receipt{Entry: record.Entry{Bank: "x"}})
	newer := older.With(&record.Receipt{Entry: record.Entry{Bank: "y"}})
	if older.Of("y") != nil || len(older.All()) != 1 || newer.Of("y") == nil || newer.Of("x") != older.Of("x") {
		t.Error("the snapshots are mixed up")
	}
}

// FuzzPieceHeader lets through only headers that fit the round.
func FuzzPieceHeader(f *testing.F) {
	fed := published(f)
	f.Add(fed.header("x", 1).Bytes(), uint64(2))
	f.Add(fed.header("x", 0).Bytes(), uint64(1))
	f.Fuzz(func(t *testing.T, data []byte, number uint64) {
		h, err := record.ParseHeader(data)
		if err != nil {
			return
		}
		if !bytes.Equal(h.Bytes(), data[:round.HeaderBytes]) {
			t.Fatal("an ack would sign other bytes than the piece's")
		}
		r, err := fed.Wants(round.Number(number), h, round.Hash{})
		if err == nil &&
			(h.Round != 2 || r.Number != 2 || h.Key != testKey.ID ||
				h.Weight-1 > 9 || h.Span != r.Span(h.Shard) || len(h.Bank) != 1) {
			t.Fatalf("took %+v", h)
		}
	})
}

// FuzzClaim gives a receipt only for what was acked.
func FuzzClaim(f *testing.F) {
	fed := published(f)
	genuine, err := fed.Commit(2, "x", *fed.claims["x"])
	if err != nil {
		f.Fatal(err)
	}
	encoded, _ := json.Marshal(fed.claims["x"])
	f.Add(encoded, "x", uint64(2))
	f.Add([]byte(`{"weight":1,"pieces":[null,{"acks":[{"node":"a","incarnation":1}]}]}`), "y", uint64(2))
	f.Fuzz(func(t *testing.T, data []byte, bank string, number uint64) {
		var claim record.Claim
		if json.Unmarshal(data, &claim) != nil {
			return
		}
		change, err := fed.Commit(round.Number(number), round.Bank(bank), claim)
		if err == nil && !reflect.DeepEqual(change, genuine) {
			t.Fatalf("gave the receipt %+v", change.Receipt)
		}
	})
}

func FuzzReceipt(f *testing.F) {
	f.Add(published(f).receiptOf("x").Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := record.ParseReceipt(data); err == nil && !bytes.Equal(r.Bytes(), data) {
			t.Fatal("a receipt has two encodings")
		}
	})
}

func FuzzManifest(f *testing.F) {
	fed := published(f)
	f.Add(fed.ManifestOf(fed.Rounds[1]).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := record.ParseManifest(data)
		if err != nil {
			return
		}
		if again, err := record.ParseManifest(m.Bytes()); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		for _, e := range m.Banks {
			if found, ok := m.Entry(e.Bank); !ok || found != e {
				t.Fatalf("cannot find %q", e.Bank)
			}
		}
		_ = m.CheckFingerprints(fed.Rounds[1].Params) // either answer will do, but not a panic
	})
}

// FuzzGenesis opens a round on any genesis that is accepted.
func FuzzGenesis(f *testing.F) {
	encoded, _ := json.Marshal(testGenesis())
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var g policy.Genesis
		if json.Unmarshal(data, &g) != nil {
			return
		}
		policy, errOfPolicy := g.Policy(nil)
		if head, err := g.Head(); err == nil && errOfPolicy == nil && g.Past == nil {
			if _, err := (&rules.State{Head: *head, Policy: policy}).Next(rules.Clock{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// receiptOf returns a bank's receipt for round 1.
func (f *federation) receiptOf(bank round.Bank) *record.Receipt {
	receipt, _ := f.ReceiptOf(1, bank)
	return receipt
}
