package rules_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// expectRefusal fails unless err has some words, or is nil if there are none.
func expectRefusal(t *testing.T, promise, what string, err error, words string) {
	t.Helper()
	if (err == nil) != (words == "") || err != nil && !strings.Contains(err.Error(), words) {
		t.Errorf("%s: %s gave %v, want %q", promise, what, err, words)
	}
}

const onlyOperators = "promise 12, that only an operator's signed order changes anything"

// signText signs any text as an order.
func signText(by *identity.Credentials, text string) *policy.SignedOrder {
	return &policy.SignedOrder{Text: text, Signature: must.Get(by.Sign("order", []byte(text)))}
}

func TestNodesAndBanksRefuseTheSameForgedOrders(t *testing.T) {
	f := play(t, "revoke mallory operator\nnext -> 1 open")
	olga, enrol := f.kits.Operator("olga"), policy.Instruction{Cap: &policy.CapChange{Bank: "u", Cap: 1}}
	sign := func(by *identity.Credentials, what policy.Instruction) *policy.SignedOrder {
		return must.Get(f.Tip().Sign(by, time.Now(), what))
	}
	good, elsewhere := sign(olga, enrol), f.Tip()
	elsewhere.Position.Hash[0]++
	expired := f.kits.Issue(identity.Subject{
		Role: identity.Operator, Name: "olga", NotAfter: time.Now().Add(-time.Minute),
	})
	for what, c := range map[string]struct {
		order *policy.SignedOrder
		want  string
	}{
		"no order":               {nil, "empty"},
		"a changed text":         {&policy.SignedOrder{Text: good.Text + " ", Signature: good.Signature}, "does not match"},
		"a node's signature":     {sign(f.kits.Node("a"), enrol), "is not a operator"},
		"another's name":         {signText(f.kits.Operator("otto"), good.Text), "was signed by"},
		"an expired certificate": {sign(expired, enrol), "had expired"},
		"a revoked operator":     {sign(f.kits.Operator("mallory"), enrol), "revoked"},
		"no instruction":         {sign(olga, policy.Instruction{}), "exactly one"},
		"two instructions":       {sign(olga, policy.Instruction{Open: 2, Drain: "a"}), "exactly one"},
		"an unknown field":       {signText(olga, `{"later":1,`+good.Text[1:]), "cannot be read"},
		"too many bytes":         {signText(olga, good.Text+strings.Repeat(" ", 4<<10)), "such an order may have at most"},
		"far too many bytes":     {signText(olga, good.Text+strings.Repeat(" ", 192<<10)), "share fewer tensors"},
		"another chain":          {must.Get(elsewhere.Sign(olga, time.Now(), enrol)), "order"},
	} {
		_, err := f.CarryOut(c.order, time.Now(), rules.Handover{})
		expectRefusal(t, onlyOperators, "carrying out "+what, err, c.want)
		_, err = f.With(c.order)
		expectRefusal(t, onlyOperators, "a ledger with "+what, err, c.want)
		_, _, err = policy.ReadLog(olga, f.Genesis, append(slices.Clone(f.Orders), c.order))
		expectRefusal(t, onlyOperators, "a log with "+what, err, c.want)
	}

	// An order that is sent again does nothing, and one that has been overtaken must be signed again.
	overtaken := sign(olga, policy.Instruction{Drain: "a"})
	for _, step := range []struct {
		order *policy.SignedOrder
		want  string
	}{{good, "ok"}, {good, "nothing"}, {f.Orders[0], "nothing"}, {overtaken, "unavailable"}} {
		if got := f.apply(f.CarryOut(step.order, time.Now(), rules.Handover{})); got != step.want {
			t.Errorf("%s: %s gave %s, want %s", onlyOperators, step.order.Peek(), got, step.want)
		}
	}
	end := f.Position()
	if !f.Extends(round.Position{}) || !f.Extends(end) ||
		f.Extends(round.Position{Count: end.Count}) || f.Extends(round.Position{Count: end.Count + 1}) {
		t.Errorf("%s: a node could not tell that the chain of orders has been cut or replaced", onlyOperators)
	}
}

func TestTheLogSaysWhatEachOrderDidAndFromWhichRound(t *testing.T) {
	f := play(t, `
		manual
		open 1 -> 1 open
		abandon 1 -> 1 dropped
		cap u 5
		weights u 2 5
		cap u 0
		quorum 3
		rotate 2 1000
		propose 3 50
		drain a
		keep a
		revoke z bank
		reshape 100`)
	actions, revoked, err := policy.ReadLog(f.kits.Bank("x"), f.Genesis, f.Orders)
	must.Do(err)
	for i, want := range []string{
		"open round 1", "abandon round 1: a test", "let u take part with a cap of 5 from round 2",
		"let u take part with weights of 2 to 5 from round 2",
		"suspend u from round 2", "set quorum 3 from round 2", "set key 02",
		"propose a quorum of 3 and a largest portion of 50% from round 2",
		"drain a", "stop draining a", "revoke bank z", "give the model 100 parameters within",
	} {
		if !strings.HasPrefix(actions[i].What, want) {
			t.Errorf("order %d reads %q, want %q", i+1, actions[i].What, want)
		}
	}
	if !maps.Equal(revoked, f.Revoked) {
		t.Errorf("%s: a bank reads the revocations %v, and a node %v", onlyOperators, revoked, f.Revoked)
	}
	for what, want := range map[*policy.Instruction]string{
		{Remove: "a"}: "remove a", {Resume: true}: "resume with round 1",
		{Revoke: &round.Revocation{Serial: "1f"}}: "revoke certificate 1f",
		{
			AddModel: &policy.NewModel{Name: "cards", Terms: round.Terms{Quorum: 3}},
		}: "add model cards, with a quorum of 3 and no limit",
	} {
		if got := (&policy.Order{Instruction: *what}).String(); !strings.HasPrefix(got, want) {
			t.Errorf("an order reads %q, want %q", got, want)
		}
	}
}

func TestARepeatedOrderNamesTheRoundOfTheFirst(t *testing.T) {
	f := play(t, `
		next -> 1 open
		cap u 5
		abandon 1 -> 1 dropped
		next -> 2 open
		rotate 2 1000
		abandon 2 -> 2 dropped
		next -> 3 open
		reshape 100
		abandon 3 -> 3 dropped
		next -> 4 open
		quorum 3
		abandon 4 -> 4 dropped
		next -> 5 open`)
	for i, want := range map[int]round.Number{0: 2, 2: 3, 4: 4, 6: 5, 7: 6} {
		repeated := must.Get(f.Tip().Sign(f.kits.Operator("olga"), time.Now(), f.Orders[i].Peek().Instruction))
		if got := f.AppliesFrom(repeated); got != want {
			t.Errorf("%q applies from round %d, want %d", repeated.Peek(), got, want)
		}
	}
	// An order that is in the chain answers for itself, whatever came later.
	first := f.Orders[0]
	f.order(policy.Instruction{Cap: &policy.CapChange{Bank: "u", Cap: 6}})
	if got := f.AppliesFrom(first); got != 2 {
		t.Errorf("the first cap applies from round %d, want 2", got)
	}
}

func TestRevocationsMustNameSomething(t *testing.T) {
	f := play(t, "")
	own := f.kits.Operator("olga").Self()
	for r, want := range map[round.Revocation]string{
		{Serial: "1f"}: "ok", round.Revocation{Serial: "00:2A"}.Canonical(): "ok", {Serial: strings.Repeat("f", 40)}: "ok",
		{Serial: "2B"}: "bad_request", {Serial: "0"}: "bad_request",
		round.Revocation{Serial: "no"}.Canonical(): "bad_request",
		{Serial: strings.Repeat("f", 41)}:          "bad_request", {Serial: "3c", Name: "a"}: "bad_request",
		{Role: "king", Name: "a"}: "bad_request", {Role: "node", Name: "a/b"}: "bad_request",
		{Role: "bank", Name: "stranger"}: "bad_request",
		{Role: "operator", Name: "olga"}: "bad_request", {Serial: own.Serial}: "bad_request",
	} {
		if got := f.order(policy.Instruction{Revoke: &r}); got != want {
			t.Errorf("revoking %+v gave %s, want %s", r, got, want)
		}
	}
}

const banksLearn = "promise 12, that a bank learns of every revocation that a manifest names"

func TestABankReadsJustTheNoticesThatAManifestNames(t *testing.T) {
	f := play(t, `
		revoke mallory operator
		cap u 1
		revoke u bank
		next -> 1 open
		revoke d node
		upload x 1
		upload y 1
		commit x 1
		commit y 1
		at 60
		next -> 1 closed
		revoke c node`)
	until := f.ManifestOf(f.Rounds[1]).Notices
	read := func(orders ...*policy.SignedOrder) ([]policy.Notice, error) {
		return policy.ReadNotices(f.kits.Bank("x"), f.Genesis, until, func(after int) []*policy.SignedOrder {
			return orders[after:min(after+1, len(orders))]
		})
	}
	notices, err := read(f.Notices...)
	known := policy.Notices{}.With(notices...).With(notices...)
	got := fmt.Sprint(len(known.All), known.Revoked)
	if err != nil || got != "2 map[node d:{1 0} operator mallory:{0 0}]" || !known.Has(until) || known.Has(f.Genesis) {
		t.Errorf("%s: it knows of %s, %v", banksLearn, got, err)
	}
	byMallory := must.Get(f.Tip().Sign(f.kits.Operator("mallory"), time.Now(), policy.Instruction{Resume: true}))
	for want, orders := range map[string][]*policy.SignedOrder{
		"are not those":    f.Notices[1:],
		"is not a notice":  f.Orders,
		"does not match":   {{Text: f.Notices[0].Text + " ", Signature: f.Notices[0].Signature}},
		"has been revoked": {f.Notices[0], byMallory},
	} {
		_, err := read(orders...)
		expectRefusal(t, banksLearn, "a false list", err, want)
	}
}

func TestANodeCannotPutItsRevocationOff(t *testing.T) {
	a, far := &round.Revocation{Role: "node", Name: "a"}, round.Moment{Newest: 90, Latest: 80}
	if got := (policy.Notice{At: far, Revoked: a}).Before(5).At; got != (round.Moment{Newest: 90, Latest: 4}) {
		t.Errorf("%s: a revocation that round 5 names counts from %v", banksLearn, got)
	}
	restore := policy.Notices{}.With(policy.Notice{At: round.Moment{Newest: 90, Latest: 2}}.Before(5),
		policy.Notice{Hash: round.Hash{1}, At: far, Revoked: a})
	for n, want := range map[round.Number]bool{2: false, 3: true, 4: true, 5: false, 85: false} {
		resume := policy.Order{At: round.Moment{Newest: 4, Latest: 2}, Instruction: policy.Instruction{Resume: true}}
		abandon := policy.Order{At: resume.At, Instruction: policy.Instruction{Abandon: &policy.Abandonment{Round: 4}}}
		if restore.IsLost(n) != want || resume.GivesUp(n) != want || abandon.GivesUp(n) != (n == 4) {
			t.Errorf("promise 4, that only an operator gives a round up: round %d", n)
		}
	}

	// Giving the order again mends a moment that was too late, and never makes it later.
	f := play(t, "")
	for _, step := range []struct{ signed, counts round.Moment }{
		{far, far}, {round.Moment{Newest: 90, Latest: 7}, round.Moment{Newest: 90, Latest: 7}},
		{round.Moment{Newest: 8, Latest: 7}, round.Moment{Newest: 8, Latest: 7}}, {far, round.Moment{Newest: 8, Latest: 7}},
	} {
		order := must.Get(policy.Tip{Position: f.Position(), Moment: step.signed}.Sign(f.kits.Operator("olga"),
			time.Now(), policy.Instruction{Revoke: a}))
		f.Policy = must.Get(f.With(order))
		_, inLog, _ := policy.ReadLog(f.kits.Bank("x"), f.Genesis, f.Orders)
		restore = restore.With(policy.Notice{Hash: order.Hash(), At: step.signed, Revoked: a})
		if f.Revoked[*a] != step.counts || inLog[*a] != step.counts || restore.Revoked[*a] != step.counts {
			t.Errorf("%s: it counts from %v at a node, %v in the log and %v at a bank, want %v",
				banksLearn, f.Revoked[*a], inLog[*a], restore.Revoked[*a], step.counts)
		}
	}
}

func TestABankChecksHowAModelBegan(t *testing.T) {
	const promise = "promise 12, that a bank takes a model's shape only from a signed order"
	f := play(t, `
		revoke d node
		cap u 1
		add-model loans 100 2 2
		add-model cards 200 2 2
		revoke c node
		reshape 300`)
	bank, olga := f.kits.Bank("x"), f.kits.Operator("olga")
	origin, err := policy.ReadOrigin(bank, f.Genesis, f.Orders, "cards")
	if err != nil || origin.Shape.Order != f.AddedModel("cards").Shape.Order ||
		len(origin.Revoked) != 1 || origin.Revoked[0].Revoked.Name != "d" {
		t.Errorf("%s: %+v, %v", promise, origin, err)
	}
	if shapes, err := policy.ShapesIn(f.Orders); err != nil || len(shapes) != 1 || shapes[0].Order != f.Shape.Order {
		t.Errorf("%s: %+v, %v", promise, shapes, err)
	}
	_, err = policy.ReadOrigin(bank, f.Genesis, f.Orders, "cheques")
	expectRefusal(t, promise, "an unknown model", err, "has no model")
	_, err = policy.ReadOrigin(bank, f.Genesis, f.Orders[1:], "cards")
	expectRefusal(t, promise, "a broken chain", err, "forged")

	// An operator and a node together could put in what no honest node accepts.
	unplanned := shapeOf(100)
	unplanned.Plan.Bound *= 1000
	for _, shape := range []policy.Shape{shapeOf(0), unplanned} {
		added := must.Get(f.Tip().Sign(olga, time.Now(),
			policy.Instruction{AddModel: &policy.NewModel{Name: "bad", Shape: shape}}))
		_, err = policy.ReadOrigin(bank, f.Genesis, append(slices.Clone(f.Orders), added), "bad")
		expectRefusal(t, promise, "a spoilt model", err, "no honest node would accept")
		_, err = policy.ShapesIn([]*policy.SignedOrder{
			must.Get(f.Tip().Sign(olga, time.Now(), policy.Instruction{Reshape: &shape})),
		})
		expectRefusal(t, promise, "a spoilt shape", err, "no honest node would accept")
	}

	// Another start is another model, and there is room for only so many.
	again := *f.Orders[3].Peek().AddModel
	again.InitialDigest[0]++
	if got := f.order(policy.Instruction{AddModel: &again}); got != "bad_request" {
		t.Errorf("%s: the same name with other initial weights gave %s", promise, got)
	}
	for i := range policy.MaxAddedModels {
		again.Name = fmt.Sprint("model-", i)
		f.order(policy.Instruction{AddModel: &again})
	}
	if len(f.Models) != policy.MaxAddedModels {
		t.Errorf("there are %d added models", len(f.Models))
	}
}

func TestARestoredClusterReusesNoRoundAndWaitsForAnOperator(t *testing.T) {
	const promise = "promise 4, that a published round never changes"
	f := published(t)
	expectRefusal(t, promise, "a new cluster's latest round", (&round.Head{}).CheckLatest(), "no round is published")
	expectRefusal(t, promise, "the latest round", f.CheckLatest(), "")
	f.do("abandon", []string{"2"})
	f.do("revoke", []string{"d", "node"})
	var backup policy.Snapshot
	must.Do(json.Unmarshal(must.Get(json.Marshal(f.Snapshot())), &backup))
	olga, g := f.kits.Operator("olga"), testGenesis()
	restore := func(nodes int, orders []*policy.SignedOrder, first round.Number) (policy.Genesis, error) {
		g.Nodes = testGenesis().Nodes[:nodes]
		return rules.Restore(&backup, g, olga, orders, first)
	}
	for _, c := range []struct {
		nodes  int
		orders []*policy.SignedOrder
		first  round.Number
		want   string
	}{
		{3, f.Orders, 2, "had opened"}, {3, f.Orders, 1<<48 + 1, "at most"},
		{2, f.Orders, 9, "at least 3 nodes"}, {4, f.Orders, 9, "revoked for good"},
		{3, f.Orders[:1], 9, "some are missing"},
		{3, append(slices.Clone(f.Orders), nil), 9, "some are missing"}, {3, f.Orders, 3, ""},
	} {
		_, err := restore(c.nodes, c.orders, c.first)
		expectRefusal(t, promise, "a restore", err, c.want)
	}

	g = must.Get(restore(3, f.Orders, 9))
	f.State = newState(*must.Get(g.Head()), must.Get(f.kits.Policy(g).With(g.Past.Orders...)))
	expectRefusal(t, promise, "the latest round after a restore", f.CheckLatest(), "is unknown")
	resume := policy.Instruction{Resume: true}
	reads := func() string {
		return fmt.Sprint(answer(f.Readable(1)), " ", answer(f.Readable(2)),
			" ", answer(f.Readable(8)), " ", answer(f.Readable(9)))
	}
	for i, step := range [][2]string{
		{f.do("next", nil), "nothing"}, {f.do("open", []string{"9"}), "bad_request"},
		{reads(), "ok abandoned abandoned not_published"},
		{f.order(resume), "ok"}, {f.order(resume), "nothing"}, {reads(), "ok abandoned abandoned not_published"},
		{fmt.Sprint(len(f.Gaps), len(f.Notices)), "1 2"}, {f.do("next", nil), "9 open"},
		{fmt.Sprint(f.AppliesFrom(must.Get(f.Tip().Sign(olga, time.Now(), resume)))), "9"},
	} {
		if step[0] != step[1] {
			t.Errorf("%s: step %d after a restore gave %s, want %s", promise, i, step[0], step[1])
		}
	}
}

func TestAnAddedModelNamesTheKeyThatItsOwnIsDerivedFrom(t *testing.T) {
	f, shape := play(t, ""), shapeOf(100)
	shape.BaseKey = testKey.ID
	f.order(policy.Instruction{AddModel: &policy.NewModel{Name: "cards", Shape: shape, Terms: f.Terms}})
	f.do("model", []string{"cards"})
	if f.BaseKeyIn(1) != testKey.ID {
		t.Errorf("promise 4, that a bank encrypts only under the current key: it is told to use %s", f.BaseKeyIn(1))
	}
}
