package devcluster

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// This test must not be parallel, since the limit is the whole process's.
func TestANodeDoesNotLookDeadWhileFilesAreShort(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := Node{Dir: t.TempDir()}
	pidFile, err := os.Create(n.pidPath())
	check(err)
	defer pidFile.Close()
	_, err = pidFile.WriteString("42\n")
	check(err)
	check(syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX))

	var was syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: was.Max}))
	restored := make(chan error)
	time.AfterFunc(5*pollInterval, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) })
	pid := n.Pid()
	check(<-restored)
	if pid != 42 {
		t.Errorf("got pid %d, want 42", pid)
	}
}
