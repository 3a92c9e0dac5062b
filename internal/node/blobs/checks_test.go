package blobs

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

func TestANodeTakesOnlyThePublishedManifestFromAnother(t *testing.T) {
	changed := func(change func(*record.Manifest)) []byte {
		m := must.Get(record.ParseManifest(manifestContent))
		change(m)
		return m.Bytes()
	}
	for what, sent := range map[string][]byte{
		"another result": changed(func(m *record.Manifest) {
			m.Shards[0].Sum[0]++
			roundtest.Vouch(m, kits.Node("a"), kits.Node("b"))
		}),
		"only one voucher":  changed(func(m *record.Manifest) { m.Vouchers = m.Vouchers[:1] }),
		"none of its banks": changed(func(m *record.Manifest) { m.Detail = record.Bare }),
	} {
		x := newFixture(t, round.Retired)
		x.rot(manifestFile(1))
		x.remote[manifestFile(1)] = sent
		if _, err := x.Manifest(t.Context(), x.ledger, 1); err == nil {
			t.Errorf("promise 4, that a published round never changes: a manifest with %s is served", what)
		}
	}
}

func TestADrainWaitsForTheManifestsToBeReadAgain(t *testing.T) {
	x := newFixture(t, round.Retired)
	x.drain()
	if must.Get(x.Holding()).ManifestsCompleteFor != nil {
		t.Error("promise 10, that a drain loses nothing: a node vouches for manifests that it has not read since")
	}
}

func TestNothingIsDeletedThatTheViewDoesNotKnowToBeOver(t *testing.T) {
	x := newFixture(t, round.Retired)
	names := []string{Shard{2, 0}.Piece(hash).name(), roundsFolder + "/notes/keep"}
	for _, name := range names {
		must.Do(x.real.Put(name, content))
	}
	x.pass()
	for _, name := range names {
		if _, err := x.real.Get(name, nil); err != nil {
			t.Errorf("promise 1, that a receipted update is saved: %v", err)
		}
	}
	if err := x.Put(Shard{2, 1}.Piece(hash), content); err != nil {
		t.Errorf("a piece of a round that the view has yet to see: %v", err)
	}
}

// fakeBackup has manifests for many rounds, and the same files for every shard.
type fakeBackup struct{ latest round.Number }

func (b fakeBackup) Manifests(use func(round.Number, []byte) error) (err error) {
	for n := round.Number(1); n <= b.latest && err == nil; n += place.ArchiveRun {
		err = use(n, manifestContent)
	}
	return err
}
func (fakeBackup) Shard(round.Number, int) (aggregate, sum []byte, err error) {
	return content, content, nil
}
func (fakeBackup) Consents(round.Number) (record.Consents, error) { return nil, nil }

func TestARestoreAndARunningNodeGiveEachManifestTheSameThreeArchivists(t *testing.T) {
	g, backup := policy.Genesis{Past: &policy.Past{}}, fakeBackup{4 * place.ArchiveRun}
	for i := range 5 {
		g.Nodes = append(g.Nodes, round.Node{Name: round.NodeName(fmt.Sprint("node-", i))})
	}
	g.Past.Rounds = []*round.Round{
		{Number: 1, ResultReplicas: []round.ReplicaSet{{"node-0"}}, Results: []round.Result{{Sum: hash, Aggregate: hash}}},
	}
	state, copies := &rules.State{Head: round.Head{Nodes: g.Nodes, Latest: backup.latest}}, map[round.Number]int{}
	for _, node := range g.Nodes {
		disk := must.Get(store.Open(t.TempDir(), 0))
		must.Do(Restore(disk, node.Name, g, backup))
		has := func(f File) bool { _, err := disk.Get(f.name(), nil); return err == nil }
		if has(Shard{1, 0}.Result(hash)) != (node.Name == "node-0") || !has(consentsFile(round.GroupID{Round: 1})) {
			t.Errorf("promise 4: %s does not have just its files of a restored round", node.Name)
		}
		for n := round.Number(1); n <= backup.latest; n += place.ArchiveRun {
			if has(manifestFile(n)) != slices.Contains(manifestsToKeep(state, node.Name, 0), manifestFile(n)) {
				t.Errorf("promise 4, that manifests never expire: %s was not given just those that it must keep", node.Name)
			}
			if has(manifestFile(n)) {
				copies[n]++
			}
		}
	}
	if len(copies) != 4 || copies[1] != round.Replicas {
		t.Errorf("promise 4, that manifests never expire: they have so many copies: %v", copies)
	}
}

func TestEachModelHasAFolderOfItsOwn(t *testing.T) {
	disk := must.Get(store.Open(t.TempDir(), 0))
	must.Do(ModelDisk(disk, "").Put("rounds/1/file", content))
	must.Do(ModelDisk(disk, "cards").Remove("rounds/1"))
	if _, err := disk.Get("rounds/1/file", nil); err != nil {
		t.Errorf("promise 1, that a receipted update is saved: one model deleted another's file: %v", err)
	}
}
