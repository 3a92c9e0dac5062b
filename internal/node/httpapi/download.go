package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// banksWorthCompressing is where gzip begins to save more than a few packets, at about 3 bytes a bank.
const banksWorthCompressing = 2000

func (s *Server) ping(c *call) error {
	s.calls.AnswerPing(c.w, c.Request)
	return nil
}

func (s *Server) latest(c *call) error {
	return c.sendJSON(s.Node.Download.Latest(c.Context(), c.bankIfAny()))
}
func (s *Server) round(c *call) error {
	if c.URL.Query().Get("stale") == "1" {
		return c.sendJSON(s.Node.Download.Placement(c.Context(), c.round, c.bankIfAny()))
	}
	return c.sendJSON(s.Node.Download.Round(c.Context(), c.round, c.bankIfAny()))
}
func (s *Server) health(c *call) error { return c.sendJSON(s.Health(), nil) }

// manifest sends the short list of banks, unless the caller asks for more or less.
func (s *Server) manifest(c *call) error {
	detail, known := api.Details[cmp.Or(c.URL.Query().Get("detail"), "short")]
	if !known {
		return refusal.New(refusal.BadRequest, "the detail must be full, short or bare")
	}
	if detail == record.Full && !c.caller.Role.SeesAll() {
		return refusal.New(refusal.Forbidden,
			"a full manifest has each upload's fingerprint, which no bank may see; ask for the short one")
	}
	if err := s.holdDownload(c, s.manifestBytes()); err != nil {
		return err
	}
	m, err := s.awaitManifest(c)
	if err == nil {
		err = s.Node.View.Authorize(c.Context(), c.caller) // it may have been revoked while it waited
	}
	if err != nil {
		return err
	}
	if m.Detail > detail {
		return refusal.New(refusal.Unavailable,
			"no node that answers holds the full manifest of round %d; try again", c.round)
	}
	if m.Detail != record.Full {
		if err := s.Node.Blobs.AskForReceipt(c.round, c.bankIfAny()); err != nil {
			return err
		}
	}
	return c.sendManifest(m, detail, s.shardWith(c, m))
}

// awaitManifest waits in steps, and ends after the first that finds the round closed. Its bank may have to send a
// lost piece again.
func (s *Server) awaitManifest(c *call) (*blobs.Manifest, error) {
	waitMs, _ := strconv.ParseUint(c.URL.Query().Get("wait_ms"), 10, 32)
	longest, waiting := api.MaxWait, func(*rules.State) time.Duration { return api.MaxWait }
	if c.URL.Query().Get("pulse") == "1" {
		longest, waiting = api.MaxOpenWait, func(state *rules.State) time.Duration { return s.pulse(c, state) }
	}
	for left := min(time.Duration(waitMs)*time.Millisecond, longest); ; left -= api.MaxWait {
		m, err := s.Node.Download.AwaitManifest(c.Context(), c.round, min(left, api.MaxWait), waiting)
		if left <= api.MaxWait || !refusal.Is(err, refusal.NotPublished) || refusal.From(err).Closed {
			return m, err
		}
	}
}

// shardWith returns the part of a small aggregate that the caller has asked for with the manifest. If it returns
// nil the caller asks for the shard, and hears of any refusal then.
func (s *Server) shardWith(c *call, m *blobs.Manifest) []byte {
	part, state := api.Part(c.URL.Query().Get("with")), s.state()
	if part == api.Low && m.LowBits == 0 {
		part = api.Aggregate
	}
	r := state.Rounds[c.round]
	if part != api.Low && part != api.Aggregate || r == nil || !r.IsSmall() ||
		!r.Serves(s.Node.View.Self.Name, 0) || !s.isShared(c) {
		return nil
	}
	// The manifest must not wait while a lost shard is fetched from another node.
	ctx, cancel := context.WithTimeout(c.Context(), timing.QuickRetry)
	defer cancel()
	c.shards = []int{0}
	if s.holdDownload(c, s.fileSize(c, part)) != nil {
		return nil
	}
	shard, err := s.shardFor(ctx, c, nil, 0, part)
	if err != nil {
		return nil
	}
	return shard
}

func (c *call) sendManifest(m *blobs.Manifest, detail record.Detail, shard []byte) error {
	encoded := record.Shorten(m.Encoded, detail)
	acceptsGzip := httpguts.HeaderValuesContainsToken(c.Header["Accept-Encoding"], "gzip")
	if detail == record.Short && m.BankCount >= banksWorthCompressing && acceptsGzip {
		c.w.Header().Set("Content-Encoding", "gzip")
		encoded = m.CompressedShort()
	}
	if shard == nil {
		return c.sendBytes(encoded, nil)
	}
	c.w.Header().Set(api.HeaderManifestBytes, strconv.Itoa(len(encoded)))
	c.send(http.StatusOK, "application/octet-stream", encoded, shard)
	return nil
}

func (s *Server) complain(c *call) error {
	complaint := new(record.Complaint)
	if err := c.readJSON(complaint); err != nil {
		return err
	}
	c.complaint = complaint
	if complaint.Proof != nil {
		if err := s.Node.Witness.Examine(c.Context(), c.bank(), complaint.Round, complaint.Proof); err != nil {
			return err
		}
		c.w.WriteHeader(http.StatusNoContent)
		return nil
	}
	if _, err := s.Node.View.Fresh(c.Context()); err != nil {
		return err
	}
	change, err := s.Node.View.Update(c.Context(), func(state *rules.State) (*rules.Change, error) {
		if complaint.Revocation != nil {
			return state.NoteLostRevocation(*complaint.Revocation), nil
		}
		return state.FileComplaint(complaint)
	})
	if err != nil {
		return err
	}
	if change != nil && complaint.Revocation != nil {
		s.Log.Error("a bank has shown a revocation that a restore has lost; see the status", "bank", c.bank())
	} else if change != nil && complaint.Fault != record.Declined {
		s.Log.Error("a bank has refused a round", "bank", complaint.Bank, "round", complaint.Round, "fault", complaint.Fault)
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// aggregate returns the handler of one part of the aggregate.
func aggregate(part api.Part) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		bytes := s.fileSize(c, part)
		if len(c.shards) > 1 && bytes > record.MaxRunBytes {
			return refusal.New(refusal.BadRequest, "a run has at most %d bytes; ask for fewer shards", record.MaxRunBytes)
		}
		if part != api.Aggregate && !s.isShared(c) {
			bytes = 2 * s.fileSize(c, api.Aggregate) // it is cut anew for this reader
		}
		if err := s.holdDownload(c, bytes); err != nil {
			return err
		}
		var buf []byte
		if len(c.shards) == 1 && part == api.Aggregate && bytes > 0 && !s.isShared(c) {
			buf = c.buffer()
		}
		var files [][]byte
		for _, shard := range c.shards {
			file, err := s.shardFor(c.Context(), c, buf, shard, part)
			if err != nil {
				return err
			}
			files = append(files, file)
		}
		var params *residue.Params
		if r := s.state().Rounds[c.round]; r != nil && part == api.Aggregate {
			params = r.Params
		}
		return c.sendShards(params, files...)
	}
}

// shardFor returns a part of a shard, if the caller may have it. Only a bank could decrypt it.
func (s *Server) shardFor(ctx context.Context, c *call, buf []byte, shard int, part api.Part) ([]byte, error) {
	file, err := s.Node.Download.ShardInto(ctx, buf, c.round, shard, part)
	if err == nil && c.bankIfAny() != "" {
		err = s.Node.Download.CheckForBanks(ctx, c.round)
	}
	return file, err
}

// buffer is the memory of the call's last lease.
func (c *call) buffer() []byte { return c.leases[len(c.leases)-1].Buffer() }

// sendShards leaves out what a reader has already: the start of a single file, from a replica that it has left, or
// the mask of ciphertexts whose format is given. HTTP lets a server answer any other kind of range with the whole.
func (c *call) sendShards(params *residue.Params, files ...[]byte) error {
	status, held, asked := http.StatusOK, 0, c.Header.Get("Range")
	_, _ = fmt.Sscanf(asked, api.RestFrom, &held) // the next line checks what it has read
	if size := len(files[0]); len(files) == 1 && asked == fmt.Sprintf(api.RestFrom, held) && held > 0 && held < size {
		c.w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", held, size-1, size))
		status, files = http.StatusPartialContent, [][]byte{files[0][held:]}
	} else if params != nil {
		files = api.WithOneMask(c.Header, c.w.Header(), params, files...)
	}
	c.send(status, "application/octet-stream", files...)
	return nil
}

func (s *Server) sum(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.Download, Bytes: s.fileSize(c, api.Sum)}); err != nil {
		return err
	}
	return c.sendBytes(s.Node.Download.Shard(c.Context(), c.round, c.shard, api.Sum))
}

// peerFile waits for the node to know the ledger, and so who has been revoked.
func (s *Server) peerFile(c *call) error {
	if !s.Node.View.Joined() {
		return refusal.New(refusal.Unavailable, "this node is starting; try another")
	}
	// What has its receipt goes before every upload.
	bytes := max(s.pieceSize(c), s.fileSize(c, api.Sum))
	err := s.hold(c, admission.Request{Use: admission.PeerPiece, Bytes: bytes, Place: 1})
	if err != nil {
		return err
	}
	return c.sendBytes(s.Node.Blobs.FileInto(c.buffer(), c.round, c.shard, c.hash))
}

func (s *Server) peerManifest(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.PeerPiece, Bytes: s.manifestBytes()}); err != nil {
		return err
	}
	return c.sendBytes(s.Node.Blobs.ArchivedManifest(c.round))
}

func (s *Server) finalSums(c *call) error {
	return c.sendJSON(s.Node.Blobs.FinalSums(c.round, c.shard), nil)
}

func (s *Server) heldResults(c *call) error {
	return c.sendJSON(s.Node.Blobs.HeldResults(c.round, nil), nil)
}

func (s *Server) rereadResults(c *call) error {
	bytes := s.fileSize(c, api.Sum) + s.fileSize(c, api.Aggregate)
	if err := s.hold(c, admission.Request{Use: admission.PeerPiece, Bytes: bytes, Place: 1}); err != nil {
		return err
	}
	return c.sendJSON(s.Node.Blobs.HeldResults(c.round, &c.shard), nil)
}

func (s *Server) testimony(c *call) error { return c.testify(s.Node) }

func (c *call) testify(n *aggregator.Node) error {
	q := new(api.Inquiry)
	if err := c.readJSON(q); err != nil {
		return err
	}
	q.Commitment.By = c.caller
	return c.sendJSON(n.Witness.Testify(round.NodeName(c.caller.Name), q))
}

// bankIfAny returns "" for a caller who is not a bank.
func (c *call) bankIfAny() round.Bank {
	if c.caller.Role != identity.Bank {
		return ""
	}
	return c.bank()
}

func (s *Server) consents(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.Download, Bytes: 2 * s.manifestBytes()}); err != nil {
		return err
	}
	return c.sendBytes(s.Node.Blobs.Consents(c.round))
}
