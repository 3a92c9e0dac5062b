package backup

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func TestACorruptFormatNumberPointsToTheEarlierIndexes(t *testing.T) {
	f, now := folder(t.TempDir()), version.Backup.Current
	field := func(n int) []byte { return fmt.Appendf(nil, `"version":%d`, n) }
	for isCorrupt, index := range map[bool][]byte{
		true:  bytes.Replace(must.Get((&Index{Version: now}).encode()), field(now), field(now+2), 1),
		false: must.Get((&Index{Version: now + 2}).encode()),
	} {
		must.Do(os.WriteFile(f.indexPath(), index, 0o600))
		if _, err := f.index(); err == nil || strings.Contains(err.Error(), otherIndexes) != isCorrupt {
			t.Errorf("corrupt: %t; it says %v", isCorrupt, err)
		}
	}
}
