package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A handshake is most of what a waiting bank costs a node, and thousands at once starve its ledger. So a
// caller says in its first message what it has come for, as an extra protocol (ALPN), and the node
// decides when to do the handshake. That word is not proved. A false one gains only an earlier handshake.

// Errand is what a caller has come for.
type Errand string

// A caller that names no errand takes its turn with the others.
const (
	// Peer is another node, whose handshake waits for nothing.
	Peer Errand = "sealedsum-peer"
	// Newcomer is a bank that will stand in the queue, and may as well wait before its handshake.
	Newcomer Errand = "sealedsum-newcomer"
	// Passerby is a bank that wants an answer only if there is no queue.
	Passerby Errand = "sealedsum-passerby"
)

// After is for a newcomer that has waited before, at any node. It keeps its turn, although a porch refuses it from
// time to time. Otherwise those that were let by would be the lucky ones, and some would never be.
func (e Errand) After(waited time.Duration) Errand {
	return Errand(fmt.Sprintf("%s-%04d", e, min(max(waited, 0)/time.Second, 9999)))
}

// waitedBy is what a newcomer's first message says of that, or 0.
func waitedBy(hello []byte) time.Duration {
	_, rest, _ := bytes.Cut(hello, []byte(Newcomer+"-"))
	seconds, _ := strconv.ParseUint(string(rest[:min(len(rest), 4)]), 10, 16)
	return time.Duration(seconds) * time.Second
}

func (e Errand) isNewcomer() bool { return strings.HasPrefix(string(e), string(Newcomer)) }

// Offer returns the settings with which a caller names the errand.
func (e Errand) Offer(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = append(slices.Clip(config.NextProtos), string(e))
	return config
}

// patience is how long a caller waits for its connection.
func (e Errand) patience() time.Duration {
	if e.isNewcomer() {
		return NewcomerWait
	}
	return timing.Handshake
}

type errandKey struct{}

// As returns a context whose calls name an errand, if they need a new connection.
func As(ctx context.Context, e Errand) context.Context { return context.WithValue(ctx, errandKey{}, e) }

const (
	// A crowded node still greets a few newcomers, so that a small federation always hears how it stands.
	fewNewcomers, newcomersPerS = 8, 1
	// NewcomerWait is how long a newcomer waits for its handshake. The node refuses it earlier, so that it hears why.
	NewcomerWait = timing.Stall
	porchWait    = NewcomerWait - 5*time.Second
	// porchBeat is about how long a newcomer takes from its handshake to the queue.
	porchBeat = 250 * time.Millisecond
	// helloBytes reaches beyond the protocols in the first message of our own client.
	helloBytes = 1024
	// handshakeRecord is the first byte of TLS.
	handshakeRecord = 22
)

// ErrCrowded is the refusal of a node that has no time for a handshake.
var ErrCrowded error = refusal.New(refusal.Overloaded,
	"the node is busy with earlier banks, or is starting; try again shortly")

// ErrStarting is the refusal of a node that has no queue yet. To wait there would not count against a caller's patience.
var ErrStarting error = refusal.New(refusal.Unavailable, "the node is starting, or waits for its ledger; try again")

// Starting is the room of such a node.
const Starting = math.MinInt

// turnedAway recognises a porch's refusal at the caller.
func turnedAway(err error) error {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "remote error" {
		switch failure.Err.Error() {
		case crowdedAlert.Error():
			return ErrCrowded
		case startingAlert.Error():
			return ErrStarting
		}
	}
	return err
}

// A porch refuses with the alerts "internal_error" and "access_denied" of TLS.
const crowdedAlert, startingAlert tls.AlertError = 80, 49

func (p *porch) refusalRecord(hello []byte) []byte {
	alert := crowdedAlert
	if bytes.Contains(hello, []byte(Newcomer)) && p.room() == Starting {
		alert = startingAlert
	}
	return []byte{21, 3, 3, 0, 2, 2, byte(alert)}
}

// porch is where callers wait for their handshakes. It stands before crypto/tls and net/http, because
// merely to start those for a caller costs several times what all the rest does (journal/door.md).
type porch struct {
	net.Listener
	room    func() int
	refused func()
	few     *rate.Limiter

	open     context.Context
	close    context.CancelFunc
	greeted  chan net.Conn
	failures chan error
	// front is held by the first newcomer, and turns by the handshakes that are being computed.
	front seniority
	turns chan struct{}
	// isCrowded is set while the first newcomer waits.
	isCrowded atomic.Bool
	// These belong to the first newcomer: how many have been let by in the beat that began at beatAt.
	letBy  int
	beatAt time.Time
}

// Porch returns a listener to pass to [Listen], with which handshakes take at most half of the processors.
// Newcomers get theirs only as the node has room: for so many in a quarter of a second.
// It calls refused for each caller that it turns away.
func Porch(inner net.Listener, room func() int, refused func()) net.Listener {
	p := &porch{
		Listener: inner, room: room, refused: refused, few: rate.NewLimiter(newcomersPerS, fewNewcomers),
		greeted: make(chan net.Conn), failures: make(chan error),
		turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
	p.open, p.close = context.WithCancel(context.Background())
	go p.run()
	return p
}

func (p *porch) run() {
	for p.open.Err() == nil {
		socket, err := p.Listener.Accept()
		if err == nil {
			go p.greet(socket)
			continue
		}
		select {
		case p.failures <- err: // The server decides whether to go on.
		case <-p.open.Done():
		}
	}
}

func (p *porch) Accept() (net.Conn, error) {
	select {
	case socket := <-p.greeted:
		return socket, nil
	case err := <-p.failures:
		return nil, err
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *porch) Close() error {
	p.close()
	return p.Listener.Close()
}

// greet passes a caller on when its turn has come. Deadlines and writes fail only on a socket that is of no more use.
func (p *porch) greet(socket net.Conn) {
	_ = socket.SetReadDeadline(time.Now().Add(timing.Handshake))
	hello := make([]byte, helloBytes)
	n, err := socket.Read(hello)
	if err != nil {
		socket.Close()
		return
	}
	_ = socket.SetReadDeadline(time.Time{})
	endTurn, ok := p.await(hello[:n], isPortNearlyFull(socket))
	if !ok {
		p.refused()
		_ = socket.SetWriteDeadline(time.Now().Add(timing.SlowRetry))
		_, _ = socket.Write(p.refusalRecord(hello[:n]))
		socket.Close()
		return
	}
	greeted := &greetedSocket{Conn: socket, unread: hello[:n], endTurn: endTurn}
	// A caller that has given up meanwhile gets no handshake. It counts as one that was not finished.
	if hello[0] == handshakeRecord && hasHungUp(socket) {
		greeted.unread = nil
		greeted.Close()
	}
	select {
	case p.greeted <- greeted:
	case <-p.open.Done():
		greeted.Close()
	}
}

// await looks for an errand anywhere in the start of a first message, since a mistake costs only time.
func (p *porch) await(hello []byte, isNearlyFull bool) (endTurn func(), ok bool) {
	is := func(e Errand) bool { return bytes.Contains(hello, []byte(e)) }
	if is(Peer) {
		return func() {}, true
	}
	if is(Passerby) && (isNearlyFull || p.isCrowded.Load() || p.room() <= 0) || is(Newcomer) && isNearlyFull {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(p.open, porchWait)
	defer cancel()
	if is(Newcomer) && !p.awaitRoom(ctx, time.Now().Add(-waitedBy(hello))) {
		return nil, false
	}
	return sync.OnceFunc(func() { <-p.turns }), take(ctx, p.turns)
}

func (p *porch) awaitRoom(ctx context.Context, since time.Time) bool {
	if !p.front.take(ctx, since) {
		return false
	}
	defer p.front.passOn()
	defer p.isCrowded.Store(false)
	for {
		if time.Since(p.beatAt) >= porchBeat {
			p.letBy, p.beatAt = 0, time.Now()
		}
		if p.letBy < p.room() || p.few.Allow() {
			p.letBy++
			return true
		}
		p.isCrowded.Store(true)
		if p.room() == Starting || !clock.Sleep(ctx, porchBeat/2) {
			return false
		}
	}
}

func take(ctx context.Context, turns chan struct{}) bool {
	select {
	case turns <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// greetedSocket ends a handshake's turn as soon as that uses the network again. What follows
// waits for the caller, who could otherwise keep the turn.
type greetedSocket struct {
	net.Conn
	unread  []byte
	endTurn func()
}

func (s *greetedSocket) Read(p []byte) (int, error) {
	if s.unread == nil {
		s.endTurn()
		return s.Conn.Read(p)
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		s.unread = nil
	}
	return n, nil
}

func (s *greetedSocket) Write(p []byte) (int, error) {
	s.endTurn()
	return s.Conn.Write(p)
}

func (s *greetedSocket) Close() error {
	s.endTurn()
	return s.Conn.Close()
}
