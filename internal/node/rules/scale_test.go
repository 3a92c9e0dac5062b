package rules_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

const manyBanks = 30_000

func nameOf(bank int) round.Bank { return round.Bank(fmt.Sprintf("bank-%05d", bank)) }

// largeManifest has weights of up to a million, and two shards on different nodes.
func largeManifest(kits *roundtest.Federation) *record.Manifest {
	m := &record.Manifest{Round: 1, Quorum: 3, Key: testKey, Shards: make([]round.Result, 2)}
	random := rand.New(rand.NewPCG(1, 2))
	m.Key.Residue.MaxWeight = 1 << 40
	for bank := range manyBanks {
		m.Banks = append(m.Banks, record.Entry{Bank: nameOf(bank), Weight: 1 + random.Uint64N(1_000_000)})
		m.TotalWeight += m.Banks[bank].Weight
	}
	return roundtest.Vouch(m, kits.Node("a"), kits.Node("b"), kits.Node("c"), kits.Node("d"))
}

func TestABankDownloadsAtMostTwentyBytesForEachOther(t *testing.T) {
	m := largeManifest(roundtest.New())
	full := m.Bytes()
	short, bare := record.Shorten(full, record.Short), record.Shorten(full, record.Bare)
	t.Logf("%d bytes in full, %d short and %d bare", len(full), len(short), len(bare))
	if len(short) > 20*manyBanks {
		t.Errorf("the short manifest has %d bytes", len(short))
	}
	for _, encoded := range [][]byte{full, short, bare} {
		if must.Get(record.ParseManifest(encoded)).Hash() != m.Hash() {
			t.Error("a shorter copy has another hash")
		}
	}
}

// Each run has new credentials, which remember no certificate or signature.
func BenchmarkVerifyShortManifest(b *testing.B) {
	kits := roundtest.New()
	short := record.Shorten(largeManifest(kits).Bytes(), record.Short)
	for i := 0; i < b.N; i++ {
		b.StopTimer()
		verifier := kits.Bank(nameOf(i))
		b.StartTimer()
		must.Get(must.Get(record.ParseManifest(short)).CheckVouchers(verifier, nil, time.Time{}))
	}
}

// BenchmarkReplay is what a node does at its start, with a large roster and 1,000 orders that change it.
func BenchmarkReplay(b *testing.B) {
	kits, g := roundtest.New(), testGenesis()
	g.Settings.Key.Residue.MaxWeight, g.Members = 100*manyBanks, nil
	for bank := range manyBanks {
		g.Members = append(g.Members, policy.Member{Bank: nameOf(bank), Cap: 10})
	}
	var orders []*policy.SignedOrder
	tip := policy.Tip{Position: round.Position{Hash: g.Hash()}}
	for bank := range 1000 {
		order := must.Get(tip.Sign(kits.Operator("olga"), time.Now(),
			policy.Instruction{Cap: &policy.CapChange{Bank: nameOf(bank), Cap: 11}}))
		orders, tip.Position = append(orders, order), round.Position{Count: uint64(bank + 1), Hash: order.Hash()}
	}
	for i := 0; b.Loop(); i++ {
		must.Get(must.Get(g.Policy(kits.Bank(nameOf(i)))).With(orders...))
	}
}

func BenchmarkCheckReceipt(b *testing.B) {
	f := published(b)
	r, receipt := f.Rounds[1], f.receiptOf("x")
	b.Run("first", func(b *testing.B) {
		for i := 0; i < b.N; i++ {
			b.StopTimer()
			p := must.Get(testGenesis().Policy(f.kits.Bank(nameOf(i))))
			b.StartTimer()
			must.Do(p.CheckReceipt(r, receipt))
		}
	})
	b.Run("again", func(b *testing.B) {
		for b.Loop() {
			must.Do(f.CheckReceipt(r, receipt))
		}
	})
}
