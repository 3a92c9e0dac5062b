package history

import (
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/bank/spool"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxSketches is as many uploads as a holder takes from a bank in a round.
const maxSketches = 8

// NoteSigned must succeed before an encryption's claim or shares leave the bank. The encryptions of the same values
// take numbered notes, each of which is written once, so calls that overlap cannot both take the last.
//
// It refuses one more encryption of values that the screen may have sketched that often. The holders' own
// limit is not enough: nodes can tell each attempt another history, and take its shares to another holder.
func (d Dir) NoteSigned(l spool.Label, hasScreen bool) error {
	for count := 0; count < maxSketches || !hasScreen; count++ {
		owner, err := notes.WriteOnce(d.recordPath(signedDir, fmt.Sprintf("%d-%s-%d", l.Round, l.Values, count)), &l.Nonce)
		if errors.Is(err, notes.ErrDamaged) {
			continue // It still counts.
		}
		if err != nil || *owner == l.Nonce {
			return err
		}
	}
	return refusal.New(refusal.Forbidden, "these values have been encrypted %d times for round %d, and more sketches "+
		"could give them away; sit this round out, and tell the other banks", maxSketches, l.Round)
}

// HasSigned reports whether a note shows that an encryption had the values of a label.
func (d Dir) HasSigned(l spool.Label, nonce round.Nonce) bool {
	for count := 0; ; count++ {
		owner, err := notes.Read[round.Nonce](d.recordPath(signedDir, fmt.Sprintf("%d-%s-%d", l.Round, l.Values, count)))
		if owner == nil && !errors.Is(err, notes.ErrDamaged) {
			return false
		}
		if owner != nil && *owner == nonce {
			return true
		}
	}
}

// MayHaveSigned is false only if the bank has neither a note nor a receipt of an encryption.
// No round needs that one. It may never have left the bank, and its key may have leaked since.
func (d Dir) MayHaveSigned(l spool.Label) bool {
	if receipt, _ := d.Receipt(l.Round); receipt != nil && receipt.Nonce == l.Nonce {
		return true
	}
	signed, err := d.files(signedDir, ".json")
	for name, n := range signed {
		if n != l.Round {
			continue
		}
		if owner, err := notes.Read[round.Nonce](d.path(signedDir, name)); err != nil || owner != nil && *owner == l.Nonce {
			return true
		}
	}
	return err != nil
}
