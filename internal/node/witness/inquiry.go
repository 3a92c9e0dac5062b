package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node knows only what the ledger has shown it, and a forger can show each node something else. So before
// it signs for a closed round, it asks all the others what they have witnessed. The question also tells them
// what it is about to sign, and they then confirm no receipt which that leaves out. A node that
// does not answer in time is passed over, since the rounds must go on if it is dead. But see handover.go.
// Package decide has the rules, and says how many must answer. In a large cluster, see clearance.go.

// keptInquiries bounds the questions whose findings are remembered.
const keptInquiries = 64

var errStillAsking = errors.New("the other nodes have yet to say what they have witnessed")

type inquiries struct {
	greeting sync.Once
	greeted  *Inquiry

	mu           sync.Mutex
	known, saved map[round.NodeName]acquaintance
	// answering says of each node whether it has spoken since it last missed a question, if it has done either.
	answering map[round.NodeName]bool
	// words counts all that has been heard, and lastWord has that count from when each node last spoke.
	words    atomic.Uint64
	lastWord map[round.NodeName]uint64
	told     map[round.NodeName]toldOrder // see orders.go
	starts   map[round.NodeName]lastStarts
	heard    decide.Heard
	// spread is the node that this one has last said that it has lost.
	spread      round.NodeName
	losses      map[round.NodeName]saidLoss // see losses.go
	hasHeard    clock.Signal
	savingHeard chan struct{} // is full while that note is being written
	recent      []*Inquiry
	// missed has the nodes that are to be greeted again: they have not answered, or may have other orders.
	missed    map[round.NodeName]bool
	hasMissed clock.Signal
	rollDue   clock.Signal
	// spreadsRoll has the next roll ask the others to call theirs.
	spreadsRoll atomic.Bool
}

// Inquiry is one question to all the nodes. Its findings may be read once it is done.
type Inquiry struct {
	about     api.Lists
	statement round.Hash
	done      chan struct{}
	findings  *decide.Findings
	// answered has the nodes that have, and settled what each has said of those that left.
	answered decide.Roll
	settled  map[round.NodeName][]round.NodeName
	// orders is the end of the chain that was named. lacksOrder is set if some node has more, or others.
	orders     round.Position
	lacksOrder atomic.Bool
	// mayPass is set once the findings are complete, if some are of the passing kind.
	mayPass atomic.Bool
	// isMoot is set if the round has published or been given up meanwhile.
	isMoot bool
}

// ownWord is what this node says of itself, in a question and in an answer.
func (w *Service) ownWord() api.Word {
	seen, loss := w.vouching.seen.Load(), w.ownLoss()
	w.memory.mu.Lock()
	defer w.memory.mu.Unlock()
	lists := maps.Clone(w.memory.Rounds[seen.Round].Lists)
	return api.Word{
		URL: w.View.Self.PeerURL, StartedAt: w.startedAt, Lost: loss.of, WordsHeard: loss.wordsHeard,
		Commitment: api.Commitment{
			Lists: api.Lists{Round: seen.Round, Groups: len(lists), Hashes: lists}, Statement: seen.Statement,
		},
	}
}

func (w *Service) hear(from round.NodeName, word api.Word) {
	state, in := w.View.FirstState(), &w.inquiries
	if state.Revoked.Bars(word.Commitment.By) {
		return
	}
	defer w.spreadLoss()
	in.mu.Lock()
	defer in.mu.Unlock()
	if state.Revoked.Bars(in.heard[from].By) {
		delete(in.heard, from)
	}
	if word.Commitment.Round > in.heard[from].Round {
		in.hasHeard.Raise()
	}
	in.heard.Add(from, word.Commitment)
	in.losses[from] = in.losses[from].after(word)
	in.starts[from] = in.starts[from].after(api.StartOf(from, word.StartedAt))
	if !in.answering[from] {
		w.depositions.due.Raise()
	}
	in.answering[from], in.lastWord[from] = true, in.words.Add(1)
	before, isKnown := in.known[from]
	met := acquaintance{URL: word.URL, Orders: len(state.Orders), By: word.Commitment.By}
	// Its removal may be under way because it was lost, so that mark stays for the moment until its deposition.
	// A node that this one has never heard of would have been passed over in the same way.
	wasAway := before.IsLost || !isKnown && !slices.Contains(w.Orders.KitNames(), from)
	met.IsLost = wasAway && (*w.depositions.saved.Load())[from].DrainOrder < state.DrainOrder(from)
	if len(met.URL) <= maxURLBytes && (!isKnown || met != before) {
		in.known[from] = met
		w.Blobs.Stored.Raise() // so that it is noted on the disk
	}
}

// Testify answers another node's question. It needs no ledger, so a forger cannot keep this node from answering.
func (w *Service) Testify(from round.NodeName, q *api.Inquiry) (*api.Testimony, error) {
	if !w.hasRecalled() {
		return nil, refusal.New(refusal.Unavailable, "%s is starting; try again", w.self)
	}
	// Witness notes a receipt and then looks at what was heard. With the other order here, one sees the other.
	w.hear(from, q.Word)
	if q.WantsRoll {
		w.CallRoll()
	}
	if len(q.Handover) > 0 {
		return w.takeHandover(from, q)
	}
	if q.Vouched != nil {
		w.takeForwarded(from, q.Vouched)
		return &api.Testimony{Word: w.ownWord()}, nil
	}
	if q.WantsClearance {
		clearance := w.awaitClearance(q.About.Round)
		return &api.Testimony{Word: w.ownWord(), Clearance: clearance}, nil
	}
	if w.IsLeaving() {
		_ = w.saveHeard(false) // There may be no later chance.
	}
	seen, word := w.memory.of(q.About.Round), w.ownWord()
	state, _ := w.View.State() // which is at least as new as any that made the node forget
	w.noteTheirOrders(state, from, q)
	settled, heard := w.settled(), w.heard() // in that order, so that the answer has all that settled them
	// Those that vouched for a later round object by themselves, so a node that has left speaks only of this one.
	maps.DeleteFunc(heard, func(name round.NodeName, said api.Commitment) bool {
		return said.Round > q.About.Round && w.isRevoked(name)
	})
	t := decide.Answer(seen, heard, word.Commitment.Round, state, q)
	t.Word, t.IsInDoubt, t.Settled = word, w.isInDoubt(), settled
	t.Hearsay = w.hearsay(state, q.About) // This is read last, since the doubt may end meanwhile.
	t.NextOrder, t.ResumedAt = w.Orders.After(q.Orders), state.ResumedAt
	t.Chain = state.PositionAt(min(q.Orders.Count, uint64(len(state.Orders))))
	t.SinceRestore = w.View.Ledger.SinceRestore.Load()
	_, t.IsOutOfTouch = w.View.OutOfTouch()
	t.HasPublished = q.GivenUp != 0 && w.hearGivenUp(from, q.Commitment.By, q.GivenUp)
	if slices.Contains(q.Draining, w.self) {
		w.depositions.toldOfDrain.Store(&toldOfDrain{q.Orders, time.Now()})
	}
	if q.WantsHandover {
		t.Handover = w.handoverFor(from)
	}
	return t, nil
}

// inquire asks all the nodes about some lists that a state has, unless this node has done so.
func (w *Service) inquire(ctx context.Context, state *rules.State, about api.Lists, statement round.Hash) *Inquiry {
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, q := range in.recent {
		isOutdated := q.lacksOrder.Load() && q.orders.Count < uint64(len(state.Orders))
		if q.about.Round == about.Round && q.about.Groups == about.Groups && maps.Equal(q.about.Hashes, about.Hashes) &&
			!isOutdated {
			return q
		}
	}
	q := &Inquiry{about: about, statement: statement, done: make(chan struct{}), orders: state.Position()}
	in.recent = append(in.recent[max(len(in.recent)+1-keptInquiries, 0):], q)
	go w.conduct(ctx, state, q)
	return q
}

// survey asks some nodes, also for an order that follows end, and notes those that do not answer.
func (w *Service) survey(
	ctx context.Context, nodes []round.Node, about api.Lists, end round.Position,
) []*api.Testimony {
	return w.ask(ctx, nodes, &api.Inquiry{Word: w.ownWord(), About: about, Orders: end})
}

func (w *Service) ask(ctx context.Context, nodes []round.Node, question *api.Inquiry) []*api.Testimony {
	state, wordsBefore := w.View.FirstState(), w.inquiries.words.Load()
	answers := w.poll(ctx, nodes, question)
	missed := map[round.NodeName]bool{}
	for _, node := range nodes {
		missed[node.Name] = true
	}
	for i, answer := range answers {
		if answer != nil && state.Revoked.Bars(answer.Commitment.By) {
			answers[i] = nil // a thief still answers at the address that it gave
		} else if answer != nil {
			w.hear(nodes[i].Name, answer.Word)
			delete(missed, nodes[i].Name)
		}
	}
	if in := &w.inquiries; len(missed) > 0 {
		if ctx.Err() == nil {
			w.noteLoss(nodes, answers, wordsBefore)
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		maps.Copy(in.missed, missed)
		for name := range missed {
			if _, isMet := in.known[name]; isMet || in.answering[name] { // A forger can list ever new names.
				in.answering[name] = false
			}
		}
		in.hasMissed.Raise()
		// A restore may leave nodes behind, with no order that names them. But a forger can leave out one that lives.
		for name, met := range in.known {
			_, isListed := state.Node(name)
			if missed[name] && !isListed && met.Orders < lastResume(state) {
				met.IsLeftBehind = true
				in.known[name] = met
			}
		}
	}
	return answers
}

// forgetPassingFindings has a question put again that failed only on other orders, or on hearsay. Its node may have
// been stopped or revoked or have given way since, and the closed round would wait for ever.
func (w *Service) forgetPassingFindings() {
	in, revoked := &w.inquiries, w.View.FirstState().Revoked
	in.mu.Lock()
	defer in.mu.Unlock()
	before := len(in.recent)
	in.recent = slices.DeleteFunc(in.recent, func(q *Inquiry) bool {
		return q.mayPass.Load() && !q.findings.Lasts(revoked)
	})
	if len(in.recent) < before {
		w.Blobs.Stored.Raise() // which wakes the loop that vouches
	}
}

// conduct takes at most timing.ProbeTimeout, unless too few nodes answer, or one has done with the round.
func (w *Service) conduct(ctx context.Context, state *rules.State, q *Inquiry) {
	defer w.Blobs.Stored.Raise() // which wakes the loop that vouches
	defer close(q.done)
	q.findings = decide.NewFindings(state, q.about)
	hasEnded := func(now *rules.State) bool { return now.Current() == nil || now.Current().Number != q.about.Round }
	if gatherers := w.gatherersOf(state.Rounds[q.about.Round]); gatherers != nil {
		if w.isClearedByGatherers(ctx, gatherers, q) && w.holdsNothingAgainst(state, q) {
			return
		}
		if now, _ := w.View.State(); hasEnded(now) {
			q.isMoot = true
			return
		}
	}
	for asked := 1; ; asked++ {
		nodes := w.toAsk()
		answers := w.survey(ctx, nodes, q.about, q.orders)
		if roll := w.roll(nodes, answers); roll.MaySign() {
			maps.DeleteFunc(roll, func(_ round.NodeName, p decide.Peer) bool { return !p.HasAnswered })
			q.answered, q.settled = roll, map[round.NodeName][]round.NodeName{}
			w.weigh(state, q, nodes, answers)
			break
		}
		if asked == 1 && ctx.Err() == nil {
			w.Log.Warn("signing nothing until two other nodes say what they have witnessed", "round", q.about.Round)
		}
		if now, _ := w.View.State(); hasEnded(now) || !clock.Sleep(ctx, timing.Retry) {
			q.isMoot = true
			return
		}
	}
	for q.findings.MayBeOver && ctx.Err() == nil {
		if fresh, err := w.View.Fresh(ctx); err == nil {
			q.isMoot = hasEnded(fresh)
			return
		}
		clock.Sleep(ctx, timing.Retry)
	}
	q.isMoot = ctx.Err() != nil
}

// weigh fills in the findings. For a silent node it goes by what that has handed over.
func (w *Service) weigh(state *rules.State, q *Inquiry, nodes []round.Node, answers []*api.Testimony) {
	f, handed := q.findings, w.handedOver()
	for i, answer := range answers {
		name := nodes[i].Name
		hasMore, differs := w.Orders.ShowsNext(q.orders, answer), w.Orders.Differs(answer)
		if seen, isHanded := handed[name]; answer == nil && isHanded {
			answer = decide.AnswerFrom(seen, q.about, state.Members)
			hasMore, differs = w.compareOrders(seen, state)
			answer.Chain = seen.Chain
		}
		if answer == nil {
			continue
		}
		if hasMore {
			f.Lasting[name] = fmt.Sprintf("has an order %d, which the ledger lacks", q.orders.Count+1)
		}
		f.Add(name, answer)
		if peer := q.answered[name]; peer.HasAnswered && !peer.IsInDoubt {
			q.settled[name] = append(q.settled[name], answer.Settled...)
		}
		if differs {
			f.Passing[name] = fmt.Sprintf("has another order %d than this node", answer.Chain.Count)
		}
		if hasMore || differs {
			q.lacksOrder.Store(true)
		}
		if hasMore || f.Passing[name] != "" {
			w.greetAgain(name)
		}
	}
	f.Add(w.self, &api.Testimony{Hearsay: w.hearsay(state, q.about)})
	q.mayPass.Store(len(f.Passing) > 0)
}

// verdict returns nil once the nodes have been asked, and none but revoked ones hold anything against the lists.
func (w *Service) verdict(state *rules.State, q *Inquiry) error {
	select {
	case <-q.done:
	default:
		return errStillAsking
	}
	if w.IsLeaving() {
		return errLeaving
	}
	if q.isMoot {
		return errStillAsking // the view will soon show that there is nothing to sign
	}
	departed := w.checkDepartures(state, q)
	if departed != nil && departed != errAwaitsWitnesses {
		return departed
	}
	if err := q.findings.Check(w.View.FirstState().Revoked); err != nil {
		return fmt.Errorf("round %d: %w", q.about.Round, err)
	}
	return departed
}

// checkWithOthers returns nil once this node may vouch for the round that it has committed to.
func (w *Service) checkWithOthers(ctx context.Context, state *rules.State) error {
	v := &w.vouching
	if len(v.checked.ShardsOf(w.self)) == 0 {
		return errStillAsking // it has nothing to sign, so it troubles nobody
	}
	w.greet(ctx)
	if err := w.verdict(state, w.inquire(ctx, state, v.lists, v.wanted.Statement)); err != nil {
		return err
	}
	if !v.hasAllOrders {
		return errStillAsking
	}
	if name, found := w.heard().AgainstStatement(v.wanted.Round, v.wanted.Statement); found {
		return fmt.Errorf("round %d: %s says that it has seen it close in another way", v.wanted.Round, name)
	}
	return nil
}

// checkNotLeftOut refuses a receipt if another node may have signed for its round without it.
func (w *Service) checkNotLeftOut(ctx context.Context, state *rules.State, r *round.Round, e record.Entry) error {
	select {
	case <-w.greet(context.WithoutCancel(ctx)).done:
	case <-ctx.Done():
		return refusal.New(refusal.Unavailable, "%s is starting; try another node", w.self)
	}
	if w.IsLeaving() {
		return refusal.New(refusal.Unavailable, "%s is stopping; try another node", w.self)
	}
	if w.hasStoppedWitnessing() {
		return refusal.New(refusal.Unavailable, "%s is draining; try another node", w.self)
	}
	name, found := w.heard().AgainstReceipt(state, r, e)
	if !found {
		return nil
	}
	if r.IsPublished() {
		if m, err := w.Blobs.Manifest(ctx, state, r.Number); err == nil && slices.Contains(m.Banks, e) {
			return nil
		}
	}
	return refusal.New(refusal.Unavailable,
		"%s has heard from %s that round %d has closed, and not that the receipt is in it; try another node",
		w.self, name, r.Number)
}
