package holder

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const (
	// maxCallsPerNode bounds the work and the memory that one node can ask for at once.
	maxCallsPerNode = 128
	// maxLinks keeps a node that lies about the others from starting pollers without end.
	maxLinks = 1024
	// forgetAfter is how long a holder keeps trying an address that no node names any more.
	forgetAfter = 10 * timing.Idle
)

// Server connects a holder to every node. It only makes outbound connections: it polls
// each node for calls, and posts the answers.
type Server struct {
	holder  *Holder
	kit     *kit.Kit
	dialer  transport.Dialer
	running sync.WaitGroup
	reached atomic.Int64

	mu sync.Mutex
	// links has when a node last named each address. It is zero for those in the kit.
	links map[kit.Address]time.Time
}

// NewServer returns the server of a holder with a kit.
func NewServer(h *Holder, k *kit.Kit) *Server {
	return &Server{holder: h, kit: k, dialer: transport.Dialer{Proxy: transport.ProxyFromEnvironment}, links: map[kit.Address]time.Time{}}
}

// Reached is how many nodes answered their last poll.
func (s *Server) Reached() int { return int(s.reached.Load()) }

// Run serves until ctx ends. Stopping at any moment is safe, since every answer is durable before it is sent.
func (s *Server) Run(ctx context.Context) {
	for _, address := range s.kit.Federation.Nodes {
		s.link(ctx, address, time.Time{})
	}
	s.running.Wait()
}

// link starts to poll an address, unless that has been done. A list of nodes is not
// signed, and TLS proves who answers, so a false address costs only a poller.
func (s *Server) link(ctx context.Context, address kit.Address, namedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, known := s.links[address]
	if known && !before.IsZero() {
		s.links[address] = namedAt
	} else if !known && len(s.links) < maxLinks && strings.HasPrefix(address.URL, "https://") {
		s.links[address] = namedAt
		s.running.Go(func() { s.poll(ctx, address) })
	}
}

func (s *Server) forget(address kit.Address) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	namedAt := s.links[address]
	isStale := !namedAt.IsZero() && time.Since(namedAt) > forgetAfter
	if isStale {
		delete(s.links, address)
	}
	return isStale
}

func (s *Server) poll(ctx context.Context, address kit.Address) {
	conn := &api.Conn{Conn: s.dialer.Dial(address.URL, s.kit.Credentials.ClientTLS(address.Name))}
	defer conn.CloseIdle()
	slots, isReached := make(chan struct{}, maxCallsPerNode), false
	for ctx.Err() == nil {
		// The first poll does not wait, so that the holder soon knows that it is connected.
		calls, err := conn.Poll(ctx, isReached)
		if isReached != (err == nil) {
			isReached = err == nil
			s.noteReach(ctx, round.NodeName(address.Name), err)
		}
		if err != nil && (s.forget(address) || !clock.Sleep(ctx, timing.Retry)) {
			return
		}
		for _, node := range calls.Nodes {
			s.link(ctx, kit.Address{Name: string(node.Name), URL: node.URL}, time.Now())
		}
		for _, call := range calls.Calls {
			slots <- struct{}{}
			s.running.Go(func() {
				defer func() { <-slots }()
				send(ctx, conn, s.holder.Answer(call))
			})
		}
	}
}

func (s *Server) noteReach(ctx context.Context, node round.NodeName, err error) {
	if err == nil {
		s.reached.Add(1)
		s.holder.Log.Info("connected", "node", node)
	} else if s.reached.Add(-1); ctx.Err() == nil {
		s.holder.Log.Warn("lost a node", "node", node, "error", err)
	}
}

// send tries only a few times. A node that gets no answer does without this holder, or asks again.
func send(ctx context.Context, conn *api.Conn, a holders.Answer) {
	for range 3 {
		if err := conn.Answer(ctx, a); err == nil || !refusal.From(err).Retry || !clock.Sleep(ctx, timing.QuickRetry) {
			return
		}
	}
}
