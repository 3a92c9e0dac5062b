package server

import (
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestEveryUseOfMemoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, node := newMemory(2400), identity.Identity{Role: identity.Node}
		for _, u := range []use{bankPiece, peerPiece, download, message} {
			held := 0
			for ; held <= 2400; held += 100 {
				if _, err := m.acquire(t.Context(), u, node, 100, 0); err != nil {
					break
				}
			}
			if held != m.pools[u].size {
				t.Errorf("use %d holds %d of %d bytes", u, held, m.pools[u].size)
			}
		}
	})
}

func TestQuotaIsEachBanksOwn(t *testing.T) {
	m := newMemory(1e6)
	take := func(bank string) (*lease, error) {
		return m.acquire(t.Context(), download, identity.Identity{Role: identity.Bank, Name: bank}, 1, 0)
	}
	var last *lease
	for range maxLeases[download] {
		last, _ = take("alder")
	}
	if _, err := take("alder"); !refusal.Is(err, refusal.Overloaded) {
		t.Errorf("beyond the quota: %v", err)
	}
	last.release()
	for _, bank := range []string{"alder", "birch"} {
		if _, err := take(bank); err != nil {
			t.Errorf("%s: %v", bank, err)
		}
	}
}
