package daemon

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Bug 157. The node's disk is from between a restore at round 100 and its first start.
func TestAFounderWithAnOldGenesisJoinsAClusterThatHasMovedOn(t *testing.T) {
	g := policy.Genesis{Past: &policy.Past{Head: round.Head{RestoredAt: 100, Latest: 7}}}
	for _, c := range []struct {
		what                          string
		restoredAt, resumedAt, latest round.Number
		joins                         bool
	}{
		{"the same restore", 100, 0, 7, true},
		{"overridden since", 200, 100, 101, true},
		{"overridden since, and resumed", 200, 200, 201, true},
		{"restored again from an older backup, and resumed", 200, 200, 3, true},
		{"another founder's higher first round", 200, 0, 7, false},
		{"another founder's lower first round", 50, 50, 51, false},
		{"another founder's older backup", 100, 0, 3, false},
		{"no backup", 0, 0, 0, false},
	} {
		s := &rules.State{Head: round.Head{RestoredAt: c.restoredAt, Latest: c.latest}}
		s.ResumedAt = c.resumedAt
		if err := checkFounded(g, s); (err == nil) != c.joins {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
