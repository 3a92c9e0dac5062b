package client_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// unencrypted is an upload that nodes take, and that makes its round's sum undecryptable.
type unencrypted struct{ *residue.Params }

func (u unencrypted) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	return make([]byte, span.Count*int(u.WholeUpdateBytes())/u.Params.Ciphertexts()), residue.Fingerprint{}, nil
}

func TestARoundThatDoesNotDecryptLeavesTheBaseAsItWas(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		w.sendAll(2, 0, 1, 2)
		k, key := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(3)))), w.firstKey()
		must.Get(remote.New(k, w.networkOf(k)).Send(w.Context(), remote.Upload{
			Round: 2, Key: key.ID(), Nonce: round.Nonce{1}, Weight: 5, Source: unencrypted{key.Params()},
		}))
		w.manifest(2)
		for _, bank := range []int{0, 0, 1} {
			w.expectRefusal("promise 6", "such a sum", w.fetch(bank, 2), client.ErrVerificationFailed, "does not decrypt")
		}
		w.after = 2
		w.round(3, 0, 1, 2)
		w.joins(3)
	})
}

// A move from the round before would have that round's step in it a second time.
func TestNoNodeCanHaveAMoveMeasuredFromAnOlderBase(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		time.Sleep(time.Second)
		w.intercept(func(e *exchange) {
			e.deliver()
			var info api.RoundInfo
			switch {
			case e.from.Role != identity.Bank:
			case strings.HasSuffix(e.URL.Path, "/1/manifest"):
				e.refuse(refusal.New(refusal.Abandoned, "round 1 was lost"))
			case strings.HasSuffix(e.URL.Path, "/2/begin") && json.Unmarshal(e.answer, &info) == nil:
				info.Previous = 0
				e.reply(must.Get(json.Marshal(info)))
			}
		})
		w.expectRefusal(noForgery, "that lie", w.send(2, 3, slices.Clone(w.base)), client.ErrStale, "round 1")
	})
}

func TestNodesTakeNoBaseOfAModelOfWholeWeights(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		if err := w.giveFirstBase(model.Zeros{}); !refusal.Is(err, refusal.BadRequest) {
			w.Errorf("the nodes took a base that no bank would use: %v", err)
		}
	})
}

func TestNodesTakeNoInitialWeightsThatAreNotSealed(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		plain := model.Memory(w.base)
		pin := must.Get(snapshots.PinFirst(w.operator.Credentials(), &snapshots.Index{
			Header: snapshots.Header{Parameters: int64(len(w.base)), Bytes: int64(len(plain))},
			Hashes: []round.Hash{round.HashOf(plain)},
		}))
		err := w.operator.GiveBase(w.Context(), "node-0", pin, func(int) ([]byte, error) { return plain, nil })
		if !refusal.Is(err, refusal.BadRequest) {
			w.Errorf("offering a node weights that it can read gave %v", err)
		}
	})
}

func TestTheSnapshotMovesOffAKeeperThatIsDownAndBack(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Nodes = specOf(5, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		copies := func() (count int) {
			time.Sleep(time.Minute)
			for i := range spec.Nodes {
				count += min(len(w.files(nodeName(i), "base")), 1)
			}
			return count
		}
		w.round(1, 0, 1, 2)
		keeper := string(must.Get(w.operator.BaseKeepers(w.Context()))[0])
		w.stop(keeper)
		if got := copies(); got != 4 {
			w.Errorf("with a keeper down, %d disks have the snapshot", got)
		}
		w.joins(3)
		w.start(keeper)
		if got := copies(); got != 3 {
			w.Errorf("with that keeper back, %d disks have the snapshot", got)
		}
	})
}

func TestABankWaitsForInitialWeightsThatNodesCannotGiveYet(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		until := time.Now().Add(10 * time.Second)
		w.answerWith("/base", func(e *exchange) {
			if time.Now().Before(until) {
				e.refuse(refusal.New(refusal.Unavailable, "the model is starting on this node"))
			}
		})
		w.round(1, 0, 1, 2)
	})
}

func TestAnOperatorWaitsForNodesThatKnowNoKeepersYet(t *testing.T) {
	inMemory(t, specOfDifferences(3, 0), func(w *world) {
		until := time.Now().Add(2 * time.Second)
		w.answerWith("/base", func(e *exchange) {
			if time.Now().Before(until) {
				e.reply(must.Get(json.Marshal(api.HeldBase{})))
			}
		})
		must.Do(w.giveFirstBase(initialWeights()))
		(&training{world: w, base: initialWeights()}).round(1, 0, 1, 2)
	})
}
