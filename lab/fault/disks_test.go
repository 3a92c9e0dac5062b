package fault_test

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// command runs one of the product's programs, which must succeed, and returns what it printed.
func (w *world) command(program string, args ...string) string {
	w.Helper()
	output, err := exec.CommandContext(w.ctx, filepath.Join(clustertest.Binaries(w), program), args...).CombinedOutput()
	if err != nil {
		w.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
	return string(output)
}

func (w *world) operate(args ...string) string {
	w.Helper()
	return w.command("sealedsum", append(args, "--kit", w.cluster.OperatorKit())...)
}

func (w *world) dataDir(node string) string { return must.Get(w.cluster.Node(node)).DataDir }

func (w *world) destroy(node string) {
	w.Helper()
	w.must(w.cluster.Kill(node))
	w.must(os.RemoveAll(w.dataDir(node)))
}

func (w *world) untilRetired(n round.Number) {
	w.Helper()
	w.until("the round has retired", func(s *api.Status) bool {
		isRetired := func(r api.RoundSummary) bool { return r.Round == n && r.Phase == round.Retired }
		return slices.ContainsFunc(s.Rounds, isRetired)
	})
}

var unfinishedMetric = regexp.MustCompile(`(?m)^sealedsum_unfinished_shards (.*)$`)

// unfinished returns a node's metric, or "" if the node does not answer.
func (w *world) unfinished(node string) string {
	response, err := http.Get(must.Get(w.cluster.Node(node)).AdminURL() + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // then there is no match
	if match := unfinishedMetric.FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}

// poll returns the moment that something is true.
func (w *world) poll(what string, isTrue func() bool) {
	w.Helper()
	for ; !isTrue(); time.Sleep(5 * time.Millisecond) {
		if w.ctx.Err() != nil {
			w.Fatalf("waited in vain until %s", what)
		}
	}
}

// addModel adds the model "cards", and has it publish a round.
func (w *world) addModel() {
	w.Helper()
	const header = `{"base":{"dtype":"F32","shape":[1000],"data_offsets":[0,4000]}}`
	path := filepath.Join(w.TempDir(), "update")
	w.must(os.WriteFile(path, slices.Concat([]byte{byte(len(header)), 7: 0}, []byte(header), make([]byte, 4000)), 0o600))
	w.operate("model", "add", "cards", path)
	for bank := range w.banks {
		kit := w.cluster.BankKit(bank)
		w.command("sealedsum", "submit", "--kit", kit, "--model=cards", "--round=1", "--weight=100", path)
	}
	w.poll("the added model's round has retired", func() bool {
		return strings.Contains(w.operate("status", "--model=cards", "--json"), `"phase":"retired"`)
	})
}

// The node cannot reach the ledger, so it does not even know what it lacks.
func TestEmptyNodeNeverSaysThatItHasFinished(t *testing.T) {
	w := newWorld(t, 3, workload.Wipe, workload.Pause)
	w.wholeRound(1)
	start := w.apply(workload.Wipe, "node-1")
	defer w.apply(workload.Pause, "node-2", "node-3")()
	start()
	w.poll("node-1 answers", func() bool { return w.unfinished("node-1") != "" })
	for ctx := w.briefly(time.Second); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if w.unfinished("node-1") == "0" {
			t.Fatal("an empty node says that it has nothing unfinished")
		}
	}
}

// The successors are nodes of the other group, which have signatures of their own.
func TestSignaturesOutliveTheDrainOfAWholeGroup(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorldOfGroups(t, 6)
	w.wholeRound(1)
	w.untilRetired(1)
	for _, node := range w.groups(1)[0][0] {
		w.operate("node", "drain", "--yes", string(node))
		w.destroy(string(node))
	}
	w.operate("audit", "--round=1")
}

// Folders stand in the way of the signatures on every node, until the round has published.
func TestSignaturesOutliveFailedWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorldWith(t, 3, time.Hour)
	inTheWay := func(node string) string { return filepath.Join(w.dataDir(node), "store/rounds/1/consents-0") }
	for _, node := range w.cluster.Nodes() {
		w.must(os.MkdirAll(filepath.Join(inTheWay(node.Name), "x"), 0o700))
	}
	w.wholeRound(1)
	for ctx := w.briefly(2 * time.Second); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if must.Get(w.operator.Status(w.ctx)).Rounds[0].Phase == round.Retired {
			t.Fatal("the round has retired, and no node has stored its signatures")
		}
	}
	for _, node := range w.cluster.Nodes() {
		w.must(os.RemoveAll(inTheWay(node.Name)))
	}
	w.untilRetired(1)
	w.operate("audit", "--round=1")
}

// Nothing holds the drain up but an added model's files, which the successor cannot write.
func TestDrainWaitsForAnAddedModel(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorldWith(t, 3, time.Hour)
	w.addModel()
	successor := must.Get(w.cluster.AddNode(""))
	inTheWay := filepath.Join(successor.DataDir, "store/model-cards/rounds/1/consents-0")
	w.must(w.cluster.Start(w.ctx, successor.Name))
	w.must(os.MkdirAll(filepath.Join(inTheWay, "x"), 0o700))
	must.Get(operate.SetDraining(w.ctx, w.operator, "node-1", true))
	w.poll("only the added model needs node-1", func() bool {
		outcome := must.Get(operate.Order(w.ctx, w.operator, policy.Instruction{Remove: "node-1"}))
		if outcome.Waiting == "" {
			t.Fatal("node-1 was removed, and its successor lacks a file of the added model")
		}
		return strings.Contains(outcome.Waiting, "in model cards, node-4 does not have all")
	})
	w.must(os.RemoveAll(inTheWay))
	w.operate("node", "drain", "node-1")
	w.destroy("node-1")
	w.operate("audit", "--model=cards", "--round=1")
}
