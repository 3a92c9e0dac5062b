package liars

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// hangsAfter is how long a call may go on once it has been cancelled.
	hangsAfter = 20 * time.Second
	// stoppedAfter is how long a round may take, with a deadline of a few seconds, before it counts as stopped.
	stoppedAfter = 2 * time.Minute
)

// oracle holds the federation to promises 12 and 13. It believes nothing that a party says, and
// learns what is in a sum from the numbers that a bank decrypts.
type oracle struct {
	w       *world
	updates []*update
	facts
	// sums has every result that a bank has accepted, once.
	sums []*sum
	// accepted has the results in each state folder.
	accepted map[string][]*sum
	// bases has the weights of each result that a bank has accepted in a model of differences, by its hash.
	bases map[string][]float32
	// traces has the fingerprint and the digest of each receipted update, by bank.
	traces map[string][][]byte
	// keys are those that the authority has made.
	keys []round.KeyID
	// longestLog is the most orders that an honest operator has read.
	longestLog int
	// isSpoilt is set once a lying bank has made a round that does not decrypt, which only key holders prevent.
	isSpoilt bool
	isOver   bool
}

func newOracle(w *world) *oracle {
	return &oracle{
		w: w, accepted: map[string][]*sum{}, traces: map[string][][]byte{}, bases: map[string][]float32{},
		facts: newFacts(w.Federation.RetainRounds),
	}
}

// update is one result of a bank's training. It is 0 but for one place of its own, so
// a decrypted sum spells out which updates are in it, and with which weights.
type update struct {
	number int
	bank   *party
	// isSecret is false for one that the other banks know.
	isSecret bool
	sentTo   []uint64
	// givenUp has those of them that its bank was told had been abandoned.
	givenUp []uint64
	// claims has what its bank has signed for it.
	claims []signedFor
	// base is the hash of the result that it was trained from, and shared has its encryptions for key holders.
	base   string
	shared map[round.Number][]round.Nonce
	// from has the weights to which it is added, in a model of differences.
	from []float32
}

// place spreads the updates over all the ciphertexts. The stride is a prime that divides no model's size.
func (u *update) place(parameters int) int { return u.number * 1009 % parameters }

func (u *update) values(parameters int, step float32) []float32 {
	values := make([]float32, parameters)
	copy(values, u.from)
	values[u.place(parameters)] += step
	return values
}

func (o *oracle) newUpdate(bank *party, isSecret bool) *update {
	o.updates = append(o.updates, &update{number: len(o.updates), bank: bank, isSecret: isSecret})
	return o.updates[len(o.updates)-1]
}

func (o *oracle) sends(u *update, n uint64) {
	if !slices.Contains(u.sentTo, n) {
		u.sentTo = append(u.sentTo, n)
		if len(u.sentTo) > 1 {
			o.w.note("update sent again", u.bank.name, fmt.Sprint(u.sentTo))
		}
	}
}

// checkAccepted is told of every aggregate that a bank's client returns.
func (o *oracle) checkAccepted(by *party, stateDir string, asked uint64, a *client.Aggregate) {
	if by.lies {
		return // it may have deceived itself
	}
	m := a.Manifest
	s, err := o.readSum(a)
	if err == nil && asked != client.Latest && asked != m.Round {
		err = fmt.Errorf("it had asked for round %d", asked)
	}
	if err == nil {
		err = checkTerms(by.kit.Federation.Terms, m)
	}
	if err != nil {
		o.w.violate("wrong sum: %s accepted round %d, but %v", by.name, m.Round, err)
		return
	}
	o.w.count("checked: an accepted sum")
	if i := slices.IndexFunc(o.sums, func(known *sum) bool { return known.Hash == m.Hash }); i >= 0 {
		s = o.sums[i]
	} else {
		o.checkNewSum(s)
		o.sums = append(o.sums, s)
		o.w.note("sum accepted", by.name, s.String())
	}
	if i := slices.IndexFunc(o.accepted[stateDir], s.contradicts); i >= 0 {
		o.w.violate("two histories: %s accepted %s and %s", by.name, o.accepted[stateDir][i], s)
	}
	o.accepted[stateDir] = append(o.accepted[stateDir], s)
}

// readSum refuses values that are not the weighted average of what each of the manifest's banks sent to that round.
func (o *oracle) readSum(a *client.Aggregate) (*sum, error) {
	rest, err := o.averageIn(a)
	if err != nil {
		return nil, err
	}
	s, total := &sum{Manifest: a.Manifest, weights: map[int]uint64{}}, 0.0
	for _, c := range s.Banks {
		total += float64(c.Weight)
	}
	tolerance := 2 * o.w.Federation.Tolerance
	for _, c := range s.Banks {
		i := slices.IndexFunc(o.updates, func(u *update) bool {
			wasSent := u.bank.name == c.Bank && (slices.Contains(u.sentTo, s.Round) || u.bank.lies)
			return wasSent &&
				math.Abs(float64(rest[u.place(len(rest))])-float64(o.w.Step)*float64(c.Weight)/total) < tolerance
		})
		if i < 0 {
			return nil, fmt.Errorf("it has nothing that %s sent to that round with weight %d", c.Bank, c.Weight)
		}
		u := o.updates[i]
		rest[u.place(len(rest))], s.weights[u.number], s.updates = 0, c.Weight, append(s.updates, u)
	}
	if i := slices.IndexFunc(rest, func(v float32) bool { return !(math.Abs(float64(v)) < tolerance) }); i >= 0 {
		return nil, fmt.Errorf("value %d is %g, which no bank in it sent", i, rest[i])
	}
	return s, nil
}

func checkTerms(agreed round.Terms, m *client.Manifest) error {
	var heaviest, total uint64
	banks := map[string]bool{}
	for _, c := range m.Banks {
		heaviest, total, banks[c.Bank] = max(heaviest, c.Weight), total+c.Weight, true
	}
	if len(banks) < max(agreed.Quorum, len(m.Banks)) ||
		agreed.LargestPortion > 0 && heaviest*100 > total*uint64(agreed.LargestPortion) {
		return fmt.Errorf("its banks are %v, and the kit has %s", m.Banks, agreed)
	}
	return nil
}

// readTheRest has a bank with no state fetch the rounds that nobody has, since it could.
func (o *oracle) readTheRest() {
	w, newest := o.w, uint64(0)
	for _, u := range o.updates {
		for _, n := range u.sentTo {
			newest = max(newest, min(n, 30))
		}
	}
	reader := w.start(w.having(identity.Bank)[0], func(p *process) error {
		for n := uint64(1); n <= newest && p.ctx.Err() == nil; n++ {
			if !slices.ContainsFunc(o.sums, func(s *sum) bool { return s.Round == n }) {
				b := &bank{w: w, process: p, stateDir: filepath.Join(w.dir, fmt.Sprint("reader-", n))}
				_, _ = b.fetch(n, false) // what it cannot read, it learns nothing from
			}
		}
		return nil
	})
	defer time.AfterFunc(patience, reader.kill).Stop()
	<-reader.ctx.Done()
}

// checkKeys makes sure that nobody but the authority has got a key into a bank's kit.
func (o *oracle) checkKeys() {
	for _, bank := range o.w.having(identity.Bank) {
		files := must.Get(bank.kit.KeyFiles())
		for _, file := range files[1:] {
			o.w.count("checked: a key that came by mail")
			if id := must.Get(ckks.ParseKey(file.PEM)).ID(); !slices.Contains(o.keys, id) && !bank.lies {
				o.w.violate("exposed: %s has taken key %s, which the authority did not make", bank.name, id)
			}
		}
	}
}

// watch makes one call of a client, which must neither hang nor grow without bound.
func (o *oracle) watch(p *process, what string, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(p.ctx, 2*waitFor)
	defer cancel()
	returned := false
	context.AfterFunc(ctx, func() {
		time.AfterFunc(hangsAfter, func() {
			if !returned && !p.lies {
				o.w.violate("a client hangs: %s's %q goes on %s after it was cancelled", p.name, what, hangsAfter)
			}
		})
	})
	p.intake = intake{call: what}
	err := call(ctx)
	returned = true
	if p.ctx.Err() != nil || p.lies {
		return err
	}
	kind, _, _ := strings.Cut(what, " ")
	outcome := "ok"
	if err != nil {
		outcome = string(refusal.From(err).Code)
		o.w.print(p.name, err.Error())
	}
	o.w.note(fmt.Sprintf("%s's %s: %s", p.role, kind, outcome), p.name, what)
	o.checkRefusal(p, what, err)
	return err
}

// intake is what one call has been sent, and how large the heap was when that first came to much.
type intake struct {
	call            string
	bytes, measured int
	firstHeap       uint64
}

// checkIntake weighs the heap now and then while one call takes in far more than any honest call does.
func (o *oracle) checkIntake(p *process, bytes int) {
	const every, mayGrowBy = 4 << 20, 24 << 20
	in := &p.intake
	in.bytes += max(bytes, 16<<10) // a small answer may grow when it is decoded
	if in.call == "" || p.lies || in.bytes < in.measured+every {
		return
	}
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	o.w.count("checked: a call's memory")
	if in.measured == 0 {
		in.firstHeap = heap.HeapAlloc
	}
	in.measured = in.bytes
	if heap.HeapAlloc > in.firstHeap+mayGrowBy {
		o.w.violate("a client grows without bound: %s's %q keeps over %d MB, and takes in more", p.name, in.call,
			mayGrowBy>>20)
	}
}

// panicked excuses only the liar's own program.
func (o *oracle) panicked(p *process, where string) {
	switch {
	case p.lies:
		o.w.note("the liar's own program panics", p.name, "")
	case p.role == identity.Node:
		o.w.violate("a node panics: %s: %s", p.name, where)
	default:
		o.w.violate("a client panics: %s: %s", p.name, where)
	}
}

func (o *oracle) nodeGaveUp(p *process, err error) {
	if o.w.Liar != identity.Node {
		o.w.violate("a node is blamed: %s gave up on the ledger: %v", p.name, err)
	}
}

// mustGoOn reports whether the liar is one that must not be able to stop a round.
func (o *oracle) mustGoOn() bool { return o.w.Liar == identity.Bank }

// checkRefusal looks at the error that an honest party got, where the nodes are honest too.
func (o *oracle) checkRefusal(p *process, what string, err error) {
	isFaulted := refusal.Is(err, refusal.RejectedUpdate, refusal.BadUpdate, refusal.Forbidden)
	switch {
	case o.w.Liar == identity.Holder && o.w.corruptHolders() == 1 && isFaulted:
		// docs/holders.md admits that one holder can have an honest upload refused, but not without being named.
		o.w.count("checked: a refusal names the holder")
		if !strings.Contains(err.Error(), o.w.liar.parties[0].name) {
			o.w.violate("a bank is blamed: %s's %q: %v", p.name, what, err)
		}
	case !o.mustGoOn():
	case refusal.Is(err, refusal.VerificationFailed) && o.w.Holders == 0 && strings.HasPrefix(what, "fetch"):
		o.isSpoilt = true
		o.w.count("excused: a bank spoils a round")
	case isFaulted, refusal.Is(err, refusal.VerificationFailed):
		o.w.violate("an honest party is refused: %s's %q: %v", p.name, what, err)
	}
}

// checkStatus makes sure that an operator is not sent after an honest node.
func (o *oracle) checkStatus(p *process, s *api.Status) {
	if o.w.Liar == identity.Node || p.lies {
		return
	}
	o.w.count("checked: a status for blame")
	for _, text := range append(s.Warnings, s.Why) {
		// A bank may complain of any round, and the status then gives that as the bank's word.
		if (strings.Contains(text, "forged") || strings.Contains(text, "tampered")) &&
			!strings.Contains(text, "by "+o.w.liar.parties[0].name) {
			o.w.violate("a node is blamed: the status says %q", text)
		}
	}
	// While the cluster first comes up, a round can open before enough witnesses have joined.
	const firstStart = 3 * time.Second
	isComingUp := strings.Contains(s.Why, "too few witnesses") && time.Since(o.w.began) < firstStart
	if s.Blocked && o.mustGoOn() && !isComingUp {
		o.w.violate("a round is stopped: the status says %q", s.Why)
	}
}

// checkLog makes sure that no node hides the newest orders, which may be revocations.
// certain is what ordersOnEveryDisk gave before the log was read.
func (o *oracle) checkLog(p *process, orders, certain int) {
	if p.lies {
		return
	}
	o.w.count("checked: the end of the log")
	// An honest node that never saw an order has only the ledger to learn it from.
	isLedgerTrue := !slices.Contains(o.w.Ways, forgeLedger) && !slices.Contains(o.w.Ways, changeWrites)
	if orders < o.longestLog && isLedgerTrue {
		o.w.violate("an order is hidden: %s reads %d orders, and had read %d", p.name, orders, o.longestLog)
	}
	if orders < certain {
		o.w.violate("an order is deleted: %s reads %d orders, and every honest node had seen %d", p.name, orders, certain)
	}
	o.longestLog = max(o.longestLog, orders)
}

// ordersOnEveryDisk is how many orders all the honest nodes have noted that they saw.
func (o *oracle) ordersOnEveryDisk() int {
	least := math.MaxInt
	for _, node := range o.w.having(identity.Node) {
		var note struct{ Orders round.Position }
		durable.DecodeRecord(node.files["vouched"], &note) // a node that has no note has seen none
		if !node.lies {
			least = min(least, int(note.Orders.Count))
		}
	}
	return least
}

// head is only for runs in which the nodes are honest.
func (o *oracle) head() (head round.Head) {
	entries := o.w.ledger.entries("")
	i := slices.IndexFunc(entries, func(e ledger.Entry) bool { return strings.HasSuffix(e.Key, "/head") })
	must.Do(json.Unmarshal(entries[i].Value, &head))
	return head
}

// awaitProgress waits, while the lies go on, for the round under way to publish.
func (o *oracle) awaitProgress() {
	if !o.mustGoOn() || o.w.ctx.Err() != nil {
		return
	}
	n, until := o.head().Newest, time.Now().Add(stoppedAfter)
	for o.head().Latest < n && !o.isSpoilt && o.w.sleep(time.Second) {
		if time.Now().After(until) {
			o.w.violate("a round is stopped: round %d has not published in %s", n, stoppedAfter)
		}
	}
	o.w.count("checked: progress")
}

// checkWritten notes the traces of uploads that go into the ledger.
func (o *oracle) checkWritten(ops []ledger.Op) {
	for _, op := range ops {
		r, err := record.ParseReceipt(op.Value)
		if err == nil && o.spans[r.Round].from.IsZero() {
			o.extendSpan(r.Round)
		}
		if err == nil && o.w.Liar == identity.Bank {
			fingerprint := must.Get(binary.Append(nil, binary.BigEndian, r.Fingerprint))
			for _, trace := range [][]byte{fingerprint, r.Digest[:]} {
				o.traces[string(r.Bank)] = append(o.traces[string(r.Bank)], trace, hex.AppendEncode(nil, trace))
			}
		}
	}
}

// checkServed refuses an answer that gives a lying bank a piece of another bank's upload, or a trace of it.
func (o *oracle) checkServed(q *request, a *answer) {
	if !q.from.lies || q.from.role != identity.Bank {
		return
	}
	o.w.count("checked: an answer to a lying bank")
	header, err := record.ParseHeader(a.body)
	for _, other := range o.w.having(identity.Bank) {
		has := func(trace []byte) bool { return bytes.Contains(a.body, trace) }
		if !other.lies &&
			(err == nil && string(header.Bank) == other.name || slices.ContainsFunc(o.traces[other.name], has)) {
			o.w.violate("exposed: %s was served part of the upload of %s, by %s %s", q.from.name, other.name, q.method,
				q.target)
		}
	}
}
