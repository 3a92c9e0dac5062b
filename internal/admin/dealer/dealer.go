// Package dealer writes a federation's kits.
//
// It STANDS IN FOR THE CONSORTIUM'S KEY CEREMONY. Whoever runs it sees the
// banks' secret key, so it must never run on a machine of the nodes' operator.
// A real ceremony's key file can be imported instead of drawing a new one.
//
// A deal is one folder:
//
//	authority/        the certificate authorities' keys, the banks' keys, and a register of the members
//	answers/          NAME.answer for everybody who sent a request; see package mail
//
// For anybody who sent none, the dealer makes the private keys and a whole kit:
//
//	banks/NAME/       the only kits that hold the secret key
//	nodes/NAME/
//	holders/NAME/     key holders, if there are any
//	readers/NAME/     backup jobs, if there are any
//	operator/         the operator called "operator"; others are in operators/NAME/
package dealer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Notice is shown to whoever deals a cluster for a test.
const Notice = "The test dealer drew the banks' secret key, standing in for the consortium's key ceremony."

// DrewSecret is shown to whoever draws a secret for a real federation.
const DrewSecret = "The banks' secret was drawn on this machine, which must be neither a node nor an operator's."

// DefaultOperator is the operator of a federation that names none.
const DefaultOperator = "operator"

var folders = []string{"answers", "authority", "banks", "holders", "nodes", "operator", "operators", "readers"}

// AuthorityDir returns the authority's folder in a deal.
func AuthorityDir(out string) string { return filepath.Join(out, "authority") }

// BankDir returns a bank's kit in a deal.
func BankDir(out, name string) string { return filepath.Join(out, "banks", name) }

// NodeDir returns a node's kit in a deal.
func NodeDir(out, name string) string { return filepath.Join(out, "nodes", name) }

// ReaderDir returns a reader's kit in a deal.
func ReaderDir(out, name string) string { return filepath.Join(out, "readers", name) }

// OperatorDir returns an operator's kit in a deal.
func OperatorDir(out, name string) string {
	if name == DefaultOperator {
		return filepath.Join(out, name)
	}
	return filepath.Join(out, "operators", name)
}

// A deal is written in draftDir, which is renamed to dealtDir once it is whole. Its folders then move up.
const draftDir, dealtDir = ".draft", ".dealt"

// Deal checks spec and writes every kit under out. If it fails or is killed, it leaves no part
// of a kit to be used, and calling it again finishes the job. It returns the banks' key.
func Deal(spec Spec, out string) (*ckks.Key, error) {
	spec = spec.withSummedWeights()
	if err := spec.check(); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(out, 0o700); err != nil {
		return nil, err
	}
	unlock, err := durable.Lock(out)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Lstat(filepath.Join(out, dealtDir)); err == nil {
		return finishEarlierDeal(spec, out)
	}
	for _, folder := range folders {
		if _, err := os.Lstat(filepath.Join(out, folder)); err == nil {
			return nil, errHoldsKits(out)
		}
	}
	draft := filepath.Join(out, draftDir)
	if err := os.RemoveAll(draft); err != nil {
		return nil, err
	}
	defer os.RemoveAll(draft)
	key, err := deal(spec, draft)
	if err != nil {
		return nil, err
	}
	if err := durable.Rename(draft, filepath.Join(out, dealtDir)); err != nil {
		return nil, err
	}
	return key, moveUp(out)
}

func errHoldsKits(out string) error {
	return fmt.Errorf("%s already holds kits, and their keys cannot be made again: choose an empty folder", out)
}

func moveUp(out string) error {
	for _, folder := range folders {
		err := durable.Rename(filepath.Join(out, dealtDir, folder), filepath.Join(out, folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.Remove(filepath.Join(out, dealtDir))
}

// finishEarlierDeal completes a deal that was cut short when it was whole. That succeeds only if it was of this spec.
func finishEarlierDeal(spec Spec, out string) (*ckks.Key, error) {
	if err := moveUp(out); err != nil {
		return nil, err
	}
	d, err := Open(AuthorityDir(out))
	if err != nil {
		return nil, err
	}
	if spec.genesis(d.Key()).Hash() != d.federation {
		return nil, errHoldsKits(out)
	}
	return d.Key(), nil
}

func deal(spec Spec, out string) (*ckks.Key, error) {
	key, err := spec.key()
	if err == nil {
		key, err = spec.withHolders(key, out)
	}
	if err != nil {
		return nil, err
	}
	genesis := spec.genesis(key)
	if _, err := genesis.Head(); err != nil {
		return nil, err
	}
	if _, err := genesis.Policy(nil); err != nil {
		return nil, err
	}
	if err := genesis.Settings.CheckLimits(); err != nil {
		return nil, err
	}
	return key, write(spec, key, genesis, out)
}

func write(spec Spec, key *ckks.Key, genesis policy.Genesis, out string) error {
	federation := spec.public()
	federation.Genesis, federation.Plan = genesis.Hash(), key.Plan().Request
	federation.LayoutSecret = make([]byte, 32)
	_, _ = rand.Read(federation.LayoutSecret) // It never fails.
	federation.Founding = kit.Founding{Banks: len(spec.Banks), Expires: spec.Federation.notAfter()}
	authority, err := spec.authority()
	if err != nil {
		return err
	}
	d, err := create(AuthorityDir(out), authority, federation, genesis, key)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	seeds := spec.seeds()
	for _, node := range spec.Nodes {
		group.Go(func() error { return d.writeFounderKit(out, node, seeds, genesis) })
	}
	for _, node := range spec.Spares {
		group.Go(func() error { return d.writeSpareKit(out, node, seeds) })
	}
	for _, operator := range spec.operators() {
		group.Go(func() error { return d.OperatorKit(OperatorDir(out, operator.Name), operator) })
	}
	for _, reader := range spec.Readers {
		group.Go(func() error { return d.readerKit(ReaderDir(out, reader.Name), reader) })
	}
	for _, bank := range spec.Banks {
		group.Go(func() error { return d.BankKit(BankDir(out, bank.Name), bank) })
	}
	for _, h := range spec.Holders {
		group.Go(func() error { return d.HolderKit(HolderDir(out, h.Name), h) })
	}
	return group.Wait()
}

// Add deals one bank, node, operator or key holder that spec has gained since it was dealt
// into out, or that has sent a new request. It needs only the authority's folder. It returns
// the kit's folder, which it writes only if there is no request.
func Add(spec Spec, out, name string) (string, error) {
	if err := spec.check(); err != nil {
		return "", err
	}
	d, err := Open(AuthorityDir(out))
	if err != nil {
		return "", err
	}
	d.notAfter = spec.Federation.notAfter()
	for _, node := range spec.Nodes {
		if node.Config.Name == name {
			node.Config.Ledger.Seeds = spec.seeds()
			if err := d.NodeKit(NodeDir(out, name), node); err != nil {
				return "", err
			}
			return NodeDir(out, name), AddNodeToKits(out, node.Config)
		}
	}
	for _, node := range spec.Spares {
		if node.Config.Name == name {
			return NodeDir(out, name), d.writeSpareKit(out, node, spec.seeds())
		}
	}
	for _, operator := range spec.operators() {
		if operator.Name == name {
			return OperatorDir(out, name), d.OperatorKit(OperatorDir(out, name), operator)
		}
	}
	for _, reader := range spec.Readers {
		if reader.Name == name {
			return ReaderDir(out, name), d.readerKit(ReaderDir(out, name), reader)
		}
	}
	for _, bank := range spec.Banks {
		if bank.Name == name {
			return BankDir(out, name), d.BankKit(BankDir(out, name), bank)
		}
	}
	for _, h := range spec.Holders {
		if h.Name == name {
			return HolderDir(out, name), d.HolderKit(HolderDir(out, name), h)
		}
	}
	return "", fmt.Errorf("no bank, holder, node or operator is called %q: add it to the cluster file first", name)
}

// Dealer admits further members to a federation that exists, and writes to those that it has.
type Dealer struct {
	dir        string
	authority  *identity.Authority
	dealt      kit.Federation
	federation round.Hash
	genesis    policy.Genesis // without its founders
	keys       []generation   // oldest first

	// notAfter is when the certificates of new members expire, and edition is that of their letters.
	notAfter time.Time
	edition  func() (uint64, error)
}

func create(
	dir string, authority *identity.Authority, federation kit.Federation, genesis policy.Genesis, key *ckks.Key,
) (*Dealer, error) {
	if err := authority.Save(dir); err != nil {
		return nil, err
	}
	genesis.Nodes = nil
	err := errors.Join(federation.Write(dir), kit.WriteGenesis(dir, genesis),
		kit.InstallKey(dir, key.ID(), key.Marshal(), 0), durable.MkdirAll(filepath.Join(dir, registerDir), 0o700))
	if err != nil {
		return nil, err
	}
	d, err := Open(dir)
	if err == nil {
		d.notAfter = federation.Founding.Expires
	}
	return d, err
}

// Open reads the authority folder of a deal.
func Open(authorityDir string) (*Dealer, error) {
	authority, err := identity.LoadAuthority(authorityDir)
	if err != nil {
		return nil, err
	}
	federation, err := kit.ReadFederation(authorityDir)
	if err != nil {
		return nil, err
	}
	d := &Dealer{dir: authorityDir, authority: authority, dealt: federation, federation: federation.Genesis}
	d.edition = sync.OnceValues(d.nextEdition)
	d.genesis, err = kit.ReadGenesis(authorityDir)
	if err != nil {
		return nil, err
	}
	return d, d.readKeys()
}

// BankKit writes a bank's kit into dir, or answers its request. It does not enrol the bank.
func (d *Dealer) BankKit(dir string, bank Bank) error {
	return d.issue(dir, identity.Subject{Role: identity.Bank, Name: bank.Name}, bank.Request, noFiles)
}

// OperatorKit is BankKit for an operator.
func (d *Dealer) OperatorKit(dir string, operator Operator) error {
	return d.issue(dir, identity.Subject{Role: identity.Operator, Name: operator.Name}, operator.Request, noFiles)
}

func (d *Dealer) readerKit(dir string, reader Operator) error {
	return d.issue(dir, identity.Subject{Role: identity.Reader, Name: reader.Name}, reader.Request, noFiles)
}

// NodeKit is BankKit for a node that joins a running cluster.
func (d *Dealer) NodeKit(dir string, node Node) error {
	if err := d.checkNoneIsStruckOff([]Node{node}); err != nil {
		return err
	}
	return d.nodeKit(dir, node, d.genesis)
}

func (d *Dealer) writeSpareKit(out string, node Node, seeds []kit.LedgerPeer) error {
	if len(node.Config.Ledger.External.Endpoints) == 0 {
		node.Config.Ledger.Seeds = append(slices.Clone(seeds), node.Config.Seed())
	}
	return d.NodeKit(NodeDir(out, node.Config.Name), node)
}

func (d *Dealer) nodeKit(dir string, node Node, genesis policy.Genesis) error {
	config := node.Config
	if err := config.Check(); err != nil {
		return fmt.Errorf("node %s: %w", config.Name, err)
	}
	subject := identity.Subject{Role: identity.Node, Name: config.Name, Hosts: hostsOf(config)}
	return d.issue(dir, subject, node.Request, func(dir string) error {
		return errors.Join(config.Write(dir), kit.WriteGenesis(dir, genesis))
	})
}

func hostsOf(c kit.NodeConfig) []string {
	var hosts []string
	for _, address := range []string{c.URL, c.PeerURL, c.Ledger.ClientURL, c.Ledger.PeerURL} {
		if u, err := url.Parse(address); err == nil && u.Host != "" && !slices.Contains(hosts, u.Hostname()) {
			hosts = append(hosts, u.Hostname())
		}
	}
	return hosts
}
