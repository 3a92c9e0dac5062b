package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Builds from before the first release marked other formats as 1, and their files would pass for damaged.
func TestADataFolderFromBeforeTheFirstReleaseIsRefusedAsOld(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.Mkdir(filepath.Join(dir, fmt.Sprintf(formatMarker, 1)), 0o700))
	if err := checkDataFormat(dir); !refusal.Is(err, refusal.Incompatible) {
		t.Errorf("got %v", err)
	}
}
