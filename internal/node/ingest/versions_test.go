package ingest

import (
	"errors"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBankMayStartOnlySoManyUploadsInARound(t *testing.T) {
	v := versions{seen: map[round.Number]map[bankShard][]round.Hash{}}
	admit := func(n round.Number, bank round.Bank, version byte) error {
		state := &rules.State{Head: round.Head{Newest: n}}
		return v.admit(state, record.Header{Round: n, Bank: bank}, round.Hash{version}, leeway{})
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

// Bug 146. No next round comes while this one waits for the bank.
func TestADelayedRoundTakesAFewMoreUploads(t *testing.T) {
	for delay, limit := range map[time.Duration]int{
		time.Second: 8, time.Minute: 10, 3 * time.Minute: 12, 24 * time.Hour: 30,
	} {
		l := leeway{delay: delay}
		if err := l.check(record.Header{}, limit-1); err != nil {
			t.Errorf("%s past the deadline, upload %d: %v", delay, limit, err)
		}
		if err := l.check(record.Header{}, limit); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("%s past the deadline, one upload too many: %v", delay, err)
		}
	}
}
