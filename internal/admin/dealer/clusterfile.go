package dealer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// DefaultPort is a node's first port, unless the cluster file says otherwise.
const DefaultPort = 7400

// PortsPerNode is how many ports in a row a node takes: its API, its admin
// page, and the embedded ledger's client and peer ports.
const PortsPerNode = 4

// clusterFile is the TOML form of a Spec. docs/cluster-file.md lists its settings.
type clusterFile struct {
	Federation federationTable `toml:"federation"`
	Defaults   nodeSettings    `toml:"node_defaults"`
	Nodes      []nodeTable     `toml:"node"`
	Banks      []bankTable     `toml:"bank"`
	Operators  []operatorTable `toml:"operator"`
	Readers    []operatorTable `toml:"reader"`
	// Holders, if there are any, keep one stolen kit and one node from opening every upload. That gain is not a
	// measured one. There are none by default, since members must run them and rounds wait for them: with the screen,
	// on a busy machine, the first round's added wait was 2.8 s and 2.5 s longer in two runs. Name them if a bank and a
	// node might collude. See journal/key-holders.md.
	Holders []struct {
		Name string `toml:"name"`
		Card string `toml:"card"`
		requestSettings
	} `toml:"holder"`
	// External keeps the ledger in an existing etcd, so that the nodes run none. No gain was measured. It is off
	// because keeping that etcd safe is then the operator's job, and two nodes of three do not go on by themselves
	// after a restart. Set it if you already run an etcd that only the nodes will use. journal/cost-of-the-mends.md has
	// that cost, and journal/fault-campaigns.md its tests. No entry covers the choice itself: see docs/deployment.md.
	External kit.ExternalLedger `toml:"external_ledger"`

	dir        string
	errs       []error
	applicants []Applicant
}

type operatorTable struct {
	Name string `toml:"name"`
	requestSettings
}

type federationTable struct {
	Name        string       `toml:"name"`
	Model       string       `toml:"model"`
	Local       []string     `toml:"local"`
	Share       []string     `toml:"share"`
	Statement   string       `toml:"statement"`
	Parameters  int          `toml:"parameters"`
	Profile     plan.Profile `toml:"profile"`
	Bound       float64      `toml:"bound"`
	Tolerance   float64      `toml:"tolerance"`
	TotalWeight uint64       `toml:"total_weight"`
	// Differences has banks encrypt their moves from a common base. Four banks then send 16 bits a value instead of 26
	// or more, weights may be of any size, and what nobody trains does not drift. It is off because each bank must then
	// keep the base, a download is never cut to its low bits, and there is no screen. Turn it on to train a pretrained
	// model. See journal/differences-format.md.
	Differences bool    `toml:"differences"`
	StepBound   float64 `toml:"step_bound"`
	Bits        int     `toml:"bits"`
	// OuterRate turns on an outer optimizer with Nesterov's momentum, which costs no bytes. No gain was measured. It is
	// off because it multiplies what one bank can do, and doubles each bank's state. Try 0.7 and 0.9 if banks take
	// hundreds of steps in a round. See journal/differences-format.md.
	OuterRate     float32 `toml:"outer_rate"`
	OuterMomentum float32 `toml:"outer_momentum"`
	// NormLimit turns on the key holders' screen, which is the only way to name a bank that sends garbage. In two runs
	// it refused all ten cheating uploads (journal/key-holders.md). It is off because holders then learn a sketch of
	// each update, and it does not stop poison: a negated model passed. Set it if garbage is the greater risk, and the
	// model has at least 4,000 parameters. See journal/optional-screen.md.
	NormLimit      float64 `toml:"norm_limit"`
	Threshold      int     `toml:"holder_threshold"`
	KeyFile        string  `toml:"key_file"`
	Quorum         int     `toml:"quorum"`
	LeastQuorum    int     `toml:"least_quorum"`
	LargestPortion int     `toml:"largest_portion"`
	Deadline       string  `toml:"deadline"`
	// Cadence spaces the rounds' openings, so that banks can keep to a timetable. No gain was measured. It is off so
	// that a round opens as soon as the last publishes. Set it if rounds should come less often than that.
	// journal/two-clocks.md has how it is timed. No entry covers the default: see docs/operations.md.
	Cadence string `toml:"cadence"`
	// Manual lets an operator decide when each round opens. No gain was measured. It is off because no round then opens
	// unattended. Turn it on to start rounds by hand, or to stop a model's rounds. No journal entry covers it: see
	// docs/cluster-file.md and docs/models.md.
	Manual       bool   `toml:"manual"`
	RetainRounds int    `toml:"retain_rounds"`
	ReplaceAfter string `toml:"replace_after"`
	LowBits      int    `toml:"low_bits"`
	// WholeDownloads may be set to false, which saved 30% to 36% of the download in four training runs. That is not the
	// default, since it shows nodes one bit a round: whether the average has moved far. Do it if the banks' links are
	// slow, and nodes may know that. See journal/low-bits.md.
	WholeDownloads *bool `toml:"whole_downloads"`

	// InitialDigest has each bank check that it starts from the agreed weights. No gain was measured. It is off because
	// only the banks can supply the digest. Set it whenever they have agreed on those weights. It catches mistakes, and
	// not a bank that lies. See journal/beliefs.md.
	InitialDigest round.Hash `toml:"initial_digest"`

	Banks               string `toml:"banks"`
	Requests            string `toml:"requests"`
	CertificateLifetime string `toml:"certificate_lifetime"`
	// ExposeHeavyBanks allows a largest portion above 33%, or none, so that three banks or a very uneven roster can be
	// dealt. No gain was measured. It is off because at 50% one heavy bank read another's update to within 0.002. Turn
	// it on for a trial, or if the banks accept that. See journal/default-terms.md.
	ExposeHeavyBanks bool `toml:"allow_exposing_heavy_banks"`
	// WaitForWeight allows a roster in which one cap could be too large a portion of a quorum. No gain was measured. It
	// is off because a round can then have its quorum and still stay open past its deadline. Turn it on for a small or
	// uneven federation that accepts the wait. It cannot be changed after the deal. See
	// journal/bugs/62-heavy-bank-holds-a-round.md.
	WaitForWeight bool `toml:"allow_waiting_for_weight"`
	// ActAlone lets any one of several operators give an order that cannot be undone, which saves waiting for a second.
	// It is off because one stolen kit could then delete rounds and revoke every member for good. Turn it on if all the
	// operators' kits are in one hand anyway. See journal/two-operators.md.
	ActAlone bool `toml:"allow_one_operator_to_act_alone"`
	// FewNodes allows three or four nodes, which saves machines. It is off because two old disks can then take the
	// ledger back, and one compromised node can drop a receipt while another is down. Turn it on for a trial, or if the
	// banks accept that. See journal/fault-model.md.
	FewNodes bool `toml:"allow_fewer_than_five_nodes"`
}

type nodeSettings struct {
	Port      int    `toml:"port"`
	Bind      string `toml:"bind"`
	AdminBind string `toml:"admin_bind"`
	// ExposeAdmin lets AdminBind be off loopback, so that other machines can read metrics and health. No gain was
	// measured. It is off because that port has no authentication. Turn it on behind a firewall, for Prometheus or
	// Kubernetes' probes. No journal entry covers it: see docs/monitoring.md.
	ExposeAdmin bool   `toml:"expose_admin"`
	DataDir     string `toml:"data_dir"`
	BufferMB    int    `toml:"buffer_mb"`
	ReserveMB   int    `toml:"reserve_mb"`
}

type nodeTable struct {
	Name string `toml:"name"`
	Host string `toml:"host"`
	URL  string `toml:"url"`
	Zone string `toml:"zone"`
	// Spare deals a kit ahead, so that a dead node can be replaced without the authority. It is no founder.
	Spare bool `toml:"spare"`
	requestSettings
	nodeSettings
}

// ReadClusterFile reads a cluster file, and reports every setting in it that is
// unknown or unsafe. The files that it names are relative to it.
func ReadClusterFile(path string) (Spec, error) {
	file := &clusterFile{dir: filepath.Dir(path)}
	if err := kit.ReadTOML(path, file); err != nil {
		return Spec{}, err
	}
	spec := Spec{Federation: file.federation()}
	for _, bank := range append(file.Banks, file.readBanks(file.Federation.Banks)...) {
		// Only the compact profile gains from least weights.
		if bank.Least == 0 && spec.Federation.Profile == plan.Compact {
			bank.Least = plan.DefaultLeastWeight(bank.Cap)
		}
		request := file.request(identity.Bank, bank.Name, bank.requestSettings)
		spec.Banks = append(spec.Banks, Bank{bank.Name, bank.Least, bank.Cap, request})
	}
	if len(file.Operators) == 0 {
		file.Operators = []operatorTable{{Name: DefaultOperator}}
	}
	spec.Federation.TwoOperators = len(file.Operators) > 1 && !file.Federation.ActAlone
	for _, operator := range file.Operators {
		request := file.request(identity.Operator, operator.Name, operator.requestSettings)
		spec.Operators = append(spec.Operators, Operator{operator.Name, request})
	}
	for _, reader := range file.Readers {
		request := file.request(identity.Reader, reader.Name, reader.requestSettings)
		spec.Readers = append(spec.Readers, Operator{reader.Name, request})
	}
	for _, node := range file.Nodes {
		list := &spec.Nodes
		if node.Spare {
			list = &spec.Spares
		}
		*list = append(*list, Node{file.node(node), file.request(identity.Node, node.Name, node.requestSettings)})
	}
	for _, h := range file.Holders {
		card := new(holders.Card)
		if json.Unmarshal(file.read(h.Card), card) != nil {
			file.refuse("holder %q: set card to a file with what 'sealedsum-holder init' printed", h.Name)
		}
		request := file.request(identity.Holder, h.Name, h.requestSettings)
		spec.Holders = append(spec.Holders, Holder{Name: h.Name, Card: card, Request: request})
	}
	spec = spec.withSummedWeights()
	spec.Applicants, spec.AllowsFewNodes = file.applicants, file.Federation.FewNodes
	file.checkTopology()
	file.checkPortion(spec)
	if err := errors.Join(file.errs...); err != nil {
		return Spec{}, fmt.Errorf("%s: %w", path, err)
	}
	return spec, nil
}

func (c *clusterFile) refuse(format string, args ...any) {
	c.errs = append(c.errs, fmt.Errorf(format, args...))
}

func (c *clusterFile) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	c.errs = append(c.errs, kit.CheckPath("a file's name", name))
	return filepath.Join(c.dir, name)
}

func (c *clusterFile) read(name string) []byte {
	if name == "" {
		return nil
	}
	data, err := textfile.Read(c.path(name))
	c.errs = append(c.errs, err)
	return data
}

func (c *clusterFile) duration(setting, text string) time.Duration {
	d, err := time.ParseDuration(textfile.WithoutDays(cmp.Or(text, "0")))
	if err != nil || d < 0 {
		c.refuse(`federation.%s is %q: write a duration such as "150s", "10m" or "30d"`, setting, text)
	}
	return d
}

func (c *clusterFile) federation() Federation {
	t := c.Federation
	if t.LargestPortion == 0 && !t.ExposeHeavyBanks {
		t.LargestPortion = round.SafePortion
	}
	f := Federation{
		Name: t.Name, Model: model.Flat(t.Parameters), LowBits: t.LowBits,
		WholeDownloads: t.WholeDownloads, InitialDigest: t.InitialDigest,
		Profile: t.Profile, Bound: t.Bound, Tolerance: t.Tolerance,
		Differences: t.Differences, Bits: t.Bits, OuterRate: t.OuterRate, OuterMomentum: t.OuterMomentum, HasZeros: true,
		TotalWeight: t.TotalWeight, NormLimit: t.NormLimit, HolderThreshold: t.Threshold,
		Quorum: t.Quorum, LeastQuorum: t.LeastQuorum, LargestPortion: t.LargestPortion,
		NoWaitForWeight: t.LargestPortion != 0 && !t.WaitForWeight,
		Manual:          t.Manual, RetainRounds: t.RetainRounds,
		Deadline:     c.duration("deadline", t.Deadline),
		Cadence:      c.duration("cadence", t.Cadence),
		ReplaceAfter: c.duration("replace_after", t.ReplaceAfter),

		CertificateLifetime: c.duration("certificate_lifetime", t.CertificateLifetime),
	}
	switch {
	case t.Differences && t.Bound != 0:
		c.refuse("a model of differences has no bound on its weights: remove federation.bound, or make it step_bound")
	case t.Differences:
		f.Bound = cmp.Or(t.StepBound, plan.UsualStepBound)
	case t.StepBound != 0:
		c.refuse("federation.step_bound needs differences = true")
	}
	var err error
	if (t.Model == "") == (t.Parameters == 0) {
		c.refuse("set one of federation.model and federation.parameters")
	} else if t.Model != "" {
		choice := model.Choice{Local: t.Local, Share: t.Share, Pinned: t.InitialDigest}
		if t.Statement != "" {
			choice.Statement, err = ReadStatement(c.path(t.Statement))
		}
		if err == nil {
			f.Survey, err = SurveyFile(c.path(t.Model), choice)
		}
		if err != nil {
			c.refuse("federation.model: %w", err)
		} else {
			f.Model, f.HasZeros, f.modelFile = f.Survey.Layout, f.Survey.HasZeros, c.path(t.Model)
		}
	} else if t.Local != nil || t.Share != nil || t.Statement != "" {
		c.refuse("federation.statement, federation.local and federation.share name tensors of federation.model, so set that")
	}
	if data := c.read(t.KeyFile); data != nil {
		f.Key, err = ckks.ParseKey(data)
		if err != nil {
			c.refuse("federation.key_file: %w", err)
		}
	}
	if t.Deadline == "" {
		c.refuse(`federation.deadline is missing: say how long a round takes uploads, such as "150s"`)
	}
	if least := f.terms().Quorum; least < round.MinQuorum {
		c.refuse("a quorum of %d lets a bank work out another's update: set federation.quorum to at least %d",
			least, round.MinQuorum)
	}
	if f.Cadence > 0 && f.Cadence < f.Deadline {
		c.refuse("rounds cannot open every %v if each takes %v: raise federation.cadence or lower federation.deadline",
			f.Cadence, f.Deadline)
	}
	if f.Cadence > 0 && f.Manual {
		c.refuse("rounds open either on a cadence or by hand: remove federation.cadence or federation.manual")
	}
	return f
}

func (c *clusterFile) port(t nodeTable) int { return cmp.Or(t.Port, c.Defaults.Port, DefaultPort) }

func (c *clusterFile) node(t nodeTable) kit.NodeConfig {
	d, port := c.Defaults, c.port(t)
	bind, adminBind := cmp.Or(t.Bind, d.Bind, "0.0.0.0"), cmp.Or(t.AdminBind, d.AdminBind, "127.0.0.1")
	config := NewNodeConfig(t.Name, t.Host, bind, port, c.External)
	config.Zone = strings.TrimSpace(t.Zone)
	config.URL = cmp.Or(t.URL, config.URL)
	config.AdminListen = net.JoinHostPort(adminBind, strconv.Itoa(port+1))
	config.DataDir = cmp.Or(t.DataDir, d.DataDir, config.DataDir)
	config.BufferMB, config.ReserveMB = cmp.Or(t.BufferMB, d.BufferMB), cmp.Or(t.ReserveMB, d.ReserveMB)
	config.TrimURLs()

	if _, _, err := net.SplitHostPort(t.Host); t.Host == "" || err == nil || net.ParseIP(t.Host).IsUnspecified() {
		c.refuse("node %q: set host to the name or address, without a port, at which other nodes reach it", t.Name)
	}
	if port < 1 || port+PortsPerNode > 1<<16 {
		c.refuse("node %q: port must be from 1 to %d", t.Name, 1<<16-PortsPerNode)
	}
	if net.ParseIP(bind) == nil || net.ParseIP(adminBind) == nil {
		c.refuse("node %q: bind and admin_bind must be IP addresses", t.Name)
	} else if !isLoopback(adminBind) && !t.ExposeAdmin && !d.ExposeAdmin {
		c.refuse("node %q: the admin port has no authentication: leave admin_bind on loopback, "+
			"or put a firewall in front of it and set expose_admin = true", t.Name)
	}
	return config
}

// NewNodeConfig returns the settings of a node that listens on PortsPerNode
// ports of bind and is reached at host. The ledger is embedded unless external
// has endpoints.
func NewNodeConfig(name, host, bind string, port int, external kit.ExternalLedger) kit.NodeConfig {
	at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	config := kit.NodeConfig{
		Name: name, DataDir: "data",
		Listen: at(bind, 0), URL: "https://" + at(host, 0), PeerURL: "https://" + at(host, 0),
		AdminListen: at("127.0.0.1", 1),
		Ledger:      kit.LedgerConfig{External: external},
	}
	if len(external.Endpoints) == 0 {
		config.Ledger.ListenClient, config.Ledger.ClientURL = at(bind, 2), "https://"+at(host, 2)
		config.Ledger.ListenPeer, config.Ledger.PeerURL = at(bind, 3), "https://"+at(host, 3)
	}
	return config
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (c *clusterFile) checkTopology() {
	zones := map[string]int{}
	for i, a := range c.Nodes {
		if !a.Spare {
			zones[round.ZoneKey(a.Zone)]++
		}
		if isLoopback(a.Host) != isLoopback(c.Nodes[0].Host) {
			c.refuse("nodes %q and %q could not reach each other: do not mix loopback hosts with others",
				c.Nodes[0].Name, a.Name)
		}
		for _, b := range c.Nodes[:i] {
			if a.Zone != b.Zone && round.ZoneKey(a.Zone) == round.ZoneKey(b.Zone) {
				c.refuse("the zones %q of node %q and %q of node %q differ only in case or spaces: write them alike",
					b.Zone, b.Name, a.Zone, a.Name)
			}
			isShared := a.URL != "" && strings.TrimSuffix(a.URL, "/") == strings.TrimSuffix(b.URL, "/")
			if u, err := url.Parse(a.URL); err == nil && isShared && net.ParseIP(u.Hostname()) == nil {
				c.refuse("nodes %q and %q share a url, so a load balancer could not tell them apart: "+
					"give each its own host name there", b.Name, a.Name)
			}
			if gap := c.port(a) - c.port(b); a.Host == b.Host && gap > -PortsPerNode && gap < PortsPerNode {
				c.refuse("nodes %q and %q share a host: set their ports at least %d apart", b.Name, a.Name, PortsPerNode)
			}
		}
	}
	switch {
	case len(zones) > 1 && zones[""] > 0:
		c.refuse("some nodes have no zone: give one to every node, or to none")
	case len(zones) == 2:
		c.refuse("with two zones, one holds two of a shard's three replicas, and its loss stops every round: " +
			"use three zones, or one")
	}
	if e := c.External; len(e.Endpoints) == 0 && e.CertFile+e.KeyFile+e.CAFile != "" {
		c.refuse("external_ledger has no endpoints: list them, or remove the table")
	}
}
