package durable

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// open returns a note as a process that has just started sees it.
func open(dir Dir, onDamage OnDamage) (Note[[]int], *Damage) {
	damage := NewDamage(slog.New(slog.DiscardHandler))
	return NewNote[[]int](Shelf{dir, "store", damage}, "seen", onDamage), damage
}

func expectReport(t *testing.T, d *Damage, want string) {
	t.Helper()
	if got := fmt.Sprint(d.Report()); got != want {
		t.Errorf("in doubt and recovered: %s, want %s", got, want)
	}
}

func TestANoteIsARecord(t *testing.T) {
	dir := Dir(t.TempDir())
	note, damage := open(dir, Relearn)
	if value, isSound := note.Read(); value != nil || !isSound {
		t.Errorf("with no file it reads %v, %v", value, isSound)
	}
	must.Do(note.Write([]int{7}))
	if got, want := must.Get(dir.Get("seen", nil)), must.Get(EncodeRecord([]int{7})); string(got) != string(want) {
		t.Errorf("the file has %s, want %s", got, want)
	}
	if value, isSound := note.Read(); len(value) != 1 || value[0] != 7 || !isSound {
		t.Errorf("it reads %v, %v", value, isSound)
	}
	expectReport(t, damage, "[] []")
}

func TestANoteThatMustBeRelearntStaysDamagedUntilItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := Dir(t.TempDir())
		must.Do(dir.Put("seen", []byte("rot")))
		var note Note[[]int]
		var damage *Damage
		for range 2 { // The second is a restart.
			note, damage = open(dir, Relearn)
			if _, isSound := note.Read(); isSound || !errors.Is(note.Write([]int{1}), ErrInDoubt) {
				t.Fatal("the damage is passed over")
			}
			time.Sleep(2 * reportedFor)
			expectReport(t, damage, "[store/seen] []")
		}
		note.Relearnt()
		must.Do(errors.Join(note.Write([]int{1}), note.Write([]int{2})))
		if kept := must.Get(dir.Get("seen"+DamagedSuffix, nil)); string(kept) != "rot" {
			t.Errorf("it has kept %q", kept)
		}
		expectReport(t, damage, "[] [store/seen]")
		time.Sleep(reportedFor)
		expectReport(t, damage, "[] []")
	})
}

func TestANoteThatMayBeForgottenIsStillKeptAndReported(t *testing.T) {
	dir := Dir(t.TempDir())
	must.Do(dir.Put("seen", nil))
	note, damage := open(dir, Forget)
	note.Read()
	expectReport(t, damage, "[] [store/seen]")
	must.Do(note.Write([]int{1}))
	must.Get(dir.Get("seen"+DamagedSuffix, nil))
}

func TestANoteThatCannotBeReadIsInDoubt(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.Mkdir(filepath.Join(dir, "seen"), 0o700))
	note, _ := open(Dir(dir), Relearn)
	if note.Read(); !note.IsInDoubt() {
		t.Error("a failed read passes for an empty note")
	}
}

// shortOfFiles fails so many reads, as a process with too many open files does.
type shortOfFiles struct {
	Dir
	failures int
}

func (s *shortOfFiles) Get(name string, buf []byte) ([]byte, error) {
	if s.failures > 0 {
		s.failures--
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return s.Dir.Get(name, buf)
}

func TestAShortageOfOpenFilesIsNoDamageToANote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, damage := &shortOfFiles{Dir: Dir(t.TempDir())}, NewDamage(slog.New(slog.DiscardHandler))
		note := NewNote[[]int](Shelf{files, "store", damage}, "seen", Relearn)
		must.Do(note.Write([]int{7}))
		files.failures = 100
		if value, isSound := note.Read(); len(value) != 1 || !isSound {
			t.Errorf("it reads %v, %v", value, isSound)
		}
		files.failures = 100
		damage.Reread()
		expectReport(t, damage, "[] []")
	})
}
