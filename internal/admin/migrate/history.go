// Package migrate converts what commit 3bbdef7 stored, offline: a backup, kits, banks' state and the authority's
// folder. It is the only code that knows those formats, but for package salvage, which reads data folders.
//
// Two changes reach into what was signed. A field of the terms was renamed, which changes the hash of a genesis or
// an order that has it, and manifests list their banks in another way. Every member works out the new hashes for
// itself, from the old signed records, so nobody has to take another's word for them.
package migrate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The formats of commit 3bbdef7.
const oldKit, oldBackup = 2, 1

// HistoryFile lies in a converted backup. It is the only file there that a bank may see.
const HistoryFile = "migration.json"

// history is a federation's signed past in the old formats, and the signatures that it needs in the new ones.
type history struct {
	Genesis policy.Genesis `json:"genesis"`
	// Chains has the first model's chain, and then those of the added models.
	Chains []chain `json:"chains"`
	// Orders and Vouchers are the new signatures, by the new hash of the order or the manifest.
	Orders   map[round.Hash]identity.Signature                    `json:"order_signatures"`
	Vouchers map[round.Hash]map[round.NodeName]identity.Signature `json:"vouchers"`
	// Confirmations are the authority's, for the restores of the past.
	Confirmations map[string]*policy.Confirmation `json:"confirmations,omitempty"`
	// Without names the added models that are left out.
	Without []string `json:"without_models,omitempty"`
}

type chain struct {
	Model  string                `json:"model,omitempty"`
	Orders []*policy.SignedOrder `json:"orders"`
	// Manifests are as a bank gets them, the oldest first.
	Manifests [][]byte `json:"manifests"`
}

// renaming gives the new hash of a genesis, an order, a run of notices or a manifest, by the old one.
type renaming map[round.Hash]round.Hash

func (r renaming) of(old round.Hash) round.Hash {
	if renamed, ok := r[old]; ok {
		return renamed
	}
	return old
}

const oldPortion, newPortion = `"largest_share":`, `"largest_portion":`

var (
	quotedHash    = regexp.MustCompile(`"[0-9a-f]{64}"`)
	renamedFields = strings.NewReplacer(oldPortion, newPortion, `"placement":`, `"result_replicas":`)
)

// in returns JSON with today's names of fields, and the new hashes. A second pass changes nothing.
func (r renaming) in(text []byte) []byte {
	return quotedHash.ReplaceAllFunc([]byte(renamedFields.Replace(string(text))), func(quoted []byte) []byte {
		var old round.Hash
		_ = json.Unmarshal(quoted, &old) // the pattern allows only a hash
		return fmt.Appendf(nil, `"%s"`, r.of(old))
	})
}

// formerGenesis is the hash that named the federation.
func (h *history) formerGenesis() round.Hash {
	g := h.Genesis
	text, _ := json.Marshal(policy.Genesis{Settings: g.Settings, Terms: g.Terms, Members: g.Members}) // plain values
	return round.HashOf(bytes.ReplaceAll(text, []byte(newPortion), []byte(oldPortion)))
}

// translation is a history in today's formats.
type translation struct {
	renaming
	from   *history
	chains []*newChain
	policy policy.Policy // the first model's
}

type newChain struct {
	model   string
	genesis round.Hash
	// isRenamed says that the hash which names the model in all that is signed has changed.
	isRenamed bool
	// orders still have their old signatures.
	orders    []*policy.SignedOrder
	manifests map[round.Number]*record.Manifest
	revoked   round.Revocations
}

// formerTexts checks the signature of a converted order against the text that was signed.
type formerTexts struct {
	round.Verifier
	signed map[string]string
}

func (f formerTexts) Verify(
	role identity.Role, purpose string, text []byte, s identity.Signature,
) (identity.Signer, error) {
	return f.Verifier.Verify(role, purpose, []byte(f.signed[string(text)]), s)
}

// translate checks every old order and voucher, and works out the new records.
func (h *history) translate(c *identity.Credentials) (*translation, error) {
	if len(h.Chains) == 0 || h.Chains[0].Model != "" {
		return nil, errors.New("it lacks the first model's rounds")
	}
	t := &translation{renaming: renaming{h.formerGenesis(): h.Genesis.Hash()}, from: h}
	signed := map[string]string{}
	for i, old := range h.Chains {
		v, former := formerTexts{forModel(c, old.Model), signed}, h.formerGenesis()
		revoked := round.Revocations{}
		if i > 0 {
			origin, err := policy.ReadOrigin(formerTexts{c, signed}, h.Genesis.Hash(), t.chains[0].orders, old.Model)
			if err != nil {
				return nil, err
			}
			former, revoked = origin.Shape.Order, policy.Notices{}.With(origin.Revoked...).Revoked
		}
		next := &newChain{model: old.Model, genesis: t.of(former), isRenamed: t.of(former) != former, revoked: revoked}
		err := t.addOrders(next, v, former, old.Orders)
		if err == nil {
			err = t.addManifests(next, v.Verifier, former, old.Manifests)
		}
		if err != nil {
			return nil, err
		}
		t.chains = append(t.chains, next)
	}
	p, err := h.Genesis.Policy(formerTexts{c, signed})
	if err == nil {
		t.policy, err = p.With(t.chains[0].orders...)
	}
	return t, cmp.Or(err, t.addRemovals())
}

func forModel(c *identity.Credentials, model string) *identity.Credentials {
	if model == "" {
		return c
	}
	return c.ForModel(model)
}

func (t *translation) addOrders(to *newChain, v formerTexts, genesis round.Hash, orders []*policy.SignedOrder) error {
	notices := genesis
	for i, old := range orders {
		if old == nil {
			return fmt.Errorf("order %d is empty", i+1)
		}
		order, err := t.convertOrder(to.model, old)
		if err != nil {
			return fmt.Errorf("order %d %w", i+1, err)
		}
		v.signed[order.Text], t.renaming[old.Hash()] = old.Text, order.Hash()
		to.orders = append(to.orders, order)
		if order.Peek().Resume || policy.RevocationsIn(v, nil, []*policy.SignedOrder{order}) != nil {
			next := chained(notices, old.Hash())
			t.renaming[next], notices = chained(t.of(notices), order.Hash()), next
		}
	}
	_, revoked, err := policy.ReadLog(v, to.genesis, to.orders)
	maps.Copy(to.revoked, revoked)
	return err
}

// chained is the running hash of the notices, after one more.
func chained(before, order round.Hash) round.Hash {
	return round.HashOf(append(before[:], order[:]...))
}

func (t *translation) addManifests(to *newChain, v round.Verifier, genesis round.Hash, manifests [][]byte) error {
	to.manifests = map[round.Number]*record.Manifest{}
	var previous round.Link
	for _, encoded := range manifests {
		old, err := parseManifest(encoded)
		if err != nil {
			return fmt.Errorf("the manifest after round %d: %w", previous.Round, err)
		}
		if old.Federation != genesis || previous != (round.Link{Round: old.Previous, Manifest: old.PreviousManifest}) {
			return fmt.Errorf("the manifest of round %d is not the next in this federation's chain", old.Round)
		}
		if _, err := old.CheckVouchers(v, to.revoked, old.OpenedAt); err != nil {
			return err
		}
		m, err := old.convert(t.renaming)
		if err != nil {
			return fmt.Errorf("round %d: %w", old.Round, err)
		}
		previous = round.Link{Round: old.Round, Manifest: old.hash}
		to.manifests[m.Round], t.renaming[old.hash] = m, m.Hash()
	}
	return nil
}
