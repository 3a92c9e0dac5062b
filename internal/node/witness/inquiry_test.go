package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func (x *cluster) forgeNodes(change func([]round.Node) []round.Node) {
	x.Commit(func(s *rules.State) (*rules.Change, error) {
		head := s.Head
		head.Nodes = change(slices.Clone(head.Nodes))
		return &rules.Change{Head: &head}, nil
	})
}

func withoutTheFirst(nodes []round.Node) []round.Node { return nodes[1:] }

func TestAForgerCannotHideAWitnessFromANodeThatHasMetIt(t *testing.T) {
	for _, hide := range []func([]round.Node) []round.Node{
		withoutTheFirst,
		func(nodes []round.Node) []round.Node { nodes[0].PeerURL = "https://elsewhere"; return nodes },
		func(nodes []round.Node) []round.Node { nodes[0].Down, nodes[0].Draining = true, true; return nodes },
	} {
		withCluster(t, 3, nil, func(x *cluster) {
			a, b := x.start("a"), x.start("b")
			stop := b.RunLoops(b.report)
			<-a.greet(x.Context()).done
			pass(time.Second)
			stop()
			x.Receive(0)
			must.Do(a.confirm("bank-0"))
			x.DeleteReceipts()
			x.Receive(1)
			x.Step()
			x.forgeNodes(hide)
			b = b.restart()
			b.RunLoops(b.report)
			b.StoreResults(nil, 0, 1)
			x.ExpectAfter(never, noDroppedReceipt+", a voucher", b.vouches)
			b.expectObjection("a says that it has seen the receipt of bank-0")

			// That is only its word, so it must count for nothing once the node is revoked.
			x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("a"))})
			x.ExpectAfter(0, "the voucher", b.vouches)
		})
	}
}

func TestANodeForgetsAnotherOnlyOnAnOperatorsOrder(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		<-a.greet(x.Context()).done
		isAsked := func() bool {
			return slices.ContainsFunc(b.toAsk(), func(n round.Node) bool { return n.Name == "a" })
		}
		x.forgeNodes(withoutTheFirst)
		if !isAsked() {
			t.Error("a forger can have a node forgotten")
		}
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			signed, err := s.Tip().Sign(kits.Operator("ops"), time.Now(), policy.Instruction{Remove: "a"})
			return &rules.Change{Head: new(s.Head), Orders: []*policy.SignedOrder{signed}, FirstOrder: 1}, err
		})
		if isAsked() {
			t.Error("each round still waits for a node that was removed")
		}
	})
}

// A thief has used a node's key. The node gets a new one, and keeps its name.
func TestWhatWasSaidWithAStolenKeyStopsNothingOnceThatKeyIsRevoked(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		b, stolen := x.start("b"), kits.Issue(identity.Subject{Role: identity.Node, Name: "a"}).Self()
		say := func(by identity.Identity, closed round.Number) {
			commitment := api.Commitment{Lists: api.Lists{Round: closed}, By: by}
			must.Get(b.Testify("a", &api.Inquiry{Word: api.Word{Commitment: commitment}}))
		}
		x.Receive(0)
		say(stolen, 1<<40)
		if b.confirm("bank-0") == nil {
			t.Fatal("the node does not heed another's word")
		}
		x.Order(policy.Instruction{Revoke: &round.Revocation{Serial: stolen.Serial}})
		if err := b.confirm("bank-0"); err != nil {
			t.Errorf("after the revocation: %v", err)
		}
		say(stolen, 1<<41) // in a call that it had begun before
		if err := b.confirm("bank-0"); err != nil {
			t.Errorf("once the revoked key has spoken again: %v", err)
		}
		say(kits.Node("a").Self(), 2)
		if b.confirm("bank-0") == nil {
			t.Error("the node does not heed the word of the new key")
		}
	})
}

// silentPeers never say what they have witnessed.
type silentPeers struct{ Peers }

func (silentPeers) Testimony(ctx context.Context, _ round.Node, _ *api.Inquiry) (*api.Testimony, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestNodesThatDoNotAnswerDelayAVoucherOnlyBriefly(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.Peers = silentPeers{a.Peers}
		a.RunLoops(a.report)
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		must.Do(a.Objection())
		x.ExpectAfter(timing.ProbeTimeout, "the voucher", a.vouches)
	})
}

// Node b runs all along, but the forger never shows it the true close.
func TestANodeThatWasAskedAboutARoundSignsNothingAgainstIt(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		<-b.greet(x.Context()).done
		stop := a.RunLoops(a.report)
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		stop()
		x.nodes.Delete(round.NodeName("a"))
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		for _, phase := range []round.Phase{round.Open, round.Closed} {
			x.Forge(func(r *round.Round) { r.Phase = phase })
			if b.confirm("bank-1") == nil {
				t.Errorf("promise 7: b confirms a late receipt in a round that is called %s", phase)
			}
		}
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noForgery+", a voucher for another list", b.vouches)
		b.expectObjection("a says that it has seen it close in another way")
	})
}

func TestANodeThatWasAwayStillConfirmsAReceiptThatIsInTheVouchedList(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, _ func()) {
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		must.Do(x.start("b").confirm("bank-0"))
	})
}

// With 30,000 banks the answers would otherwise be large.
func TestATestimonyLeavesOutWhatTheAskerHas(t *testing.T) {
	withCluster(t, 6, twoGroups, func(x *cluster) {
		r := x.State().Current()
		a := x.start(r.Groups[0][0][0])
		x.Receive(0, 2)
		must.Do(a.confirm("bank-0"))
		wrong := api.Lists{Round: 1, Groups: 2, Hashes: map[int]round.Hash{0: {}}}
		for _, c := range []struct {
			about api.Lists
			want  int
		}{{decide.ListsOf(x.State(), r), 0}, {decide.ListsOf(x.State(), r, 1), 0}, {wrong, 2}} {
			if got := must.Get(a.Testify("b", &api.Inquiry{About: c.about})).Receipts; len(got) != c.want {
				t.Errorf("asked about %v, it sends %d receipts, want %d", c.about, len(got), c.want)
			}
		}
	})
}

func TestANodeThatWasCutOffAtTheCloseHearsOfItOnceItIsWithinReach(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		<-b.greet(x.Context()).done
		x.nodes.Delete(round.NodeName("b"))
		a.RunLoops(a.report, a.keepInTouch)
		x.Receive(0)
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		pass(never)
		x.nodes.Store(round.NodeName("b"), b)
		pass(greetAgainAfter)
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		if b.confirm("bank-1") == nil {
			t.Error("promise 7: b confirms a receipt in a round that a has vouched for")
		}
	})
}

// A node remembers only so many rounds, and a forger can show it any number of them.
func TestAWitnessThatWasMadeToForgetARoundDoesNotClearIt(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		x.Receive(0)
		must.Do(a.confirm("bank-0"))
		s := x.State()
		for n := range round.Number(decide.SpareRounds + s.Settings.RetainRounds + 1) {
			invented := *s.Current()
			invented.Number, invented.Phase = n+2, round.Closed
			a.memory.observe(s, &invented)
		}
		a.memory.tidy(s, 0)
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		b := x.start("b")
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", b.vouches)
		b.expectObjection("a says that it has seen the round end")
	})
}

// The forger first shows a node the round's end without any list, and then a list with the receipt.
// The node takes the receipt on the strength of that list, and is never shown enough to commit to it.
func TestANodeTestifiesToAReceiptThatItConfirmedAfterTheClose(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, open := x.start("a"), *x.State().Current()
		show := func(r round.Round, latest round.Number) {
			x.Commit(func(s *rules.State) (*rules.Change, error) {
				head := s.Head
				head.Latest = latest
				return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
			})
		}
		retired := open
		retired.Phase, retired.Results = round.Retired, make([]round.Result, open.Shards())
		show(retired, 1)
		a.RunLoops(a.report)()
		show(open, 0)
		x.Receive(0)
		x.Forge(func(r *round.Round) { r.Phase = round.Closed })
		must.Do(a.confirm("bank-0"))

		show(open, 0)
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		b := x.start("b")
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", b.vouches)
		b.expectObjection("a says that it has seen the receipt of bank-0")
	})
}

// resume skips to a round, as a restore does, and opens it.
func (x *cluster) resume(first round.Number) {
	x.Commit(func(s *rules.State) (*rules.Change, error) { return s.SkipTo(first) })
	x.Order(kits.Resume(&x.State().Policy, first))
	x.Step()
}

// The nodes last heard from each other at their start, which came before the order to resume.
func TestAForgerCannotHideAWitnessInTheFirstRoundAfterARestore(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		<-a.greet(x.Context()).done
		x.resume(10)
		x.Receive(0)
		must.Do(a.Witness(x.Context(), x.State(), x.State().ReceiptsInView(10)[0]))
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		x.forgeNodes(withoutTheFirst)
		b.RunLoops(b.report)
		b.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noDroppedReceipt+", a voucher", b.vouches)
		b.expectObjection("a says that it has seen the receipt of bank-0")
	})
}

func TestAfterARestoreANodeForgetsOnlyThoseThatNoLongerAnswer(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, b, c := x.start("a"), x.start("b"), x.start("c")
		<-a.greet(x.Context()).done
		<-b.greet(x.Context()).done
		x.resume(10)
		x.forgeNodes(func(nodes []round.Node) []round.Node { return nodes[2:] })
		for _, silent := range []round.NodeName{"a", "b"} {
			x.nodes.Delete(silent)
			c.survey(x.Context(), c.toAsk(), api.Lists{}, round.Position{})
			asked := c.toAsk()
			if len(asked) != 2 || asked[1].Name != "b" {
				t.Errorf("a has gone with the restore, and b has answered since, but c asks %v", asked)
			}
		}
	})
}

// A node that the forger has taken off the list has no shards, so it asks nobody, and must be found again.
func TestANodeThatWasCutOffOnceAfterARestoreIsAskedAgain(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		a, c := x.start("a"), x.start("c")
		<-a.greet(x.Context()).done
		<-c.greet(x.Context()).done
		x.resume(10)
		x.forgeNodes(func(nodes []round.Node) []round.Node { return nodes[2:] })
		link, _ := x.nodes.LoadAndDelete(round.NodeName("a"))
		c.survey(x.Context(), c.toAsk(), api.Lists{}, round.Position{})
		defer c.RunLoops(c.keepInTouch)()
		time.Sleep(time.Minute)
		x.nodes.Store(round.NodeName("a"), link)
		time.Sleep(time.Minute)
		if asked := c.toAsk(); !slices.ContainsFunc(asked, func(n round.Node) bool { return n.Name == "a" }) {
			t.Errorf("a is up and can be reached, but c asks only %v", asked)
		}
	})
}
