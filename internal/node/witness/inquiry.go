package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node knows only what the ledger has shown it, and a forger can show each node something else. So before
// it signs for a closed round, it asks all the others what they have witnessed. The question also tells them
// what it is about to sign, and they then confirm no receipt which that leaves out. A node that
// does not answer in time is passed over, since the rounds must go on if it is dead. But see handover.go.

const (
	acquaintancesFile = "acquaintances"
	// keptInquiries covers the round under way and each of this node's groups in it.
	keptInquiries   = 64
	maxURLBytes     = 512
	greetAgainAfter = 5 * time.Second
)

var errStillAsking = errors.New("the other nodes have yet to say what they have witnessed")

// acquaintance is a node that this one has heard from. A forger can take it off the ledger's list, but not off this.
type acquaintance struct {
	// URL is the node's own word.
	URL string `json:"url"`
	// Orders is how many there were when it was last heard, and had not been removed.
	Orders int `json:"orders"`
	// IsLeftBehind is set if a restore seems to have left it behind. It is then greeted, but no round waits for it.
	IsLeftBehind bool `json:"left_behind,omitempty"`
}

// wasFollowedBy reports whether an operator has given some kind of order since then.
func (met acquaintance) wasFollowedBy(state *rules.State, isWanted func(*policy.Order) bool) bool {
	return slices.ContainsFunc(state.Orders[min(met.Orders, len(state.Orders)):],
		func(signed *policy.SignedOrder) bool { return isWanted(signed.Peek()) })
}

func removes(name round.NodeName) func(*policy.Order) bool {
	return func(o *policy.Order) bool { return o.Remove == name }
}

type inquiries struct {
	greeting sync.Once
	greeted  *Inquiry

	mu           sync.Mutex
	known, saved map[round.NodeName]acquaintance
	// heard has what each node has committed to. After a restart the node asks again.
	heard  map[round.NodeName]api.Commitment
	recent []*Inquiry
	// missed has the nodes that are to be greeted again: they have not answered, or may have other orders.
	missed    map[round.NodeName]bool
	hasMissed clock.Signal
}

// Inquiry is one question to all the nodes. Its findings may be read once it is done.
type Inquiry struct {
	about api.Lists
	done  chan struct{}
	// against says what each node holds against the lists.
	against map[round.NodeName]string
	// orders is the end of the chain that was named. lacksOrder is set if some node has more, or others.
	orders     round.Position
	lacksOrder atomic.Bool
	// onlyChainsDiffer is set if nothing is held against the lists but that some nodes have other orders.
	onlyChainsDiffer atomic.Bool
	// isMoot is set if the round has published or been given up meanwhile.
	isMoot bool
}

// Await returns once the nodes have been asked. It reports whether the round has ended meanwhile.
func (q *Inquiry) Await() (isMoot bool) {
	<-q.done
	return q.isMoot
}

func (w *Service) recallAcquaintances() {
	known := map[round.NodeName]acquaintance{}
	if err := w.Blobs.ReadNote(acquaintancesFile, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.Log.Warn("cannot recall which nodes this one knows, so taking the ledger's word", "error", err)
	}
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.Copy(in.known, known)
	in.saved = known
	for name, met := range known {
		if met.IsLeftBehind {
			in.missed[name] = true
			in.hasMissed.Raise()
		}
	}
}

// saveAcquaintances is called only by the loop in report.go.
func (w *Service) saveAcquaintances() error {
	in := &w.inquiries
	in.mu.Lock()
	known, isSaved := maps.Clone(in.known), maps.Equal(in.known, in.saved)
	in.mu.Unlock()
	if isSaved {
		return nil
	}
	if err := w.Blobs.WriteNote(acquaintancesFile, known); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.saved = known
	return nil
}

func (w *Service) isRevoked(name round.NodeName) bool {
	return w.View.FirstState().Revoked.Has(round.RevocationOfNode(name))
}

// toAsk returns the other nodes, each at the ledger's address and at the one that it gave itself.
// Only an operator's order makes this node forget one.
func (w *Service) toAsk() []round.Node { return w.others(false) }

func (w *Service) others(evenLeftBehind bool) []round.Node {
	state, in := w.View.FirstState(), &w.inquiries
	nodes := slices.Clone(state.Nodes[:min(len(state.Nodes), api.MaxNodes)])
	listed := map[round.NodeName]string{}
	for _, node := range nodes {
		listed[node.Name] = node.PeerURL
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(in.known)) {
		met := in.known[name]
		url, isListed := listed[name]
		if !isListed && met.wasFollowedBy(state, removes(name)) {
			delete(in.known, name)
		} else if (!isListed || url != met.URL) && (isListed || evenLeftBehind || !met.IsLeftBehind) {
			nodes = append(nodes, round.Node{Name: name, PeerURL: met.URL})
		}
	}
	return slices.DeleteFunc(nodes, func(n round.Node) bool { return n.Name == w.self || w.isRevoked(n.Name) })
}

// ownWord is what this node says of itself, in a question and in an answer.
func (w *Service) ownWord() api.Word {
	seen := w.vouching.seen.Load()
	w.memory.mu.Lock()
	defer w.memory.mu.Unlock()
	lists := maps.Clone(w.memory.Rounds[seen.Round].Lists)
	return api.Word{URL: w.View.Self.PeerURL, Commitment: api.Commitment{
		Lists: api.Lists{Round: seen.Round, Groups: len(lists), Hashes: lists}, Statement: seen.Statement,
	}}
}

// forgetRevokedKeys drops what was said with a key that has been revoked. Its node may go on with a new one.
func (w *Service) forgetRevokedKeys() {
	revoked, in := w.View.FirstState().Revoked, &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.heard, func(_ round.NodeName, said api.Commitment) bool { return revoked.Bars(said.By) })
}

func (w *Service) hear(from round.NodeName, word api.Word) {
	state, in := w.View.FirstState(), &w.inquiries
	if state.Revoked.Bars(word.Commitment.By) {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	// Two messages may overtake each other.
	if last := in.heard[from]; word.Commitment.Round >= last.Round || state.Revoked.Bars(last.By) {
		in.heard[from] = word.Commitment
	}
	before, isKnown := in.known[from]
	met := acquaintance{URL: word.URL, Orders: before.Orders}
	if _, isListed := state.Node(from); isListed || !before.wasFollowedBy(state, removes(from)) {
		met.Orders = len(state.Orders)
	}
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
	state, _ := w.View.State()
	// Witness notes a receipt and then looks at what was heard. With the other order here, one sees the other.
	w.hear(from, q.Word)
	if len(q.Handover) > 0 {
		return w.takeHandover(from, q)
	}
	if !state.Extends(q.Orders) {
		w.greetAgain(from)
	}
	w.memory.mu.Lock()
	receipts := maps.Clone(w.memory.Rounds[q.About.Round].Receipts)
	isOver := q.About.Round <= w.memory.Over
	w.memory.mu.Unlock()
	// What the asker is known to have, or does not ask about, is left out. That is usually all.
	listed := map[int]map[round.Bank]round.Hash{}
	maps.DeleteFunc(receipts, func(bank round.Bank, digest round.Hash) bool {
		member, isMember := state.Members[bank]
		if !isMember || q.About.Groups < 1 {
			return false
		}
		id := round.GroupID{Round: q.About.Round, Group: member.Index % q.About.Groups}
		theirs, isAsked := q.About.Hashes[id.Group]
		if _, isRead := listed[id.Group]; isAsked && !isRead {
			listed[id.Group] = nil
			if own, _ := listOf(state, id); own == theirs {
				listed[id.Group] = digestsOf(state, id)
			}
		}
		return !isAsked || listed[id.Group][bank] == digest
	})
	word := w.ownWord()
	state, _ = w.View.State() // which is at least as new as any that made the node forget
	_, isGivenUp := state.Gaps.Of(q.About.Round)
	isOver = isOver || isGivenUp || q.About.Round < word.Commitment.Round
	_, isOutOfTouch := w.View.OutOfTouch()
	return &api.Testimony{
		Word: word, Receipts: receipts, IsOver: isOver, NextOrder: w.Orders.After(q.Orders), IsOutOfTouch: isOutOfTouch,
		Chain: state.PositionAt(min(q.Orders.Count, uint64(len(state.Orders)))), ResumedAt: state.ResumedAt,
	}, nil
}

func (w *Service) greetAgain(name round.NodeName) {
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	in.missed[name] = true
	in.hasMissed.Raise()
}

func digestsOf(state *rules.State, id round.GroupID) map[round.Bank]round.Hash {
	entries, _ := state.GroupEntries(id)
	digests := make(map[round.Bank]round.Hash, len(entries))
	for _, e := range entries {
		digests[e.Bank] = e.Digest
	}
	return digests
}

// listsOf returns the lists of some groups of a closed round, or of all if none is named.
func listsOf(state *rules.State, r *round.Round, only ...int) api.Lists {
	lists := api.Lists{Round: r.Number, Groups: len(r.Groups), Hashes: map[int]round.Hash{}}
	for group := range r.Groups {
		if len(only) == 0 || slices.Contains(only, group) {
			lists.Hashes[group], _ = listOf(state, round.GroupID{Round: r.Number, Group: group})
		}
	}
	return lists
}

// greet makes this node known to the others, and hears what they have committed to while it was away.
func (w *Service) greet(ctx context.Context) *Inquiry {
	in := &w.inquiries
	in.greeting.Do(func() {
		in.greeted = &Inquiry{done: make(chan struct{}), orders: w.Orders.End()}
		go w.conduct(ctx, nil, in.greeted)
	})
	return in.greeted
}

// inquire asks all the nodes about some lists that a state has, unless this node has done so.
func (w *Service) inquire(ctx context.Context, state *rules.State, about api.Lists) *Inquiry {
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
	q := &Inquiry{
		about: about, done: make(chan struct{}), against: map[round.NodeName]string{}, orders: state.Position(),
	}
	in.recent = append(in.recent[max(len(in.recent)+1-keptInquiries, 0):], q)
	go w.conduct(ctx, state, q)
	return q
}

// survey asks some nodes, also for an order that follows end, and notes those that do not answer.
func (w *Service) survey(
	ctx context.Context, nodes []round.Node, about api.Lists, end round.Position,
) []*api.Testimony {
	state, question := w.View.FirstState(), &api.Inquiry{Word: w.ownWord(), About: about, Orders: end}
	answers := peers.Survey(ctx, nodes, timing.ProbeTimeout,
		func(ctx context.Context, node round.Node) (*api.Testimony, error) {
			return w.Peers.Testimony(ctx, node, question)
		})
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
		in.mu.Lock()
		defer in.mu.Unlock()
		maps.Copy(in.missed, missed)
		in.hasMissed.Raise()
		// A restore may leave nodes behind, with no order that names them. But a forger can leave out one that lives.
		for name, met := range in.known {
			_, isListed := state.Node(name)
			if missed[name] && !isListed && met.wasFollowedBy(state, func(o *policy.Order) bool { return o.Resume }) {
				met.IsLeftBehind = true
				in.known[name] = met
			}
		}
	}
	return answers
}

// keepInTouch greets all the nodes, and then those that have missed a question, until they answer.
// One that was only cut off would otherwise not hear what this node has signed meanwhile, nor show its orders.
// Now and then it greets them all again, since an order may have been given and deleted while it had no ledger.
func (w *Service) keepInTouch(ctx context.Context) {
	in, allDue := &w.inquiries, time.Now().Add(timing.Idle)
	for w.catchUpOnOrders(ctx); ctx.Err() == nil; {
		clock.Await(ctx, nil, in.hasMissed, time.Until(allDue))
		if !clock.Sleep(ctx, greetAgainAfter) {
			return
		}
		in.mu.Lock()
		missed := maps.Clone(in.missed)
		clear(in.missed)
		in.mu.Unlock()
		if time.Until(allDue) <= 0 {
			allDue = time.Now().Add(timing.Idle)
			for _, node := range w.toAsk() {
				missed[node.Name] = true
			}
		}
		nodes := slices.DeleteFunc(w.others(true), func(node round.Node) bool { return !missed[node.Name] })
		end := w.Orders.End()
		answers := w.survey(ctx, nodes, api.Lists{}, end)
		if slices.ContainsFunc(answers, func(a *api.Testimony) bool { return w.Orders.ShowsNext(end, a) || w.Orders.Differs(a) }) {
			w.Orders.Hear(end, nodes, answers)
			w.catchUpOnOrders(ctx)
		}
		w.forgetDifferentChains()
	}
}

// forgetDifferentChains has a question put again that failed only on other orders. Their node may have been stopped
// or have given way since, and the closed round would wait for ever.
func (w *Service) forgetDifferentChains() {
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	before := len(in.recent)
	in.recent = slices.DeleteFunc(in.recent, func(q *Inquiry) bool { return q.onlyChainsDiffer.Load() })
	if len(in.recent) < before {
		w.Blobs.Stored.Raise() // which wakes the loop that vouches
	}
}

// conduct takes at most timing.ProbeTimeout, unless some node has done with the round.
func (w *Service) conduct(ctx context.Context, state *rules.State, q *Inquiry) {
	defer w.Blobs.Stored.Raise() // which wakes the loop that vouches
	defer close(q.done)
	nodes, n := w.toAsk(), q.about.Round
	answers := w.survey(ctx, nodes, q.about, q.orders)
	if state == nil && ctx.Err() == nil {
		w.Orders.Hear(q.orders, nodes, answers)
	}
	listed, isPassed := map[round.Bank]round.Hash{}, false
	for group := range q.about.Hashes {
		maps.Copy(listed, digestsOf(state, round.GroupID{Round: n, Group: group}))
	}
	handed, otherChains := w.handedOver(), map[round.NodeName]string{}
	for i, answer := range answers {
		hasMoreOrders := n != 0 && w.Orders.ShowsNext(q.orders, answer)
		if seen, isHanded := handed[nodes[i].Name]; answer == nil && isHanded && n != 0 {
			answer = testimonyFrom(seen, q.about, state.Members)
			hasMoreOrders = seen.Orders > q.orders.Count && seen.ResumedAt >= state.ResumedAt
		}
		if answer == nil || n == 0 {
			continue
		}
		if hasMoreOrders {
			q.against[nodes[i].Name] = fmt.Sprintf("has an order %d, which the ledger lacks", q.orders.Count+1)
		}
		if differs := w.Orders.Differs(answer); differs || hasMoreOrders {
			if differs {
				otherChains[nodes[i].Name] = fmt.Sprintf("has another order %d than this node", answer.Chain.Count)
			}
			q.lacksOrder.Store(true)
			w.greetAgain(nodes[i].Name)
		}
		if answer.IsOver {
			q.against[nodes[i].Name], isPassed = "has seen the round end", true
		}
		for _, bank := range slices.Backward(slices.Sorted(maps.Keys(answer.Receipts))) {
			if listed[bank] != answer.Receipts[bank] {
				q.against[nodes[i].Name] = fmt.Sprintf("has seen the receipt of %.64s, which the ledger lacks", bank)
			}
		}
	}
	q.onlyChainsDiffer.Store(len(q.against) == 0 && len(otherChains) > 0)
	maps.Copy(q.against, otherChains)
	for isPassed && ctx.Err() == nil {
		if fresh, err := w.View.Fresh(ctx); err == nil {
			q.isMoot = fresh.Current() == nil || fresh.Current().Number != n
			return
		}
		clock.Sleep(ctx, timing.Retry)
	}
	q.isMoot = ctx.Err() != nil
}

// verdict returns nil once all the nodes have been asked, and none but revoked ones hold anything against the lists.
func (w *Service) verdict(q *Inquiry) error {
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
	for _, name := range slices.Sorted(maps.Keys(q.against)) {
		if !w.isRevoked(name) {
			return fmt.Errorf("round %d: %s says that it %s", q.about.Round, name, q.against[name])
		}
	}
	return nil
}

// dissenter returns the first node that has not been revoked, and whose commitment is against something.
func (w *Service) dissenter(isAgainst func(api.Commitment) bool) (round.NodeName, bool) {
	w.forgetRevokedKeys()
	in := &w.inquiries
	in.mu.Lock()
	heard := maps.Clone(in.heard)
	in.mu.Unlock()
	for name, seen := range w.handedOver() {
		if seen.Commitment.Round > heard[name].Round {
			heard[name] = seen.Commitment
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		if !w.isRevoked(name) && isAgainst(heard[name]) {
			return name, true
		}
	}
	return "", false
}

// checkWithOthers returns nil once this node may vouch for the round that it has committed to.
func (w *Service) checkWithOthers(ctx context.Context, state *rules.State) error {
	v := &w.vouching
	if len(v.checked.ShardsOf(w.self)) == 0 {
		return errStillAsking // it has nothing to sign, so it troubles nobody
	}
	w.greet(ctx)
	if err := w.verdict(w.inquire(ctx, state, v.lists)); err != nil {
		return err
	}
	if !v.hasAllOrders {
		return errStillAsking
	}
	if name, found := w.dissenter(func(theirs api.Commitment) bool {
		return theirs.Round == v.wanted.Round && theirs.Statement != v.wanted.Statement
	}); found {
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
	id := state.GroupOf(r, e.Bank)
	listWithIt := sync.OnceValue(func() (list round.Hash) {
		if entries, _ := state.GroupEntries(id); slices.Contains(entries, e) {
			list, _ = listOf(state, id)
		}
		return list
	})
	name, found := w.dissenter(func(theirs api.Commitment) bool {
		return theirs.Round > r.Number || theirs.Round == r.Number &&
			(listWithIt() == round.Hash{} || theirs.Hashes[id.Group] != listWithIt())
	})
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
