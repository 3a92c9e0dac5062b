package liar

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// victim is a running federation with 4 banks and a quorum of 3.
type victim struct {
	*devcluster.Cluster
	t        *testing.T
	ctx      context.Context
	operator *remote.Cluster
}

func newVictim(t *testing.T, change func(*devcluster.Spec)) *victim {
	t.Parallel()
	return startVictim(t, change)
}

func startVictim(t *testing.T, change func(*devcluster.Spec)) *victim {
	spec := clustertest.Small()
	if change != nil {
		change(&spec)
	}
	c := clustertest.Up(t, spec)
	return &victim{c, t, clustertest.Context(t), clustertest.Operator(t, c)}
}

func inBothProfiles(t *testing.T, attack func(*victim)) {
	t.Parallel()
	for _, profile := range []plan.Profile{plan.Compact, plan.Standard} {
		t.Run(string(profile), func(t *testing.T) {
			attack(newVictim(t, func(s *devcluster.Spec) { s.Federation.Profile = profile }))
		})
	}
}

func (v *victim) bank(i int) *client.Bank { return clustertest.Bank(v.t, v.Cluster, i) }

// play has every bank take part in round n, and returns it once it is published.
func (v *victim) play(n uint64) *remote.Publication {
	clustertest.Submit(v.t, v.Cluster, n, 0, 1, 2, 3)
	return must.Get(v.operator.Await(v.ctx, round.Number(n), clustertest.Patience))
}

func (v *victim) credentials(node int) *identity.Credentials {
	return must.Get(identity.Load(v.Nodes()[node].Dir))
}

// member has the authority certify one more bank or operator.
func (v *victim) member(role identity.Role, name string) *identity.Credentials {
	return must.Get(
		must.Get(identity.LoadAuthority(v.AuthorityDir())).Credentials(identity.Subject{Role: role, Name: name}))
}

// until asks one node for the operator's status until it says something.
func (v *victim) until(node int, words string) *api.Status {
	v.t.Helper()
	for ; v.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, err := v.operator.Conn(round.NodeName(devcluster.NodeName(node))).Status(v.ctx)
		if err == nil && strings.Contains(status.Why+strings.Join(status.Warnings, " "), words) {
			return status
		}
	}
	v.t.Fatalf("the status never said %q", words)
	return nil
}

func (v *victim) want(what string, err error, code refusal.Code, words string) {
	v.t.Helper()
	if !refusal.Is(err, code) || !strings.Contains(err.Error(), words) {
		v.t.Errorf("%s: got %v, want %s with %q", what, err, code, words)
	}
}

// forger writes whatever it likes to the ledger, with nothing but the first node's kit.
type forger struct {
	*victim
	kit    *kit.Kit
	kv     ledger.KV
	ledger *ledger.Ledger
}

func (v *victim) forger() *forger {
	f := must.Get(NewForger(v.Cluster))
	v.t.Cleanup(f.Close)
	return &forger{victim: v, kit: f.Kit, kv: f.KV, ledger: f.Ledger}
}

func (f *forger) state() *rules.State { return must.Get(f.ledger.Sync(f.ctx)) }

// await returns the ledger once something holds of it.
func (f *forger) await(what string, holds func(*rules.State) bool) *rules.State {
	f.t.Helper()
	for ; f.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if s, err := f.ledger.Sync(f.ctx); err == nil && holds(s) {
			return s
		}
	}
	f.t.Fatalf("the ledger never had %s", what)
	return nil
}

// write commits a change that no rule has allowed.
func (f *forger) write(forge func(s *rules.State, c *rules.Change)) {
	f.state()
	must.Get(f.ledger.Update(f.ctx, func(s *rules.State) (*rules.Change, error) {
		c := &rules.Change{Head: new(s.Head)}
		forge(s, c)
		// A write whose answer was lost is tried again. A receipt's key can be written only once, so that would never end.
		if c.Receipt != nil && hasReceipt(s, c.Receipt) {
			return nil, nil
		}
		return c, nil
	}))
}

func hasReceipt(s *rules.State, receipt *record.Receipt) bool {
	receipts, _ := s.ReceiptsOf(round.GroupID{Round: receipt.Round, Group: receipt.Group}) // a forger follows all groups
	return slices.ContainsFunc(receipts, func(r *record.Receipt) bool { return bytes.Equal(r.Bytes(), receipt.Bytes()) })
}

// deleteKeys deletes every record whose key has some text in it, and then has the
// nodes notice, as they do at the end of each transaction.
func (f *forger) deleteKeys(text string) {
	for _, e := range must.Get(f.kv.List(f.ctx, "sealedsum/")) {
		if strings.Contains(e.Key, text) {
			must.Get(f.kv.Txn(f.ctx, nil, []ledger.Op{{Key: e.Key}}))
		}
	}
	f.write(func(*rules.State, *rules.Change) {})
}

func (f *forger) editRound(n round.Number, edit func(*round.Round)) {
	f.write(func(s *rules.State, c *rules.Change) {
		c.Rounds = []*round.Round{new(*s.Rounds[n])}
		c.Rounds[0].Overdue = f.overdue(s, n)
		edit(c.Rounds[0])
	})
}

// overdue gives the forger the signatures that it would have to wait for until the deadline.
func (f *forger) overdue(s *rules.State, n round.Number) (signatures []identity.Signature) {
	for _, node := range f.Nodes()[:round.VouchersNeeded] {
		k, _, err := kit.OpenNode(dealer.NodeDir(f.Dir, node.Name))
		must.Do(err)
		signatures = append(signatures, must.Get(s.SignOverdue(k.Credentials, n)))
	}
	return signatures
}

// impostor answers a bank in the place of a node whose kit it holds. The bank reaches no honest
// node, but only an accomplice that says the same, which is the worst case.
type impostor struct {
	name   round.NodeName
	url    string
	nodes  []kit.Address // it and its accomplice
	bank   *client.Bank
	kitDir string

	mu         sync.Mutex
	manifests  map[round.Number]*record.Manifest
	aggregates map[round.Hash][]byte
	notices    []*policy.SignedOrder
	// heard has the method and path of every request but pings, and complaints their bodies.
	heard      []string
	complaints []record.Complaint
}

// impostor serves a copy of a bank's kit, with all that the bank remembers but the nodes' addresses.
func (v *victim) impostor(node, bank int) *impostor {
	credentials := v.credentials(node)
	i := &impostor{
		name:       round.NodeName(credentials.Self().Name),
		manifests:  map[round.Number]*record.Manifest{},
		aggregates: map[round.Hash][]byte{},
	}
	server := httptest.NewUnstartedServer(i.routes())
	server.TLS = credentials.ServerTLS()
	server.StartTLS()
	v.t.Cleanup(server.Close)
	i.url = server.URL
	echo := http.NewServeMux()
	echo.Handle("/", i.routes())
	echo.HandleFunc("POST /v1/complaints", func(http.ResponseWriter, *http.Request) {})
	accomplice := httptest.NewUnstartedServer(echo)
	accomplice.TLS = v.credentials(2).ServerTLS()
	accomplice.StartTLS()
	v.t.Cleanup(accomplice.Close)

	dir := filepath.Join(v.t.TempDir(), "kit")
	must.Do(os.CopyFS(dir, os.DirFS(v.BankKit(bank))))
	must.Do(filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error { return os.Chmod(path, 0o700) }))
	must.Do(os.RemoveAll(filepath.Join(dir, "state", "nodes.json")))
	i.nodes = []kit.Address{{Name: string(i.name), URL: i.url}, {Name: devcluster.NodeName(2), URL: accomplice.URL}}
	must.Do(kit.SetNodes(dir, i.nodes))
	i.kitDir = dir
	i.bank = must.Get(client.Open(dir, client.Options{Patience: clustertest.Patience}))
	return i
}

// hear notes a request once for each of its shards. A bank starts at a random shard, so its runs differ each time.
func (i *impostor) hear(r *http.Request) {
	run := r.PathValue("shards")
	for shard := range strings.SplitSeq(run, ",") {
		i.heard = append(i.heard, r.Method+" "+strings.Replace(r.URL.Path, "/shards/"+run, "/shards/"+shard, 1))
	}
}

func (i *impostor) routes() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, answer func(r *http.Request, m *record.Manifest) any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			i.mu.Lock()
			i.hear(r)
			n, _ := strconv.Atoi(r.PathValue("round"))
			value := answer(r, i.manifests[round.Number(n)])
			i.mu.Unlock()
			data, isBytes := value.([]byte)
			if !isBytes {
				data = must.Get(json.Marshal(value))
			}
			w.Header().Set("Content-Length", strconv.Itoa(len(data)))
			w.Write(data)
		})
	}
	mux.HandleFunc("GET "+api.PingPath, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
	})
	handle("GET /v1/rounds/{round}", func(_ *http.Request, m *record.Manifest) any {
		return api.RoundInfo{
			Round: m.Round, Phase: round.Published, Key: m.Key, Nodes: []api.Address{{Name: i.name, URL: i.url}},
			PieceReplicas: slices.Repeat([]round.ReplicaSet{{i.name, i.name, i.name}}, len(m.Shards)),
		}
	})
	handle("GET /v1/rounds/{round}/manifest", func(r *http.Request, m *record.Manifest) any {
		return record.Shorten(m.Bytes(), api.Details[r.URL.Query().Get("detail")])
	})
	handle("GET /v1/rounds/{round}/shards/{shards}/{part}", func(r *http.Request, m *record.Manifest) any {
		part, files := api.Part(r.PathValue("part")), []byte{}
		for shard := range strings.SplitSeq(r.PathValue("shards"), ",") {
			files = append(files, i.aggregates[part.HashIn(m.Shards[must.Get(strconv.Atoi(shard))])]...)
		}
		return files
	})
	handle("/v1/orders/tip", func(*http.Request, *record.Manifest) any { return policy.Tip{} })
	handle("POST /v1/orders", func(*http.Request, *record.Manifest) any { return api.Outcome{} })
	handle("GET /v1/notices", func(*http.Request, *record.Manifest) any { return i.notices })
	handle("POST /v1/complaints", func(r *http.Request, _ *record.Manifest) any {
		var complaint record.Complaint
		must.Do(json.NewDecoder(r.Body).Decode(&complaint))
		i.complaints = append(i.complaints, complaint)
		return nil
	})
	return mux
}

// serve gives the impostor a published round, as any node has it.
func (i *impostor) serve(v *victim, p *remote.Publication) {
	must.Do(v.operator.Download(v.ctx, p, api.Aggregate, func(_ int, data []byte) error {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.keep(p.Manifest, slices.Clone(data))
		return nil
	}))
	i.forge(p.Manifest, func(*record.Manifest) {})
}

// forge serves a changed copy of a manifest from now on.
func (i *impostor) forge(original *record.Manifest, change func(*record.Manifest)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	m := must.Get(record.ParseManifest(original.Bytes()))
	change(m)
	i.manifests[m.Round] = m
}

// spoil changes a shard's aggregate, and gives the manifest its new hash. It is for use within forge.
func (i *impostor) spoil(m *record.Manifest, shard int) {
	data := slices.Clone(i.aggregates[m.Shards[shard].Aggregate])
	for at := range data {
		data[at] ^= 0x55
	}
	m.Shards[shard] = m.Shards[shard].WithAggregate(data, must.Get(residue.New(m.Key.Residue)), m.LowBits)
	i.keep(m, data)
}

// keep lets the impostor serve a shard of an aggregate, whole or in parts.
func (i *impostor) keep(m *record.Manifest, data []byte) {
	i.aggregates[round.HashOf(data)] = data
	if m.LowBits > 0 {
		low, high := must.Get(residue.New(m.Key.Residue)).Split(data, m.LowBits)
		i.aggregates[round.HashOf(low)], i.aggregates[round.HashOf(high)] = low, high
	}
}
