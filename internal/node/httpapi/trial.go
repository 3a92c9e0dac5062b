package httpapi

import (
	"context"
	"crypto/rand"
	"io"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// trialData is random, because a disk that compresses would store zeros in no time.
var trialData = sync.OnceValue(func() []byte {
	data := make([]byte, api.TrialBytes)
	rand.Read(data)
	return data
})

// trial waits in no queue, since it is to show the speed of the machine and not the
// length of its backlog. It needs no lease: all trials share one buffer.
func (s *Server) trial(c *call) error {
	c.setReadDeadline(time.Now().Add(timing.Transfer))
	size, err := io.Copy(io.Discard, io.LimitReader(c.Body, api.TrialBytes+1))
	c.setReadDeadline(time.Time{})
	if err != nil {
		return refusal.New(refusal.BadRequest, "the padding is truncated: %v", err)
	}
	if c.URL.Query().Has("echo") {
		return c.sendBytes(trialData()[:min(size, api.EchoBytes)], nil)
	}
	return c.sendBytes(trialData(), s.Node.Blobs.Trial(trialData()))
}

// Trial implements aggregator.Peers. Like Health, it tries even a suspect node.
func (p *Peers) Trial(ctx context.Context, of round.Node, paddingBytes int) error {
	conn, _ := p.conn(of)
	return conn.Trial(ctx, trialData()[:paddingBytes])
}

// Echo implements control.Listener, and serves package speed too.
func (p *Peers) Echo(ctx context.Context, of round.Node, bytes int) error {
	conn, _ := p.conn(of)
	return conn.Echo(ctx, trialData()[:bytes])
}
