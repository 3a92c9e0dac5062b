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

// layoutsUpTo returns the layouts that the model has had, and last that of round n. It has any that a restore has
// lost, and none that was replaced before it had a round.
func (b *Bank) layoutsUpTo(n round.Number) ([]model.Layout, error) {
	lost, err := b.state.LostShapes()
	shapes, layouts := b.shapes.all(), []model.Layout{b.kit.Federation.Model}
	var had []policy.OrderedShape
	for i, shape := range shapes {
		if i+1 == len(shapes) || shapes[i+1].From > shape.From {
			had = append(had, shape)
		}
	}
	had = slices.Concat(lost, had)
	slices.SortStableFunc(had, func(a, b policy.OrderedShape) int { return cmp.Compare(a.From, b.From) })
	for _, shape := range had {
		if shape.From <= max(n, 1) {
			layouts = append(layouts, shape.Layout)
		}
	}
	if len(lost) > 0 {
		layouts = append(layouts, b.layoutIn(n))
	}
	return layouts, err
}

// Opening is a new shape that has begun to share some tensors, while others had stayed at the bank.
type Opening struct {
	Shared []string `json:"shared"`
	Kept   []string `json:"kept"`
}

// OpeningsIn returns the openings up to a round to which the bank has not consented. [Bank.Submit] compares their
// names. A caller that knows other names for a tensor must not send a kept one as a shared one.
func (b *Bank) OpeningsIn(number uint64) (openings []Opening, _ error) {
	layouts, err := b.layoutsUpTo(round.Number(number))
	if err == nil {
		err = b.choices.read()
	}
	shares, unread := b.shares()
	for _, o := range shares.Openings(layouts) {
		openings = append(openings, Opening(o))
	}
	return openings, cmp.Or(err, unread)
}

func (b *Bank) shares() (s model.Shares, err error) {
	s.Patterns = b.choices.get().AcceptedShares[b.modelName()]
	if len(s.Patterns) > 0 {
		s.Spent, err = b.state.SpentConsents()
	}
	return s, err
}

// spendConsents ends the consent to share whatever the bank now trains in private again.
func (b *Bank) spendConsents(layouts []model.Layout, s model.Shares) error {
	for name, times := range model.TakenBack(layouts) {
		if err := b.state.SpendConsents(name, times, len(s.Patterns)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bank) modelName() string { return cmp.Or(b.cluster.Model(), policy.FirstModel) }

// checkTensorsAgreed refuses a round for whose layout the bank must first consent. It looks at no value, so that an
// operator learns nothing from it.
func (b *Bank) checkTensorsAgreed(n round.Number) error {
	layouts, err := b.layoutsUpTo(n)
	if err != nil {
		return err
	}
	if b.layoutIn(n).IsSealed() {
		return refusal.New(refusal.Terms, "%v", model.ErrSealed)
	}
	shares, err := b.shares()
	if err := cmp.Or(err, b.spendConsents(layouts, shares)); err != nil {
		return err
	}
	choices, name := b.choices.get(), b.modelName()
	refuse := func(flag, change string, tensors []string) error {
		if tensors == nil {
			return nil
		}
		return refusal.New(refusal.Terms, "%s; if the banks have agreed to that, run 'sealedsum model accept --kit KIT "+
			"%s %s PATTERN', and otherwise tell them", fmt.Sprintf(change, n, model.Some(tensors)), name, flag)
	}
	roles, stepped := choices.AcceptedRoles[name], model.Roles{}
	if b.planIn(n).OuterRate != 0 {
		stepped = roles.Unagreed(layouts)
	}
	return cmp.Or(
		refuse("--share", "round %d would share %s, which used to stay at the bank",
			model.Exposed(shares.Openings(layouts))),
		refuse("--buffer", "in round %d the outer optimizer would leave out %s", stepped.Buffers),
		refuse("--trained", "in round %d the outer optimizer would begin to step %s", stepped.Trained),
		refuse("--restrict", "round %d makes %s non-negative, constant or tied, so operators would see which banks' "+
			"values fit that", roles.Restricts(layouts)))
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
