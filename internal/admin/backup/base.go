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

// ledgerAndBase is agreedSnapshot that also copies any base. That comes first, so the ledger has the round that pins it.
// It also counts the nodes that did not say which base they have.
func (s Source) ledgerAndBase(ctx context.Context, f folder) (*policy.Snapshot, *snapshot.Pin, int, error) {
	ledger, err := s.agreedSnapshot(ctx)
	if err != nil || !ledger.Settings.Key.Residue.Differences && !endsInAStep(ledger) {
		return ledger, nil, 0, err
	}
	kept, silent, err := s.cluster.KeptBases(ctx)
	if err != nil || kept == nil {
		return ledger, nil, silent, err
	}
	newest := kept[0]
	if ledger.Reverts.IsDiscarded(newest.Pin.Round) {
		former, err := s.cluster.LeadingTo(ctx, kept, ledger, ledger.Reverts.BaseAfter(ledger.Head.Latest))
		if err != nil {
			return nil, nil, 0, err
		}
		newest = cmp.Or(former, newest)
	}
	files, tag := snapshot.Folder{Files: f}, newest.Pin.Tag()
	err = s.cluster.ReadBase(ctx, newest,
		func(chunk int) bool { _, err := files.Chunk(tag, newest.Index, chunk); return err != nil },
		func(chunk int, data []byte) error { return files.PutChunk(tag, chunk, data) })
	if errors.Is(err, remote.ErrBaseGone) {
		err = errOvertaken
	}
	if err != nil {
		return nil, nil, 0, err
	}
	ledger, err = s.agreedSnapshot(ctx)
	return ledger, newest.Pin, silent, err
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

// eachChunk hands use the backup's snapshot of the base, verified, if it has one.
func (e *Export) eachChunk(use func(tag round.Hash, chunk int, data []byte) error) error {
	if e.Base == nil {
		return nil
	}
	x, err := e.Base.Check(e.policy.verifier, func(n round.Number) (*record.Manifest, error) {
		m, _, err := e.folder.manifest(e.policy, n)
		return m, err
	})
	for chunk, tag := 0, e.Base.Tag(); err == nil && chunk < x.Chunks(); chunk++ {
		var data []byte
		data, err = snapshot.Folder{Files: e.folder}.Chunk(tag, x, chunk)
		if err != nil {
			return fmt.Errorf("in %s, %w: use another backup", e.folder, err)
		}
		err = use(tag, chunk, data)
	}
	return err
}

// RestoreBase gives a node the snapshot of the base. One that need not keep it deletes it once the cluster runs.
func (e *Export) RestoreBase(disk durable.Files) error {
	files := snapshot.Folder{Files: disk}
	if err := e.eachChunk(files.PutChunk); err != nil || e.Base == nil {
		return err
	}
	return files.PutPin(e.Base)
}
