package ingest

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (u *upload) sendAloneTo(n *node) []record.Ack {
	return must.Get(n.Accept(u.x.Context(), u.Bank, Run{Round: 1, Pieces: []Piece{u.Piece}, IsAlone: true}, u.release))
}

func TestABankThatSendsItsOwnCopiesNeedsTheSameBytesOnTwoDisks(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u, other := x.upload(0), x.upload(0)
		other.Nonce[0]++
		copy(other.Data, other.Header.Bytes())
		other.Hash = round.HashOf(other.Data)

		first := u.sendAloneTo(x.a)
		if u.expectAcks(first, x.a); x.b.offered.Load()+x.c.offered.Load() > 0 || u.releases.Load() != 1 {
			x.Error("the piece was copied, or its memory was kept")
		}
		for name, acks := range map[string][]record.Ack{
			"one replica":       first,
			"one replica twice": append(u.sendAloneTo(x.a), first...),
			"different bytes":   append(other.sendAloneTo(x.b), first...),
		} {
			_, err := u.commitAt(x.a, acks)
			x.expectRefusal(name, err, refusal.MissingAcks)
		}
		both := append(u.sendAloneTo(x.b), first...)
		u.expectAcks(both, x.a, x.b)
		must.Get(u.commitAt(x.a, both))
		if !x.state().ReceiptsInView(1)[0].NeedsMark {
			x.Error("two acks saved the entry")
		}
	})
}

func TestABankIsGivenNoTimeToSendTwiceThatTheRoundLacks(t *testing.T) {
	withCluster(t, func(x *cluster) {
		deadline := x.state().Rounds[1].Deadline
		within := min(deadline/4, longestTwice).Milliseconds()
		for _, c := range []struct {
			pushBytes int64
			age       time.Duration
			want      api.Twice
		}{
			{-1, deadline - time.Second, api.Twice{WithinMs: within, LeftMs: 1000}},
			{-1, 2 * deadline, api.Twice{}},
			{1 << 40, 0, api.Twice{}}, // The node would push a third copy.
		} {
			x.a.PushBytes, x.a.RoundAge = c.pushBytes, func(*rules.State) time.Duration { return c.age }
			if got := x.a.AskForTwice(1, bankName(0)); got != c.want {
				x.Errorf("%+v: %+v", c, got)
			}
		}
	})
}
