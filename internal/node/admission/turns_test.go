package admission

import (
	"testing"
	"time"
)

func TestOneVerySlowTurnLeavesFewTurns(t *testing.T) {
	s := turnSupply{supply: supply{size: mostTurns}}
	if s.adjust(time.Now(), 8*time.Second, time.Second); s.size > mostTurns/8 {
		t.Errorf("after a turn that took eight times too long, there are %d", s.size)
	}
}
