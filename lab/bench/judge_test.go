package bench

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A forgery changes the record of a good round.
type forgery struct {
	t *testing.T
	*RoundRecord
	cluster *ClusterRound
}

func (f forgery) manifest(change func(*round.Manifest)) {
	m, err := round.ParseManifest(f.cluster.Manifest)
	if err != nil {
		f.t.Fatal(err)
	}
	change(m)
	m.TotalWeight = 0
	for _, e := range m.Banks {
		m.TotalWeight += e.Weight
	}
	f.cluster.Manifest = m.Bytes()
}

func (f forgery) attempt(a Attempt) { f.Banks[0].Attempts = []Attempt{a} }

var forgeries = []struct {
	want  string
	forge func(forgery)
}{
	{"check 1: bank-0001 holds a receipt and is not in", func(f forgery) { f.manifest(func(m *round.Manifest) { m.Banks = m.Banks[1:] }) }},
	{"check 1: bank-0002 is in the manifest and holds no", func(f forgery) { f.Banks[1].Receipts = nil }},
	{"check 1: bank-0001 is in the manifest at weight 2", func(f forgery) { f.manifest(func(m *round.Manifest) { m.Banks[0].Weight++ }) }},
	{"check 1: bank-0001 is in the manifest with another", func(f forgery) { f.Banks[0].Receipts[0].Digest[0]++ }},
	{"check 1: bank-0001 holds two", func(f forgery) { f.Banks[0].Receipts = append(f.Banks[0].Receipts, Held{}) }},
	{"check 1: the manifest has 1 banks that are not", func(f forgery) {
		f.manifest(func(m *round.Manifest) { m.Banks = append(m.Banks, round.Entry{Bank: "stranger", Weight: 1}) })
	}},
	{"check 1: the manifest has 1 banks and a quorum of 1", func(f forgery) { f.manifest(func(m *round.Manifest) { m.Banks, m.Quorum = m.Banks[:1], 1 }) }},
	{"check 2: bank-0001 could have finished", func(f forgery) {
		f.Banks[0].Receipts = nil
		f.manifest(func(m *round.Manifest) { m.Banks = m.Banks[1:] })
	}},
	{"check 3: the published sum has the fingerprint", func(f forgery) { f.Banks[2].Receipts[0].Sent[0]++ }},
	{"check 3: the aggregate", func(f forgery) { f.Aggregate[0]++ }},
	{"check 3: the sum could not be audited", func(f forgery) { f.cluster.Audit.Problem = "gone" }},
	{"check 4: a decrypted parameter is 0.0011", func(f forgery) { f.Accuracy.MaxError = 0.0011 }},
	{"check 4: a decrypted parameter is NaN", func(f forgery) { f.Accuracy.MaxError = math.NaN() }},
	{"check 4: 20010 of 20011", func(f forgery) { f.Accuracy.Parameters-- }},
	{"check 4: generator 0: marker", func(f forgery) { f.Accuracy.Problem = "marker" }},
	{"check 5: bank-0001 read other bytes", func(f forgery) { f.Banks[0].Differs = true }},
	{"check 5: bank-0002 read other bytes", func(f forgery) { f.Banks[1].Manifest[0]++ }},
	{"check 5: bank-0003 read other bytes", func(f forgery) { f.Banks[2].Polled = []Sighting{{Number: 1}} }},
	{"check 5: bank-0001 saw rounds go backwards", func(f forgery) { f.Banks[0].Backwards = "2, then 1" }},
	{"check 5: bank-0001 did not get", func(f forgery) { f.Banks[0].DoneAt = 0 }},
	{`check 6: bank-0001 expected [duplicate] for its upload, and the answer was "accepted"`, func(f forgery) {
		f.attempt(Attempt{What: "upload", Answer: accepted, Want: []refusal.Code{refusal.Duplicate}})
	}},
	{`the answer was "unanswered"`, func(f forgery) { f.attempt(Attempt{Answer: unanswered, Want: []refusal.Code{refusal.BadUpdate}}) }},
	{"check 6: bank-0001 began its upload after the close", func(f forgery) { f.Banks[0].Attempts[0].BegunAt = f.cluster.EndedAt + 1 }},
	{"before the close that the round had closed", func(f forgery) {
		f.manifest(func(m *round.Manifest) { m.ClosedAt = m.ClosedAt.Add(time.Minute) })
		f.attempt(Attempt{Answer: refusal.RoundClosed, Want: []refusal.Code{refusal.RoundClosed}})
	}},
	{"check 6: bank-0001 had two uploads accepted", func(f forgery) { f.Banks[0].Attempts = slices.Repeat(f.Banks[0].Attempts, 2) }},
	{"check 7: bank-0001 was answered without TLS", func(f forgery) { f.Banks[0].Plaintext = 1 }},
	{"check 7: the nodes report no fsync", func(f forgery) { f.cluster.Usage.Fsyncs = 0 }},
	{"check 7: shard 0 is on", func(f forgery) { f.cluster.Placement[0][0] = f.cluster.Placement[0][2] }},
	{"check 9: the round closed after", func(f forgery) { f.manifest(func(m *round.Manifest) { m.Banks = m.Banks[1:] }) }},
	{"check 9: the manifest puts the close at", func(f forgery) {
		f.manifest(func(m *round.Manifest) { m.ClosedAt = m.ClosedAt.Add(time.Hour) })
	}},
	{"check 8: the round had not published", func(f forgery) { f.cluster.Manifest = nil }},
	{"check 8: the round could not be opened", func(f forgery) { *f.cluster = ClusterRound{Number: 1} }},
}

func TestEveryCheckCanFail(t *testing.T) {
	t.Parallel()
	w := parse(t, 1, 3, 2, 600, "[arrival]\nlink_mb_s = 50")
	good := play(t, w, ownOptions(t))
	pass(t, w, good)
	text, err := json.Marshal(good)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range forgeries {
		var records []*Record
		if err := json.Unmarshal(text, &records); err != nil {
			t.Fatal(err)
		}
		test.forge(forgery{t, &records[0].Rounds[0], &records[0].Cluster.Rounds[0]})
		report, err := Judge(w, records)
		if err != nil {
			t.Errorf("%s: %v", test.want, err)
		} else if report.OK || !strings.Contains(strings.Join(report.Violations, "\n"), test.want) {
			t.Errorf("want %q among %q", test.want, report.Violations)
		}
	}
}

func TestIdealClose(t *testing.T) {
	const link = "[arrival]\nlink_mb_s = 1" // so an update takes 2 s
	for groups, want := range map[string]float64{
		"":                                      2,
		group(workload.Slow, "link_mb_s = 0.5"): 4,
		group(workload.Restart, "fraction = 0.25"):                                      2.5,
		group(workload.Resume, "delay_s = 3"):                                           5,
		group(workload.Absent, ""):                                                      10,
		group(workload.Absent, "") + group(workload.Late, "delay_s = 5"):                17,
		group(workload.Slow, "link_mb_s = 0.1") + group(workload.Slow, "link_mb_s = 1"): 10,
		group(workload.Absent, "") + group(workload.WrongKey, ""):                       math.Inf(1),
	} {
		if got := idealOf(parse(t, 1, 4, 3, 10, link+groups), 1, 2e6).close; got != want {
			t.Errorf("the ideal close is %g, not %g, with%s", got, want, groups)
		}
	}
}

func TestPercentilesAreNearestRanks(t *testing.T) {
	lines := make([]Timeline, 300)
	for i := range lines {
		lines[i].DoneS = float64(i + 1)
	}
	if got, slowest := rank(lines, func(l Timeline) float64 { return l.DoneS }); got != (Spread{150, 297, 300}) || slowest[0].DoneS != 300 {
		t.Errorf("%v, %v", got, slowest)
	}
}

func TestOnlyLossForGoodExcusesARound(t *testing.T) {
	placement := []round.ReplicaSet{{"c", "d", "e"}}
	for _, test := range []struct {
		fault   string
		nodes   string
		lacking []api.Lack
		doomed  bool
	}{
		{"action = 'kill'", "a b", nil, true},
		{"action = 'kill'\nfor_s = 5", "a b c d e", nil, false},
		{"action = 'kill'", "a d", nil, false},
		{"action = 'rollback'\nfor_s = 5", "a b", nil, false},
		{"action = 'wipe'\nfor_s = 5", "c d e", nil, true},
		{"action = 'wipe'\nfor_s = 5", "d e", nil, false},
		{"action = 'wipe'\nfor_s = 5", "d e", []api.Lack{{Shard: 0}}, true},
		{"action = 'wipe'\nfor_s = 5", "d", []api.Lack{{Shard: 0}}, false},
	} {
		w := parse(t, 1, 3, 3, 1, "[[fault]]\nat = 'close'\n"+test.fault)
		health := map[round.NodeName]api.Health{"a": {LedgerRole: "leader"}, "b": {LedgerRole: "voter"}, "c": {LedgerRole: "voter", Lacking: test.lacking}, "d": {}, "e": {}}
		strikes := []fault.Strike{{Round: 1, Fired: true, Nodes: strings.Fields(test.nodes)}}
		if got := doomedBy(w, strikes, health, placement); (got != "") != test.doomed {
			t.Errorf("%+v: %q", test, got)
		}
	}
}
