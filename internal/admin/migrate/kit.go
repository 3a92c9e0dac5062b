package migrate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// OriginalsDir, in a kit or a state folder, has each file as it was before it was converted.
const OriginalsDir = "before-migration"

// changes are the new contents of files in one folder, by their paths within it.
type changes map[string][]byte

// Kit converts a kit, or the authority's folder, in place, with the [HistoryFile] of a converted backup. For a bank
// it also converts the state folder, which is the kit's own if stateDir is "". It checks everything before it
// writes, and the kit opens only after the last write. If it is cut short, calling it again finishes the job.
func Kit(dir, stateDir, historyPath string) error {
	unlock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	h := new(history)
	if err := (renaming{}).read(historyPath, h); err != nil {
		return err
	}
	federation, err := h.readKit(dir)
	if err != nil {
		return err
	}
	// The authority has no such certificate, and keeps no hash but that of the genesis.
	isBank := false
	if !isAuthority(dir) {
		member, err := identity.Load(dir)
		if err != nil {
			return err
		}
		t, err := h.translate(member)
		if err != nil {
			return fmt.Errorf("%s cannot be used: %w", historyPath, err)
		}
		if awaited := h.attach(t, member); len(awaited) > 0 {
			return fmt.Errorf("%s still needs the signatures of %s: finish 'sealedsum migrate backup' first",
				historyPath, strings.Join(awaited, " and "))
		}
		isBank = member.Self().Role == identity.Bank
		if err := t.checkUpToDate(dir); err != nil {
			return err
		}
		if member.Self().Role == identity.Holder {
			if err := convertPledges(dir); err != nil {
				return err
			}
		}
		if isBank {
			if err := t.convertState(dir, stateDir); err != nil {
				return err
			}
		}
	}
	if err := convertGenesis(dir); err != nil {
		return err
	}
	if federation != nil {
		if err := (changes{kit.FederationFile: federation}).apply(dir); err != nil {
			return err
		}
	}
	if isBank {
		return kit.Choose(dir, func(*kit.Choices) {}) // which moves them to where no letter replaces them
	}
	return nil
}

// readKit refuses a kit of another federation. It returns the new federation.json, or nil if the kit has it already.
func (h *history) readKit(dir string) ([]byte, error) {
	var file struct {
		Version int `json:"version"`
		kit.Federation
	}
	if err := (renaming{}).read(filepath.Join(dir, kit.FederationFile), &file); err != nil {
		return nil, err
	}
	switch {
	case file.Version >= version.Kit.Oldest && file.Version <= version.Kit.Current && file.Genesis == h.Genesis.Hash():
		return nil, nil
	case file.Version != oldKit:
		return nil, fmt.Errorf("%s is in kit format %d, and only format %d can be converted", dir, file.Version, oldKit)
	case file.Genesis != h.formerGenesis():
		return nil, fmt.Errorf("%s belongs to another federation than this migration does", dir)
	}
	file.Genesis = h.Genesis.Hash()
	return file.Federation.Encode()
}

// convertPledges gives a key holder's pledges the name that their folder has today. They go on binding it.
func convertPledges(dir string) error {
	config, err := kit.ReadHolderConfig(dir)
	if err != nil || durable.MayExist(filepath.Join(config.DataDir, "pledges")) {
		return err
	}
	if entries, err := os.ReadDir(config.DataDir); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return nil // It has lost its keys too, and must draw new ones.
	}
	return durable.Rename(filepath.Join(config.DataDir, "votes"), filepath.Join(config.DataDir, "pledges"))
}

func convertGenesis(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, kit.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return changes{kit.GenesisFile: renaming{}.in(text)}.apply(dir)
}

// apply replaces each file that differs, once its original is safe.
func (c changes) apply(dir string) error {
	for name, text := range c {
		path, kept := filepath.Join(dir, name), filepath.Join(dir, OriginalsDir, name)
		original, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if bytes.Equal(original, text) {
			continue
		}
		info, err := os.Stat(path)
		if err == nil && !durable.MayExist(kept) {
			err = writeFile(kept, original)
		}
		if err == nil {
			err = durable.WriteFile(path, text, info.Mode().Perm())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const backUpAgain = "stop the nodes, make a new backup from all their data folders with 'sealedsumd migrate', " +
	"and convert that one"

func errNotInBackup(path string) error {
	return fmt.Errorf("%s is of a round that the backup lacks, or has otherwise: %s", path, backUpAgain)
}

// checkUpToDate refuses a backup that would lose a node's order, or a round that it has published.
func (t *translation) checkUpToDate(kitDir string) error {
	text, err := os.ReadFile(filepath.Join(kitDir, kit.NodeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var config kit.NodeConfig
	if err := cmp.Or(err, toml.Unmarshal(text, &config)); err != nil {
		return err
	}
	if !filepath.IsAbs(config.DataDir) {
		config.DataDir = filepath.Join(kitDir, config.DataDir)
	}
	if !durable.MayExist(filepath.Join(config.DataDir, "format-1")) {
		return nil
	}
	if err := t.from.checkHasOrders(config.DataDir); err != nil {
		return err
	}
	if err := t.checkHasModels(filepath.Join(config.DataDir, "store"), "model-", "manifests/*/*"); err != nil {
		return err
	}
	for _, chain := range t.chains {
		store := filepath.Join(config.DataDir, "store")
		if chain.model != "" {
			store = filepath.Join(store, "model-"+chain.model)
		}
		paths, _ := fs.Glob(os.DirFS(store), "manifests/*/*") // the pattern is sound
		for _, path := range paths {
			n, err := strconv.ParseUint(filepath.Base(path), 10, 64)
			if err == nil && chain.manifests[round.Number(n)] == nil {
				return errNotInBackup(filepath.Join(store, path))
			}
		}
	}
	return nil
}

// checkHasModels refuses a backup that lacks a whole model, of which a folder in dir has published rounds.
func (t *translation) checkHasModels(dir, prefix, rounds string) error {
	paths, _ := fs.Glob(os.DirFS(dir), prefix+"*/"+rounds) // the pattern is sound
	for _, path := range paths {
		model, _, _ := strings.Cut(strings.TrimPrefix(path, prefix), "/")
		isKnown := slices.Contains(t.from.Without, model) ||
			slices.ContainsFunc(t.chains, func(c *newChain) bool { return c.model == model })
		if !isKnown {
			return fmt.Errorf("%w. To give that model up instead, convert the backup with --without-model %s",
				errNotInBackup(filepath.Join(dir, path)), model)
		}
	}
	return nil
}

// hasLost reports whether a restore has given up round n.
func (c *newChain) hasLost(n round.Number) bool {
	return slices.ContainsFunc(c.orders, func(s *policy.SignedOrder) bool {
		o := s.Peek()
		return o.Resume && o.GivesUp(n)
	})
}

// convertState gives a bank's records the new hashes, so that it holds the cluster to the same past as before.
func (t *translation) convertState(kitDir, dir string) error {
	if dir == "" {
		dir = filepath.Join(kitDir, kit.StateDir)
	} else if _, err := os.Stat(dir); err != nil {
		return err
	}
	if err := t.checkHasModels(filepath.Join(dir, "models"), "", "results/*.json"); err != nil {
		return err
	}
	all, state := changes{}, os.DirFS(dir)
	for _, chain := range t.chains {
		// These patterns are sound, so no search fails.
		for _, pattern := range []string{"results/*", "witnesses/*", "notices/*"} {
			names, _ := fs.Glob(state, filepath.ToSlash(filepath.Join(modelFolder(".", chain.model), pattern+".json")))
			for _, name := range names {
				if n := roundOf(name); pattern != "notices/*" && chain.manifests[n] == nil && chain.hasLost(n) {
					continue // The notice of that restore tells the bank to disregard it.
				}
				value, err := t.convertRecord(chain, filepath.Join(dir, name))
				if err == nil {
					all[name], err = durable.EncodeRecord(value)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return all.apply(dir)
}

func (t *translation) convertRecord(chain *newChain, path string) (any, error) {
	stored, err := notes.Read[json.RawMessage](path)
	if stored == nil {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	value, kind := json.RawMessage(t.in(*stored)), filepath.Base(filepath.Dir(path))
	if kind == "notices" {
		return value, nil
	}
	m := chain.manifests[roundOf(path)]
	if m == nil {
		return nil, errNotInBackup(path)
	}
	if kind == "witnesses" {
		return m.Bytes(), nil
	}
	var hash round.Hash
	if json.Unmarshal(value, &hash) != nil || hash != m.Hash() {
		return nil, errNotInBackup(path)
	}
	return hash, nil
}

func roundOf(record string) round.Number {
	n, _ := strconv.ParseUint(strings.TrimSuffix(filepath.Base(record), ".json"), 10, 64) // no round is numbered 0
	return round.Number(n)
}
