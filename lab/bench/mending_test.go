package bench

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// The third replica is dead for the round, and the other two lose their stores as the download begins (bug 226).
func TestBanksBringBackAResultThatOnlyTwoLostDisksHad(t *testing.T) {
	t.Parallel()
	w := parse(t, 1, 3, 3, 600, "[[fault]]\nat = 'download:0%'\naction = 'wipe'\ncount = 2\nfor_s = 1")
	cluster := clustertest.Up(t, devcluster.Spec{
		Federation: FederationOf(w), Caps: w.BankWeights(), LeastWeights: w.LeastWeights(), Nodes: 3,
	})
	named, isPublished := 0, false
	operator := writerFunc(func(line string) {
		fmt.Fprint(t.Output(), line)
		var err error
		switch {
		case strings.Contains(line, "round 1: encrypted"): // the round opens only after this
			err = cluster.Kill("node-3")
		case strings.Contains(line, "round 1: published"):
			isPublished = true
		case strings.Contains(line, "fault due"):
			if named++; named > 1 {
				return
			}
			err = errors.Join(cluster.Kill(),
				fault.WipeStore(must.Get(cluster.Node("node-1"))), fault.WipeStore(must.Get(cluster.Node("node-2"))),
				cluster.Launch("node-1"), cluster.Launch("node-2"), cluster.Launch("node-3"))
		}
		if err != nil {
			t.Error(err)
		}
	})
	records, err := Run(clustertest.Context(t), w, Options{Kits: cluster.Dir, Log: operator})
	if isPublished && named < 2 {
		t.Skip("the run aims only at fit nodes, and on this machine two were not so")
	}
	if err != nil {
		t.Fatal(err)
	}
	if report := pass(t, w, records); report.Applied["progress"] != 1 {
		t.Errorf("the round was not read and audited: %q", report.Notes)
	}
}

func TestBanksHelpAfterAPublicationOnlyWhereNothingIsPromisedWithoutThem(t *testing.T) {
	const closed, none, all = 30 * time.Second, false, true
	began := time.Now()
	strike := func(action workload.Action, disks int, at time.Duration) fault.Strike {
		return fault.Strike{
			Round: 1, Fired: true, Action: action, Nodes: make([]string, disks),
			At: began.Add(at), Done: began.Add(at + time.Second),
		}
	}
	late, lastRound := strike(workload.Wipe, 2, closed), strike(workload.Wipe, 2, closed)
	lastRound.Round--
	for name, c := range map[string]struct {
		strikes []fault.Strike
		unfit   time.Duration
		want    bool
	}{
		"a healthy cluster":        {[]fault.Strike{late}, 0, none},
		"unfit only by the fault":  {[]fault.Strike{late}, closed + time.Second, none},
		"a node was unfit before":  {[]fault.Strike{late}, time.Second, all},
		"another fault came first": {[]fault.Strike{late, strike(workload.SlowDisk, 1, 0)}, 0, all},
		"across the close":         {[]fault.Strike{strike(workload.Rollback, 2, closed-time.Second)}, time.Second, all},
		"before the close":         {[]fault.Strike{strike(workload.Wipe, 2, closed/2)}, time.Second, none},
		"one disk":                 {[]fault.Strike{strike(workload.Wipe, 1, closed)}, time.Second, none},
		"rot":                      {[]fault.Strike{strike(workload.Bitrot, 2, closed)}, time.Second, none},
		"another round":            {[]fault.Strike{lastRound}, time.Second, none},
	} {
		if got := mayMend(c.strikes, 1, began, roundTimes{closed, c.unfit}); got != c.want {
			t.Errorf("%s: banks may help: %t, want %t", name, got, c.want)
		}
	}
}
