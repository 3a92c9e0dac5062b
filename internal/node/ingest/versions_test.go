package ingest

import (
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBankMayStartOnlySoManyUploadsInARound(t *testing.T) {
	v := versions{seen: map[round.Number]map[bankShard][]round.Hash{}}
	admit := func(n round.Number, bank round.Bank, version byte) error {
		return v.admit(&rules.State{Head: round.Head{Newest: n}}, record.Header{Round: n, Bank: bank}, round.Hash{version})
	}
	for version := range byte(maxVersions) {
		must.Do(admit(1, "a", version))
	}
	if err := admit(1, "a", maxVersions); !refusal.Is(err, refusal.Forbidden) {
		t.Errorf("one upload too many: %v", err)
	}
	if err := errors.Join(admit(1, "a", 0), admit(1, "b", maxVersions), admit(2, "a", maxVersions)); err != nil {
		t.Errorf("a repeat, another bank or another round: %v", err)
	}
	if len(v.seen) != 1 {
		t.Errorf("it remembers %d rounds", len(v.seen))
	}
}
