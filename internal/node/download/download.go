// Package download answers the readers of rounds: which is the latest, its manifest,
// and its shards.
package download

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Witness keeps a forged ledger from having readers told two things of one round. witness.Service is one.
type Witness interface {
	SawPublished() round.Number
	MayCallPublished(n round.Number) error
	MayCallAbandoned(ctx context.Context, state *rules.State, n round.Number) error
}

// Service answers readers.
type Service struct {
	View  *view.View
	Blobs *blobs.Store
	// Lacking returns the shards of a bank's update that this node can get from nowhere.
	Lacking func(round.Number, round.Bank) []int
	Witness Witness
	Log     *slog.Logger

	sent sentShards
}

// Latest describes the latest published round to a bank, or with "" to an operator. The answer is linearizable.
func (d *Service) Latest(ctx context.Context, bank round.Bank) (*api.RoundInfo, error) {
	published := d.Witness.SawPublished()
	state, err := d.View.FreshRounds(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(state.CheckLatest(), state.CheckKeeps(published)); err != nil {
		return nil, err
	}
	d.putBack(ctx, state, state.Latest)
	r, err := retained(state, state.Latest)
	if err := cmp.Or(d.checkFate(ctx, state, state.Latest), err); err != nil {
		return nil, err
	}
	return d.View.RoundInfo(state, r, bank), nil
}

// Round describes a round that has opened and has not expired.
func (d *Service) Round(ctx context.Context, number round.Number, bank round.Bank) (*api.RoundInfo, error) {
	published := d.Witness.SawPublished()
	state, err := d.stateFor(ctx, number)
	if err == nil {
		err = state.CheckMayDeny(number, published)
	}
	if err == nil {
		err = d.checkFate(ctx, state, number)
	}
	if err != nil {
		return nil, err
	}
	r := recordOf(state, number)
	if r == nil {
		d.putBack(ctx, state, number)
		_, err := retained(state, number)
		if refusal.Is(err, refusal.Expired) && !d.Blobs.MayHaveExpired(state, number) {
			err = errNoRecord(number)
		}
		refused := refusal.From(err)
		refused.InDoubt = bank != "" && (state.LacksRecord(number) ||
			refusal.Is(err, refusal.Expired, refusal.Abandoned) && !d.isOver(ctx, state, number))
		return nil, refused
	}
	info := d.View.RoundInfo(state, r, bank)
	info.InDoubt = bank != "" && r.Phase == round.Retired && !d.isOver(ctx, state, number)
	info.Lacking = d.Lacking(number, bank)
	if info.InDoubt {
		// It is the replicas of the results that may want pieces now, and with several groups those are other nodes.
		info.PieceReplicas, info.Nodes = r.ResultReplicas, d.View.RoundInfo(state, r, "").Nodes
		info.Lacking = d.Blobs.AskAgain(ctx, state, r, bank)
		info.WantsReceipt = d.Blobs.WantsReceipt(number)
	}
	return info, nil
}

// checkFate comes before every answer that calls a round published or abandoned.
func (d *Service) checkFate(ctx context.Context, state *rules.State, number round.Number) error {
	switch err := state.Readable(number); {
	case err == nil:
		return d.Witness.MayCallPublished(number)
	case refusal.Is(err, refusal.Abandoned):
		return d.Witness.MayCallAbandoned(ctx, state, number)
	}
	return nil
}

// recordOf passes over a record that calls a round published against the head, or against an operator's order.
func recordOf(state *rules.State, number round.Number) *round.Round {
	r := state.Rounds[number]
	if r != nil && r.IsPublished() && state.Readable(number) != nil {
		return nil
	}
	return r
}

// stateFor reads the ledger, unless the latest round has retired. Every bank asks about that one as it submits
// to the next, and no phase comes after it.
func (d *Service) stateFor(ctx context.Context, number round.Number) (*rules.State, error) {
	state, _ := d.View.State()
	_, isOutOfTouch := d.View.OutOfTouch()
	if r := state.Rounds[number]; r != nil && r.Phase == round.Retired && number == state.Latest && !isOutOfTouch {
		return state, nil
	}
	return d.View.FreshRounds(ctx)
}

// RoundsOver returns those of the last few rounds for which Round would at once let a bank drop its update.
func (d *Service) RoundsOver(state *rules.State, bank round.Bank) (over []round.Number) {
	for back := range min(api.MostRetired, state.Latest) {
		if n := state.Latest - back; bank != "" && d.Blobs.IsKnownOver(state, n) && len(d.Lacking(n, bank)) == 0 {
			over = append(over, n)
		}
	}
	return over
}

// isOver does not keep a bank waiting for a node that is dead. The bank will ask again.
func (d *Service) isOver(ctx context.Context, state *rules.State, number round.Number) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*timing.RoundTrip)
	defer cancel()
	return d.Blobs.IsOver(ctx, state, number)
}

// Placement is Round for a reader who can do with an answer that is a little old. It does
// not wait for the ledger if the node knows the round, so an election does not hold it up.
func (d *Service) Placement(ctx context.Context, number round.Number, bank round.Bank) (*api.RoundInfo, error) {
	state, err := d.View.Current()
	if _, outOfTouch := d.View.OutOfTouch(); err != nil || outOfTouch || recordOf(state, number) == nil {
		return d.Round(ctx, number, bank)
	}
	if err := d.checkFate(ctx, state, number); err != nil {
		return nil, err
	}
	return d.View.RoundInfo(state, state.Rounds[number], bank), nil
}

// CheckRecords refuses a ledger from which a forger has deleted a retained round, and tries to put that back.
func (d *Service) CheckRecords(ctx context.Context, state *rules.State) error {
	number := state.LackedRecord()
	if number == 0 {
		return nil
	}
	d.putBack(ctx, state, number)
	return errNoRecord(number)
}

// putBack writes a round's record again if a forger has deleted it, and some node has the manifest.
// The reader is refused either way, and asks again.
func (d *Service) putBack(ctx context.Context, state *rules.State, number round.Number) {
	if !state.LacksRecord(number) {
		return
	}
	m, err := d.Blobs.VouchedManifest(ctx, state, number)
	if err != nil {
		return
	}
	change, _ := d.View.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		return s.PutBackRecord(m.Manifest), nil
	})
	if change != nil {
		d.Log.Error("a round's record was deleted, and has been put back from its manifest", "round", number)
	}
}

// retained returns a round whose results may be read.
func retained(s *rules.State, number round.Number) (*round.Round, error) {
	if err := s.Readable(number); err != nil {
		return nil, err
	}
	if s.LacksRecord(number) {
		return nil, errNoRecord(number)
	}
	if s.Rounds[number] == nil {
		return nil, refusal.New(refusal.Expired,
			"the aggregate of round %d is no longer kept; fetch the latest, round %d", number, s.Latest)
	}
	return s.Rounds[number], nil
}

func errNoRecord(number round.Number) error {
	return refusal.New(refusal.Unavailable,
		"the ledger has lost the record of round %d, which has not expired; try again, and tell the operator", number)
}

// Manifest returns a round's manifest as soon as the round is published. It
// says NotPublished only after waiting, and only if that was true at some
// moment of the call. If the manifest is lost, it may return a short one that a bank has shown.
func (d *Service) Manifest(ctx context.Context, number round.Number, wait time.Duration) (*blobs.Manifest, error) {
	return d.AwaitManifest(ctx, number, wait, func(*rules.State) time.Duration { return wait })
}

// AwaitManifest is Manifest, and calls waiting whenever it starts to wait. That says
// how soon it wants to be called again.
func (d *Service) AwaitManifest(
	ctx context.Context, number round.Number, wait time.Duration, waiting func(*rules.State) time.Duration,
) (*blobs.Manifest, error) {
	published, mark, until := d.Witness.SawPublished(), d.View.Ledger.Now(), time.Now().Add(wait)
	state, err := d.View.Current()
	if err != nil {
		return nil, err
	}
	for refusal.Is(state.Readable(number), refusal.NotPublished) && time.Now().Before(until) && ctx.Err() == nil {
		d.View.AwaitHead(ctx, state, min(waiting(state), time.Until(until)))
		state, _ = d.View.State()
	}
	if refusal.Is(state.Readable(number), refusal.NotPublished) {
		state, err = d.View.FreshSince(ctx, mark)
		if err != nil {
			return nil, err
		}
	}
	err = cmp.Or(state.CheckMayDeny(number, published), d.checkFate(ctx, state, number), state.Readable(number))
	if err != nil {
		refused, r := *refusal.From(err), state.Rounds[number]
		refused.Closed = r != nil && r.Phase == round.Closed
		return nil, &refused
	}
	return d.Blobs.ManifestForBanks(ctx, state, number)
}

// CheckForBanks refuses a published round whose aggregate must go to no bank.
func (d *Service) CheckForBanks(ctx context.Context, number round.Number) error {
	state, _ := d.View.State()
	m, err := d.Blobs.ManifestForBanks(ctx, state, number)
	if err != nil {
		return err
	}
	return m.CheckOneQuestion()
}

// Shard returns one part of one shard of a published round. Nothing else that
// is made of ciphertext ever leaves the cluster.
func (d *Service) Shard(ctx context.Context, number round.Number, index int, part api.Part) ([]byte, error) {
	return d.ShardInto(ctx, nil, number, index, part)
}

// ShardInto is Shard, and may use buf for the content.
func (d *Service) ShardInto(
	ctx context.Context, buf []byte, number round.Number, index int, part api.Part,
) ([]byte, error) {
	var r *round.Round
	err := d.View.Check(ctx, func(s *rules.State) (err error) {
		r, err = retained(s, number)
		switch {
		case err != nil:
			return err
		case index < 0 || index >= len(r.Results):
			return refusal.New(refusal.BadRequest, "round %d has no shard %d", number, index)
		case r.LowBits == 0 && (part == api.Low || part == api.High):
			return refusal.New(refusal.BadRequest, "round %d has only whole aggregates", number)
		case !r.Serves(d.View.Self.Name, index):
			return refusal.New(refusal.Unavailable,
				"%s is not a replica of shard %d; ask for the placement again", d.View.Self.Name, index)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	data, err := d.read(ctx, buf, r, index, part)
	if err == nil {
		d.sent.count(part)
	}
	return data, err
}

func (d *Service) read(ctx context.Context, buf []byte, r *round.Round, index int, part api.Part) ([]byte, error) {
	number := r.Number
	// The ledger's word is not enough, since any node could name any file there.
	state, _ := d.View.State()
	m, err := d.Blobs.ManifestForBanks(ctx, state, number)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(m.Shards, r.Results) || m.LowBits != r.LowBits || r.Key.Residue.BodyBits != m.Key.Residue.BodyBits {
		return nil, refusal.New(refusal.Unavailable,
			"the ledger's record of round %d is not its manifest; tell the operator", number)
	}
	id, result := blobs.Shard{Round: number, Index: index}, r.Results[index]
	if part == api.Aggregate || part == api.Sum {
		return d.Blobs.ReadResultInto(ctx, buf, id.Result(part.HashIn(result)))
	}
	return d.Blobs.ReadBits(ctx, r, index, part.HashIn(result))
}
