package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// minGrace is the least time that the last holders get, once enough have answered.
	minGrace = 250 * time.Millisecond
	// maxRejections bounds what a node remembers for the status. The log has them all.
	maxRejections = 64
)

// Peers calls other nodes.
type Peers interface {
	// Sketch asks a replica, which may be this node, for the sketch of a piece that it holds.
	Sketch(
		ctx context.Context, from round.Node, n round.Number, shard int, piece round.Hash, r api.SketchRequest,
	) ([]uint64, error)
}

// Config is all that a Relay needs.
type Config struct {
	View  *view.View
	Peers Peers
	Log   *slog.Logger
	// Mailboxes are shared by all the models of a node, since a holder polls each node just once.
	Mailboxes *Mailboxes
}

// Relay has the holders screen uploads and unmask rounds.
type Relay struct {
	Config
	catchUps singleflight.Group

	mu         sync.Mutex
	rejections []api.Rejection
	// troubles says, by seat, what is wrong with the holders in round troubled.
	troubled round.Number
	troubles map[int]trouble
	// unwell has, by seat, why a holder failed its last probe.
	unwell [round.MaxHolders]string
	// isUnfit is set if that failure will end by itself once the holder could take a share.
	isUnfit [round.MaxHolders]bool
}

type trouble struct {
	why string
	// isForGood means that the holder was given a bad share, and cannot help to unmask the round.
	isForGood bool
}

// New returns a relay. Until Run is called it unmasks no round.
func New(c Config) *Relay { return &Relay{Config: c} }

// panel is the holders of one round.
type panel struct {
	*Relay
	*round.Holders
	scope holders.Scope
}

func (r *Relay) panelOf(theRound *round.Round) panel {
	state, _ := r.View.State()
	return panel{r, theRound.Key.Holders, holders.Scope{
		Model: state.Model, Charter: theRound.Key.Holders.Charter, Round: theRound.Number,
	}}
}

func (p panel) ask(ctx context.Context, seat int, call holders.Call) (holders.Answer, error) {
	call.Scope = p.scope
	return p.mailbox(p.Seats[seat].Name).ask(ctx, call)
}

func (p panel) present() (seats []int) {
	for seat, holder := range p.Seats {
		if p.mailbox(holder.Name).isPresent() {
			seats = append(seats, seat)
		}
	}
	return seats
}

// outcome is what the holders said to one question.
type outcome struct {
	answers  map[int]holders.Answer
	failures map[int]error
}

// askAll calls some holders at once. It returns when all have answered, or when enough
// have. If it is patient, the others then get as long again, so that they need not catch up later.
func (p panel) askAll(
	ctx context.Context, seats []int, enough int, patient bool, callFor func(seat int) holders.Call,
) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o, began := outcome{map[int]holders.Answer{}, map[int]error{}}, time.Now()
	ask := func(ctx context.Context, seat int) (holders.Answer, error) { return p.ask(ctx, seat, callFor(seat)) }
	for answer := range peers.All(ctx, seats, ask) {
		seat := seats[answer.Index]
		if answer.Err != nil {
			o.failures[seat] = answer.Err
			continue
		}
		o.answers[seat] = answer.Value
		if len(o.answers) == enough && patient {
			time.AfterFunc(max(time.Since(began), minGrace), cancel)
		} else if len(o.answers) == enough {
			cancel()
		}
	}
	return o
}

func (o outcome) seats() []int { return slices.Sorted(maps.Keys(o.answers)) }

// shortfall is the refusal for too few answers. It says whom the round is waiting for, and why.
func (p panel) shortfall(o outcome) error {
	if len(o.answers) >= p.Threshold {
		return nil
	}
	var missing []string
	for seat, holder := range p.Seats {
		if err := o.failures[seat]; err != nil {
			missing = append(missing, fmt.Sprintf("%s (%s)", holder.Name, refusal.From(err).Message))
		} else if _, answered := o.answers[seat]; !answered {
			missing = append(missing, holder.Name)
		}
	}
	return refusal.New(refusal.Unavailable, "round %d needs %d key holders, and is waiting for %s",
		p.scope.Round, p.Threshold, strings.Join(missing, ", "))
}

func (p panel) noteTrouble(seat int, t trouble) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.scope.Round > p.troubled {
		p.troubled, p.troubles = p.scope.Round, map[int]trouble{}
	}
	if p.scope.Round == p.troubled && !p.troubles[seat].isForGood {
		p.troubles[seat] = t
	}
}

func (p panel) trouble(seat int) trouble {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.scope.Round != p.troubled {
		return trouble{}
	}
	return p.troubles[seat]
}

func (r *Relay) noteRejection(rejection api.Rejection) {
	r.Log.Warn("the key holders rejected an update",
		"bank", rejection.Bank, "round", rejection.Round, "reason", rejection.Reason)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.rejections, rejection) {
		r.rejections = append(r.rejections[max(len(r.rejections)+1-maxRejections, 0):], rejection)
	}
}

// Rejections lists the updates that were rejected through this node, in the rounds that are still retained.
func (r *Relay) Rejections(state *rules.State) []api.Rejection {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.rejections), func(e api.Rejection) bool {
		return state.Rounds[e.Round] == nil
	})
}

// Describe says how the holders of the newest round look from this node.
func (r *Relay) Describe(state *rules.State) (described []api.HolderStatus) {
	theRound := state.Rounds[state.Newest]
	if theRound == nil || theRound.Key.Holders == nil {
		return nil
	}
	p := r.panelOf(theRound)
	for seat, holder := range p.Seats {
		r.mu.Lock()
		unwell := r.unwell[seat]
		r.mu.Unlock()
		described = append(described, api.HolderStatus{
			Name: holder.Name, Away: !p.mailbox(holder.Name).isPresent(), Problem: cmp.Or(p.trouble(seat).why, unwell),
		})
	}
	return described
}
