package kit

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// NodeConfig is a node's node.toml. A zero limit means the default.
type NodeConfig struct {
	Name        string `toml:"name" comment:"Must match the certificate."`
	Zone        string `toml:"zone" comment:"Nodes that can fail together share a zone."`
	Listen      string `toml:"listen" comment:"The listener for banks, operators and other nodes. Mutual TLS."`
	URL         string `toml:"url" comment:"Where banks reach that listener."`
	PeerURL     string `toml:"peer_url" comment:"Where other nodes reach it."`
	AdminListen string `toml:"admin_listen" comment:"Status page, metrics and health. No authentication, so the page is served only over loopback."`
	// Profiling shows where a node spends its time and memory. No gain or cost was measured. It is off because the
	// admin port has no authentication, and a node does not need it to run. Turn it on while you study a slow node. No
	// journal entry covers it: see docs/monitoring.md.
	Profiling bool   `toml:"profiling" comment:"Serve /debug/pprof/ there too, over loopback."`
	DataDir   string `toml:"data_dir" comment:"Absolute, or relative to this file."`
	BufferMB  int    `toml:"buffer_mb" comment:"Memory for pieces in flight. 0 is the default."`
	ReserveMB int    `toml:"reserve_mb" comment:"Disk space that pieces never take. 0 is the default."`
	// AuditLog is absolute, or relative to the data folder. AuditMB is the disk that it and its older files may take.
	AuditLog string       `toml:"audit_log,omitempty"`
	AuditMB  int          `toml:"audit_mb,omitempty"`
	Ledger   LedgerConfig `toml:"ledger"`
}

// LedgerConfig says where the ledger is: embedded in the nodes, found through
// Seeds, or in an existing etcd cluster.
type LedgerConfig struct {
	ListenClient string         `toml:"listen_client,omitempty"` // host:port
	ListenPeer   string         `toml:"listen_peer,omitempty"`   // host:port
	ClientURL    string         `toml:"client_url,omitempty"`
	PeerURL      string         `toml:"peer_url,omitempty"`
	Seeds        []LedgerPeer   `toml:"seeds,omitempty" comment:"A node through which to find the ledger."`
	External     ExternalLedger `toml:"external,omitempty"`
}

// LedgerPeer is the ledger addresses of a node, which may or may not vote now.
type LedgerPeer struct {
	Name      string `toml:"name"`
	Zone      string `toml:"zone"`
	ClientURL string `toml:"client_url"`
	PeerURL   string `toml:"peer_url"`
}

// ExternalLedger is an existing etcd cluster. Its files default to the node's
// own certificate and key, and the node CA.
type ExternalLedger struct {
	Endpoints []string `toml:"endpoints,omitempty"`
	CertFile  string   `toml:"cert_file,omitempty"`
	KeyFile   string   `toml:"key_file,omitempty"`
	CAFile    string   `toml:"ca_file,omitempty"`
}

// Address is the node's entry in federation.json.
func (c NodeConfig) Address() Address { return Address{Name: c.Name, URL: c.URL} }

// Seed is the node's entry among other nodes' seeds.
func (c NodeConfig) Seed() LedgerPeer {
	return LedgerPeer{Name: c.Name, Zone: c.Zone, ClientURL: c.Ledger.ClientURL, PeerURL: c.Ledger.PeerURL}
}

// Record is the node's entry in the ledger, before it has joined.
func (c NodeConfig) Record() round.Node {
	return round.Node{
		Name: round.NodeName(c.Name), Zone: c.Zone, URL: c.URL, PeerURL: c.PeerURL,
		LedgerClientURL: c.Ledger.ClientURL, LedgerPeerURL: c.Ledger.PeerURL,
	}
}

// OpenNode reads a node's kit, and refuses one that holds a secret key. In the
// configuration that it returns, every path is absolute.
func OpenNode(dir string) (*Kit, NodeConfig, error) {
	k, config, err := OpenNodeOfAnyAge(dir)
	if err == nil {
		err = k.Credentials.CheckExpiry()
	}
	if err != nil {
		return nil, NodeConfig{}, err
	}
	return k, config, nil
}

// OpenNodeOfAnyAge is OpenNode, but takes a certificate that has expired.
func OpenNodeOfAnyAge(dir string) (*Kit, NodeConfig, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, NodeConfig{}, err
	}
	k, err := Open(dir)
	if err != nil {
		return nil, NodeConfig{}, err
	}
	self := k.Credentials.Self()
	if self.Role == identity.Bank {
		return nil, NodeConfig{}, fmt.Errorf("%s is the kit of %s, and a node must never hold the secret key: "+
			"take it off this machine and use a node's kit", dir, self)
	} else if self.Role != identity.Node {
		return nil, NodeConfig{}, fmt.Errorf("%s is the kit of %s: use a node's kit", dir, self)
	}
	if identity.IsLocked(dir) {
		return nil, NodeConfig{}, errors.New("a node's ledger cannot read an encrypted key: run " +
			"'sealedsum kit decrypt'")
	}
	config, err := ReadNodeConfig(dir)
	if err != nil {
		return nil, NodeConfig{}, err
	}
	if config.Name != self.Name {
		return nil, NodeConfig{}, fmt.Errorf("%s names %q, but the certificate is that of %s: do not mix two kits",
			NodeFile, config.Name, self)
	}
	config.resolvePaths(dir)
	// A caller's text in the log could pass for a secret key, and keep the node from starting.
	if isWithin(config.AuditLog, dir) && !isWithin(config.AuditLog, config.DataDir) {
		return nil, NodeConfig{}, fmt.Errorf("audit_log in %s is in the kit: name a file in the data folder, "+
			"or outside the kit", NodeFile)
	}
	k, err = OpenWithState(dir, config.DataDir)
	if err != nil {
		return nil, NodeConfig{}, err
	}
	if external := &config.Ledger.External; external.CAFile == filepath.Join(dir, identity.NodeCAFile) {
		if external.CAFile, err = k.Credentials.NodeCAPath(); err != nil {
			return nil, NodeConfig{}, err
		}
	}
	if err := refuseSecretKeys(dir, config.DataDir); err != nil {
		return nil, NodeConfig{}, err
	}
	return k, config, nil
}

func isWithin(path, dir string) bool {
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// ReadNodeConfig reads and checks the node.toml in dir, as it is written.
func ReadNodeConfig(dir string) (NodeConfig, error) {
	path := filepath.Join(dir, NodeFile)
	var config NodeConfig
	if err := ReadTOML(path, &config); err != nil {
		return NodeConfig{}, err
	}
	config.TrimURLs()
	if err := config.Check(); err != nil {
		return NodeConfig{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// TrimURLs drops the final slash with which a browser shows an address.
func (c *NodeConfig) TrimURLs() {
	urls := []*string{&c.URL, &c.PeerURL, &c.Ledger.ClientURL, &c.Ledger.PeerURL}
	for i := range c.Ledger.Seeds {
		urls = append(urls, &c.Ledger.Seeds[i].ClientURL, &c.Ledger.Seeds[i].PeerURL)
	}
	for i := range c.Ledger.External.Endpoints {
		urls = append(urls, &c.Ledger.External.Endpoints[i])
	}
	for _, address := range urls {
		*address = strings.TrimSuffix(*address, "/")
	}
}

func (c *NodeConfig) resolvePaths(dir string) {
	resolve := func(path *string, fallback string) {
		if *path == "" {
			*path = fallback
		}
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	resolve(&c.DataDir, "data")
	if !filepath.IsAbs(c.AuditLog) {
		c.AuditLog = filepath.Join(c.DataDir, cmp.Or(c.AuditLog, "audit.jsonl"))
	}
	if external := &c.Ledger.External; len(external.Endpoints) > 0 {
		resolve(&external.CertFile, identity.CertFile)
		resolve(&external.KeyFile, identity.KeyFile)
		resolve(&external.CAFile, identity.NodeCAFile)
	}
}

// Check reports every setting that is malformed or unsafe.
func (c NodeConfig) Check() error {
	errs := []error{
		identity.CheckName(c.Name),
		checkListen("listen", c.Listen),
		checkListen("admin_listen", c.AdminListen),
		checkURL("url", c.URL),
		checkURL("peer_url", c.PeerURL),
		CheckPath("data_dir", c.DataDir),
		CheckPath("audit_log", c.AuditLog),
		c.Ledger.check(),
	}
	const leastAuditMB = 5
	if c.AuditMB != 0 && c.AuditMB < leastAuditMB {
		errs = append(errs, fmt.Errorf("audit_mb must be at least %d, or 0 for the default", leastAuditMB))
	}
	if c.BufferMB < 0 || c.ReserveMB < 0 {
		errs = append(errs, errors.New("buffer_mb and reserve_mb cannot be negative: use 0 for the default"))
	}
	return errors.Join(errs...)
}

func (l LedgerConfig) check() error {
	if (len(l.Seeds) > 0) == (len(l.External.Endpoints) > 0) {
		return errors.New("set either ledger.seeds or ledger.external.endpoints, and not both")
	}
	errs := []error{
		CheckPath("cert_file", l.External.CertFile), CheckPath("key_file", l.External.KeyFile),
		CheckPath("ca_file", l.External.CAFile),
	}
	for _, endpoint := range l.External.Endpoints {
		errs = append(errs, checkURL("ledger.external.endpoints", endpoint))
	}
	for _, seed := range l.Seeds {
		errs = append(errs, checkURL("ledger.seeds.client_url", seed.ClientURL),
			checkURL("ledger.seeds.peer_url", seed.PeerURL))
	}
	if len(l.Seeds) > 0 {
		errs = append(errs,
			checkListen("ledger.listen_client", l.ListenClient), checkListen("ledger.listen_peer", l.ListenPeer),
			checkURL("ledger.client_url", l.ClientURL), checkURL("ledger.peer_url", l.PeerURL))
	}
	return errors.Join(errs...)
}

func checkListen(setting, address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return fmt.Errorf("%s is %q: write it as host:port", setting, address)
	}
	return nil
}

func checkURL(setting, address string) error {
	if u, err := url.Parse(address); err != nil || u.Scheme != "https" || u.Hostname() == "" || u.Path != "" {
		return fmt.Errorf("%s is %q: write it as https://host:port, since every link uses TLS", setting, address)
	}
	return nil
}
