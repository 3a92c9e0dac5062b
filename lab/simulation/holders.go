package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// FirstHolderSeed and all later seeds have key holders. Those need real encryption,
// so such a seed takes several times as long as the others.
const FirstHolderSeed = 1_000_000_000

// Three of four holders are needed, so one may be away and one may be corrupt.
const (
	holderCount, holderThreshold = 4, 3
	valueBound, normLimit        = 8, 50
	holderDir                    = "data"
)

// HolderScenario is the part of a scenario that is about key holders.
type HolderScenario struct {
	Ciphertexts int
	// Weak is the seat of the one holder that the others must be able to do without. A lying
	// node has its key. Only this holder ever has an old or empty disk, or stays away for good.
	Weak int
	// WeakLeaves keeps it away from the last round, once the other faults have healed.
	WeakLeaves bool
	// Fragile is set if it may lose its disk or leave. Cheats then give bad shares only to it,
	// since nothing is promised with one holder gone and another cheated.
	Fragile bool
	// Splits lets the lying node ask for pledges before the honest nodes have, which can stop a round.
	Splits bool
	// NoScreen gives the key no norm limit. Cheats then cheat only with their shares.
	NoScreen bool
	// Pries has the lying node replay uploads to the holders, and ask for sketches and verdicts.
	Pries bool
}

// addHolders gives a scenario key holders and their faults.
func (s *Scenario) addHolders(d dice) {
	h := &HolderScenario{
		Ciphertexts: pick(d, 1, 1, 2), Weak: d.IntN(holderCount), Fragile: d.chance(0.6), Splits: d.chance(0.3),
		NoScreen: s.Differences,
	}
	s.Holders, s.Weights = h, s.Weights[:min(len(s.Weights), 5)]
	s.Settings.Quorum = min(s.Settings.Quorum, len(s.Weights))
	for i := range s.Weights {
		s.Weights[i] = pick(d, 1, 1+d.Uint64N(1000))
	}
	if s.DoubleLoss {
		h.Fragile, h.Splits = false, false
		return
	}
	h.WeakLeaves = h.Fragile && d.chance(0.6)
	// Half of the faults that strike should be the holders'.
	own := slices.DeleteFunc(slices.Clone(HolderFaults), func(Fault) bool { return d.chance(0.5) })
	if h.Fragile {
		own = append(own, pick(d, holderDiskFaults...))
	}
	s.Faults = append(s.Faults, slices.Repeat(own, 1+len(s.Faults)/max(len(own), 1))...)
}

// panel is the key holders of a run.
type panel struct {
	key     *ckks.Key
	charter *holders.Charter
	seats   []*holderMachine
	// weakKeys are those of the weak holder, which the lying node has stolen.
	weakKeys *sharing.Keys
	rounds   map[round.Number]*unmasking
}

// holderMachine is a key holder's hardware. Its machine has no drive and no node.
type holderMachine struct {
	*machine
	seat        int
	disk        *holderDrive
	credentials *identity.Credentials
	kit         []kit.Address
	holder      *holder.Holder // of the running process
	// asked has every call that a node has sent it, by ID, so that the oracle can judge the answer.
	asked map[uint64]holders.Call
	// hasAnswered has those of them to which an answer has left since they last arrived, other than a refusal.
	hasAnswered map[uint64]bool
}

// seatHolders has each holder make its keys, and makes the banks' key from their cards.
func (w *world) seatHolders() {
	p := &panel{rounds: map[round.Number]*unmasking{}}
	var cards []holders.Card
	for seat := range holderCount {
		name := fmt.Sprintf("holder-%d", seat+1)
		m := &holderMachine{
			machine: &machine{name: name}, seat: seat, disk: newHolderDrive(), asked: map[uint64]holders.Call{},
			hasAnswered: map[uint64]bool{},
		}
		m.credentials = w.federation.Issue(identity.Subject{Role: identity.Holder, Name: name})
		files := holderFiles{w.newProcess(m.machine), m}
		w.unlocked(func() {
			card, file, err := holder.InitOn(files, holderDir, name)
			must.Do(err)
			cards = append(cards, card)
			if seat == w.Holders.Weak {
				p.weakKeys = stealKeys(must.Get(files.Read(file)))
			}
		})
		m.disk.backup = m.disk.durable.clone()
		p.seats = append(p.seats, m)
	}
	request := plan.Request{
		Profile: plan.Compact, Parameters: 4000 * w.Holders.Ciphertexts, Bound: valueBound, Tolerance: 1e-3,
		NormLimit: normLimit, LargestCap: slices.Max(w.Weights),
	}
	if w.Holders.NoScreen {
		request.NormLimit = 0
	}
	for _, weight := range w.Weights {
		request.TotalWeight += weight
	}
	if w.Differences {
		request = w.requestOfDifferences(request.Parameters)
	}
	key := must.Get(ckks.GenerateKey(must.Get(plan.New(request))))
	p.key = must.Get(key.WithHolders(must.Get(sharing.NewPanel(cards, holderThreshold))))
	p.charter = must.Get(sharing.CharterOf(p.key))
	w.panel, w.Settings.Key = p, sharing.ForNodes(p.key)
}

// startHolders needs the founding nodes, whose addresses are in each holder's kit.
func (w *world) startHolders() {
	for _, m := range w.panel.seats {
		m.kit = kitAddresses(w.machines)
		w.bootHolder(m)
	}
	w.spawn(w.lieToHolders)
	w.spawn(w.tendHolders)
	if w.Holders.Pries {
		w.spawn(w.pryAtHolders)
	}
}

func kitAddresses(machines []*machine) (addresses []kit.Address) {
	for _, m := range machines {
		addresses = append(addresses, kit.Address{Name: m.name, URL: m.record.URL})
	}
	return addresses
}

// bootHolder starts a holder as cmd/sealedsum-holder does. One that cannot read its keys stays down.
func (w *world) bootHolder(m *holderMachine) {
	m.useClock()
	p := w.newProcess(m.machine)
	config := holder.Config{
		Dir:         holderDir,
		Files:       holderFiles{p, m},
		Credentials: m.credentials,
		Terms:       w.oracle.state.Terms,
		Log:         p.logger(),
	}
	var server *holder.Server
	var err error
	w.unlocked(func() {
		m.holder, err = holder.Open(config)
		if err == nil {
			server = holder.NewServerOver(m.holder, m.kit, func(a kit.Address) holder.Node {
				return holderLink{p, m, round.NodeName(a.Name)}
			})
		}
	})
	if (err != nil) != m.lost {
		w.violate("%s has lost its disk: %t, and started with the error %v", m.name, m.lost, err)
	}
	if err != nil {
		w.note("holder cannot start", m.name, "")
		return
	}
	w.note("holder starts", m.name, "")
	m.process = p
	w.tasks.Go(func() { server.Run(p.ctx) })
}

// tendHolders is the operator's part. It abandons a round that the lying node has stopped, and
// sends new addresses to a holder only if every node that it has heard of is gone for good.
func (w *world) tendHolders() {
	c := w.newClient("tender")
	for w.sleep(w.ctx, 2*time.Second+c.upTo(time.Second)) {
		if r := w.oracle.state.Current(); r != nil && w.oracle.isSplit(r.Number) {
			w.note("round split", c.name, "")
			c.abandon(c.anyNode(), r.Number)
		}
		for _, m := range w.panel.seats {
			knows := func(node *machine) bool {
				address := kit.Address{Name: node.name, URL: node.record.URL}
				return !node.lost && !node.removed && (slices.Contains(m.kit, address) || m.disk.visible.mentions(address.URL+`"`))
			}
			if m.process != nil && !slices.ContainsFunc(w.machines, knows) {
				w.note("holder needs a new kit", m.name, "")
				m.kit = kitAddresses(w.machines)
				w.restartHolder(m, w.Latency)
			}
		}
	}
}

// holderLink is holder.Node. It stands in for HTTP, between a holder and one node, as package httpapi serves it.
type holderLink struct {
	*process
	m    *holderMachine
	node round.NodeName
}

func (holderLink) CloseIdle() {}

func (l holderLink) Poll(ctx context.Context, wait bool) (api.Calls, error) {
	defer l.enter()()
	ctx, cancel := context.WithTimeout(ctx, api.PollWait+callTimeout)
	defer cancel()
	return callPeer(ctx, peers{l.process}, opHealth, round.Node{Name: l.node},
		"poll", func(ctx context.Context, n *aggregator.Node) (api.Calls, error) {
			var length time.Duration
			if wait {
				length = api.PollWait
			}
			answer := api.Calls{Calls: n.Relay.Poll(ctx, l.name, length)}
			state, _ := n.View.State()
			if len(answer.Calls) == 0 {
				for _, node := range state.Nodes {
					answer.Nodes = append(answer.Nodes, api.Address{Name: node.Name, URL: node.URL})
				}
			}
			l.w.mu.Lock()
			defer l.w.mu.Unlock()
			for _, call := range answer.Calls {
				l.m.asked[call.ID], l.m.hasAnswered[call.ID] = call, false
			}
			return answer, nil
		})
}

func (l holderLink) Answer(ctx context.Context, a holders.Answer) error {
	defer l.enter()()
	if l.dead() {
		return errDead
	}
	l.w.oracle.checkAnswer(l.m, l.m.asked[a.ID], a)
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	_, err := callPeer(ctx, peers{l.process}, opAnswer, round.Node{Name: l.node},
		fmt.Sprint("answer ", a.ID), func(_ context.Context, n *aggregator.Node) (any, error) {
			n.Relay.Deliver(l.name, a)
			return nil, nil
		})
	return err
}

// mentions reports whether any file has a text.
func (f holderFileSet) mentions(text string) bool {
	for _, data := range f {
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

// hasShare reports whether any file has a sealed share, which it knows by its start.
func (f holderFileSet) hasShare(sealed []byte) bool {
	text := must.Get(json.Marshal(sealed[:48]))
	return f.mentions(string(text[:len(text)-1]))
}
