package remote

// This file reads and gives snapshots of the base, in a model of differences.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const chunksInFlight = 6

// KeptBase is a snapshot whose pin has been verified, and the nodes that say they have it.
type KeptBase struct {
	Pin    *snapshot.Pin
	Index  *snapshot.Index
	nodes  []round.NodeName
	copies []*api.HeldBase
}

// Nodes counts those nodes.
func (b *KeptBase) Nodes() int { return len(b.nodes) }

// KeptBases returns the snapshots at the nodes that answer, the newest first. It asks them all, so none can hide one.
// It also counts the nodes of which that is not known.
func (c *Cluster) KeptBases(ctx context.Context) (bases []*KeptBase, silent int, err error) {
	// This waits out an outage, and learns of nodes that the kit does not name.
	if _, err := c.Status(ctx); err != nil {
		return nil, 0, err
	}
	names := c.nodes.names()
	offers, failures := make([][]offeredBase, len(names)), make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() { offers[i], failures[i] = c.pinsAt(ctx, name) })
	}
	asking.Wait()
	manifestOf := func(n round.Number) (*record.Manifest, error) { return c.Manifest(ctx, n, record.Short, 0) }
	for i, name := range names {
		isSilent := failures[i] != nil
		for _, offer := range offers[i] {
			isSame := func(b *KeptBase) bool { return b.Pin.Tag() == offer.pin.Tag() }
			if known := slices.IndexFunc(bases, isSame); known >= 0 {
				b := bases[known]
				b.nodes, b.copies = append(b.nodes, name), append(b.copies, offer.copy)
			} else if x, err := offer.pin.Check(c.env, manifestOf); err == nil {
				bases = append(bases, &KeptBase{offer.pin, x, []round.NodeName{name}, []*api.HeldBase{offer.copy}})
			} else if !refusal.Is(err, refusal.BadRequest, refusal.Abandoned, refusal.NotPublished) {
				isSilent = true // The manifest could not be had.
			}
		}
		if isSilent {
			silent++
		}
	}
	bases = slices.DeleteFunc(bases, func(b *KeptBase) bool { return !api.MakeAWhole(b.copies) })
	if len(bases) == 0 {
		return nil, silent, nil
	}
	slices.SortStableFunc(bases, func(a, b *KeptBase) int { return cmp.Compare(b.Pin.Round, a.Pin.Round) })
	return bases, silent, nil
}

// offeredBase is one node's copy of a snapshot.
type offeredBase struct {
	pin  *snapshot.Pin
	copy *api.HeldBase
}

func (c *Cluster) pinsAt(ctx context.Context, name round.NodeName) (offers []offeredBase, _ error) {
	held, err := c.HeldBaseAt(ctx, name)
	if err == nil && held.IsUnknown && held.Tag == (round.Hash{}) {
		err = refusal.New(refusal.Unavailable, "%s cannot read which snapshot it has; try again", name)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	for i, tag := range held.Tags() {
		p, err := c.Conn(name).BasePin(ctx, tag)
		switch {
		case err == nil && (i == 0 || tag != held.Tag):
			offers = append(offers, offeredBase{p, held.CopyOf(tag)})
		case err != nil && (tag == held.Tag || !refusal.Is(err, refusal.NotHeld)): // It may have just let a former one go.
			return offers, err
		}
	}
	return offers, nil
}

// LeadingTo returns the newest of some snapshots from which a ledger's rounds lead to the result of round n, or nil.
func (c *Cluster) LeadingTo(
	ctx context.Context, kept []*KeptBase, ledger *policy.Snapshot, n round.Number,
) (*KeptBase, error) {
	course, err := c.Course(ctx)
	if err != nil {
		return nil, err
	}
	for _, k := range kept {
		if course.CheckLeadsTo(k.Pin, n, ledger.Round) == nil {
			return k, nil
		}
	}
	return nil, nil
}

// Course returns the model's, by the signed orders.
func (c *Cluster) Course(ctx context.Context) (*snapshot.Course, error) {
	orders, err := c.Orders(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.CourseOf(c.Federation().Model, c.Federation().InitialDigest, orders), nil
}

// HeldBaseAt asks one node, once.
func (c *Cluster) HeldBaseAt(ctx context.Context, name round.NodeName) (*api.HeldBase, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	if !slices.Contains(c.nodes.names(), name) {
		_, _ = c.Status(ctx) // It names the nodes that have joined since.
	}
	if !slices.Contains(c.nodes.names(), name) {
		return nil, refusal.New(refusal.Unavailable, "the address of %s is not known; try again", name)
	}
	return c.Conn(name).HeldBase(ctx)
}

// BaseKeepers names the nodes that should have a snapshot, by one node's word.
func (c *Cluster) BaseKeepers(ctx context.Context) ([]round.NodeName, error) {
	call := func(ctx context.Context, node Node) (*api.HeldBase, error) { return node.(*api.Conn).HeldBase(ctx) }
	held, err := question[*api.HeldBase]{ask: call, within: answerWithin}.of(ctx, c)
	if err != nil {
		return nil, err
	}
	return held.Keepers[:min(len(held.Keepers), round.Replicas)], nil
}

// ErrBaseGone means that no node gave some chunk. They may have taken a newer snapshot meanwhile.
var ErrBaseGone = errors.New("the nodes no longer give that snapshot of the base; try again")

// ReadBase hands take each chunk that isWanted, verified. The calls of both are concurrent.
func (c *Cluster) ReadBase(
	ctx context.Context, b *KeptBase, isWanted func(chunk int) bool, take func(chunk int, data []byte) error,
) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(chunksInFlight)
	tag := b.Pin.Tag()
	for chunk := range b.Index.Chunks() {
		g.Go(func() error {
			if isWanted != nil && !isWanted(chunk) {
				return nil
			}
			data, err := c.readChunk(ctx, b, tag, chunk)
			if err != nil {
				return err
			}
			return take(chunk, data)
		})
	}
	return g.Wait()
}

func (c *Cluster) readChunk(ctx context.Context, b *KeptBase, tag round.Hash, chunk int) (data []byte, _ error) {
	first := (c.firstShard + chunk) % len(b.nodes)
	for retry := c.backoff(); ; {
		var passing error
		for name := range c.nodes.healthyFirst(slices.Concat(b.nodes[first:], b.nodes[:first])) {
			final, err := c.try(ctx, name, retry, func(node Node) (err error) {
				data, err = node.(*api.Conn).BaseChunk(ctx, tag, chunk)
				return err
			})
			if err == nil && b.Index.Has(chunk, data) {
				return data, nil
			}
			if !final {
				passing = err
			}
		}
		if passing == nil {
			return nil, ErrBaseGone
		}
		if err := retry.wait(ctx, passing); err != nil {
			return nil, err
		}
	}
}

// GiveBase sends one node the chunks that it asks for. It waits for a busy node, but not for one that fails.
// It succeeds only if the node has that snapshot, or a newer one. One that has restarted meanwhile says not_held.
func (c *Cluster) GiveBase(
	ctx context.Context, to round.NodeName, p *snapshot.Pin, read func(chunk int) ([]byte, error),
) error {
	x, err := snapshot.ParseIndex(p.Index)
	if err != nil {
		return err
	}
	// The node names other chunks to each giver, so a second keeps the link busy while the first waits for the disk.
	var g errgroup.Group
	for range min(1+x.Chunks()/chunksWorthAGiver, mostGivers) {
		g.Go(func() error { return c.give(ctx, c.Conn(to), p, x, read) })
	}
	return g.Wait()
}

// A node takes only two large messages of a bank's at once.
const mostGivers, chunksWorthAGiver = 2, 8

func (c *Cluster) give(
	ctx context.Context, conn *api.Conn, p *snapshot.Pin, x *snapshot.Index, read func(chunk int) ([]byte, error),
) error {
	tag := p.Tag()
	wanted, err := c.whenNotBusy(ctx, func(ctx context.Context) (*api.WantedChunk, error) { return conn.OfferBase(ctx, p) })
	for sent := 0; err == nil && wanted.Chunk != nil; sent++ {
		chunk := *wanted.Chunk
		if chunk < 0 || max(chunk, sent) >= x.Chunks() {
			return errors.New("the node asks for more than the snapshot has")
		}
		var data []byte
		data, err = read(chunk)
		if err != nil {
			return err
		}
		wanted, err = c.whenNotBusy(ctx, func(ctx context.Context) (*api.WantedChunk, error) {
			return conn.PutBaseChunk(ctx, tag, chunk, data)
		})
	}
	return err
}

func (c *Cluster) whenNotBusy(
	ctx context.Context, call func(context.Context) (*api.WantedChunk, error),
) (*api.WantedChunk, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	for {
		wanted, err := call(ctx)
		if !refusal.Is(err, refusal.Overloaded) || !c.env.Sleep(ctx, timing.SlowRetry) {
			return wanted, err
		}
	}
}
