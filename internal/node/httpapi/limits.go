package httpapi

import (
	"encoding/json"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file tells package admission what each request costs.

// TicketSigner signs tickets with the node's certificate, so that they outlast its restart.
type TicketSigner struct{ *identity.Credentials }

// Sign implements admission.Signer.
func (s TicketSigner) Sign(message []byte) ([]byte, error) {
	signature, err := s.Credentials.Sign(api.PurposeTicket, message)
	if err != nil {
		return nil, err
	}
	return json.Marshal(signature)
}

// Verify implements admission.Signer.
func (s TicketSigner) Verify(message, encoded []byte) error {
	var signature identity.Signature
	err := json.Unmarshal(encoded, &signature)
	if err == nil {
		_, err = s.VerifyNode(api.PurposeTicket, message, signature)
	}
	return err
}

var callerKinds = map[identity.Role]admission.CallerKind{
	identity.Bank:     admission.Bank,
	identity.Operator: admission.Operator,
	identity.Reader:   admission.Operator,
	identity.Node:     admission.Node,
	identity.Holder:   admission.Holder,
}

func (s *Server) state() *rules.State {
	state, _ := s.Node.View.State()
	return state
}

// loadOf describes a round to admission. A round that the node does not know is empty.
func (s *Server) loadOf(n round.Number) admission.Round {
	return admission.RoundIn(s.state(), n, s.Admission.Self)
}

// chargeCall meters every call of a bank, and leases the memory for a large JSON body.
func (s *Server) chargeCall(c *call) error {
	jsonBytes := 0
	if c.Pattern != putPiecePattern && c.Pattern != copyPiecePattern && c.Pattern != putChunkPattern &&
		c.Pattern != probePattern && c.Pattern != trialPattern && c.Method != http.MethodGet {
		jsonBytes = c.jsonBytes()
	}
	if c.caller.Role == identity.Bank {
		err := s.Admission.ChargeCall(c.Context(), c.bank(), s.loadOf(s.state().Newest), s.signedBytes(jsonBytes))
		if err != nil {
			return err
		}
	}
	if jsonBytes <= smallJSONBytes {
		return nil
	}
	if c.Pattern == testimonyPattern && c.caller.Role == identity.Node {
		return s.hold(c, admission.Request{Use: admission.Message, IsHandover: true}) // no question is so large
	}
	use := admission.Message
	if c.caller.Role == identity.Holder {
		use = admission.Download // Claims hold the messages' memory while they wait for this very answer.
	}
	return s.hold(c, admission.Request{Use: use, Bytes: 2 * jsonBytes}) // the body, and its decoded value
}

// acquire completes a request for a lease from its call.
func (s *Server) acquire(c *call, r admission.Request) (*admission.Lease, error) {
	r.Caller, r.Round = admission.Caller{Kind: callerKinds[c.caller.Role], Name: c.caller.Name}, s.loadOf(c.round)
	r.Token, r.Pieces = c.Header.Get(api.HeaderTicket), c.hashes
	return s.Admission.Acquire(c.Context(), r)
}

// hold acquires a lease that lasts until the call has been answered.
func (s *Server) hold(c *call, r admission.Request) error {
	lease, err := s.acquire(c, r)
	if err == nil {
		c.leases = append(c.leases, lease)
	}
	return err
}

// holdDownload is hold for a file of a published round. All readers share one copy
// of the latest round's files, so those take no memory.
func (s *Server) holdDownload(c *call, bytes int) error {
	if s.isShared(c) {
		return s.hold(c, admission.Request{Use: admission.Download, Shared: bytes})
	}
	return s.hold(c, admission.Request{Use: admission.Download, Bytes: bytes})
}

// isShared reports whether the readers of the call's round share one copy of it.
func (s *Server) isShared(c *call) bool {
	state := s.state()
	r := state.Rounds[c.round]
	return c.round >= state.Latest && (r == nil || !r.IsPublished() || s.Node.Blobs.SharesOneCopy(r))
}

// fileSize gives the size of one part of the call's shards. One that does not exist has none.
func (s *Server) fileSize(c *call, part api.Part) (bytes int) {
	r := s.state().Rounds[c.round]
	for _, shard := range c.shards {
		if r != nil && shard < r.Shards() {
			bytes += r.Span(shard).Count * part.BytesEach(r.Params, r.LowBits)
		}
	}
	return bytes
}

// pieceSize is fileSize for a piece.
func (s *Server) pieceSize(c *call) int {
	r := s.state().Rounds[c.round]
	if r == nil || c.shard >= r.Shards() {
		return 0
	}
	return r.PieceBytes(c.shard)
}

// manifestBytes estimates the memory of a manifest, encoded and parsed.
func (s *Server) manifestBytes() int {
	const fixed, perBank = 16 << 10, 256
	return fixed + perBank*len(s.state().Members)
}
