package aggregator

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newArchivist(t *testing.T) (*Node, Disk) {
	t.Helper()
	disk, err := store.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{Self: round.Node{Name: "node-1"}, Disk: disk, Log: slog.New(slog.DiscardHandler)}), disk
}

func TestMergedArchiveKeepsEveryManifest(t *testing.T) {
	n, disk := newArchivist(t)
	manifest := func(number round.Number) []byte { return fmt.Append(nil, "manifest ", number) }
	const abandoned, rotten = 5, 9
	for number := round.Number(1); number <= 12; number++ {
		record := appendRecord(nil, number, manifest(number))
		if number == rotten {
			record[len(record)-1]++
		}
		if number != abandoned {
			if err := disk.Put(bundle{number, number}.name(), record); err != nil {
				t.Fatal(err)
			}
		}
	}
	for range 2 {
		if err := n.mergeRun(0); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := n.bundles(0); !slices.Equal(got, []bundle{{1, 4}, {6, 8}, {9, 9}, {10, 12}}) {
		t.Errorf("bundles: %v", got)
	}
	for number := round.Number(1); number <= 12; number++ {
		got, err := n.ArchivedManifest(number)
		if held := number != abandoned && number != rotten; (err == nil) != held || held && !slices.Equal(got, manifest(number)) {
			t.Errorf("round %d: %q, %v", number, got, err)
		}
	}
}

// A record's hash does not cover its round.
func TestRottenRoundNumberDoesNotHideAnotherRecord(t *testing.T) {
	n, disk := newArchivist(t)
	records := appendRecord(appendRecord(nil, 2, []byte("second")), 3, []byte("third"))
	records[7] ^= 1
	if err := disk.Put(bundle{2, 3}.name(), records); err != nil {
		t.Fatal(err)
	}
	if got, err := n.ArchivedManifest(2); err == nil {
		t.Errorf("round 2: %q", got)
	}
	if got, err := n.ArchivedManifest(3); string(got) != "third" {
		t.Errorf("round 3: %q, %v", got, err)
	}
}

// A draining node is let go on the word of archivists, so a file's name is not enough.
func TestArchivistVouchesOnlyForManifestsThatItHasRead(t *testing.T) {
	for _, rotten := range []bool{false, true} {
		n, disk := newArchivist(t)
		record := appendRecord(nil, 1, []byte("first"))
		if rotten {
			record[len(record)-1]++
		}
		if err := disk.Put(bundle{1, 1}.name(), record); err != nil {
			t.Fatal(err)
		}
		if err := n.archiveRun(t.Context(), &round.State{Head: round.Head{Latest: 1}}, 1, 1); (err != nil) != rotten {
			t.Errorf("rotten: %t; the archive's fault: %v", rotten, err)
		}
	}
}

func TestArchivistRemembersRotThatAMergeCameAcross(t *testing.T) {
	n, disk := newArchivist(t)
	state := &round.State{Head: round.Head{Latest: 1, Nodes: []round.Node{n.Self}}}
	record := appendRecord(nil, 1, []byte("first"))
	for _, want := range [][]round.Number{{1}, nil} {
		record[len(record)-1] ^= 1 // rotten, and then sound again
		if err := errors.Join(disk.Put(bundle{1, 1}.name(), record), n.mergeRun(0)); err != nil {
			t.Fatal(err)
		}
		if got := n.damagedManifests(state); !slices.Equal(got, want) {
			t.Errorf("it knows of damage in rounds %v, not %v", got, want)
		}
	}
}

func TestArchivistNotesEveryRottenRecordOfABundle(t *testing.T) {
	n, disk := newArchivist(t)
	var records []byte
	for number := round.Number(1); number <= 3; number++ {
		if records = appendRecord(records, number, []byte("manifest")); number != 2 {
			records[len(records)-1] ^= 1
		}
	}
	if err := disk.Put(bundle{1, 3}.name(), records); err != nil {
		t.Fatal(err)
	}
	state := &round.State{Head: round.Head{Latest: 3, Nodes: []round.Node{n.Self}}}
	for _, wanted := range []round.Number{1, 2} {
		clear(n.damaged)
		if _, err := n.ArchivedManifest(wanted); (err == nil) != (wanted == 2) {
			t.Fatalf("round %d: %v", wanted, err)
		}
		if got := n.damagedManifests(state); !slices.Equal(got, []round.Number{1, 3}) {
			t.Errorf("after reading round %d it knows of damage in rounds %v, not 1 and 3", wanted, got)
		}
	}
	// A sound bundle that overlaps it clears both marks; neither read renews the other's.
	records = nil
	for number := round.Number(1); number <= 4; number++ {
		records = appendRecord(records, number, []byte("manifest"))
	}
	if err := disk.Put(bundle{1, 4}.name(), records); err != nil {
		t.Fatal(err)
	}
	if !n.hasDurableManifest(1) || !n.hasDurableManifest(3) || len(n.damagedManifests(state)) > 0 {
		t.Errorf("it still knows of damage in rounds %v", n.damagedManifests(state))
	}
}

func TestUnsyncedBundleDoesNotHideARottenPart(t *testing.T) {
	n, disk := newArchivist(t)
	n.Disk = unsyncedDisk{disk}
	part := appendRecord(nil, 1, []byte("first"))
	_ = n.put(bundle{1, 2}.name(), appendRecord(slices.Clone(part), 2, []byte("second"))) // it is meant to fail
	for _, want := range []bool{false, true} {
		part[len(part)-1] ^= 1 // rotten, and then sound again
		if err := disk.Put(bundle{1, 1}.name(), part); err != nil {
			t.Fatal(err)
		}
		if got := n.hasDurableManifest(1); got != want {
			t.Errorf("its part is sound: %t, and the scrub finds a durable copy: %t", want, got)
		}
	}
}
