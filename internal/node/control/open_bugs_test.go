package control

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/round"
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

// A commit waits for the key holders at just one node, and the others take a stalled holder for fit for 10 s more.
func TestABankThatStalledHoldersKeepWaitingIsOwedThatTime(t *testing.T) {
	if knownbug.Stands(t, "bug 646", "the round has closed on a bank") {
		return
	}
	withAccounts(t, "stalled key holders", func(x *timed, bank round.Bank) {
		x.passUntil(deadline - 7*second)
		x.queue(bank, 1)
		if x.passUntil(deadline + 3*second); x.State().Rounds[1].Phase != round.Open {
			x.Fatal("the round has closed on a bank that asked in time")
		}
	})
}

func TestABankThatOnlyAFailedReplicaHasHeardIsOwedTheFailover(t *testing.T) {
	if knownbug.Stands(t, "bug 683", "the round has closed on a bank") {
		return
	}
	withAccounts(t, "a replica that fails", func(x *timed, bank round.Bank) {
		x.passUntil(deadline - second)
		replica := x.State().Rounds[1].ResultReplicas[0][0]
		x.nodes[replica].Hear(1, bank)
		killed(x, replica)
		x.markDown(replica, true)
		if x.passUntil(deadline + 2*second); x.State().Rounds[1].Phase != round.Open {
			x.Fatal("the round has closed on a bank that asked in time")
		}
	})
}
