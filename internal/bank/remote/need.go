package remote

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Need is what the cluster still needs of a bank's update.
type Need struct {
	// IsOver is set if two nodes are sure that the round has retired, has expired or was abandoned.
	IsOver bool
	// IsClosed is set if any node says that the round has closed, and has yet to publish.
	IsClosed bool
	// lacks has the answer of each node that can get some piece of the update from nowhere.
	lacks []roundAnswer
}

// IsLacking reports whether a node asks for a piece again.
func (n Need) IsLacking() bool { return len(n.lacks) > 0 }

// roundAnswer is what one node says of a round.
type roundAnswer struct {
	from round.NodeName
	info *api.RoundInfo
	err  error
}

func (a roundAnswer) saysGone() bool { return refusal.Is(a.err, refusal.Expired, refusal.Abandoned) }

// saysOver is false of a node that has only the ledger's word, which any node can forge.
func (a roundAnswer) saysOver() bool {
	if a.saysGone() {
		return !refusal.From(a.err).InDoubt
	}
	return a.err == nil && a.info.Phase == round.Retired && !a.info.InDoubt
}

// NeedOfUpdate asks about a round to which the bank has sent an update, for at most limit and a few round trips.
//
// A node tells only of what it lacks itself. So this asks two nodes, of which one is honest, and then every replica
// that any answer names. No node's word keeps another from being asked, and a silent one holds up no other.
// If the two differ on whether the round is over, a third decides, or a liar could make the bank keep every round.
func (c *Cluster) NeedOfUpdate(ctx context.Context, n round.Number, limit time.Duration) (need Need) {
	if c.past.takeOver(n) {
		return Need{IsOver: true}
	}
	ctx, cancel := context.WithTimeout(ctx, limit+2*callRoundTrips*c.nodes.roundTrip())
	defer cancel()
	hasAnswered, awaitedReplicas := map[round.NodeName]bool{}, map[round.NodeName]bool{}
	over, notOver := 0, 0
	missing := func() int { return round.VouchersNeeded - max(over, notOver) }
	p := &quorum.Poll[round.NodeName, roundAnswer]{
		Order: func() iter.Seq[round.NodeName] {
			return func(yield func(round.NodeName) bool) {
				c.Nodes()(func(name round.NodeName) bool { return missing() > 0 && (hasAnswered[name] || yield(name)) })
			}
		},
		Ask: func(ctx context.Context, name round.NodeName) (roundAnswer, error) {
			return c.askAboutRound(ctx, name, n), nil
		},
		Lacking: func() int { return max(missing(), min(len(awaitedReplicas), 1)) },
		AtOnce:  api.MaxNodes,
		TimeLeft: func(_ round.NodeName, waited time.Duration) time.Duration {
			return max(askAnotherAfter, c.allowance(0, 0)) - waited
		},
	}
	p.Take = func(from round.NodeName, a roundAnswer, _ error) error {
		hasAnswered[from] = true
		delete(awaitedReplicas, from)
		switch {
		case a.saysOver():
			over++
		case a.saysGone():
			notOver++
		case a.err == nil:
			notOver++
			need.IsClosed = need.IsClosed || a.info.Phase == round.Closed
			if len(a.info.Lacking) > 0 {
				need.lacks = append(need.lacks, a)
			}
			for _, name := range c.replicasToAsk(a.info) {
				if !hasAnswered[name] {
					awaitedReplicas[name] = true
					p.AskNow(name)
				}
			}
		}
		return nil
	}
	_ = p.Run(ctx) // What has been heard by then still holds.
	// Of two who are sure, one is honest. So is one of two who have lost the result since.
	if over >= round.VouchersNeeded && len(need.lacks) < round.VouchersNeeded {
		return Need{IsOver: true}
	}
	return need
}

// NeedOfEarlier is NeedOfUpdate for a bank that is tidying up. Short rounds can follow one another faster than they
// retire, so it asks nothing about one that has only just published. The answers about a later key will tell.
func (c *Cluster) NeedOfEarlier(ctx context.Context, n round.Number) Need {
	if isShort(&c.lastPlaced().RoundInfo) && c.past.hasJustPublished(n, c.env.Now()) {
		return Need{IsOver: c.past.takeOver(n)}
	}
	return c.NeedOfUpdate(ctx, n, timing.ProbeTimeout)
}

// pastRounds is what the bank has heard of the last few rounds in passing.
type pastRounds struct {
	mu sync.Mutex
	// over has those that two nodes called over when they last named a key. Each saves one NeedOfUpdate its calls.
	over        []round.Number
	publishedAt map[round.Number]time.Time
}

func (p *pastRounds) noteOver(rounds []round.Number) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.over = rounds
}

func (p *pastRounds) takeOver(n round.Number) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOver := slices.Contains(p.over, n)
	p.over = slices.DeleteFunc(p.over, func(other round.Number) bool { return other == n })
	return isOver
}

func (p *pastRounds) notePublished(n round.Number, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.publishedAt, func(_ round.Number, at time.Time) bool { return now.Sub(at) >= timing.ProbeTimeout })
	p.publishedAt[n] = now
}

func (p *pastRounds) hasJustPublished(n round.Number, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.publishedAt[n]) < timing.ProbeTimeout
}

// askAboutRound tries a node a second time if nothing answers, since a liar may have given a false address for it.
func (c *Cluster) askAboutRound(ctx context.Context, name round.NodeName, n round.Number) roundAnswer {
	a := roundAnswer{from: name}
	for range 2 {
		_, a.err = c.call(ctx, name, func(node Node) (err error) {
			if a.info, err = node.Round(ctx, n); err != nil {
				return err
			}
			if a.info.WantsReceipt {
				c.showReceipt(ctx, node, n)
			}
			return a.info.Check(n)
		})
		if a.err == nil || isRefusal(a.err) || ctx.Err() != nil {
			break
		}
	}
	return a
}

// showReceipt is for a node that makes a lost manifest again. It asks again if this fails.
func (c *Cluster) showReceipt(ctx context.Context, node Node, n round.Number) {
	if c.ProofsOf == nil {
		return
	}
	complaint, err := record.Complain(c.env, c.Genesis, n, record.Forged)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	for _, proof := range c.ProofsOf(n) {
		complaint.Proof = proof
		_ = node.Complain(ctx, complaint)
	}
}

// replicasToAsk returns the replicas that are up, by one answer. An open round is not held up by a lost piece yet.
func (c *Cluster) replicasToAsk(info *api.RoundInfo) (names []round.NodeName) {
	c.nodes.addFallbacks(info.Nodes)
	for _, address := range info.Nodes {
		if info.Phase != round.Open && !address.Down && info.Uses(address.Name) && c.nodes.conn(address.Name) != nil {
			names = append(names, address.Name)
		}
	}
	return names
}

// Mend sends each node the pieces that it lacks. They go to that very node, since another could
// take them and pass nothing on. It makes one attempt: a node that still lacks a piece says so again.
func (c *Cluster) Mend(ctx context.Context, u Upload, need Need) error {
	defer c.rest(0)
	u.Resume = true
	giveUp := func(context.Context) (*api.RoundInfo, error) {
		return nil, refusal.New(refusal.Unavailable, "a node that lacks a piece of round %d did not take it", u.Round)
	}
	var sending sync.WaitGroup
	failures := make([]error, len(need.lacks))
	for i, lack := range need.lacks {
		info := *lack.info
		only := round.ReplicaSet{lack.from, lack.from, lack.from}
		info.PieceReplicas = slices.Repeat([]round.ReplicaSet{only}, len(info.PieceReplicas))
		s := newUploader(c.newTransfer(&info, giveUp), u)
		shards := slices.DeleteFunc(s.allShards(), func(shard int) bool { return !slices.Contains(info.Lacking, shard) })
		if len(shards) > 0 {
			sending.Go(func() { failures[i] = s.run(ctx, shards, window{size: 1, max: firstUploadWindow}, s.sendPiece) })
		}
	}
	sending.Wait()
	return errors.Join(failures...)
}
