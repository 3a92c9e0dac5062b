package voter

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
)

func TestAnOverrideCountsForOneStartWithinTheHour(t *testing.T) {
	folder := etcdfiles.Folder(t.TempDir())
	overrides := func() bool {
		v := &Voter{folder: folder, log: slog.New(slog.DiscardHandler)}
		must(t, v.openFolder())
		return v.override
	}
	must(t, Override(string(folder), Overriding{Gone: []string{"b"}}))
	if !overrides() || overrides() {
		t.Error("an override must count for the next start, and no other")
	}
	old := Overriding{Gone: []string{"b"}, GivenAt: time.Now().Add(-overrideLife)}
	if must(t, folder.WriteNote(overrideNote, old)); overrides() {
		t.Error("promise 10: an override that has come back with an old disk could split the ledger")
	}
}

func TestADamagedNoteOfAnOverrideCountsAsADamagedLog(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, announcedNote), []byte("rotten"), 0o600))
	v := &Voter{folder: etcdfiles.Folder(dir), log: slog.New(slog.DiscardHandler)}
	if must(t, v.openFolder()); !v.idleReport().Damaged {
		t.Error("the voter passes for one that has missed no override")
	}
}
