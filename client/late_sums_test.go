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
)

// One holder gives a false sum while another is away, so the round publishes with too few true ones.
func TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		block, _ := pem.Decode(must.Get(os.ReadFile(must.Get(filepath.Glob(w.holderData(0, "keys", "*.pem")))[0])))
		liar := must.Get(must.Get(sharing.NewKeys(block.Bytes)).Sit(must.Get(sharing.CharterOf(w.firstKey())), "", 1))
		falseSum := make(ckks.UploadKey, w.firstKey().Plan().Residue.Degree)
		w.intercept(func(e *exchange) {
			var a holders.Answer
			if e.URL.Path == "/v1/holder/answers" && json.Unmarshal(e.body, &a) == nil &&
				a.Sum != nil && a.Sum.Seat == liar.Index {
				if s := w.state(); s.Rounds[1].LacksKeySums() {
					a.Sum = must.Get(liar.SealSum(s.Entries(s.Rounds[1]), falseSum))
				} else {
					a.Sum = nil
				}
				e.body = must.Get(json.Marshal(a))
			}
			e.deliver()
		})
		w.stop(holderName(3))
		w.submit(1, 0, 1, 2)
		w.manifest(1)
		w.expectRefusal(noForgery, "too few true sums", w.fetch(0, 1), client.ErrVerificationFailed, "a holder is lying")
		time.Sleep(time.Minute)
		w.startHolder(holderName(3))
		time.Sleep(10 * time.Second)
		w.expect(1, 0, 1, 2)
	})
}
