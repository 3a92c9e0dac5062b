package store

import (
	"errors"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// failing runs f on a thread where the kernel answers one system call with
// errno, through a seccomp filter. It needs no privilege and no hook in the
// store. The thread, and the filter with it, ends with the goroutine.
func failing(t *testing.T, call uint32, errno unix.Errno, f func() error) error {
	t.Helper()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	var unsupported unix.Errno
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		_, _, unsupported = unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP,
			unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
		result <- f()
	}()
	err := <-result
	if unsupported != 0 {
		t.Skip("this kernel takes no seccomp filter:", unsupported)
	}
	return err
}

func TestFailedFsyncGivesNoName(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, "r1/kept", "durable")
	for _, name := range []string{"r1/new", "r1/kept", "r2/new"} {
		err := failing(t, unix.SYS_FSYNC, unix.EIO, func() error { return s.Put(name, []byte("lost")) })
		if !errors.Is(err, unix.EIO) {
			t.Errorf("%s: got %v", name, err)
		}
		wantFiles(t, s, "r1/kept=durable")
	}
	// A folder left standing would be taken for a durable one by the next Put.
	if folders, _ := s.List(""); len(folders) != 1 {
		t.Errorf("folders: %q", folders)
	}
	put(t, s, "r2/new", "saved")
	wantFiles(t, s, "r1/kept=durable", "r2/new=saved")
}

func TestOpenFailsIfItCannotSync(t *testing.T) {
	root := t.TempDir()
	err := failing(t, unix.SYS_FSYNC, unix.EIO, func() error {
		_, err := Open(root, 0)
		return err
	})
	if !errors.Is(err, unix.EIO) {
		t.Errorf("got %v", err)
	}
}

func TestNoSpaceIsErrFull(t *testing.T) {
	s := open(t, t.TempDir())
	for _, call := range []uint32{unix.SYS_MKDIRAT, unix.SYS_FSYNC} {
		err := failing(t, call, unix.ENOSPC, func() error { return s.Put("r1/a", []byte("x")) })
		if !errors.Is(err, ErrFull) {
			t.Errorf("call %d: got %v", call, err)
		}
		wantFiles(t, s)
	}
}
