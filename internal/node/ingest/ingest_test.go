package ingest

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyASoundPieceOfTheCallersOwnIsStored(t *testing.T) {
	rehash := func(u *upload) { u.Hash = round.HashOf(u.Data) }
	for what, c := range map[string]struct {
		change func(*upload)
		want   refusal.Code
	}{
		"another hash":        {func(u *upload) { u.Hash[0]++ }, refusal.BadUpdate},
		"a byte short":        {func(u *upload) { u.Data = u.Data[:len(u.Data)-1]; rehash(u) }, refusal.BadUpdate},
		"another fingerprint": {func(u *upload) { u.Data[round.HeaderBytes] ^= 1; rehash(u) }, refusal.BadUpdate},
		"no header":           {func(u *upload) { u.Data = u.Data[:9]; rehash(u) }, refusal.BadUpdate},
		"another bank's":      {func(u *upload) { u.Bank = bankName(1) }, refusal.Forbidden},
	} {
		withCluster(t, func(x *cluster) {
			u := x.upload(0)
			c.change(u)
			_, err := u.sendTo(x.a)
			x.expectRefusal(what, err, c.want)
			if x.a.stored.Load()+x.b.offered.Load() != 0 || u.releases.Load() != 1 {
				x.Errorf("%s: it was stored or copied, or its buffer was released %d times", what, u.releases.Load())
			}
		})
	}
}

func TestAReplicaChecksACopyForItself(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		u.Data[round.HeaderBytes] ^= 1
		_, err := x.b.KeepCopy(x.Context(), Run{Round: 1, Pieces: []Piece{u.Piece}})
		x.expectRefusal("a damaged copy", err, refusal.BadUpdate)
	})
}

func TestAReceiptIsGivenOnlyOnceItIsInTheLedgerAndWitnessed(t *testing.T) {
	for _, write := range outcomes {
		for _, note := range outcomes {
			t.Run(fmt.Sprintf("ledger=%s,witness=%s", write, note), func(t *testing.T) {
				withCluster(t, func(x *cluster) {
					u := x.upload(0)
					acks := must.Get(u.sendTo(x.a))
					x.a.line.writes, x.a.witness.notes = write, note
					entry, err := u.commitAt(x.a, acks)
					if duplicate, ok := errors.AsType[*DuplicateError](err); ok {
						entry, err = duplicate.Entry, nil
					}
					filed, _ := x.state().ReceiptOf(1, u.Bank)
					if (filed != nil) != (write != fails) || (err == nil) != (write != fails && note == succeeds) {
						x.Fatalf("the ledger has %v, and the bank was told %v", filed, err)
					}
					if _, seen := x.a.witness.seen.Load(u.Bank); err == nil && (!seen || entry != filed.Entry) {
						x.Errorf("the bank got %v, and witnessed is %v", entry, seen)
					}

					// Whatever happened, another node then has one receipt for the bank.
					entry, err = u.commitAt(x.b, acks)
					if duplicate, ok := errors.AsType[*DuplicateError](err); ok && filed != nil {
						entry, err = duplicate.Entry, nil
					}
					if all := x.state().ReceiptsInView(1); err != nil || len(all) != 1 || all[0].Entry != entry {
						x.Errorf("the second commit gave %v, and the ledger has %d receipts", err, len(all))
					}
				})
			})
		}
	}
}

func TestOneAckGetsNoReceipt(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		acks := must.Get(u.sendTo(x.a))
		acks[1] = acks[0]
		_, err := u.commitAt(x.a, acks)
		x.expectRefusal("one node's ack twice", err, refusal.MissingAcks)
	})
}

func TestAfterTheCloseOnlyABankWithoutAReceiptIsToldThatItIsLate(t *testing.T) {
	withCluster(t, func(x *cluster) {
		in, late := x.upload(0), x.upload(1)
		begin := api.Begin{Key: in.Key, Weight: 1}
		if info := must.Get(x.a.Begin(x.Context(), 1, in.Bank, begin)); !info.PieceReplicas[0].Has(x.a.self) {
			x.Errorf("the placement is %v", info.PieceReplicas)
		}
		entry, acks := must.Get(in.commitAt(x.a, must.Get(in.sendTo(x.a)))), must.Get(late.sendTo(x.a))
		x.step()
		_, err := x.b.Begin(x.Context(), 1, in.Bank, begin)
		if duplicate, ok := errors.AsType[*DuplicateError](err); !ok || duplicate.Entry != entry {
			x.Errorf("the bank with a receipt was told %v", err)
		}
		_, err = x.b.Begin(x.Context(), 1, late.Bank, begin)
		x.expectRefusal("begin", err, refusal.RoundClosed)
		_, err = late.sendTo(x.a)
		x.expectRefusal("a piece", err, refusal.RoundClosed)
		x.expectRefusal("a claim", x.a.ExpectClaim(x.Context(), 1, late.Bank), refusal.RoundClosed)
		_, err = late.commitAt(x.a, acks)
		x.expectRefusal("commit", err, refusal.RoundClosed)
	})
}

func TestANodeThatSawTheCloseTakesNothingWhateverTheLedgerSays(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		acks := must.Get(u.sendTo(x.a))
		x.a.witness.sawClosed = true
		_, err := x.upload(1).sendTo(x.a)
		x.expectRefusal("a piece", err, refusal.Unavailable)
		_, err = u.commitAt(x.a, acks)
		x.expectRefusal("commit", err, refusal.Unavailable)
		if n := len(x.state().ReceiptsInView(1)); n != 0 {
			x.Errorf("the ledger has %d receipts", n)
		}
	})
}

func TestAPieceIsAckedAgainFromAnyReplicasDiskButOnlyToItsBank(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		_, err := x.a.AckAgain(x.Context(), u.Bank, 1, 0, u.Hash, nil, u.release)
		x.expectRefusal("a piece that was never sent", err, refusal.NotHeld)
		must.Get(u.sendTo(x.a))
		_, err = x.a.AckAgain(x.Context(), bankName(1), 1, 0, u.Hash, nil, u.release)
		x.expectRefusal("another bank's piece", err, refusal.NotHeld)
		u.expectAcks(must.Get(x.c.AckAgain(x.Context(), u.Bank, 1, 0, u.Hash, nil, u.release)), x.c, x.a)
		if synctest.Wait(); u.releases.Load() != 4 {
			x.Errorf("four calls released their buffers %d times", u.releases.Load())
		}
	})
}

func TestAnUploadThatWasCutShortNeedsRoomOnlyForTheRest(t *testing.T) {
	withCluster(t, func(x *cluster) {
		begun, other := x.upload(0), x.upload(1)
		must.Get(begun.sendTo(x.a))
		x.a.disk.SetFree(blobs.RoomForSums(x.state().Rounds[1], x.a.self))
		begin := api.Begin{Key: begun.Key, Weight: 1}
		if _, err := x.a.Begin(x.Context(), 1, begun.Bank, begin); err != nil {
			x.Error(err)
		}
		if _, err := x.a.Begin(x.Context(), 1, other.Bank, begin); err == nil {
			x.Error("a new upload was let onto a full disk")
		}
	})
}

func TestAPieceIsFoundAtANodeThatHasBeenReplaced(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u := x.upload(0)
		must.Get(u.sendTo(x.a))
		must.Get(x.ledger.Update(x.Context(), func(s *rules.State) (*rules.Change, error) {
			r, head := *s.Rounds[1], s.Head
			r.Groups, r.Former = [][]round.ReplicaSet{{{x.c.self, "d", "e"}}}, []round.NodeName{x.a.self, x.b.self}
			return &rules.Change{Head: &head, Rounds: []*round.Round{&r}}, nil
		}))
		must.Get(x.c.View.Fresh(x.Context()))
		if _, err := x.c.findPiece(x.Context(), u.Bank, blobs.Shard{Round: 1}, u.Hash, nil); err != nil {
			x.Errorf("the bank would have to send it again: %v", err)
		}
	})
}
