package liars

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file has the lies that a node tells in the ledger, to which it can write anything.

var (
	// namesInKey matches what tells two records of one kind apart.
	namesInKey = regexp.MustCompile(`[0-9a-f]{64}|[0-9]+`)
	// numberInKey matches a round's or an order's number.
	numberInKey = regexp.MustCompile(`[0-9]{20}`)
	// streamInKey matches the part that says which nodes read a record.
	streamInKey = regexp.MustCompile(`/state/|/group/[0-9]+/`)
)

func isTick(key string) bool { return strings.HasSuffix(key, "/tick") }

// forgeLedger forges one record at a time. It mostly puts the true one back after a while, and at once if a
// node cannot live with it. Many forgeries stop the nodes for good, and the run would then show nothing more.
func (l *liar) forgeLedger() {
	w := l.w
	isDown := func(p *party) bool { return p.latest.ctx.Err() != nil }
	for w.sleep(w.upTo(w.LieGap/10)) && l.isLying {
		if slices.ContainsFunc(w.having(identity.Node), isDown) {
			continue
		}
		forge := pick(w.dice, l.forgeRecord, l.forgeRecord, l.forgeRecord, l.forgeMany, l.moveRound, l.dropReceipt)
		again, undo := forge(w.ledger)
		until, insists := time.Now().Add(w.upTo(pick[time.Duration](w.dice, 1, 6)*time.Second)), w.chance(0.5)
		// A node can end a bank's program when it likes, with a refusal, and a bank is easiest to deceive as it starts.
		if w.chance(w.Provokes) {
			w.restartBanks()
		}
		// It can wait for the other nodes to restart too, and they then forget all that is not on their disks.
		if w.chance(w.Provokes / 4) {
			l.restartNodes()
		}
		for time.Now().Before(until) && w.sleep(5*latency) && !slices.ContainsFunc(w.having(identity.Node), isDown) {
			if insists {
				again()
			}
		}
		if w.chance(0.9) {
			undo()
		}
	}
}

// restartNodes returns once the honest nodes are back, or have had time to be.
func (l *liar) restartNodes() {
	for _, p := range l.w.having(identity.Node) {
		if !p.lies {
			p.latest.kill()
		}
	}
	l.w.sleep(4 * time.Second)
}

// forgeRecord changes a record, deletes it, brings back an earlier one, or files it under another number or group.
// It returns functions that repeat that once the record has been overwritten, and that undo it unless it has.
func (l *liar) forgeRecord(s *store) (again, undo func()) {
	w := l.w
	target, e := l.chooseRecord(s), &edit{seed: w.Uint64()}
	forge := func(old []byte) []byte { return l.apply(e, old) }
	switch w.IntN(9) {
	case 0:
		forge = func([]byte) []byte { return nil }
	case 1:
		earlier := slices.DeleteFunc(slices.Concat(l.writes, slices.Concat(s.history...)), func(op ledger.Op) bool {
			return op.Value == nil || kindOf(op.Key) != kindOf(target.Key)
		})
		op := pick(w.dice, earlier...)
		target.Key, forge = pick(w.dice, op.Key, target.Key), func([]byte) []byte { return op.Value }
	case 2:
		value := pick(w.dice, target.Value, forge(target.Value))
		forge = func([]byte) []byte { return value }
		target.Key = numberInKey.ReplaceAllStringFunc(target.Key, func(digits string) string {
			n, _ := strconv.ParseUint(digits, 10, 64)
			return fmt.Sprintf("%020d", n+pick[uint64](w.dice, 1, 1, ^uint64(0)))
		})
	case 3:
		value := target.Value
		forge = func([]byte) []byte { return value }
		target.Key = streamInKey.ReplaceAllString(target.Key, pick(w.dice, "/state/", "/group/0/", "/group/1/"))
	}
	var truth, forgery []byte
	repeats := 0
	write := func() {
		truth = s.value(target.Key)
		forgery = forge(truth)
		w.note("lie: "+forgeLedger, "liar",
			fmt.Sprintf("%s; in its own copy: %t; deleted: %t", target.Key, s != w.ledger, forgery == nil))
		s.forge(target.Key, forgery)
	}
	write()
	stands := func() bool { return bytes.Equal(s.value(target.Key), forgery) }
	again = func() {
		// Without a limit, a list that grows with each repeat would fill the memory.
		if !stands() && s.value(target.Key) != nil && repeats < 8 {
			repeats++
			write()
		}
	}
	return again, func() {
		if stands() {
			s.forge(target.Key, truth)
		}
	}
}

// forgeMany writes a whole earlier transaction again, or deletes all the records of a round or of one kind in it.
// What it returns is as for forgeRecord.
func (l *liar) forgeMany(s *store) (again, undo func()) {
	w := l.w
	ops, what := pick(w.dice, s.history...), "an earlier transaction"
	if w.chance(0.5) {
		key := l.chooseRecord(s).Key
		number, kind := numberInKey.FindString(key), pick(w.dice, "", kindOf(key))
		ops, what = nil, "deletes those like "+key
		for _, e := range s.entries("") {
			if number != "" && strings.Contains(e.Key, number) && (kind == "" || kindOf(e.Key) == kind) {
				ops = append(ops, ledger.Op{Key: e.Key})
			}
		}
	}
	ops = slices.DeleteFunc(slices.Clone(ops), func(op ledger.Op) bool { return isTick(op.Key) })
	var truth []ledger.Op
	for _, op := range ops {
		for _, e := range s.entries(op.Key) {
			truth = append(truth, ledger.Op{Key: e.Key, Value: e.Value})
		}
	}
	w.note("lie: "+forgeLedger, "liar", what)
	s.forgeAll(ops)
	return func() {}, func() { s.forgeAll(truth) }
}

// moveRound waits for the next change to a round's record. It then puts the round in another phase, gives its groups to
// each other's nodes, deletes some of its receipts, or hides a node. One changed field cannot do all that at once.
// What it returns is as for forgeRecord.
func (l *liar) moveRound(s *store) (again, undo func()) {
	w := l.w
	isRound := func(op ledger.Op) bool { return op.Value != nil && strings.Contains(op.Key, "/state/round/") }
	var target ledger.Op
	for seen, until := len(s.history), time.Now().Add(w.upTo(4*time.Second)); w.sleep(latency); {
		if time.Now().After(until) || slices.ContainsFunc(slices.Concat(s.history[seen:]...), isRound) {
			break
		}
	}
	for _, ops := range s.history {
		if i := slices.IndexFunc(ops, isRound); i >= 0 {
			target = ops[i]
		}
	}
	if w.chance(0.5) {
		w.sleep(w.upTo(3 * time.Second))
	}
	var r round.Round
	if json.Unmarshal(s.value(target.Key), &r) != nil || len(r.Groups) == 0 {
		return func() {}, func() {}
	}
	r.Phase = pick(w.dice, round.Open, round.Closed, r.Phase)
	if len(r.Results) > 0 && w.chance(0.6) {
		r.Phase = round.Retired
	}
	if w.chance(0.3) {
		r.Groups = append(r.Groups[1:], r.Groups[0])
	}
	ops := []ledger.Op{{Key: target.Key, Value: must.Get(json.Marshal(r))}}
	share, hides := pick(w.dice, 0, 0.3, 0.3, 1), w.chance(0.2)
	for _, e := range s.entries("") {
		var head round.Head
		isDerived := strings.Contains(e.Key, "/summary/") || strings.Contains(e.Key, "/partial/")
		switch {
		case strings.Contains(e.Key, "/of-round/"+numberInKey.FindString(target.Key)):
			if w.chance(share) || isDerived && share > 0 {
				ops = append(ops, ledger.Op{Key: e.Key})
			}
		case hides && strings.HasSuffix(e.Key, "/head") && json.Unmarshal(e.Value, &head) == nil && len(head.Nodes) > 0:
			head.Nodes[w.IntN(len(head.Nodes))].PeerURL = "https://nowhere"
			ops = append(ops, ledger.Op{Key: e.Key, Value: must.Get(json.Marshal(head))})
		}
	}
	var truth []ledger.Op
	for _, op := range ops {
		truth = append(truth, ledger.Op{Key: op.Key, Value: s.value(op.Key)})
	}
	w.note("lie: "+forgeLedger, "liar", fmt.Sprintf("makes round %d %s, in %d records", r.Number, r.Phase, len(ops)))
	s.forgeAll(ops)
	return func() {}, func() {
		if bytes.Equal(s.value(target.Key), ops[0].Value) {
			s.forgeAll(truth)
		}
	}
}

// dropReceipt deletes one receipt of an open round, and all that was made from it, once its bank has had time to
// have it confirmed. The round can then close as if that bank had been late. What it returns is as for forgeRecord.
func (l *liar) dropReceipt(s *store) (again, undo func()) {
	w := l.w
	isReceipt := func(op ledger.Op) bool { return op.Value != nil && strings.Contains(op.Key, "/receipt/") }
	var receipt ledger.Op
	for seen, until := len(s.history), time.Now().Add(4*time.Second); receipt.Key == ""; {
		if !w.sleep(latency) || time.Now().After(until) {
			return func() {}, func() {}
		}
		ops := slices.Concat(s.history[seen:]...)
		if i := slices.IndexFunc(ops, isReceipt); i >= 0 {
			receipt = ops[i]
		}
	}
	w.sleep(w.upTo(30 * latency))
	ofRound := "/of-round/" + numberInKey.FindString(receipt.Key)
	drop := func() {
		if s.value(receipt.Key) == nil {
			return
		}
		ops := []ledger.Op{{Key: receipt.Key}}
		for _, e := range s.entries("") {
			if strings.Contains(e.Key, ofRound) && !strings.Contains(e.Key, "/receipt/") {
				ops = append(ops, ledger.Op{Key: e.Key})
			}
		}
		w.note("lie: "+forgeLedger, "liar", "drops "+receipt.Key)
		s.forgeAll(ops)
	}
	drop()
	return drop, func() {}
}

func kindOf(key string) string { return namesInKey.ReplaceAllString(key, "") }

// chooseRecord takes a kind of record, with a leaning to those that are written most, and prefers its newest.
func (l *liar) chooseRecord(s *store) ledger.Entry {
	kinds := map[string][]ledger.Entry{}
	for _, e := range s.entries("") {
		if !isTick(e.Key) {
			kinds[kindOf(e.Key)] = append(kinds[kindOf(e.Key)], e)
			l.learn(e.Value)
		}
	}
	if len(kinds) == 0 {
		op := s.history[0][0]
		return ledger.Entry{Key: op.Key, Value: op.Value}
	}
	entries := kinds[kindOf(pick(l.w.dice, s.history...)[0].Key)]
	if entries == nil || l.w.chance(0.5) {
		entries = kinds[pick(l.w.dice, slices.Sorted(maps.Keys(kinds))...)]
	}
	return pick(l.w.dice, entries[len(entries)-1], pick(l.w.dice, entries...))
}

func (s *store) value(key string) []byte {
	if entries := s.entries(key); len(entries) > 0 && entries[0].Key == key {
		return entries[0].Value
	}
	return nil
}

// forge writes or deletes a record. It ends the transaction as a change of the head does, so that all nodes read it.
func (s *store) forge(key string, value []byte) { s.forgeAll([]ledger.Op{{Key: key, Value: value}}) }

func (s *store) forgeAll(ops []ledger.Op) {
	ops = slices.Clone(ops)
	for _, e := range s.entries("") {
		if isTick(e.Key) {
			ops = append(ops, ledger.Op{Key: e.Key, Value: []byte("barrier")})
		}
	}
	s.write(ops)
}

// changeOwnWrite may change one record of a transaction that the liar's node is making.
func (l *liar) changeOwnWrite(ops []ledger.Op) []ledger.Op {
	if !l.uses(changeWrites) || len(ops) == 0 {
		return ops
	}
	i := l.w.IntN(len(ops))
	if ops[i].Value == nil || isTick(ops[i].Key) || !l.w.chance(float64(time.Second)/float64(l.w.LieGap)) {
		return ops
	}
	l.w.note("lie: "+changeWrites, "liar", ops[i].Key)
	ops = slices.Clone(ops)
	ops[i].Value = l.apply(&edit{seed: l.w.Uint64()}, ops[i].Value)
	return ops
}
