package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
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

// Offer returns the settings with which a caller names the errand.
func (e Errand) Offer(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = append(slices.Clip(config.NextProtos), string(e))
	return config
}

// patience is how long a caller waits for its connection.
func (e Errand) patience() time.Duration {
	if e == Newcomer {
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
)

// ErrCrowded is the refusal of a node that has no time for a handshake.
var ErrCrowded error = refusal.New(refusal.Overloaded,
	"the node is busy with earlier banks, or is starting; try again shortly")

// turnedAway recognises ErrCrowded at the caller, where crypto/tls shows it as this alert.
func turnedAway(err error) error {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "remote error" &&
		failure.Err.Error() == "tls: internal error" {
		return ErrCrowded
	}
	return err
}

// porch is where callers wait for their handshakes.
type porch struct {
	room    func() int
	refused func()
	few     *rate.Limiter
	// front is held by the first newcomer, and turns by the handshakes that are being computed.
	front, turns chan struct{}
	// isCrowded is set while the first newcomer waits.
	isCrowded atomic.Bool
	// These belong to the first newcomer: how many have been greeted in the beat that began at beatAt.
	greeted int
	beatAt  time.Time
}

// WithPorch returns settings for [Listen] with which handshakes take at most half of the processors, and newcomers
// get theirs only as the node has room: for so many in a quarter of a second.
// It calls refused for each caller that it turns away.
func WithPorch(config *tls.Config, room func() int, refused func()) *tls.Config {
	p := &porch{
		room: room, refused: refused, few: rate.NewLimiter(newcomersPerS, fewNewcomers),
		front: make(chan struct{}, 1), turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
	choose := config.GetConfigForClient
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		err := p.await(hello)
		_ = hello.Conn.SetDeadline(time.Now().Add(timing.Handshake)) // as in ConnectionState
		if err != nil {
			p.refused()
			return nil, err
		}
		if choose == nil {
			return nil, nil
		}
		return choose(hello)
	}
	return config
}

func (p *porch) await(hello *tls.ClientHelloInfo) error {
	is := func(e Errand) bool { return slices.Contains(hello.SupportedProtos, string(e)) }
	ctx, cancel := context.WithTimeout(hello.Context(), porchWait)
	defer cancel()
	switch {
	case is(Peer):
		return nil
	case is(Passerby) && (p.isCrowded.Load() || p.room() <= 0):
		return ErrCrowded
	case is(Newcomer) && !p.awaitRoom(ctx):
		return ErrCrowded
	}
	if !take(ctx, p.turns) {
		return ErrCrowded
	}
	socketOf(hello.Conn).Conn.(*greetedSocket).endTurn = sync.OnceFunc(func() { <-p.turns })
	return nil
}

func (p *porch) awaitRoom(ctx context.Context) bool {
	if !take(ctx, p.front) {
		return false
	}
	defer func() { <-p.front }()
	defer p.isCrowded.Store(false)
	for {
		if time.Since(p.beatAt) >= porchBeat {
			p.greeted, p.beatAt = 0, time.Now()
		}
		if p.greeted < p.room() || p.few.Allow() {
			p.greeted++
			return true
		}
		p.isCrowded.Store(true)
		if !clock.Sleep(ctx, porchBeat/2) {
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

// greetedSocket ends a handshake's turn when the node has computed its answer. What follows waits
// for the caller, who could otherwise keep the turn.
type greetedSocket struct {
	net.Conn
	endTurn func() // replaced only during the handshake
}

func (s *greetedSocket) Write(p []byte) (int, error) {
	s.endTurn()
	return s.Conn.Write(p)
}
