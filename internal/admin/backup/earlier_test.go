package backup

import (
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func indexUpTo(last round.Number) *Index { return &Index{Version: version.Backup.Current, Last: last} }

// Bug 467.
func TestARunThatFindsNothingNewMovesNoBackupsTime(t *testing.T) {
	f := folder(t.TempDir())
	day := func(i int) time.Time { return time.Date(2020, 1, 1+i, 0, 0, 0, 0, time.UTC) }
	runs := []round.Number{1, 3, 3, 3, 4, 4}
	for i, last := range runs {
		must.Do(f.replaceIndex(indexUpTo(last)))
		must.Do(os.Chtimes(f.indexPath(), day(i), day(i)))
	}
	for i, want := range runs {
		_, path := locate(must.Get(MadeBy(string(f), day(i).Add(time.Hour))))
		if got := must.Get(f.readIndex(path)).Last; got != want {
			t.Errorf("after run %d it takes the backup of round %d, want %d", i, got, want)
		}
	}
}

// Bug 468.
func TestABackupIsLaterIfOnlyAnAddedModelHasMoreRounds(t *testing.T) {
	f := folder(t.TempDir())
	withCards := func(last round.Number) *Export {
		cards, first := indexUpTo(last), indexUpTo(1)
		must.Do(folder(modelFolder(string(f), "cards")).replaceIndex(cards))
		first.Models = map[string]round.Hash{"cards": round.HashOf(must.Get(cards.encode()))}
		return &Export{Index: first, folder: f, path: f.indexPath()}
	}
	present, aside := withCards(1), withCards(4)
	must.Do(f.replaceIndex(present.Index))
	must.Do(aside.setAside())
	if got := must.Get(present.Later()); got != aside.Place() {
		t.Errorf("the later backup is %q, want %q", got, aside.Place())
	}
	if got := must.Get(aside.Later()); got != "" {
		t.Errorf("%s is called later than the last", got)
	}
}
