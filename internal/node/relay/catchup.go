package relay

import (
	"context"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// catchUpBehind starts to catch up each holder that is back, if others keep shares for it.
func (p panel) catchUpBehind(o outcome) {
	for seat := range o.answers {
		for _, other := range o.answers {
			if slices.Contains(other.Behind, seat) {
				p.catchUp(seat)
				break
			}
		}
	}
}

// catchUp brings one holder, in the background, the shares that the others have kept for it.
func (p panel) catchUp(seat int) {
	if p.trouble(seat).isForGood {
		return
	}
	p.catchUps.DoChan(fmt.Sprint(p.scope, seat), func() (any, error) {
		// If time runs out, the next upload or the close starts it again where it stopped.
		ctx, cancel := context.WithTimeout(context.Background(), timing.Transfer)
		defer cancel()
		return nil, p.deliverSpares(ctx, seat)
	})
}

func (p panel) deliverSpares(ctx context.Context, seat int) error {
	var delivered []round.Hash
	for _, source := range p.present() {
		// Each source is told all that has been delivered, so a share moves only once.
		for told := 0; source != seat; {
			answer, err := p.ask(ctx, source, holders.Call{Spares: &holders.Spares{Seat: seat, Delivered: delivered[told:]}})
			if err != nil || answer.Missed == nil || len(answer.Missed.Shares) == 0 {
				break
			}
			if _, err := p.ask(ctx, seat, holders.Call{Keep: answer.Missed}); isBanksFault(err) {
				p.blame(ctx, seat, answer.Missed)
				return err
			} else if err != nil {
				return err
			}
			told = len(delivered)
			for _, share := range answer.Missed.Shares {
				delivered = append(delivered, share.Header.ID())
			}
		}
	}
	return nil
}

// isBanksFault reports whether a holder will never take a share: it is bad, or its bank has used up its attempts there.
func isBanksFault(err error) bool { return refusal.Is(err, refusal.RejectedUpdate, refusal.Forbidden) }

// blame finds the bank that gave a bad share to a holder while it was away. Its receipt
// stands, and the round does without that holder.
func (p panel) blame(ctx context.Context, seat int, missed *holders.Keep) {
	for _, share := range missed.Shares {
		_, err := p.ask(ctx, seat, holders.Call{Keep: &holders.Keep{Charter: missed.Charter, Shares: []holders.Share{share}}})
		if isBanksFault(err) {
			why := fmt.Sprintf("%s gave %s a bad share while it was away", share.Header.Bank, p.Seats[seat].Name)
			p.noteTrouble(seat, trouble{why: why, isForGood: true})
			p.noteRejection(api.Rejection{Round: p.scope.Round, Bank: share.Header.Bank, Reason: why})
		}
	}
}
