package ledger

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
)

func TestAHeadWhoseLatestRoundHasNotOpenedIsRefused(t *testing.T) {
	for head, sound := range map[string]bool{
		`{"newest": 4, "latest": 4}`:                    true,
		`{"newest": 4, "latest": 18446744073709551615}`: false,
	} {
		s, _ := Apply(&rules.State{}, []Entry{{Key: headKey, Value: []byte(head), Revision: 1}})
		if (s.Unreadable == nil) != sound || (s.Newest == 4) != sound {
			t.Errorf("the head %s gave %v", head, s.Unreadable)
		}
	}
}
