package salvage

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const indexFile = "index.json"

var modelsHead = regexp.MustCompile(`^sealedsum/v1/models/([^/]+)/state/head$`)

// assemble writes the backup, if all its files have been gathered. The first model's index comes last.
func assemble(l ledger, gathered, out string) (p Progress, err error) {
	if l.Records["sealedsum/v1/state/head"] == nil || l.LastOrder.After(l.At) {
		return Progress{Lacking: []string{"a ledger that has applied every order"}}, nil
	}
	var names []string
	for _, key := range slices.Sorted(maps.Keys(l.Records)) {
		if match := modelsHead.FindStringSubmatch(key); match != nil {
			names = append(names, match[1])
		}
	}
	for _, name := range names {
		m := model{l, &p, name, "sealedsum/v1/models/" + name + "/",
			filepath.Join(gathered, "model-"+name), filepath.Join(out, "models", name)}
		if err := m.write(nil); err != nil {
			return p, err
		}
	}
	err = model{l, &p, "", "sealedsum/v1/", gathered, out}.write(names)
	return p, err
}

// model is one model's part of the ledger, of the gathered files and of the backup.
type model struct {
	ledger
	*Progress
	name, keys, from, to string
}

func (m model) write(added []string) error {
	var head round.Head
	rawHead := json.RawMessage(m.Records[m.keys+"state/head"])
	if err := json.Unmarshal(rawHead, &head); err != nil {
		return err
	}
	rounds, withSums, err := m.copyRounds()
	if err = cmp.Or(err, m.copyManifests(head.Latest)); err != nil || m.Lacking != nil {
		return err
	}
	index, err := json.Marshal(map[string]any{
		"version": 1, "model": m.name, "first": 1, "last": head.Latest, "last_manifest": head.LatestManifest,
		"with_sums": withSums, "orders": m.under(m.keys + "state/order/"),
		"ledger": map[string]any{"head": rawHead, "rounds": rounds, "models": added},
	})
	if err != nil {
		return err
	}
	return write(filepath.Join(m.to, indexFile), index)
}

func (m model) lack(what string, n round.Number) {
	m.Lacking = append(m.Lacking, fmt.Sprintf("%s round %d of model %s", what, n, cmp.Or(m.name, policy.FirstModel)))
}

func (m model) copyRounds() (published []json.RawMessage, numbers []round.Number, err error) {
	for _, text := range m.under(m.keys + "state/round/") {
		var r round.Round
		if err := json.Unmarshal(text, &r); err != nil {
			return nil, nil, err
		}
		if !r.IsPublished() {
			m.countReceipts(r.Number)
			continue
		}
		if err := m.copyRound(&r); errors.Is(err, fs.ErrNotExist) {
			m.lack("the result of", r.Number)
		} else if err != nil {
			return nil, nil, err
		}
		published, numbers = append(published, text), append(numbers, r.Number)
	}
	return published, numbers, nil
}

func (m model) countReceipts(n round.Number) {
	receipt := regexp.MustCompile(fmt.Sprintf(`^%s(state|group/\d+)/of-round/0*%d/(.*/)?receipt/`, m.keys, n))
	for key := range m.Records {
		if receipt.MatchString(key) {
			m.Receipts++
		}
	}
}

func (m model) copyRound(r *round.Round) error {
	folder := filepath.Join("rounds", fmt.Sprint(r.Number))
	from, to := os.DirFS(filepath.Join(m.from, folder)), filepath.Join(m.to, folder)
	for shard, result := range r.Results {
		for part, hash := range map[string]round.Hash{"sum": result.Sum, "aggregate": result.Aggregate} {
			err := join(filepath.Join(to, fmt.Sprint(shard, ".", part)), from, fmt.Sprintf("results/%d/%s", shard, hash))
			if err != nil {
				return err
			}
		}
	}
	groups, _ := fs.Glob(from, "consents-*") // the pattern is sound
	return join(filepath.Join(to, "consents"), from, groups...)
}

// copyManifests follows their chain back from the latest round.
func (m model) copyManifests(latest round.Number) error {
	from, held := os.DirFS(m.from), map[round.Number]string{}
	names, _ := fs.Glob(from, "manifests/*/*") // the pattern is sound
	for _, name := range names {
		n, _ := strconv.ParseUint(filepath.Base(name), 10, 64) // No other name was gathered.
		if held[round.Number(n)] = name; round.Number(n) > latest {
			m.lack("a ledger that has", round.Number(n))
		}
	}
	for n := latest; n > 0; {
		if held[n] == "" {
			m.lack("the manifest of", n)
			return nil
		}
		data, err := fs.ReadFile(from, held[n])
		if err == nil {
			err = write(filepath.Join(m.to, "manifests", fmt.Sprint(n)), data)
		}
		const previousAt = len("SSM4") + 4 + len(round.Hash{}) + 8 // after a length, the federation and the round
		if err != nil || len(data) < previousAt+8 {
			return cmp.Or(err, fmt.Errorf("%s is no manifest", held[n]))
		}
		n = min(n-1, round.Number(binary.BigEndian.Uint64(data[previousAt:])))
	}
	return nil
}

// join writes some files, one after the other, to a path.
func join(path string, from fs.FS, names ...string) error {
	var all []byte
	for _, name := range names {
		data, err := fs.ReadFile(from, name)
		if err != nil {
			return err
		}
		all = append(all, data...)
	}
	return write(path, all)
}
