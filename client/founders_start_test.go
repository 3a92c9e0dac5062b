package client_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const oneStart = "that no bank gets a blend of different starts"

var twoLayers = model.Layout{
	{Name: "a", Shape: []int{32, 32}}, {Name: "b", Shape: []int{32, 32}}, {Name: "bias", Shape: []int{32}},
}

func drawnFrom(seed uint64) model.Slice[float32] {
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]float32, twoLayers.Parameters())
	for i := range values {
		values[i] = float32(random.NormFloat64() / 10)
	}
	return values
}

func foundedOn(weights []float32) dealer.Spec {
	var file bytes.Buffer
	must.Do(model.Encode(&file, twoLayers, weights))
	spec := specOf(3, 3, 0)
	spec.Federation.Model = must.Get(model.NewSurvey(&file, model.Choice{})).Layout
	return spec
}

func (w *world) bankWith(i int, o client.Options) *client.Bank {
	dir := dealer.BankDir(w.dir, bankName(i))
	return client.ConnectThrough(must.Get(client.Open(dir, o)), w.networkOf(must.Get(kit.Open(dir))))
}

func (w *world) sendFirst(bank int, start string, weights []float32) error {
	_, err := w.bankWith(bank, client.Options{Start: start}).SubmitAfter(w.Context(), 1, 0, 1, weights)
	return err
}

func TestAnotherStartThanTheFoundersIsRefusedUnlessAllBanksNameIt(t *testing.T) {
	for name, lastStart := range map[string]string{"all name it": "ours", "one has the founder's": ""} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, foundedOn(drawnFrom(0)), func(w *world) {
				ours := drawnFrom(1)
				w.expectRefusal(oneStart, "another seed", w.sendFirst(0, "", ours), client.ErrBadUpdate, "founder's file")
				must.Do(w.sendFirst(0, "ours", ours))
				must.Do(w.sendFirst(1, "ours", ours))
				must.Do(w.sendFirst(2, lastStart, map[string][]float32{"ours": ours, "": drawnFrom(0)}[lastStart]))
				_, err := w.bank(2).Fetch(w.Context(), 1, wait)
				if lastStart == "" {
					w.expectRefusal(oneStart, "the blend", err, client.ErrBadUpdate, "bank-2 had another start")
					_, err = w.bankWith(2, client.Options{TakesBlend: true}).Fetch(w.Context(), 1, wait)
				}
				must.Do(err)
			})
		})
	}
}

func TestAPinnedStartMustBeShown(t *testing.T) {
	spec, pinned := foundedOn(drawnFrom(1)), drawnFrom(1)
	spec.Federation.InitialDigest = must.Get(twoLayers.InitialDigest(pinned))
	inMemory(t, spec, func(w *world) {
		show := func(weights model.Slice[float32]) error {
			return w.bank(0).GiveBase(w.Context(), client.Update{Round: 1, Source: weights, Parameters: len(weights)})
		}
		w.expectRefusal(oneStart, "other weights", show(drawnFrom(0)), client.ErrBadUpdate, "must start from")
		for _, start := range []string{"", "a name", "in/three/parts"} {
			w.expectRefusal(oneStart, "no proof", w.sendFirst(0, start, pinned), client.ErrBadUpdate, "has not shown")
		}
		_, err := w.bank(0).Submit(w.Context(), 1, 1, pinned)
		w.expectRefusal(oneStart, "no base", err, client.ErrBadUpdate, "has not shown")
		other := round.HashOf(nil).String()
		w.expectRefusal(oneStart, "another digest", w.sendFirst(0, other, pinned), client.ErrBadUpdate, "must start from")
		must.Do(show(pinned))
		w.expectRefusal(oneStart, "another seed", w.sendFirst(0, "", drawnFrom(0)), client.ErrBadUpdate, "show nothing")
		for bank, start := range []string{"", w.bank(1).InitialDigest(), w.bank(2).InitialDigest()} {
			must.Do(w.sendFirst(bank, start, pinned))
		}
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
	})
}

func TestABaseThatAnotherJobHasFetchedIsNotStale(t *testing.T) {
	inMemory(t, foundedOn(drawnFrom(0)), func(w *world) {
		for bank := range 3 {
			must.Do(w.sendFirst(bank, "", drawnFrom(0)))
		}
		base := must.Get(w.bankWith(0, client.Options{StateDir: t.TempDir()}).Fetch(w.Context(), 1, wait)).Values
		next := &training{world: w, after: 1}
		w.expectRefusal("promise 12", "the values of round 1", next.send(2, 1, drawnFrom(0)), client.ErrStale, "round 1")
		must.Do(next.send(2, 0, base))
	})
}
