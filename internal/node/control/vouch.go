package control

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// vouching is what this node has signed for the round that closed last. Only the
// loop that reports uses it, apart from refused.
type vouching struct {
	round     round.Number
	statement round.Hash
	voucher   round.Voucher
	serial    string // of the certificate that signed it
	// refused says why the node will not vouch for the closed round.
	refused atomic.Pointer[refusedRound]
}

type refusedRound struct {
	round round.Number
	why   error
}

// vouch signs a report of a closed round, unless the node finds fault with the round.
func (c *Controller) vouch(state *round.State, r *round.Round, report *round.Report) {
	v := &c.vouching
	if r.Phase != round.Closed || len(report.Results) == 0 {
		return
	}
	if v.round != r.Number || !maps.Equal(v.voucher.Results, report.Results) || v.serial != c.Signer.Self().Serial {
		if err := c.sign(state, r, report.Results); err != nil {
			if before := v.refused.Swap(&refusedRound{r.Number, err}); before == nil || before.round != r.Number {
				c.Log.Error("refusing to vouch for a round", "round", r.Number, "error", err)
			}
			return
		}
		v.refused.Store(nil)
	}
	report.Signature = v.voucher.Signature
}

// sign never vouches for two statements about one round, or goes back to an earlier
// round. The difference between two sums of one round would be some banks' updates.
func (c *Controller) sign(state *round.State, r *round.Round, results map[int]round.Result) error {
	v := &c.vouching
	statement, err := state.CheckedStatement(r)
	if err != nil {
		return err
	}
	if r.Number < v.round || r.Number == v.round && statement != v.statement {
		return errors.New("the ledger has changed the round since it closed")
	}
	serial := c.Signer.Self().Serial
	voucher, err := round.Vouch(c.Signer, statement, results)
	if err == nil {
		v.round, v.statement, v.voucher, v.serial = r.Number, statement, voucher, serial
	}
	return err
}

// Objection returns why this node will not vouch for the current round, or nil.
func (c *Controller) Objection(state *round.State) error {
	r := state.Current()
	if r == nil {
		return nil
	}
	err := state.CheckRound(r)
	if refused := c.vouching.refused.Load(); refused != nil && refused.round == r.Number {
		err = refused.why
	}
	if err != nil {
		return fmt.Errorf("%s will not vouch for round %d: %w", c.self, r.Number, err)
	}
	return nil
}
