package rules_test

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// TestScenarios plays testdata/scenarios. A line is a command of federation.do
// and, after "->", the answer that it must get; without one, that is "ok". The answer
// "refused: WORDS" is any error with those words. Each script starts by naming its promise.
func TestScenarios(t *testing.T) {
	paths, _ := filepath.Glob("testdata/scenarios/*.txt")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.HasPrefix(string(script), "# Promise") {
				t.Error("the script does not start with the promise that it is about")
			}
			finished := false
			defer func() {
				if promise, _, _ := strings.Cut(string(script), "\n"); !finished {
					t.Error("the script did not reach its end:", promise)
				}
			}()
			play(t, string(script))
			finished = true
		})
	}
}

func play(t testing.TB, script string) *federation {
	f := newFederation(testGenesis())
	var promise, paragraph string
	lines := strings.Split(script, "\n")
	for i, line := range lines {
		switch {
		case strings.HasPrefix(line, "# Promise"):
			promise = line
		case strings.HasPrefix(line, "#") && i > 0 && strings.HasPrefix(lines[i-1], "#"):
			paragraph += "\n" + line
		case strings.HasPrefix(line, "#"):
			paragraph = line
		}
		line, _, _ = strings.Cut(line, "#")
		command, want, given := strings.Cut(line, "->")
		want = strings.TrimSpace(want)
		if !given {
			want = "ok"
		}
		if words := strings.Fields(command); len(words) > 0 {
			got := f.do(words[0], words[1:])
			reason, isRefusal := strings.CutPrefix(want, "refused: ")
			if got != want && !(isRefusal && strings.HasPrefix(got, "refused: ") && strings.Contains(got, reason)) {
				t.Fatalf("line %d: %s-> %s, want %s\n%s\n%s", i+1, command, got, want, promise, paragraph)
			}
		}
	}
	return f
}

var testKey = round.Key{ID: round.KeyID{1}, Residue: residue.Literal{
	Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1000,
}}

// testGenesis has nodes a to d, and banks x, y and z with caps of 10. Its
// rounds have two shards, a quorum of two and a deadline of a minute.
func testGenesis() policy.Genesis {
	return policy.Genesis{
		Settings: policy.Settings{AlwaysCut: true, Key: testKey, Quorum: 2, Deadline: time.Minute, RetainRounds: 1},
		Members:  []policy.Member{{Bank: "x", Cap: 10}, {Bank: "y", Cap: 10}, {Bank: "z", Cap: 10}},
		Nodes:    []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
	}
}

// federation stands in for the ledger, the nodes and the banks.
type federation struct {
	*rules.State
	kits     *roundtest.Federation
	operator string
	note     string // of the next upload
	since    time.Duration
	starts   int
	keys     map[round.NodeName]ed25519.PrivateKey
	claims   map[round.Bank]*record.Claim

	holdings map[round.NodeName]round.Holding
	spans    []round.Span // of the last upload
	// following, if not nil, has the only groups whose receipts the node that runs a rule has read.
	following []int
	// models has every model's state, of which State is one, and oldView an earlier state of the first.
	models  map[string]*rules.State
	oldView rules.State
}

func newState(head round.Head, policy policy.Policy) *rules.State {
	s := rules.State{Head: head, Policy: policy, Complaints: map[round.Number][]*record.Complaint{}}
	return s.Copy()
}

func newFederation(g policy.Genesis) *federation {
	kits := roundtest.New()
	first := newState(*must.Get(g.Head()), kits.Policy(g))
	f := &federation{
		kits: kits, operator: "olga", State: first, models: map[string]*rules.State{policy.FirstModel: first},
		keys: map[round.NodeName]ed25519.PrivateKey{}, claims: map[round.Bank]*record.Claim{},
		holdings: map[round.NodeName]round.Holding{},
	}
	for _, node := range g.Nodes {
		f.restart(node.Name)
	}
	return f
}

func (f *federation) do(command string, args []string) string {
	args = append(args, "", "", "")
	bank, node := round.Bank(args[0]), round.NodeName(args[0])
	number := func(i int) uint64 { n, _ := strconv.ParseUint(args[i], 10, 64); return n }
	n, duration := round.Number(number(0)), time.Duration(number(0))*time.Second
	switch command {
	case "cadence": // SECONDS
		f.Settings.Cadence = duration
	case "for-jobs":
		f.Settings.ForJobs = true
	case "job": // BANKS, which the following uploads name as the members of their job
		f.note = "job of " + round.Among(strings.Fields(strings.Join(args, " "))).String()
	case "manual":
		f.Settings.Manual = true
	case "at": // SECONDS since the newest round opened
		f.since = duration
	case "next":
		s, now := f.view(), time.Now().UTC().Truncate(time.Millisecond)
		return f.apply(s.Next(rules.Clock{Now: now, SinceOpening: f.since, Overdue: rulestest.Overdue(f.kits, s)}))
	case "open": // ROUND
		return f.order(policy.Instruction{Open: n})
	case "abandon": // ROUND
		return f.order(policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: "a test"}})
	case "abandon-empty": // ROUND
		return f.order(policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: "a test", IfEmpty: true}})
	case "await-key": // ID
		return f.order(policy.Instruction{AwaitKey: round.KeyID{byte(number(0))}})
	case "read": // ROUND
		return answer(f.Readable(n))
	case "restart": // NODE
		return f.restart(node)
	case "down": // NODE INCARNATION
		return f.apply(f.MarkDown(node, number(1), true), nil)
	case "placement": // ROUND
		return fmt.Sprint(f.Rounds[n].ResultReplicas, " former ", f.Rounds[n].Former)
	case "upload": // BANK WEIGHT, and then the nodes that ack, if not all
		f.upload(bank, number(1), strings.Fields(strings.Join(args[2:], " ")))
	case "first-key": // BANK: its claim names the key that the federation started with
		f.claims[bank].Key = testKey.ID
	case "commit", "enter": // BANK ROUND. The first saves the entry, and the second leaves it pending.
		c, err := f.view().Commit(round.Number(number(1)), bank, *f.claims[bank])
		if err == nil && command == "commit" {
			c.Save = c.Receipt
		} else if err == nil {
			c.Receipt.NeedsMark = true
		}
		return f.apply(c, err)
	case "resend": // BANK ROUND
		_, err := f.Wants(round.Number(number(1)), f.header(bank, 0), f.claims[bank].Pieces[0].Hash)
		return answer(err)
	case "report":
		// NODE ROUND, and any of: manifest, no-signatures, miscounted, different, unsigned, again, or a signer
		// such as a:expired.
		return f.apply(f.Report(f.report(node, round.Number(number(1)), args[2:])), nil)
	default:
		for _, more := range []func(string, []string) string{
			f.administer, f.settle, f.sumInGroups, f.checkSignatures, f.holdKeys, f.manageModels,
		} {
			if answer := more(command, args); answer != noSuchCommand {
				return answer
			}
		}
		return noSuchCommand
	}
	return "ok"
}

const noSuchCommand = "no such command"

func (f *federation) administer(command string, args []string) string {
	name, node := args[0], round.NodeName(args[0])
	number := func(i int) uint64 { n, _ := strconv.ParseUint(args[i], 10, 64); return n }
	switch command {
	case "cap": // BANK CAP
		return f.order(policy.Instruction{Cap: &policy.CapChange{Bank: round.Bank(name), Cap: number(1)}})
	case "weights": // BANK LEAST CAP
		return f.order(policy.Instruction{Cap: &policy.CapChange{Bank: round.Bank(name), Least: number(1), Cap: number(2)}})
	case "tighten": // ID BANKS LEAST_TOTAL, which rotates to a key that needs so much weight
		key := testKey
		key.ID[0], key.Residue.LightBanks, key.Residue.LightWeight = byte(number(0)), int(number(1)), number(2)
		return f.order(policy.Instruction{Amend: &policy.Amendment{Key: &key}})
	case "revoke": // NAME ROLE
		return f.order(policy.Instruction{Revoke: &round.Revocation{Role: args[1], Name: name}})
	case "quorum": // BANKS
		return f.order(policy.Instruction{Amend: &policy.Amendment{Quorum: new(int(number(0)))}})
	case "retain": // ROUNDS, and then "now" to expire the others at once
		a := policy.Amendment{RetainRounds: new(int(number(0))), ExpireNow: slices.Contains(args, "now")}
		return f.order(policy.Instruction{Amend: &a})
	case "as": // OPERATOR, who gives the orders from now on
		f.operator = name
	case "propose": // QUORUM LARGEST_SHARE
		return f.order(policy.Instruction{Terms: &round.Terms{Quorum: int(number(0)), LargestPortion: int(number(1))}})
	case "terms":
		return fmt.Sprint(f.Terms.Quorum, " ", f.Terms.LargestPortion)
	case "rotate": // ID MAX_WEIGHT
		key := testKey
		key.ID[0], key.Residue.MaxWeight = byte(number(0)), number(1)
		return f.order(policy.Instruction{Amend: &policy.Amendment{Key: &key}})
	case "shortfall":
		advice, _, _ := strings.Cut(cmp.Or(f.Shortfall(), "none"), " with ")
		return advice
	case "drain": // NODE
		return f.order(policy.Instruction{Drain: node})
	case "keep": // NODE
		return f.order(policy.Instruction{Keep: node})
	case "holds": // NODE says that it has all that it should, but for any of: manifests, rotten, unread, files
		f.holdings[node] = f.holding(node, args[1:])
	case "needed": // NODE
		return cmp.Or(f.StillNeeded(node, f.handover(node, nil)), "no")
	case "remove": // NODE, and then the voters
		return f.apply(
			rulestest.Order(f.kits, f.operator, policy.Instruction{Remove: node}, f.handover(node, args[1:]))(f.State))
	default:
		return noSuchCommand
	}
	return "ok"
}

func (f *federation) order(what policy.Instruction) string {
	return f.apply(rulestest.Order(f.kits, f.operator, what, rules.Handover{})(f.State))
}

func (f *federation) handover(leaving round.NodeName, voters []string) rules.Handover {
	h := rules.Handover{Holdings: f.holdings}
	for _, voter := range voters {
		h.Voters = append(h.Voters, round.NodeName(voter))
	}
	for name, other := range f.models {
		if r := other.Current(); other != f.State && r != nil && r.Involves(leaving) {
			h.OtherModels = "it has shards of " + name
		}
	}
	return h
}

func (f *federation) holding(name round.NodeName, lacks []string) round.Holding {
	node, _ := f.Node(name)
	h := round.Holding{
		Incarnation:          node.Incarnation,
		Finished:             map[round.Number]int64{},
		ManifestsCompleteFor: f.UsableNodes(),
		RereadFor:            f.LastDrain(),
	}
	for n, r := range f.Rounds {
		h.Finished[n] = r.Revision
	}
	for _, lack := range lacks {
		switch lack {
		case "manifests":
			h.ManifestsCompleteFor = nil
		case "rotten":
			h.Unreadable = 1
		case "unread":
			h.RereadFor--
		case "files":
			h.Finished = nil
		}
	}
	return h
}

func (f *federation) restart(name round.NodeName) string {
	f.starts++
	f.keys[name] = ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", f.starts))
	return f.apply(f.Join(round.Node{Name: name, AckKey: f.keys[name].Public().(ed25519.PublicKey)}), nil)
}

func (f *federation) header(bank round.Bank, shard int) record.Header {
	c := f.claims[bank]
	return record.Header{
		Key: c.Key, Round: round.Number(c.Nonce[0]), Bank: bank, Nonce: c.Nonce, Weight: c.Weight,
		Shard: shard, Span: f.spans[shard], Fingerprint: fingerprintOf(bank, shard),
	}
}

func fingerprintOf(bank round.Bank, shard int) residue.Fingerprint {
	return residue.Fingerprint{uint64(bank[0]), uint64(shard + 1)}
}

// upload makes a claim for the newest round. Its nonce remembers which.
func (f *federation) upload(bank round.Bank, weight uint64, ackers []string) {
	r := cmp.Or(f.Rounds[f.Newest], &round.Round{Key: testKey, ResultReplicas: make([]round.ReplicaSet, 2)})
	claim := &record.Claim{Key: r.Key.ID, Nonce: round.Nonce{byte(f.Newest)}, Weight: weight, Note: f.note}
	f.claims[bank] = claim
	if len(ackers) == 0 {
		for _, node := range f.Nodes {
			ackers = append(ackers, string(node.Name))
		}
	}
	f.spans = nil
	for shard := range r.Shards() {
		f.spans = append(f.spans, r.Span(shard))
		h := f.header(bank, shard)
		p := record.PieceClaim{Hash: round.HashOf(h.Bytes()), Fingerprint: h.Fingerprint}
		for _, name := range ackers {
			node, _ := f.Node(round.NodeName(name))
			p.Acks = append(p.Acks,
				record.SignAck(f.keys[node.Name], node.Name, node.Incarnation, record.Acked{Header: h, Hash: p.Hash}))
		}
		claim.Pieces = append(claim.Pieces, p)
	}
	must.Do(claim.Sign(f.kits.Bank(bank), f.Genesis, f.Newest, f.Terms))
}

func (f *federation) report(name round.NodeName, n round.Number, flags []string) rules.Report {
	node, _ := f.Node(name)
	report := rules.Report{
		Round:       n,
		Node:        name,
		Incarnation: node.Incarnation,
		Results:     map[int]round.Result{},
		HasManifest: slices.Contains(flags, "manifest"),
	}
	r := f.Rounds[n]
	if r.IsPublished() && !slices.Contains(flags, "no-signatures") {
		report.Consents = r.GroupsOf(name)
	}
	for _, shard := range r.ShardsOf(name) {
		result := round.Result{Sum: round.Hash{1, byte(shard)}, Aggregate: round.Hash{2, byte(shard)}}
		for _, receipt := range f.ReceiptsInView(n) {
			result.Fingerprint = r.Params.AddScaled(result.Fingerprint, fingerprintOf(receipt.Bank, shard), receipt.Weight)
		}
		if slices.Contains(flags, "miscounted") {
			result.Fingerprint = r.Params.AddScaled(result.Fingerprint, fingerprintOf("x", shard), 1)
		}
		if slices.Contains(flags, "different") {
			result.Aggregate[0]++
		}
		report.Results[shard] = result
	}
	signer := string(name)
	if strings.Contains(flags[0], ":") {
		signer = flags[0]
	}
	known := f.CurrentReport(n, name)
	if maps.Equal(known.Results, report.Results) && known.Signature.Value != nil && !slices.Contains(flags, "again") {
		report.Signature = known.Signature
	} else if statement, err := f.CheckedStatement(r); err == nil && !slices.Contains(flags, "unsigned") {
		report.Signature = must.Get(record.Vouch(f.signer(signer), statement, report.Results)).Signature
	}
	return report
}

// apply commits a change and says what it did.
func (f *federation) apply(c *rules.Change, err error) string {
	if err != nil {
		return answer(err)
	} else if c == nil {
		return "nothing"
	}
	var did []string
	if c.Head != nil {
		if c.Head.Newest > f.Newest {
			f.since = 0
		}
		f.Head = *c.Head
		f.HeadRevision++
	}
	f.Policy, err = f.With(c.Orders...)
	if err != nil {
		return err.Error()
	}
	for _, r := range c.Rounds {
		what := string(r.Phase)
		if was := f.Rounds[r.Number]; was != nil && len(was.Barred) < len(r.Barred) {
			what = fmt.Sprint("without ", r.Barred)
		} else if was != nil && was.Heaviest < r.Heaviest {
			what = fmt.Sprint("knows of weight ", r.Heaviest)
		} else if was != nil && len(was.KeySums) < len(r.KeySums) {
			what = "has its key sums"
		} else if was != nil && len(was.Struck) < len(r.Struck) {
			what = fmt.Sprint("strikes out ", c.Strike.Bank)
		} else if r.IsClosing && !was.IsClosing {
			what = "closing"
		} else if was != nil && was.Phase == r.Phase && was.IsClosing == r.IsClosing {
			what = "moved"
		} else if r.Phase == round.Published {
			what += fmt.Sprintf(" with weight %d after %d", r.TotalWeight, r.Previous)
		}
		f.Revision++
		r.Revision = f.Revision
		f.Rounds[r.Number], did = r, append(did, fmt.Sprintf("%d %s", r.Number, what))
	}
	if r := c.Receipt; r != nil {
		f.AddReceipt(r)
	}
	f.applyToEntries(c)
	did = append(did, f.applyToGroups(c)...)
	if c.Complaint != nil {
		f.Complaints[c.Complaint.Round] = append(f.Complaints[c.Complaint.Round], c.Complaint)
	}
	if r := c.Report; r != nil {
		if f.Reports[r.Round] == nil {
			f.Reports[r.Round] = map[round.NodeName]*rules.Report{}
		}
		f.Reports[r.Round][r.Node] = r
	}
	for _, n := range c.Retire {
		f.ForgetGroups(n)
		delete(f.Reports, n)
	}
	for _, n := range c.Drop {
		delete(f.Rounds, n)
		did = append(did, fmt.Sprintf("%d dropped", n))
	}
	if did == nil {
		return "ok"
	}
	return strings.Join(did, ", ")
}

func answer(err error) string {
	switch {
	case err == nil:
		return "ok"
	case refusal.Is(err, refusal.MissingAcks):
		return fmt.Sprint(refusal.MissingAcks, " ", refusal.From(err).Shards)
	case strings.Contains(err.Error(), "fingerprint"):
		return "miscount"
	case !errors.As(err, new(*refusal.Error)):
		return "refused: " + strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	return string(refusal.From(err).Code)
}
