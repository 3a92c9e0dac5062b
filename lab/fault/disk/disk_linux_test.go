package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func newDisk(t *testing.T) *Disk {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(dir+"/store", 0o700), os.Mkdir(dir+"/ledger", 0o700)); err != nil {
		t.Fatal(err)
	}
	d, err := New(dir, true)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	return d
}

// want runs a shell script on the disk, and checks how its output ends.
func want(t *testing.T, d *Disk, script, ending string) {
	t.Helper()
	var out bytes.Buffer
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = d.dir, &out, &out, append(os.Environ(), "LC_ALL=C")
	if err := d.Start(cmd.Start); err != nil {
		t.Fatal(err)
	}
	err := cmd.Wait()
	if got := strings.TrimSpace(out.String()); !strings.HasSuffix(got, ending) || (ending == "" && err != nil) {
		t.Errorf("%s: got %q (%v), want %q", script, got, err, ending)
	}
}

func write(name string, kilobytes int, conv string) string {
	return fmt.Sprintf("dd if=/dev/urandom of=%s bs=%d000 count=1 iflag=fullblock status=none conv=%s",
		name, kilobytes, conv)
}

func TestFull(t *testing.T) {
	d := newDisk(t)
	want(t, d, write("ledger/log", 200, "fsync"), "")
	mend := d.Set(Full)
	want(t, d, "stat -f -c free=%a .", "free=0")
	want(t, d, write("store/large", 100, "notrunc"), "No space left on device")
	want(t, d, write("store/small", 1, "fsync"), "No space left on device")
	want(t, d, write("ledger/new", 100, "notrunc"), "No space left on device")
	want(t, d, write("ledger/log", 100, "notrunc,fsync"), "")
	want(t, d, write(t.TempDir()+"/elsewhere", 100, "fsync"), "")
	want(t, d, "rm ledger/log; "+write("ledger/new", 100, "fsync"), "")
	mend()
	want(t, d, write("store/large", 100, "fsync"), "")
}

// Bug 299. A signal ends the call, which is made again. The answer to the first must not come after that to the second.
func TestAnInterruptedCallGetsNoLateAnswer(t *testing.T) {
	if path := os.Getenv("SEALEDSUM_TEST_FILE"); path != "" {
		runtime.LockOSThread()
		go func(thread int) {
			for ; ; time.Sleep(rand.N(200 * time.Microsecond)) {
				unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
			}
		}(unix.Gettid())
		answers, full := make([]unix.Statfs_t, 3000), 0
		for i := range answers {
			if unix.Statfs(path, &answers[i]) == nil && answers[i].Blocks > 0 && answers[i].Bavail == 0 {
				full++
			}
			answers[i] = unix.Statfs_t{}
		}
		late := slices.DeleteFunc(answers, func(a unix.Statfs_t) bool { return a == unix.Statfs_t{} })
		fmt.Printf("%d full, %d late\n", full, len(late))
		return
	}
	d := newDisk(t)
	d.Set(Full)
	want(t, d, runAgain(t, "store"), "3000 full, 0 late")
}

// runAgain is a script that runs the test in another process, and shows the first line that it prints.
func runAgain(t *testing.T, path string) string {
	return fmt.Sprintf("SEALEDSUM_TEST_FILE=%s '%s' -test.run=%s | head -1", path, must.Get(os.Executable()), t.Name())
}

func TestSlow(t *testing.T) {
	d := newDisk(t)
	d.Set(Slow)
	start := time.Now()
	want(t, d, write("store/a", 1100, "fsync")+" & "+write("store/b", 1100, "fsync")+"; wait", "")
	if took := time.Since(start); took < 2_000_000*time.Second/SlowBytesPerSecond {
		t.Errorf("took only %v", took)
	}
}

func TestFailedSyncLosesTheData(t *testing.T) {
	d := newDisk(t)
	d.Set(FailingSync)
	want(t, d, write("store/a", 100, "fsync"), "Input/output error")
	if data, _ := os.ReadFile(d.dir + "/store/a"); !bytes.Equal(data, make([]byte, 100_000)) {
		t.Error("the data is still there")
	}
}

func TestAWriteThatSyncsItselfFailsLikeASync(t *testing.T) {
	if path := os.Getenv("SEALEDSUM_TEST_FILE"); path != "" {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
		if err == nil {
			_, err = f.WriteAt([]byte("a"), 0)
		}
		fmt.Println(err)
		return
	}
	d := newDisk(t)
	script := runAgain(t, "store/a")
	want(t, d, script, "<nil>")
	d.Set(FailingSync)
	want(t, d, script, "input/output error")
}

func TestPowerLoss(t *testing.T) {
	d := newDisk(t)
	want(t, d, `cd store; printf kept >kept; printf half >half; printf x >unsynced; sync kept half .
		printf more >>half; printf x >unnamed; sync unnamed; mkdir folder; printf x >folder/x; sync folder/x folder`, "")
	if _, err := d.LosePower(); err != nil {
		t.Fatal(err)
	}
	want(t, d, `cd store; for f in *; do printf '%s=%s;' $f $(cat $f); done`, "half=half;kept=kept;unsynced=;")
}

func TestSnapshot(t *testing.T) {
	d := newDisk(t)
	want(
		t, d,
		`printf a >store/grows; printf b >store/goes; printf c >ledger/log; truncate -s 1M ledger/log; printf d >>ledger/log`,
		"")
	s, err := TakeSnapshot(d.dir, filepath.Join(t.TempDir(), "snapshot"))
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		want(t, d, `printf x >>store/grows; rm store/goes; printf x >store/new; printf x >ledger/log`, "")
		if err := s.Restore(d.dir); err != nil {
			t.Fatal(err)
		}
		want(t, d, `wc -c <ledger/log | tr '\n' :; cat store/* ledger/* | tr -d '\0'`, "1048577:bacd")
	}
}

func TestASnapshotKeepsTheOldBytesOfFilesThatChangeInPlace(t *testing.T) {
	d := newDisk(t)
	const files = "store/witnessed store/model-m/witnessed store/rounds/1/pieces/segment"
	want(t, d, "mkdir -p store/model-m store/rounds/1/pieces; printf a | tee "+files, "")
	s, err := TakeSnapshot(d.dir, filepath.Join(t.TempDir(), "snapshot"))
	if err != nil {
		t.Fatal(err)
	}
	want(t, d, "for f in "+files+"; do printf b 1<>$f; done", "")
	if err := s.Restore(d.dir); err != nil {
		t.Fatal(err)
	}
	want(t, d, "cat "+files, "aaa")
}

func TestRot(t *testing.T) {
	d := newDisk(t)
	want(t, d, `mkdir -p store/rounds/1; truncate -s 3M store/rounds/1/a store/manifest`, "")
	if files, err := Rot(d.dir, rand.New(rand.NewPCG(1, 2))); files != 1 || err != nil {
		t.Errorf("%d files, %v", files, err)
	}
	want(t, d, `printf changed=; cat store/rounds/1/a store/manifest | tr -d '\0' | wc -c`, "changed=48")
}
