package dealer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// TrialName is the name of a trial cluster's federation.
const TrialName = "dev"

// Spec describes a federation and its cluster.
type Spec struct {
	Federation Federation
	Banks      []Bank
	Nodes      []Node
	Operators  []Operator // none means DefaultOperator
	Readers    []Operator // can give no order
	Spares     []Node     // get kits with which to join later, and are in no other kit
	Holders    []Holder   // none means that uploads' keys come from the banks' shared secret

	// CA, unless it is "", is a folder with the two certificate authorities. Otherwise the dealer makes them.
	CA string
	// Applicants has everybody above, if the Spec is from a cluster file.
	Applicants []Applicant
	// AllowsFewNodes says that the cluster file accepts the risks of fewer than five nodes.
	AllowsFewNodes bool
}

// Federation is what the banks average, and the rules of their rounds.
type Federation struct {
	Name  string
	Model model.Layout
	// Survey is that of the model's file, if a cluster file names one.
	Survey    *model.Survey
	modelFile string
	// WholeDownloads is the one in kit.Federation.
	WholeDownloads *bool
	// InitialDigest is the one in kit.Federation.
	InitialDigest round.Hash

	Profile   plan.Profile
	Bound     float64
	Tolerance float64 // 0 is plan.DefaultTolerance, or 1e-3 for differences
	// These four are as in plan.Request. With Differences, Bound is the step bound.
	Differences              bool
	Bits                     int
	OuterRate, OuterMomentum float32
	// HasZeros says that some of the model's first weights are exactly zero.
	HasZeros bool
	// TotalWeight plans the key for more than the banks' caps add up to, which
	// leaves room to enrol others.
	TotalWeight uint64
	// NormLimit is the largest L2 norm of an update, and needs key holders. HolderThreshold
	// is how many of them must take part; 0 is 70%, rounded up.
	NormLimit       float64
	HolderThreshold int
	// Key is a ceremony's key. If it is nil, the dealer draws one.
	Key *ckks.Key
	// CertificateLifetime is identity.DefaultLifetime unless it is given.
	CertificateLifetime time.Duration

	// LeastQuorum and LargestPortion are the terms in the banks' kits. The least quorum
	// is Quorum unless it is given.
	LeastQuorum, LargestPortion int
	// TwoOperators is as in policy.Genesis. A cluster file with several operators has it unless it says otherwise.
	TwoOperators bool
	// NoWaitForWeight is as in policy.Settings. A cluster file has it unless it says otherwise.
	NoWaitForWeight bool

	// The remaining settings mean the same as those in policy.Settings.
	Quorum       int
	Deadline     time.Duration
	Cadence      time.Duration
	Manual       bool
	RetainRounds int
	ReplaceAfter time.Duration
	GroupBanks   int
	LowBits      int
	AlwaysCut    bool
}

// Bank is a member of the first roster.
type Bank struct {
	Name string
	// Least and Cap are the lowest and the highest weight that it may declare.
	// A Least of 0 means 1.
	Least, Cap uint64
	// Request is what 'sealedsum join request' wrote. With one, the dealer writes an
	// answer that is not secret. Without, it makes the private keys and a whole kit.
	Request []byte
}

// Operator runs the cluster and holds no secret key.
type Operator struct {
	Name    string
	Request []byte // as in Bank
}

// Node is an aggregator. Deal fills in Config.Ledger.Seeds.
type Node struct {
	Config  kit.NodeConfig
	Request []byte // as in Bank
}

func (s Spec) operators() []Operator {
	if len(s.Operators) == 0 {
		return []Operator{{Name: DefaultOperator}}
	}
	return s.Operators
}

func (s Spec) authority() (*identity.Authority, error) {
	if s.CA != "" {
		return identity.ImportAuthority(s.CA)
	}
	return identity.NewAuthority(s.Federation.Name)
}

func (s Spec) check() error {
	if s.Federation.Name == "" {
		return errors.New("the federation needs a name")
	}
	if err := s.Federation.Model.Check(); err != nil {
		return err
	}
	if len(s.Banks) == 0 {
		return errors.New("the federation has no banks: add some")
	}
	var names []string
	for _, bank := range s.Banks {
		names = append(names, bank.Name)
		if bank.Cap == 0 {
			return fmt.Errorf("bank %q has no weight cap: set it to at least 1", bank.Name)
		} else if bank.Least > bank.Cap {
			return fmt.Errorf("the least weight of bank %q is above its cap: lower the one or raise the other", bank.Name)
		}
	}
	for _, operator := range slices.Concat(s.operators(), s.Readers) {
		names = append(names, operator.Name)
	}
	for _, node := range slices.Concat(s.Nodes, s.Spares) {
		names = append(names, node.Config.Name)
	}
	for _, h := range s.Holders {
		names = append(names, h.Name)
	}
	if len(s.Holders) > 0 && s.Federation.Profile != plan.Compact {
		return errors.New("key holders need the compact profile")
	}
	slices.Sort(names)
	for i, name := range names {
		if err := identity.CheckName(name); err != nil {
			return err
		}
		if i > 0 && names[i-1] == name {
			return fmt.Errorf("%q is used twice: give each bank, node and operator its own name", name)
		}
	}
	return nil
}

// withSummedWeights gives every bank a cap and a least weight of 1, if the model is summed.
func (s Spec) withSummedWeights() Spec {
	if !s.Federation.Model.Summed() {
		return s
	}
	s.Banks = slices.Clone(s.Banks)
	for i := range s.Banks {
		s.Banks[i].Least, s.Banks[i].Cap = 1, 1
	}
	return s
}

// Roster returns the weights that the banks may declare.
func (s Spec) Roster() (roster residue.Roster) {
	for _, bank := range s.Banks {
		roster = append(roster, residue.WeightRange{Least: bank.Least, Cap: bank.Cap})
	}
	return roster
}

// Request returns what the federation needs of its key. It plans for the least
// quorum that the banks agreed to, so that an operator can go down that far.
func (s Spec) Request() plan.Request {
	f := s.Federation
	if f.Differences {
		f.Tolerance = cmp.Or(f.Tolerance, plan.Limits{}.ForKind(true).Tolerance)
	}
	return plan.Request{
		Profile:     f.Profile,
		Bound:       f.Bound,
		Tolerance:   cmp.Or(f.Tolerance, plan.DefaultTolerance(f.Bound)),
		TotalWeight: f.TotalWeight,
		NormLimit:   f.NormLimit,
		Differences: f.Differences, Bits: f.Bits, OuterRate: f.OuterRate, OuterMomentum: f.OuterMomentum,
	}.ForLayout(f.Model).ForZeros(f.HasZeros).ForRoster(s.Roster(), min(cmp.Or(f.LeastQuorum, f.Quorum), f.Quorum))
}

// key returns the ceremony's key if it suits the federation, or draws one.
func (s Spec) key() (*ckks.Key, error) {
	f, request := s.Federation, s.Request()
	if f.Key == nil {
		p, err := plan.New(request)
		if err != nil {
			return nil, err
		}
		return ckks.GenerateKey(p)
	}
	p := f.Key.Plan()
	if request.Summed {
		request.Bound, request.Tolerance = p.Bound, p.Tolerance
	}
	if err := request.Limits().Admit(p); err != nil && (p.Differences || request.Differences) {
		return nil, fmt.Errorf("the key does not suit the federation's settings, since %w: have one made for them", err)
	}
	if p.Blocks < request.Blocks {
		return nil, errors.New("the key has too few flags for the model's tensors: have one made from this cluster file")
	}
	if p.Profile != request.Profile || p.Summed != request.Summed || p.Parameters != request.Parameters ||
		p.Bound != request.Bound || p.NormLimit != request.NormLimit ||
		p.ResultError() > request.Tolerance || p.Residue.MaxWeight < request.TotalWeight {
		return nil, fmt.Errorf(
			"the key is for profile %s, %d parameters, bound %g, a norm limit of %g, an error of %g and a total weight of %d: "+
				"make the federation's settings agree with it, or have a key made for them",
			p.Profile, p.Parameters, p.Bound, p.NormLimit, p.ResultError(), p.Residue.MaxWeight)
	}
	return f.Key, p.Residue.CheckRoster(s.Roster(), request.Quorum)
}

func (s Spec) genesis(key *ckks.Key) policy.Genesis {
	f := s.Federation
	g := policy.Genesis{Terms: f.terms(), TwoOperators: f.TwoOperators, Settings: policy.Settings{
		Key:          sharing.ForNodes(key),
		Quorum:       f.Quorum,
		Deadline:     f.Deadline,
		Cadence:      f.Cadence,
		Manual:       f.Manual,
		RetainRounds: f.RetainRounds,
		ReplaceAfter: f.ReplaceAfter, GroupBanks: f.GroupBanks, LowBits: f.LowBits, AlwaysCut: f.AlwaysCut,
		NoWaitForWeight: f.NoWaitForWeight, ForJobs: f.Model.IsForTrees(),
	}}
	for _, bank := range s.Banks {
		g.Members = append(g.Members, policy.Member{Bank: round.Bank(bank.Name), Least: bank.Least, Cap: bank.Cap})
	}
	g.Nodes = s.founders()
	return g
}

func (f Federation) notAfter() time.Time {
	return time.Now().Add(cmp.Or(f.CertificateLifetime, identity.DefaultLifetime)).UTC().Truncate(time.Second)
}

func (f Federation) terms() round.Terms {
	return round.Terms{Quorum: cmp.Or(f.LeastQuorum, f.Quorum), LargestPortion: f.LargestPortion}
}

func (s Spec) founders() (nodes []round.Node) {
	for _, node := range s.Nodes {
		nodes = append(nodes, node.Config.Record())
	}
	return nodes
}

func (s Spec) public() kit.Federation {
	f := kit.Federation{Name: s.Federation.Name, Model: s.Federation.Model, Terms: s.Federation.terms()}
	f.WholeDownloads = s.Federation.WholeDownloads
	f.InitialDigest, f.TwoOperators = s.Federation.InitialDigest, s.Federation.TwoOperators
	for _, node := range s.Nodes {
		f.AddNode(node.Config)
	}
	return f
}

// seeds lists every node's ledger addresses, or none if the ledger is external.
// The nodes choose their voters among themselves.
func (s Spec) seeds() []kit.LedgerPeer {
	var seeds []kit.LedgerPeer
	for _, node := range s.Nodes {
		if c := node.Config; len(c.Ledger.External.Endpoints) == 0 {
			seeds = append(seeds, c.Seed())
		}
	}
	return seeds
}
