package guides_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

const (
	banks      = 3 // all are needed, so a round cannot go on without one that a guide has left behind
	parameters = 1000
)

var models = []string{"default", "cards"}

// trainer is one bank's program for one model. It keeps its kit open, and takes part in every round.
type trainer struct {
	model    string
	bank     int
	round    uint64 // that it is in, or 0; like a checkpoint, this outlives a restart
	averages atomic.Int64
	latest   atomic.Uint64 // the round of the last of those
	stop     func()
}

func weight(bank int) uint64 { return uint64(100 * (bank + 1)) }

func update(model string, round uint64, bank int) []float32 {
	values := make([]float32, parameters)
	for i := range values {
		values[i] = float32(math.Sin(float64(i*(bank+len(model))) + float64(round)))
	}
	return values
}

// startBanks starts every bank's programs, or starts them again. A refusal that ends one fails the test.
func (f *federation) startBanks() {
	for _, t := range f.trainers {
		t.stop()
		ctx, cancel := context.WithCancel(f.Context())
		var running sync.WaitGroup
		t.stop = func() { cancel(); running.Wait() }
		running.Go(func() {
			err := f.train(ctx, t)
			if ctx.Err() == nil {
				f.Errorf("bank %d, model %s, round %d: %v", t.bank+1, t.model, t.round, err)
			}
		})
	}
}

func (f *federation) train(ctx context.Context, t *trainer) error {
	options := client.Options{Model: t.model, Patience: clustertest.Patience}
	bank, err := client.OpenContext(ctx, f.first.BankKit(t.bank), options)
	if err != nil {
		return err
	}
	defer bank.Close()
	for {
		err := t.takePart(ctx, bank)
		if err != nil && ctx.Err() == nil {
			f.Logf("%s bank %d, model %s, round %d: %v", time.Now().Format(time.TimeOnly), t.bank+1, t.model, t.round, err)
		}
		mayBeGivenUp := t.round < f.givesUpBelow.Load()
		switch {
		case err == nil, mayBeGivenUp && (errors.Is(err, client.ErrAbandoned) || errors.Is(err, client.ErrRoundClosed)):
			t.round = 0
		case mayBeGivenUp && errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil:
			time.Sleep(time.Second) // A bank does not believe that a round is lost until an operator has signed for that.
		default:
			return err
		}
	}
}

func (t *trainer) takePart(ctx context.Context, bank *client.Bank) (err error) {
	if t.round == 0 {
		t.round, err = bank.OpenRound(ctx)
		if err != nil {
			return err
		}
	}
	_, err = bank.Submit(ctx, t.round, weight(t.bank), update(t.model, t.round, t.bank))
	if err != nil && !errors.Is(err, client.ErrDuplicate) {
		return err
	}
	aggregate, err := bank.Fetch(ctx, t.round, clustertest.Patience)
	if err != nil {
		return err
	}
	sum, total := make([]float64, parameters), 0.0
	for other := range banks {
		total += float64(weight(other))
		for i, v := range update(t.model, t.round, other) {
			sum[i] += float64(v) * float64(weight(other))
		}
	}
	for i, want := range sum {
		if got := aggregate.Values[i]; !(math.Abs(float64(got)-want/total) <= 1e-3) {
			return fmt.Errorf("value %d of the average is %v, want %v", i, got, want/total)
		}
	}
	t.latest.Store(t.round)
	t.averages.Add(1)
	return nil
}

// roundsGoOn waits until every bank has the right average of a round, in each model, that it had not begun before.
func (f *federation) roundsGoOn() {
	f.Helper()
	var before []int64
	for _, t := range f.trainers {
		before = append(before, t.averages.Load())
	}
	for i, t := range f.trainers {
		for more := range int64(2) {
			f.until(fmt.Sprintf("bank %d has another average of model %s", t.bank+1, t.model), func() bool {
				return t.averages.Load() > before[i]+more
			})
		}
	}
}

// roundsReach waits until every bank has the right average of a round, or of a later one, in each model.
func (f *federation) roundsReach(n uint64) {
	f.Helper()
	f.until(fmt.Sprint("every bank has an average of round ", n), func() bool {
		return !slices.ContainsFunc(f.trainers, func(t *trainer) bool { return t.latest.Load() < n })
	})
}
