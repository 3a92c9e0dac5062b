package archive

import (
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Copies in the clear go in the same way.
func TestManifestsUnderAReplacedKeyGoWithTheirLastBackup(t *testing.T) {
	asItIs := func(_ string, change func() error) error { return change() }
	w := world{t, &daily{folder(t.TempDir()), asItIs}, must.Get(age.GenerateHybridIdentity())}
	underOldKey := func() (count int) {
		for _, o := range must.Get(w.store.list(t.Context(), "files")) {
			if strings.HasPrefix(o.name, "files/00000001/manifests/") {
				count++
			}
		}
		return count
	}
	must.Do(w.send(filesAfter(2), sound))
	w.key = must.Get(age.GenerateHybridIdentity())
	must.Do(w.send(filesAfter(3), sound))
	if must.Do(w.open().Prune(t.Context(), 2*day)); underOldKey() != 2 {
		t.Fatal("a backup that is kept has lost its manifests")
	}
	if must.Do(w.open().Prune(t.Context(), 0)); underOldKey() != 0 {
		t.Error("manifests outlast their backup, under a key that has been replaced")
	}
	newest := must.Get(w.open().read(t.Context(), catalogueName(2), withManifests))
	for _, f := range newest.Files {
		must.Do(must.Get(w.store.get(t.Context(), f.Object)).Close())
	}
}
