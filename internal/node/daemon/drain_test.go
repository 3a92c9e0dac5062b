package daemon_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func asOperator(t *testing.T, c *devcluster.Cluster, args ...string) {
	t.Helper()
	program := filepath.Join(clustertest.Binaries(t), "sealedsum")
	output, err := exec.CommandContext(clustertest.Context(t), program, append(args, "--kit", c.OperatorKit())...).
		CombinedOutput()
	t.Logf("%v:\n%s", args, output)
	if err != nil {
		t.Fatal(err)
	}
}

func destroy(c *devcluster.Cluster, name string) {
	must.Do(c.Kill(name))
	must.Do(os.RemoveAll(must.Get(c.Node(name)).DataDir))
}

// Every founder is replaced while rounds go on, and its disk is destroyed the
// moment that the drain returns, so whatever a drain left behind is lost.
func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Federation.RetainRounds = 3
	c := clustertest.Up(t, spec)
	tr := startTraffic(t, c, len(spec.Caps))
	for tr.rounds.Load() <= int64(spec.Federation.RetainRounds) {
		tr.awaitRound()
	}
	operator := clustertest.Operator(t, c)
	_, err := operate.SetDraining(clustertest.Context(t), operator, "node-1", true)
	if !refusal.Is(err, refusal.BadRequest) {
		t.Fatalf("draining one of three nodes: %v", err)
	}
	for _, founder := range c.Nodes() {
		must.Do(c.Start(clustertest.Context(t), must.Get(c.AddNode("")).Name))
		asOperator(t, c, "node", "drain", founder.Name)
		destroy(c, founder.Name)
	}
	asOperator(t, c, "node", "drain", "node-1") // it is safe to repeat
	tr.awaitRound()

	operator = clustertest.Operator(t, c)
	ctx, dir := clustertest.Context(t), t.TempDir()
	index := must.Get(backup.From(operator).Backup(ctx, dir))
	if nodes := index.Ledger.Head.UsableNodes(); len(index.Ledger.Head.Nodes) != 3 || nodes[0] != "node-4" {
		t.Errorf("the nodes are %v", index.Ledger.Head.Nodes)
	}
	found := must.Get(must.Get(backup.Open(dir, must.Get(kit.Open(c.OperatorKit())))).Audit(0, 0))
	if found.Manifests != int(index.Last) {
		t.Errorf("of %d rounds: %+v", index.Last, found)
	}
}

// With an open round and retained ones, a drain changes only the drained
// node's places. When it returns, the successor has the files.
func TestDrainMovesOnlyWhatItMust(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Nodes = 4
	c := clustertest.Up(t, spec)
	tr := startTraffic(t, c, len(spec.Caps))
	tr.awaitRound()
	tr.last.Store(true)
	<-tr.ended
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	open := round.Number(tr.rounds.Load() + 1)
	values := make([]float32, tr.banks[0].Parameters())
	must.Get(tr.banks[0].Submit(ctx, uint64(open), 1, values))
	placements := func() [][]round.ReplicaSet {
		return [][]round.ReplicaSet{
			must.Get(operator.Round(ctx, 1)).PieceReplicas, must.Get(operator.Round(ctx, open)).PieceReplicas,
		}
	}
	before, result := placements(), must.Get(operator.Await(ctx, 1, 0)).Manifest.Shards[0]
	leaving := before[0][0][slices.IndexFunc(before[0][0][:], before[1][0].Has)] // it holds shard 0 of both

	asOperator(t, c, "node", "drain", string(leaving))
	destroy(c, string(leaving))
	after := placements()
	must.Do(c.Kill())
	var successors []string // of shard 0 in each round, as the folders of their stores
	for r, placement := range before {
		for shard, replicas := range placement {
			for i, name := range replicas {
				if moved := after[r][shard][i] != name; moved != (name == leaving) {
					t.Fatalf("shard %d went from %v to %v", shard, replicas, after[r][shard])
				}
			}
		}
		successor := after[r][0][slices.Index(placement[0][:], leaving)]
		successors = append(successors, filepath.Join(must.Get(c.Node(string(successor))).DataDir, "store"))
	}
	for _, hash := range []round.Hash{result.Aggregate, result.Sum} {
		requireWhole(t, successors[0], "rounds/1/results/0/"+hash.String())
	}
	// The open round has one receipt, so its only partial sum is that update. The piece may be gone,
	// since all three replicas have that sum.
	folder := fmt.Sprintf("rounds/%d/partials/0/", open)
	sums := must.Get(must.Get(store.Open(successors[1], 0)).List(filepath.Clean(folder)))
	if len(sums) != 1 {
		t.Fatalf("the successor has the sums %v of the open round, want one", sums)
	}
	for _, replica := range after[1][0] {
		requireWhole(t, filepath.Join(must.Get(c.Node(string(replica))).DataDir, "store"), folder+sums[0])
	}
}

// requireWhole wants a stopped node's store to have a file with the hash that ends its name.
func requireWhole(t *testing.T, dir, name string) {
	t.Helper()
	data, err := must.Get(store.Open(dir, 0)).Get(name, nil)
	if err != nil || round.HashOf(data).String() != filepath.Base(name) {
		t.Errorf("%s lacks a whole %s: %v", dir, name, err)
	}
}

// A revoked node loses the connections that it has to the ledger, gets no new
// ones, and can be replaced as if it had died.
func TestRevokedNodeIsShutOutOfTheLedger(t *testing.T) {
	spec := clustertest.Small()
	spec.Nodes = 4
	c := clustertest.Up(t, spec)
	tr := startTraffic(t, c, len(spec.Caps))
	voter, thief := must.Get(c.Node("node-1")), must.Get(kit.Open(must.Get(c.Node("node-2")).Dir)).Credentials
	dial := func(address, protocol string) (*tls.Conn, error) {
		config := thief.ClientTLS(voter.Name)
		config.NextProtos = []string{protocol}
		return tls.Dial("tcp", address, config)
	}
	// ask returns nil if the peer port answers.
	ask := func(conn *tls.Conn) error {
		conn.SetDeadline(time.Now().Add(clustertest.Patience))
		io.WriteString(conn, "HEAD /version HTTP/1.1\r\nHost: node\r\n\r\n")
		_, err := conn.Read(make([]byte, 4096))
		return err
	}
	open := must.Get(dial(voter.Ledger.ListenPeer, "http/1.1"))
	defer open.Close()
	must.Do(ask(open))

	asOperator(t, c, "revoke", "--node", "node-2")
	for ctx := clustertest.Context(t); ask(open) == nil; time.Sleep(50 * time.Millisecond) {
		must.Do(ctx.Err())
	}
	for address, protocol := range map[string]string{
		voter.Ledger.ListenPeer: "http/1.1", voter.Ledger.ListenClient: "h2",
	} {
		if conn, err := dial(address, protocol); err == nil {
			if ask(conn) == nil {
				t.Errorf("%s answers a revoked node", address)
			}
			conn.Close()
		}
	}
	asOperator(t, c, "node", "drain", "node-2")
	tr.awaitRound()
	status := must.Get(clustertest.Operator(t, c).Status(clustertest.Context(t)))
	if slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == "node-2" }) {
		t.Errorf("node-2 is still listed: %+v", status.Nodes)
	}
}
