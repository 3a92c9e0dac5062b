package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// losesAnswers is a path on which pings work, and on which the caller's own kernel sees nothing wrong.
type losesAnswers struct{}

func (losesAnswers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == PingPath {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// That is how it looks if the connection is lost behind a proxy, or if only large packets from the node are dropped.
func TestACallLeavesAConnectionThatIsLostOutOfItsKernelsSight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return losesAnswers{} }}
		conn, began := dialer.Dial("https://node:1", &tls.Config{ServerName: "node"}), time.Now()
		_ = conn.Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, nil) // It can only fail.
		if took := time.Since(began); took > timing.Stall {
			t.Errorf("the call waited for %v", took)
		}
	})
}

// path is one direction of a connection through a proxy, which takes whatever it is sent.
type path struct {
	// After so many bytes it passes on 500 bytes a second if isSlow is set, and otherwise nothing.
	after  int
	isSlow bool
}

var soundPath = path{after: 1 << 30}

func (p path) carry(from, to net.Conn) {
	queue := make(chan []byte, 1<<12)
	go func() {
		defer close(queue)
		for {
			packet := make([]byte, 500)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			queue <- packet[:n]
		}
	}()
	defer to.Close()
	for packet := range queue {
		if p.after -= len(packet); p.after < 0 && !p.isSlow {
			continue
		} else if p.after < 0 {
			time.Sleep(time.Second)
		}
		_, _ = to.Write(packet) // The other end may have gone.
	}
}

// pipes is a listener in memory.
type pipes struct {
	net.Listener
	conns   chan net.Conn
	closing sync.Once
}

func (p *pipes) Close() error { p.closing.Do(func() { close(p.conns) }); return nil }

func (p *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// The call's own connection takes the paths of each case, and those of its pings are sound. A slow path needs
// half a minute for one record of TLS.
func TestOnlyACallThatIsLostIsGivenUp(t *testing.T) {
	t.Parallel()
	const handshake, body = 12_000, 40_000
	for name, test := range map[string]struct {
		up, down path
		work     time.Duration
		isLost   bool
		// isTunnel is for a caller who knows of the proxy. Its TLS is then that of net/http.
		isTunnel bool
	}{
		"a lost upload":   {up: path{after: handshake}, down: soundPath, isLost: true},
		"a lost download": {up: soundPath, down: path{after: handshake}, isLost: true},
		"a slow upload":   {up: path{body - 20_000, true}, down: soundPath},
		"a slow download": {up: soundPath, down: path{handshake, true}},
		"a slow node":     {up: soundPath, down: soundPath, work: maxSilence - time.Second},

		"a lost download in a tunnel": {up: soundPath, down: path{after: handshake}, isLost: true, isTunnel: true},
		"a slow download in a tunnel": {up: soundPath, down: path{handshake, true}, isTunnel: true},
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
				calls, mux, port := new(Calls), http.NewServeMux(), &pipes{conns: make(chan net.Conn)}
				mux.HandleFunc(PingPath, calls.AnswerPing)
				mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
					got, _ := io.ReadAll(r.Body)
					time.Sleep(test.work)
					Answering(r)
					w.Header().Set("Content-Length", strconv.Itoa(len(got)))
					w.Write(got)
				})
				server := &http.Server{ConnContext: ConnContext}
				server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.Serve(mux, w, r) })
				go server.Serve(Listen(port, issue(identity.Node, "node-1").ServerTLS()))
				defer time.Sleep(time.Hour) // for the paths to empty
				defer server.Close()

				config, paths := issue(identity.Bank, "a").ClientTLS("node-1"), make(chan [2]path, 1)
				paths <- [2]path{test.up, test.down}
				close(paths)
				conn := new(Dialer).Dial("https://node-1:1", config)
				connect := func(first func(near net.Conn)) net.Conn {
					both, isFirst := <-paths
					if !isFirst {
						both = [2]path{soundPath, soundPath}
					}
					bank, near := net.Pipe()
					far, node := net.Pipe()
					go func() { first(near); both[0].carry(near, far) }()
					go both[1].carry(far, near)
					port.conns <- node
					return bank
				}
				pool := conn.pools.current.Load().Transport
				pool.DialTLSContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
					c := newBatchedConn(connect(func(net.Conn) {}), tls.Client, config)
					return c, c.HandshakeContext(ctx)
				}
				if test.isTunnel {
					tunnelThrough(&url.URL{Scheme: "http", Host: "proxy:1"}, pool, config)
					pool.DialContext = counted(func(context.Context, string, string) (net.Conn, error) {
						return connect(func(near net.Conn) {
							must.Get(http.ReadRequest(bufio.NewReader(near)))
							must.Get(io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n"))
						}), nil
					})
				}
				sent, began := slices.Repeat([]byte{7}, body), time.Now()
				err := conn.Do(t.Context(), Request{Method: http.MethodPut, Path: "/", Body: [][]byte{sent}},
					func(resp *http.Response) error { _, err := io.ReadFull(resp.Body, make([]byte, body)); return err })
				took := time.Since(began)
				if test.isLost && (!errors.Is(err, errLost) || took > 17*time.Second) {
					t.Errorf("the call ended after %v, with %v", took, err)
				}
				if !test.isLost && (err != nil || took < 2*(silenceBeforeAsking+askEvery)) {
					t.Errorf("the call should be slow and succeed, and ended after %v, with %v", took, err)
				}
			})
		})
	}
}

// handled is a network on which a node's handler serves each request at once.
type handled struct{ http.Handler }

func (h handled) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, r)
	return answer.Result(), r.Context().Err()
}

// The slow calls end at different times. Meanwhile a stranger names its own calls, and asks after others.
func TestManySlowCallsEachKeepTheirNameAndLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		calls, mux := new(Calls), http.NewServeMux()
		mux.HandleFunc(PingPath, calls.AnswerPing)
		mux.HandleFunc("/work/{time}", func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(must.Get(time.ParseDuration(r.PathValue("time"))))
		})
		node := handled{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.Serve(mux, w, r) })}
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return node }}
		conn, shared := dialer.Dial("https://node:1", &tls.Config{ServerName: "node"}), http.Header{}
		var wg sync.WaitGroup
		for i := range 55 {
			wg.Go(func() {
				request := Request{Method: http.MethodGet, Path: "/work/" + strconv.Itoa(i) + "s", Header: shared}
				if err := conn.Do(t.Context(), request, func(*http.Response) error { return nil }); err != nil {
					t.Errorf("a call of %d s was cut off: %v", i, err)
				}
			})
			wg.Go(func() {
				time.Sleep(time.Duration(i) * time.Second)
				r := httptest.NewRequest(http.MethodGet, PingPath, nil)
				r.Header.Set(headerCall, "a"+strconv.Itoa(i))
				r.Header.Set(headerAskAfter, []string{"", "A", "*"}[i%3])
				if state := must.Get(node.RoundTrip(r)).Header.Get(headerCallState); state != "" {
					t.Errorf("a stranger hears of a call that is %s", state)
				}
			})
		}
		wg.Wait()
		for name := range calls.byName.Range {
			t.Errorf("the node still remembers the call %s", name)
		}
	})
}
