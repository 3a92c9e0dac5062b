package httpapi

import (
	"cmp"
	"net/http"
	"path"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// otherAction is for a call that only asks how things stand, or prepares the next. Only its refusal is recorded.
const otherAction = "call"

const complaintPattern = "POST /v1/complaints"

// actions names what the audit log calls each route that hands over data or changes something.
var actions = map[string]string{
	putPiecePattern:                                   "upload",
	putChunkPattern:                                   "upload",
	"POST /v1/base":                                   "upload",
	"POST /v1/rounds/{round}/shares":                  "upload",
	"POST /v1/rounds/{round}/commit":                  "receipt",
	"POST /v1/rounds/{round}/confirm":                 "receipt",
	"GET /v1/rounds/{round}/manifest":                 "download",
	"GET /v1/rounds/{round}/shards/{shard}/aggregate": "download",
	"GET /v1/rounds/{round}/shards/{shard}/low":       "download",
	"GET /v1/rounds/{round}/shards/{shard}/high":      "download",
	"GET /v1/rounds/{round}/shards/{shard}/sum":       "download",
	"GET /v1/rounds/{round}/consents":                 "download",
	"POST /v1/rounds/{round}/key-sums":                "download",
	"GET /v1/base/{hash}/{shard}":                     "download",
	complaintPattern:                                  "complaint",
	"POST /v1/orders":                                 "order",
	"POST /v1/mail":                                   "letters",
	"GET /v1/ledger":                                  "ledger",
	"POST /v1/backups":                                "backup",
	"POST /v1/handover":                               "handover",
	"POST /v1/reread":                                 "reread",
	"POST /v1/recovery":                               "recovery",
	"POST /v1/restore/files":                          "restore",
	"POST /v1/restore":                                "restore",
}

// auditSuccess leaves out the nodes' work among themselves.
func (s *Server) auditSuccess(c *call, sentBytes int64) {
	if s.Audit == nil || c.caller.Role == identity.Node || actions[c.Pattern] == "" {
		return
	}
	line := s.auditLine(c)
	line.Outcome, line.Bytes = cmp.Or(line.Outcome, auditlog.OK), sentBytes
	if c.Method != http.MethodGet {
		line.Bytes = max(c.ContentLength, 0)
	}
	s.Audit.Record(c.withoutDecliner(line))
}

func (s *Server) auditRefusal(c *call, refused *refusal.Error) {
	if s.Audit == nil {
		return
	}
	line := s.auditLine(c)
	if line.Detail != "" {
		line.Detail += ": "
	}
	line.Outcome, line.Detail = string(refused.Code.Kind().Code), line.Detail+refused.Message
	if refused.Code != refusal.Forbidden || c.complaint != nil { // Whoever is turned away at the door is no member.
		line = c.withoutDecliner(line)
	}
	s.Audit.RecordRefusal(line)
}

// mayBeDecline is also true of a complaint that is refused before it has been read.
func (c *call) mayBeDecline() bool {
	read := c.complaint
	return c.Pattern == complaintPattern &&
		(read == nil || read.Fault == record.Declined && read.Proof == nil && read.Revocation == nil)
}

// withoutDecliner keeps of a decline's line only what is the same for every bank, since operators learn only how many
// decline. A size or a refusal's words could give the name away.
func (c *call) withoutDecliner(line auditlog.Line) auditlog.Line {
	if !c.mayBeDecline() {
		return line
	}
	if c.complaint != nil {
		line.Action = "decline"
	}
	return auditlog.Line{Action: line.Action, Outcome: line.Outcome, Model: line.Model, Call: line.Call}
}

// auditLine reads the request itself, since a call may be refused before its caller or its path has been accepted.
func (s *Server) auditLine(c *call) auditlog.Line {
	line, caller := c.audit, c.caller
	if caller.Name == "" && c.TLS != nil && len(c.TLS.VerifiedChains) > 0 {
		caller, _ = identity.Of(c.TLS.PeerCertificates[0])
	}
	line.Action, line.Address, line.Model = cmp.Or(actions[c.Pattern], otherAction), c.RemoteAddr, s.Credentials.Model()
	line.Call = c.Method + " " + c.URL.EscapedPath()
	if strings.HasSuffix(c.Pattern, "{hash}") { // A run's hashes would take most of the line.
		line.Call = path.Dir(line.Call)
	}
	if n, err := strconv.ParseUint(c.PathValue("round"), 10, 63); err == nil {
		line.Round = round.Number(n)
	}
	return line.By(caller)
}
