package archive

import (
	"context"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
)

// ownObject splits an object's name into what its file decides, and the hash of the stored bytes.
var ownObject = regexp.MustCompile(`^(files/\d{8,}/.+\.[0-9a-f]{16})([0-9a-f]{16})(\.age)?$`)

// Prune deletes the backups that are more than keep older than the newest, by the store's clock, and then the objects
// that only they needed. It keeps every manifest and, of each model, the last backup that passed its audit and the
// last that has the model. Nobody can tell what a damaged catalogue needs, so no object is deleted while one is kept.
func (a *Archive) Prune(ctx context.Context, keep time.Duration) error {
	a, err := open(ctx, a.place, a.store)
	if err != nil {
		return err
	}
	var expired, unneeded []string
	needed, found := map[string]bool{}, backup.Marks{}
	keepsDamaged := false
	for i, o := range a.catalogues {
		c, err := a.read(ctx, o.name, withoutManifests)
		isOld := a.catalogues[0].modified.Sub(o.modified) > keep
		switch {
		case isDamaged(err) && i > 0 && isOld && found.AreWhole():
			expired = append(expired, o.name)
			continue
		case isDamaged(err) && i > 0:
			keepsDamaged = true
			continue
		case err != nil:
			return err
		case i == 0:
			found = c.Marks
		}
		if !addsTo(found, c.Marks) && isOld {
			expired = append(expired, o.name)
			continue
		}
		for _, f := range c.Files {
			needed[f.Object] = true
		}
	}
	// The catalogues go first, so that a crash leaves no backup that lacks a file.
	if err := a.removeAll(ctx, expired); err != nil || keepsDamaged {
		return err
	}
	objects, err := a.store.list(ctx, "files")
	if err != nil {
		return err
	}
	for _, o := range objects {
		isSettled := ownObject.MatchString(o.name) && o.number() <= a.newest()
		if isSettled && !needed[o.name] && !isManifest(o.name) {
			unneeded = append(unneeded, o.name)
		}
	}
	return a.removeAll(ctx, unneeded)
}

// addsTo reports whether an older backup is better, in some model, than all that were found before, and notes that.
func addsTo(found, older backup.Marks) (isBetter bool) {
	for name, mark := range older { // The newer ones lack a model that has been removed.
		before, best := found[name], found[name]
		best.PassedAudit = best.PassedAudit || mark.PassedAudit
		best.HasModel = best.HasModel || mark.HasModel
		found[name], isBetter = best, isBetter || best != before
	}
	return isBetter
}

func (a *Archive) removeAll(ctx context.Context, names []string) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(inFlight)
	for _, name := range names {
		g.Go(func() error { return a.store.remove(ctx, name) })
	}
	return g.Wait()
}
