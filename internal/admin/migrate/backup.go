package migrate

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const indexFile = "index.json"

// Progress says how far the conversion of a backup has come.
type Progress struct {
	// Awaited names those who have yet to sign. Once it is empty, the backup can be restored.
	Awaited []string `json:"awaited"`
	// Newest is the last round that had opened, in any model.
	Newest round.Number `json:"newest_round"`
	// WithoutConsents is true if banks' signatures of their old updates name the federation by a hash that has changed.
	WithoutConsents bool `json:"without_consents"`
}

// Backup checks the old backup in from, and adds the signatures of one node or operator, or of the authority, to the
// folder out. With the last that are needed it writes a backup of today's format there, which lacks the added models
// named in without. It changes neither from nor the kit.
func Backup(from, out, kitDir string, without ...string) (progress Progress, err error) {
	member, err := signerIn(kitDir)
	if err != nil {
		return progress, err
	}
	h, indexes, err := readBackup(from, member != nil) // The authority has the key, so it is given no manifest.
	if err != nil {
		return progress, err
	}
	if err := durable.MkdirAll(out, 0o700); err != nil {
		return progress, err
	}
	unlock, err := durable.Lock(out)
	if err != nil {
		return progress, err
	}
	defer unlock()
	historyPath := filepath.Join(out, HistoryFile)
	if !durable.MayExist(historyPath) && durable.MayExist(filepath.Join(out, indexFile)) {
		return progress, fmt.Errorf("%s already holds a backup: name a new folder", out)
	}
	h.Without = without
	if err := h.carryOn(historyPath, kitDir); err != nil {
		return progress, err
	}
	if _, err := h.readKit(kitDir); err != nil {
		return progress, err
	}
	if member == nil {
		if err := h.confirm(kitDir); err != nil {
			return progress, err
		}
		return Progress{Awaited: []string{"a node"}}, writeJSON(historyPath, h)
	}
	t, err := h.translate(member)
	if err != nil {
		return progress, fmt.Errorf("%s cannot be converted: %w", from, err)
	}
	if err := cmp.Or(t.checkUpToDate(kitDir), h.sign(t, member)); err != nil {
		return progress, err
	}
	if err := writeJSON(historyPath, h); err != nil {
		return progress, err
	}
	for _, index := range indexes {
		progress.Newest = max(progress.Newest, index.Ledger.Head.Newest)
	}
	for _, chain := range t.chains {
		progress.WithoutConsents = progress.WithoutConsents || chain.isRenamed
	}
	if progress.Awaited = h.attach(t, member); len(progress.Awaited) > 0 {
		return progress, nil
	}
	// The first model's index comes last, since it makes the folder a backup.
	for _, chain := range slices.Backward(t.chains) {
		if err := t.write(chain, modelFolder(from, chain.model), modelFolder(out, chain.model)); err != nil {
			return progress, err
		}
	}
	converted := &kit.Kit{Credentials: member, Federation: kit.Federation{Genesis: h.Genesis.Hash()}}
	if err := audit(out, converted); err != nil {
		return progress, errors.Join(fmt.Errorf("%s cannot be converted: %w", from, err),
			os.Remove(filepath.Join(out, indexFile)))
	}
	return progress, nil
}

// signerIn returns nil for the authority's folder.
func signerIn(kitDir string) (*identity.Credentials, error) {
	if isAuthority(kitDir) {
		return nil, nil
	}
	member, err := identity.Load(kitDir)
	if err == nil && member.Self().Role != identity.Node && member.Self().Role != identity.Operator {
		err = fmt.Errorf("only nodes and operators may see a backup, and %s is neither", member.Self())
	}
	return member, err
}

func isAuthority(dir string) bool { return !durable.MayExist(filepath.Join(dir, identity.CertFile)) }

func audit(dir string, k *kit.Kit) error {
	b, err := backup.Open(dir, k)
	if err != nil {
		return err
	}
	return cmp.Or(b.CheckBackup(), b.CheckModels(k))
}

// carryOn takes the genesis and the signatures from an earlier run. The first run finds the genesis in a node's kit.
func (h *history) carryOn(path, kitDir string) error {
	var earlier history
	err := renaming{}.read(path, &earlier)
	if errors.Is(err, fs.ErrNotExist) {
		earlier.Orders = map[round.Hash]identity.Signature{}
		earlier.Vouchers = map[round.Hash]map[round.NodeName]identity.Signature{}
		err = renaming{}.read(filepath.Join(kitDir, kit.GenesisFile), &earlier.Genesis)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s has no %s: begin with a node's kit", kitDir, kit.GenesisFile)
	case err != nil:
		return err
	case earlier.Orders == nil || earlier.Vouchers == nil:
		return fmt.Errorf("%s is damaged: begin again with a new folder", path)
	case h.Without != nil && len(earlier.Orders)+len(earlier.Vouchers) > 0 && !slices.Equal(h.Without, earlier.Without):
		return fmt.Errorf("%s was signed with other models: begin again with a new folder", path)
	}
	h.Genesis, h.Orders, h.Vouchers = earlier.Genesis, earlier.Orders, earlier.Vouchers
	h.Genesis.Nodes, h.Genesis.Past, h.Confirmations = nil, nil, map[string]*policy.Confirmation{}
	maps.Copy(h.Confirmations, earlier.Confirmations)
	if h.Without == nil {
		h.Without = earlier.Without
	}
	h.Chains = slices.DeleteFunc(h.Chains, func(c chain) bool { return slices.Contains(h.Without, c.Model) })
	return nil
}

func modelFolder(dir, model string) string {
	if model == "" {
		return dir
	}
	return filepath.Join(dir, "models", model)
}

func manifestPath(dir string, n round.Number) string {
	return filepath.Join(dir, "manifests", fmt.Sprint(n))
}

// readBackup returns the chains of an old backup, and the index of each. It checks no signature.
func readBackup(dir string, withManifests bool) (h *history, indexes []*backup.Index, err error) {
	h = new(history)
	for models := []string{""}; len(models) > 0; models = models[1:] {
		folder, index := modelFolder(dir, models[0]), new(backup.Index)
		if err := (renaming{}).read(filepath.Join(folder, indexFile), index); err != nil {
			return nil, nil, err
		}
		if index.Version != oldBackup || index.Ledger == nil || slices.Contains(index.Orders, nil) {
			return nil, nil, fmt.Errorf("%s is no backup of format %d: name a folder that 'sealedsum backup' "+
				"of commit 3bbdef7 wrote", folder, oldBackup)
		}
		c := chain{Model: models[0], Orders: index.Orders}
		for n := index.Last; withManifests && n > 0; {
			all, err := readSections(manifestPath(folder, n))
			if err != nil {
				return nil, nil, err
			}
			short := join(oldMagic, all[:4])
			m, err := parseManifest(short)
			if err != nil || m.Round != n {
				return nil, nil, fmt.Errorf("%s: %w", manifestPath(folder, n), cmp.Or(err, errManifest))
			}
			c.Manifests, n = append(c.Manifests, short), m.Previous
		}
		slices.Reverse(c.Manifests)
		if c.Model == "" {
			models = append(models, index.Ledger.Models...)
		}
		h.Chains, indexes = append(h.Chains, c), append(indexes, index)
	}
	return h, indexes, nil
}

func readSections(path string) ([][]byte, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all, err := sections(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return all, nil
}

// write writes one model's part of the new backup.
func (t *translation) write(chain *newChain, from, out string) error {
	var index backup.Index
	if err := t.read(filepath.Join(from, indexFile), &index); err != nil {
		return err
	}
	count := uint64(len(index.Orders))
	index.Version, index.Orders = version.Backup.Current, chain.orders
	if chain.model != "" {
		index.FirstModelOrders = t.chains[0].orders
	} else { // A backup that was made from data folders lacks these.
		l, p := index.Ledger, &t.policy
		l.Settings, l.Terms, l.Shape, l.Members, l.Revoked = p.Settings, p.Terms, p.Shape, p.Roster(), p.Revoked.Sorted()
		l.Models = policy.ModelsIn(chain.orders)
	}
	if err := chain.placeOrders(index.Ledger, count); err != nil {
		return fmt.Errorf("the ledger in %s %w", from, err)
	}
	for _, r := range index.Ledger.Rounds {
		if r == nil || chain.manifests[r.Number] == nil {
			return fmt.Errorf("the ledger in %s does not match its rounds: use another backup", from)
		}
		m := chain.manifests[r.Number]
		r.Vouchers, r.List, r.Details = record.EncodeVouchers(m.Vouchers, m.Shards), m.List, m.Details
	}
	for n, m := range chain.manifests {
		all, err := readSections(manifestPath(from, n))
		if err == nil {
			err = writeFile(manifestPath(out, n), append(m.Bytes(), slices.Concat(all[4:]...)...))
		}
		if err != nil {
			return err
		}
	}
	for _, n := range index.WithSums {
		if err := copyRound(chain, from, out, filepath.Join("rounds", fmt.Sprint(n))); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(index)
	if err != nil {
		return err
	}
	rest := encoded[len("{"):]
	return writeFile(filepath.Join(out, indexFile), fmt.Appendf(nil, `{"checksum":"%s",%s`, round.HashOf(rest), rest))
}

// placeOrders has a ledger end where the chain does. If it names an end, that must be after the old orders.
func (c *newChain) placeOrders(ledger *policy.Snapshot, old uint64) error {
	chain := policy.Policy{Genesis: c.genesis, Orders: c.orders}
	if ledger.Orders.Count != 0 && ledger.Orders != chain.PositionAt(old) {
		return errors.New("does not match its orders: use another backup")
	}
	ledger.Orders = chain.Position()
	return nil
}

// copyRound copies the ciphertext, and the banks' signatures if they still hold.
func copyRound(chain *newChain, from, out, folder string) error {
	files, err := os.ReadDir(filepath.Join(from, folder))
	for _, file := range files {
		if file.Name() == "consents" && chain.isRenamed {
			continue
		}
		data, err := os.ReadFile(filepath.Join(from, folder, file.Name()))
		if err == nil {
			err = writeFile(filepath.Join(out, folder, file.Name()), data)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// read decodes a file of JSON as if it had today's names and the new hashes.
func (r renaming) read(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(r.in(text), into); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeFile(path, text)
}

func writeFile(path string, data []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}
