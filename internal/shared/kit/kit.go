// Package kit reads and edits kits. A kit is a folder with all that its owner needs:
//
//	cert.pem, key.pem            who the owner is
//	seal-key.pem                 opens what the authority seals to it
//	node-ca.pem, member-ca.pem   whom it trusts
//	federation.json              the model's layout, the terms, and where the nodes are
//	choices.json                 what its owner has chosen for itself, which goes before federation.json
//	keys/*.pem                   banks only: the federation's secret keys
//	state/                       banks only: what the bank remembers, unless it names another folder
//	node.toml                    nodes only: addresses, folders and limits
//	genesis.json                 nodes only: the first roster, settings and terms
package kit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// The files of a kit, besides those that package identity reads.
const (
	FederationFile = "federation.json"
	NodeFile       = "node.toml"
	GenesisFile    = "genesis.json"
	StateDir       = "state"
	KeysDir        = "keys"
)

// Federation is what every owner knows before it reaches a node.
type Federation struct {
	Name string `json:"name"`
	// Genesis is the hash of genesis.json, where the chain of operators' orders starts.
	Genesis round.Hash   `json:"genesis"`
	Model   model.Layout `json:"model"`
	Terms   Terms        `json:"terms"`
	Nodes   []Address    `json:"nodes"`
	// LayoutSecret is that of [model.Layout.Sealed]. A federation that 0.1.0 dealt has none.
	LayoutSecret []byte `json:"layout_secret,omitempty"`
	// TwoOperators is as in the genesis.
	TwoOperators bool `json:"two_operators,omitempty"`
	// Zones has the nodes' zones by their names, so that a bank passes over a silent site even in its first call.
	Zones map[string]string `json:"zones,omitempty"`
	// InitialDigest, if set, is the SHA-256 of the weights from which every bank must start.
	InitialDigest round.Hash `json:"initial_digest,omitzero"`
	// WholeDownloads counts as true unless it is false. See [Federation.AsksForLowBits].
	WholeDownloads *bool `json:"whole_downloads,omitempty"`
	// Plan is what the dealt key was planned for. An operator plans further models like it.
	Plan plan.Request `json:"plan,omitzero"`
	// Accepted has, by model, each change of limits that a bank has consented to, oldest first.
	Accepted map[string][]plan.Limits `json:"accepted_plans,omitempty"`
	// AcceptedKeys are those to which a bank has consented although they differ from the key before.
	AcceptedKeys []round.KeyID `json:"accepted_keys,omitempty"`
	// AcceptedShares has, by model, patterns for the tensors that were local and that a bank has consented to share.
	AcceptedShares map[string][]string `json:"accepted_shares,omitempty"`
	// AcceptedRoles likewise has those that may become buffers, or cease to be.
	AcceptedRoles map[string]model.Roles `json:"accepted_roles,omitempty"`
	// Founding says how many banks were dealt first, and when their first certificates expire.
	Founding Founding `json:"founding,omitzero"`
}

// Public returns what nodes, key holders and readers may know.
func (f Federation) Public() Federation {
	f.Model, f.LayoutSecret = f.Model.Sealed(f.LayoutSecret), nil
	return f
}

// AsksForLowBits reports whether a bank shortens its downloads, which tells nodes whether the average has moved far.
// It is off by default: see whole_downloads in internal/admin/dealer/clusterfile.go, and journal/low-bits.md.
func (f *Federation) AsksForLowBits() bool { return f.WholeDownloads != nil && !*f.WholeDownloads }

// Founding describes a federation's first deal.
type Founding struct {
	Banks   int       `json:"banks"`
	Expires time.Time `json:"expires"`
}

// Terms are what the bank has agreed to. It holds the cluster to them, whatever
// the nodes or the operators say later.
type Terms = round.Terms

// Address is where banks and operators reach a node.
type Address struct {
	Name string `json:"name"`
	URL  string `json:"url"`
}

// AddNode lists a node, in place of any other of that name.
func (f *Federation) AddNode(node NodeConfig) {
	f.Nodes = append(slices.DeleteFunc(f.Nodes, func(a Address) bool { return a.Name == node.Name }), node.Address())
	delete(f.Zones, node.Name)
	if node.Zone == "" {
		return
	}
	if f.Zones == nil {
		f.Zones = map[string]string{}
	}
	f.Zones[node.Name] = node.Zone
}

type federationFile struct {
	Version int `json:"version"`
	Federation
}

// Encode returns the contents of federation.json.
func (f Federation) Encode() ([]byte, error) {
	text, err := json.MarshalIndent(federationFile{version.Kit.Current, f}, "", "  ")
	return append(text, '\n'), err
}

// ReadFederation reads the federation.json in dir, with its owner's [Choices] in place of what was dealt.
func ReadFederation(dir string) (Federation, error) {
	f, err := readDealt(dir)
	if err != nil {
		return f, err
	}
	choices, err := readChoices(dir)
	return choices.applyTo(f), err
}

func readDealt(dir string) (Federation, error) {
	path := filepath.Join(dir, FederationFile)
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Federation{}, fmt.Errorf("%s is not a kit, since it has no %s: name your kit's folder, "+
			"or finish 'sealedsum join accept'",
			dir, FederationFile)
	} else if err != nil {
		return Federation{}, err
	}
	// The version is read first, because another format might look damaged to this program.
	if err := checkFormat(path, text); err != nil {
		return Federation{}, err
	}
	var file federationFile
	if err := json.Unmarshal(text, &file); err != nil {
		return Federation{}, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if err := file.Model.Check(); err != nil {
		return Federation{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Federation, nil
}

// CheckFormat refuses a kit, or an authority's folder, of another format.
// A folder that is no kit yet passes, and so does a damaged one.
func CheckFormat(dir string) error {
	path := filepath.Join(dir, FederationFile)
	text, _ := textfile.Read(path)
	return checkFormat(path, text)
}

func checkFormat(path string, text []byte) error {
	var header struct{ Version int }
	if json.Unmarshal(text, &header) != nil {
		return nil
	}
	return version.Kit.Check(path, header.Version)
}

// Kit is an opened kit.
type Kit struct {
	Dir string
	// Spare, unless it is "", has the certificates and keys that arrived while Dir was read-only.
	Spare       string
	Credentials *identity.Credentials
	Federation  Federation
	// HasTrustByHand is set while the owner installs authorities that it has checked by other means.
	HasTrustByHand bool
}

// Open reads the kit in dir, whoever holds it.
func Open(dir string) (*Kit, error) { return open(dir, "") }

// OpenWithState is Open for an owner that has a folder of its own to write to, such as a bank's state folder.
func OpenWithState(dir, stateDir string) (*Kit, error) {
	return open(dir, filepath.Join(stateDir, SpareDir))
}

func open(dir, spare string) (*Kit, error) {
	federation, err := ReadFederation(dir)
	if err != nil {
		return nil, err
	}
	credentials, err := identity.LoadWithSpare(dir, spare)
	if err != nil {
		return nil, err
	}
	return &Kit{Dir: dir, Spare: spare, Credentials: credentials, Federation: federation}, nil
}

// ForModel returns the kit as it would be if an added model were the federation's only one.
func (k *Kit) ForModel(origin *policy.Origin) *Kit {
	scoped := *k
	scoped.Credentials = k.Credentials.ForModel(origin.Name)
	scoped.Federation.Genesis = origin.Shape.Order
	scoped.Federation.Model = origin.Shape.Layout.Opened(k.Federation.LayoutSecret)
	scoped.Federation.InitialDigest = origin.InitialDigest
	return &scoped
}
