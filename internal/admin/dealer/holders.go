package dealer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Holder is a key holder.
type Holder struct {
	Name string
	// Card is what 'sealedsum-holder init' printed. Without one the dealer draws the
	// holder's keys, which will do only for a test.
	Card    *holders.Card
	Request []byte // as in Bank
	// AdminListen is as in kit.HolderConfig.
	AdminListen string
}

// HolderDir returns a key holder's kit in a deal.
func HolderDir(out, name string) string { return filepath.Join(out, "holders", name) }

// HolderName names the holder at index i of a test federation: holder-1 for 0.
func HolderName(i int) string { return fmt.Sprintf("holder-%d", i+1) }

// withHolders returns the banks' key with the federation's holders in it. A ceremony's key may have them already.
func (s Spec) withHolders(key *ckks.Key, out string) (*ckks.Key, error) {
	if panel := key.Holders(); panel != nil {
		if !slices.EqualFunc(panel.Seats, s.Holders, func(seat holders.Seat, h Holder) bool { return seat.Name == h.Name }) {
			return nil, errors.New("the key has other holders than the federation: list the same ones, in the same order")
		}
		return key, nil
	}
	if len(s.Holders) == 0 {
		if s.Federation.NormLimit > 0 {
			return nil, errors.New("only key holders can enforce a norm limit: add some, or remove the limit")
		}
		return key, nil
	}
	cards := make([]holders.Card, len(s.Holders))
	for i, h := range s.Holders {
		var err error
		if h.Card == nil {
			cards[i], _, err = holder.Init(filepath.Join(HolderDir(out, h.Name), holder.DataDir), h.Name)
		} else {
			cards[i] = *h.Card
			if h.Card.Name != h.Name {
				err = fmt.Errorf("the card of holder %q is that of %q", h.Name, h.Card.Name)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return SeatHolders(key, cards, s.Federation.HolderThreshold)
}

// SeatHolders returns a key with holders. A threshold of 0 is 70% of them, rounded up.
func SeatHolders(key *ckks.Key, cards []holders.Card, threshold int) (*ckks.Key, error) {
	if len(cards) > round.MaxHolders {
		return nil, fmt.Errorf("a key may have at most %d holders, not %d", round.MaxHolders, len(cards))
	}
	panel, err := sharing.NewPanel(cards, cmp.Or(threshold, holders.DefaultThreshold(len(cards))))
	if err != nil {
		return nil, err
	}
	return key.WithHolders(panel)
}

// HolderKit writes a key holder's kit into dir. It has none of the banks' keys.
func (d *Dealer) HolderKit(dir string, h Holder) error {
	return d.issue(dir, identity.Subject{Role: identity.Holder, Name: h.Name}, h.Request, func(dir string) error {
		if h.AdminListen == "" {
			return nil
		}
		return os.WriteFile(filepath.Join(dir, kit.HolderFile), fmt.Appendf(nil, "admin_listen = %q\n", h.AdminListen),
			0o644)
	})
}
