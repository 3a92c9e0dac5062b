package remote

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Source holds an encrypted update. It must give the same bytes every time.
type Source interface {
	// Ciphertexts returns a run of ciphertexts and its fingerprint. It may be
	// called concurrently, and may wait for them to be encrypted.
	Ciphertexts(ctx context.Context, span round.Span) ([]byte, residue.Fingerprint, error)
}

// Upload is one encryption of a bank's update.
type Upload struct {
	Round  round.Number
	Key    round.KeyID
	ID     round.UploadID
	Weight uint64
	Source Source
	// Resume says that the cluster may hold some pieces from an earlier attempt.
	Resume bool
	// Progress, if set, is told the size of each piece that is acked.
	Progress func(bytes int)
	// BeforeCommit, if set, runs before each request for the receipt.
	BeforeCommit func() error
}

const (
	// An upload's window starts small, since its link may be slow. It
	// ends large: the fewer uploads it takes to fill the cluster, the fewer are
	// half done at the close.
	firstUploadWindow, maxUploadWindow, uploadWindowPerNode = 4, 32, 6
	// maxDamaged is how often a piece may be refused as bad before the client
	// stops blaming the network.
	maxDamaged = 3
)

// sending is an upload under way.
type sending struct {
	tour
	Upload
	claim round.Claim
}

// Send uploads an update and returns its receipt, verified. If the bank had a
// receipt before, it returns the refusal Duplicate, which ReceiptIn opens.
func (c *Cluster) Send(ctx context.Context, u Upload) (*api.Receipt, error) {
	defer c.Rest()
	s := &sending{tour: tour{Cluster: c}, Upload: u}
	terms := api.Begin{Key: u.Key, Weight: u.Weight}
	refresh := func(ctx context.Context) (*api.RoundInfo, error) { return c.Begin(ctx, u.Round, terms) }
	info, err := c.awaitAdmission(ctx, u.Round, terms)
	if err != nil {
		return nil, err
	}
	terms.Ticket = info.Ticket
	s.start(info, refresh)
	receipt, err := s.send(ctx)
	if earlier, ok := ReceiptIn(err); ok && earlier.Digest == s.digest() {
		// This call's own commit went through, and its answer was lost.
		receipt, err = earlier, nil
	}
	if err != nil {
		return nil, err
	}
	if receipt.Round != u.Round || receipt.Bank != c.Bank() || receipt.Weight != u.Weight || receipt.Digest != s.digest() {
		return nil, refusal.New(refusal.VerificationFailed, "the receipt is not for the update that was sent; tell the operator")
	}
	return receipt, receipt.Verify(c.credentials)
}

// Begin asks whether the bank may upload to round n on these terms.
func (c *Cluster) Begin(ctx context.Context, n round.Number, b api.Begin) (*api.RoundInfo, error) {
	return c.roundInfo(ctx, func(conn *api.Conn) (*api.RoundInfo, error) { return conn.Begin(ctx, n, b) })
}

// Resend gives the replicas of an unpublished round whichever pieces of a
// receipted update they have lost. u must be the upload that got the receipt.
func (c *Cluster) Resend(ctx context.Context, u Upload) error {
	defer c.Rest()
	s := &sending{tour: tour{Cluster: c}, Upload: u}
	s.Resume = true
	refresh := func(ctx context.Context) (*api.RoundInfo, error) { return c.Round(ctx, u.Round) }
	info, err := refresh(ctx)
	if err != nil {
		return err
	}
	s.start(info, refresh)
	if info.Phase != round.Open && info.Phase != round.Closed {
		return nil
	}
	return s.run(ctx, allShards(len(s.claim.Pieces)), s.window(), s.sendPiece)
}

// ReceiptIn returns the receipt that a Duplicate refusal carries.
func ReceiptIn(err error) (*api.Receipt, bool) {
	if !refusal.Is(err, refusal.Duplicate) {
		return nil, false
	}
	var receipt api.Receipt
	return &receipt, json.Unmarshal(refusal.From(err).Receipt, &receipt) == nil
}

func (s *sending) start(info *api.RoundInfo, refresh func(context.Context) (*api.RoundInfo, error)) {
	s.info.Store(info)
	s.claim = round.Claim{Key: s.Key, Upload: s.ID, Weight: s.Weight, Pieces: make([]round.PieceClaim, len(info.Placement))}
	// The first ticket is kept, so that a retry does not lose its place.
	s.refresh = func(ctx context.Context) (*api.RoundInfo, error) {
		fresh, err := refresh(ctx)
		if err == nil {
			fresh.Ticket = info.Ticket
		}
		return fresh, err
	}
}

// window starts with no more pieces than the link can carry in a slow visit. Each
// holds a node's buffer meanwhile, and many slow banks would otherwise take them all.
func (s *sending) window() window {
	info, size := s.info.Load(), float64(firstUploadWindow)
	if s.UplinkMBS > 0 && info.UpdateBytes > 0 {
		pieceMB := float64(info.UpdateBytes) / 1e6 / float64(len(info.Placement))
		size = min(size, max(slowVisit.Seconds()*s.UplinkMBS/pieceMB, 1))
	}
	return window{size: int(size), max: min(uploadWindowPerNode*len(info.Nodes), maxUploadWindow)}
}

func (s *sending) send(ctx context.Context) (receipt *api.Receipt, err error) {
	shards := allShards(len(s.claim.Pieces))
	for wait := s.backoff(); ; {
		if err := s.run(ctx, shards, s.window(), s.sendPiece); err != nil {
			return nil, err
		}
		if s.BeforeCommit != nil {
			if err := s.BeforeCommit(); err != nil {
				return nil, err
			}
		}
		err = s.Any(ctx, func(conn *api.Conn) error {
			receipt, err = conn.Commit(ctx, s.Round, s.claim)
			return err
		})
		if !refusal.Is(err, refusal.MissingAcks) {
			return receipt, err
		}
		// A replica has restarted or been replaced since it acked.
		lacking := refusal.From(err).Shards
		shards = slices.DeleteFunc(allShards(len(s.claim.Pieces)), func(shard int) bool { return !slices.Contains(lacking, shard) })
		if len(shards) == 0 {
			return nil, err
		}
		if err := wait.after(ctx, err); err != nil {
			return nil, err
		}
		if err := s.update(ctx, s.info.Load()); err != nil {
			return nil, err
		}
		s.Resume, s.Progress = true, nil
	}
}

func (s *sending) sendPiece(ctx context.Context, at stop) error {
	info := s.info.Load()
	span := info.Span(at.shard)
	ciphertexts, fingerprint, err := s.Source.Ciphertexts(ctx, span)
	if err != nil {
		return err
	}
	header := round.Header{
		Key: s.Key, Round: s.Round, Bank: s.Bank(), Upload: s.ID, Weight: s.Weight,
		Shard: at.shard, Span: span, Fingerprint: fingerprint,
	}.Bytes()
	hasher := sha256.New()
	hasher.Write(header)
	hasher.Write(ciphertexts)
	claim := &s.claim.Pieces[at.shard]
	claim.Hash, claim.Fingerprint = round.Hash(hasher.Sum(nil)), fingerprint

	// A replica that has just taken a dead one's place lacks the piece, and
	// asking there first would cost a slow bank the piece's upload.
	for _, ack := range claim.Acks {
		if info.Placement[at.shard].Has(ack.Node) {
			at.node = ack.Node
		}
	}
	mayBeHeld := s.Resume
	deliver := func(conn *api.Conn) (err error) {
		if mayBeHeld {
			if claim.Acks, err = conn.AckAgain(ctx, s.Round, at.shard, claim.Hash, info.Ticket); !refusal.Is(err, refusal.NotHeld) {
				return err
			}
		}
		mayBeHeld = true
		claim.Acks, err = conn.PutPiece(ctx, s.Round, claim.Hash, info.Ticket, header, ciphertexts)
		return err
	}
	for range maxDamaged {
		if err = s.onReplica(ctx, at, deliver); !refusal.Is(err, refusal.BadUpdate) {
			break
		}
	}
	if err == nil && s.Progress != nil {
		s.Progress(len(header) + len(ciphertexts))
	}
	return err
}

func (s *sending) digest() round.Hash {
	hashes := make([]round.Hash, len(s.claim.Pieces))
	for i, p := range s.claim.Pieces {
		hashes[i] = p.Hash
	}
	return round.Digest(hashes)
}
