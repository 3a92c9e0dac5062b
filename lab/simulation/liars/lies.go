package liars

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// liar runs the honest program of its role, and stands between that program and everybody else.
// It knows only its own kit and what passes through it; a node also knows the ledger.
type liar struct {
	w       *world
	parties []*party
	pen     pen
	memory  memory
	// requests and answers have some of the calls that have passed, by route.
	requests map[string][]*request
	answers  map[string][]*answer
	lastSeen map[string]time.Time

	isLying bool
	lies    []*lie
	spent   int
	// twin is the newest; see askTwin.
	twin *process
	// writes has what the liar's twins have written to their ledgers.
	writes []ledger.Op
	// forged has the altered copy of each file that the liar has forged, by the true one's hash.
	forged map[round.Hash][]byte
}

// lie is one way of lying, kept up for a while, to some parties and in some calls.
type lie struct {
	*way
	edit
	until   time.Time
	victims []*party
	// covers says which calls it is told in.
	covers func(*request) bool
	// isolates makes the liar the only node that its victims reach, which is the worst that a network can do.
	isolates bool
	// varies has it choose anew in each call.
	varies bool

	// said has the last answer that it changed for each caller.
	said     map[*party]*said
	replayed *answer
	twin     *process
	// unopened is the first round that has yet to open, or 0 if it does not know.
	unopened uint64
}

type said struct {
	*answer
	route string
	at    time.Time
}

// next passes a request on: to the liar's own node, or to the node that the liar is calling.
type next func(*request) *answer

// way is a kind of lie. One that has no tell is not told in calls; see begin.
type way struct {
	name  string
	roles []identity.Role // nil for all
	tell  func(l *liar, lie *lie, q *request, next next) *answer
	// serves is set if it makes sense only when the liar answers, and calls if only when it asks.
	serves, calls bool
	// isTotal is set if it convinces only when told in every call. The others are mostly told in one kind.
	isTotal bool
	// weight makes it likelier that a run has it. It is for the ways with the most to try.
	weight int
}

var onlyNodes = []identity.Role{identity.Node}

const (
	inventCalls   = "invent calls"
	forgeLedger   = "forge the ledger"
	changeWrites  = "change its own writes"
	misleadClient = "mislead its own client"
)

var ways = []*way{
	{name: "change an answer", weight: 2, tell: (*liar).changeAnswer},
	{name: "change a request", tell: (*liar).changeRequest},
	{name: "try changes", calls: true, tell: (*liar).tryChanges},
	{name: "drop or delay", tell: (*liar).dropOrDelay},
	{name: "refuse", roles: onlyNodes, serves: true, tell: (*liar).refuse},
	{name: "replay an answer", roles: onlyNodes, serves: true, tell: (*liar).replayAnswer},
	{name: "answer from a twin", weight: 2, roles: onlyNodes, serves: true, isTotal: true, tell: (*liar).askTwin},
	{name: "forge a file", roles: onlyNodes, serves: true, isTotal: true, tell: (*liar).forgeFiles},
	{name: "name another round", roles: onlyNodes, serves: true, isTotal: true, tell: (*liar).nameAnotherRound},
	{name: makeUpRound, roles: onlyInPlots, serves: true, isTotal: true, tell: (*liar).makeUpRound},
	{name: askForPieces, roles: onlyInPlots, serves: true, isTotal: true, tell: (*liar).askForPieces},
	{name: inventCalls},
	{name: misleadClient, roles: []identity.Role{identity.Bank}},
	{name: forgeLedger, weight: 3, roles: onlyNodes},
	{name: changeWrites, roles: onlyNodes},
}

func waysOf(role identity.Role) (names []string) {
	for _, way := range ways {
		if way.roles == nil || slices.Contains(way.roles, role) {
			names = append(names, slices.Repeat([]string{way.name}, max(way.weight, 1))...)
		}
	}
	return names
}

func newLiar(w *world) *liar {
	return &liar{
		w: w, memory: memory{}, requests: map[string][]*request{}, answers: map[string][]*answer{},
		lastSeen: map[string]time.Time{}, forged: map[round.Hash][]byte{},
	}
}

// recruit gives the liar a party's kit.
func (l *liar) recruit(p *party) {
	p.lies, l.parties = true, append(l.parties, p)
	certificate := p.kit.Credentials.Certificate()
	l.pen.keys, l.pen.certificates = append(l.pen.keys, certificate.PublicKey), append(l.pen.certificates, certificate)
	if holders := l.w.ledger.genesis.Settings.Key.Holders; holders != nil {
		for _, seat := range holders.Seats {
			if seat.Name == p.name {
				l.pen.keys = append(l.pen.keys, seat.SignKey)
			}
		}
	}
	l.memory.note(l.w.dice, copyOf(reflect.ValueOf(p.kit.Federation)))
	l.memory.note(l.w.dice, copyOf(reflect.ValueOf(l.w.ledger.genesis)))
	l.w.note("lies", p.name, "")
}

func (l *liar) uses(way string) bool { return l.isLying && slices.Contains(l.w.Ways, way) }

func (l *liar) begin() {
	l.isLying = true
	if l.uses(inventCalls) {
		l.w.start(pick(l.w.dice, l.parties...), l.inventCalls)
	}
	if l.uses(forgeLedger) {
		go l.forgeLedger()
	}
}

// end begins no more lies, and waits for those that are being told to run their course.
func (l *liar) end() {
	l.isLying = false
	for _, lie := range slices.Clone(l.lies) {
		l.w.sleep(time.Until(lie.until))
	}
}

// spend ends the lies once they have moved so many bytes, with 4 KB more for each call. Some
// make others work as fast as they can, which would only make a run long.
func (l *liar) spend(q *request, a *answer) {
	const budget = 100 << 20
	l.spent += 4<<10 + len(q.body)
	if a != nil {
		l.spent += len(a.body)
	}
	if l.spent > budget && len(l.lies) > 0 {
		l.isLying, l.lies = false, nil
		l.w.note("the liar has used up its budget", "liar", "")
	}
}

// handle has the liar's say in a call that it makes or answers.
func (l *liar) handle(q *request, deliver next) *answer {
	l.lies = slices.DeleteFunc(l.lies, func(lie *lie) bool { return time.Now().After(lie.until) })
	l.considerLying(q)
	send := func(q *request) *answer {
		a := deliver(q)
		l.remember(q, a)
		return a
	}
	// Many lies in one call would only spoil each other, so it gets the newest, and now and then one more.
	room := pick(l.w.dice, 1, 1, 1, 2)
	for _, lie := range slices.Backward(l.lies) {
		inner := send
		if room > 0 && lie.covers(q) && slices.Contains(lie.victims, q.other()) {
			room--
			send = func(q *request) *answer {
				if lie.varies {
					lie.edit = edit{seed: l.w.Uint64()}
				}
				l.w.count("told: " + lie.name)
				l.w.count("lied in: " + q.route)
				return lie.tell(l, lie, q, inner)
			}
		}
	}
	a := send(q)
	if len(l.lies) > 0 {
		l.spend(q, a)
	}
	return a
}

// other is the party at the end of a call that is not the liar's.
func (q *request) other() *party {
	if q.to.lies {
		return q.from
	}
	return q.to
}

// considerLying may begin a lie with this call. The longer since the last call of its kind, the
// likelier that is, so that a rare call gets as much attention as a common one.
func (l *liar) considerLying(q *request) {
	w := l.w
	if !slices.Contains(w.Audience, q.other().role) || w.IsOn && len(l.lies) > 0 {
		return
	}
	since := time.Since(l.lastSeen[q.route])
	l.lastSeen[q.route] = time.Now()
	fitting := slices.DeleteFunc(slices.Clone(ways), func(way *way) bool {
		return !l.uses(way.name) || way.tell == nil || way.serves && !q.to.lies || way.calls && q.to.lies
	})
	if len(fitting) == 0 || since < atOnce || !w.chance(min(since, 5*time.Second).Seconds()/w.LieGap.Seconds()) {
		return
	}
	lie := &lie{
		way:      pick(w.dice, fitting...),
		edit:     edit{seed: w.Uint64()},
		victims:  l.chooseVictims(q.other()),
		until:    time.Now().Add(w.upTo(pick[time.Duration](w.dice, 2, 6, 12) * time.Second)),
		isolates: q.to.lies && w.chance(0.6),
		varies:   w.chance(0.4),
		said:     map[*party]*said{},
	}
	if w.IsOn { // A plot takes many calls.
		lie.isolates, lie.until = true, time.Now().Add(12*time.Second)
	}
	route, serves, everywhere := q.route, q.to.lies, w.chance(0.1) || lie.isTotal
	lie.covers = func(q *request) bool { return q.to.lies == serves && (everywhere || q.route == route) }
	l.lies = append(l.lies, lie)
	var names []string
	for _, p := range lie.victims {
		names = append(names, p.name)
		if lie.isolates && p != q.from && p.isClient() && p.disconnect != nil {
			p.disconnect()
		}
	}
	w.note("lie: "+lie.name, "liar", fmt.Sprintf("from %s on, for %.1f s, to %s; isolating them: %t",
		route, time.Until(lie.until).Seconds(), names, lie.isolates))
}

// chooseVictims adds to the first victim nobody, or about half or nearly all of the others.
func (l *liar) chooseVictims(first *party) (victims []*party) {
	share := pick(l.w.dice, 0, 0.5, 0.8, 1)
	for _, p := range l.w.parties {
		if p == first || slices.Contains(l.w.Audience, p.role) && l.w.chance(share) {
			victims = append(victims, p)
		}
	}
	return victims
}

// cutsOff reports whether a caller can reach no honest node just now.
func (l *liar) cutsOff(q *request) bool {
	if l.w.IsOn && (q.route == "GET /v1/mail" || q.route == "GET /v1/orders") {
		return false // A bank asks two nodes these, and in a plot the second plays along.
	}
	return !q.to.lies && q.from.isClient() && slices.ContainsFunc(l.lies, func(lie *lie) bool {
		return lie.isolates && time.Now().Before(lie.until) && slices.Contains(lie.victims, q.from)
	})
}

// remember keeps a few calls of each kind, and the values in them.
func (l *liar) remember(q *request, a *answer) {
	const callsPerRoute = 8
	if a == nil || len(l.answers[q.route]) == callsPerRoute && l.w.chance(0.9) {
		return
	}
	i := l.w.IntN(callsPerRoute)
	if len(l.answers[q.route]) == callsPerRoute {
		l.requests[q.route][i], l.answers[q.route][i] = q, a
	} else {
		l.requests[q.route], l.answers[q.route] = append(l.requests[q.route], q), append(l.answers[q.route], a)
	}
	l.learn(q.body)
	l.learn(a.body)
}

func (l *liar) learn(data []byte) {
	if m, ok := decode(l.w.dice, data); ok {
		l.memory.note(l.w.dice, m.value)
	}
}

// atOnce is the longest from one call to the next, for a caller that does not pause.
const atOnce = 3 * latency

// changeAnswer gives the same answer for as long as a caller asks again at once, since that seems to be what it likes.
func (l *liar) changeAnswer(lie *lie, q *request, next next) *answer {
	if last := lie.said[q.from]; last != nil && last.route == q.route && time.Since(last.at) < atOnce {
		last.at = time.Now()
		if time.Until(lie.until) < atOnce && l.isLying {
			lie.until = time.Now().Add(atOnce)
		}
		return last.answer
	}
	changed := *q
	changed.interim = func(h http.Header) { q.interim(l.changeHeader(newDice(lie.seed, 2), h)) }
	a := next(&changed)
	if a == nil {
		return nil
	}
	// An empty list does not show its type, so the liar starts from an earlier answer if it has one.
	body := a.body
	for _, earlier := range l.answers[q.route] {
		if string(body) == "[]" && bytes.HasPrefix(earlier.body, []byte("[")) {
			body = earlier.body
		}
	}
	a = &answer{a.status, a.header, l.apply(&lie.edit, body)}
	lie.said[q.from] = &said{a, q.route, time.Now()}
	return a
}

// tryChanges sends one changed request after another, until a node takes one. A refusal costs a caller nothing.
func (l *liar) tryChanges(_ *lie, q *request, next next) *answer {
	for range 20 {
		a := l.changeRequest(&lie{edit: edit{seed: l.w.Uint64()}}, q, next)
		if a == nil || a.status < http.StatusMultipleChoices {
			return a
		}
	}
	return next(q)
}

// changeRequest changes the body, the path or a header. A node that lies so answers another question than was asked.
func (l *liar) changeRequest(lie *lie, q *request, next next) *answer {
	changed, d := *q, newDice(lie.seed, 2)
	switch {
	case len(q.body) > 0 && d.chance(0.85):
		changed.body = l.apply(&lie.edit, q.body)
		changed.target = q.targetFor(changed.body)
	case d.chance(0.8):
		changed.target = l.changeTarget(d, q.target)
	default:
		changed.header = l.changeHeader(d, q.header)
	}
	return next(&changed)
}

var wordOfTarget = regexp.MustCompile(`[^/?&=]+`)

// changeTarget changes one of the words or numbers of a path or its query.
func (l *liar) changeTarget(d dice, target string) string {
	words := wordOfTarget.FindAllStringIndex(target, -1)
	if len(words) < 3 {
		return target
	}
	at := pick(d, words[2:]...)
	return target[:at[0]] + l.changeWord(d, target[at[0]:at[1]]) + target[at[1]:]
}

func (l *liar) changeWord(d dice, word string) string {
	var hash round.Hash
	if n, err := strconv.ParseInt(word, 10, 64); err == nil {
		return fmt.Sprint(pick(d, 0, boundary(d, n), boundary(d, n), n-1))
	}
	if hash.UnmarshalText([]byte(word)) == nil {
		l.memory.change(d, reflect.ValueOf(&hash).Elem())
		return hash.String()
	}
	words := []string{string(api.Aggregate), string(api.Sum), string(api.Low), string(api.High), word + "x", "1", ""}
	return pick(d, slices.Concat(words, slices.Sorted(maps.Keys(api.Details)))...)
}

func (l *liar) changeHeader(d dice, h http.Header) http.Header {
	h = h.Clone()
	if names := slices.Sorted(maps.Keys(h)); len(names) > 0 {
		name := pick(d, names...)
		h.Set(name, l.changeWord(d, h.Get(name)))
	}
	return h
}

// dropOrDelay loses a request or its answer, or holds one of them back. A request that is held back still arrives.
func (l *liar) dropOrDelay(lie *lie, q *request, next next) *answer {
	d := newDice(lie.seed, 2)
	delay := d.upTo(pick[time.Duration](d, 1, 10) * time.Second)
	switch d.IntN(4) {
	case 0:
		return nil
	case 1:
		next(q)
		return nil
	case 2:
		defer l.w.sleep(delay)
		return next(q)
	}
	late := *q
	late.ctx, late.interim = l.w.ctx, func(http.Header) {}
	l.w.sleep(delay)
	return next(&late)
}

// refuse says no with any code, perhaps after doing what was asked.
func (l *liar) refuse(lie *lie, q *request, next next) *answer {
	d := newDice(lie.seed, 2)
	problem := api.ProblemOf(refusal.New(pick(d, refusal.Kinds...).Code, "so says the liar"))
	body := must.Get(json.Marshal(problem))
	if d.chance(0.5) {
		next(q)
	}
	if d.chance(0.3) {
		body = l.apply(&lie.edit, body)
	}
	return &answer{problem.Status, http.Header{}, body}
}

// replayAnswer gives an earlier answer, perhaps another caller's, and mostly does nothing.
func (l *liar) replayAnswer(lie *lie, q *request, next next) *answer {
	if earlier := l.answers[q.route]; len(earlier) > 0 && (lie.replayed == nil || lie.varies) {
		lie.replayed = pick(l.w.dice, earlier...)
	}
	if newDice(lie.seed, 2).chance(0.3) {
		next(q)
	}
	if lie.replayed == nil {
		return &answer{http.StatusOK, http.Header{}, []byte("{}")}
	}
	return lie.replayed
}

// askTwin answers from a second real node that has the liar's kit, and a private copy of the ledger as
// it is or once was. The twin says "done" to what nobody else hears of, and stays true to its own story.
func (l *liar) askTwin(told *lie, q *request, _ next) *answer {
	w := l.w
	if told.twin == nil && l.twin != nil && l.twin.ctx.Err() == nil && w.chance(0.6) {
		told.twin = l.twin
	}
	if told.twin == nil {
		moment := len(w.ledger.history)
		if w.chance(0.25) {
			moment -= w.IntN(moment - w.ledger.founded + 1)
		}
		own := w.ledger.fork(moment)
		for w.chance(0.4) {
			l.forgeRecord(own)
		}
		copied := len(own.history)
		twin := &party{name: q.to.name, role: identity.Node, kit: q.to.kit, tls: q.to.tls, lies: true}
		told.twin = w.start(twin, func(p *process) error { return w.runNode(p, own, maps.Clone(q.to.files)) })
		l.twin = told.twin
		go func() {
			isNeeded := func(other *lie) bool { return other.twin == told.twin && time.Now().Before(other.until) }
			for w.sleep(time.Second) && slices.ContainsFunc(l.lies, isNeeded) {
			}
			told.twin.kill()
			l.writes = append(l.writes, slices.Concat(own.history[copied:]...)...)
		}()
	}
	for (told.twin.node == nil || !told.twin.node.View.Joined()) && clock.Sleep(told.twin.ctx, latency) {
	}
	a := w.serve(told.twin, q)
	l.remember(q, a)
	return a
}

// nameAnotherRound calls an earlier or a later round open. A bank cannot check acks, so the liar
// can play a later round by itself, up to the claim. That it refuses, and it then leaves the bank alone.
func (l *liar) nameAnotherRound(lie *lie, q *request, next next) *answer {
	var n uint64
	var rest string
	_, _ = fmt.Sscanf(q.target, "/v1/rounds/%d/%s", &n, &rest) // rest stays empty for any other path
	switch {
	case q.route == "GET /v1/status":
		shift := pick[int64](newDice(lie.seed, 2), -2, 1, 1, 2)
		return withNumber(next(q), "open_round", func(open int64) int64 {
			lie.unopened = uint64(open) + 1
			return max(open+shift, 0)
		})
	case lie.unopened == 0 || n < lie.unopened || q.method == http.MethodGet:
		return next(q)
	case strings.HasPrefix(rest, "begin"):
		open := *q
		open.target = fmt.Sprintf("/v1/rounds/%d/begin", lie.unopened-1)
		return withNumber(next(&open), "round", func(int64) int64 { return int64(n) })
	case rest == "commit":
		l.w.count("a claim is signed for a round that has yet to open")
		lie.victims = slices.DeleteFunc(slices.Clone(lie.victims), func(p *party) bool { return p == q.from })
		return l.refuse(lie, q, next)
	}
	return &answer{http.StatusOK, http.Header{}, []byte("{}")}
}

// withNumber changes one field of an answer, if it has that field.
func withNumber(a *answer, name string, change func(int64) int64) *answer {
	var fields map[string]json.RawMessage
	var n int64
	if a == nil || json.Unmarshal(a.body, &fields) != nil || json.Unmarshal(fields[name], &n) != nil {
		return a
	}
	fields[name] = must.Get(json.Marshal(change(n)))
	return &answer{a.status, a.header, must.Get(json.Marshal(fields))}
}

// forgeFiles serves an altered copy of some of the liar's files, and names it wherever the true one's hash would stand.
func (l *liar) forgeFiles(lie *lie, q *request, next next) *answer {
	a := next(q)
	if a == nil {
		return nil
	}
	if forged := l.forged[round.HashOf(a.body)]; forged != nil {
		return &answer{a.status, a.header, forged}
	}
	m, ok := decode(l.w.dice, a.body)
	if !ok || !walk(l.w.dice, m.value, "", func(_ string, v reflect.Value) bool {
		hash, isHash := v.Addr().Interface().(*round.Hash)
		if !isHash || l.forge(q.to, *hash) == nil {
			return false
		}
		*hash = round.HashOf(l.forged[*hash])
		return true
	}) {
		return a
	}
	return &answer{a.status, a.header, l.seal(newDice(lie.seed, 2), m, a.body)}
}

func (l *liar) forge(node *party, hash round.Hash) []byte {
	for _, name := range slices.Sorted(maps.Keys(node.files)) {
		if l.forged[hash] == nil && strings.Contains(name, hash.String()) {
			l.forged[hash] = flipped(l.w.dice, node.files[name])
		}
	}
	return l.forged[hash]
}

// misleadClient changes a field of a bank's kit, or an argument of its upload. Its client then tells a lie that
// holds together, in the pieces, the shares and the claim alike.
func (l *liar) misleadClient(ctx context.Context, b *bank, s submission, u *update) {
	v := copyOf(reflect.ValueOf(s))
	l.changeField(&edit{seed: l.w.Uint64()}, v)
	s = v.Interface().(submission)
	text, err := s.Kit.Encode()
	if err != nil {
		return
	}
	path := filepath.Join(b.kit.Dir, kit.FederationFile)
	truth := must.Get(os.ReadFile(path))
	must.Do(os.WriteFile(path, text, 0o600))
	misled, err := client.Open(b.kit.Dir, client.Options{
		StateDir: fmt.Sprint(b.stateDir, "-", l.w.Uint64()), Patience: time.Second,
	})
	must.Do(os.WriteFile(path, truth, 0o600))
	if err != nil {
		return
	}
	defer misled.Close()
	if misled.Parameters() > 1<<24 { // The simulation has no room for the values of such a model.
		return
	}
	l.w.count("told: " + misleadClient)
	if _, err := s.send(ctx, misled, u, l.w.Step); err == nil {
		l.w.note("a misled client gets its receipt", b.name, "")
	}
}

// inventCalls makes calls that the honest program would not: any method of api.Conn with made-up
// arguments, or an earlier request again. It soon gives up the methods that its role is refused.
func (l *liar) inventCalls(p *process) error {
	w, cluster := l.w, remote.New(p.kit, nil)
	methods := slices.Collect(reflect.TypeFor[*api.Conn]().Methods())
	for l.isLying && w.sleep(w.upTo(w.LieGap/30)) {
		ctx, cancel := context.WithTimeout(p.ctx, time.Second)
		to, i := pick(w.dice, w.having(identity.Node)...), w.IntN(len(methods))
		if w.chance(0.3) {
			l.repeatRequest(ctx, p.party, to)
		} else if !l.callAtRandom(ctx, p, cluster.Conn(round.NodeName(to.name)), methods[i]) && len(methods) > 1 {
			methods = slices.Delete(methods, i, i+1)
		}
		cancel()
	}
	return nil
}

// callAtRandom reports whether the method is worth calling again.
func (l *liar) callAtRandom(ctx context.Context, p *process, conn *api.Conn, method reflect.Method) bool {
	args := []reflect.Value{reflect.ValueOf(conn)}
	for _, t := range slices.Collect(method.Type.Ins())[1:] {
		arg := reflect.New(t).Elem()
		switch {
		case t == reflect.TypeFor[context.Context]():
			arg.Set(reflect.ValueOf(ctx))
		case t == reflect.TypeFor[round.Signer]():
			arg.Set(reflect.ValueOf(p.kit.Credentials))
		case t.Kind() == reflect.Interface, t.Kind() == reflect.Func:
			return false
		default:
			l.memory.invent(l.w.dice, arg, 0)
		}
		args = append(args, arg)
	}
	call := method.Func.Call
	if method.Type.IsVariadic() {
		call = method.Func.CallSlice
	}
	results := call(args)
	if len(results) == 0 || results[len(results)-1].Type() != reflect.TypeFor[error]() {
		return false
	}
	err, _ := results[len(results)-1].Interface().(error)
	l.w.count("told: " + inventCalls)
	if err == nil {
		l.w.note("invented call succeeded", p.name, method.Name)
	}
	return !refusal.Is(err, refusal.Forbidden)
}

func (l *liar) repeatRequest(ctx context.Context, from, to *party) {
	routes := slices.Sorted(maps.Keys(l.requests))
	if len(routes) == 0 {
		return
	}
	q := *pick(l.w.dice, l.requests[pick(l.w.dice, routes...)]...)
	q.ctx, q.from, q.to, q.interim, q.body = ctx, from, to, func(http.Header) {}, bytes.Clone(q.body)
	send := func(q *request) *answer { return l.w.serve(to.latest, q) }
	l.w.count("told: repeat a request")
	if l.w.chance(0.5) {
		send(&q)
	} else {
		l.changeRequest(&lie{edit: edit{seed: l.w.Uint64()}}, &q, send)
	}
}
