package campaign

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
)

// With Options.SecondModel the same banks also train an added model, under the same
// faults. It has a load and a record of its own, and must keep every promise by itself.
const (
	secondModel  = "second"
	reshapeOneIn = 3
)

// addedModel is what a load needs if it plays an added model.
type addedModel struct {
	shape policy.Shape
	base  *ckks.Key
	// newBases has the keys made since. With Options.Mail they reach this model too.
	newBases *sync.Map
}

// addModel has the operator add the second model, and returns the load that plays it.
func (l *load) addModel(ctx context.Context) (*load, error) {
	ctx, cancel := context.WithTimeout(ctx, l.Patience)
	defer cancel()
	request := l.key.Plan().Request
	request.Parameters = request.Parameters*2/3 + 1
	p, err := plan.New(request)
	if err != nil {
		return nil, err
	}
	shape := policy.Shape{
		Layout:  layoutOf(p.Parameters, p.Summed),
		Plan:    p,
		BaseKey: l.key.ID(),
		Holders: sharing.ForNodes(l.key).Holders,
	}
	// It opens no round until its roster is settled.
	asked := &policy.NewModel{
		Name: secondModel, Shape: shape, Terms: l.Kit.Federation.Terms, Settings: policy.Amendment{Manual: new(true)},
	}
	if _, err := operate.Order(ctx, l.Operator, policy.Instruction{AddModel: asked}); err != nil {
		return nil, err
	}
	origin, err := l.Operator.Origin(ctx, secondModel)
	if err != nil {
		return nil, err
	}
	second := &load{
		Options:   l.Options,
		kits:      l.kits,
		scratch:   l.scratch,
		abort:     l.abort,
		receipted: l.receipted,
		ordering:  l.ordering,
		deadline:  l.deadline,
		terms:     l.terms,
	}
	second.Administer, second.Mail, second.Liar, second.Seed = false, false, false, l.Seed+1<<32
	second.Restores = false // The first model's backup has this one too.
	second.added = &addedModel{shape, l.key, l.newKeys}
	recorder := &actor.Recorder{Began: l.Began, CallLimit: callLimit, Out: io.Discard}
	second.Auditor = &actor.Auditor{
		Recorder: recorder, Kit: l.Kit.ForModel(origin), Operator: l.Operator.ForOrigin(origin),
	}
	second.key, err = l.key.ForShape(origin.Shape.Order, p)
	if err != nil {
		return nil, err
	}
	if err := second.enrol(ctx, l, origin); err != nil {
		return nil, err
	}
	second.terms.Banks, second.terms.Residue = len(second.banks), p.Residue
	if _, err := operate.Amend(ctx, second.Operator, policy.Amendment{Manual: new(false)}); err != nil {
		return nil, err
	}
	return second, second.findRound(ctx)
}

// enrol takes over the first model's banks, but for one that is going to be revoked.
func (l *load) enrol(ctx context.Context, first *load, origin *policy.Origin) error {
	for _, b := range first.banks[len(first.trusted()):] {
		if _, err := operate.SetCap(ctx, l.Operator, b.Name, 0); err != nil {
			return err
		}
	}
	for _, b := range first.trusted() {
		same := &actor.Bank{Name: b.Name, Cap: b.Cap, Kit: b.Kit.ForModel(origin)}
		same.Reconnect()
		l.banks = append(l.banks, same)
		// The first opening needs the cluster, which later may be down.
		reader, err := client.Open(b.Kit.Dir, l.readerOptions(b))
		if err != nil {
			return err
		}
		reader.Close()
	}
	return nil
}

// reshape renames the model's tensor at some moment of the round. The next round to open gets a new key.
func (t *turn) reshape(ctx context.Context) {
	t.wait(t.deadline)
	shape := t.added.shape
	shape.Layout = layoutOf(shape.Plan.Parameters, shape.Plan.Summed)
	shape.Layout[0].Name = fmt.Sprint("from-round-", t.Number)
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	// Any outcome will do: keyOfShape reads what became of the order.
	t.unlessQuiet(func() { _, _ = operate.Order(ctx, t.Operator, policy.Instruction{Reshape: &shape}) })
}

// keyOfShape waits for round n to open, and derives its key from the signed orders.
func (l *load) keyOfShape(ctx context.Context, n round.Number) *ckks.Key {
	for ; ctx.Err() == nil; clock.Sleep(ctx, actor.RetryPause) {
		if _, err := l.Operator.Round(ctx, n); refusal.Is(err, refusal.Abandoned) {
			break
		} else if err != nil {
			continue
		}
		if key, err := l.added.keyIn(ctx, l.Operator, n); key != nil {
			return key
		} else if err == nil {
			break
		}
	}
	return l.key
}

// keyIn returns nil if round n still has the model's first shape.
func (m *addedModel) keyIn(ctx context.Context, c *remote.Cluster, n round.Number) (key *ckks.Key, err error) {
	shapes, err := c.Shapes(ctx)
	for i := len(shapes) - 1; i >= 0; i-- {
		if shapes[i].From <= n {
			return m.baseKey(shapes[i].BaseKey).ForShape(shapes[i].Order, shapes[i].Plan)
		}
	}
	return nil, err
}

func (m *addedModel) baseKey(id round.KeyID) *ckks.Key {
	if key, ok := m.newBases.Load(id); ok {
		return key.(*ckks.Key)
	}
	return m.base
}

// models returns the load of each model.
func (l *load) models() []*load {
	if l.second == nil {
		return []*load{l}
	}
	return []*load{l, l.second}
}

// everyModel does something for each model at once, and reports whether it succeeded for all.
func (l *load) everyModel(do func(*load) bool) bool {
	if l.second == nil {
		return do(l)
	}
	var second bool
	var wg sync.WaitGroup
	wg.Go(func() { second = do(l.second) })
	first := do(l)
	wg.Wait()
	return first && second
}

// play runs the load until its last round, or until ctx ends.
func (l *load) play(ctx context.Context, clients *sync.WaitGroup) (playing context.Context) {
	playing, stop := context.WithCancel(ctx)
	clients.Go(func() { l.probeNodes(playing) })
	clients.Go(func() { l.playRounds(playing); stop() })
	return playing
}

// finish lets the round under way be the last, and records a stall if the load does not then end.
func (l *load) finish(playing context.Context) {
	l.last.Store(l.current.Load())
	e := history.Event{Op: history.Stall, Start: l.Now(), Note: "the last round, or the reading of earlier ones"}
	select {
	case <-playing.Done():
	case <-time.After(l.Patience):
		l.Add(e)
	}
}

// check checks the record of each model, and adds up the findings.
func (l *load) check() (*history.Report, error) {
	events, err := l.Take()
	if err != nil {
		return nil, err
	}
	report, err := history.Check(events)
	if err != nil || l.second == nil {
		return report, err
	}
	second, err := l.second.check()
	if err != nil {
		return nil, err
	}
	l.second.logf("the second model had %d rounds and %d receipts", second.Rounds, second.Receipts)
	report.OK, report.MaxError = report.OK && second.OK, max(report.MaxError, second.MaxError)
	report.Rounds += second.Rounds
	report.Abandoned += second.Abandoned
	report.Receipts += second.Receipts
	for outcome, calls := range second.Calls {
		report.Calls[outcome] += calls
	}
	for check, times := range second.Applied {
		report.Applied[check] += times
	}
	for _, v := range second.Violations {
		v.Detail = "in the second model: " + v.Detail
		report.Violations = append(report.Violations, v)
	}
	return report, nil
}
