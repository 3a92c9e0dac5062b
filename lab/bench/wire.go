package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A wire sits between a bank's real client and the network. It holds the bank
// to its link's speed, records what passes, and carries out any mishap.
type wire struct {
	turn *turn
	next http.RoundTripper
}

func (t *turn) wrap(next http.RoundTripper) http.RoundTripper { return wire{t, next} }

var errAnswerLost = errors.New("the answer was lost")

func (w wire) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == api.PingPath {
		return w.next.RoundTrip(req)
	}
	if strings.HasSuffix(req.URL.Path, string(api.Aggregate)) {
		w.turn.holdBack.wait(req.Context(), w.turn.index, w.turn.nodeAt(req.URL.Host))
	}
	m, _ := req.Context().Value(mishapKey{}).(*mishap)
	isPiece := req.Method == http.MethodPut
	if m != nil && m.hold != nil && isPiece {
		req = req.WithContext(m.hold)
	} else {
		req = req.WithContext(req.Context())
	}
	damaged := m != nil && isPiece && m.damage.CompareAndSwap(true, false)
	if getBody := req.GetBody; getBody != nil {
		shape := func(body io.ReadCloser) io.ReadCloser {
			out := &outgoing{ReadCloser: body, ctx: req.Context(), turn: w.turn, isPiece: isPiece, mishap: m, flipAt: -1}
			if damaged {
				out.flipAt = (req.ContentLength + round.HeaderBytes) / 2
			}
			return out
		}
		req.Body = shape(req.Body)
		req.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return shape(body), err
		}
	}
	resp, err := w.next.RoundTrip(req)
	answer := unanswered
	if err == nil {
		answer = w.receive(req, resp)
	} else if errors.Is(err, syscall.EMFILE) {
		w.turn.shortOfFiles.Store(true)
	}
	if m != nil && m.heard(req, answer, damaged) {
		resp.Body.Close()
		return nil, errAnswerLost
	}
	return resp, err
}

func (t *turn) nodeAt(host string) string {
	for _, node := range t.kit.Federation.Nodes {
		if strings.HasSuffix(node.URL, "//"+host) {
			return node.Name
		}
	}
	return host
}

// receive records an answer and puts its body on the bank's link.
func (w wire) receive(req *http.Request, resp *http.Response) refusal.Code {
	t := w.turn
	if resp.TLS == nil || resp.TLS.Version < tls.VersionTLS13 {
		t.note(func(r *BankRecord) { r.Plaintext++ })
	}
	resp.Body = &incoming{ReadCloser: resp.Body, ctx: req.Context(), turn: t, isShard: strings.HasSuffix(req.URL.Path, string(api.Aggregate))}
	if resp.StatusCode < http.StatusMultipleChoices {
		return accepted
	}
	body, _ := io.ReadAll(resp.Body) // a cut body fails to parse, here and in the client
	resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	var problem api.Problem
	if json.Unmarshal(body, &problem) != nil || problem.Code == "" {
		return unanswered
	}
	// Being told to go on waiting for a result is no refusal worth counting.
	if problem.Code != refusal.NotPublished {
		t.note(func(r *BankRecord) { r.Refusals[problem.Code]++ })
	}
	return problem.Code
}

type outgoing struct {
	io.ReadCloser
	ctx     context.Context
	turn    *turn
	isPiece bool
	mishap  *mishap
	flipAt  int64 // how far ahead the byte to damage is, or negative
}

func (o *outgoing) Read(p []byte) (int, error) {
	n, err := o.ReadCloser.Read(o.turn.up.step(p))
	if o.isPiece && o.mishap != nil && n > 0 {
		if n = o.mishap.allow(n); n == 0 {
			<-o.ctx.Done()
			return 0, o.ctx.Err()
		}
	}
	if o.flipAt >= 0 && o.flipAt < int64(n) {
		p[o.flipAt] ^= 1
	}
	o.flipAt -= int64(n)
	o.turn.sending(n, o.isPiece)
	if err := o.turn.up.carry(o.ctx, n); err != nil {
		return 0, err
	}
	if o.isPiece && n > 0 {
		o.turn.lastByte.Store(int64(o.turn.stopwatch.elapsed()))
	}
	return n, err
}

type incoming struct {
	io.ReadCloser
	ctx     context.Context
	turn    *turn
	isShard bool
}

func (i *incoming) Read(p []byte) (int, error) {
	n, err := i.ReadCloser.Read(i.turn.down.step(p))
	i.turn.downBytes.Add(int64(n))
	if i.isShard {
		i.turn.tally.downloaded.Add(int64(n))
	}
	if err := i.turn.down.carry(i.ctx, n); err != nil {
		return 0, err
	}
	return n, err
}

// A mishap is what goes wrong on the way during one upload. It travels to the
// wire in the upload's context.
type mishap struct {
	// cut, if set, ends the upload once it has sent its allowance of bytes.
	cut       func()
	allowance atomic.Int64
	// hold, if set, keeps the pieces' connections open after the cut.
	hold context.Context
	// damage changes one byte of a piece, and loseReceipt drops one receipt.
	damage, loseReceipt atomic.Bool

	mu           sync.Mutex
	toDamaged    refusal.Code // the answer to the damaged piece
	sawDuplicate bool
}

type mishapKey struct{}

func (m *mishap) in(ctx context.Context) context.Context {
	return context.WithValue(ctx, mishapKey{}, m)
}

// allow returns how many of n more bytes get through.
func (m *mishap) allow(n int) int {
	if m.cut == nil {
		return n
	}
	left := m.allowance.Add(-int64(n))
	if left < 0 && int64(n)+left <= 0 {
		m.cut()
	}
	return n + int(max(min(left, 0), -int64(n)))
}

// heard notes the answer to a call, and reports whether it is lost on the way back.
func (m *mishap) heard(req *http.Request, answer refusal.Code, damaged bool) (lost bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sawDuplicate = m.sawDuplicate || answer == refusal.Duplicate
	switch {
	case damaged && (answer == unanswered || answer == refusal.Unavailable || answer == refusal.Overloaded):
		m.damage.Store(true) // no node has looked at the bytes yet
	case damaged:
		m.toDamaged = answer
	}
	return answer == accepted && strings.HasSuffix(req.URL.Path, "/commit") && m.loseReceipt.CompareAndSwap(true, false)
}
