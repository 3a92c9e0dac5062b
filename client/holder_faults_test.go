package client_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func holderName(i int) string { return dealer.HolderName(i) }

func (w *world) holderData(i int, parts ...string) string {
	return filepath.Join(dealer.HolderDir(w.dir, holderName(i)), holder.DataDir, filepath.Join(parts...))
}

// withHolderStopped does something to a holder's disk, and gives the holder some time once it is back.
func (w *world) withHolderStopped(i int, do func()) {
	w.stop(holderName(i))
	time.Sleep(5 * time.Second)
	do()
	w.startHolder(holderName(i))
	time.Sleep(10 * time.Second)
}

func patientSpec() dealer.Spec {
	spec := specOf(3, 4, 4)
	spec.Federation.Deadline = 10 * time.Minute
	return spec
}

// In the end no holder has a file that it had at the receipt.
func TestHoldersThatComeBackWithOldDisksOneAfterAnotherLoseNoShare(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		w.submit(1, 0, 1)
		for i := range 4 {
			w.withHolderStopped(i, func() {
				must.Do(os.RemoveAll(w.holderData(i, "shares")))
				must.Do(os.Mkdir(w.holderData(i, "shares"), 0o700))
			})
		}
		w.submit(1, 2, 3)
		w.expect(1, 0, 1, 2, 3)
	})
}

// They come back together, after the close, and so have to catch up from each other.
func TestHoldersWhoseSharesHaveRottedCatchUpAtTheClose(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		w.submit(1, 0, 1, 2)
		time.Sleep(time.Second)
		for i := range 3 {
			w.stop(holderName(i))
			path := must.Get(filepath.Glob(w.holderData(i, "shares", "*", "*.json")))[i]
			text := must.Get(os.ReadFile(path))
			text[9000] ^= 1
			must.Do(os.WriteFile(path, text, 0o600))
		}
		time.Sleep(11 * time.Minute)
		for i := range 3 {
			w.startHolder(holderName(i))
		}
		w.expect(1, 0, 1, 2)
	})
}

// No holder has any copy left. Two banks wait for the result, and the third only submits again.
func TestBanksSendTheirSharesAgainIfAllHoldersHaveOldDisks(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.submit(1, 0, 1, 2)
		for i := range 4 {
			w.stop(holderName(i))
			must.Do(os.RemoveAll(w.holderData(i, "shares")))
			must.Do(os.Mkdir(w.holderData(i, "shares"), 0o700))
		}
		for i := range 4 {
			w.startHolder(holderName(i))
		}
		w.within(time.Hour, "round 1 closes", func(s *rules.State) bool { return s.Rounds[1].LacksKeySums() })
		bank := w.bank(2)
		if _, err := bank.Submit(w.Context(), 1, 3, constant(bank, 2.01)); !errors.Is(err, client.ErrDuplicate) {
			w.Fatalf("a second call: %v", err)
		}
		go w.bank(1).Fetch(w.Context(), 1, wait)
		w.expect(1, 0, 1, 2)
	})
}

func TestAHolderWithAnOldDiskIsToldOfItsPledges(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		pledge := must.Get(os.ReadFile(w.holderData(1, "pledges", "2")))
		w.withHolderStopped(1, func() {
			must.Do(errors.Join(os.Remove(w.holderData(1, "pledges", "1")), os.Remove(w.holderData(1, "pledges", "2"))))
		})
		if again, _ := os.ReadFile(w.holderData(1, "pledges", "2")); string(again) != string(pledge) {
			w.Errorf("promise 10, that an old disk catches up: its pledge was %q, and is %q", pledge, again)
		}
		w.stop(holderName(0))
		w.play(3, 0, 1, 2, 3)
	})
}

// A round that is published with only a threshold of sums can never be read if one of them is false.
func TestAHolderThatIsBackBeforeTheCloseHelpsToOpenTheRound(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		w.withHolderStopped(3, func() { w.submit(1, 0, 1, 2) })
		w.within(time.Hour, "round 1 publishes", func(s *rules.State) bool { return s.Latest == 1 })
		if sums := len(must.Get(w.operator.Await(w.Context(), 1, wait)).Manifest.KeySums); sums != 4 {
			w.Errorf("all 4 key holders were up long before the close, and the round has the sums of %d", sums)
		}
	})
}

func TestTheStatusNamesHoldersThatCanTakeNoUpload(t *testing.T) {
	inMemory(t, patientSpec(), func(w *world) {
		w.withHolderStopped(0, func() {
			must.Do(os.RemoveAll(w.holderData(0)))
			_, _, err := holder.Init(w.holderData(0), holderName(0))
			must.Do(err)
		})
		w.withHolderStopped(1, func() {
			must.Do(os.RemoveAll(w.holderData(1, "probe")))
			must.Do(os.MkdirAll(w.holderData(1, "probe", "no file can take this place"), 0o700))
		})
		why := must.Get(w.operator.Status(w.Context())).Why
		if !strings.Contains(why, "holder-1 (it lacks the key") || !strings.Contains(why, "holder-2 (it cannot write") {
			w.Errorf("no upload can get a receipt, and the status says: %s", why)
		}
		must.Do(os.RemoveAll(w.holderData(1, "probe")))
		time.Sleep(10 * time.Second)
		if why := must.Get(w.operator.Status(w.Context())).Why; strings.Contains(why, "holder") {
			w.Errorf("three holders are well, and the status says: %s", why)
		}
	})
}

// Nodes could otherwise give the other banks a round 2 from which nothing can be learnt.
func TestWithHoldersAnUpdateFromAnOlderResultIsRefusedWhateverItsLag(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		bank := w.bank(3)
		base := must.Get(bank.Fetch(w.Context(), 1, wait)).Values
		w.play(2, 0, 1, 2)
		if _, err := bank.SubmitLate(w.Context(), 3, 1, 1, 1, base); !errors.Is(err, client.ErrStale) {
			w.Errorf("promise 13, that all the banks of a sum trained from one result: %v", err)
		} else if !strings.Contains(err.Error(), "no lag is allowed") {
			w.Errorf("the refusal does not say why the lag had no effect: %v", err)
		}
	})
}

// Every bank is shown the same model, from which only the victim can learn, so the next sum is that bank's step.
// Two nodes can forge such a result. Here one bank makes it the true one, which no check of the nodes would notice.
func TestKeyHoldersHideAStepWhateverModelAllBanksTrainFrom(t *testing.T) {
	if knownbug.Stands(t, "bug 47", "the reader finds the victim's step") {
		return
	}
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		const reader, banks, bias, weight = 1, 4, 0, 1
		for i := range banks {
			values := constant(w.bank(i), 1)
			if i == reader {
				values[bias] = -8
			}
			must.Get(w.bank(i).Submit(w.Context(), 1, 1, values))
		}
		// A weight moves only while its unit is active, as with a ReLU. The first bank has the largest inputs.
		inputs, steps := [banks]float32{2, 0, 0, 0}, [banks]float32{0.25, 0, 0.5, -0.125}
		for i := range banks {
			values := must.Get(w.bank(i).Fetch(w.Context(), 1, wait)).Values
			if values[bias]+inputs[i] > 0 {
				values[weight] += steps[i]
			}
			must.Get(w.bank(i).SubmitAfter(w.Context(), 2, 1, 1, values))
		}
		average := must.Get(w.bank(reader).Fetch(w.Context(), 2, wait)).Values
		if read := (average[weight] - 1) * banks; math.Abs(float64(read-steps[0])) < 1e-3 {
			w.Errorf("the reader finds the victim's step, %v", read)
		}
	})
}
