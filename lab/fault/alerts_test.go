package fault_test

// The scripts in this file cause what an alert is about, and check that an operator then sees
// what the runbook says. They do not wait out the minutes for which Prometheus would.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// curl returns a page of a node's admin port, or "" if the node does not answer.
func (w *world) curl(node, path string) string {
	response, err := http.Get(must.Get(w.cluster.Node(node)).AdminURL() + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // then the caller finds nothing in it
	return string(text)
}

// valueOf returns NaN for a series that is missing, so that no comparison with it holds.
func valueOf(metrics, series string) float64 {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindStringSubmatch(metrics)
	if match == nil {
		return math.NaN()
	}
	return must.Get(strconv.ParseFloat(match[1], 64))
}

func (w *world) metric(node, series string) float64 { return valueOf(w.curl(node, "/metrics"), series) }

// untilShown looks at something until it matches a pattern, and returns the match.
func (w *world) untilShown(pattern string, look func() string) (match []string) {
	w.Helper()
	w.poll("an operator sees "+pattern, func() bool {
		match = regexp.MustCompile(pattern).FindStringSubmatch(look())
		return match != nil
	})
	return match
}

func (w *world) status() string { return w.operate("status", "--retry-for=1m") }

func (w *world) untilReadyzSays(node, pattern string) {
	w.Helper()
	w.untilShown(pattern, func() string { return w.curl(node, "/readyz") })
}

func (w *world) program(ctx context.Context, name string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(clustertest.Binaries(w), name), args...)
}

// rawBank makes a bank's calls one by one, as software with a bug might.
func (w *world) rawBank(bank int) (*remote.Cluster, *ckks.Key) {
	k := must.Get(kit.Open(w.cluster.BankKit(bank)))
	return remote.New(k, nil), must.Get(ckks.ParseKey(must.Get(k.SecretKeys())[0]))
}

// untilBeginIsRefused begins an upload to round 3 at one node, until that is refused with some words.
func (w *world) untilBeginIsRefused(node string, key round.KeyID, pattern string) {
	w.Helper()
	bank, _ := w.rawBank(2)
	w.untilShown(pattern, func() string {
		_, err := bank.Conn(round.NodeName(node)).Begin(w.ctx, 3, api.Begin{Key: key, Weight: weight(2)})
		return fmt.Sprint(err)
	})
}

func addNodeBesideFullDisk(w *world) {
	w.apply(workload.DiskFull, "node-1")
	w.poll("the alert's metric is low", func() bool { return w.metric("node-1", "sealedsum_disk_free_bytes") < 1e9 })
	w.untilReadyzSays("node-1", "cannot write.*the disk is full")
	w.must(w.cluster.Start(w.ctx, must.Get(w.cluster.AddNode("")).Name))
	w.poll("its shards have moved", func() bool {
		return !slices.ContainsFunc(w.placement(3), func(rs round.ReplicaSet) bool { return rs.Has("node-1") })
	})
}

func growFullDisks(w *world) {
	grow := w.apply(workload.DiskFull)
	_, key := w.rawBank(2)
	for _, node := range w.cluster.Nodes() {
		w.untilBeginIsRefused(node.Name, key.ID(), "full")
	}
	grow()
}

func reconnectUnfitNode(w *world) {
	pid := w.cluster.Pid("node-1")
	reconnect := w.apply(workload.Partition, "node-1")
	w.poll("the node is unfit", func() bool { return w.metric("node-1", "sealedsum_fit") == 0 })
	w.untilReadyzSays("node-1", "cannot reach a majority of the ledger")
	w.untilShown(`node-1 .* not answering`, w.status)
	reconnect()
	w.untilReadyzSays("node-1", "^ready")
	if w.cluster.Pid("node-1") != pid {
		w.Error("the node did not return to work by itself")
	}
}

// Each fsync takes a second, so this counts those over half a second, where the alert counts those over two.
func bearSlowDisk(w *world) {
	node := w.settled().WithLedgerRole("voter")[0]
	writes := func() (all, slow float64) {
		metrics := w.curl(node, "/metrics")
		all = valueOf(metrics, "sealedsum_fsync_seconds_count")
		return all, all - valueOf(metrics, `sealedsum_fsync_seconds_bucket{le="0.512"}`)
	}
	allBefore, slowBefore := writes()
	defer w.apply(fault.LateStore, node)()
	w.submit(3, 2, 3)
	w.check(3)
	w.poll("one file in ten is slow", func() bool {
		all, slow := writes()
		return slow-slowBefore > (all-allBefore)/10
	})
}

func compareVoters(w *world) {
	term := func() float64 { return w.metric(w.leader(), "sealedsum_ledger_term") }
	for first := term(); !(term()-first > 5); {
		leader := w.leader()
		resume := w.apply(workload.Pause, leader)
		w.poll("another node leads", func() bool {
			return slices.ContainsFunc(w.cluster.Nodes(), func(n devcluster.Node) bool {
				return n.Name != leader && w.metric(n.Name, `sealedsum_ledger_role{role="leader"}`) == 1
			})
		})
		resume()
	}
	for _, node := range w.cluster.Nodes() {
		w.poll(node.Name+" shows how long its ledger's fsyncs take", func() bool {
			return w.metric(node.Name, "etcd_disk_wal_fsync_duration_seconds_count") > 0
		})
	}
}

// In round 4 one bank is in, one has stalled in its upload, and two have not begun.
func findMissingBanks(w *world) {
	w.operate("settings", "--deadline=15s")
	w.submit(3, 2, 3)
	w.check(3)
	w.submit(4, 0)
	bank, key := w.rawBank(1)
	must.Get(bank.Begin(w.ctx, 4, api.Begin{Key: key.ID(), Weight: weight(1)}))

	watching, stop := context.WithCancel(w.ctx)
	watch := w.program(watching, "sealedsum", "status", "--watch", "--kit", w.cluster.OperatorKit())
	screen := bufio.NewScanner(must.Get(watch.StdoutPipe()))
	w.must(watch.Start())
	defer watch.Wait()
	defer stop()
	nextLine := func() string { screen.Scan(); return screen.Text() }
	w.untilShown(`Round 4: (AT RISK|DELAYED)`, nextLine) // a busy machine may miss the first
	w.untilShown(`^straggling +1 +bank-0002 `, nextLine)
	w.untilShown(`^absent +2 +bank-0003, bank-0004$`, nextLine)
	w.untilShown(`Round 4: DELAYED`, nextLine)

	w.submit(4, 1, 2) // The round has stayed open, and closes as soon as it has its quorum.
	must.Get(w.banks[0].Fetch(w.ctx, 4, clustertest.Patience))
}

// submitByCommand runs `sealedsum submit` with a bank's usual update, and returns what it printed.
func (w *world) submitByCommand(n uint64, bank int, flags ...string) string {
	return w.submitValuesByCommand(n, bank, update(n, bank), flags...)
}

func (w *world) submitValuesByCommand(n uint64, bank int, values []float32, flags ...string) string {
	header := fmt.Sprintf(`{"base":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`, parameters, 4*parameters)
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	cmd := w.program(w.ctx, "sealedsum", append([]string{"submit", "--kit", w.cluster.BankKit(bank), "--json",
		fmt.Sprint("--round=", n), fmt.Sprint("--weight=", weight(bank)), "-"}, flags...)...)
	cmd.Stdin = bytes.NewReader(must.Get(binary.Append(file, binary.LittleEndian, values)))
	output, _ := cmd.CombinedOutput() // it says why it failed
	return string(output)
}

func (w *world) wantText(text, wanted string) {
	w.Helper()
	if !strings.Contains(text, wanted) {
		w.Fatalf("want %s in:\n%s", wanted, text)
	}
}

// Every disk loses the updates of two banks, neither of which is waiting in fetch.
func haveBanksSubmitAgain(w *world) {
	w.must(w.cluster.Kill())
	for _, node := range w.cluster.Nodes() {
		w.must(os.RemoveAll(filepath.Join(node.DataDir, "store/rounds/3")))
	}
	w.must(w.cluster.Launch())
	w.enterBehindALoss(3, 2, 3)
	w.poll("the alert's metric is up", func() bool {
		return slices.ContainsFunc(w.cluster.Nodes(), func(n devcluster.Node) bool {
			return w.metric(n.Name, "sealedsum_lacking_pieces") > 0
		})
	})
	// Each bank is asked only once.
	for unasked := "12"; unasked != ""; {
		named := w.untilShown(`bank-000([`+unasked+`]) has a receipt, but .* every copy is gone`, w.status)[1]
		w.wantText(w.submitByCommand(3, must.Get(strconv.Atoi(named))-1), `"code":"duplicate"`)
		unasked = strings.ReplaceAll(unasked, named, "")
	}
	must.Get(w.operator.Await(w.ctx, 3, clustertest.Patience))
	w.check(3)
}

func goOnAfterGarbage(w *world) {
	w.submit(3, 2)
	bank, key := w.rawBank(3)
	must.Get(bank.Send(w.ctx, remote.Upload{Round: 3, Key: key.ID(), Weight: 1, Source: zeros{key.Params()}}))
	for _, reader := range w.banks[1:3] {
		if _, err := reader.Fetch(w.ctx, 3, clustertest.Patience); !refusal.Is(err, refusal.VerificationFailed) {
			w.Fatalf("got %v", err)
		}
	}
	w.poll("the alert's metric is up", func() bool { return w.metric("node-1", "sealedsum_complaints") > 0 })
	w.untilShown("Round 3 was refused as undecryptable by bank-0002, bank-0003", w.status)

	// Round 3 has published, and no bank has trained from it. So no base can be named, as training loops do.
	// Values that were refused so stay refused without a base. The runbook has each bank train afresh.
	refused := update(4, 1)
	w.wantText(w.submitValuesByCommand(4, 0, refused, "--after=2"), `"code":"stale"`)
	w.wantText(w.submitValuesByCommand(4, 0, refused, "--after=3"), `"code":"stale"`)
	w.wantText(w.submitValuesByCommand(4, 0, refused, "--no-base"), `"code":"stale"`)
	for bank := range w.banks {
		must.Get(w.banks[bank].Fetch(w.ctx, 2, 0))
		w.wantText(w.submitByCommand(4, bank, "--no-base"), `"receipt"`)
	}
	w.check(4)
	for bank := range w.banks {
		must.Get(w.banks[bank].Fetch(w.ctx, 4, 0))
		w.wantText(w.submitByCommand(5, bank, "--after=4"), `"receipt"`)
	}
	w.check(5)

	w.operate("revoke", "--bank=bank-0002")
	w.operate("revoke", "--bank=bank-0003")
	w.poll("the alert ends", func() bool { return w.metric("node-1", "sealedsum_complaints") == 0 })
}

func revokeThrottledBank(w *world) {
	bank, _ := w.rawBank(2)
	flooding, stop := context.WithCancel(w.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for range 8 { // One caller at a time could be too slow for the limit on a busy machine.
		flood.Go(func() {
			for flooding.Err() == nil {
				_, _ = bank.Conn("node-1").Placement(flooding, 2) // it does not care for the answer
			}
		})
	}
	w.poll("the alert's metric is up", func() bool { return w.metric("node-1", "sealedsum_throttled_banks") > 0 })
	w.untilShown(`Slowed down for asking far more than a round needs: bank-0003\.`, w.status)
	w.untilLogged(`"bank":"bank-0003","too_many":"calls"`)
	w.submit(3, 2, 3)
	w.check(3)

	w.operate("revoke", "--bank=bank-0003")
	w.wantText(w.submitByCommand(4, 2), `"code":"forbidden"`)
	w.submit(4, 0, 1, 3)
	must.Get(w.banks[0].Fetch(w.ctx, 4, clustertest.Patience))
}

func traceBadUploads(w *world) {
	node := must.Get(w.cluster.Node("node-1"))
	w.must(w.cluster.Stop(w.ctx, node.Name))
	log := must.Get(os.OpenFile(node.LogPath(), os.O_WRONLY|os.O_APPEND, 0))
	defer log.Close()
	debugging := w.program(w.ctx, "sealedsumd", "run", "--kit", node.Dir, "--log-level", "debug")
	debugging.Stderr = log
	w.must(debugging.Start())
	w.untilReadyzSays(node.Name, "^ready")

	w.untilBeginIsRefused(node.Name, round.KeyID{1}, string(refusal.WrongKey))
	w.poll("the alert's metric is up", func() bool {
		return w.metric(node.Name, `sealedsum_refusals_total{code="wrong_key"}`) > 0
	})
	w.untilShown(`"msg":"refused".*"caller":"bank-0003".*"code":"wrong_key"`, func() string {
		return string(must.Get(os.ReadFile(node.LogPath())))
	})
	w.must(debugging.Process.Signal(syscall.SIGTERM))
	w.must(debugging.Wait())
	w.must(w.cluster.Start(w.ctx, node.Name))
}

// overrideWithOldLedgers loses whatever the ledger took in during lost, and the nodes that are gone.
func (w *world) overrideWithOldLedgers(lost func(), gone ...string) {
	isGone := func(n devcluster.Node) bool { return slices.Contains(gone, n.Name) }
	survivors := slices.DeleteFunc(w.cluster.Nodes(), isGone)
	w.must(w.cluster.Kill())
	for _, node := range survivors {
		w.must(os.CopyFS(filepath.Join(node.Dir, "old-ledger"), os.DirFS(filepath.Join(node.DataDir, "ledger"))))
	}
	w.must(w.cluster.Start(w.ctx))
	lost()
	w.untilSafeToRemoveADisk()
	w.must(w.cluster.Kill())
	for _, name := range gone {
		w.destroy(name)
	}
	for _, node := range survivors {
		w.must(os.RemoveAll(filepath.Join(node.DataDir, "ledger")))
		w.must(os.Rename(filepath.Join(node.Dir, "old-ledger"), filepath.Join(node.DataDir, "ledger")))
	}
	for _, node := range survivors {
		overrideWith(w, node.Name, "--gone="+strings.Join(gone, ","), "--first-round=100")
	}
	for _, node := range survivors {
		w.must(w.cluster.Launch(node.Name))
	}
}

// No voter is gone and their logs agree, so only the operator's word makes this an override.
func overrideAndLoseAnOrder(w *world) {
	w.overrideWithOldLedgers(func() {
		w.operate("settings", "--deadline=2h")
		w.untilOrderIsKept("node-3")
	})
	w.untilShown("deadline", func() string { return w.operate("log", "--retry-for=5m") })
	w.resumeAt(100)
	w.wantAbandoned(w.banks[0], 3)
	w.wholeRound(100)
}

// An added model has rounds of its own, which must be given up too.
func overrideAndLoseAnAddedModelsRound(w *world) {
	w.addModel()
	var banks []*client.Bank
	for bank := range w.banks {
		banks = append(banks, must.Get(client.Open(w.cluster.BankKit(bank), client.Options{Model: "cards"})))
		defer banks[bank].Close()
	}
	submit := func(n uint64) {
		for _, bank := range banks {
			must.Get(bank.Submit(w.ctx, n, 100, update(n, 0)[:1000]))
		}
	}
	status := func() string { return w.operate("status", "--model=cards", "--json", "--retry-for=1m") }
	w.overrideWithOldLedgers(func() {
		submit(2)
		must.Get(banks[0].Fetch(w.ctx, 2, clustertest.Patience))
		w.untilShown(`"round":2,[^{}]*"phase":"retired"`, status)
	}, "node-3")
	w.resumeAt(100, "cards")
	for _, bank := range banks[1:] {
		w.wantAbandoned(bank, 2)
	}
	w.untilShown(`"open_round":100\b`, status)
	submit(100)
	must.Get(banks[0].Fetch(w.ctx, 100, clustertest.Patience))
	w.wholeRound(100)
}

// newClusterFile describes three other machines. A restore takes the roster and the settings from the backup.
func (w *world) newClusterFile() string {
	dir := w.TempDir()
	text := `federation = {name = "dev", profile = "compact", parameters = 1000, bound = 8.0, quorum = 4, ` +
		`deadline = "1h", allow_waiting_for_weight = true, allow_fewer_than_five_nodes = true}
		node_defaults = {bind = "127.0.0.1"}`
	for bank := range w.banks {
		text += fmt.Sprintf("\n[[bank]]\nname = %q\ncap = 1000", devcluster.BankName(bank))
	}
	for _, name := range []string{"east", "north", "west"} {
		text += fmt.Sprintf("\n[[node]]\nname = %q\nhost = '127.0.0.1'\nport = %d",
			name, must.Get(devcluster.ReservePorts(dir)))
	}
	w.must(os.WriteFile(filepath.Join(dir, "cluster.toml"), []byte(text), 0o600))
	return filepath.Join(dir, "cluster.toml")
}

// The steps are those of docs/administration.md, to which the runbook adds the revocations.
func restoreOntoNewNodes(w *world) {
	backup, old := w.TempDir(), w.cluster
	w.operate("backup", "--out", backup)
	w.must(old.Kill())
	w.must(os.Rename(dealer.NodeDir(old.Dir, ""), filepath.Join(old.Dir, "old-nodes")))

	w.command("sealedsum", "deal", w.newClusterFile(), "--out", old.Dir, "--refound", "--make-keys")
	w.cluster = must.Get(devcluster.Open(old.Dir,
		devcluster.Options{Binary: filepath.Join(clustertest.Binaries(w), "sealedsumd")}))
	w.Cleanup(func() { clustertest.Finish(w, w.cluster) })
	w.must(devrestore.Restore(w.cluster, backup, 100))
	w.must(w.cluster.Launch())
	addresses := must.Get(os.ReadFile(filepath.Join(old.AuthorityDir(), "federation.json")))
	w.must(os.WriteFile(filepath.Join(old.OperatorKit(), "federation.json"), addresses, 0o600))
	w.operator = clustertest.Operator(w, w.cluster)
	for bank := range w.banks {
		w.must(os.WriteFile(filepath.Join(old.BankKit(bank), "federation.json"), addresses, 0o600))
		w.banks[bank] = clustertest.Bank(w, w.cluster, bank)
	}

	for _, node := range old.Nodes() {
		w.operate("revoke", "--node", node.Name)
	}
	w.operate("round", "resume", "--first-round=100")
	w.wholeRound(100)
	w.check(2)
}
