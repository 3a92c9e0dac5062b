// Package backup copies published rounds out of a cluster, and checks such a
// copy with no cluster and no key. An export is a folder:
//
//	index.json                 which rounds it has, under a checksum; written last
//	earlier/N-TIME-HASH.json   in a backup, the index of each earlier run, or one that was set aside
//	manifests/N                a manifest, with its vouchers
//	rounds/N/SHARD.aggregate   what banks download, for the rounds still retained
//	rounds/N/SHARD.sum         the exact sum, which no bank may see
//	rounds/N/consents          each bank's own signature of its entry in the manifest
//
// A backup is an export of every round, whose index also holds the ledger. It has the
// backup of each added model in models/NAME.
package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const indexFile = "index.json"

// Index describes an export.
type Index struct {
	Version int `json:"version"`
	// The export has every published round from First to Last. Last is one of
	// them, or 0 if there are none, and LastManifest is its manifest's hash.
	First        round.Number `json:"first"`
	Last         round.Number `json:"last"`
	LastManifest round.Hash   `json:"last_manifest"`
	// WithSums lists the rounds whose ciphertext it has too.
	WithSums []round.Number `json:"with_sums"`
	// LostSums lists the retained rounds whose ciphertext was gone from the cluster, and Holes the manifests.
	LostSums []round.Number `json:"lost_sums,omitempty"`
	Holes    []Hole         `json:"holes,omitempty"`
	// Warnings names whatever was gone from the cluster: those files, or some banks' signatures.
	Warnings []string `json:"warnings,omitempty"`
	// Ledger is set in a backup.
	Ledger *policy.Snapshot `json:"ledger,omitempty"`
	// Models has the hash of each added model's index, so that writing this one finishes the backup of them all.
	// Without it, their indexes are matched by the times of the files.
	Models map[string]round.Hash `json:"models,omitempty"`
	// Base is the snapshot in the folder "base", in a backup of a model of differences.
	Base *snapshot.Pin `json:"base,omitempty"`
	// FormerBases are the older ones there, which lead to pinned rounds or to others that a revert may name.
	FormerBases []*snapshot.Pin `json:"former_bases,omitempty"`
	// Orders is the chain of operators' orders, which says which nodes were revoked.
	Orders []*policy.SignedOrder `json:"orders,omitempty"`
	// Model is set in the export of an added model, with the chain of orders that added it.
	Model            string                `json:"model,omitempty"`
	FirstModelOrders []*policy.SignedOrder `json:"first_model_orders,omitempty"`
}

// Hole is a lost manifest. The chain goes on with the round that was published before it, if that is not 0.
type Hole struct {
	Round          round.Number `json:"round"`
	Before         round.Number `json:"before"`
	BeforeManifest round.Hash   `json:"before_manifest"`
	// IsArchived says that the archive has it from an earlier backup, so it is there once this one is unpacked.
	IsArchived bool `json:"archived,omitempty"`
}

func (index *Index) hole(n round.Number) *Hole {
	if i := slices.IndexFunc(index.Holes, func(h Hole) bool { return h.Round == n }); i >= 0 {
		return &index.Holes[i]
	}
	return nil
}

// modelFolder is where a backup keeps that of an added model.
func modelFolder(dir, name string) string { return filepath.Join(dir, "models", name) }

// folder is the path of an export.
type folder string

func (f folder) indexPath() string { return filepath.Join(string(f), indexFile) }

func (f folder) manifestPath(n round.Number) string {
	return filepath.Join(string(f), "manifests", fmt.Sprint(n))
}

func (f folder) shardPath(n round.Number, shard int, part api.Part) string {
	return filepath.Join(string(f), "rounds", fmt.Sprint(n), fmt.Sprintf("%d.%s", shard, part))
}

func (f folder) consentsPath(n round.Number) string {
	return filepath.Join(string(f), "rounds", fmt.Sprint(n), "consents")
}

func (f folder) earlierPath() string { return filepath.Join(string(f), "earlier") }

func (f folder) index() (*Index, error) { return f.readIndex(f.indexPath()) }

func (f folder) readIndex(path string) (*Index, error) {
	// The version is read first, because another format might look damaged to this program.
	var header struct {
		Version  int
		Checksum string
	}
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is not a finished export or backup: %w", f, err)
	case err != nil:
		return nil, err
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, damaged(path, err)
	}
	isSound := bytes.Equal(data, withChecksum(data[min(len(data), checksumBytes):]))
	if err := version.Backup.Check(path, header.Version); err != nil && !isSound && header.Checksum != "" {
		return nil, damagedIndex{fmt.Errorf("%w. Or it is damaged, since its checksum is wrong: %s", err, otherIndexes)}
	} else if err != nil {
		return nil, err
	}
	if !isSound {
		return nil, damaged(path, errors.New("it does not match its checksum"))
	}
	var index Index
	if err := json.Unmarshal(data, &index); err != nil {
		return nil, damaged(path, err)
	}
	return &index, nil
}

const otherIndexes = "use another copy, or an index from the folder earlier, or back up again"

// damagedIndex is an index that was read whole, and is not what was written.
type damagedIndex struct{ error }

func (d damagedIndex) Unwrap() error { return d.error }

func damaged(path string, err error) error {
	return damagedIndex{refusal.New(refusal.VerificationFailed, "%s is damaged: %v; %s", path, err, otherIndexes)}
}

func isDamaged(err error) bool {
	_, is := errors.AsType[damagedIndex](err)
	return is
}

// withChecksum opens a JSON object with the checksum of the rest. Nobody signs a ledger, so nothing else shows its rot.
func withChecksum(rest []byte) []byte {
	return fmt.Appendf(nil, `{"checksum":"%s",%s`, round.HashOf(rest), rest)
}

// checksumBytes is how much withChecksum puts in front.
var checksumBytes = len(withChecksum(nil))

func (index *Index) encode() ([]byte, error) {
	encoded, err := json.Marshal(index)
	if err != nil {
		return nil, err
	}
	return withChecksum(encoded[len("{"):]), nil
}

// lock waits until no other backup or export is writing to the folder.
func (f folder) lock() (unlock func() error, err error) {
	if err := durable.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	return durable.Lock(string(f))
}

// replaceIndex keeps the index that it replaces. A node that has forged the ledger can get honest nodes to
// agree on a snapshot that is of no use, and only Prune deletes what an earlier index names.
// It keeps an equal one too, since MadeBy needs the first time of a state, and Prune the last.
func (f folder) replaceIndex(index *Index) error {
	encoded, err := index.encode()
	if err != nil {
		return err
	}
	old, err := os.ReadFile(f.indexPath())
	if err == nil {
		err = f.keepEarlier(old)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.write(f.indexPath(), encoded)
}

// keepEarlier copies the index with its time, which Prune goes by.
func (f folder) keepEarlier(old []byte) error {
	info, err := os.Stat(f.indexPath())
	if err != nil {
		return err
	}
	path := f.earlierPathOf(old, info.ModTime())
	if err := f.write(path, old); err != nil {
		return err
	}
	_ = os.Chtimes(path, info.ModTime(), info.ModTime()) // Otherwise it is kept a little longer.
	return nil
}

func (f folder) earlierPathOf(encoded []byte, made time.Time) string {
	var header struct{ Last round.Number }
	_ = json.Unmarshal(encoded, &header) // it is only for the name
	name := fmt.Sprintf("%d-%s", header.Last, made.UTC().Format("20060102T150405.000Z"))
	return filepath.Join(f.earlierPath(), name+earlierSuffix(round.HashOf(encoded)))
}

func earlierSuffix(index round.Hash) string { return fmt.Sprintf("-%.16s.json", index.String()) }

func (f folder) writeIndex(index *Index) error {
	encoded, err := index.encode()
	if err != nil {
		return err
	}
	return f.write(f.indexPath(), encoded)
}

// write replaces a file durably and in one step.
func (f folder) write(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := durable.WriteFile(path, data, 0o600)
	// The folders above the file may be new too, and a power cut would lose them unless they are synced.
	for top, dir := filepath.Clean(string(f)), filepath.Dir(path); err == nil && dir != top; {
		dir = filepath.Dir(dir)
		err = durable.Sync(dir)
	}
	return err
}
