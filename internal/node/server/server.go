// Package server puts a node on the network: the HTTP API that banks,
// operators and other nodes call, and the node's own calls to its peers.
package server

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/metrics"
	"github.com/sealedsum/sealedsum/internal/node/overview"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxJSONBytes fits a claim with the most shards that a round can have.
	maxJSONBytes = 1 << 20
	// smallJSONBytes is less than the connection's own buffers, so it needs no lease.
	smallJSONBytes = 16 << 10
	// maxStall is how long a request or an answer may make no progress.
	maxStall   = 30 * time.Second
	writeChunk = 256 << 10
)

// Config is all that a Server needs.
type Config struct {
	Node        *aggregator.Node
	Credentials *identity.Credentials
	// Health is the node's account of itself.
	Health  func() *api.Health
	Watcher *overview.Watcher
	Metrics *metrics.Metrics
	// Voters names the nodes that have a vote in the embedded ledger.
	Voters func() []string
	Peers  *Peers
	// BufferBytes bounds the memory of pieces in flight.
	BufferBytes int
	Log         *slog.Logger
}

// Server is the API as an http.Handler.
type Server struct {
	Config
	mux    *http.ServeMux
	memory *memory
	turns  *queue
	gate   *gate
}

// Route is one endpoint and who may call it.
type Route struct {
	Pattern string
	Roles   []identity.Role
	handle  func(*Server, *call) error
}

var (
	banks     = []identity.Role{identity.Bank}
	operators = []identity.Role{identity.Operator}
	nodes     = []identity.Role{identity.Node}
	members   = []identity.Role{identity.Bank, identity.Operator}
	anyone    = []identity.Role{identity.Bank, identity.Operator, identity.Node}
)

const pingPattern = "GET " + api.PingPath

// Routes is the whole API. Every bank holds the key, so no route open to banks
// gives out any ciphertext but a published aggregate.
var Routes = []Route{
	{pingPattern, anyone, (*Server).ping},
	{"GET /v1/status", members, (*Server).status},
	{"GET /v1/latest", members, (*Server).latest},
	{"GET /v1/rounds/{round}", members, (*Server).round},
	{"GET /v1/rounds/{round}/manifest", members, (*Server).manifest},
	{"GET /v1/rounds/{round}/shards/{shard}/aggregate", members, shard(api.Aggregate)},

	{"POST /v1/rounds/{round}/begin", banks, tracked((*Server).begin)},
	{"PUT /v1/rounds/{round}/pieces/{hash}", banks, tracked((*Server).putPiece)},
	{"POST /v1/rounds/{round}/shards/{shard}/acks/{hash}", banks, (*Server).ackAgain},
	{"POST /v1/rounds/{round}/commit", banks, (*Server).commit},

	{"GET /v1/overview", operators, (*Server).overview},
	{"GET /v1/rounds/{round}/shards/{shard}/sum", operators, shard(api.Sum)},
	{"POST /v1/rounds/{round}/open", operators, (*Server).open},
	{"POST /v1/rounds/{round}/abandon", operators, (*Server).abandon},
	{"PUT /v1/banks/{name}/cap", operators, (*Server).setCap},
	{"POST /v1/revocations", operators, (*Server).revoke},
	{"PATCH /v1/settings", operators, (*Server).amend},
	{"PUT /v1/nodes/{name}/draining", operators, (*Server).drain},
	{"DELETE /v1/nodes/{name}", operators, (*Server).remove},
	{"GET /v1/ledger", operators, (*Server).snapshot},
	{"GET /v1/log", operators, (*Server).actions},

	{"PUT /v1/peer/rounds/{round}/pieces/{hash}", nodes, (*Server).copyPiece},
	{"GET /v1/peer/rounds/{round}/shards/{shard}/files/{hash}", nodes, (*Server).peerFile},
	{"GET /v1/peer/rounds/{round}/manifest", nodes, (*Server).peerManifest},
	{"GET /v1/peer/health", nodes, (*Server).health},
	{"GET /v1/peer/activity", nodes, (*Server).activity},
	{"GET /v1/peer/holding", nodes, (*Server).holding},
}

// New returns the server of a node.
func New(c Config) *Server {
	s := &Server{
		Config: c, mux: http.NewServeMux(), turns: &queue{size: turns},
		memory: newMemory(c.BufferBytes),
	}
	s.gate = newGate(c.Peers.backlogs.holdUp)
	for _, route := range Routes {
		s.mux.HandleFunc(route.Pattern, s.counted(route))
	}
	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.refuse(&call{w: w, Request: r}, refusal.New(refusal.BadRequest, "there is no such endpoint; check the client's version"))
	})
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

func (s *Server) serve(route Route, c *call) (err error) {
	if c.caller, err = s.Credentials.Peer(c.TLS); errors.Is(err, identity.ErrExpired) {
		// The caller may have renewed long ago, and kept this connection busy since.
		c.w.Header().Set("Connection", "close")
		return refusal.New(refusal.Unavailable, "this connection has outlived its certificate; connect again")
	} else if err != nil {
		return refusal.New(refusal.Forbidden, "%v", err)
	}
	if !slices.Contains(route.Roles, c.caller.Role) {
		return refusal.New(refusal.Forbidden, "a %s may not call %s; use a kit of the right role", c.caller.Role, route.Pattern)
	}
	// A ping says only that the process runs, and must wait for nothing.
	if route.Pattern == pingPattern {
		state, _ := s.Node.Ledger.State()
		err = c.checkRevoked(state)
	} else {
		err = s.Node.Authorize(c.Context(), c.caller)
	}
	if err != nil {
		return err
	}
	if err := c.parsePath(); err != nil {
		return refusal.New(refusal.BadRequest, "the path is malformed: %v", err)
	}
	c.memory = s.memory
	defer c.releaseAll()
	return route.handle(s, c)
}

func (s *Server) refuse(c *call, err error) {
	refused := *refusal.From(err)
	if duplicate, ok := errors.AsType[*aggregator.DuplicateError](err); ok {
		receipt, err := s.signReceipt(duplicate.Round, duplicate.Entry)
		if err == nil {
			refused.Receipt, err = json.Marshal(receipt)
		}
		if err != nil {
			refused = *refusal.From(err)
		}
	}
	s.Metrics.Refused(refused.Code)
	s.Log.Debug("refused", "caller", c.caller.Name, "path", c.URL.Path, "code", refused.Code, "message", refused.Message)
	if refused.Retry {
		c.w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(refused.RetryAfterS))))
	}
	// net/http reads what is left of a small body, which must not take for ever.
	c.setReadDeadline(time.Now().Add(time.Second))
	problem := api.ProblemOf(&refused)
	body, _ := json.Marshal(problem) // plain fields, which always encode
	c.send(problem.Status, "application/problem+json", body)
}

// call is one request, with its caller and the values in its path.
type call struct {
	*http.Request
	w      http.ResponseWriter
	caller identity.Identity
	round  round.Number
	shard  int
	hash   round.Hash
	memory *memory
	leases []*lease
}

// hold acquires memory until the answer has been sent.
func (c *call) hold(u use, bytes int) error {
	l, err := c.memory.acquire(c.Context(), u, c.caller, bytes, time.Now().UnixMilli())
	if err == nil {
		c.leases = append(c.leases, l)
	}
	return err
}

func (c *call) releaseAll() {
	for _, l := range c.leases {
		l.release()
	}
}

func (c *call) bank() round.Bank { return round.Bank(c.caller.Name) }

func (c *call) parsePath() error {
	if text := c.PathValue("round"); text != "" {
		n, err := strconv.ParseUint(text, 10, 63)
		if c.round = round.Number(n); err != nil {
			return err
		}
	}
	if text := c.PathValue("shard"); text != "" {
		n, err := strconv.ParseUint(text, 10, 16)
		if c.shard = int(n); err != nil {
			return err
		}
	}
	if name := c.PathValue("name"); name != "" {
		return identity.CheckName(name)
	}
	if text := c.PathValue("hash"); text != "" {
		return c.hash.UnmarshalText([]byte(text))
	}
	return nil
}

// setReadDeadline can fail only on a connection that is closed, where the next
// read fails too.
func (c *call) setReadDeadline(t time.Time) { _ = http.NewResponseController(c.w).SetReadDeadline(t) }

func (c *call) readJSON(v any) error {
	if size := c.ContentLength; size < 0 || size > smallJSONBytes {
		// The decoded value is about as large again.
		if err := c.hold(message, 2*int(min(uint64(size), maxJSONBytes))); err != nil {
			return err
		}
	}
	c.setReadDeadline(time.Now().Add(maxStall))
	body, err := io.ReadAll(http.MaxBytesReader(c.w, c.Body, maxJSONBytes))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return refusal.New(refusal.Unavailable, "the request took too long to arrive; try again")
	}
	c.setReadDeadline(time.Time{})
	if err == nil {
		err = json.Unmarshal(body, v)
	}
	if err != nil {
		return refusal.New(refusal.BadRequest, "the request's body is malformed: %v", err)
	}
	return nil
}

// sendJSON sends v, unless there is an error to return instead.
func (c *call) sendJSON(v any, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(v)
	if err == nil {
		c.send(http.StatusOK, "application/json", body)
	}
	return err
}

// sendBytes sends data, unless there is an error to return instead.
func (c *call) sendBytes(data []byte, err error) error {
	if err == nil {
		c.send(http.StatusOK, "application/octet-stream", data)
	}
	return err
}

// send moves its deadline on with each chunk: a slow reader is served, and one
// that has stopped is dropped.
func (c *call) send(status int, contentType string, body []byte) {
	c.w.Header().Set("Content-Type", contentType)
	c.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	c.w.WriteHeader(status)
	for chunk := range slices.Chunk(body, writeChunk) {
		_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(maxStall)) // as in setReadDeadline
		if _, err := c.w.Write(chunk); err != nil {
			return
		}
	}
}
