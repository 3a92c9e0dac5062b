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
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// A node cannot tell that its disk is old, so it may not know that another has been revoked. When it
// starts, it therefore swaps the operators' signed revocations with other nodes, which needs no ledger.
// It believes nobody until two of them, its witnesses, have answered.
//
// If only one answers, that may be the only other node alive, so it believes that one and no other. It
// notes this on its disk first. Should the next witness show that the first was revoked, the node
// sets its ledger aside before any other node has heard of it. It does the same if a later
// greeting shows that both its witnesses were revoked.
//
// A witness may also be honest and have lost the revocation too. So before the node takes another's log, it notes
// whom it has heard, and when. It sets that ledger aside if a greeting shows that one was already revoked by then.

const (
	greetingPath    = "/sealedsum/v1/greeting"
	witnessesNeeded = 2
	// secondWitnessWait lets nodes that start together find each other.
	secondWitnessWait = timing.ProbeTimeout
	// greetedAtOnce limits the calls in a large cluster.
	greetedAtOnce    = 8
	maxGreetingBytes = 64 << 20
)

var errUnheard = errors.New("a node that starts believes no other before two have told it who is revoked")

// ErrMisled comes from Failed. Nothing is wrong with the machine, so the program should start again at once.
var ErrMisled = errors.New("it has followed a node that turns out to be revoked, and will set its ledger aside")

// Revocations is what a node knows of the operators' signed revocations.
type Revocations interface {
	// Encode returns them for another node's Learn.
	Encode() json.RawMessage
	// Learn adds those that operators have signed. It
	// returns a check that fails for what these alone revoke.
	Learn(json.RawMessage) func(*x509.Certificate) error
	// Check fails for a revoked certificate.
	Check(*x509.Certificate) error
	// WereMissed reports whether Learn has brought a revocation of a
	// certificate that was signed before some time, and that this node's own orders lack.
	WereMissed(cert *x509.Certificate, before time.Time) bool
}

// greeting is both the request and its answer. From lets a node whose disk is empty find
// the cluster even after all the nodes in its kit have gone.
type greeting struct {
	From        Peer
	Revocations json.RawMessage
}

// soleWitness is the note of a node that believes one other alone.
type soleWitness struct {
	Certificate []byte
	IsRevoked   bool
}

// hearing says when a witness was last heard.
type hearing struct {
	Certificate []byte
	At          time.Time
}

type witnesses struct {
	// changing orders the changes, which write to the disk. Readers need only mu.
	changing sync.Mutex
	heard    map[string]*x509.Certificate
	heardAt  time.Time // when the last of them was
	noted    soleWitness
	reliedOn map[string]hearing // the witnesses of the runs that took another node's log

	mu          sync.Mutex
	believesAll bool
	believesOne string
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
	if name := nameOf(cert); name != "" && (name == v.cfg.Self.Name || name == w.believesOne) {
		return nil
	}
	return errUnheard
}

func (w *witnesses) believe(all bool, one string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.believesAll, w.believesOne = all, one
}

func (w *witnesses) areEnough() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.believesAll
}

// recallWitness comes before anything else is read from the folder.
func (v *Voter) recallWitness() error {
	w := &v.witnesses
	w.heard, w.reliedOn = map[string]*x509.Certificate{}, map[string]hearing{}
	if err := v.readNote(witnessNote, &w.noted); err != nil || !w.noted.IsRevoked {
		return cmp.Or(err, v.readNote(reliedOnNote, &w.reliedOn))
	}
	v.log.Warn("setting aside what a revoked node may have put in this node's ledger folder")
	w.noted = soleWitness{}
	err := v.folder.KeepAsContradicted()
	if err == nil {
		err = v.folder.RemoveLog()
	}
	for _, note := range []string{peersNote, reliedOnNote, witnessNote} {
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
	w.changing.Lock()
	defer w.changing.Unlock()
	wereSound := !slices.ContainsFunc(slices.Collect(maps.Values(w.heard)), v.isRevoked)
	itsCheck := v.cfg.Revocations.Learn(g.Revocations)
	for _, h := range w.reliedOn {
		if c, err := x509.ParseCertificate(h.Certificate); err == nil && v.cfg.Revocations.WereMissed(c, h.At) {
			return v.noteMisled()
		}
	}
	if w.areEnough() {
		isSound := func(c *x509.Certificate) bool { return !v.isRevoked(c) }
		if wereSound && !slices.ContainsFunc(slices.Collect(maps.Values(w.heard)), isSound) {
			return v.noteMisled()
		}
		return nil
	}
	maps.DeleteFunc(w.heard, func(_ string, c *x509.Certificate) bool { return v.isRevoked(c) })
	if err := v.cfg.Revocations.Check(cert); err != nil {
		return err
	}
	earlier, err := x509.ParseCertificate(w.noted.Certificate)
	if w.noted.IsRevoked || err == nil && nameOf(earlier) != g.From.Name && itsCheck(earlier) != nil {
		return v.noteMisled()
	}
	w.heard[g.From.Name], w.heardAt = cert, time.Now()
	if transport.IsAddress(g.From.ClientURL) && transport.IsAddress(g.From.PeerURL) {
		v.known.introduce(g.From)
	}
	if len(w.heard) < witnessesNeeded {
		return nil
	}
	if _, err := v.folder.RemoveNote(witnessNote); err != nil {
		return err
	}
	w.noted = soleWitness{}
	w.believe(true, "")
	v.activity.Note()
	return nil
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
		w.reliedOn[name] = hearing{cert.Raw, w.heardAt}
	}
	return v.folder.WriteNote(reliedOnNote, w.reliedOn)
}

func (v *Voter) isRevoked(cert *x509.Certificate) bool { return v.cfg.Revocations.Check(cert) != nil }

// noteMisled ends the node, and has its next start set the ledger aside.
func (v *Voter) noteMisled() error {
	w := &v.witnesses
	w.believe(false, "")
	w.noted.IsRevoked = true
	v.fail(cmp.Or(v.folder.WriteNote(witnessNote, w.noted), ErrMisled))
	return ErrMisled
}

// believeSoleWitness does nothing unless exactly one node has been heard.
func (v *Voter) believeSoleWitness() error {
	w := &v.witnesses
	w.changing.Lock()
	defer w.changing.Unlock()
	if len(w.heard) != 1 || w.noted.IsRevoked || w.areEnough() {
		return nil
	}
	for name, cert := range w.heard {
		if !bytes.Equal(w.noted.Certificate, cert.Raw) {
			if err := v.folder.WriteNote(witnessNote, soleWitness{Certificate: cert.Raw}); err != nil {
				return err
			}
			w.noted.Certificate = cert.Raw
		}
		w.believe(false, name)
	}
	return nil
}

func (v *Voter) ownGreeting() []byte {
	data, _ := json.Marshal(greeting{v.cfg.Self, v.cfg.Revocations.Encode()}) // strings and JSON always encode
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

// greet swaps greetings with a few of some nodes. It waits for the slower only so long, and they still count later.
func (v *Voter) greet(ctx context.Context, client *http.Client, others []Peer) {
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	swap := func(ctx context.Context, p Peer) (struct{}, error) {
		if !transport.IsAddress(p.PeerURL) {
			return struct{}{}, errors.New("it has no address")
		}
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.PeerURL+greetingPath, bytes.NewReader(v.ownGreeting()))
		if err != nil {
			return struct{}{}, err
		}
		resp, err := client.Do(req)
		if err != nil {
			return struct{}{}, err
		}
		defer resp.Body.Close()
		return struct{}{}, v.hear(resp.TLS.PeerCertificates[0], resp.Body)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range peers.All(ctx, others[:min(len(others), greetedAtOnce)], swap) {
		}
	}()
	clock.Await(ctx, done, nil, timing.ProbeTimeout)
}

// findWitnesses greets other nodes until two have answered. From then on, while this node leads,
// it greets those that are marked down, since they may not know where the cluster is.
func (v *Voter) findWitnesses(ctx context.Context, client *http.Client) {
	for began := time.Now(); ctx.Err() == nil && !v.witnesses.areEnough(); {
		v.greet(ctx, client, v.known.others(nil))
		if time.Since(began) >= secondWitnessWait {
			if err := v.believeSoleWitness(); err != nil {
				v.log.Warn("could not write to the ledger folder", "error", err)
			}
		}
		clock.Sleep(ctx, min(timing.QuickRetry+time.Since(began)/4, timing.SlowRetry))
	}
	every(ctx, quietPause, func() {
		var down []Peer
		for _, n := range v.known.nodes() {
			if s := v.running(); n.Down && s != nil && s.leads() {
				down = append(down, n.Peer)
			}
		}
		v.greet(ctx, client, down)
	})
}
