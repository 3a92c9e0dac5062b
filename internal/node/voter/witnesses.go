package voter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// A node cannot tell that its disk is old, so it may not know that another has been revoked. When it
// starts, it therefore swaps the operators' signed revocations with other nodes, which needs no ledger.
// It believes nobody until enough of them, its witnesses, have answered: see recovery.Unheard.
//
// A node that has run for long may have been cut off meanwhile. So when it hears
// of an override or a restore that its witnesses did not know of, it needs witnesses again.
//
// It can still be misled if all the nodes that it knows of have missed a revocation. So a node notes its witnesses
// before it takes another's log, and through which nodes it has heard of an override. Then
//
//   - it sets its ledger aside if a greeting shows that one of those was revoked by then, and its orders lack that;
//   - a node that has the revocation keeps its own ledger, and does not follow an override that came that way.
//
// seals.go is for a forged ledger that shows no override.

const (
	greetingPath = "/sealedsum/v1/greeting"
	// greetedAtOnce limits the calls in a large cluster.
	greetedAtOnce    = 8
	maxGreetingBytes = 64 << 20
	// maxSources bounds the nodes through which word of an override is traced.
	maxSources = 32
)

var errUnheard = errors.New("a node that starts believes no other before enough have told it who is revoked")

// ErrMisled comes from Failed. Nothing is wrong with the machine, so the program should start again at once.
var ErrMisled = errors.New("it has followed a node that turns out to be revoked, and will set its ledger aside")

// Revocations is what a node knows of the operators' signed revocations.
type Revocations interface {
	// Encode returns them for another node's Learn, with those that this node's Learn has brought.
	Encode() json.RawMessage
	// Learn adds those that operators have signed.
	Learn(json.RawMessage)
	// Check fails for a revoked certificate.
	Check(*x509.Certificate) error
	// WereMissed reports whether Learn has brought a revocation of a
	// certificate that was signed before some time, and that this node's own orders lack.
	WereMissed(cert *x509.Certificate, before time.Time) bool
	// WereKept reports whether this node's own orders have such a revocation.
	WereKept(cert *x509.Certificate, before time.Time) bool
	// HasNode reports whether a node is revoked by its name.
	HasNode(name string) bool
	// Count is how many of this node's own orders may revoke a node.
	Count() int
}

// greeting is both the request and its answer. From lets a node whose disk is empty find
// the cluster even after all the nodes in its kit have gone.
type greeting struct {
	From        Peer
	Revocations json.RawMessage
	Ledger      recovery.Position // the newest that it knows of, or zero if its disk is empty
	Sources     []hearing         `json:",omitempty"` // see savedPeers
	IsStarting  bool              `json:",omitempty"` // it still waits for its own witnesses
}

// hearing says when a node was heard.
type hearing struct {
	Certificate []byte
	At          time.Time
	// IsKnownRevoked says, among the sources that a node passes on, that its own orders had revoked that one by then.
	IsKnownRevoked bool `json:",omitempty"`
}

// isRaft is for the source of a ledger that no node told of. No restore or override ever reaches a node that way.
func (h hearing) isRaft() bool { return len(h.Certificate) == 0 }

// ownSources returns this node's sources as it passes them on.
func (v *Voter) ownSources() []hearing {
	sources := v.known.sources()
	for i := range sources {
		sources[i].IsKnownRevoked = v.cfg.Revocations != nil &&
			firstRevoked(sources[i:i+1], v.cfg.Revocations.WereKept) != ""
	}
	return sources
}

// firstRevoked names the first node that had been revoked when it was heard, if any had.
func firstRevoked(hearings []hearing, wasRevoked func(*x509.Certificate, time.Time) bool) string {
	for _, h := range hearings {
		if c, err := x509.ParseCertificate(h.Certificate); err == nil && wasRevoked(c, h.At) {
			return nameOf(c)
		}
	}
	return ""
}

type witnesses struct {
	// changing orders the changes, which write to the disk. Readers need only mu.
	changing sync.Mutex
	heard    map[string]*x509.Certificate
	told     map[string]recovery.Witness // what each of them has said of itself
	heardAt  time.Time                   // when the last of them was
	isMisled bool
	reliedOn map[string]hearing // the witnesses of the runs that took another node's log

	// lapsed has, by name, the time.Time at which each node last asked for its renewal, if it has not greeted since.
	lapsed sync.Map

	mu          sync.Mutex
	believesAll bool
	unheard     []string          // whom it waits for, once any node has answered
	refused     map[string]string // the nodes that follow a revoked one's override, and which one that is
	parted      map[string]bool   // the nodes whose last report said that they lack this one's seal
	newest      recovery.Position // the newest ledger that a witness knew of
}

func nameOf(cert *x509.Certificate) string {
	id, _ := identity.Of(cert) // A certificate without a name is believed only once all are.
	return id.Name
}

// checkBelieved fails for a node whose word may not be taken yet.
func (v *Voter) checkBelieved(cert *x509.Certificate) error {
	w := &v.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	if v.cfg.Revocations == nil || w.believesAll {
		return nil
	}
	if nameOf(cert) == v.cfg.Self.Name {
		return nil
	}
	return errUnheard
}

// checkSources fails for a node whose ledger would supplant this one's, and came from a node that was revoked by then.
func (v *Voter) checkSources(name string, theirs recovery.Position, sources []hearing) error {
	revoked := ""
	if own, _ := v.known.membership(); v.cfg.Revocations != nil && theirs.Supplants(own.At) {
		sources = sources[max(len(sources)-maxSources, 0):]
		if own.At.Index > 0 {
			revoked = firstRevoked(sources, v.wereKeptBefore(theirs))
		}
		// Hearsay counts only against a node that lacks the revocation, and is about to learn that it was misled.
		// Otherwise an operator's slow clock could keep every new node out of a sound cluster.
		unknown := slices.DeleteFunc(slices.Clone(sources), func(h hearing) bool { return h.IsKnownRevoked })
		revoked = cmp.Or(revoked, firstRevoked(unknown, v.cfg.Revocations.WereMissed))
	}
	w := &v.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	if revoked == "" {
		delete(w.refused, name)
		return nil
	}
	w.refused[name] = revoked
	return fmt.Errorf("%s follows an override by %s, which had been revoked", name, revoked)
}

func (w *witnesses) refuses(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.refused[name] != "" || w.parted[name]
}

func (w *witnesses) noteParted(name string, hasParted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.parted, name); hasParted {
		w.parted[name] = true
	}
}

// mayFollow reports whether a ledger needs no more witnesses than this node has had.
func (v *Voter) mayFollow(at recovery.Position) bool {
	if own, _ := v.known.membership(); v.cfg.Revocations == nil || !at.Supplants(own.At) {
		return true
	}
	w := &v.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.believesAll && !at.Supplants(w.newest)
}

// askWitnessesAgain forgets those that knew nothing of a ledger, of which the node with a certificate has just told.
func (v *Voter) askWitnessesAgain(certificate []byte, at recovery.Position) {
	cert, err := x509.ParseCertificate(certificate)
	w := &v.witnesses
	w.changing.Lock()
	defer w.changing.Unlock()
	if err != nil || w.isMisled {
		return
	}
	maps.DeleteFunc(w.heard, func(name string, _ *x509.Certificate) bool { return at.Supplants(w.told[name].Ledger) })
	// It has not said who is revoked, so it counts for nothing until it has been greeted.
	w.heard[nameOf(cert)], w.heardAt = cert, time.Now()
	w.told[nameOf(cert)] = recovery.Witness{Ledger: at, IsDue: true}
	v.countWitnesses()
	v.greetNow.Raise()
}

// obstacle says why the node does not listen to others that answer, or is empty.
func (w *witnesses) obstacle() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if names := slices.Sorted(maps.Keys(w.refused)); len(names) > 0 {
		return fmt.Sprintf("the ledger of %s comes from an override by way of %s, which had been revoked, so this node "+
			"keeps its own: unless that override was yours, stop those nodes and move their data folders away",
			strings.Join(names, ", "), w.refused[names[0]])
	}
	if names := slices.Sorted(maps.Keys(w.parted)); len(names) > 0 {
		return fmt.Sprintf("the ledger of %s lacks what this node's has committed since a node was revoked, so this "+
			"node keeps its own: one side has followed the revoked node or gone back, and the runbook says what to do",
			strings.Join(names, ", "))
	}
	if len(w.unheard) > 0 {
		return fmt.Sprintf("too few nodes have told it who is revoked, and there is no answer from %s: start what is "+
			"missing or, if it is lost for good, override with --gone",
			strings.Join(w.unheard, ", "))
	}
	return ""
}

// explain puts the obstacle before the recovery's reason, to which nodes that are not believed only seem silent.
func (v *Voter) explain(reason string) string {
	if reason == "" && v.witnesses.areEnough() {
		return ""
	}
	return cmp.Or(v.strangers.obstacle(), v.witnesses.obstacle(), reason)
}

func (w *witnesses) believe(all bool, unheard []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.believesAll, w.unheard = all, unheard
}

func (w *witnesses) waitFor(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.unheard, name)
}

func (w *witnesses) areEnough() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.believesAll
}

// recallWitnesses comes before anything else is read from the folder.
func (v *Voter) recallWitnesses() error {
	w := &v.witnesses
	w.heard, w.told = map[string]*x509.Certificate{}, map[string]recovery.Witness{}
	w.reliedOn, w.refused, w.parted = map[string]hearing{}, map[string]string{}, map[string]bool{}
	var wasMisled bool
	err := v.folder.ReadNote(misledNote, &wasMisled)
	if errors.Is(err, etcdfiles.ErrDamaged) { // It is written only if the node was misled.
		v.keepDamaged(misledNote)
		wasMisled, err = true, nil
	}
	if err != nil || !wasMisled {
		return cmp.Or(err, v.readNote(reliedOnNote, &w.reliedOn))
	}
	v.log.Warn("setting aside what a revoked node may have put in this node's ledger folder")
	err = v.folder.KeepAsContradicted()
	if err == nil {
		err = v.folder.RemoveLog()
	}
	for _, note := range []string{peersNote, reliedOnNote, misledNote} {
		if err == nil {
			_, err = v.folder.RemoveNote(note)
		}
	}
	return err
}

// hear takes in a greeting, which came with cert.
func (v *Voter) hear(cert *x509.Certificate, body io.Reader) error {
	var g greeting
	if err := json.NewDecoder(io.LimitReader(body, maxGreetingBytes)).Decode(&g); err != nil {
		return err
	}
	if g.From.Name != nameOf(cert) || g.From.Name == v.cfg.Self.Name {
		return fmt.Errorf("%s greets as %s", nameOf(cert), g.From.Name)
	}
	w := &v.witnesses
	w.lapsed.Delete(g.From.Name)
	w.changing.Lock()
	defer w.changing.Unlock()
	wereSound := !slices.ContainsFunc(slices.Collect(maps.Values(w.heard)), v.isRevoked)
	v.cfg.Revocations.Learn(g.Revocations)
	followed := slices.AppendSeq(v.known.sources(), maps.Values(w.reliedOn))
	if w.isMisled || firstRevoked(followed, v.cfg.Revocations.WereMissed) != "" {
		return v.noteMisled()
	}
	// A node that is refused still gets an answer, from which it may learn that it was misled.
	if v.checkSources(g.From.Name, g.Ledger, g.Sources) != nil {
		if !w.areEnough() {
			delete(w.heard, g.From.Name)
			v.countWitnesses()
		}
		return nil
	}
	if w.areEnough() {
		isSound := func(c *x509.Certificate) bool { return !v.isRevoked(c) }
		if wereSound && !slices.ContainsFunc(slices.Collect(maps.Values(w.heard)), isSound) {
			return v.noteMisled()
		}
		return nil
	}
	err := v.cfg.Revocations.Check(cert)
	if err == nil {
		w.heard[g.From.Name], w.heardAt = cert, time.Now()
		w.told[g.From.Name] = recovery.Witness{Ledger: g.Ledger, IsStarting: g.IsStarting}
		if transport.IsAddress(g.From.ClientURL) && transport.IsAddress(g.From.PeerURL) {
			v.known.introduce(g.From)
		}
	}
	v.countWitnesses()
	return err
}

// countWitnesses is called with changing held.
func (v *Voter) countWitnesses() {
	w := &v.witnesses
	maps.DeleteFunc(w.heard, func(_ string, c *x509.Certificate) bool { return v.isRevoked(c) })
	maps.DeleteFunc(w.told, func(name string, _ recovery.Witness) bool { return w.heard[name] == nil })
	informed, newest := recovery.Informed(w.told)
	if len(w.heard) == 0 {
		w.believe(false, nil)
		return
	}
	unheard := v.unheard(informed)
	w.mu.Lock()
	w.believesAll, w.unheard, w.newest = len(unheard) == 0, unheard, newest
	w.mu.Unlock()
	v.activity.Note()
}

// unheard is recovery.Unheard for the nodes that this one knows of.
func (v *Voter) unheard(informed map[string]bool) []string {
	known, _ := v.known.membership()
	v.mu.Lock()
	own, gone := *cmp.Or(v.copy, &etcdfiles.Copy{}), v.overriding.Gone
	v.mu.Unlock()
	voters := recovery.LastVoters(known, own.Log, own.Header.Membership)
	if len(voters) == 0 { // Any node may have had a vote.
		voters = namesOf(v.cfg.Seeds)
	}
	return recovery.Unheard(informed, voters, namesOf(v.known.present()), func(name string) bool {
		return name == v.cfg.Self.Name || slices.Contains(gone, name) || v.cfg.Revocations.HasNode(name)
	})
}

// AskWhoIsRevoked greets all the nodes that could have carried out a revocation, and returns those that did not
// answer. What the others say goes to Config.Revocations. It needs no ledger.
//
// It asks for the sake of a node whose certificate has lapsed. That one need not answer, now or for a minute,
// unless it greets meanwhile: it is then back, and could carry out a revocation.
func (v *Voter) AskWhoIsRevoked(ctx context.Context, lapsed string) (silent []string) {
	v.witnesses.lapsed.Store(lapsed, time.Now())
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	awaited, answered := v.unheard(nil), map[string]bool{}
	asked := slices.DeleteFunc(v.known.others(nil), func(p Peer) bool { return !slices.Contains(awaited, p.Name) })
	for answer := range peers.All(ctx, asked, v.swapGreetings) {
		if answer.Err == nil {
			answered[answer.Value] = true
		}
	}
	return slices.DeleteFunc(v.unheard(nil), func(name string) bool {
		at, hasLapsed := v.witnesses.lapsed.Load(name)
		return answered[name] || hasLapsed && time.Since(at.(time.Time)) < timing.Idle
	})
}

func namesOf(nodes []Peer) (names []string) {
	for _, p := range nodes {
		names = append(names, p.Name)
	}
	return names
}

// noteWitnesses comes before this node takes another's log.
func (v *Voter) noteWitnesses() error {
	w := &v.witnesses
	w.changing.Lock()
	defer w.changing.Unlock()
	if len(w.heard) == 0 {
		return nil
	}
	for name, cert := range w.heard {
		w.reliedOn[name] = hearing{Certificate: cert.Raw, At: w.heardAt}
	}
	return v.folder.WriteNote(reliedOnNote, w.reliedOn)
}

func (v *Voter) isRevoked(cert *x509.Certificate) bool { return v.cfg.Revocations.Check(cert) != nil }

// noteMisled ends the node, and has its next start set the ledger aside.
func (v *Voter) noteMisled() error {
	w := &v.witnesses
	w.believe(false, nil)
	w.isMisled = true
	v.fail(cmp.Or(v.folder.WriteNote(misledNote, true), ErrMisled))
	return ErrMisled
}

func (v *Voter) ownGreeting() []byte {
	known, _ := v.known.membership()
	// Strings and JSON always encode, and so do times that were decoded.
	data, _ := json.Marshal(greeting{
		v.cfg.Self, v.cfg.Revocations.Encode(), known.At, v.ownSources(), !v.witnesses.areEnough(),
	})
	return data
}

func (v *Voter) serveGreeting(w http.ResponseWriter, req *http.Request) error {
	if v.cfg.Revocations == nil {
		return errors.New("this node keeps no revocations")
	}
	if err := v.hear(req.TLS.PeerCertificates[0], req.Body); err != nil {
		return err
	}
	_, err := w.Write(v.ownGreeting())
	return err
}

// swapGreetings returns the name of the node that answered at p's address.
func (v *Voter) swapGreetings(ctx context.Context, p Peer) (string, error) {
	if !transport.IsAddress(p.PeerURL) {
		return "", errors.New("it has no address")
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.PeerURL+greetingPath, bytes.NewReader(v.ownGreeting()))
	if err != nil {
		return "", err
	}
	resp, err := v.greeter.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	cert := resp.TLS.PeerCertificates[0]
	return nameOf(cert), v.hear(cert, resp.Body)
}

// greet swaps greetings with a few of some nodes. It waits for the slower only so long, and they still count later.
func (v *Voter) greet(ctx context.Context, others []Peer) {
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	// Up to half of them are those that it waits for, which in a large cluster would seldom be drawn.
	for i, first := 0, 0; i < len(others) && first < greetedAtOnce/2; i++ {
		if v.witnesses.waitFor(others[i].Name) {
			others[first], others[i] = others[i], others[first]
			first++
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range peers.All(ctx, others[:min(len(others), greetedAtOnce)], v.swapGreetings) {
		}
	}()
	clock.Await(ctx, done, nil, timing.ProbeTimeout)
}

// findWitnesses greets other nodes until enough have answered. From then on it greets those that it refuses and,
// while this node leads, those that are marked down, since they may not know where the cluster is.
func (v *Voter) findWitnesses(ctx context.Context) {
	for ctx.Err() == nil {
		for began := time.Now(); ctx.Err() == nil && !v.witnesses.areEnough(); {
			v.greet(ctx, v.known.others(nil))
			clock.Sleep(ctx, min(timing.QuickRetry+time.Since(began)/4, timing.SlowRetry))
		}
		clock.Await(ctx, nil, v.greetNow, quietPause)
		if ctx.Err() != nil || !v.witnesses.areEnough() {
			continue
		}
		due := slices.DeleteFunc(v.known.others(nil), func(p Peer) bool { return !v.witnesses.refuses(p.Name) })
		v.survey(ctx, due, withoutLog, timing.ProbeTimeout) // They may have been mended.
		for _, n := range v.known.nodes() {
			if s := v.running(); n.Down && s != nil && s.leads() {
				due = append(due, n.Peer)
			}
		}
		v.greet(ctx, due)
	}
}
