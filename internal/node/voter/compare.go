package voter

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// report is what a node tells its peers about its part in the ledger.
type report struct {
	Name     string
	Boot     string
	Roster   roster
	Seat     uint64 // its member's ID, once that member has caught up
	Leader   string // whom its running member follows, perhaps itself
	Override bool   // an operator has told it to go on without missing voters

	// Its disk has lately taken from SyncTime to SlowestSync to sync.
	SyncTime, SlowestSync time.Duration

	// Log is absent unless asked for, and from a voter that has a leader: that
	// leader may still be counting what the asker acknowledged before it restarted.
	Log *summary

	from Peer
}

// comparison is the outcome of comparing logs.
type comparison struct {
	newest   report // holds the newest log; the node itself on a tie
	term     uint64 // the highest that anyone has seen
	obstacle string // why that log cannot be trusted yet, or empty
}

// compare decides what a restarted node may conclude from its own report and
// those that it has collected since it started.
//
// A committed entry is on a majority of voters. If it survives on even one, it
// is in the newest of all their logs, by Raft's own ordering. So every voter
// must be heard. The newest log itself says who the voters are, and any node
// that remembers a later commit than that log holds can veto it.
func compare(own report, others []report) comparison {
	c := comparison{newest: own}
	witness := own
	var silent, led, odd []string
	heard := map[string]report{}
	for _, r := range append([]report{own}, others...) {
		heard[r.Name] = r
		if r.Roster.At.after(witness.Roster.At) {
			witness = r
		}
		if r.Leader == r.Name {
			led = append(led, r.Name)
		}
		if r.Log == nil {
			continue
		}
		c.term = max(c.term, r.Log.Term)
		if r.Log.Last.after(c.newest.Log.Last) {
			c.newest = r
		}
	}
	log := c.newest.Log
	outdated := witness.Roster.At.after(log.Last)
	voters := log.Seats.voters()
	if outdated {
		voters = witness.Roster.Seats.voters()
	}
	for _, s := range voters {
		switch r, ok := heard[s.Name]; {
		case !ok:
			silent = append(silent, s.Name)
		case r.Log == nil:
			led = append(led, s.Name)
		case r.Log.Last == genesis && log.Last == genesis && !slices.Equal(r.Log.Seats, log.Seats):
			odd = append(odd, s.Name)
		}
	}
	switch {
	case len(led) > 0:
		c.obstacle = "waiting for the running voters to commit without it, or to give up their leader"
	case len(silent) > 0:
		c.obstacle = fmt.Sprintf("the ledger has no quorum, so all voters must compare logs, and there is no answer from %s: "+
			"start what is missing or, if it is lost for good, override", strings.Join(silent, ", "))
	case outdated:
		c.obstacle = fmt.Sprintf("%s saw entry %d committed, but no voter's log goes beyond %d: "+
			"bring back a newer disk or, accepting the loss, override", witness.Name, witness.Roster.At.Index, log.Last.Index)
	case len(odd) > 0:
		c.obstacle = fmt.Sprintf("%s was initialized with other founders: empty its ledger folder", strings.Join(odd, ", "))
	case len(voters) == 0:
		c.obstacle = noLedger
	}
	return c
}

const noLedger = "no node that answers has a ledger: start the voters or, for a new cluster, initialize its founders"

// sameRuns reports whether everyone in before is in after, and has not
// restarted. Then there was an instant when all of them held those disks, and
// no entry can have slipped from one to another between two answers.
func sameRuns(before, after []report) bool {
	return !slices.ContainsFunc(before, func(b report) bool {
		return !slices.ContainsFunc(after, func(a report) bool { return a.Boot == b.Boot })
	})
}
