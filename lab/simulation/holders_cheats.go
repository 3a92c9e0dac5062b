package simulation

import (
	"cmp"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
	"github.com/sealedsum/sealedsum/lab/actor"
)

// sealed is what an update has besides its ciphertexts, if the key has holders.
type sealed struct {
	values   []float32
	envelope *holders.Envelope
	// hasBadShare is set if one holder's share is spoilt. Such an update is refused,
	// unless that holder is away.
	hasBadShare bool
}

// The ways in which a bank cheats the holders.
const (
	noCheat            = ""
	cheatTooLarge      = "a norm beyond the limit"
	cheatGarbage       = "garbage for ciphertexts"
	cheatOtherKey      = "the shares of another key"
	cheatInconsistent  = "inconsistent shares"
	cheatOneBadShare   = "one bad share"
	honestValuesWithin = 0.5
)

// encrypt makes a real update and its envelope, as package client does.
func (c client) encrypt(r *round.Round, weight uint64, cheat string) *update {
	key, use := c.w.panel.key, c.w.panel.key.Round(uint64(r.Number))
	s := &sealed{values: make([]float32, key.Plan().Parameters), hasBadShare: cheat == cheatOneBadShare}
	for i := range s.values {
		s.values[i] = honestValuesWithin * (2*c.Float32() - 1)
		if cheat == cheatTooLarge {
			s.values[i] *= valueBound / honestValuesWithin
		}
	}
	encryptor, uploadKey, err := use.NewEncryptorWithRandomKey(weight)
	if err == nil && cheat == cheatOtherKey {
		_, uploadKey, err = use.NewEncryptorWithRandomKey(weight)
	}
	must.Do(err)
	shares := must.Get(key.Split(uploadKey, r.Key.Holders.SharesNeeded(), holderCount))
	if cheat == cheatInconsistent {
		shares[c.IntN(holderCount)][c.IntN(len(uploadKey))] ^= 1
	}
	of := sharing.Upload{
		Round: r.Number, Bank: c.w.federation.Bank(round.Bank(c.name)), Weight: weight, Terms: c.w.oracle.state.Terms,
		Previous: r.PreviousManifest,
	}
	s.envelope = must.Get(sharing.Enclose(c.w.panel.charter, of, shares))
	if s.hasBadShare {
		s.envelope.Sealed[c.victim()][0] ^= 1
	}
	values := slices.Collect(slices.Chunk(s.values, key.Plan().ValuesPerCiphertext))
	u := buildUpdate(r, round.Bank(c.name), weight, s.envelope.Header.Nonce(), func(index int) [][]uint64 {
		if cheat == cheatGarbage {
			return randomRows(r.Key.Residue, c.dice)
		}
		packed := make([]byte, r.Params.UploadBytes())
		must.Do(actor.NewFlat(key.Plan()).Encrypt(encryptor, packed, index, values[index]))
		body, _ := r.Params.NewBody()
		r.Params.UnpackBody(body, packed)
		return [][]uint64{body}
	})
	u.sealed, u.claim.Envelope = s, must.Get(json.Marshal(s.envelope))
	if !s.hasBadShare {
		u.lie = cheat
	}
	return u
}

// victim is the seat that a cheat gives a bad share to. It prefers a holder that is down.
func (c client) victim() int {
	if c.w.Holders.Fragile {
		return c.w.Holders.Weak
	}
	if seat := slices.IndexFunc(c.w.panel.seats, func(m *holderMachine) bool { return m.process == nil }); seat >= 0 {
		return seat
	}
	return c.IntN(holderCount)
}

// cheatHolders submits an update that the holders should refuse. The oracle judges the answer.
func (c client) cheatHolders(r *round.Round, weight uint64) {
	c.dice = newDice(c.Uint64(), 0)
	cheat := pick(c.dice, cheatTooLarge, cheatGarbage, cheatOtherKey,
		cheatInconsistent, cheatOneBadShare, cheatOneBadShare)
	if c.w.Holders.NoScreen {
		cheat = pick(c.dice, cheatInconsistent, cheatOneBadShare)
	}
	u := &upload{client: c, update: c.encrypt(r, weight, cheat)}
	c.w.oracle.expect(u.update)
	c.w.note("cheat: "+cheat, c.name, "")
	u.submit()
}

func stealKeys(file []byte) *sharing.Keys {
	block, _ := pem.Decode(file)
	return must.Get(sharing.NewKeys(block.Bytes))
}

// lieToHolders is a lying node that has the weak holder's key. For as long as the faults last, it asks
// holders to unmask some of a round's banks, and shows them every pledge that it has got or can forge.
func (w *world) lieToHolders() {
	c := w.newClient("liar")
	for w.wait(w.ctx, w.oracle.changed, c.upTo(time.Second)) && w.sleep(w.ctx, c.upTo(w.Latency)) && w.stormy {
		n := max(w.oracle.state.Newest-round.Number(c.IntN(2)), 1)
		var set []*update
		for _, u := range w.oracle.history(n).updates {
			if c.chance(0.7) {
				set = append(set, u)
			}
		}
		for i := 0; i < 3 && len(set) > 0; i++ {
			c.askToUnmask(pick(c.dice, w.panel.seats...), n, set)
		}
	}
}

func (c client) askToUnmask(m *holderMachine, n round.Number, set []*update) {
	w, o := c.w, c.w.oracle.unmasking(n)
	// Unless it is to split the holders, it asks only for what a holder must refuse, or has pledged for already.
	if m.process == nil || !w.Holders.Splits && len(set) >= w.Settings.Quorum && o.pledged[m.seat] == "" {
		return
	}
	slices.SortFunc(set, func(a, b *update) int { return cmp.Compare(a.header.Bank, b.header.Bank) })
	call := holders.Call{Scope: set[0].envelope.Header.Scope, Unmask: &holders.Unmask{Pledges: map[int][]byte{}}}
	var ids []byte
	for _, u := range set {
		id := u.envelope.Header.ID()
		call.Unmask.Banks = append(call.Unmask.Banks, holders.Listed{Bank: u.header.Bank, Nonce: u.header.Nonce})
		ids = append(ids, id[:]...)
	}
	for seat, pledge := range o.pledges[nameOfSet(call.Unmask.Banks)] {
		call.Unmask.Pledges[seat] = pledge
	}
	if o.stolenSeat == nil {
		o.stolenSeat = must.Get(w.panel.weakKeys.Sit(w.panel.charter, "", n))
	}
	call.Unmask.Pledges[w.Holders.Weak] = o.stolenSeat.Pledge(round.HashOf(ids))
	p, h := m.process, m.holder
	var a holders.Answer
	w.unlocked(func() { a = h.Answer(call) })
	if p.dead() {
		return
	}
	w.oracle.checkAnswer(m, call, a)
	outcome := fmt.Sprintf("liar gets a pledge: %t, and a sum: %t", a.Pledge != nil, a.Sum != nil)
	if a.Refusal != nil {
		outcome = "liar is refused: " + string(a.Refusal.Code)
	}
	w.note(outcome, m.name, nameOfSet(call.Unmask.Banks))
	pledger := o.lastPledger[m.seat]
	if a.Refusal != nil && a.Refusal.Code == refusal.Forbidden && pledger != nil && pledger != p {
		w.note("pledge remembered after a restart", m.name, "")
	}
}

// pryAtHolders is a lying node that wants the sketch of an upload in a recent round. It hands the
// holders their shares again, asks for their parts, and has sketches of its own making judged.
func (w *world) pryAtHolders() {
	c := w.newClient("prier")
	for w.sleep(w.ctx, c.upTo(time.Second)) && w.stormy {
		n := max(w.oracle.state.Newest, 3) - round.Number(c.IntN(3))
		if updates := w.oracle.history(n).updates; len(updates) > 0 {
			c.pry(updates[0].envelope)
		}
	}
}

func (c client) pry(e *holders.Envelope) {
	ask := func(m *holderMachine, call holders.Call) (a holders.Answer) {
		p, h := m.process, m.holder
		if p == nil {
			return a
		}
		call.Scope = e.Header.Scope
		c.w.unlocked(func() { a = h.Answer(call) })
		if p.dead() {
			return holders.Answer{}
		}
		c.w.oracle.checkAnswer(m, call, a)
		if a.Refusal != nil {
			c.w.note("prier is refused: "+string(a.Refusal.Code), m.name, "")
		}
		return a
	}
	upload, parts := holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, map[int][]byte{}
	for _, m := range c.w.panel.seats {
		share := holders.Share{Header: e.Header, Sealed: e.Sealed[m.seat]}
		ask(m, holders.Call{Check: &holders.Check{Charter: &e.Charter, Share: share}})
		parts[m.seat] = ask(m, holders.Call{Part: &upload}).Part
	}
	for _, m := range c.w.panel.seats {
		for range 5 {
			madeUp := make([]uint64, sketch.Length)
			madeUp[0] = c.Uint64N(1 << 20)
			ask(m, holders.Call{Judge: &holders.Judge{Upload: upload, Sketch: madeUp, Parts: parts}})
		}
	}
}
