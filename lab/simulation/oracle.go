package simulation

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// oracle sees every transaction as it commits, every disk and every bank's
// numbers. It uses package ledger to decode records, and none of the rules.
type oracle struct {
	w *world
	// state is the ledger as it is now. changed closes when it is replaced.
	state   *rules.State
	changed chan struct{}

	rounds  map[round.Number]*history
	updates map[round.Hash]*update // by digest
	items   map[round.Hash]*item
	forged  map[round.Hash]*machine // false partial sums, and who signed each
	outages []outage
	writes  []write // only while the logs lag
}

// history is what has happened in a round, including what the ledger forgets.
type history struct {
	updates []*update // those with receipts, in order
	entries map[round.Bank]record.Entry
	struck  []record.Entry
	// groups has each group's updates, and sums the right partial sums of each of its shards, in order.
	groups   map[int][]*update
	sums     map[round.GroupShard][]*item
	openedAt time.Time // by the world's clock, which is always right
	// closed also covers abandoned, and dropped means abandoned or expired.
	closed, dropped bool
	// results has the right answer for each shard, from the close on.
	results  []map[api.Part][]byte
	manifest []byte // from publication on
	// consents has, from then on too, the hash of the signatures of each group that has banks in the round.
	consents map[int]round.Hash
}

func (h *history) abandoned() bool { return h.dropped && h.manifest == nil }

func (o *oracle) history(n round.Number) *history {
	if o.rounds[n] == nil {
		o.rounds[n] = &history{
			entries: map[round.Bank]record.Entry{}, groups: map[int][]*update{}, sums: map[round.GroupShard][]*item{},
			consents: map[int]round.Hash{}, dropped: 0 < n && n <= o.w.UsedRounds,
		}
	}
	return o.rounds[n]
}

func newOracle(w *world) *oracle {
	first := w.federation.Policy(w.genesis())
	o := &oracle{
		w: w, state: &rules.State{Policy: first}, changed: make(chan struct{}),
		rounds: map[round.Number]*history{}, updates: map[round.Hash]*update{},
		items: map[round.Hash]*item{}, forged: map[round.Hash]*machine{},
	}
	founder := ledger.New(w.store, first, "", slog.New(slog.DiscardHandler))
	if err := founder.Create(w.ctx, w.genesis()); err != nil {
		panic(err)
	}
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	w.tasks.Go(func() { _ = founder.Run(ctx) }) // the calls below report what goes wrong
	setup := []ledger.Rule{}
	if n := w.UsedRounds; n > 0 {
		restore := func(s *rules.State) (*rules.Change, error) {
			head := s.Head
			head.Newest, head.RestoredAt = n, n+1
			return &rules.Change{Head: &head}, nil
		}
		setup = append(setup, restore,
			rulestest.Order(w.federation, "restorer", policy.Instruction{Resume: true}, rules.Handover{}))
	}
	for _, rule := range setup {
		_, err := founder.Sync(ctx)
		if err == nil {
			_, err = founder.Update(ctx, rule)
		}
		if err != nil {
			panic(err)
		}
	}
	o.read()
	return o
}

// read brings the oracle's state up to date, with the records of every group.
func (o *oracle) read() bool {
	revisions, _, err := o.w.store.Since("", o.state.Revision)
	var state *rules.State
	if err == nil {
		state, err = ledger.Apply(o.state, slices.Concat(revisions...))
	}
	if err == nil && isStrike(o.state.Current(), state.Current()) {
		state, err = o.relist()
	}
	if err != nil {
		o.w.violate("the ledger cannot be read: %v", err)
		return false
	}
	close(o.changed)
	o.state, o.changed = state, make(chan struct{})
	o.noteWrite()
	return true
}

func isStrike(was, is *round.Round) bool {
	return was != nil && is != nil && len(is.Struck) > len(was.Struck)
}

// follow checks the transaction that has just committed.
func (o *oracle) follow() {
	before := o.state
	if !o.read() {
		return
	}
	if o.state.Newest < before.Newest || o.state.Latest < before.Latest {
		o.w.violate("the newest or the latest round went backwards")
	}
	o.noteCoverage(before)
	for _, node := range o.state.Nodes {
		was, _ := before.Node(node.Name)
		if was.Incarnation != node.Incarnation {
			o.w.machine(node.Name).drive.joined()
		}
		if node.Draining && !was.Draining {
			o.w.machine(node.Name).drainedAt = o.state.Revision
		}
	}
	for _, node := range before.Nodes {
		if _, known := o.state.Node(node.Name); !known {
			o.checkRemoval(o.w.machine(node.Name))
		}
	}
	for n := o.w.UsedRounds + 1; n <= o.state.Newest && o.w.ctx.Err() == nil; n++ {
		was, is := before.Rounds[n], o.state.Rounds[n]
		if isStrike(was, is) {
			o.checkStrike(is)
			o.checkMarks(n) // Later entries that need no mark are saved by it.
			continue
		}
		o.checkReceipts(before, n)
		o.checkMarks(n)
		if was != is && (was == nil || is == nil || was.Revision != is.Revision) {
			o.checkStep(before, was, is)
		}
	}
	if n := o.state.Latest; n > 0 && (o.history(n).manifest == nil || o.state.Rounds[n] == nil) {
		o.w.violate("the latest round, %d, is not a published and retained one", n)
	}
}

func (o *oracle) checkReceipts(before *rules.State, n round.Number) {
	was, is := before.ReceiptsInView(n), o.state.ReceiptsInView(n)
	r := o.state.Rounds[n]
	if len(is) < len(was) {
		if r != nil && r.Phase != round.Retired {
			o.w.violate("a receipt vanished from round %d, which is %s", n, r.Phase)
		}
		return
	}
	h := o.history(n)
	for _, receipt := range is[len(was):] {
		u := o.updates[receipt.Digest]
		switch _, twice := h.entries[receipt.Bank]; {
		case h.closed:
			o.w.violate("receipt after close: %s in round %d", receipt.Bank, n)
		case twice:
			o.w.violate("second receipt: %s in round %d", receipt.Bank, n)
		case u == nil || u.header.Round != n || u.header.Bank != receipt.Bank || u.header.Weight != receipt.Weight:
			o.w.violate("%s has a receipt in round %d for an update that it did not send", receipt.Bank, n)
		case u.lie != "":
			o.w.violate("%s has a receipt in round %d despite %s", receipt.Bank, n, u.lie)
		default:
			for shard, p := range u.pieces {
				if copies := o.promised(p.Hash, before.Rounds[n].Groups[receipt.Group][shard][:]); copies < 2 {
					o.w.violate("receipt without two durable copies: %s in round %d has %d of shard %d",
						receipt.Bank, n, copies, shard)
				}
			}
			h.updates, h.entries[receipt.Bank] = append(h.updates, u), receipt.Entry
			o.expectPartialSums(before.Rounds[n], receipt.Group, u)
			o.expectSlack(u)
			if u.sealed != nil {
				o.checkShares(u)
			}
			o.w.note("receipt", "oracle", string(receipt.Bank))
		}
	}
}

// checkStep checks a change to a round's record. Either side may be nil.
func (o *oracle) checkStep(before *rules.State, was, is *round.Round) {
	switch {
	case was == nil:
		if is.Number != before.Newest+1 || is.Phase != round.Open {
			o.w.violate("round %d appeared as %s after round %d", is.Number, is.Phase, before.Newest)
		}
		o.checkOpening(is)
	case is == nil:
		o.checkDrop(was)
	case was.IsPublished() && (!slices.Equal(was.Results, is.Results) || was.Manifest != is.Manifest):
		o.w.violate("round %d changed after it had published", is.Number)
	case was.Shards() != is.Shards():
		o.w.violate("round %d changed its number of shards", is.Number)
	case was.IsClosing != is.IsClosing && was.Phase == is.Phase:
		o.w.note("round closing", "oracle", "")
	case was.Phase == is.Phase:
		o.w.note("replacement", "oracle", "")
		o.noteReplicas(is)
	case was.Phase == round.Open && is.Phase == round.Closed:
		o.checkClose(is)
	case was.Phase == round.Closed && is.Phase == round.Published:
		o.checkPublication(before, is)
	case was.Phase == round.Published && is.Phase == round.Retired:
		o.checkCopies(is, "retired", 3)
		o.checkManifestCopies(is, "retired", 3)
		o.checkConsentCopies(is)
	default:
		o.w.violate("round %d went from %s to %s", is.Number, was.Phase, is.Phase)
	}
}

// checkOpening checks that a round keeps the cadence, and starts its clock.
func (o *oracle) checkOpening(r *round.Round) {
	last := o.history(r.Number - 1).openedAt
	gap := time.Since(last)
	if !o.w.Settings.Manual && !last.IsZero() && gap < o.w.Settings.Cadence && o.wrongClocks() < 2 {
		o.w.violate("opened early: round %d came %s after the last, with a cadence of %s",
			r.Number, gap, o.w.Settings.Cadence)
	}
	o.history(r.Number).openedAt = time.Now()
	for _, m := range o.w.machines {
		m.lowestSkew, m.clockIsWrong = m.skew, false
	}
}

// wrongClocks counts the machines that may think the newest round older than it is.
// The promise is that one of them cannot hurry a round. Two can.
func (o *oracle) wrongClocks() (wrong int) {
	for _, m := range o.w.machines {
		if m.clockIsWrong {
			wrong++
		}
	}
	return wrong
}

// outage is a time in which no node can serve a bank.
type outage struct{ from, to time.Time }

// noteOutage is told of one that begins now, or goes on.
func (o *oracle) noteOutage(length time.Duration) {
	next := outage{time.Now(), time.Now().Add(length)}
	if last := len(o.outages) - 1; last < 0 || o.outages[last].to.Before(next.from) {
		o.outages = append(o.outages, next)
	} else if next.to.After(o.outages[last].to) {
		o.outages[last].to = next.to
	}
}

// deadlineOf is promised to leave out each outage of over 15 s that begins at least a second before it.
func (o *oracle) deadlineOf(h *history) time.Duration {
	deadline := o.w.Settings.Deadline
	for _, out := range o.outages {
		began, length := out.from.Sub(h.openedAt), out.to.Sub(out.from)
		if length > 15*time.Second && 0 <= began && began < deadline-time.Second {
			deadline += length
		}
	}
	return deadline
}

func (o *oracle) checkClose(r *round.Round) {
	h := o.history(r.Number)
	age, deadline := time.Since(h.openedAt), o.deadlineOf(h)
	if age < deadline && len(h.updates) < len(o.w.Weights) && o.wrongClocks() < 2 {
		o.w.violate("closed early: round %d closed after %s of %s, with %d of %d banks",
			r.Number, age, deadline, len(h.updates), len(o.w.Weights))
	}
	h.closed = true
	if slices.ContainsFunc(h.updates, func(u *update) bool { return !u.isSaved }) {
		o.w.violate("round %d closed with a pending entry", r.Number)
	}
	if len(h.updates) < o.w.Settings.Quorum {
		o.w.violate("round %d closed with %d banks, fewer than its quorum", r.Number, len(h.updates))
		return
	}
	var total uint64
	for _, u := range h.updates {
		total += u.header.Weight
	}
	for shard := range r.Shards() {
		sum := exactSum(r.Key.Residue, r.Span(shard), h.updates)
		aggregate, err := r.Params.Shrink(sum, total)
		if err != nil {
			o.w.violate("round %d: %v", r.Number, err)
		}
		parts := map[api.Part][]byte{api.Sum: sum, api.Aggregate: aggregate}
		if r.LowBits > 0 {
			parts[api.Low], parts[api.High] = r.Params.Split(aggregate, r.LowBits)
		}
		h.results = append(h.results, parts)
		o.register(item{hash: round.HashOf(sum), kind: aResult, round: r.Number})
		o.register(item{hash: round.HashOf(aggregate), kind: aResult, round: r.Number})
	}
}

func (o *oracle) checkPublication(before *rules.State, r *round.Round) {
	h := o.history(r.Number)
	o.w.note("round published", "oracle", strconv.Itoa(int(r.Number)))
	for shard, want := range h.results {
		if shard >= len(r.Results) || r.Results[shard] == (round.Result{}) {
			o.w.violate("published with a shard missing: round %d, shard %d", r.Number, shard)
			return
		}
		got := r.Results[shard]
		if got.Sum != round.HashOf(want[api.Sum]) || got.Aggregate != round.HashOf(want[api.Aggregate]) {
			o.w.violate("published a wrong sum: round %d, shard %d", r.Number, shard)
		} else if r.LowBits > 0 && (got.Low != round.HashOf(want[api.Low]) || got.High != round.HashOf(want[api.High])) {
			o.w.violate("published the hashes of other low or high bits: round %d, shard %d", r.Number, shard)
		}
	}
	o.checkCopies(r, "published", 2)
	signed := o.state.ManifestOf(r)
	m := &record.Manifest{
		Federation: o.state.Genesis, Orders: signed.Orders,
		Notices: signed.Notices, Vouchers: signed.Vouchers, KeySums: r.KeySums,
		Round: r.Number, Previous: before.Latest, PreviousManifest: before.LatestManifest, Key: o.w.Settings.Key,
		OpenedAt: r.OpenedAt, ClosedAt: r.ClosedAt, Quorum: o.w.Settings.Quorum, Shards: r.Results, Salt: r.Salt,
		Shortcuts: record.ShortcutsOf(r.Number, before.Latest, before.LatestLinks),
		LowBits:   o.w.Settings.Key.Residue.LowBitsFor(0),
	}
	for _, bank := range slices.Sorted(maps.Keys(h.entries)) {
		m.Banks, m.TotalWeight = append(m.Banks, h.entries[bank]), m.TotalWeight+h.entries[bank].Weight
	}
	m.Seal()
	if err := o.state.CheckVouchers(m); err != nil {
		o.w.violate("round %d published without its vouchers: %v", r.Number, err)
	}
	if o.w.panel != nil {
		o.checkAverage(m)
	}
	h.manifest = m.Bytes()
	if m.Hash() != r.Manifest || o.state.Latest != r.Number || o.state.LatestManifest != r.Manifest {
		o.w.violate("round %d published a manifest that is not that of its receipts", r.Number)
	}
	o.register(item{hash: round.HashOf(h.manifest), kind: aManifest, round: r.Number})
	o.expectConsents(r)
}

func (o *oracle) checkDrop(r *round.Round) {
	h := o.history(r.Number)
	h.closed, h.dropped = true, true
	if _, gap := o.state.Gap(r.Number); gap == r.IsPublished() {
		o.w.violate("round %d was dropped as %s, and is not either published or abandoned", r.Number, r.Phase)
	} else if gap {
		o.w.note("round abandoned", "oracle", "")
		if o.w.lastRound == r.Number {
			o.w.lastRound++
		}
		return
	}
	kept := slices.DeleteFunc(o.state.SortedRounds(), func(k *round.Round) bool {
		return !k.IsPublished() || k.Number < r.Number
	})
	if len(kept) < o.w.Settings.RetainRounds {
		o.w.violate("round %d expired with only %d later rounds retained", r.Number, len(kept))
	}
	if r.Phase != round.Retired {
		o.checkManifestCopies(r, "expired", o.disksNeeded(r))
	}
}

// answered judges the final answer to an upload whose pieces and claim are sound.
func (o *oracle) answered(u *update, got record.Entry, err error) {
	h, bank := o.history(u.header.Round), u.header.Bank
	want, has := h.entries[bank]
	first, isDuplicate := remote.ReceiptIn(err)
	switch {
	case err == nil && has && got == want && got.Digest == u.digest():
	case isDuplicate && has && first.Entry == want:
	case err == nil && slices.Contains(h.struck, got):
	case isDuplicate && first.IsPending && slices.Contains(h.struck, first.Entry):
	case refusal.Is(err, refusal.RoundClosed) && h.closed && (!has || h.abandoned()):
	case refusal.Is(err, refusal.RejectedUpdate) && u.sealed != nil && (u.lie != "" || u.hasBadShare):
	default:
		o.w.violate("wrong answer: %s was told %q in round %d (receipt: %t, closed: %t)",
			bank, codeOf(err), u.header.Round, has, h.closed)
	}
	o.w.note("answer: "+string(codeOf(err)), string(bank), "")
}
