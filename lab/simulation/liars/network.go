package liars

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// latency bounds each leg of a call. Package simulation has the network that fails by itself.
const latency = 10 * time.Millisecond

var errLost = errors.New("the connection was lost")

// request is a call on its way.
type request struct {
	ctx      context.Context
	from, to *party
	// route is the pattern of httpapi.Routes that it first matched.
	route          string
	method, target string
	header         http.Header
	body           []byte
	// interim takes the answers with a status of 1xx.
	interim func(http.Header)
	// inquiry is the body of a question to a witness as it was sent, before a lying receiver could change it.
	inquiry []byte
}

// answer is nil if the connection broke.
type answer struct {
	status int
	header http.Header
	body   []byte
}

var routes = sync.OnceValue(func() *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range httpapi.Routes {
		mux.Handle(route.Pattern, http.NotFoundHandler())
	}
	return mux
})

// link is one process's connection to whoever it takes to be some node.
type link struct {
	w      *world
	from   *process
	config *tls.Config
}

func (w *world) dial(config *tls.Config) http.RoundTripper {
	return link{w, patched.Owner().(*process), config}
}

func (l link) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, hangUp := context.WithCancel(r.Context())
	defer hangUp()
	defer context.AfterFunc(l.from.connections(), hangUp)()
	q := &request{ctx: ctx, from: l.from.party, method: r.Method, target: r.URL.RequestURI(), header: r.Header.Clone()}
	_, q.route = routes().Handler(r)
	q.interim = func(h http.Header) {
		trace := httptrace.ContextClientTrace(q.ctx)
		if trace != nil && trace.Got1xxResponse != nil && q.ctx.Err() == nil {
			defer patched.SetOwner(patched.Owner())
			patched.SetOwner(l.from)
			_ = trace.Got1xxResponse(http.StatusProcessing, textproto.MIMEHeader(h)) // it never fails
		}
	}
	if r.Body != nil {
		q.body, _ = io.ReadAll(r.Body) // it is in memory
		if strings.HasSuffix(q.route, "/testimony") {
			q.inquiry = bytes.Clone(q.body)
		}
	}
	l.w.oracle.checkSent(l.from, q)
	answered := make(chan *answer, 1)
	go func() {
		patched.SetOwner(nil)
		defer close(answered)
		answered <- l.carry(q, r.URL.Hostname())
	}()
	select {
	case <-q.ctx.Done():
		return nil, cmp.Or(r.Context().Err(), errLost)
	case a := <-answered:
		if a == nil || l.from.ctx.Err() != nil {
			return nil, errLost
		}
		l.w.oracle.checkIntake(l.from, len(a.body))
		return &http.Response{
			StatusCode: a.status, Status: http.StatusText(a.status), Header: a.header, TLS: q.to.tls, Request: r,
			ContentLength: int64(len(a.body)), Body: io.NopCloser(bytes.NewReader(a.body)),
		}, nil
	}
}

// connections ends when the network breaks the calls that a party has under way.
func (p *party) connections() context.Context {
	if p.connected == nil || p.connected.Err() != nil {
		p.connected, p.disconnect = context.WithCancel(context.Background())
	}
	return p.connected
}

// carry takes a request to a host and brings back the answer. The liar has its say at its own end.
func (l link) carry(q *request, host string) *answer {
	w, nodes := l.w, l.w.having(identity.Node)
	time.Sleep(w.upTo(latency))
	i := slices.IndexFunc(nodes, func(p *party) bool { return p.name == host })
	if i < 0 || l.from.ctx.Err() != nil || l.config.VerifyConnection(*nodes[i].tls) != nil {
		return nil
	}
	q.to = nodes[i]
	w.oracle.checkSignedOnce(l.from.sending, q)
	if w.liar.cutsOff(q) {
		return nil
	}
	deliver := func(q *request) *answer { return w.serve(q.to.latest, q) }
	var a *answer
	if q.from.lies || q.to.lies {
		a = w.liar.handle(q, deliver)
	} else {
		a = deliver(q)
	}
	if w.log != nil && (q.from.role != identity.Node || a == nil || a.status != http.StatusOK) {
		w.print(q.from.name, fmt.Sprintf("%s %.70s at %s: %s", q.method, q.target, q.to.name, a))
	}
	time.Sleep(w.upTo(latency))
	return a
}

func (a *answer) String() string {
	switch {
	case a == nil:
		return "no answer"
	case bytes.HasPrefix(a.body, []byte("{")):
		return fmt.Sprintf("%d %.200s", a.status, a.body)
	}
	return fmt.Sprintf("%d, %d bytes", a.status, len(a.body))
}

// serve has a node's real HTTP handler answer a request.
func (w *world) serve(p *process, q *request) *answer {
	if p.node == nil || p.ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	defer context.AfterFunc(q.ctx, cancel)()
	r, err := http.NewRequestWithContext(ctx, q.method, "https://"+p.name+q.target, bytes.NewReader(q.body))
	if err != nil {
		return nil
	}
	r.Header, r.TLS = q.header.Clone(), q.from.tls
	w.oracle.noteForwarded(q)
	recorder := &recorder{httptest.NewRecorder(), q.interim}
	go func() {
		patched.SetOwner(p)
		p.node.api.ServeHTTP(recorder, r)
		cancel()
	}()
	<-ctx.Done()
	if p.ctx.Err() != nil || q.ctx.Err() != nil {
		return nil
	}
	if strings.Contains(q.target, ",") && recorder.Code == http.StatusOK {
		w.count("a run of pieces is taken")
	}
	a := &answer{recorder.Code, recorder.Header(), recorder.Body.Bytes()}
	if q.runLength() > 1 {
		w.count(fmt.Sprint("run of pieces: ", a.status))
	}
	w.oracle.checkServed(q, a)
	w.oracle.checkToldOver(q, a)
	return a
}

type recorder struct {
	*httptest.ResponseRecorder
	interim func(http.Header)
}

func (r *recorder) WriteHeader(status int) {
	if status < http.StatusOK {
		r.interim(r.Header().Clone())
		return
	}
	r.ResponseRecorder.WriteHeader(status)
}
