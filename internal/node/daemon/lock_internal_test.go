package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 224. The first process holds no lock that the second can see, as on another machine.
func TestADataFolderIsRefusedWhileItsSignIsTouched(t *testing.T) {
	for _, reach := range []string{"", "elsewhere-"} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			first := must.Get(occupy(t.Context(), must.Get(os.Open(dir)), reach))
			defer first.unlock()
			second, err := lockData(t.Context(), dir, slog.Default())
			if err == nil {
				second.unlock()
			}
			if err == nil || !strings.Contains(err.Error(), "another process is using") || first.isLost() {
				t.Fatalf("the second process got %v, and the first has lost the folder: %t", err, first.isLost())
			}
		})
	}
}

func TestTheSignOfADeadProcessIsWatchedOnlyIfNoLockCanTell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		folder := must.Get(os.Open(dir))
		defer folder.Close()
		for _, reach := range []string{"", "elsewhere-", reachOfLock(folder)} {
			must.Do(os.Mkdir(filepath.Join(dir, signPrefix+reach+"DEAD"), 0o700))
			began := time.Now() // by the bubble's clock
			must.Get(lockData(t.Context(), dir, slog.Default())).unlock()
			if waited := time.Since(began) > 0; waited != (reach == "" || reach == "elsewhere-") {
				t.Errorf("for a lock of reach %q, it has waited: %t", reach, waited)
			}
			if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
				t.Errorf("%s is left", left[0].Name())
			}
		}
	})
}
