package actor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

// A transport sits between a bank's real client and the network. It holds the
// bank to its link's speed and counts what passes. It is also the one place where
// a bank misbehaves: a call whose context has an interceptor goes through that.
type transport struct {
	bank *Bank
	next http.RoundTripper
}

// An interceptor may change a request, send it any number of times, or answer it
// itself. send also says what the node's answer was.
type (
	interceptor func(req *http.Request, send sender) (*http.Response, error)
	sender      func(*http.Request) (*http.Response, history.Outcome, error)
)

type interceptorKey struct{}

// intercept returns a context in which the requests that match go through i.
func intercept(ctx context.Context, match func(*http.Request) bool, i interceptor) context.Context {
	return context.WithValue(ctx, interceptorKey{},
		interceptor(func(req *http.Request, send sender) (*http.Response, error) {
			if match(req) {
				return i(req, send)
			}
			resp, _, err := send(req)
			return resp, err
		}))
}

// These, and forge, are all that the banks know of the protocol's requests.
func isPiece(req *http.Request) bool  { return req.Method == http.MethodPut }
func isRun(req *http.Request) bool    { return len(hashesOf(req)) > 1 }
func isCommit(req *http.Request) bool { return strings.HasSuffix(req.URL.Path, "/commit") }
func isAggregate(req *http.Request) bool {
	return slices.Contains([]api.Part{api.Aggregate, api.Low, api.High}, api.Part(path.Base(req.URL.Path)))
}

// hashesOf returns those of the pieces in a request that carries some.
func hashesOf(req *http.Request) []round.Hash {
	hashes, _ := api.ParseRun(path.Base(req.URL.Path)) // the client wrote them
	return hashes
}

func (tr transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == api.PingPath {
		return tr.next.RoundTrip(req)
	}
	if i, ok := req.Context().Value(interceptorKey{}).(interceptor); ok {
		return i(req, tr.send)
	}
	resp, _, err := tr.send(req)
	return resp, err
}

func (tr transport) send(req *http.Request) (*http.Response, history.Outcome, error) {
	t := tr.bank.turn.Load()
	if t == nil {
		resp, err := tr.next.RoundTrip(req)
		return resp, history.Unknown, err
	}
	if isAggregate(req) {
		t.HoldBack.wait(req.Context(), t.Name, t.nodeAt(req.URL.Host))
	}
	resp, err := tr.next.RoundTrip(wrapBody(req, func(body io.ReadCloser) io.ReadCloser {
		return &linkReader{body, req.Context(), &t.up, func(n int) { t.countUp(n, req) }}
	}))
	if isPiece(req) && isRun(req) {
		t.runs.Add(1)
		if err != nil || resp.StatusCode != http.StatusOK {
			t.failedRuns.Add(1)
		}
	}
	if err != nil {
		if errors.Is(err, syscall.EMFILE) {
			t.ShortOfFiles.Store(true)
		}
		return nil, history.Unknown, err
	}
	if resp.TLS == nil || resp.TLS.Version < tls.VersionTLS13 {
		t.Add(history.Event{Op: history.Plaintext, Bank: t.Name, Note: req.URL.String()})
	}
	// A refusal's bytes are no progress. If they counted, a run whose aggregate was lost would never give up.
	var fileBytes int64
	if isAggregate(req) && resp.StatusCode < http.StatusMultipleChoices {
		fileBytes = api.FileBytes(resp)
	}
	resp.Body = &linkReader{resp.Body, req.Context(), &t.down, t.countDown(resp.ContentLength, fileBytes)}
	outcome := t.outcomeOf(resp)
	if outcome == history.OK && isPiece(req) {
		t.overheard.Store(&hashesOf(req)[0])
	}
	return resp, outcome, nil
}

// outcomeOf counts any refusal in an answer, and leaves it for the client to read.
func (t *Turn) outcomeOf(resp *http.Response) history.Outcome {
	if resp.StatusCode < http.StatusMultipleChoices {
		return history.OK
	}
	body, _ := io.ReadAll(resp.Body) // a cut body fails to parse, here and in the client
	resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	var problem api.Problem
	if json.Unmarshal(body, &problem) != nil || problem.Code == "" {
		return history.Unknown
	}
	// Being told to go on waiting for a result is no refusal worth counting.
	if problem.Code != refusal.NotPublished {
		t.note(func(traffic *Traffic) { traffic.Refusals[problem.Code]++ })
	}
	return outcomeOf(&problem.Error)
}

func (t *Turn) nodeAt(host string) string {
	for _, node := range t.Kit.Federation.Nodes {
		if strings.HasSuffix(node.URL, "//"+host) {
			return node.Name
		}
	}
	return host
}

// countUp counts every byte against the bank. But a piece that goes to two replicas moves the round on only once.
func (t *Turn) countUp(n int, req *http.Request) {
	copies := 1
	if isPiece(req) && req.URL.Query().Has("alone") {
		copies = round.ActiveReplicas
	}
	t.note(func(traffic *Traffic) {
		traffic.UpBytes += int64(n)
		if isPiece(req) && n > 0 {
			t.Sent.Add(int64(n / copies))
			traffic.LastByte = t.Now()
			traffic.FirstByte = cmp.Or(traffic.FirstByte, traffic.LastByte)
		}
	})
}

// countDown returns the counter of an answer of some length, which stands for so many bytes of the aggregate.
func (t *Turn) countDown(length, fileBytes int64) func(n int) {
	var read, counted int64
	return func(n int) {
		t.note(func(traffic *Traffic) { traffic.DownBytes += int64(n) })
		if read += int64(n); length > 0 {
			done := read * fileBytes / length
			t.Downloaded.Add(done - counted)
			counted = done
		}
	}
}

// A linkReader passes a body over a link, and counts the bytes that have passed.
type linkReader struct {
	io.ReadCloser
	ctx   context.Context
	link  *link
	count func(n int)
}

func (r *linkReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(r.link.step(p))
	if err := r.link.carry(r.ctx, n); err != nil {
		return 0, err
	}
	r.count(n)
	return n, err
}

// wrapBody returns a copy of a request whose body, if it has one, is read through wrap.
func wrapBody(req *http.Request, wrap func(io.ReadCloser) io.ReadCloser) *http.Request {
	wrapped := req.WithContext(req.Context())
	if req.GetBody != nil {
		wrapped.Body = wrap(req.Body)
		wrapped.GetBody = func() (io.ReadCloser, error) {
			body, err := req.GetBody()
			return wrap(body), err
		}
	}
	return wrapped
}

// rewrite returns a copy of a request with another body.
func rewrite(req *http.Request, change func(body []byte) []byte) *http.Request {
	source, _ := req.GetBody() // the client's bodies are in memory
	body, _ := io.ReadAll(source)
	body, req = change(body), req.Clone(req.Context())
	req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	req.Body, req.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return req
}

// forge changes the last piece in a request, and names it by its new hash, so that the node has
// to find the lie in its contents. In a run, the lie then comes after pieces that are sound.
func forge(
	req *http.Request, ciphertextBytes int, change func(h *record.Header, ciphertexts []byte) []byte,
) *http.Request {
	hashes := strings.Split(path.Base(req.URL.Path), ",")
	last := len(hashes) - 1
	forged := rewrite(req, func(body []byte) []byte {
		encoded := body[last*round.HeaderBytes:][:round.HeaderBytes]
		header, _ := record.ParseHeader(encoded) // the client wrote it
		start := len(body) - header.Count*ciphertextBytes
		ciphertexts := change(&header, body[start:])
		copy(encoded, header.Bytes())
		hashes[last] = round.HashOf(encoded, ciphertexts).String()
		return append(body[:start], ciphertexts...)
	})
	forged.URL.Path = path.Join(path.Dir(req.URL.Path), strings.Join(hashes, ","))
	return forged
}
