package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// pausable is the node's end of a connection, which writes nothing once the node is paused.
type pausable struct {
	net.Conn
	isPaused *atomic.Bool
}

func (p pausable) Write(b []byte) (int, error) {
	if p.isPaused.Load() {
		return len(b), nil
	}
	return p.Conn.Write(b)
}

// The link is so full that no second connection can be made, and so no ping gets through.
func TestACallIsKeptWhileItsNodeIsHeardAndNoLonger(t *testing.T) {
	t.Parallel()
	const body, slack = 80_000, silenceBeforePing / 4
	for name, c := range map[string]struct {
		up            path
		work, pauseAt time.Duration
		crowding      time.Duration
		want          error
		least, most   time.Duration
	}{
		"a body that takes minutes": {up: path{12_000, true}, least: 2 * maxSilence, most: time.Hour},
		"a slow node":               {up: soundPath, work: 50 * time.Second, least: 50 * time.Second, most: time.Minute},
		"a node that never ends": {
			up: soundPath, work: 10 * time.Minute, want: errSilent, least: maxSilence, most: maxSilence + time.Second,
		},
		"a node that is paused": {
			up: soundPath, work: time.Minute, pauseAt: 5 * time.Second,
			want: ErrStopped, least: 5 * time.Second, most: 5*time.Second + timing.ProbeTimeout + slack,
		},
		"a slow node of a crowd": {
			up: soundPath, crowding: timing.Crowding(10_000, 15), work: 50 * time.Second,
			least: 50 * time.Second, most: time.Minute,
		},
		"a node of a crowd that is paused": {
			up: soundPath, crowding: timing.Crowding(10_000, 15), work: time.Minute, pauseAt: 4 * time.Second,
			want: ErrStopped, least: 6 * time.Second, most: 8*time.Second + slack,
		},
		"a node of a small crowd that is paused": {
			up: soundPath, crowding: timing.Crowding(1500, 6), work: time.Minute, pauseAt: 5 * time.Second,
			want: ErrStopped, least: 5 * time.Second, most: 5*time.Second + timing.ProbeTimeout + slack,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				authority := must.Get(identity.NewAuthority("test"))
				issue := func(role identity.Role, name string) *identity.Credentials {
					dir := t.TempDir()
					must.Do(authority.Issue(dir, identity.Subject{Role: role, Name: name}))
					return must.Get(identity.Load(dir))
				}
				calls, port := new(Calls), &pipes{conns: make(chan net.Conn)}
				work := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					got, _ := io.ReadAll(r.Body)
					time.Sleep(c.work)
					w.Write(got)
				})
				server := &http.Server{ConnContext: ConnContext}
				server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.Serve(work, w, r) })
				go server.Serve(Listen(port, issue(identity.Node, "node-1").ServerTLS()))
				defer time.Sleep(time.Hour) // for the paths to empty
				defer server.Close()

				var isPaused, isDialled atomic.Bool
				if c.pauseAt > 0 {
					time.AfterFunc(c.pauseAt, func() { isPaused.Store(true) })
				}
				config := issue(identity.Bank, "a").ClientTLS("node-1")
				conn := (&Dialer{LeastSlowness: c.crowding}).Dial("https://node-1:1", config)
				conn.pools.current.Load().DialTLSContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
					if isDialled.Swap(true) {
						time.Sleep(timing.Handshake)
						return nil, context.DeadlineExceeded
					}
					bank, near := net.Pipe()
					far, node := net.Pipe()
					go c.up.carry(near, far)
					go soundPath.carry(far, near)
					port.conns <- pausable{node, &isPaused}
					c := newBatchedConn(bank, tls.Client, config)
					return c, c.HandshakeContext(ctx)
				}
				var observer Observer
				time.AfterFunc(6*time.Second, func() {
					if got := observer.IsSilent(); got != isPaused.Load() && c.up == soundPath {
						t.Errorf("the node is silent: %v", got)
					}
				})
				began, piece := time.Now(), Request{Method: http.MethodPut, Path: "/", Body: [][]byte{make([]byte, body)}}
				err := conn.Do(observer.Observe(t.Context()), piece, func(resp *http.Response) error {
					_, err := io.ReadFull(resp.Body, make([]byte, body))
					return err
				})
				if took := time.Since(began); !errors.Is(err, c.want) || took < c.least || took > c.most {
					t.Errorf("the call ended after %v, with %v", took, err)
				}
			})
		})
	}
}
