package holder

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// health is what a holder knows of whether it can take uploads.
type health struct {
	mu sync.Mutex
	// wroteAt is when the last test of the disk began, and cannotWrite how it ended.
	wroteAt     time.Time
	isWriting   bool
	cannotWrite error
	// refused is the first bank whose share was refused since one was taken. Once another's is too, refusing says why.
	refused  round.Bank
	refusing error
}

// Problem says why this holder could not take a share now, or returns nil.
func (h *Holder) Problem() error {
	s := &h.health
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWriting && time.Since(s.wroteAt) > timing.DiskHung {
		return errors.New("its disk hangs")
	}
	return cmp.Or(s.cannotWrite, s.refusing)
}

// probe answers a node that asks whether this holder could take a share for a seat.
func (h *Holder) probe(scope holders.Scope, signKey []byte) error {
	if h.keyWith(signKey) == nil {
		return refusal.New(refusal.WrongKey, "it lacks the key of its seat; the banks must make a key with its present card")
	}
	if err := h.disk.checkNotForgotten(scope); err != nil && !refusal.Is(err, refusal.Expired) {
		return err
	}
	if _, err := h.disk.readJudged(scope); err != nil {
		return err
	}
	h.testDisk()
	return h.Problem()
}

// testDisk writes as much as a share takes, unless that has just been done.
func (h *Holder) testDisk() {
	s := &h.health
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWriting || time.Since(s.wroteAt) < timing.DiskProbeEvery {
		return
	}
	s.isWriting, s.wroteAt = true, time.Now()
	s.mu.Unlock()
	err := h.disk.Replace(h.disk.path("probe"), make([]byte, holders.EnvelopeBytes(1)))
	s.mu.Lock()
	if err != nil {
		if s.cannotWrite == nil {
			h.Log.Warn("this holder cannot write to its disk", "error", err)
		}
		err = fmt.Errorf("it cannot write: %w", err)
	} else if s.cannotWrite != nil {
		s.refused, s.refusing = "", nil // That was why.
	}
	s.isWriting, s.cannotWrite = false, err
}

// noteCheck notes how the check of a share ended. One bank's refusals may be that bank's own doing.
func (h *Holder) noteCheck(bank round.Bank, err error) {
	s := &h.health
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		s.refused, s.refusing = "", nil
	case refusal.Is(err, refusal.RejectedUpdate, refusal.Forbidden, refusal.Expired):
	case s.refused == "":
		s.refused = bank
		h.Log.Warn("could not take a share", "bank", bank, "error", err)
	case s.refused != bank:
		s.refusing = refusal.New(refusal.Stale, "it has refused the last banks' shares: %s", refusal.From(err).Message)
	}
}
