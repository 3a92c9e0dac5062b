package rules_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// Loops repeat these rules all the time, and a node that lies can call them about any round or node.
func TestRulesDoNothingTwiceAndNothingForWhatIsNotThere(t *testing.T) {
	f := published(t)
	f.apply(f.Join(round.Node{Name: "a", AckKey: []byte{1}}), nil)
	a, _ := f.Node("a")
	nowhere := round.GroupID{Round: 9}
	sums, _ := f.RecordKeySums(9, nil)
	partials, _ := f.ReportPartials(nowhere, "a", []record.PartialSum{{Receipts: 1}}, f.kits.Node("a"), time.Now())
	none, _ := f.ReportPartials(round.GroupID{Round: 2}, "a", nil, f.kits.Node("a"), time.Now())
	for what, change := range map[string]*rules.Change{
		"joining again":             f.Join(a),
		"marking a node up again":   f.MarkDown("a", a.Incarnation, false),
		"marking a stranger down":   f.MarkDown("ab", f.Nodes[1].Incarnation, true),
		"marking a node fast again": f.MarkSlow("a", a.Incarnation, false),
		"marking a stranger slow":   f.MarkSlow("ab", f.Nodes[1].Incarnation, true),
		"marking an old run slow":   f.MarkSlow("a", a.Incarnation-1, true),
		"marking a small cluster":   f.MarkVoter("a", true),
		"a report of no round":      f.Report(rules.Report{Round: 9, Node: "a", Incarnation: a.Incarnation}),
		"a report of an old run":    f.Report(rules.Report{Round: 1, Node: "a", Incarnation: a.Incarnation - 1}),
		"a checkpoint of no round":  f.Checkpoint(nowhere),
		"key sums of no round":      sums,
		"partial sums of no round":  partials,
		"no partial sums":           none,
	} {
		if change != nil {
			t.Errorf("%s changes the ledger", what)
		}
	}
}

func TestOrdersAtTheirEdges(t *testing.T) {
	abandon := func(n round.Number, reason string) policy.Instruction {
		return policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: reason}}
	}
	amend := func(a policy.Amendment) policy.Instruction { return policy.Instruction{Amend: &a} }
	f := published(t)
	for i, c := range []struct {
		order policy.Instruction
		want  string
	}{
		{abandon(2, ""), "bad_request"},
		{abandon(2, strings.Repeat("x", 201)), "bad_request"},
		{abandon(2, strings.Repeat("x", 200)), "2 dropped"},
		{amend(policy.Amendment{ReplaceAfter: new(time.Duration)}), "bad_request"},
		{amend(policy.Amendment{LowBits: new(residue.MinLowBits - 1)}), "bad_request"},
		{amend(policy.Amendment{LowBits: new(residue.MinLowBits)}), "ok"},
		{policy.Instruction{Cap: &policy.CapChange{Bank: "a/b", Cap: 1}}, "bad_request"},
		{policy.Instruction{Mail: 7}, "ok"},
		{policy.Instruction{Mail: 7}, "nothing"},
		{policy.Instruction{BarKeys: []round.KeyID{{7}}}, "ok"},
		{policy.Instruction{BarKeys: []round.KeyID{{7}}}, "nothing"},
		{policy.Instruction{Terms: &f.Terms}, "nothing"},
	} {
		if got := f.order(c.order); got != c.want {
			t.Errorf("%s: order %d gave %s, want %s", onlyOperators, i, got, c.want)
		}
	}
	if len(f.FormerKeys) != 1 {
		t.Errorf("one key was barred, and none was replaced: %v", f.FormerKeys)
	}

	// Each node works the policy out from the orders alone, whatever the ledger says of the rounds.
	for _, at := range []round.Moment{{Newest: 5, Latest: 5}, {Newest: 6, Latest: 4}} {
		_, err := f.Decide(&policy.Order{At: at, Instruction: abandon(5, "a test")}, f.kits.Operator("olga").Self())
		expectRefusal(t, "promise 4, that a published round stays", "giving it up", err, "can be abandoned")
	}
}

func TestARoundsRecordIsHeldToTheOrders(t *testing.T) {
	const promise = "promise 12, that no node can forge a round"
	f := published(t)
	receipt, forged := f.ReceiptsInView(1)[0], *f.Rounds[1]
	forged.LowBits++
	expectRefusal(t, promise, "a receipt under other low bits", f.CheckReceipt(&forged, receipt), "the key and the terms")

	open := f.Rounds[2]
	f.order(policy.Instruction{Abandon: &policy.Abandonment{Round: 2, Reason: "a test"}})
	expectRefusal(t, promise, "a round that was given up", f.CheckRound(open), "which an operator gave up")
	expectRefusal(t, promise, "an order from after the opening", f.CheckOrdersOf(open), "")
}

func TestARevokedBanksReceiptCountsOnlyInARoundThatHadOpened(t *testing.T) {
	const promise = "promise 12, that a revoked bank's key signs nothing"
	f := published(t)
	f.do("commit", []string{"x", "2"})
	receipt := f.ReceiptsInView(2)[0]
	revoking := f.Policy
	for newest, want := range map[round.Number]string{2: "", 1: "revoked"} {
		revoking.Revoked = round.Revocations{{Role: "bank", Name: "x"}: {Newest: newest}}
		expectRefusal(t, promise, "a receipt", revoking.CheckReceipt(f.Rounds[2], receipt), want)
	}
	expectRefusal(t, promise, "a call", revoking.CheckRevoked("bank", "x", ""), "revoked")
}

func TestAComplaintCountsOnlyUnderItsOwnRound(t *testing.T) {
	f := published(t)
	complaint := must.Get(record.Complain(f.kits.Bank("x"), f.Genesis, 1, record.Forged))
	f.Complaints = map[round.Number][]*record.Complaint{1: {&complaint}, 2: {&complaint}}
	if len(f.ComplaintsAbout(1)) != 1 || len(f.ComplaintsAbout(2)) > 0 {
		t.Error("promise 12: a node can move a bank's complaint to another round")
	}
}

func TestARestoreLosesOnlyTheRoundsAfterItsBackup(t *testing.T) {
	f := play(t, "next -> 1 open\nabandon 1 -> 1 dropped")
	for _, c := range []struct {
		at   round.Moment
		gaps int
	}{{round.Moment{Newest: 1, Latest: 1}, 1}, {round.Moment{Newest: 3, Latest: 1}, 2}, {round.Moment{Newest: 3}, 1}} {
		p := f.Policy
		resume := &policy.Order{At: c.at, Instruction: f.kits.Resume(&p, c.at.Newest+1)}
		must.Get(p.Decide(resume, f.kits.Operator("olga").Self()))(&p)
		if _, isGone := p.Gaps.Of(1); !isGone || len(p.Gaps) != c.gaps {
			t.Errorf("promise 4, that an abandoned round never publishes: a restore at %v leaves the gaps %v", c.at, p.Gaps)
		}
	}
}

// Two nodes can vouch for any bytes, so a bank must not trust a manifest's own numbers either.
func TestAManifestsOwnNumbersAreBounded(t *testing.T) {
	f := published(t)
	for want, spoil := range map[string]func(*record.Manifest){
		"number of low bits": func(m *record.Manifest) { m.LowBits = 1 },
		"further back": func(m *record.Manifest) {
			m.Round, m.Previous = 100, 99
			for n := range round.Number(65) {
				m.Shortcuts = append(m.Shortcuts, round.Link{Round: 98 - n})
			}
		},
	} {
		m := f.ManifestOf(f.Rounds[1])
		spoil(m)
		expectRefusal(t, "promise 12, that no node can forge a result", "a manifest", m.Check(), want)
	}
}

func TestAReplacedKeyIsNamedOnlyForTheRoundThatWasUnderWay(t *testing.T) {
	f := play(t, "next -> 1 open\nrotate 2 1000")
	expect := func(when string, want bool) {
		t.Helper()
		if (f.KeyForUploads(1) != round.KeyID{}) != want {
			t.Errorf("promise 12, that no node brings back an old key: %s, that round 1 has one is %v", when, !want)
		}
	}
	expect("while it is open", true)
	open := f.Rounds[1]
	delete(f.Rounds, 1)
	expect("without its record", false)
	f.Rounds[1], f.Rounds[2], f.Newest = open, open, 2
	expect("once another has opened", false)
	delete(f.Rounds, 2)
	f.Newest = 1
	f.do("abandon", []string{"1"})
	f.Rounds[1] = open
	expect("if a node brings it back after it was given up", false)
}

func TestAnAckCountsOnlyForShardsThatTheClaimHas(t *testing.T) {
	f := published(t)
	for _, shards := range [][]int{{0, 2}, {0, -1}} {
		claim := *f.claims["x"]
		claim.Pieces = slices.Clone(claim.Pieces)
		claim.Pieces[0].Acks = slices.Clone(claim.Pieces[0].Acks)
		for i := range claim.Pieces[0].Acks {
			claim.Pieces[0].Acks[i].Shards = shards
		}
		if _, err := f.Commit(2, "x", claim); !refusal.Is(err, refusal.MissingAcks) {
			t.Errorf("promise 1, that a receipt takes two acks: acks for the shards %v give %v", shards, err)
		}
	}
}

func TestWhichGroupsANodeFollows(t *testing.T) {
	one, two := [][]round.ReplicaSet{{{"a"}}}, [][]round.ReplicaSet{{{"a"}}, {{"b"}}}
	for what, c := range map[string]struct {
		rounds []round.Round
		want   []int
	}{
		"no round":                   {nil, []int{0}},
		"two groups":                 {[]round.Round{{Groups: two}}, []int{1}},
		"a retired round of two":     {[]round.Round{{Groups: two, Phase: round.Retired}}, []int{0}},
		"two groups after one":       {[]round.Round{{Groups: one}, {Groups: two}}, []int{0, 1}},
		"two after one that retired": {[]round.Round{{Groups: one, Phase: round.Retired}, {Groups: two}}, []int{1}},
	} {
		s := new(rules.State).Copy()
		for i := range c.rounds {
			s.Rounds[round.Number(i+1)] = &c.rounds[i]
		}
		if got := s.GroupsFor("b"); !slices.Equal(got, c.want) {
			t.Errorf("promise 3, that a replica sees its group's receipts: with %s it follows %v, want %v", what, got, c.want)
		}
	}
}

func TestARoundThatIsOverKeepsItsCountAndTakesNoMoreRecords(t *testing.T) {
	f := published(t)
	r, id := f.Rounds[1], round.GroupID{Round: 1}
	if !f.IsReceiptInView(1, "x") || f.Summarize(round.GroupID{Round: 9}, true) != nil {
		t.Error("a receipt is not in the view, or a round that does not exist has a summary")
	}
	f.ForgetGroups(1)
	r.Phase, f.Followed = round.Retired, []int{1}
	if _, known := f.ReceiptOf(1, "x"); !known || f.ReceiptCount(r) != 2 {
		t.Errorf("promise 4, that a published round never changes: it has %d banks", f.ReceiptCount(r))
	}
	f.Followed = nil
	if f.NewPartialReport(id, "a", []record.PartialSum{{Receipts: 1}}) != nil {
		t.Error("a retired round takes a report, which nothing would delete")
	}
}

func TestAnAddedModelCopiesOnlyANewerAndDifferentListOfNodes(t *testing.T) {
	first, added := new(rules.State), new(rules.State)
	first.Nodes, first.HeadRevision = []round.Node{{Name: "a"}}, 5
	added.Model, added.FirstOrders, added.NodesAsOf = "cards", 3, 5
	if added.CopyNodes(first) != nil || added.FederationOrders() != 3 {
		t.Error("promise 10: it copies a list that is no newer, or counts its own orders for a drain")
	}
	added.Nodes, added.NodesAsOf = first.Nodes, 4
	if added.CopyNodes(first) != nil {
		t.Error("it copies a list that it has")
	}
}

func TestASuspendedBankIsNotWaitedFor(t *testing.T) {
	if f := play(t, "cap z 0\nnext -> 1 open"); f.Rounds[1].Banks != 2 || f.Rounds[1].GroupBanks[0] != 2 {
		t.Errorf("the round waits for %d banks, in groups of %v", f.Rounds[1].Banks, f.Rounds[1].GroupBanks)
	}
}

// Every node works the policy out for itself, so a node that files the order for the operator gains nothing.
// An operator whose own program skips the checks of 'round resume' must get no further.
func TestNodesResumeOnlyTheConfirmedRestoreAndWithoutThoseStruckOff(t *testing.T) {
	f := play(t, "next -> 1 open")
	s := *f.State
	s.Newest, s.RestoredAt, s.Restore = 8, 9, 97
	bank, stranger := s.Roster()[0].Bank, round.Revocation{Role: "bank", Name: "enrolled-later"}
	for what, c := range map[string]struct {
		id        round.RestoreID
		struckOff []round.Revocation
		refusal   string
	}{
		"another restore":     {194, nil, "confirmed restore 194"},
		"a bank":              {97, []round.Revocation{{Role: "bank", Name: string(bank)}}, "struck off"},
		"the operator itself": {97, []round.Revocation{{Role: "operator", Name: "olga"}}, "struck off"},
		"a long list":         {97, slices.Repeat([]round.Revocation{stranger}, 1000), ""},
	} {
		confirmed := policy.Confirmation{FirstRound: 9, Restore: c.id, StruckOff: c.struckOff}
		resume := policy.Instruction{Resume: true, Confirmation: f.kits.ConfirmAs(confirmed, s.BaseKeyIn(9))}
		signed := must.Get(s.Tip().Sign(f.kits.Operator("olga"), time.Now(), resume))
		change, err := s.CarryOut(signed, time.Now(), rules.Handover{})
		if c.refusal != "" {
			expectRefusal(t, "promise 4 and 12, after a restore", what, err, c.refusal)
		} else if change == nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestARestoredClusterGoesOnOnlyUnderTheKeyThatTheAuthorityConfirms(t *testing.T) {
	const promise = "promise 12, that an expelled bank's key is not used after a restore"
	f := play(t, "next -> 1 open")
	own, other := f.BaseKeyIn(9), round.KeyID{9}
	resume := func(c *policy.Confirmation) (policy.Policy, error) {
		tip := policy.Tip{Position: f.Position(), Moment: round.Moment{Newest: 8}}
		what := policy.Instruction{Resume: true, Confirmation: c}
		return f.With(must.Get(tip.Sign(f.kits.Operator("olga"), time.Now(), what)))
	}
	changed, shortened := f.kits.Confirm(9, own, other), f.kits.Confirm(9, other, own)
	changed.Key, shortened.Replaced = own, nil
	for what, c := range map[string]*policy.Confirmation{
		"no confirmation": nil, "another restore's": f.kits.Confirm(5, own), "a newer key": f.kits.Confirm(9, own, other),
		"another authority's": roundtest.New().Confirm(9, own), "a changed key": changed, "a changed list": shortened,
	} {
		if _, err := resume(c); err == nil {
			t.Errorf("%s: the rounds go on with %s", promise, what)
		}
	}
	p := must.Get(resume(f.kits.Confirm(9, other, own)))
	if !p.IsLeakedAndReplaced(other) || p.IsLeakedAndReplaced(own) || !slices.Contains(p.FormerKeys, other) {
		t.Errorf("%s: a key that only the authority knew to be replaced can still come into use", promise)
	}
}
