package backup

// In a model of differences the rounds have only steps. So a backup also has the nodes' snapshot of the base,
// from which its retained rounds lead on.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Get implements durable.Files.
func (f folder) Get(name string, _ []byte) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(f), name))
}

// Put implements durable.Files.
func (f folder) Put(name string, data []byte) error {
	return f.write(filepath.Join(string(f), name), data)
}

// copiedBases are the snapshots that a backup has copied.
type copiedBases struct {
	// newest leads to the model, and former to the earlier rounds, so that a revert can follow a restore.
	newest *snapshot.Pin
	former []*snapshot.Pin
	// silent counts the nodes that did not say which they have.
	silent int
	// leftOut are the retained rounds that these do not lead to, although the cluster may have a snapshot that does.
	leftOut []round.Number
}

// ledgerAndBases is agreedSnapshot that also copies any bases. They come first, so the ledger has the rounds that pin them.
func (s Source) ledgerAndBases(ctx context.Context, f folder) (ledger *policy.Snapshot, b copiedBases, err error) {
	ledger, err = s.agreedSnapshot(ctx)
	if err != nil || !ledger.Settings.Key.Residue.Differences && !endsInAStep(ledger) {
		return ledger, b, err
	}
	var kept []*remote.KeptBase
	kept, b.silent, err = s.cluster.KeptBases(ctx)
	if err != nil || kept == nil {
		return ledger, b, err
	}
	newest := kept[0]
	if ledger.Reverts.IsDiscarded(newest.Pin.Round) {
		former, err := s.cluster.LeadingTo(ctx, kept, ledger, ledger.Reverts.BaseAfter(ledger.Head.Latest))
		if err != nil {
			return nil, b, err
		}
		newest = cmp.Or(former, newest)
	}
	b.newest = newest.Pin
	if err := s.copyBase(ctx, f, newest); errors.Is(err, remote.ErrBaseGone) {
		return nil, b, errOvertaken
	} else if err != nil {
		return nil, b, err
	}
	course, err := s.cluster.Course(ctx)
	if err != nil {
		return nil, b, err
	}
	hasMissedOne := b.silent > 0
	for _, k := range needed(course, ledger, kept) {
		if k == newest {
			continue
		}
		isPinned := policy.PinsNeed(ledger.Pins, k.Pin.Tag()) // No other may cost the backup.
		err := s.copyBase(ctx, f, k)
		switch {
		case err == nil:
			b.former = append(b.former, k.Pin)
		case errors.Is(err, remote.ErrBaseGone) || !isPinned && refusal.Is(err, refusal.Unavailable):
			hasMissedOne = true
		default:
			return nil, b, err
		}
	}
	ledger, err = s.agreedSnapshot(ctx)
	if err == nil && hasMissedOne {
		b.leftOut = course.Needs(retainedIn(ledger), append(slices.Clone(b.former), b.newest)).Lost
	}
	return ledger, b, err
}

func retainedIn(ledger *policy.Snapshot) snapshot.Retained {
	return snapshot.Retained{Rounds: ledger.Rounds, Pins: ledger.Pins, RetainRounds: ledger.Settings.RetainRounds}
}

// needed returns those of some snapshots that a ledger's rounds need. One that a single node has is copied too, but
// takes the place of no other, since that node may never give it.
func needed(course *snapshot.Course, ledger *policy.Snapshot, kept []*remote.KeptBase) []*remote.KeptBase {
	var all, atSeveral []*snapshot.Pin
	for _, k := range kept {
		all = append(all, k.Pin)
		if k.Nodes() >= round.VouchersNeeded {
			atSeveral = append(atSeveral, k.Pin)
		}
	}
	ofAll, ofSeveral := course.Needs(retainedIn(ledger), all), course.Needs(retainedIn(ledger), atSeveral)
	return slices.DeleteFunc(slices.Clone(kept), func(k *remote.KeptBase) bool {
		return !ofAll.Keeps(k.Pin) && !ofSeveral.Keeps(k.Pin)
	})
}

func (s Source) copyBase(ctx context.Context, f folder, k *remote.KeptBase) error {
	files, tag := snapshot.Folder{Files: f}, k.Pin.Tag()
	return s.cluster.ReadBase(ctx, k,
		func(chunk int) bool { _, err := files.Chunk(tag, k.Index, chunk); return err != nil },
		func(chunk int, data []byte) error { return files.PutChunk(tag, chunk, data) })
}

// bases lists all of a backup's snapshots.
func (index *Index) bases() []*snapshot.Pin {
	all := append([]*snapshot.Pin{index.Base}, index.FormerBases...)
	return slices.DeleteFunc(all, func(p *snapshot.Pin) bool { return p == nil })
}

// pinsWithoutBase returns the pinned rounds whose snapshot a backup lacks.
func (index *Index) pinsWithoutBase() (rounds []round.Number) {
	for _, pin := range index.Ledger.Pins {
		serves := func(p *snapshot.Pin) bool { return p.Tag() == pin.Snapshot }
		if pin.Snapshot != (round.Hash{}) && !slices.ContainsFunc(index.bases(), serves) {
			rounds = append(rounds, pin.Round)
		}
	}
	return rounds
}

func endsInAStep(ledger *policy.Snapshot) bool {
	return slices.ContainsFunc(ledger.Rounds, func(r *round.Round) bool {
		return r != nil && r.Number == ledger.Head.Latest && r.Key.Residue.Differences
	})
}

// checkLeadsToModel says why not, if a backup's last round is a step to which its base and its sums do not lead.
func (e *Export) checkLeadsToModel() error {
	if !endsInAStep(e.Ledger) {
		return nil
	}
	return e.policy.course.Check(e.Base, e.Last, func(n round.Number) *round.Round {
		if !slices.Contains(e.WithSums, n) {
			return nil
		}
		return e.Ledger.Round(n)
	})
}

// eachChunk hands use the backup's snapshots of the base, verified.
func (e *Export) eachChunk(use func(tag round.Hash, chunk int, data []byte) error) error {
	for _, p := range e.bases() {
		x, err := p.Check(e.policy.verifier, func(n round.Number) (*record.Manifest, error) {
			m, _, err := e.folder.manifest(e.policy, n)
			return m, err
		})
		if err != nil {
			return err
		}
		for chunk, tag := 0, p.Tag(); chunk < x.Chunks(); chunk++ {
			data, err := snapshot.Folder{Files: e.folder}.Chunk(tag, x, chunk)
			if err != nil {
				return fmt.Errorf("in %s, %w: use another backup", e.folder, err)
			}
			if err := use(tag, chunk, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// RestoreBase gives a node the snapshots of the base. One that need not keep them deletes them once the cluster runs.
func (e *Export) RestoreBase(disk durable.Files) error {
	files := snapshot.Folder{Files: disk}
	if err := e.eachChunk(files.PutChunk); err != nil || e.Base == nil {
		return err
	}
	for _, p := range e.bases()[1:] {
		if err := files.PutFormerPin(p); err != nil {
			return err
		}
	}
	return files.PutPin(e.Base)
}
