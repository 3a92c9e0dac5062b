package witness

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// poll returns some nodes' answers, and nil for each that gave none in time. A lost site would hold up every close,
// so a question about one gives those that were silent already only twice as long as the slowest of the others.
func (w *Service) poll(ctx context.Context, nodes []round.Node, question *api.Inquiry) []*api.Testimony {
	began, arrivals := time.Now(), make(chan peers.Answer[*api.Testimony], len(nodes))
	go func() {
		defer close(arrivals)
		ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
		defer cancel()
		for answer := range peers.All(ctx, nodes, func(ctx context.Context, node round.Node) (*api.Testimony, error) {
			return w.Peers.Testimony(ctx, node, question)
		}) {
			arrivals <- answer
		}
	}()
	answers := make([]*api.Testimony, len(nodes))
	mayEndEarly := question.About.Round != 0 && !question.WantsClearance && w.Witnesses() == round.MostWitnesses
	var enough, lookAgain <-chan time.Time
	for slowest := time.Duration(0); ; {
		select {
		case <-enough:
			return answers
		case <-lookAgain:
		case answer, isMore := <-arrivals:
			if !isMore {
				return answers
			}
			if answer.Err == nil {
				answers[answer.Index] = answer.Value
			}
			slowest = time.Since(began)
		}
		switch {
		case !mayEndEarly || enough != nil:
		case w.lacksOnlyTheSilent(nodes, answers):
			enough = time.After(2*slowest - time.Since(began))
		default: // A node may yet run out of time for an earlier question.
			lookAgain = time.After(timing.QuickRetry)
		}
	}
}

func (w *Service) lacksOnlyTheSilent(nodes []round.Node, answers []*api.Testimony) bool {
	roll, in := decide.Roll{}, &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	for i, node := range nodes {
		isAnswering, isKnown := in.answering[node.Name] // The mark on the disk may be from long ago.
		if answers[i] != nil {
			roll[node.Name] = decide.Peer{HasAnswered: true, IsInDoubt: answers[i].IsInDoubt}
		} else if !roll[node.Name].HasAnswered {
			roll[node.Name] = decide.Peer{IsLost: isKnown && !isAnswering && in.known[node.Name].IsLost}
		}
	}
	return roll.MayStopWaiting()
}
