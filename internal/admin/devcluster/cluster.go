// Package devcluster runs a whole cluster on one machine: test keys, one real
// sealedsumd process for each node, and loopback ports. It serves the dev
// command, the load generator and the tests.
//
// All of a cluster's state is in its folder, so one process can start it and
// another stop it. Beside the kits that package dealer writes, there are
// nodes/NAME/pid, nodes/NAME/log and nodes/NAME/data.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Spec describes a new cluster.
type Spec struct {
	Dir        string
	Federation dealer.Federation // its name defaults to "dev"
	Caps       []uint64          // one bank for each, named by BankName
	// LeastWeights has the least weight of each bank. If it is nil, they are all 1.
	LeastWeights []uint64
	Nodes        int
	// Operators counts them, if there are several. An order that cannot be undone then takes two.
	Operators int
	Holders   int                // key holders, which screen uploads if there is a Federation.NormLimit
	Zones     []string           // dealt to the nodes in turn; may be empty
	External  kit.ExternalLedger // an existing etcd cluster; by default the ledger is embedded
	Options
}

// OperatorName names the ith operator of a trial, from 0. Its kit is the folder of that name.
func OperatorName(i int) string {
	if i == 0 {
		return dealer.DefaultOperator
	}
	return fmt.Sprintf("%s-%d", dealer.DefaultOperator, i+1)
}

func (s Spec) banks() (banks []dealer.Bank) {
	for i, weightCap := range s.Caps {
		banks = append(banks, dealer.Bank{Name: BankName(i), Cap: weightCap})
		if i < len(s.LeastWeights) {
			banks[i].Least = s.LeastWeights[i]
		}
	}
	return banks
}

// Request returns what the cluster needs of its key.
func (s Spec) Request() plan.Request {
	return dealer.Spec{Federation: s.Federation, Banks: s.banks()}.Request()
}

// Options say how nodes are configured and run. They are not saved.
type Options struct {
	// Binary is the path of sealedsumd. By default it is looked for beside the
	// running program, then on the PATH.
	Binary string
	// Detach lets the nodes outlive this process.
	Detach bool
	// Advertise returns the host:port that others are given for one of a new
	// node's links, such as that of a proxy. By default it is listen itself.
	Advertise func(node, link, listen string) (string, error)
	// Configure may change a new node's settings before its kit is written.
	Configure func(*kit.NodeConfig)
	// Launch replaces cmd.Start whenever a node starts, to change or wrap the
	// command. A wrapper program should exec the node, to keep its pid. It is
	// called on a locked thread, which the node dies with unless detached.
	Launch func(node string, cmd *exec.Cmd) error
}

// The links of a node, for Options.Advertise. The first two share a listener.
const (
	BankLink         = "bank"
	PeerLink         = "peer"
	LedgerClientLink = "ledger-client"
	LedgerPeerLink   = "ledger-peer"
)

// Cluster is a local cluster, running or not. It is safe for concurrent use.
type Cluster struct {
	Dir     string
	options Options
	holders []Node

	mu    sync.Mutex
	nodes []Node
}

// Node is one node of a cluster.
type Node struct {
	kit.NodeConfig        // with an absolute DataDir
	Dir            string // its kit
	isHolder       bool
}

// AdminURL is where the node serves its status page, metrics and health.
func (n Node) AdminURL() string { return "http://" + n.AdminListen }

// LogPath is the file that takes the node's output.
func (n Node) LogPath() string { return filepath.Join(n.Dir, "log") }

// BankName names the bank with Caps[i]: bank-0001 for 0.
func BankName(i int) string { return fmt.Sprintf("bank-%04d", i+1) }

// NodeName names the node at index i: node-1 for 0.
func NodeName(i int) string { return fmt.Sprintf("node-%d", i+1) }

// Up creates a cluster, starts it, and returns when every node is ready. If it
// fails, nothing is left running.
func Up(ctx context.Context, spec Spec) (*Cluster, error) {
	c, err := Create(ctx, spec)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// Create deals a cluster's kits and initialises its nodes, but starts none.
func Create(ctx context.Context, spec Spec) (_ *Cluster, err error) {
	c := &Cluster{options: spec.Options}
	c.Dir, err = filepath.Abs(spec.Dir)
	if err != nil {
		return nil, err
	}
	binary, err := c.binary()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(dealer.AuthorityDir(c.Dir)); err == nil {
		return nil, fmt.Errorf(
			"%s already holds a cluster: restart it with 'sealedsum dev start', or choose another folder", spec.Dir)
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			ReleasePorts(c.Dir)
		}
	}()
	if err := c.deal(spec); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(8)
	for _, n := range c.nodes {
		group.Go(func() error {
			if output, err := exec.CommandContext(ctx, binary, "init", "--kit", n.Dir).CombinedOutput(); err != nil {
				return fmt.Errorf("initialising %s: %w: %s", n.Name, err, output)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) deal(spec Spec) (err error) {
	deal := dealer.Spec{Federation: spec.Federation, Banks: spec.banks()}
	deal.Holders, err = c.newHolders(spec.Holders)
	if err != nil {
		return err
	}
	deal.Federation.Name = cmp.Or(deal.Federation.Name, dealer.TrialName)
	for i := range spec.Nodes {
		zone := ""
		if len(spec.Zones) > 0 {
			zone = spec.Zones[i%len(spec.Zones)]
		}
		config, err := c.newConfig(NodeName(i), zone, spec.External)
		if err != nil {
			return err
		}
		deal.Nodes = append(deal.Nodes, dealer.Node{Config: config})
	}
	for i := range spec.Operators {
		deal.Operators = append(deal.Operators, dealer.Operator{Name: OperatorName(i)})
	}
	deal.Federation.TwoOperators = spec.Operators > 1
	if _, err := dealer.Deal(deal, c.Dir); err != nil {
		return err
	}
	for i := 1; i < spec.Operators; i++ {
		name := OperatorName(i)
		if err := os.Rename(dealer.OperatorDir(c.Dir, name), filepath.Join(c.Dir, name)); err != nil {
			return err
		}
	}
	return errors.Join(c.readNodes(), c.readHolders())
}

func (c *Cluster) newConfig(name, zone string, external kit.ExternalLedger) (kit.NodeConfig, error) {
	port, err := ReservePorts(c.Dir)
	if err != nil {
		return kit.NodeConfig{}, err
	}
	config := dealer.NewNodeConfig(name, loopback, loopback, port, external)
	config.Zone, config.Profiling = zone, true
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	for _, link := range []struct {
		name, listen string
		url          *string
	}{
		{BankLink, config.Listen, &config.URL},
		{PeerLink, config.Listen, &config.PeerURL},
		{LedgerClientLink, config.Ledger.ListenClient, &config.Ledger.ClientURL},
		{LedgerPeerLink, config.Ledger.ListenPeer, &config.Ledger.PeerURL},
	} {
		if c.options.Advertise != nil && link.listen != "" {
			address, err := c.options.Advertise(name, link.name, link.listen)
			if err != nil {
				return kit.NodeConfig{}, err
			}
			*link.url = "https://" + address
		}
	}
	return config, nil
}

// Open returns the cluster in dir, which [Create] or [dealer.Deal] wrote.
func Open(dir string, options Options) (*Cluster, error) {
	abs, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: abs, options: options}
	if err := errors.Join(c.readNodes(), c.readHolders()); err != nil {
		return nil, fmt.Errorf("%s holds no cluster: name the folder given to 'sealedsum dev up': %w", dir, err)
	}
	return c, nil
}

func (c *Cluster) readNodes() error {
	entries, err := os.ReadDir(dealer.NodeDir(c.Dir, ""))
	if err != nil {
		return err
	}
	var nodes []Node
	for _, entry := range entries {
		n := Node{Dir: dealer.NodeDir(c.Dir, entry.Name())}
		n.NodeConfig, err = kit.ReadNodeConfig(n.Dir)
		if errors.Is(err, os.ErrNotExist) || !entry.IsDir() {
			continue
		} else if err != nil {
			return err
		}
		if n.Name != entry.Name() { // a copy of a node's folder, set aside
			continue
		}
		if !filepath.IsAbs(n.DataDir) {
			n.DataDir = filepath.Join(n.Dir, n.DataDir)
		}
		nodes = append(nodes, n)
	}
	slices.SortFunc(nodes, func(a, b Node) int { // node-9 before node-10
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	c.nodes = nodes
	return nil
}

// Nodes returns the nodes in order, running or not.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the named node or key holder.
func (c *Cluster) Node(name string) (Node, error) {
	nodes := append(c.Nodes(), c.holders...)
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return nodes[i], nil
	}
	return Node{}, fmt.Errorf("there is no node %q: see the folders in %s", name, dealer.NodeDir(c.Dir, ""))
}

// BankKit returns the kit of the bank with Caps[i].
func (c *Cluster) BankKit(i int) string { return dealer.BankDir(c.Dir, BankName(i)) }

// OperatorKit returns the operator's kit.
func (c *Cluster) OperatorKit() string { return dealer.OperatorDir(c.Dir, dealer.DefaultOperator) }

// AuthorityDir returns the folder with the certificate authorities' keys.
func (c *Cluster) AuthorityDir() string { return dealer.AuthorityDir(c.Dir) }

// AddNode deals a kit for one more node. It joins the cluster when started.
func (c *Cluster) AddNode(zone string) (Node, error) {
	d, err := dealer.Open(c.AuthorityDir())
	if err != nil {
		return Node{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	ledger := c.nodes[0].Ledger
	config, err := c.newConfig(NodeName(len(c.nodes)), zone, ledger.External)
	if err != nil {
		return Node{}, err
	}
	config.Ledger.Seeds = ledger.Seeds
	if err := d.NodeKit(dealer.NodeDir(c.Dir, config.Name), dealer.Node{Config: config}); err != nil {
		return Node{}, err
	}
	if err := errors.Join(dealer.AddNodeToKits(c.Dir, config), c.readNodes()); err != nil {
		return Node{}, err
	}
	return c.nodes[len(c.nodes)-1], nil
}
