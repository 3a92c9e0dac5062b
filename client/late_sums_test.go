package client_test

import (
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// publishWithAFalseSum publishes round 1 while the first of four holders lies, and the last is away.
func (w *world) publishWithAFalseSum() { w.sendWithAFalseSum(func() { w.submit(1, 0, 1, 2) }) }

func (w *world) sendWithAFalseSum(send func()) {
	block, _ := pem.Decode(must.Get(os.ReadFile(must.Get(filepath.Glob(w.holderData(0, "keys", "*.pem")))[0])))
	liar := must.Get(must.Get(sharing.NewKeys(block.Bytes)).Sit(must.Get(sharing.CharterOf(w.firstKey())), "", 1))
	falseSum := make(ckks.UploadKey, w.firstKey().Plan().Residue.Degree)
	w.intercept(func(e *exchange) {
		var a holders.Answer
		if e.URL.Path == "/v1/holder/answers" && json.Unmarshal(e.body, &a) == nil &&
			a.Sum != nil && a.Sum.Seat == liar.Index {
			if s := w.state(); s.Rounds[1].LacksKeySums() {
				a.Sum = must.Get(liar.SealSum(s.Entries(s.Rounds[1]), falseSum))
			} else if next := s.Rounds[2]; next == nil || !next.LacksKeySums() {
				a.Sum = nil
			}
			e.body = must.Get(json.Marshal(a))
		}
		e.deliver()
	})
	w.stop(holderName(3))
	send()
	w.manifest(1)
	w.expectRefusal(noForgery, "too few true sums", w.fetch(0, 1), client.ErrVerificationFailed, "a holder is lying")
}

// One holder gives a false sum while another is away, so the round publishes with too few true ones.
func TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.publishWithAFalseSum()
		time.Sleep(time.Minute)
		w.startHolder(holderName(3))
		time.Sleep(10 * time.Second)
		w.expect(1, 0, 1, 2)
	})
}

func TestARoundWithAFalseSumCanBeFetchedThoughALaterOneHasPublished(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.publishWithAFalseSum()
		w.intercept(func(e *exchange) { // The liar now only keeps quiet about round 1.
			var a holders.Answer
			if e.URL.Path == "/v1/holder/answers" && json.Unmarshal(e.body, &a) == nil && a.Sum != nil &&
				a.Sum.Seat == 0 && w.state().Latest == 2 {
				a.Sum = nil
				e.body = must.Get(json.Marshal(a))
			}
			e.deliver()
		})
		w.submit(2, 0, 1, 2)
		w.manifest(2)
		time.Sleep(time.Minute)
		w.startHolder(holderName(3))
		time.Sleep(time.Minute)
		if err := w.fetch(0, 1); err != nil {
			w.Fatal("LOST: round 1 has published, and cannot be fetched:", err)
		}
	})
}

func TestARoundWithAFalseSumCanBeMendedForAsLongAsItIsRetained(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it plays more rounds than are retained by default")
	}
	spec := specOf(3, 3, 4)
	spec.Federation.RetainRounds = 20
	inMemory(t, spec, func(w *world) {
		w.publishWithAFalseSum()
		const last = 1 + policy.DefaultRetainRounds
		w.intercept(func(e *exchange) { // The liar now only keeps quiet about round 1.
			var a holders.Answer
			if e.URL.Path == "/v1/holder/answers" && json.Unmarshal(e.body, &a) == nil && a.Sum != nil &&
				a.Sum.Seat == 0 && w.state().Latest == last {
				a.Sum = nil
				e.body = must.Get(json.Marshal(a))
			}
			e.deliver()
		})
		for n := round.Number(2); n <= last; n++ {
			w.submit(uint64(n), 0, 1, 2)
			w.manifest(n)
		}
		w.startHolder(holderName(3))
		time.Sleep(10 * time.Second)
		if err := w.fetch(0, 1); err != nil {
			w.Fatal("LOST: round 1 is retained, and cannot be fetched:", err)
		}
	})
}

func TestAModelOfDifferencesOutlivesAFalseSumThatNoHolderMends(t *testing.T) {
	inTraining(t, specOfDifferences(4, 4), func(w *training) {
		w.sendWithAFalseSum(func() { w.sendAll(1, 0, 1, 2) })
		w.after = 1
		for bank := range 3 {
			must.Do(w.giveBaseTo(bank, w.base))
		}
		w.expectAll(2, w.sendAll(2, 0, 1, 2), 0, 1, 2, 3)
	})
}

func TestARoundThatALateSumHasMendedNeedsThatHolderNoMore(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.publishWithAFalseSum()
		w.startHolder(holderName(3))
		time.Sleep(time.Minute)
		if err := w.fetch(1, 1); err != nil {
			w.Fatal("the late sum has mended nothing:", err)
		}
		w.stop(holderName(3))
		w.expect(1, 0, 1, 2)
	})
}

func TestALateSumIsInWhatABackupCopiesOfTheLedger(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.publishWithAFalseSum()
		w.startHolder(holderName(3))
		time.Sleep(time.Minute)
		w.expect(1, 0, 1, 2)
		ledger := must.Get(w.operator.Conn(round.NodeName(nodeName(0))).Snapshot(w.Context()))
		if late := ledger.Rounds[0].LateSums; len(late) != 1 || late[0].Seat != 3 {
			w.Errorf("it has %d late sums, and should have that of the fourth holder", len(late))
		}
	})
}
