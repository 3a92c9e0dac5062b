package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyAnOperatorsOrderFromBeforeARestoreTakesANodesVoucherAway(t *testing.T) {
	f := play(t, "revoke mallory operator\nnext -> 1 open")
	show := func(by *identity.Credentials, what policy.Instruction) string {
		signed := must.Get(f.Tip().Sign(by, time.Now(), what))
		if c := f.NoteLostRevocation(round.LostOrder(*signed)); c != nil {
			f.Head = *c.Head
		}
		return fmt.Sprint(f.BroughtBack(), len(f.LostRevocations))
	}
	olga, removal := f.kits.Operator("olga"), policy.Instruction{Remove: "a"}
	if got := show(olga, removal); got != "[] 0" {
		t.Errorf("with no restore: %s", got)
	}
	f.RestoredAt = 2
	for i, step := range [][2]string{
		{show(f.kits.Bank("x"), removal), "[] 0"},
		{show(f.kits.Node("b"), removal), "[] 0"},
		{show(f.kits.Operator("mallory"), removal), "[] 0"},
		{show(olga, policy.Instruction{Remove: "unlisted"}), "[] 0"},
		{show(olga, policy.Instruction{Drain: "a"}), "[] 0"},
		{show(olga, policy.Instruction{Revoke: &round.Revocation{Role: string(identity.Operator), Name: "a"}}), "[] 0"},
		{show(olga, removal), "[a] 1"},
		{show(olga, removal), "[a] 1"},
		{show(olga, policy.Instruction{Revoke: new(round.RevocationOfNode("b"))}), "[a b] 2"},
	} {
		if step[0] != step[1] {
			t.Errorf("step %d gave %s, want %s", i, step[0], step[1])
		}
	}
	f.LostRevocations[0].Text += " "
	if got := fmt.Sprint(f.BroughtBack()); got != "[b]" {
		t.Errorf("with a forged order in the head: %s", got)
	}
}
