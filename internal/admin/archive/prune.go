package archive

import (
	"context"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
)

// ownObject splits an object's name into what its file decides, and the hash of the stored bytes.
var ownObject = regexp.MustCompile(`^(files/\d{8,}/.+\.[0-9a-f]{16})([0-9a-f]{16})(\.age)?$`)

// Prune deletes the backups that are more than keep older than the newest, by the store's clock, and then the objects
// that only they needed. It keeps a copy of every manifest and, of each model, the last backup that passed its audit and the
// last that has the model. Nobody can tell what a damaged catalogue needs, so no object is deleted while one is kept.
func (a *Archive) Prune(ctx context.Context, keep time.Duration) error {
	a, err := open(ctx, a.place, a.store)
	if err != nil {
		return err
	}
	var kept, expired, unneeded []string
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
		kept = append(kept, o.name)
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
	copies := map[string][]string{} // of each manifest
	for _, o := range objects {
		switch isSettled := ownObject.MatchString(o.name) && o.number() <= a.newest(); {
		case isSettled && isManifest(o.name):
			copies[pathOf(o.name)] = append(copies[pathOf(o.name)], o.name)
		case isSettled && !needed[o.name]:
			unneeded = append(unneeded, o.name)
		}
	}
	replaced, err := a.replacedManifests(ctx, kept, copies)
	if err != nil {
		return err
	}
	return a.removeAll(ctx, append(unneeded, replaced...))
}

// pathOf takes the name of an object that this package has written.
func pathOf(object string) string {
	name := strings.TrimSuffix(strings.SplitN(object, "/", 3)[2], ".age")
	return strings.TrimSuffix(name, path.Ext(name))
}

// replacedManifests returns the copies that no kept catalogue names, of each manifest of which the newest has another.
// They may be in the clear, or under a key that has been replaced. kept has the newest first.
func (a *Archive) replacedManifests(ctx context.Context, kept []string, copies map[string][]string) ([]string, error) {
	maps.DeleteFunc(copies, func(_ string, names []string) bool { return len(names) < 2 })
	replaced := map[string]bool{}
	for i, name := range kept {
		if len(copies) == 0 || i > 0 && len(replaced) == 0 {
			break
		}
		c, err := a.read(ctx, name, withManifests)
		if isDamaged(err) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, f := range c.Files {
			if i == 0 && slices.Contains(copies[f.Path], f.Object) {
				for _, other := range copies[f.Path] {
					replaced[other] = true
				}
			}
			delete(replaced, f.Object)
		}
	}
	return slices.Sorted(maps.Keys(replaced)), nil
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
