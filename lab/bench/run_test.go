package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// These tests do not depend on speed: a round's quorum is all the banks that
// are expected in it, so on a slow machine it is only delayed.

func parse(t *testing.T, rounds, banks, quorum int, deadlineS float64, rest string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, "seed = 5\nrounds = %d\n[federation]\nbanks = %d\nquorum = %d\n"+
		"parameters = 20_011\ndeadline_s = %g\n%s", rounds, banks, quorum, deadlineS, rest))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func group(behaviour workload.Behaviour, rest string) string {
	return fmt.Sprintf("\n[[group]]\ncount = 1\nbehaviour = %q\n%s\n", behaviour, rest)
}

func ownOptions(t *testing.T) Options {
	return Options{
		Dir:     t.TempDir(),
		Log:     t.Output(),
		Cluster: devcluster.Options{Binary: filepath.Join(clustertest.Binaries(t), "sealedsumd")},
	}
}

func play(t *testing.T, w *workload.Workload, options Options) []*Record {
	t.Helper()
	records, err := Run(t.Context(), w, options)
	if err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(options.Dir); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
	return records
}

func pass(t *testing.T, w *workload.Workload, records []*Record) *Report {
	t.Helper()
	report, err := Judge(w, records)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if !report.OK {
		t.FailNow()
	}
	return report
}

func TestEveryBehaviour(t *testing.T) {
	t.Parallel()
	const in = 11
	w := parse(t, 2, in+6, in, 1, "[weights]\nkind = 'zipf'\nmax = 100_000\n[values]\nkind = 'student-t'\n"+
		"[arrival]\nkind = 'front'\nwindow_s = 0.3\nlink_mb_s = 20"+
		group(workload.Equivocate, "pick = 'heaviest'")+group(workload.Absent, "pick = 'heaviest'")+
		group(workload.Slow, "link_mb_s = 0.2")+group(workload.Abandon, "fraction = 1")+
		group(workload.Stall, "fraction = 0.4")+
		group(workload.Resume, "fraction = 0.7\ndelay_s = 0.1")+
		group(workload.Duplicate, "times = 2")+group(workload.Corrupt, "")+
		group(workload.LoseReceipt, "")+group(workload.Restart, "fraction = 0.5")+group(workload.Impersonate, "")+
		group(workload.WrongKey, "")+group(workload.Malformed, "pick = 'lightest'")+group(workload.Poll, "times = 20")+
		group(workload.Replay, "")+group(workload.Abandon, "fraction = 0"))
	records := play(t, w, ownOptions(t))
	for _, r := range pass(t, w, records).Rounds {
		if r.BanksIn != in || r.Refusals[refusal.Duplicate] != 4 ||
			r.Refusals[refusal.Forbidden] != 3 || r.Refusals[refusal.BadUpdate] < 6 {
			t.Errorf("round %d has %d banks, and the refusals %v", r.Round, r.BanksIn, r.Refusals)
		}
	}
	if history.First(records[0].Rounds[1].Events, func(e history.Event) bool {
		return e.Op == history.Manifest && e.Outcome == history.OK && e.Nodes != nil
	}) == nil {
		t.Error("the polling bank never saw a manifest")
	}
}

func TestKinds(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{
		"standard, at the bound": "profile = 'standard'\nbound = 0.1\n" +
			"[weights]\nkind = 'equal'\nmax = 7\n[values]\nkind = 'at-bound'\n" +
			"[arrival]\nkind = 'back'\nwindow_s = 0.2" + group(workload.Duplicate, ""),
		"one giant, constant": "[weights]\nkind = 'one-giant'\nmax = 4_000_000_000\n[values]\nkind = 'constant'\nscale = -8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := parse(t, 1, 4, 4, 600, rest)
			r := pass(t, w, play(t, w, ownOptions(t))).Rounds[0]
			if r.BanksIn != 4 || r.Delayed || r.IngestMBS <= 0 || r.RoundTimeS.P50 <= 0 || r.BytesUpPerBank < r.UpdateBytes {
				t.Errorf("%+v", r)
			}
			for _, l := range r.SlowestReceipts {
				if !slices.IsSorted([]float64{l.KeyS, l.FiledS, l.ConfirmedS, l.ReceiptWaitS + l.StartS + 1e-6}) {
					t.Errorf("the receipt wait does not include the confirmation: %+v", l)
				}
			}
		})
	}
}

func TestLateBanksDelayARound(t *testing.T) {
	t.Parallel()
	w := parse(t, 1, 4, 3, 0.2, group(workload.Late, "delay_s = 0.3")+group(workload.Late, "delay_s = 3"))
	r := pass(t, w, play(t, w, ownOptions(t))).Rounds[0]
	if !r.Delayed || r.IdealCloseS != 0.5 || r.BanksIn+r.Refusals[refusal.RoundClosed] != 4 {
		t.Errorf("%+v", r)
	}
}

func TestNoQuorumEndsTheRun(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	w := parse(t, 3, 3, 3, 0.2, group(workload.Replay, "rounds = [2]"))
	report := pass(t, w, play(t, w, ownOptions(t)))
	if r := report.Rounds; len(r) != 2 || !r[0].Published || r[1].Published || !r[1].Delayed {
		t.Errorf("%+v", r)
	}

	w = parse(t, 3, 3, 3, 0.2, group(workload.Stall, ""))
	w.GiveUp = 1
	options := ownOptions(t)
	options.Stalled = 3
	if r := pass(t, w, play(t, w, options)).Rounds; len(r) != 1 || r[0].Published {
		t.Errorf("%+v", r)
	}
}

func TestOwnFaults(t *testing.T) {
	t.Parallel()
	w := parse(t, 1, 3, 3, 600, "[[fault]]\nat = 'bytes:50%'\naction = 'kill'\ntarget = 'busiest'\nfor_s = 1\n"+
		"[[fault]]\nat = 'time:590'\naction = 'pause'")
	report, err := Judge(w, play(t, w, ownOptions(t)))
	if err != nil {
		t.Fatal(err)
	}
	if !report.Faults[0].Fired || len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "did not fire") {
		t.Errorf("faults %+v, violations %q", report.Faults, report.Violations)
	}
}

// writerFunc lets a test act on a line of the run's log.
type writerFunc func(line string)

func (f writerFunc) Write(p []byte) (int, error) {
	f(string(p))
	return len(p), nil
}

func TestInterruptionCleansUp(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options := ownOptions(t)
	options.Log = writerFunc(func(line string) {
		if strings.Contains(line, "round 1: open") {
			interrupt()
		}
	})
	_, err := Run(ctx, parse(t, 1, 3, 2, 600, group(workload.Stall, "")), options)
	if left, _ := os.ReadDir(options.Dir); err == nil || len(left) > 0 {
		t.Errorf("the run returned %v, and left %v behind", err, left)
	}
}

// asOperator is an operator's loop: it kills each node that the run asks it to.
func asOperator(ctx context.Context, address string, cluster *devcluster.Cluster) error {
	resp, err := http.Get("http://" + address + "/faults?follow")
	for ; err != nil && clock.Sleep(ctx, retryPause); resp, err = http.Get("http://" + address + "/faults?follow") {
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if fields := strings.Fields(lines.Text()); fields[1] == "kill" {
			if err := cluster.Kill(fields[2]); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestSeveralGeneratorsAndOutsideFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	// The operator carries out the kill, and ignores the bit rot.
	w := parse(t, 2, 7, 7, 600, "[weights]\nkind = 'zipf'\nmax = 1000"+group(workload.Equivocate, "pick = 'heaviest'")+
		"[[fault]]\nat = 'receipts:50%'\naction = 'kill'\ntarget = 'busiest'\nrounds = [2]\n"+
		"[[fault]]\nat = 'close'\naction = 'bitrot'\nrounds = [2]")
	cluster := clustertest.Up(t, devcluster.Spec{
		Federation: FederationOf(w), Caps: w.BankWeights(), LeastWeights: w.LeastWeights(), Nodes: 3,
	})
	port, err := devcluster.ReservePorts(cluster.Dir)
	if err != nil {
		t.Fatal(err)
	}
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))

	var results [3][]*Record
	all, ctx := errgroup.WithContext(t.Context())
	all.Go(func() error { return asOperator(ctx, address, cluster) })
	for i := range results {
		all.Go(func() (err error) {
			results[i], err = Run(ctx, w, Options{
				Kits: cluster.Dir, Share: Share{i, len(results)}, Coordinator: address, Log: io.Discard,
			})
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, records := range [][]*Record{results[0], {results[2][0], results[0][0], results[1][0]}} {
		report, err := Judge(w, records)
		if err != nil {
			t.Fatal(err)
		}
		if v := report.Violations; !report.Faults[0].Fired || len(v) != 1 ||
			!strings.Contains(v[0], `"bitrot aggregator at close" did not fire: it fell due`) {
			t.Errorf("faults %+v, violations %q", report.Faults, v)
		}
	}
	if _, err := Judge(w, results[0][:2]); err == nil {
		t.Error("two records of three were judged")
	}
}

// The aggregate is so small that the nodes could send all of it at once.
func TestDownloadFaultsMeetReaders(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"0%", "50%", "100%"} {
		t.Run(at, func(t *testing.T) {
			t.Parallel()
			w := parse(t, 1, 6, 6, 600, "[[fault]]\nat = 'download:"+at+"'\naction = 'kill'\ntarget = 'all'\nfor_s = 1")
			records := play(t, w, ownOptions(t))
			report := pass(t, w, records)
			// The last reader cannot finish until a node is back.
			if strike := report.Faults[0]; strike.Unread || report.Rounds[0].RoundTimeS.Max < strike.AfterS+1 {
				t.Errorf("the fault was %+v, and the last reader was done after %.2f s", strike, report.Rounds[0].RoundTimeS.Max)
			}
		})
	}
}

func TestSmallWorkloadsWithHolders(t *testing.T) {
	t.Parallel()
	// The values have a norm of 80, which any padding but zeros would take far beyond the limit.
	const small = "[federation]\nbanks = 5\nquorum = 3\nparameters = 100\ndeadline_s = 1\nholders = 4\n%s\n" +
		"[weights]\nmax = 1000\n[values]\nkind = 'at-bound'\n"
	cheats := group(workload.Garbage, "") + group(workload.Oversize, "times = 3")
	for name, c := range map[string]struct {
		text      string
		normLimit float64
	}{
		"no screen":               {fmt.Sprintf(small, ""), 0},
		"a screen":                {fmt.Sprintf(small, "norm_limit = 100.0") + cheats, 100},
		"cheats that call for it": {fmt.Sprintf(small, "") + cheats, 250},
	} {
		t.Run(name, func(t *testing.T) {
			w, err := workload.Parse([]byte(c.text))
			if err != nil || FederationOf(w).NormLimit != c.normLimit {
				t.Fatalf("%+v, %v", w, err)
			}
			if testing.Short() && len(w.Cohorts) > 0 {
				t.Skip("long: starts a cluster with holders")
			}
			w.Federation.Quorum = w.Federation.Banks - len(w.Cohorts)
			pass(t, w, play(t, w, ownOptions(t)))
		})
	}
}
