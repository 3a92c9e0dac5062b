package relay

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

// Of these holders two may be corrupt, and five sketch an upload.
const seats, threshold, prime = 9, 6, 1099511480321

var kits = roundtest.New()

// A script changes what a holder answers. It may take its time over that.
type script func(seat int, call holders.Call, a *holders.Answer)

// federation is the relay of node "b", whose holders and replicas say what a test tells them to.
// They do no arithmetic, since a relay cannot tell. Round 1 is open, and has one shard.
type federation struct {
	*testing.T
	*Relay
	log     must.Log
	charter holders.Charter
	keys    []ed25519.PrivateKey
	leave   [seats]func()

	mu       sync.Mutex
	script   script
	sketchBy func(round.NodeName) ([]uint64, error)
	calls    [seats][]holders.Call
}

func withFederation(t *testing.T, test func(x *federation)) {
	synctest.Test(t, func(t *testing.T) {
		x := &federation{T: t}
		x.charter.Threshold, x.charter.Plan.NormLimit = threshold, 1
		for seat := range seats {
			public, private, _ := ed25519.GenerateKey(nil) // it cannot fail
			card := holders.Card{Name: fmt.Sprint("holder-", seat), SignKey: public}
			x.keys, x.charter.Seats = append(x.keys, private), append(x.charter.Seats, holders.Seat{Card: card})
		}
		g := policy.Genesis{
			Nodes:   []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
			Members: []policy.Member{{Bank: "bank", Cap: 1}},
			Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{
				Holders: x.charter.Holders(),
				Residue: residue.Literal{
					Degree: 16, Primes: []uint64{prime}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
				},
			}},
		}
		l := ledger.New(ledgertest.NewMemory(), kits.Policy(g), "", slog.New(slog.DiscardHandler))
		must.Do(l.Create(t.Context(), g))
		go l.Run(t.Context())
		v := view.New(round.Node{Name: "b", AckKey: []byte{1}}, l, slog.New(slog.DiscardHandler))
		x.Relay = New(Config{View: v, Peers: x, Log: x.log.Logger(), Mailboxes: new(Mailboxes)})
		x.state()
		must.Do(v.Join(t.Context(), func(*rules.State) {}))
		if described := x.Describe(x.state()); described != nil {
			t.Errorf("before any round, the holders are %v", described)
		}
		x.step()
		for seat := range seats {
			x.arrive(seat)
		}
		test(x)
		pass(time.Minute) // for whatever catches up in the background
	})
}

// pass lets some time go by, and everybody finish what is due by then.
func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (x *federation) state() *rules.State { return must.Get(x.View.Ledger.Sync(x.Context())) }

func (x *federation) commit(rule ledger.Rule) {
	x.state()
	must.Get(x.View.Ledger.Update(x.Context(), rule))
	synctest.Wait()
}

func (x *federation) step() {
	x.commit(func(s *rules.State) (*rules.Change, error) { return s.Next(rules.Clock{}) })
}

// arrive has a holder poll, as package holder does.
func (x *federation) arrive(seat int) {
	ctx, leave := context.WithCancel(x.Context())
	x.leave[seat] = leave
	name := x.charter.Seats[seat].Name
	go func() {
		for ctx.Err() == nil {
			for _, call := range x.Poll(ctx, name, api.PollWait) {
				go func() { x.Deliver(name, x.answer(seat, call)) }()
			}
		}
	}()
	synctest.Wait()
}

func (x *federation) sendAway(seats ...int) {
	for _, seat := range seats {
		x.leave[seat]()
	}
	pass(awayAfter)
}

func (x *federation) answer(seat int, call holders.Call) holders.Answer {
	a := holders.Answer{ID: call.ID}
	switch {
	case call.Check != nil:
		a.Challenge[0] = 2
	case call.Part != nil:
		a.Part = []byte{byte(seat)}
	case call.Unmask != nil:
		a.Pledge = []byte{byte(seat)}
		if len(call.Unmask.Pledges) >= threshold {
			a.Sum = &round.KeySum{Seat: seat}
			list := record.BankList([]record.Entry{{Bank: "bank", Weight: 1}})
			a.Sum.Signature = ed25519.Sign(x.keys[seat], a.Sum.Message(call.Charter, call.Round, list))
		}
	}
	x.mu.Lock()
	x.calls[seat] = append(x.calls[seat], call)
	script := x.script
	x.mu.Unlock()
	if script != nil {
		script(seat, call, &a)
	}
	return a
}

// follow replaces the script, and forgets the calls so far.
func (x *federation) follow(s script) {
	synctest.Wait()
	x.mu.Lock()
	defer x.mu.Unlock()
	x.script, x.calls = s, [seats][]holders.Call{}
}

// The kinds of call.
func isCheck(c holders.Call) bool  { return c.Check != nil }
func isPart(c holders.Call) bool   { return c.Part != nil }
func isJudge(c holders.Call) bool  { return c.Judge != nil }
func isSpares(c holders.Call) bool { return c.Spares != nil }
func isKeep(c holders.Call) bool   { return c.Keep != nil }
func isUnmask(c holders.Call) bool { return c.Unmask != nil }
func isSum(c holders.Call) bool    { return c.Unmask != nil && c.Unmask.Pledges != nil }

// asked returns the seats that have had a kind of call, once for each call, and the last such call.
func (x *federation) asked(kind func(holders.Call) bool) (seats []int, last holders.Call) {
	synctest.Wait()
	x.mu.Lock()
	defer x.mu.Unlock()
	for seat, calls := range x.calls {
		for _, call := range calls {
			if kind(call) {
				seats, last = append(seats, seat), call
			}
		}
	}
	return seats, last
}

func (x *federation) expectAsked(what string, kind func(holders.Call) bool, want ...int) {
	x.Helper()
	if got, _ := x.asked(kind); !slices.Equal(got, want) {
		x.Errorf("promise 13, %s: the seats %v were asked, want %v", what, got, want)
	}
}

// refuse has some holders refuse a kind of call.
func refuse(kind func(holders.Call) bool, code refusal.Code, seats ...int) script {
	return func(seat int, call holders.Call, a *holders.Answer) {
		if kind(call) && slices.Contains(seats, seat) {
			*a = holders.Answer{ID: a.ID, Refusal: refusal.New(code, "no")}
		}
	}
}

// delay has some holders take long over a kind of call.
func (x *federation) delay(kind func(holders.Call) bool, d time.Duration, seats ...int) script {
	return func(seat int, call holders.Call, _ *holders.Answer) {
		if kind(call) && slices.Contains(seats, seat) {
			clock.Sleep(x.Context(), d)
		}
	}
}

func all(scripts ...script) script {
	return func(seat int, call holders.Call, a *holders.Answer) {
		for _, s := range scripts {
			s(seat, call, a)
		}
	}
}

func (x *federation) Sketch(
	_ context.Context, from round.Node, _ round.Number, _ int, _ round.Hash, _ api.SketchRequest,
) ([]uint64, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.sketchBy != nil {
		return x.sketchBy(from.Name)
	}
	return make([]uint64, sketch.Length), nil
}

// claim returns one for the newest round, which the first two replicas have acked.
func (x *federation) claim(change func(*holders.Envelope)) record.Claim {
	r := x.state().Current()
	e := holders.Envelope{Charter: x.charter, Sealed: slices.Repeat([][]byte{{1}}, seats)}
	e.Header.Header = holders.Header{Scope: x.panelOf(r).scope, Bank: "bank", Weight: 1, Terms: r.Terms()}
	if change != nil {
		change(&e)
	}
	replicas := r.Groups[0][0]
	return record.Claim{
		Weight: 1, Nonce: e.Header.Nonce(), Envelope: must.Get(json.Marshal(e)),
		Pieces: []record.PieceClaim{{Acks: []record.Ack{{Node: replicas[0]}, {Node: replicas[1]}}}},
	}
}

func (x *federation) screen(claim record.Claim) error {
	return x.Screen(x.Context(), x.state().Current(), "bank", claim)
}

// expect wants a refusal that ends with some words, or with no code none at all.
func (x *federation) expect(what string, err error, code refusal.Code, ending string) {
	x.Helper()
	if code == "" && err != nil ||
		code != "" && !(refusal.Is(err, code) && strings.HasSuffix(refusal.From(err).Message, ending)) {
		x.Errorf("promise 13, %s: got %v, want %q ending in %q", what, err, code, ending)
	}
}

// problems lists what the status says is wrong with the holders.
func (x *federation) problems() (text string) {
	for _, holder := range x.Describe(x.state()) {
		if holder.Problem != "" {
			text += fmt.Sprintf("%s: %s; ", holder.Name, holder.Problem)
		}
	}
	return text
}
