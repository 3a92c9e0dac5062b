package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// The manual excepts only waits of under a second.
func TestAnOutageOfTwoSecondsOverTheDeadlineIsOwedToTheBanks(t *testing.T) {
	if knownbug.Stands(t, "bug 641", "has seen no delay") {
		return
	}
	const deadline, outage = 10 * time.Second, 2300 * time.Millisecond
	c, began := new(Controller), time.Now()
	c.timer.last = reading{Round: 1, At: began.Add(outage), Age: deadline - 2*time.Second + outage}
	c.noteGap(reading{Round: 1, At: began, Age: deadline - 2*time.Second})
	if a := c.debts.account(1, deadline, c.timer.last.Age, nil); !a.SawDelay {
		t.Fatal("the node has seen no delay, so the round closes on a bank that called during the outage")
	}
}
