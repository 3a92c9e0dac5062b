package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// choices is what the bank has agreed to. Each call reads that again, since a program may keep
// its kit open for months, and the bank may run 'terms accept' or 'model accept' meanwhile.
type choices struct {
	dir         string
	leastQuorum int

	mu   sync.Mutex // is held while reading, so that an older reading never replaces a newer
	last kit.Choices
}

func (c *choices) read() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err := kit.ReadFederation(c.dir)
	if err != nil {
		return err
	}
	if f.Terms.Quorum < 1 {
		return fmt.Errorf("the %s in %s names no quorum among its terms; get a new one from whoever dealt the kit",
			kit.FederationFile, c.dir)
	}
	f.Terms.Quorum = max(f.Terms.Quorum, c.leastQuorum)
	c.last = kit.Choices{Terms: &f.Terms, WholeDownloads: new(!f.AsksForLowBits()), Accepted: f.Accepted}
	c.last.AcceptedShares, c.last.AcceptedRoles = f.AcceptedShares, f.AcceptedRoles
	return nil
}

func (c *choices) get() kit.Choices {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

func (c *choices) terms() round.Terms { return *c.get().Terms }

// checkConsent refuses a shape whose limits the bank has not agreed to. The bank began
// with those of its key, and may since have accepted others. A model may only move
// forward through that list: the rounds before a change stay readable, but an operator
// cannot go back to a bound that the model has outgrown.
func (b *Bank) checkConsent(shape *policy.OrderedShape) error {
	accepted := b.choices.get().Accepted[cmp.Or(b.cluster.Model(), policy.FirstModel)]
	// An added model keeps its limits through a rotation, so the key that counts is that of its first shape.
	first, shapes := b.kit.Federation.Plan.Limits(), b.shapes.all()
	for _, key := range b.keys() {
		if len(shapes) > 0 && key.ID() == shapes[0].BaseKey && key.objection == nil {
			first = key.Plan().Limits()
		}
	}
	consents := slices.Concat([]plan.Limits{first}, accepted)
	keys, keyLimits, newestKey := b.keys(), first, -1
	for _, s := range shapes {
		// The first model follows a newer key in what that has changed, if the bank has agreed to the key.
		if k := keys.index(s.BaseKey); k > newestKey && keys[k].objection == nil && b.cluster.Model() == "" {
			next := keys[k].Plan().Limits()
			if next != keyLimits {
				consents = slices.Insert(consents, 1, consents[0].After(keyLimits, next))
			}
			keyLimits, newestKey = next, k
		}
		i := slices.IndexFunc(consents, func(l plan.Limits) bool { return l.Admit(s.Plan) == nil })
		if s.Order == shape.Order && i >= 0 {
			return nil
		}
		if s.Order == shape.Order {
			break
		}
		consents = consents[max(i, 0):]
	}
	return consents[len(consents)-1].Admit(shape.Plan)
}

// checkStaysLocal refuses a round that shares a tensor which an earlier shape kept at the bank, unless the bank has
// consented. Its updates have such tensors, so one operator could otherwise have a private layer sent.
func (b *Bank) checkStaysLocal(n round.Number) error {
	name, layout := cmp.Or(b.cluster.Model(), policy.FirstModel), b.layoutIn(n)
	accepted := b.choices.get().AcceptedShares[name]
	exposed := layout.SharesLocalOf(b.kit.Federation.Model, accepted)
	lost, err := b.state.LostShapes()
	if err != nil {
		return err
	}
	for _, shape := range slices.Concat(b.shapes.all(), lost) {
		if exposed == nil && shape.From <= n {
			exposed = layout.SharesLocalOf(shape.Layout, accepted)
		}
	}
	if exposed == nil {
		return nil
	}
	return refusal.New(refusal.Terms, "round %d would share %s, which used to stay at the bank; if the banks have "+
		"agreed to that, run 'sealedsum model accept --kit KIT %s --share PATTERN', and otherwise tell them",
		n, model.Some(exposed), name)
}

// checkRoles refuses a round whose outer optimizer would step other tensors than the bank has agreed to.
func (b *Bank) checkRoles(n round.Number) error {
	if b.planIn(n).OuterRate == 0 {
		return nil
	}
	name, layouts := cmp.Or(b.cluster.Model(), policy.FirstModel), []model.Layout{b.kit.Federation.Model}
	for _, shape := range b.shapes.all() {
		if shape.From <= n {
			layouts = append(layouts, shape.Layout)
		}
	}
	changed := b.choices.get().AcceptedRoles[name].Unagreed(layouts)
	tensors, effect, flag := changed.Buffers, "leave out", "--buffer"
	if tensors == nil {
		tensors, effect, flag = changed.Trained, "begin to step", "--trained"
	}
	if tensors == nil {
		return nil
	}
	return refusal.New(refusal.Terms, "in round %d the outer optimizer would %s %s; if the banks have agreed to that, "+
		"run 'sealedsum model accept --kit KIT %s %s PATTERN', and otherwise tell them",
		n, effect, model.Some(tensors), name, flag)
}

// newestAgreedShape returns the newest shape up to round n that the bank would encrypt for, or nil.
func (b *Bank) newestAgreedShape(n round.Number) *policy.OrderedShape {
	for _, shape := range slices.Backward(b.shapes.all()) {
		if shape.From <= max(n, 1) && b.checkConsent(&shape) == nil {
			return &shape
		}
	}
	return nil
}

// objectionTo says how a key from the authority differs from the one before it in what the bank
// agreed to, unless the bank has accepted that key. Whoever chooses the holders could read every update.
func (b *Bank) objectionTo(next, present *ckks.Key) error {
	difference := next.NeedsConsent(present)
	if difference == nil {
		return nil
	}
	// The file is read again, so that a program that is running need not be restarted after a consent.
	federation, err := kit.ReadFederation(b.kit.Dir)
	if err == nil && slices.Contains(federation.AcceptedKeys, next.ID()) {
		return nil
	}
	return difference
}
