package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// forger changes a copy of a backup with the credentials of two nodes, so that
// every signature and every hash in it is right.
type forger struct {
	folder
	nodes []*identity.Credentials
}

func (f forger) editIndex(edit func(*Index)) {
	index := must.Get(f.index())
	edit(index)
	must.Do(f.writeIndex(index))
}

func (f forger) editManifest(n round.Number, edit func(*record.Manifest)) {
	m := must.Get(record.ParseManifest(must.Get(os.ReadFile(f.manifestPath(n)))))
	edit(m)
	roundtest.Vouch(m, f.nodes...)
	must.Do(f.write(f.manifestPath(n), m.Bytes()))
	f.editIndex(func(index *Index) {
		if n == index.Last {
			index.LastManifest = m.Hash()
		}
	})
}

// passOff puts a file of round 1 in the place of round 2's, and returns its hash.
func (f forger) passOff(part api.Part) round.Hash {
	data := must.Get(os.ReadFile(f.shardPath(1, 0, part)))
	must.Do(f.write(f.shardPath(2, 0, part), data))
	return round.HashOf(data)
}

var forgeries = map[string]struct {
	forge func(forger)
	want  string
}{
	"a weight raised": {func(f forger) {
		f.editManifest(2, func(m *record.Manifest) { m.Banks[0].Weight, m.TotalWeight = 2, m.TotalWeight+1 })
	}, "is not its sum shrunk"}, // In the compact profile the total weight sets the gain.
	"a bank taken off the list": {func(f forger) {
		f.editManifest(2, func(m *record.Manifest) { m.Banks, m.TotalWeight = m.Banks[1:], m.TotalWeight-1 })
	}, "not the weighted sum"},
	"another round's sum": {func(f forger) {
		f.editManifest(2, func(m *record.Manifest) { m.Shards[0].Sum = f.passOff(api.Sum) })
	}, "does not have the manifest's fingerprint"},
	"another round's aggregate": {func(f forger) {
		f.editManifest(2, func(m *record.Manifest) { m.Shards[0].Aggregate = f.passOff(api.Aggregate) })
	}, "not its sum shrunk"},
	"an earlier round rewritten": {func(f forger) {
		f.editManifest(1, func(m *record.Manifest) { m.Quorum-- })
	}, "round 1 is not the one that the chain names"},
	"a chain that loops": {func(f forger) {
		f.editManifest(2, func(m *record.Manifest) { m.Previous = 2 })
	}, "the previous round is not an earlier one"},
	"a round that one node vouches for": {func(f forger) {
		f.nodes[1] = f.nodes[0]
		f.editManifest(2, func(*record.Manifest) {})
	}, "fewer than 2 different nodes vouch"},
}

func TestBackup(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	for n := round.Number(1); n <= 2; n++ {
		clustertest.Submit(t, c, uint64(n), 0, 1, 2, 3)
		must.Get(operator.Await(ctx, n, clustertest.Patience))
	}
	original := t.TempDir()
	must.Get(From(operator).Backup(ctx, original))
	duplicate := func(t *testing.T) forger {
		dir := t.TempDir()
		must.Do(os.CopyFS(dir, os.DirFS(original)))
		return forger{folder(dir), []*identity.Credentials{
			must.Get(identity.Load(c.Nodes()[0].Dir)), must.Get(identity.Load(c.Nodes()[1].Dir)),
		}}
	}
	open := func(f forger) *Export { return must.Get(Open(string(f.folder), must.Get(kit.Open(c.OperatorKit())))) }

	t.Run("pruning", func(t *testing.T) { testPruning(t, duplicate(t).folder, operator.Kit()) })
	t.Run("a failed run leaves the staged copy", func(t *testing.T) {
		f := duplicate(t)
		ended, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := From(operator).Stage(ended, string(f.folder), nil); err == nil {
			t.Fatal("it needs no cluster")
		}
		must.Do(open(f).AuditBackup(operator.Kit()))
	})
	t.Run("marks", func(t *testing.T) { testMarks(t, open(duplicate(t)), operator.Kit()) })
	t.Run("signed again but unchanged, it passes", func(t *testing.T) {
		f := duplicate(t)
		f.editManifest(2, func(*record.Manifest) {})
		if found, err := open(f).Audit(0, 0); err != nil || found.Manifests != 2 || found.Sums != 2 ||
			found.BadSignatures != nil {
			t.Errorf("%+v, %v", found, err)
		}
	})
	t.Run("a wrong spare signature fails the audit, but no restore, and the next backup mends it", func(t *testing.T) {
		f := duplicate(t)
		m := must.Get(record.ParseManifest(must.Get(os.ReadFile(f.manifestPath(2)))))
		other := must.Get(record.ParseManifest(must.Get(os.ReadFile(f.manifestPath(1)))))
		roundtest.Vouch(m, f.nodes...)
		m.Vouchers = append(m.Vouchers, record.Voucher{Results: m.Vouchers[0].Results, Signature: other.Vouchers[0].Signature})
		must.Do(f.write(f.manifestPath(2), m.Bytes()))
		found := must.Get(open(f).Audit(0, 0))
		if found.CheckWhole("it") == nil || !slices.Equal(found.BadSignatures, []round.Number{2}) {
			t.Errorf("the audit passes, with %+v", found)
		}
		must.Do(open(f).CheckBackup())
		must.Get(From(operator).Backup(ctx, string(f.folder)))
		if !open(f).passesAudit() {
			t.Error("the next backup fails its audit too")
		}
	})
	for name, forgery := range forgeries {
		t.Run("the audit finds "+name, func(t *testing.T) {
			f := duplicate(t)
			forgery.forge(f)
			if _, err := open(f).Audit(0, 0); err == nil || !strings.Contains(err.Error(), forgery.want) {
				t.Errorf("got %v, want %q", err, forgery.want)
			}
		})
	}
	t.Run("a ledger that disagrees with the rounds cannot be restored", func(t *testing.T) {
		for name, edit := range map[string]func(*Index){
			"last order":    func(index *Index) { index.Ledger.Orders.Count++ },
			"latest round":  func(index *Index) { index.Ledger.Head.Latest++ },
			"result":        func(index *Index) { index.Ledger.Rounds[0].Results[0].Sum[0]++ },
			"first round":   func(index *Index) { index.First = 2 },
			"retained sums": func(index *Index) { index.WithSums = index.WithSums[1:] },
		} {
			f := duplicate(t)
			f.editIndex(edit)
			if err := open(f).CheckBackup(); err == nil || !strings.Contains(err.Error(), "does not match") {
				t.Errorf("another %s: %v", name, err)
			}
		}
	})
	t.Run("no bit of the index can flip unnoticed", func(t *testing.T) {
		f := duplicate(t)
		sound := must.Get(os.ReadFile(f.indexPath()))
		for i := range sound {
			rotten := slices.Clone(sound)
			rotten[i] ^= 1 << (i % 7)
			must.Do(os.WriteFile(f.indexPath(), rotten, 0o600))
			if _, err := f.index(); err == nil {
				t.Fatalf("a restore would take the index with byte %d changed: %s", i, rotten[max(0, i-40):i+1])
			}
		}
	})
	t.Run("it is safe to run twice at once, and after a kill", func(t *testing.T) {
		// A kill leaves some whole files, perhaps a temporary one, and no new index.
		for _, unwritten := range []string{"manifests", "manifests/1", "rounds", "rounds/1/0.sum", "rounds/1/consents", ""} {
			f := duplicate(t)
			must.Do(os.Rename(f.indexPath(), f.indexPath()+".TEMPORARY"))
			must.Do(os.RemoveAll(filepath.Join(string(f.folder), unwritten)))
			var both errgroup.Group
			for range 2 {
				both.Go(func() error { _, err := From(operator).Backup(ctx, string(f.folder)); return err })
			}
			if err := both.Wait(); err != nil || open(f).CheckBackup() != nil {
				t.Errorf("without %q: %v, and then %v", unwritten, err, open(f).CheckBackup())
			}
		}
	})
	t.Run("it waits for another that is writing to the folder", func(t *testing.T) {
		f := duplicate(t)
		must.Do(os.Remove(f.indexPath()))
		unlock, ended := must.Get(durable.Lock(string(f.folder))), make(chan error, 1)
		go func() { _, err := From(operator).Backup(ctx, string(f.folder)); ended <- err }()
		must.Get(From(operator).Backup(ctx, t.TempDir())) // which has more to do
		if _, err := os.Stat(f.indexPath()); err == nil {
			t.Error("it wrote meanwhile, so an older index could replace a newer")
		}
		must.Do(errors.Join(unlock(), <-ended))
	})
	t.Run("it keeps the index that it replaces", func(t *testing.T) {
		f := duplicate(t)
		must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "bank", Name: "bank-0004"}))
		must.Get(From(operator).Backup(ctx, string(f.folder)))
		earlier := must.Get(filepath.Glob(filepath.Join(string(f.folder), "earlier", "2-*.json")))
		if len(earlier) != 1 || len(open(f).Orders) != 1 {
			t.Fatalf("it has the earlier indexes %v, and %d orders", earlier, len(open(f).Orders))
		}
		must.Do(os.Rename(earlier[0], f.indexPath()))
		if err := open(f).CheckBackup(); err != nil || len(open(f).Orders) != 0 {
			t.Errorf("the earlier index cannot be restored: %v", err)
		}
	})
	t.Run("an export leaves alone an index that it cannot read", func(t *testing.T) {
		for name, spoil := range map[string]func(forger){
			"of another version": func(f forger) { f.editIndex(func(index *Index) { index.Version++ }) },
			"damaged":            func(f forger) { must.Do(os.Truncate(f.indexPath(), 100)) },
			"rotten in the ledger's name": func(f forger) {
				text := strings.Replace(string(must.Get(os.ReadFile(f.indexPath()))), `"ledger"`, `"ledgar"`, 1)
				must.Do(os.WriteFile(f.indexPath(), []byte(text), 0o600))
			},
		} {
			f := duplicate(t)
			spoil(f)
			before := must.Get(os.ReadFile(f.indexPath()))
			_, err := From(operator).Export(ctx, string(f.folder), 0, 0)
			if after := must.Get(os.ReadFile(f.indexPath())); err == nil || string(after) != string(before) {
				t.Errorf("a backup's index that is %s has gone from %d bytes to %d: %v", name, len(before), len(after), err)
			}
		}
	})
	t.Run("the next backup mends a damaged one", func(t *testing.T) {
		f := duplicate(t)
		f.passOff(api.Sum)
		must.Do(os.Truncate(f.manifestPath(1), 10))
		if open(f).CheckBackup() == nil {
			t.Fatal("the damage went unnoticed")
		}
		must.Get(From(operator).Backup(ctx, string(f.folder)))
		if err := open(f).CheckBackup(); err != nil {
			t.Error(err)
		}
	})
}
