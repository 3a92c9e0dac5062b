package archive

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"filippo.io/age"

	"github.com/sealedsum/sealedsum/internal/admin/archive/s3test"
	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// daily is a store in which each backup was made a day after the last, and whose changes go through a function.
type daily struct {
	store
	around func(name string, change func() error) error
}

const day = 24 * time.Hour

func (d *daily) list(ctx context.Context, top string) ([]object, error) {
	objects, err := d.store.list(ctx, top)
	for i, o := range objects {
		objects[i].modified = time.Time{}.Add(time.Duration(o.number()) * day)
	}
	return objects, err
}

func (d *daily) put(ctx context.Context, name string, data []byte) error {
	return d.around(name, func() error { return d.store.put(ctx, name, data) })
}

func (d *daily) create(ctx context.Context, name string, data []byte) error {
	return d.around(name, func() error { return d.store.create(ctx, name, data) })
}

func (d *daily) remove(ctx context.Context, name string) error {
	return d.around(name, func() error { return d.store.remove(ctx, name) })
}

type world struct {
	*testing.T
	store *daily
	key   *age.HybridIdentity
}

func (w world) through(around func(name string, change func() error) error) world {
	w.store = &daily{w.store.store, around}
	return w
}

func (w world) open() *Archive { return must.Get(open(w.Context(), "there", w.store)) }

// filesAfter is a backup that retains two rounds.
func filesAfter(n int) fstest.MapFS {
	names := []string{fmt.Sprintf("rounds/%d/0.sum", n-1), fmt.Sprintf("rounds/%d/0.sum", n)}
	for i := 1; i <= n; i++ {
		names = append(names, fmt.Sprint("manifests/", i))
	}
	files := fstest.MapFS{"index.json": {Data: fmt.Append(nil, n)}}
	for _, name := range names {
		files[name] = &fstest.MapFile{Data: []byte("private " + name)}
	}
	return files
}

var sound = backup.Mark{PassedAudit: true, HasModel: true}

func (w world) send(files fstest.MapFS, mark backup.Mark) error {
	return w.sendModels(files, backup.Marks{"": mark})
}

func (w world) sendModels(files fstest.MapFS, marks backup.Marks) error {
	dir := w.TempDir()
	must.Do(os.CopyFS(dir, files))
	d := must.Get(w.open().Begin(w.Context(), []string{w.key.Recipient().String()}))
	return d.Commit(w.Context(), dir, slices.Collect(maps.Keys(files)), marks)
}

func (w world) backUpAndPrune(n int) error {
	if err := w.send(filesAfter(n), sound); err != nil {
		return err
	}
	return w.open().Prune(w.Context(), time.Hour)
}

// backups reads each one whole, and returns their last rounds, the newest first.
func (w world) backups() (rounds []int) {
	w.Helper()
	for a := w.open(); !a.IsEmpty(); a.catalogues = a.catalogues[1:] {
		dir, n := w.TempDir(), 0
		if _, err := a.Extract(w.Context(), dir, time.Time{}, []age.Identity{w.key}); err != nil {
			w.Fatalf("§A8: backup %d is spoiled: %v", a.newest(), err)
		}
		must.Get(fmt.Sscan(string(must.Get(fs.ReadFile(os.DirFS(dir), "index.json"))), &n))
		for name, want := range filesAfter(n) {
			if got, _ := fs.ReadFile(os.DirFS(dir), name); !bytes.Equal(got, want.Data) {
				w.Fatalf("%s of backup %d has %q", name, a.newest(), got)
			}
		}
		rounds = append(rounds, n)
	}
	return rounds
}

func (w world) expect(rounds ...int) {
	w.Helper()
	if got := w.backups(); !slices.Equal(got, rounds) {
		w.Errorf("the backups are of rounds %v, want %v", got, rounds)
	}
}

func (w world) objects(part string) []object {
	all := must.Get(w.store.list(w.Context(), "files"))
	return slices.DeleteFunc(all, func(o object) bool { return !strings.Contains(o.name, part) })
}

func TestInAFolder(t *testing.T) { testStore(t, func() store { return folder(t.TempDir()) }) }

func TestInS3(t *testing.T) {
	s3test.Start(t, t.Setenv)
	prefixes := 0
	testStore(t, func() store {
		prefixes++
		return must.Get(newBucket(fmt.Sprintf("s3://%s/a b/%d", s3test.Bucket, prefixes)))
	})
}

func TestOnlyAStoreThatIsTrustedIsCalled(t *testing.T) {
	server, file := httptest.NewTLSServer(http.NotFoundHandler()), filepath.Join(t.TempDir(), "ca.pem")
	defer server.Close()
	must.Do(os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, trusted := range []string{"", file} {
		t.Setenv("AWS_CA_BUNDLE", trusted)
		_, err := (&http.Client{Transport: must.Get(newTransport(true))}).Head(server.URL)
		if (err == nil) != (trusted != "") {
			t.Errorf("with the bundle %q, a call gives %v", trusted, err)
		}
	}
}

func testStore(t *testing.T, newStore func() store) {
	for name, test := range map[string]func(fresh func() world){
		"interruptions": testInterruptions, "pruning": testPruning, "two runs": testTwoRuns, "keys and damage": testKeys,
		"a removed model": testRemovedModel,
	} {
		t.Run(name, func(t *testing.T) {
			test(func() world {
				direct := func(_ string, change func() error) error { return change() }
				return world{t, &daily{newStore(), direct}, must.Get(age.GenerateHybridIdentity())}
			})
		})
	}
}

// Each change in turn is the last, and either fails or takes effect unheard.
func testInterruptions(fresh func() world) {
	errCut := errors.New("cut off")
	for cut := int32(0); ; cut++ {
		w, last, takesEffect := fresh(), cut/2+1, cut%2 == 1
		must.Do(w.backUpAndPrune(2))
		var changes atomic.Int32
		err := w.through(func(_ string, change func() error) error {
			switch n := changes.Add(1); {
			case n < last:
				return change()
			case n == last && takesEffect:
				_ = change()
			}
			return errCut
		}).backUpAndPrune(3)
		if changes.Load() < last {
			must.Do(err)
			return
		}
		if !errors.Is(err, errCut) || w.backups() == nil {
			w.Fatalf("§A8: a failure of change %d gave %v, and left the backups %v", last, err, w.backups())
		}
		must.Do(w.backUpAndPrune(3))
		w.expect(3)
		if all := w.objects(""); len(all) != len(filesAfter(3)) {
			w.Errorf("after a failure of change %d and another run, the store has %v", last, all)
		}
	}
}

func testPruning(fresh func() world) {
	w := fresh()
	for n, mark := range []backup.Mark{sound, {PassedAudit: true}, {HasModel: true}, {}, {}, {}} {
		must.Do(w.send(filesAfter(n+1), mark))
	}
	must.Do(w.open().Prune(w.Context(), day))
	w.expect(6, 5, 3, 2)

	must.Do(w.store.put(w.Context(), "files/00000001/a stranger's", []byte("?")))
	withHole := filesAfter(7)
	delete(withHole, "manifests/1")
	must.Do(w.send(withHole, sound))
	must.Do(w.open().Prune(w.Context(), time.Hour))
	for part, want := range map[string]int{"manifests/": 7, "rounds/": 2, "index.json": 1, "stranger": 1} {
		if got := w.objects(part); len(got) != want {
			w.Errorf("pruning has left %v, want %d", got, want)
		}
	}
}

func testTwoRuns(fresh func() world) {
	w := fresh()
	must.Do(w.backUpAndPrune(1))
	beforeCatalogue := func(other func() error) world {
		return w.through(func(name string, change func() error) error {
			if strings.HasPrefix(name, "backups/") {
				must.Do(other())
			}
			return change()
		})
	}
	must.Do(beforeCatalogue(func() error { return w.open().Prune(w.Context(), time.Hour) }).send(filesAfter(2), sound))
	w.expect(2, 1)
	err := beforeCatalogue(func() error { return w.backUpAndPrune(5) }).send(filesAfter(3), sound)
	if !refusal.Is(err, refusal.Unavailable) {
		w.Errorf("a run whose files another has pruned ended with %v", err)
	}
	w.expect(5)
}

func testKeys(fresh func() world) {
	w := fresh()
	extract := func(keys ...age.Identity) error {
		_, err := w.open().Extract(w.Context(), w.TempDir(), time.Time{}, keys)
		return err
	}
	must.Do(w.backUpAndPrune(2))
	for _, o := range w.objects("") {
		body := must.Get(w.store.get(w.Context(), o.name))
		if bytes.Contains(must.Get(io.ReadAll(body)), []byte("private")) {
			w.Errorf("%s can be read with no key", o.name)
		}
		body.Close()
	}
	if _, err := w.open().Begin(w.Context(), nil); !refusal.Is(err, refusal.BadRequest) {
		w.Errorf("a job that has lost its --encrypt-to gets %v", err)
	}
	former := w.key
	w.key = must.Get(age.GenerateHybridIdentity())
	must.Do(w.backUpAndPrune(2))
	w.expect(2)
	if !refusal.Is(extract(), refusal.WrongKey) || !refusal.Is(extract(former), refusal.WrongKey) {
		w.Errorf("no key gives %v, and another key %v", extract(), extract(former))
	}

	d := must.Get(w.open().Begin(w.Context(), []string{w.key.Recipient().String()}))
	must.Do(w.store.put(w.Context(), w.objects("rounds/1/")[0].name, must.Get(d.encrypt([]byte("forged")))))
	if err := extract(w.key); !refusal.Is(err, refusal.VerificationFailed) {
		w.Errorf("a forged file gives %v", err)
	}
	must.Do(w.store.remove(w.Context(), w.objects("rounds/2/")[0].name))
	must.Do(w.backUpAndPrune(2))
	w.expect(2)

	outside := file{Path: "../outside", Object: "files/empty", Hash: round.HashOf(nil)}
	must.Do(w.store.put(w.Context(), outside.Object, nil))
	forged := catalogue{Format: format, Files: []file{outside}}
	must.Do(w.store.create(w.Context(), catalogueName(9), must.Get(forged.encode())))
	if err := extract(); !refusal.Is(err, refusal.VerificationFailed) {
		w.Errorf("a catalogue that leaves its folder gives %v", err)
	}
}

// The last backup with a removed model is the only copy of its rounds.
func testRemovedModel(fresh func() world) {
	w := fresh()
	for n := 2; n <= 3; n++ {
		must.Do(w.sendModels(filesAfter(n), backup.Marks{"": sound, "cards": sound}))
	}
	must.Do(w.backUpAndPrune(4))
	must.Do(w.backUpAndPrune(5))
	w.expect(5, 3)
}

func inAFolder(t *testing.T) (world, folder) {
	dir, direct := folder(t.TempDir()), func(_ string, change func() error) error { return change() }
	return world{t, &daily{dir, direct}, must.Get(age.GenerateHybridIdentity())}, dir
}

// rot flips a bit, and leaves the file's size and time.
func rot(path string) {
	data, info := must.Get(os.ReadFile(path)), must.Get(os.Stat(path))
	data[len(data)/2] ^= 1
	must.Do(os.WriteFile(path, data, 0o600))
	must.Do(os.Chtimes(path, info.ModTime(), info.ModTime()))
}

// Bug 337.
func TestACorruptObjectIsWrittenAgain(t *testing.T) {
	w, dir := inAFolder(t)
	must.Do(w.backUpAndPrune(2))
	rot(dir.path(w.objects("manifests/1")[0].name))
	must.Do(w.backUpAndPrune(3))
	w.expect(3)
	if sound := w.objects("manifests/2"); len(sound) != 1 {
		t.Errorf("a sound object was sent again: %v", sound)
	}
}

func TestNothingIsPrunedForABackupThatCannotBeReadBack(t *testing.T) {
	for _, spoiled := range []string{"files/", "backups/"} {
		w, dir := inAFolder(t)
		must.Do(w.backUpAndPrune(2))
		err := w.through(func(name string, change func() error) error {
			must.Do(change())
			if strings.HasPrefix(name, spoiled) {
				rot(dir.path(name))
			}
			return nil
		}).backUpAndPrune(3)
		if !refusal.Is(err, refusal.VerificationFailed) || len(w.objects("rounds/1/")) != 1 {
			t.Errorf("a store that spoils %s gives %v, and has %v", spoiled, err, w.objects(""))
		}
	}
}
