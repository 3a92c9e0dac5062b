package client_test

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANodeHoldsAWaitLongerOnlyWithPulsesAndWhileTheRoundIsOpen(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		expect := func(what string, heard func(api.Pulse), want time.Duration) {
			began := time.Now()
			_, err := w.operator.Conn(round.NodeName(nodeName(0))).AwaitManifest(w.Context(), 1, record.Bare, time.Hour, heard)
			if took := time.Since(began); !refusal.Is(err, refusal.NotPublished) || took < want || took > want+time.Second {
				w.Errorf("%s, the wait took %s, want %s: %v", what, took, want, err)
			}
		}
		expect("without pulses", nil, api.MaxWait)
		expect("with pulses", func(api.Pulse) {}, api.MaxOpenWait)
		w.submit(1, 0, 1, 2)
		w.stop(holderName(0), holderName(1), holderName(2), holderName(3))
		w.within(11*time.Minute, "the close", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Closed })
		expect("once the round has closed", func(api.Pulse) {}, api.MaxWait)
	})
}
