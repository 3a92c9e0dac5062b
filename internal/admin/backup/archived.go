package backup

// An archive may have a manifest that the cluster has lost. The job cannot read it, so the new backup only names it.

import (
	"context"
	"fmt"
	"os"
	"path"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Archived reports whether the archive for which a backup is staged has a sound copy of one of its [Export.Files].
type Archived func(ctx context.Context, name string) (bool, error)

// nameInBackup gives the name of one of a model's files from the first model's folder.
func (index *Index) nameInBackup(name string) string {
	if index.Model == "" {
		return name
	}
	return path.Join("models", index.Model, name)
}

func manifestName(n round.Number) string { return fmt.Sprint("manifests/", n) }

// leaveToArchive reports whether the archive has a lost manifest. If so, no bad copy in the stage may take its place.
func (c copier) leaveToArchive(ctx context.Context, n round.Number) (bool, error) {
	if c.archived == nil {
		return false, nil
	}
	isThere, err := c.archived(ctx, c.index.nameInBackup(manifestName(n)))
	if err != nil || !isThere {
		return false, err
	}
	return true, os.RemoveAll(c.folder.manifestPath(n))
}

// fillHoles takes in the manifests that have come from an archive. An audit holds them against the chain, like any.
func (e *Export) fillHoles() {
	var left []Hole
	for _, hole := range e.Holes {
		_, hash, err := e.folder.manifest(e.policy, hole.Round)
		if !hole.IsArchived || err != nil {
			left = append(left, hole)
		} else if last := len(left) - 1; last >= 0 && left[last].Before == hole.Round {
			left[last].BeforeManifest = hash
		}
	}
	e.Holes = left
}

// lostManifests lists the rounds whose manifest a restore would not bring back, the last first.
func (e *Export) lostManifests() (lost []round.Number) {
	for _, hole := range e.Holes {
		if !hole.IsArchived || !e.isPacked {
			lost = append(lost, hole.Round)
		}
	}
	return lost
}
