package liar

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAStatusDoesNotPassOnALatestRoundThatWasSetBack(t *testing.T) {
	v := newVictim(t, nil)
	v.play(1)
	v.play(2)
	for output := ""; !strings.Contains(output, "latest_published") || strings.Contains(output, "latest_unconfirmed"); {
		if v.ctx.Err() != nil {
			t.Fatalf("with a sound ledger the status is %s", output)
		}
		output = v.run("status", v.OperatorKit())
	}
	f := v.forger()
	f.await("every node to have seen round 2", func(s *rules.State) bool { return s.Rounds[2].Phase == round.Retired })
	f.write(func(_ *rules.State, c *rules.Change) { c.Head.Latest = 1 })
	v.wantOutput("status", v.OperatorKit(), "latest_unconfirmed")
	v.wantOutput("status --retry-for 5s", v.BankKit(0), `"unavailable"`)
}
