package clustertest

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// CalendarVariable names the file that says how many seconds a test has skipped.
// A program that the test starts must inherit it.
const CalendarVariable = "SEALEDSUM_TEST_CALENDAR"

const (
	readsTheClock = "\tsec, nsec, mono := runtimeNow()\n\tif mono == 0 {\n"
	addsTheSkip   = "\tsec, nsec, mono := runtimeNow()\n\tsec += skippedSeconds()\n\tif mono == 0 {\n"
	// All the processes map the one file, so they see a skip at the same moment.
	skippedSource = `package time

import ("syscall"; "unsafe")

var skipped = func() *int64 {
	path, _ := syscall.Getenv("` + CalendarVariable + `")
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		panic("this build needs ` + CalendarVariable + `: " + err.Error())
	}
	defer syscall.Close(fd)
	data, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&data[0]))
}()

func skippedSeconds() int64 { return *skipped }
`
)

// RanOnOwnCalendar goes at the start of a test in which a certificate expires, after any t.Parallel:
//
//	if clustertest.RanOnOwnCalendar(t) {
//		return
//	}
//
// A certificate of a few seconds would race the test, and lose if the machine is slow or paused. So this
// runs the test again, built on a patched copy of Go's package time, and only there returns false. That
// test, and the programs of [Binaries], share a wall clock which [SkipTo] moves ahead. Timers do not notice.
func RanOnOwnCalendar(t *testing.T) bool {
	t.Helper()
	if os.Getenv(CalendarVariable) != "" {
		return false
	}
	if testing.Short() {
		t.Skip("long: builds everything again, on a calendar of its own")
	}
	Binaries(t) // makes a cached result depend on the sources
	dir := t.TempDir()
	goroot, overlay, calendar := filepath.Join(dir, "go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "skipped")
	if err := errors.Join(patchTime(goroot, overlay), os.WriteFile(calendar, make([]byte, 8), 0o600)); err != nil {
		t.Fatal(err)
	}
	// Without -trimpath, the temporary paths would defeat the build cache.
	flags := "GOFLAGS=-trimpath -buildvcs=false -overlay=" + overlay
	args := append([]string{"test", "-v", "-count=1", "-vet=off", "-run=^" + t.Name() + "$"}, ownBuildFlags()...)
	cmd := exec.CommandContext(t.Context(), filepath.Join(goroot, "bin", "go"), args...)
	cmd.Env = append(cmd.Environ(), flags, "GOROOT="+goroot, "GOTOOLCHAIN=local", CalendarVariable+"="+calendar)
	output, err := cmd.CombinedOutput()
	// The indent keeps the other process's verdict from being read as this one's.
	t.Log("\n| " + strings.ReplaceAll(string(output), "\n", "\n| "))
	if err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" (") {
		t.Errorf("on its own calendar, the test did not pass: %v", err)
	}
	return true
}

// PrebuildCalendar is the whole of a test named TestPrebuildCalendar, in each package that calls [RanOnOwnCalendar].
// The test runner runs that one first, so the others find their build in Go's cache.
func PrebuildCalendar(t *testing.T) {
	if RanOnOwnCalendar(t) {
		return
	}
	Binaries(t)
	nextYear := time.Now().AddDate(1, 0, 0)
	SkipTo(t, nextYear)
	if time.Now().Before(nextYear) {
		t.Error("the calendar did not move")
	}
}

// patchTime links goroot to Go's own folder, and writes an overlay for it. A toolchain that go has
// downloaded lies in the module cache, whose paths an overlay cannot name.
func patchTime(goroot, overlay string) error {
	installed, err := exec.Command("go", "env", "GOROOT").Output()
	if err == nil {
		err = os.Symlink(strings.TrimSpace(string(installed)), goroot)
	}
	if err != nil {
		return fmt.Errorf("finding Go's own sources: %w", err)
	}
	source, err := os.ReadFile(filepath.Join(goroot, "src", "time", "time.go"))
	if err != nil || strings.Count(string(source), readsTheClock) != 1 {
		return errors.Join(errors.New("the patch in clustertest/calendar.go does not fit this Go"), err)
	}
	replace := map[string]string{}
	for name, text := range map[string]string{
		"time.go": strings.Replace(string(source), readsTheClock, addsTheSkip, 1), "skipped.go": skippedSource,
	} {
		replace[filepath.Join(goroot, "src", "time", name)] = overlay + "." + name
		err = errors.Join(err, os.WriteFile(overlay+"."+name, []byte(text), 0o600))
	}
	index, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	return errors.Join(err, os.WriteFile(overlay, index, 0o600))
}

// SkipTo moves the wall clock of a test that is [RanOnOwnCalendar] to just after a moment.
func SkipTo(t testing.TB, moment time.Time) {
	t.Helper()
	calendar, err := os.OpenFile(os.Getenv(CalendarVariable), os.O_RDWR, 0)
	if err != nil {
		t.Fatalf("this test has no calendar of its own: %v", err)
	}
	defer calendar.Close()
	var skipped int64
	if err := binary.Read(calendar, binary.NativeEndian, &skipped); err != nil {
		t.Fatal(err)
	}
	skipped += max(moment.Unix()+1-time.Now().Unix(), 0)
	if _, err := calendar.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(skipped)), 0); err != nil {
		t.Fatal(err)
	}
}
