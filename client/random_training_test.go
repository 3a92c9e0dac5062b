package client_test

// This file mixes at random all that can befall a model of differences, and holds each round to a reference in float64.

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var trainingSeeds = flag.Uint64("training-seeds", 1, "how many runs of each kind TestRandomTraining makes")

type randomTraining struct {
	*training
	random        *rand.Rand
	outer         nesterov
	layout        model.Layout
	banks, quorum int
	hasShape      bool
}

// Each event ends with a published round.
var trainingEvents = map[string]func(*randomTraining){
	"killed calls":             (*randomTraining).killCalls,
	"a lost state":             (*randomTraining).loseState,
	"a rotten state":           (*randomTraining).rotState,
	"a node's lost disk":       (*randomTraining).loseDisk,
	"an abandoned round":       (*randomTraining).abandon,
	"newcomers":                (*randomTraining).addNewcomers,
	"a late move":              (*randomTraining).sendLate,
	"stricter terms":           (*randomTraining).tighten,
	"a new shape":              (*randomTraining).changeShape,
	"first values that differ": (*randomTraining).startApart,
	"a restore":                (*randomTraining).restore,
}

func TestRandomTraining(t *testing.T) {
	for seed := range 2 * *trainingSeeds {
		holders, hasMomentum := 4*int(seed%2), seed%4 == 0 || seed%4 == 3
		t.Run(fmt.Sprintf("seed %d, %d key holders, momentum %t", seed, holders, hasMomentum), func(t *testing.T) {
			spec, outer := specOfDifferences(4, holders), nesterov{rate: 1}
			spec.Federation.TotalWeight = 60
			if hasMomentum {
				spec.Federation.OuterRate, spec.Federation.OuterMomentum, outer = 0.7, 0.5, nesterov{rate: 0.7, keep: 0.5}
			}
			inTraining(t, spec, func(in *training) {
				w := &randomTraining{in, rand.New(rand.NewPCG(seed, 0)), outer, pretrained, 4, 3, false}
				names := slices.Sorted(maps.Keys(trainingEvents))
				w.playRound()
				for _, i := range w.random.Perm(len(names)) {
					w.Logf("after round %d: %s", w.after, names[i])
					trainingEvents[names[i]](w)
				}
			})
		})
	}
}

// someBanks returns a quorum that begins with the given ones.
func (w *randomTraining) someBanks(first ...int) []int {
	isFirst := func(bank int) bool { return slices.Contains(first, bank) }
	return slices.Concat(first, slices.DeleteFunc(w.random.Perm(w.banks), isFirst))[:w.quorum]
}

func (w *randomTraining) playRound(first ...int) {
	w.Helper()
	n, banks := w.openRound(), w.someBanks(first...)
	w.finish(n, w.sendAll(n, banks...), banks)
}

// finish has the round's banks fetch it, the oldest first, and then a bank that has no state.
func (w *randomTraining) finish(n uint64, average []float64, banks []int) {
	w.Helper()
	w.expectAll(n, w.outer.step(w.base, average), slices.Sorted(slices.Values(banks))...)
	bank := w.random.IntN(w.banks)
	state := w.stateOf(bank, "")
	must.Do(os.MkdirAll(state, 0o700))
	must.Do(os.Rename(state, state+"-aside"))
	w.joins(bank)
	must.Do(os.RemoveAll(state))
	must.Do(os.Rename(state+"-aside", state))
}

func (w *randomTraining) killCalls() {
	n, banks := w.openRound(), w.someBanks()
	average := w.sendAll(n, banks...)
	w.manifest(round.Number(n))
	for bank := range w.banks {
		ctx, cancel := context.WithTimeout(w.Context(), time.Duration(w.random.IntN(20))*time.Millisecond)
		_, _ = w.bank(bank).Fetch(ctx, n, wait) // It may have been in time.
		cancel()
	}
	w.finish(n, average, banks)
}

func (w *randomTraining) loseState() {
	for bank := range w.banks {
		must.Do(os.RemoveAll(w.stateOf(bank, "")))
		must.Get(w.bank(bank).Refresh(w.Context()))
	}
	w.playRound()
}

func (w *randomTraining) rotState() {
	bank := w.random.IntN(w.banks)
	for _, path := range w.states(bank) {
		data := must.Get(os.ReadFile(path))
		data[w.random.IntN(len(data))] ^= 1
		must.Do(os.WriteFile(path, data, 0o600))
	}
	w.playRound(bank)
}

func (w *randomTraining) loseDisk() {
	time.Sleep(5 * time.Second)
	w.wipe(nodeName(w.random.IntN(len(w.genesis.Nodes))))
	w.playRound()
}

func (w *randomTraining) abandonOpenRound() {
	must.Do(operate.Abandon(w.Context(), w.operator, round.Number(w.openRound()), "a test"))
}

func (w *randomTraining) abandon() {
	banks := w.someBanks()
	w.sendAll(w.openRound(), banks[:2]...)
	w.abandonOpenRound()
	w.playRound(banks[0])
}

func (w *randomTraining) addNewcomers() {
	var seats []int
	if w.firstKey().Holders() != nil {
		seats = []int{0, 1, 2, 3}
	}
	w.openRound()
	if key := w.newKeyHeldBy(seats...); w.hasShape {
		w.announce(key)
		w.orderShape(w.layout)
	} else {
		w.rotateTo(key)
	}
	newcomers := []int{w.banks, w.banks + 1}
	for _, bank := range newcomers {
		w.enrol(bank)
	}
	w.playRound()
	w.banks += len(newcomers)
	for _, bank := range newcomers {
		must.Do(w.giveBaseTo(bank, w.base))
	}
	w.playRound(newcomers...)
}

// sendLate has a bank miss a round, unless that needs it, or key holders allow no lag.
func (w *randomTraining) sendLate() {
	banks, after, base := w.random.Perm(w.banks), w.after, w.base
	late := banks[len(banks)-1]
	must.Do(w.fetch(late, after))
	w.playRound(banks...)
	if w.quorum == w.banks || w.firstKey().Holders() != nil {
		return
	}
	n, weights, others := w.openRound(), trained(base, late, after), banks[:w.quorum-1]
	must.Get(w.bank(late).SubmitLate(w.Context(), n, after, 1, 5, weights))
	average, total := w.sendAll(n, others...), 5.0
	for _, bank := range others {
		total += float64(5 + bank)
	}
	for i, v := range widened(weights) {
		average[i] += (float64(w.base[i]) + v - float64(base[i]) - average[i]) * 5 / total
	}
	w.finish(n, average, slices.Concat(others, []int{late}))
}

func (w *randomTraining) tighten() {
	w.openRound()
	must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{Quorum: new(w.quorum + 1)}))
	w.playRound()
	w.quorum++
	w.playRound()
	for bank := range w.banks {
		w.acceptQuorum(bank, w.quorum)
	}
	w.playRound()
}

// widen plays the last round before a shape that has one more tensor.
func (w *randomTraining) widen() {
	added := model.Tensor{Name: fmt.Sprint("x", len(w.layout)), Shape: []int{600}}
	w.layout, w.hasShape = append(slices.Clip(w.layout), added), true
	w.orderShape(w.layout)
	w.playRound()
	w.base = slices.Concat(w.base, slices.Repeat([]float32{3}, added.Parameters()))
}

func (w *randomTraining) giveAllTheBase() {
	for bank := range w.banks {
		must.Do(w.giveBaseTo(bank, w.base))
	}
}

func (w *randomTraining) changeShape() {
	w.widen()
	w.giveAllTheBase()
	w.playRound()
}

func (w *randomTraining) startApart() {
	w.widen()
	n := w.openRound()
	for _, bank := range w.someBanks() {
		w.base[len(w.base)-1]++
		w.sendFrom(w.base, n, bank)
	}
	w.manifest(round.Number(n))
	w.expectRefusal(oneBase, "different first values", w.fetch(0, n), client.ErrBadUpdate, "no result")
	w.after, w.outer.momentum = n, nil
	w.giveAllTheBase()
	w.playRound()
}

// restore loses two rounds, and their banks go on from the second.
func (w *randomTraining) restore() {
	banks := w.someBanks()
	w.goingBackToNow(func() {
		w.playRound(banks...)
		w.playRound(banks...)
	})
	w.resumeAt(round.Number(w.after + 10))
	w.playRound(banks...)
}

// goingBackToNow gives the nodes their present disks again, once something has happened.
func (w *training) goingBackToNow(lost func()) {
	backup := w.TempDir()
	time.Sleep(5 * time.Second)
	for i := range w.genesis.Nodes {
		node := nodeName(i)
		w.stop(node)
		must.Do(os.CopyFS(filepath.Join(backup, node), os.DirFS(w.diskOf(node))))
		w.start(node)
	}
	w.goingBackTo(lost, func(node string) {
		must.Do(os.RemoveAll(w.diskOf(node)))
		must.Do(os.Rename(filepath.Join(backup, node), w.diskOf(node)))
	})
}
