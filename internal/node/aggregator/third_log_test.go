package aggregator

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// withLaggingLogs runs three busy nodes, whose logs end at a revision however far their views have come.
func withLaggingLogs(t *testing.T, test func(x *wholeNodes, logged *atomic.Int64)) {
	logged := new(atomic.Int64)
	before := func(x *wholeNodes) {
		asBusy(x)
		x.awaitLogs = func(ctx context.Context, revision int64) bool {
			for logged.Load() < revision && clock.Sleep(ctx, timing.Retry) {
			}
			return logged.Load() >= revision
		}
	}
	shape := clusterShape{nodes: 3, banks: 3, quorum: 3, diskBytes: ampleDisk, before: before}
	withWholeNodes(t, shape, func(x *wholeNodes) { test(x, logged) })
}

// filesOfFirstShard counts those of one kind in round 1, on all the disks.
func (x *wholeNodes) filesOfFirstShard(kind string) (count int) {
	for _, disk := range x.disks {
		count += len(must.Get(disk.List("rounds/1/" + kind + "/0")))
	}
	return count
}

func TestANodeDeletesNothingOnRecordsThatItsLogLacks(t *testing.T) {
	withLaggingLogs(t, func(x *wholeNodes, logged *atomic.Int64) {
		expect := func(when string, pieces, sums int) {
			x.Helper()
			have := func() bool { return x.filesOfFirstShard("pieces") == pieces && x.filesOfFirstShard("partials") == sums }
			if time.Sleep(time.Minute); !x.within(mendingTime, have) {
				x.Fatalf("promise 11: %s there are %d pieces and %d sums, want %d and %d",
					when, x.filesOfFirstShard("pieces"), x.filesOfFirstShard("partials"), pieces, sums)
			}
		}
		x.mustSubmit(1, 0)
		expect("with a sum whose reports are in no log", 2, 3)
		x.mustSubmit(1, 1)
		expect("with a second such sum", 4, 6)
		logged.Store(x.state().Revision)
		expect("once the logs have those", 0, 3)

		x.mustSubmit(1, 2)
		if !x.within(mendingTime, func() bool { return x.state().Rounds[1].Phase == round.Retired }) {
			x.Fatalf("the round waits for the logs\n%s", x.describe())
		}
		expect("with a publication that is in no log", 2, 6)
		logged.Store(math.MaxInt64)
		expect("once the logs have that", 0, 0)
	})
}

func TestAStandbySignsForAnUpdateOnlyOnceItsLogHasTheReportsOfItsSum(t *testing.T) {
	withLaggingLogs(t, func(x *wholeNodes, logged *atomic.Int64) {
		x.mustSubmit(1, 0)
		time.Sleep(time.Minute)
		state := x.state()
		receipt, _ := state.ReceiptOf(1, bankName(0))
		standby := must.Get(x.node(state.Rounds[1].Groups[0][0].Standby()))
		asked := []api.CopiesQuestion{{Bank: receipt.Bank, Digest: receipt.Digest}}
		for _, revision := range []int64{receipt.Revision, state.Revision} {
			logged.Store(revision)
			held := must.Get(standby.Copies.Held(x.Context(), 1, asked))
			if hasReports := revision == state.Revision; len(held.Shards) > 0 != hasReports {
				x.Errorf("promise 11: its log has the reports: %t, and it signs for the shards %v", hasReports, held.Shards)
			}
		}
	})
}
