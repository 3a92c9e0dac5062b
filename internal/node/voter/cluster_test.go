//go:build unix

package voter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	limits "github.com/sealedsum/sealedsum/internal/shared/patience"
)

// patience bounds every wait for something that must happen.
const patience = 90 * time.Second

// within sets a limit. One on what must happen leaves out the time in which this process is stopped.
// A shorter one is part of a test's faults, and is real time.
func within(limit time.Duration) (context.Context, context.CancelFunc) {
	if limit < patience {
		return context.WithTimeout(context.Background(), limit)
	}
	return limits.WithLimit(context.Background(), limit)
}

var showLogs = flag.Bool("logs", false, "show the nodes' log even if the test passes")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster is a set of nodes, each a process of its own.
type cluster struct {
	t       *testing.T
	network *network
	nodes   []*node
	log     *os.File
	written map[string]int64 // what write has been told is committed
}

type node struct {
	c    *cluster
	name string
	cfg  Config

	mu      sync.Mutex
	process *process
}

type process struct {
	cmd    *exec.Cmd
	stdin  io.Closer
	addrs  addresses
	exited chan struct{}
	doomed atomic.Bool // it is expected to end by itself
}

// newCluster deals certificates and starts nothing.
func newCluster(t *testing.T, size int) *cluster {
	dir := t.TempDir()
	authority, err := identity.NewAuthority("test")
	must(t, err)
	c := &cluster{t: t, written: map[string]int64{}}
	c.network = &network{certs: map[string]tls.Certificate{}, cut: map[[2]string]bool{}, lives: map[string]int{}}
	c.network.changed.L = &c.network.mu
	c.log, err = os.OpenFile(filepath.Join(dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(t, err)
	for i := range size {
		n := &node{c: c, name: fmt.Sprint("n", i)}
		kit := filepath.Join(dir, n.name)
		must(t, authority.Issue(kit, identity.Subject{Role: identity.Node, Name: n.name, Hosts: []string{"127.0.0.1"}}))
		n.cfg = Config{
			Dir: filepath.Join(kit, "ledger"), CAFile: filepath.Join(kit, identity.NodeCAFile),
			CertFile: filepath.Join(kit, identity.CertFile), KeyFile: filepath.Join(kit, identity.KeyFile),
		}
		c.network.certs[n.name], err = tls.LoadX509KeyPair(n.cfg.CertFile, n.cfg.KeyFile)
		must(t, err)
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		n.cfg.Self = Peer{
			Name:      n.name,
			ClientURL: c.network.front(t, n.name, "h2", func() string { return n.addrs().Client }),
			PeerURL:   c.network.front(t, n.name, "http/1.1", func() string { return n.addrs().Peer }),
		}
	}
	for _, n := range c.nodes {
		n.cfg.Seeds = peersOf(c.nodes)
	}
	t.Cleanup(c.end)
	return c
}

// startCluster returns once the founders vote.
func startCluster(t *testing.T, size int) *cluster {
	c := newCluster(t, size)
	founders := c.nodes[:electorate.WantedVoters(size)]
	for _, n := range founders {
		must(t, Init(n.cfg.Dir, electorate.Founders(n.cfg.Seeds)))
	}
	start(c.nodes...)
	c.awaitVoters(founders...)
	return c
}

// startWithThreeVoters founds a ledger of three beside a fourth node. That gets no vote before the nodes are announced.
func startWithThreeVoters(t *testing.T) *cluster {
	c := newCluster(t, 4)
	founders := c.nodes[:3]
	for _, n := range founders {
		must(t, Init(n.cfg.Dir, peersOf(founders)))
	}
	start(c.nodes...)
	c.awaitVoters(founders...)
	return c
}

func (c *cluster) end() {
	kill(c.nodes...)
	c.network.heal()
	c.log.Close()
	log, _ := os.ReadFile(c.log.Name())
	if bytes.Contains(log, []byte("DATA RACE")) {
		c.t.Error("a node had a data race")
	}
	if c.t.Failed() || *showLogs {
		c.t.Logf("the nodes' log:\n%s", log)
	}
}

// note adds a line of the test's own to the nodes' log.
func (c *cluster) note(format string, args ...any) {
	fmt.Fprintf(c.log, "time=%s TEST %s\n",
		time.Now().Format("2006-01-02T15:04:05.000Z07:00"), fmt.Sprintf(format, args...))
}

func peersOf(nodes []*node) []Peer {
	var peers []Peer
	for _, n := range nodes {
		peers = append(peers, n.cfg.Self)
	}
	return peers
}

func (n *node) String() string { return n.name }

func (n *node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *node) swap(p *process) (old *process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old, n.process = n.process, p
	return old
}

func (n *node) addrs() addresses {
	if p := n.current(); p != nil {
		return p.addrs
	}
	return addresses{}
}

// start starts those of the nodes that are not running.
func start(nodes ...*node) {
	for _, n := range nodes {
		if n.current() == nil {
			n.start()
		}
	}
}

func (n *node) start() {
	t := n.c.t
	n.c.note("start %v", n)
	config, err := json.Marshal(n.cfg)
	must(t, err)
	p := &process{cmd: exec.Command(os.Args[0]), exited: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), nodeEnv+"="+string(config), "GOMAXPROCS=2")
	p.cmd.Stderr = n.c.log
	p.stdin, err = p.cmd.StdinPipe()
	must(t, err)
	stdout, err := p.cmd.StdoutPipe()
	must(t, err)
	must(t, p.cmd.Start())
	must(t, json.NewDecoder(stdout).Decode(&p.addrs))
	n.swap(p)
	go func() {
		defer close(p.exited)
		err := p.cmd.Wait()
		if n.current() == p && !p.doomed.Load() {
			t.Errorf("%v ended by itself: %v", n, err)
		}
	}()
}

func kill(nodes ...*node) {
	var dying []*process
	for _, n := range nodes {
		if p := n.swap(nil); p != nil {
			n.c.note("kill %v", n)
			p.cmd.Process.Kill()
			n.c.network.died(n.name)
			dying = append(dying, p)
		}
	}
	for _, p := range dying {
		<-p.exited
	}
}

// close stops the node in good order, and leaves it reachable while it does.
func (n *node) close() {
	n.c.note("close %v", n)
	p := n.current()
	p.doomed.Store(true)
	p.stdin.Close()
	select {
	case <-p.exited:
	case <-time.After(patience):
		p.cmd.Process.Signal(syscall.SIGQUIT)
		<-p.exited
	}
	n.swap(nil)
	if !p.cmd.ProcessState.Success() {
		n.c.t.Fatalf("%v did not close cleanly: %v", n, p.cmd.ProcessState)
	}
}

func (n *node) signal(s syscall.Signal) {
	if p := n.current(); p != nil {
		n.c.note("%v: %v", n, s)
		p.cmd.Process.Signal(s)
	}
}

// dbPath is empty while the node has no database.
func (n *node) dbPath() string {
	paths, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "log-*", "member", "snap", "db"))
	return cmp.Or(paths...)
}

// copyDisk copies the ledger folder of a node that is not running.
func (n *node) copyDisk() string {
	to := n.c.t.TempDir()
	must(n.c.t, os.RemoveAll(filepath.Join(n.cfg.Dir, "reserve")))
	must(n.c.t, os.CopyFS(to, os.DirFS(n.cfg.Dir)))
	return to
}

// restoreDisk puts back a copy, or an empty disk if from is empty.
func (n *node) restoreDisk(from string) {
	n.c.note("replace the disk of %v with %q", n, from)
	must(n.c.t, os.RemoveAll(n.cfg.Dir))
	if from != "" {
		must(n.c.t, os.CopyFS(n.cfg.Dir, os.DirFS(from)))
	}
}

// isolate cuts side off from the other nodes.
func (c *cluster) isolate(side ...*node) {
	c.note("isolate %v", side)
	for _, a := range side {
		for _, b := range c.without(side...) {
			c.network.block(a.name, b.name)
			c.network.block(b.name, a.name)
		}
	}
}

func (c *cluster) heal() {
	c.note("heal")
	c.network.heal()
}

func (c *cluster) without(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(some, n) })
}

func (n *node) post(path string, limit time.Duration, in, out any) error {
	addr := n.addrs().Control
	if addr == "" {
		return errors.New("not running")
	}
	ctx, cancel := within(limit)
	defer cancel()
	body, _ := json.Marshal(in)
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, bytes.NewReader(body))
	resp, err := controlClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		return errors.Join(err, errors.New(string(body)))
	}
	return json.Unmarshal(body, out)
}

var controlClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// status is zero for a node that does not answer.
func (n *node) status() (s Status) {
	n.post("/status", time.Second, nil, &s)
	return s
}

func (n *node) votes() bool {
	role := n.status().Role
	return role == RoleVoter || role == RoleLeader
}

func (n *node) call(c call) (out outcome, err error) {
	err = n.post("/call", c.Timeout+time.Second, c, &out)
	return out, err
}

// logsHave reports whether the node would sign for a key that write has created.
func (n *node) logsHave(key string) (has bool) {
	must(n.c.t, n.post("/logs", patience, n.c.written[key], &has))
	return has
}

func (n *node) churn(c churn) error { return n.post("/churn", c.Timeout+time.Second, c, new(bool)) }

// announce gives every running node the node list, as the ledger would.
func (c *cluster) announce(down, draining []*node) {
	var list []Node
	for _, n := range c.nodes {
		list = append(list, Node{Peer: n.cfg.Self, Down: slices.Contains(down, n), Draining: slices.Contains(draining, n)})
	}
	c.note("down: %v, draining: %v", down, draining)
	var wg sync.WaitGroup
	for _, n := range c.nodes {
		wg.Go(func() { n.post("/nodes", 2*time.Second, list, new(bool)) })
	}
	wg.Wait()
}
