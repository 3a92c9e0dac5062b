package history

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var (
	ring = residue.Literal{
		Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1 << 30,
	}

	alder      = Update{Bank: "alder", Weight: 1_000_000, Fingerprint: residue.Fingerprint{3, 5}}
	otherAlder = Update{Bank: "alder", Weight: 1_000_000, Fingerprint: residue.Fingerprint{4, 6}}
	birch      = Update{Bank: "birch", Weight: 1, Fingerprint: residue.Fingerprint{7, 11}}
	cedar      = Update{Bank: "cedar", Weight: 2, Fingerprint: residue.Fingerprint{13, 17}}
)

// story is a record in which each event has a name, so that a test can spoil it.
type story map[string]*Event

// soundStory has round 1, in which birch never hears of its receipt and cedar is
// late; round 2, which publishes once a node is back; and round 3, abandoned.
func soundStory() story {
	first := &Contents{Quorum: 2, Banks: []Update{alder, birch}, TotalWeight: 1_000_001, Shards: []round.Hash{{10}, {11}}}
	second := &Contents{
		Quorum:           2,
		Banks:            []Update{birch, cedar},
		TotalWeight:      3,
		Shards:           []round.Hash{{20}, {21}},
		Previous:         1,
		PreviousManifest: round.Hash{1},
	}
	node := []string{"node-1"}
	return story{
		"alder": {Op: Submit, Start: 10, End: 20, Outcome: OK, Round: 1, Sent: &alder, Receipt: &alder},
		"birch": {Op: Submit, Start: 10, End: 15, Outcome: Unknown, Round: 1, Sent: &birch},
		"again": {
			Op: Submit, Start: 21, End: 25, Outcome: refusal.Duplicate, Round: 1, Sent: &otherAlder, Receipt: &alder,
		},
		"none yet": {Op: Latest, Start: 26, End: 28, Outcome: refusal.NotPublished},
		"late":     {Op: Submit, Start: 30, End: 35, Outcome: refusal.RoundClosed, Round: 1, Sent: &cedar},
		"not yet":  {Op: Manifest, Start: 36, End: 45, Outcome: refusal.NotPublished, Round: 1},
		"manifest": {Op: Manifest, Start: 40, End: 42, Outcome: OK, Round: 1, Hash: round.Hash{1}, Contents: first},
		"shard":    {Op: Shard, Start: 50, End: 51, Outcome: OK, Round: 1, Shard: 1, Hash: round.Hash{11}, Nodes: node},
		"fetch":    {Op: Fetch, Start: 50, End: 55, Outcome: OK, Round: 1, Hash: round.Hash{1}, MaxError: 5e-4},
		"audit": {
			Op:      Audit,
			Start:   50,
			End:     55,
			Outcome: OK,
			Round:   1,
			Hash:    round.Hash{1},
			Sum:     residue.Fingerprint{3_000_007, 5_000_011},
		},
		"pry":     {Op: Pry, Start: 56, End: 57, Outcome: refusal.Forbidden, Round: 1},
		"latest":  {Op: Latest, Start: 58, End: 59, Outcome: OK, Round: 1},
		"fault":   {Op: Fault, Start: 45, End: 60, Note: "kill", Nodes: node},
		"calm":    {Op: Calm, Start: 60, End: 100, Nodes: node},
		"birch 2": {Op: Submit, Start: 61, End: 65, Outcome: OK, Round: 2, Sent: &birch, Receipt: &birch},
		"cedar 2": {Op: Submit, Start: 61, End: 66, Outcome: OK, Round: 2, Sent: &cedar, Receipt: &cedar},
		"lost":    {Op: Submit, Start: 61, End: 62, Outcome: Unknown, Round: 2, Sent: &alder},
		"fetch 2": {Op: Fetch, Start: 70, End: 75, Outcome: OK, Round: 2, Hash: round.Hash{2}, Contents: second},
		"audit 2": {
			Op: Audit, Start: 70, End: 75, Outcome: OK, Round: 2, Hash: round.Hash{2}, Sum: residue.Fingerprint{33, 45},
		},
		"latest 2":    {Op: Latest, Start: 80, End: 81, Outcome: OK, Round: 2, Nodes: node},
		"slow reader": {Op: Latest, Start: 60, End: 90, Outcome: OK, Round: 1},
		"order 2":     {Op: Abandon, Start: 67, End: 77, Outcome: refusal.BadRequest, Round: 2},
		"alder 3":     {Op: Submit, Start: 101, End: 105, Outcome: OK, Round: 3, Sent: &alder, Receipt: &alder},
		"order":       {Op: Abandon, Start: 110, End: 112, Outcome: OK, Round: 3},
		"again 3":     {Op: Submit, Start: 115, End: 116, Outcome: refusal.RoundClosed, Round: 3, Sent: &alder},
		"gone":        {Op: Manifest, Start: 120, End: 121, Outcome: refusal.Abandoned, Round: 3},
	}
}

// brokenChecks takes a story through a file, and returns the checks that it fails.
func (s story) brokenChecks(t *testing.T) (names []string) {
	var file bytes.Buffer
	out := json.NewEncoder(&file)
	_, loadTest := s["load test"]
	due := append(DueOfAnyRound(), "refused", "sealed")
	out.Encode(Event{Op: Setup, Terms: &Terms{
		Due:       due,
		LoadTest:  loadTest,
		Quorum:    2,
		Banks:     3,
		Deadline:  clockSlack + 30,
		Tolerance: 1e-3,
		Residue:   ring,
		First:     1,
		Retained:  1,
	}})
	for _, e := range s {
		out.Encode(e)
	}
	events, err := Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Check(events)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Violations {
		t.Log(v)
		names = append(names, v.Check)
	}
	return names
}

func (s story) move(name string, start, end time.Duration) { s[name].Start, s[name].End = start, end }

func (s story) revoke(bank round.Bank, at time.Duration) {
	s["revoke"] = &Event{Op: Revoke, Start: at, End: at + 1, Outcome: OK, Bank: bank}
}

var newKey = round.KeyID{1}

func (s story) rotate(at time.Duration, from round.Number) {
	s["rotate"] = &Event{Op: Rotate, Start: at, End: at + 1, Outcome: OK, Round: from, Key: newKey}
}

var renewed = time.Unix(1000, 0)

// post has a renewal and a key for round 2 published, which birch then picks up.
func (s story) post() *Event {
	s.rotate(30, 2)
	s["fetch 2"].Contents.Key = newKey
	s["renew"] = &Event{Op: Renew, Start: 32, End: 33, Outcome: OK, Expires: renewed}
	s["collect"] = &Event{
		Op: Collect, Start: 59, End: 60, Outcome: OK, Round: 2, Bank: "birch", Key: newKey, Expires: renewed,
	}
	return s["collect"]
}

// askTooLate has a bank ask for the key of round 3, which is abandoned while the key is being replaced.
func (s story) askTooLate() *Event {
	s.rotate(109, 4)
	s["collect"] = &Event{Op: Collect, Start: 108, End: 114, Outcome: refusal.RoundClosed, Round: 3, Bank: "birch"}
	return s["collect"]
}

// askAfterPublication has a bank ask for the key of round 2, which publishes while the key is being replaced.
func (s story) askAfterPublication() *Event {
	s.rotate(60, 3)
	s["collect"] = &Event{Op: Collect, Start: 59, End: 72, Outcome: refusal.RoundClosed, Round: 2, Bank: "alder"}
	return s["collect"]
}

func (s story) expel(vouchers ...round.NodeName) {
	s["expel"] = &Event{Op: Expel, Start: 50, End: 51, Outcome: OK, Nodes: []string{"node-3"}}
	s["fetch 2"].Contents.Vouchers = vouchers
}

func (s story) fetchLowBits(values round.Hash) {
	low := *s["fetch"]
	low.What, low.Values, s["fetch"].Values = Low, values, round.Hash{5}
	s["low"] = &low
}

// lie has node-1 lie about a round while a call is under way, and returns that call.
func (s story) lie(where, call string) *Event {
	e := s[call]
	s["lie"] = &Event{
		Op: Lie, Start: e.Start, End: e.Start, Outcome: OK, Nodes: []string{"node-1"}, Round: e.Round, What: where,
		Bank: "alder",
	}
	e.Bank = "alder"
	s["manifest"].Contents.Vouchers = []round.NodeName{"node-2", "node-3"}
	s["fetch 2"].Contents.Vouchers = []round.NodeName{"node-1", "node-2"}
	return e
}

// forfeit has an operator give up round 2 after it has published, and returns the manifest of a round 9 that follows.
func (s story) forfeit() *Contents {
	ninth := *s["fetch 2"].Contents
	s["forfeit"] = &Event{Op: Forfeit, Start: 110, End: 112, Round: 2}
	s["gone 2"] = &Event{Op: Manifest, Start: 120, End: 121, Outcome: refusal.Abandoned, Round: 2}
	for _, name := range []string{"birch 2", "cedar 2", "fetch 2", "audit 2"} {
		e := *s[name]
		e.Round, e.Start, e.End = 9, e.Start+100, e.End+100
		if e.Hash != (round.Hash{}) {
			e.Hash, e.Contents = round.Hash{9}, &ninth
		}
		s[name+" again"] = &e
	}
	return &ninth
}

func TestSoundRecordsPass(t *testing.T) {
	for name, change := range map[string]func(story){
		"as told":                                 func(story) {},
		"a receipt arrives after the manifest":    func(s story) { s.move("alder", 10, 99) },
		"an unknown upload lands much later":      func(s story) { s.move("birch", 1, 2); s.move("late", 98, 99) },
		"a bank asks too late for a key":          func(s story) { s.askTooLate() },
		"a bank asks for a published round's key": func(s story) { s.askAfterPublication() },
		"a bank asks for the key of a round that is closed, and not yet published": func(s story) {
			s.askAfterPublication().End = 68
			s["not yet 2"] = &Event{Op: Manifest, Start: 69, End: 70, Outcome: refusal.NotPublished, Round: 2}
		},
		"two copies of one upload both succeed": func(s story) {
			s["twin"] = &Event{Op: Submit, Start: 12, End: 22, Outcome: OK, Round: 1, Sent: &alder, Receipt: &alder}
		},
		"an order to abandon lands after its timeout": func(s story) {
			s["order"].Outcome = Unknown
			s.move("order", 106, 107)
		},
		"a bank is revoked after a commit that it never heard of": func(s story) {
			s["birch 2"].Outcome, s["birch 2"].Receipt = refusal.Forbidden, nil
			s.revoke("birch", 63)
		},
		"a liar changes a shard that nobody verifies": func(s story) { s.lie(InRead, "shard").Hash = round.Hash{99} },
		"a liar refuses a sound upload":               func(s story) { s.lie(InUpload, "lost").Outcome = refusal.RoundClosed },
		"a liar makes one fetch fail": func(s story) {
			s["retry"] = new(*s["fetch"])
			s.lie(InRead, "fetch").Outcome = refusal.VerificationFailed
		},
		"a bank asks for the key of a round that a restore skipped": func(s story) {
			s.askTooLate()
			delete(s, "rotate")
			s["order"].What = Skipped
		},
		"an operator gives up a round": func(s story) { s.forfeit() },
		"a round that was given up turns out not to be lost": func(s story) {
			ninth := s.forfeit()
			ninth.Previous, ninth.PreviousManifest = 2, round.Hash{2}
		},
		"a bank picks up its letter":         func(s story) { s.post() },
		"a revoked node vouches no more":     func(s story) { s.expel("node-1", "node-2") },
		"the low bits give the same values":  func(s story) { s.fetchLowBits(round.Hash{5}) },
		"the key changes between two rounds": func(s story) { s.rotate(30, 2); s["fetch 2"].Contents.Key = newKey },
		"an old aggregate expires":           func(s story) { s["shard"].Outcome = refusal.Expired; s.move("shard", 80, 81) },
	} {
		t.Run(name, func(t *testing.T) {
			s := soundStory()
			change(s)
			if len(s.brokenChecks(t)) > 0 {
				t.Fail()
			}
		})
	}
}

var badRecords = []struct {
	check, what string
	spoil       func(story)
}{
	{"saved", "a receipt is left out", func(s story) { s["lost"].Outcome, s["lost"].Receipt = OK, &alder }},
	{"saved", "a receipt's round never publishes", func(s story) {
		s["next"] = &Event{Op: Submit, Start: 90, End: 91, Outcome: OK, Round: 4, Sent: &alder, Receipt: &alder}
	}},
	{"exactly-once", "a bank of weight 1 is folded twice", func(s story) {
		s["audit"].Sum = residue.Fingerprint{3_000_014, 5_000_022}
	}},
	{"exactly-once", "it is not folded", func(s story) { s["audit"].Sum = residue.Fingerprint{3_000_000, 5_000_000} }},
	{"exactly-once", "the aggregate is not the sum shrunk", func(s story) {
		s["audit"].Outcome = refusal.VerificationFailed
	}},
	{"exactly-once", "the sum is never served", func(s story) { s["audit"].Outcome = Unknown }},
	{"same-banks", "a bank has another weight", func(s story) { s["manifest"].Contents.Banks[1].Weight++ }},
	{"same-banks", "a bank is listed twice", func(s story) { s["manifest"].Contents.Banks[1] = alder }},
	{"same-banks", "a refused update is listed", func(s story) { s["manifest"].Contents.Banks[1] = cedar }},
	{"same-banks", "the total is wrong", func(s story) { s["manifest"].Contents.TotalWeight-- }},
	{"immutable", "a round has two manifests", func(s story) { s["fetch"].Hash = round.Hash{9} }},
	{"immutable", "a shard is another round's", func(s story) { s["shard"].Hash = round.Hash{21} }},
	{"immutable", "a node serves its rot", func(s story) { s["fault"].Note, s["shard"].Hash = "bitrot", round.Hash{99} }},
	{"immutable", "the chain is broken", func(s story) { s["fetch 2"].Contents.PreviousManifest = round.Hash{9} }},
	{"immutable", "an aggregate expires too soon", func(s story) { s["shard"].Outcome = refusal.Expired }},
	{"reads-in-order", "the latest round is stale", func(s story) { s.move("slow reader", 76, 90) }},
	{"reads-in-order", "a published round is not", func(s story) { s.move("not yet", 43, 45) }},
	{"reads-in-order", "there is no latest round after all", func(s story) { s.move("none yet", 43, 45) }},
	{"reads-in-order", "a shard is served before publication", func(s story) { s.move("shard", 30, 31) }},
	{"accurate", "a value is off", func(s story) { s["fetch"].MaxError = 1.1e-3 }},
	{"accurate", "a marker is wrong", func(s story) { s["fetch"].Outcome = refusal.VerificationFailed }},
	{"refused", "a duplicate is accepted", func(s story) { s["again"].Outcome, s["again"].Sent = OK, &alder }},
	{"refused", "a duplicate has no receipt", func(s story) { s["again"].Receipt = nil }},
	{"refused", "an upload is accepted after the close", func(s story) { s.move("alder", 36, 38) }},
	{"refused", "a sound upload is called bad", func(s story) { s["lost"].Outcome = refusal.BadUpdate }},
	{"refused", "the receipt is for other bytes", func(s story) { s["alder"].Receipt = &otherAlder }},
	{"quorum", "one bank is a round", func(s story) { s["manifest"].Contents.Banks = []Update{alder} }},
	{"quorum", "a shard is served of a round that never publishes", func(s story) { s["shard"].Round = 3 }},
	{"saved", "the manifest names other pieces", func(s story) { s["alder"].Digest[0]++ }},
	{"quorum", "the manifest claims a lower one", func(s story) { s["manifest"].Contents.Quorum = 1 }},
	{"refused", "a bad piece is taken", func(s story) {
		s["pry"].Op, s["pry"].Outcome, s["pry"].Want = Attack, OK, []Outcome{refusal.BadUpdate}
	}},
	{"sealed", "an answer is not encrypted", func(s story) { s["pry"].Op = Plaintext }},
	{"answered", "a load test's banks get no aggregate", func(s story) { s["load test"] = &Event{} }},
	{"deadline", "a round closes early without a bank", func(s story) { s.move("fetch 2", 64, 65) }},
	{"sealed", "a bank reads the sum", func(s story) { s["pry"].Outcome = OK }},
	{"abandoned", "a round is given up unasked", func(s story) { delete(s, "order") }},
	{"abandoned", "a published round is given up", func(s story) { s["order 2"].Outcome = OK }},
	{"abandoned", "an order is refused for no reason", func(s story) {
		s["order"].Outcome = refusal.BadRequest
		delete(s, "gone")
	}},
	{"refused", "an abandoned round takes an upload", func(s story) { s.move("alder 3", 113, 114) }},
	{"one-history", "an abandoned round is said to be on its way", func(s story) {
		s["gone"].Outcome = refusal.NotPublished
	}},
	{"one-history", "a receipt is forgotten before the order", func(s story) {
		s.move("again 3", 106, 107)
		s["gone"].Outcome = refusal.NotPublished
		s.move("gone", 108, 109)
	}},
	{"one-history", "both of a bank's racing updates get a receipt", func(s story) {
		s["again"].Outcome, s["again"].Receipt = OK, &otherAlder
		s.move("again", 10, 20)
	}},
	{"one-history", "a bank with a receipt is told that it is late", func(s story) { s["late"].Sent = &otherAlder }},
	{"one-history", "an unknown upload that began after the close is in", func(s story) { s.move("birch", 36, 37) }},
	{"one-history", "a duplicate comes before its original", func(s story) { s.move("again", 1, 2) }},
	{"one-history", "an open round is not open yet", func(s story) { s["late"].Outcome = refusal.RoundNotOpen }},
	{"readable", "a manifest's signature fails", func(s story) { s["not yet"].Outcome = refusal.VerificationFailed }},
	{"readable", "a bank may not read a shard", func(s story) { s["shard"].Outcome = refusal.Forbidden }},
	{"readable", "a listed shard does not exist", func(s story) { s["shard"].Outcome = refusal.BadRequest }},
	{"revoked", "a revoked bank gets a receipt", func(s story) { s.revoke("cedar", 50) }},
	{"revoked", "it hears of none, and is counted", func(s story) { s.revoke("birch", 1); delete(s, "birch 2") }},
	{"refused", "a bank is barred before the order", func(s story) {
		s["lost"].Outcome = refusal.Forbidden
		s.revoke("alder", 130)
	}},
	{"rotated", "the old key stays in use", func(s story) { s.rotate(30, 2) }},
	{"rotated", "the new key is put off", func(s story) { s.rotate(30, 9) }},
	{"rotated", "an open round changes its key", func(s story) { s.rotate(67, 3); s["fetch 2"].Contents.Key = newKey }},
	{"same-values", "the low bits give other values", func(s story) { s.fetchLowBits(round.Hash{6}) }},
	{"immutable", "a whole shard is served as its low bits", func(s story) { s["shard"].What = Low }},
	{"delivered", "a bank keeps its old certificate", func(s story) { s.post().Expires = renewed.Add(-time.Second) }},
	{"delivered", "a bank lacks the round's key", func(s story) { s.post().Key = round.KeyID{} }},
	{"delivered", "a bank's letter is refused", func(s story) { s.post().Outcome = refusal.WrongKey }},
	{"delivered", "a key is refused in an open round", func(s story) { s.askTooLate(); s.move("order", 115, 116) }},
	{"delivered", "a key is refused before it is replaced", func(s story) { s.askTooLate(); s.rotate(115, 4) }},
	{"delivered", "a key is refused that was never replaced", func(s story) { s.askTooLate(); delete(s, "rotate") }},
	{"delivered", "a current key is refused, whose order was repeated", func(s story) {
		s.askTooLate()
		s.rotate(30, 2)
		s["first try"] = &Event{Op: Rotate, Start: 28, End: 29, Outcome: Unknown, Key: newKey}
	}},
	{"delivered", "a key is refused after an order to abandon that failed", func(s story) {
		s.askAfterPublication().End = 68
		s["order 2"].Outcome = Unknown
		s.move("cedar 2", 69, 70)
	}},
	{"delivered", "a key is refused in a round that later takes an upload and is abandoned", func(s story) {
		s.askTooLate()
		s["birch 3"] = &Event{Op: Submit, Start: 101, End: 105, Outcome: OK, Round: 3, Sent: &birch, Receipt: &birch}
		s["cedar 3"] = &Event{Op: Submit, Start: 115, End: 116, Outcome: OK, Round: 3, Sent: &cedar, Receipt: &cedar}
		s.move("order", 117, 118)
	}},
	{"delivered", "a key is refused before the round's last upload", func(s story) {
		s.askAfterPublication()
		s.move("cedar 2", 73, 74)
	}},
	{"delivered", "a published round's key is refused before it is replaced", func(s story) {
		s.askAfterPublication()
		s.rotate(73, 3)
	}},
	{"delivered", "a late bank is refused otherwise", func(s story) { s.askTooLate().Outcome = refusal.WrongKey }},
	{"keyless", "a node's log has the key", func(s story) {
		s["search"] = &Event{Op: Search, Outcome: refusal.VerificationFailed, Nodes: []string{"node-1"}, Note: "log"}
	}},
	{"unforged", "a bank accepts the liar's manifest", func(s story) {
		s.lie(InRead, "fetch").Hash = round.Hash{9}
	}},
	{"unforged", "a forged round has one node's vouchers", func(s story) {
		s.lie(InLedger, "alder")
		s["manifest"].Contents.Vouchers = []round.NodeName{"node-1", "node-1"}
	}},
	{"accurate", "a bank decrypts the liar's shard", func(s story) { s.lie(InRead, "fetch").MaxError = 1 }},
	{"abandoned", "a bank believes the liar that a round is abandoned", func(s story) {
		s.lie(InRead, "fetch").Outcome = refusal.Abandoned
	}},
	{"refused", "a bank accepts the liar's receipt", func(s story) { s.lie(InUpload, "alder").Receipt = &otherAlder }},
	{"same-banks", "a forged update is published", func(s story) {
		s.lie(InLedger, "alder")
		s["manifest"].Contents.Banks[1].Fingerprint[0]++
	}},
	{"immutable", "an honest node changes a shard while another lies", func(s story) {
		e := s.lie(InRead, "shard")
		e.Nodes, e.Hash = []string{"node-2"}, round.Hash{99}
	}},
	{"immutable", "a shard changes after the lie", func(s story) {
		s.lie(InRead, "shard").Hash = round.Hash{99}
		s.move("shard", 52, 53)
	}},
	{"delivered", "a round has no key before a restore skips it", func(s story) {
		s.askTooLate().End = 109
		delete(s, "rotate")
		s["order"].What = Skipped
	}},
	{"immutable", "a round is left out that nobody gave up", func(s story) { s.forfeit(); delete(s, "forfeit") }},
	{"immutable", "more is lost than was given up", func(s story) { s.forfeit().Previous = 0 }},
	{"immutable", "a round that was given up publishes again", func(s story) {
		s.forfeit()
		s["gone 2"].Outcome, s["gone 2"].Hash = OK, round.Hash{7}
	}},
	{"abandoned", "a round is gone before it is given up", func(s story) { s.forfeit(); s.move("gone 2", 101, 102) }},
	{"refused", "a round that was given up takes an update", func(s story) {
		s.forfeit()
		s["reopened"] = &Event{Op: Submit, Start: 122, End: 123, Outcome: OK, Round: 2, Sent: &alder, Receipt: &alder}
	}},
	{"expelled", "a revoked node still vouches", func(s story) { s.expel("node-1", "node-3") }},
	{"backed-up", "a backup fails its audit", func(s story) {
		s["backup"] = &Event{Op: Backup, Outcome: refusal.VerificationFailed}
	}},
	{"immutable", "a backup has another manifest", func(s story) {
		s["fetch"].Op, s["fetch"].Hash = Backup, round.Hash{9}
	}},
	{"recovers", "nothing publishes in the calm", func(s story) { s.move("calm", 76, 100) }},
	{"recovers", "a node stays away", func(s story) { s["latest 2"].Outcome = Unknown }},
	{"readable", "a reader asks for one shard too many", func(s story) {
		s["shard"].Outcome, s["shard"].Shard = refusal.BadRequest, 2
	}},
	{"sealed", "no bank that pried was ever answered", func(s story) { s["pry"].Outcome = Unknown }},
	{"refused", "no upload was late or repeated", func(s story) {
		delete(s, "again")
		delete(s, "late")
		delete(s, "again 3")
	}},
	{"recovers", "there is no calm", func(s story) { delete(s, "calm") }},
	{"recovers", "a node crashes", func(s story) { s["fault"].Op = Exit }},
	{"recovers", "a vote never moves", func(s story) { s["fault"].Op = Stall }},
}

func TestBadRecordsFail(t *testing.T) {
	covered := map[string]bool{}
	for _, bad := range badRecords {
		covered[bad.check] = true
		t.Run(bad.check+"/"+bad.what, func(t *testing.T) {
			s := soundStory()
			bad.spoil(s)
			if !slices.Contains(s.brokenChecks(t), bad.check) {
				t.Error("the check passed")
			}
		})
	}
	for _, check := range checks {
		if !covered[check.name] {
			t.Errorf("no record shows that %s can fail", check.name)
		}
	}
}
