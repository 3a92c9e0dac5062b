package witness

import (
	"context"
	"maps"

	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node that has heard another's commitment is bound by it, even if that one is then down for good. So it notes those
// that do not follow from its own. In an honest cluster there are none, unless it has fallen behind.

const heardFile = "heard"

// signedWord is a commitment with the certificate that it came under, which its own JSON leaves out.
type signedWord struct {
	api.Commitment
	By identity.Identity `json:"by"`
}

func (w *Service) recallHeard() {
	words, _ := w.notes.heard.Read()
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	for name, word := range words {
		word.Commitment.By = word.By
		in.heard[name] = word.Commitment
	}
}

// heard returns what the nodes that count have said or handed over. One that has left in this round counts
// if it was drained, or until the rest have been heard: one of those may have signed on its word.
func (w *Service) heard() decide.Heard {
	revoked, t, in := w.View.FirstState().Revoked, w.turnover(), &w.inquiries
	isUnsettled := w.isUnsettled(t.excusingNone())
	isVoid := func(name round.NodeName, said api.Commitment) bool {
		if gone, hasLeft := t.left[name]; hasLeft {
			return !gone.IsDrained && !isUnsettled
		}
		return revoked.Bars(said.By) || revoked.Has(round.RevocationOfNode(name))
	}
	in.mu.Lock()
	maps.DeleteFunc(in.heard, isVoid)
	heard := maps.Clone(in.heard)
	in.mu.Unlock()
	for _, handed := range []map[round.NodeName]api.Seen{w.handedOver(), w.relearnt()} {
		for name, seen := range handed {
			if seen.Commitment.Round > heard[name].Round {
				heard[name] = seen.Commitment
			}
		}
	}
	return heard
}

// keepHeard waits a little before it writes, since the node's own view usually shows the same close at once.
func (w *Service) keepHeard(ctx context.Context) {
	for {
		select {
		case <-w.inquiries.hasHeard:
		case <-ctx.Done():
			return
		}
		if clock.Sleep(ctx, timing.SlowRetry) && w.saveHeard(false) != nil {
			w.inquiries.hasHeard.Raise()
		}
	}
}

// saveHeard writes nothing if nothing goes beyond the node's own commitment, unless it is told to.
func (w *Service) saveHeard(evenIfNone bool) error {
	in := &w.inquiries
	in.savingHeard <- struct{}{}
	defer func() { <-in.savingHeard }()
	own, words := w.ownWord().Commitment, map[round.NodeName]signedWord{}
	in.mu.Lock()
	for name, said := range in.heard.Beyond(own) {
		words[name] = signedWord{said, said.By}
	}
	in.mu.Unlock()
	if len(words) == 0 && !evenIfNone {
		return nil
	}
	return w.notes.heard.Write(words)
}
