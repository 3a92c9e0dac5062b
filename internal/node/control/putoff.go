package control

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// putOff is what the nodes last said that they owe the banks of a round.
type putOff struct {
	round round.Number
	// by counts from the deadline.
	by      time.Duration
	askedAt time.Time
}

// closesOnABank reports whether a change closes the open round although a bank could still come.
func closesOnABank(s *rules.State, change *rules.Change) bool {
	r := s.Current()
	return r != nil && r.Phase == round.Open && !r.IsClosing && s.ReceiptCount(r) < s.Reachable(r) && !s.HasWholeJob(r) &&
		slices.ContainsFunc(change.Rounds, func(next *round.Round) bool { return next.Phase == round.Closed || next.IsClosing })
}

// PutOffFor returns for how much longer the open round may wait beyond its deadline, for banks that the cluster held up.
func (c *Controller) PutOffFor(s *rules.State) time.Duration {
	p, deadline := c.putOff.Load(), openDeadline(s)
	if n, age := c.NewestSeen(); p != nil && p.by > 0 && p.round == n && n == s.Newest && deadline > 0 {
		return max(p.by-(age-deadline), 0)
	}
	return 0
}

// nextInquiry returns how long the last answer still keeps the round open. A large cluster is asked less often,
// and most often by the nodes whose turns come first, or the calls would grow with the square of its size.
func (c *Controller) nextInquiry(s *rules.State) time.Duration {
	left := c.PutOffFor(s)
	if left == 0 {
		return 0
	}
	every := timing.ProbeEvery * time.Duration(1+len(s.Nodes)/10)
	every *= max(c.turn(s)/stepTurns.Length, 1)
	return max(min(left, every-time.Since(c.putOff.Load().askedAt)), 0)
}

// heardAccount is a node's last account. A busy node may miss an inquiry, and its banks wait none the less.
type heardAccount struct {
	*api.Account
	round round.Number
	at    time.Time
}

// inquire asks the nodes what they owe the banks, and reports whether the close must wait.
func (c *Controller) inquire(ctx context.Context, s *rules.State, heard map[round.NodeName]heardAccount) bool {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n round.Node) bool {
		return n.Down || n.Quiet || n.Name == c.self
	})
	silent := len(nodes)
	for answer := range peers.All(ctx, nodes, unlessSilent(c, timing.ProbeTimeout, c.Peers.Health)) {
		if answer.Err != nil {
			continue
		}
		silent--
		if h := answer.Value; h.Account != nil {
			heard[nodes[answer.Index].Name] = heardAccount{h.Account, h.Round, time.Now()}
		}
	}
	var accounts []*api.Account
	if silent > 0 { // It may have failed so lately that nobody has noticed.
		c.noteFault(readEvery, 0)
		accounts = append(accounts, &api.Account{SawDelay: true})
	}
	heard[c.self] = heardAccount{c.Account(), s.Newest, time.Now()}
	remembers := map[round.NodeName]bool{}
	for name, h := range heard {
		if h.Account != nil && h.round == s.Newest && time.Since(h.at) < goneAfter {
			accounts, remembers[name] = append(accounts, h.Account), h.Since < shortestPace
		}
	}
	r := s.Current()
	shards := r.Shards()
	if mayPiecesBeForgotten(s.Nodes, r, remembers) {
		shards = 0
	}
	_, age := c.NewestSeen()
	c.putOff.Store(&putOff{r.Number, timeOwed(accounts, shards, r.Deadline, age), time.Now()})
	return c.PutOffFor(s) > 0
}

// mayPiecesBeForgotten reports whether both of the nodes that took some piece may have lost their accounts.
// With three sites, those two are never in the same one.
func mayPiecesBeForgotten(nodes []round.Node, r *round.Round, remembers map[round.NodeName]bool) bool {
	forgetful, zones, forgetfulZones := 0, map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		zones[node.Zone] = true
		if !remembers[node.Name] && (!node.Down && !node.Quiet || slices.Contains(r.Former, node.Name)) {
			forgetful, forgetfulZones[node.Zone] = forgetful+1, true
		}
	}
	return len(forgetfulZones) >= round.AcksNeeded || forgetful >= round.AcksNeeded && len(zones) < round.Replicas
}

// timeOwed returns for how long after its deadline a round should stay open. That is never more than one more deadline.
// Two nodes must have seen some delay, so one that lies puts off nothing in a sound cluster.
// With 0 shards, no upload is judged by its pace.
func timeOwed(accounts []*api.Account, shards int, deadline, age time.Duration) (owed time.Duration) {
	witnesses, uploads := 0, map[round.Bank][]api.UploadAccount{}
	for _, a := range accounts {
		if a.SawDelay {
			witnesses++
		}
		owed = max(owed, a.Owed)
		for _, u := range a.Uploads {
			uploads[u.Bank] = append(uploads[u.Bank], u)
		}
	}
	if witnesses < round.VouchersNeeded {
		return 0
	}
	for _, seen := range uploads {
		owed = max(owed, owedToUpload(seen, shards, deadline, age))
	}
	return min(owed, deadline)
}

// shortestPace is how long an upload must have run before its pace says when it will end.
const shortestPace = 5 * time.Second

// owedToUpload joins what several nodes have seen of one upload. It is owed nothing if its bank has gone, or is so
// slow that it would have been late in any case.
func owedToUpload(seen []api.UploadAccount, shards int, deadline, age time.Duration) time.Duration {
	var waited, faults time.Duration
	var starts []time.Duration
	isAtWork, begun := false, make([]byte, (shards+7)/8)
	for _, u := range seen {
		waited, faults = max(waited, min(u.Waited, deadline)), max(faults, min(u.Faults, deadline))
		isAtWork = isAtWork || u.IsAtWork
		for i := range min(len(begun), len(u.Shards)) {
			begun[i] |= u.Shards[i]
		}
		if len(u.Shards) > 0 {
			starts = append(starts, max(u.BeganAt, 0))
		}
	}
	if !isAtWork {
		return 0
	}
	pieces := 0
	for _, b := range begun {
		pieces += bits.OnesCount8(b)
	}
	if pieces > 0 {
		slices.Sort(starts)
		took := max(age-starts[min(1, len(starts)-1)]-faults, 0) // One node alone cannot make the bank look slow.
		eachPiece := took / time.Duration(pieces)
		if faults > 0 {
			faults += eachPiece // It sends again what was on its way.
		}
		end := age + eachPiece*time.Duration(shards-pieces)
		if pieces < shards && took >= shortestPace && end > deadline+max(owedFactor*waited, faults) {
			return 0
		}
	}
	return owedFactor * max(waited, faults)
}
