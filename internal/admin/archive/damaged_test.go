package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestBackupsGoOnAfterADamagedCatalogue(t *testing.T) {
	for _, last := range []int{2, 3} { // with no sound one before it, and with one
		w, dir := inAFolder(t)
		for n := 2; n <= last; n++ {
			must.Do(w.send(filesAfter(n), sound))
		}
		rot(dir.path(w.open().catalogues[0].name))
		if err := w.send(filesAfter(last-1), sound); err == nil || !strings.Contains(err.Error(), "this cluster does not") {
			t.Errorf("a cluster that lacks a round of the damaged backup gets %v", err)
		}
		if _, err := w.open().Begin(w.Context(), nil); !refusal.Is(err, refusal.BadRequest) {
			t.Errorf("a backup that is not encrypted gets %v", err)
		}
		must.Do(w.send(filesAfter(5), sound))
		must.Do(w.open().Prune(w.Context(), day+time.Hour))
		if len(w.objects("rounds/2/")) == 0 {
			t.Error("the files of the damaged backup went before its time")
		}
		must.Do(w.backUpAndPrune(6))
		w.expect(6)
		if left := w.objects("rounds/2/"); len(left) > 0 {
			t.Errorf("%v outlived the damaged backup", left)
		}
	}
}
