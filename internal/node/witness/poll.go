package witness

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// poll returns some nodes' answers, and nil for each that gave none in time. A lost site would hold up every close,
// so a question about one gives those that were silent already only twice as long as the slowest of the others.
// If soFar is not nil, it is shown the answers after each has come.
func (w *Service) poll(
	ctx context.Context, nodes []round.Node, question *api.Inquiry, soFar func([]*api.Testimony),
) []*api.Testimony {
	began, arrivals := time.Now(), make(chan peers.Answer[*api.Testimony], len(nodes))
	go func() {
		defer close(arrivals)
		// This time is part of the fault model, so it must not follow the network: a node that takes longer is passed over.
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
	var enough <-chan time.Time
	for {
		select {
		case <-enough:
			return answers
		case answer, isMore := <-arrivals:
			if !isMore {
				return answers
			}
			// A thief still answers at the address that it gave.
			if answer.Err == nil && !w.View.FirstState().Revoked.Bars(answer.Value.Commitment.By) {
				answers[answer.Index] = answer.Value
				if soFar != nil {
					soFar(answers)
				}
			}
			if mayEndEarly && enough == nil && w.lacksOnlyTheSilent(nodes, answers) {
				enough = time.After(time.Since(began))
			}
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

// canvass asks about a closed round, and returns as soon as the last node can add nothing (journal/all-but-one.md).
// The question goes on, so that node still hears of the close, and is noted as lost only after its whole time.
func (w *Service) canvass(ctx context.Context, nodes []round.Node, q *Inquiry) []*api.Testimony {
	question := &api.Inquiry{Word: w.ownWord(), About: q.about, Orders: q.orders}
	first := make(chan []*api.Testimony, 1)
	offer := func(answers []*api.Testimony) {
		select {
		case first <- answers:
		default:
		}
	}
	offerIfEnough := func(soFar []*api.Testimony) {
		if w.maySkipLast(nodes, soFar) {
			w.hearAll(nodes, soFar)
			offer(slices.Clone(soFar))
		}
	}
	go func() { offer(w.askShowing(ctx, nodes, question, offerIfEnough)) }()
	return <-first
}

// maySkipLast reports whether one node has yet to answer, and the others know of every receipt that it knows of.
func (w *Service) maySkipLast(nodes []round.Node, answers []*api.Testimony) bool {
	roll := w.roll(nodes, answers)
	isStranger := func(node round.Node) bool { _, counts := roll[node.Name]; return !counts } // It too may be a witness.
	last := roll.Skippable()
	if last == "" || slices.ContainsFunc(nodes, isStranger) || len(w.turnover().left) > 0 {
		return false
	}
	state, _ := w.View.State()
	mayLackItsWord := func(a *api.Testimony) bool {
		return a != nil && (a.ResumedAt != state.ResumedAt || !slices.Contains(a.Collected, last))
	}
	return slices.Contains(w.depositions.collected(state), last) && !slices.ContainsFunc(answers, mayLackItsWord)
}
