// Package liars simulates a whole federation in which one party lies at random: a node, an
// operator, a bank, or as many key holders as may be corrupt. Everybody else runs the product as
// it ships, from package client through the HTTP API to the nodes and the holders, with dealt
// kits and real encryption. Only sockets, etcd and the nodes' disks are stand-ins.
//
// No attack is written down here. The liar has a few general ways to misbehave (lies.go,
// forger.go), and finds messages and their fields by reflection (messages.go, change.go). So a
// new call or a new field is attacked with no new code. The oracle (oracle.go) knows only what
// is promised.
//
// It runs on the patched runtime of package simulation, whose tests drive it. There goroutines
// take turns and give way only when they wait, so nothing here needs a lock.
package liars

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Runtime has what the patched build adds; see testdata/wiring.txtar.
type Runtime struct {
	// Seed hands the order of goroutines to a seed, and State changes with each choice that it makes.
	Seed  func(uint64)
	State func() uint64
	// SetOwner marks a goroutine and its offspring as part of one simulated process.
	SetOwner func(any)
	Owner    func() any
	Connect  func(hooks)
}

type hooks struct {
	// onPanic hears of a panic that would end a real process.
	onPanic func(any)
	// dial stands in for a pool of TLS connections to one node.
	dial func(*tls.Config) http.RoundTripper
	// alsoValid is asked about each signature before it is really verified.
	alsoValid func(key any, message, signature []byte) bool
}

// patched is nil in an ordinary build, which cannot run a scenario.
var patched *Runtime

// Outcome is what came of one run.
type Outcome struct {
	Seed uint64
	// Violation is the first broken promise, or empty.
	Violation string
	// Trace is a hash of every event, its time, and the scheduling that led to it.
	Trace uint64
	// Counts says how often each lie was told, and how often each check applied.
	Counts map[string]int
	// Fields has each field that the liar has changed.
	Fields map[string]bool
}

type world struct {
	Scenario
	*Outcome
	dice
	log   io.Writer
	dir   string
	began time.Time
	ctx   context.Context
	end   context.CancelFunc

	parties []*party
	ledger  *store
	liar    *liar
	oracle  *oracle
}

// party is whoever holds one kit.
type party struct {
	name  string
	role  identity.Role
	kit   *kit.Kit
	lies  bool
	tls   *tls.ConnectionState // as the other end of a connection sees it
	files map[string][]byte    // a node's disk
	lives int                  // counts a bank's state folders
	// trained has a bank's last update from each base.
	trained map[string]*update
	latest  *process
	// downUntil keeps a node from being started again sooner.
	downUntil time.Time
	// claimed has the rounds for which a bank has sent shares.
	claimed []round.Number
	// pinned has the round of each snapshot that a node has held.
	pinned []round.Number

	connected  context.Context
	disconnect context.CancelFunc
}

func (p *party) isClient() bool { return p.role == identity.Bank || p.role == identity.Operator }

// process is one run of a party's program.
type process struct {
	*party
	ctx  context.Context
	kill context.CancelFunc
	node *node // nil unless it is one
	// intake watches the call that the process is making, if it is a bank's or an operator's.
	intake intake
	// sending is the update that it has last begun to send, if it is a bank's.
	sending *update
}

// Run plays a scenario with its files in dir, and writes its events to log unless that is nil.
// It must be called first thing in a synctest bubble. A goroutine that hangs keeps the bubble
// from ending in order, so the outcome is filled in as the run goes.
func Run(s Scenario, dir string, log io.Writer, outcome *Outcome) {
	patched.Seed(s.Seed)
	*outcome = Outcome{Seed: s.Seed, Counts: map[string]int{}, Fields: map[string]bool{}}
	w := &world{Scenario: s, Outcome: outcome, dice: newDice(s.Seed, 1), log: log, dir: dir, began: time.Now()}
	w.ctx, w.end = context.WithCancel(context.Background())
	w.oracle, w.liar = newOracle(w), newLiar(w)
	patched.Connect(hooks{w.onPanic, w.dial, w.liar.pen.alsoValid})
	defer patched.Connect(hooks{})

	w.deal()
	w.direct()
	w.end()
	time.Sleep(time.Hour) // for what dead processes have left sleeping
}

// direct lets the federation run in peace, then with lies, and then shows what they have led to.
func (w *world) direct() {
	for _, p := range w.parties {
		go w.supervise(p)
	}
	go w.restartAtRandom()
	w.sleep(w.Peace)
	w.liar.begin()
	if w.DownFor > 0 {
		go w.takeTurnsAtBeingDown()
	}
	w.sleep(w.Lying)
	w.oracle.awaitProgress()
	w.liar.end()
	w.sleep(w.Aftermath)
	w.oracle.readTheRest()
	for _, p := range w.parties {
		p.latest.kill()
	}
	w.oracle.isOver = true
	w.sleep(2 * hangsAfter)
	w.oracle.checkKeys()
	w.oracle.checkNoneLeftOut()
	w.oracle.checkForks()
	w.oracle.checkSecrecy()
	w.oracle.checkSummedOnce()
}

// supervise starts a party's program again whenever it ends, as a service manager would.
func (w *world) supervise(p *party) {
	programs := map[identity.Role]func(*process) error{
		identity.Node: func(p *process) error { return w.runNode(p, w.ledger, p.files) },
		identity.Bank: w.runBank, identity.Operator: w.runOperator, identity.Holder: w.runHolder,
	}
	noteAbsence := func() {
		if p.role == identity.Node && !p.lies {
			go w.oracle.watchAbsence(p)
		}
	}
	noteAbsence()
	for pause := time.Second; w.ctx.Err() == nil && !w.oracle.isOver; pause = min(pause+time.Second/2, 5*time.Second) {
		p.latest = w.start(p, programs[p.role])
		<-p.latest.ctx.Done()
		noteAbsence()
		w.sleep(max(pause/2+w.upTo(pause), time.Until(p.downUntil)))
	}
}

func (w *world) start(of *party, program func(*process) error) *process {
	p := &process{party: of}
	p.ctx, p.kill = context.WithCancel(w.ctx)
	w.note("starts", p.name, "")
	go func() {
		patched.SetOwner(p)
		err := program(p)
		if p.ctx.Err() == nil {
			w.note("ends", p.name, "")
			w.print(p.name, fmt.Sprint(err))
		}
		p.kill()
	}()
	return p
}

// restartAtRandom is the world's own mischief. Banks often restart together, as when a job is started again.
func (w *world) restartAtRandom() {
	for w.RestartGap > 0 && w.sleep(w.upTo(2*w.RestartGap)) && !w.oracle.isOver {
		w.restartBanks()
		if w.chance(0.1) {
			pick(w.dice, w.parties...).latest.kill()
		}
	}
}

// takeTurnsAtBeingDown stops an honest node whenever all are up, for as long as the lies last.
func (w *world) takeTurnsAtBeingDown() {
	for until := time.Now().Add(w.Lying); time.Now().Before(until) && w.sleep(w.upTo(time.Second)); {
		if p := pick(w.dice, w.having(identity.Node)...); !p.lies && w.oracle.awayAt(time.Now()) == 0 {
			w.note("is down", p.name, "")
			p.downUntil = time.Now().Add(w.upTo(w.DownFor))
			p.latest.kill()
		}
	}
}

func (w *world) restartBanks() {
	share := pick(w.dice, 0.2, 0.5, 0.9)
	for _, p := range w.having(identity.Bank) {
		if w.chance(share) {
			p.latest.kill()
		}
	}
}

func (w *world) having(role identity.Role) (parties []*party) {
	for _, p := range w.parties {
		if p.role == role {
			parties = append(parties, p)
		}
	}
	return parties
}

// onPanic ends the process that panicked, and not the simulation.
func (w *world) onPanic(reason any) {
	stack := string(debug.Stack())
	p, _ := patched.Owner().(*process)
	place := placeOfPanic(stack)
	if p == nil || strings.HasPrefix(place, "lab/") {
		w.violate("the simulation itself panicked: %v\n%s", reason, stack)
		return
	}
	w.print(p.name, stack)
	if p.ctx.Err() == nil || p.isClient() { // a caller may cancel a client's call, but a node that is killed is gone
		w.oracle.panicked(p, fmt.Sprintf("%v, at %s", reason, place))
	}
	p.kill()
}

// placeOfPanic returns the innermost file and line of this repository.
func placeOfPanic(stack string) string {
	_, stack, _ = strings.Cut(stack, "\npanic(")
	_, rest, found := strings.Cut(stack, "\tgithub.com/sealedsum/sealedsum")
	if !found {
		return "a place outside the repository"
	}
	return strings.Fields(rest[strings.Index(rest, "/")+1:])[0]
}

// sleep reports whether the world goes on.
func (w *world) sleep(d time.Duration) bool { return clock.Sleep(w.ctx, d) }

// count is for what happens too often to be worth a line in the log.
func (w *world) count(kind string) { w.Counts[kind]++ }

// note records an event. Its text must not depend on where the files are.
func (w *world) note(kind, who, what string) {
	if w.ctx.Err() != nil {
		return
	}
	w.count(kind)
	h := fnv.New64a()
	fmt.Fprint(h, w.Trace, patched.State(), time.Since(w.began), kind, who, what)
	w.Trace = h.Sum64()
	w.print(who, kind+" "+what)
}

func (w *world) print(who, text string) {
	if w.log != nil && w.ctx.Err() == nil {
		fmt.Fprintf(w.log, "%10.6f %-10s %s\n", time.Since(w.began).Seconds(), who, strings.TrimSpace(text))
	}
}

// violate records a broken promise and ends the run.
func (w *world) violate(format string, args ...any) {
	if w.ctx.Err() == nil {
		w.Violation = strings.ReplaceAll(fmt.Sprintf(format, args...), w.dir, "")
		w.print("oracle", "violation "+w.Violation)
		w.end()
	}
}

// logger puts a process's own log among the events.
func (w *world) logger(p *process) *slog.Logger {
	return slog.New(slog.NewTextHandler(processLog{w, p}, nil))
}

type processLog struct {
	w *world
	p *process
}

func (l processLog) Write(line []byte) (int, error) {
	_, rest, _ := strings.Cut(string(line), " ")
	if l.p.ctx.Err() == nil {
		l.w.print(l.p.name, rest)
	}
	return len(line), nil
}

type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice {
	// Multiplying by an odd constant moves neighbouring seeds far apart.
	return dice{rand.New(rand.NewPCG(seed*0x9e3779b97f4a7c15, stream))}
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(d.Int64N(int64(limit)))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// some returns a subset that is not empty, and mostly small.
func some[T any](d dice, all ...T) (chosen []T) {
	if d.chance(0.4) {
		return []T{pick(d, all...)}
	}
	for share := pick(d, 0.2, 0.3, 0.6); len(chosen) == 0; {
		for _, each := range all {
			if d.chance(share) {
				chosen = append(chosen, each)
			}
		}
	}
	return chosen
}
