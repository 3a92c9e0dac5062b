package disk

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxUntrappedWrite is a little over one TLS record. A filter cannot tell a file
// from a socket, and stopping every write to a socket would slow a node several
// times over. A small write to a file meets its fault at its fsync instead.
const maxUntrappedWrite = 17 << 10

// request is a system call that waits for a verdict.
type request struct {
	notification
	// ifWaiting runs change only if the caller is still in the call, and keeps it there meanwhile. A signal can
	// end a call at any time. It is then made again, and once that is answered, its memory and files are reused.
	ifWaiting func(change func())
}

// notification is struct seccomp_notif.
type notification struct {
	id     uint64
	thread uint32
	_      uint32
	call   int32
	_      uint32
	_      uint64
	args   [6]uint64
}

// verdict is struct seccomp_notif_resp. With no field set, the call succeeds
// without being made.
type verdict struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

var proceed = verdict{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}

func fail(errno unix.Errno) verdict { return verdict{errno: -int32(errno)} }

func filter() []unix.SockFilter {
	const (
		load, ret            = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_RET | unix.BPF_K
		ifEqual, ifAbove     = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K
		callOffset, argument = 0, 16
	)
	notify := unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_USER_NOTIF}
	program := []unix.SockFilter{{Code: load, K: callOffset}}
	for _, call := range []uint32{
		unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_FALLOCATE, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_STATFS,
	} {
		program = append(program, unix.SockFilter{Code: ifEqual, K: call, Jf: 1}, notify)
	}
	return append(program,
		unix.SockFilter{Code: ifEqual, K: unix.SYS_WRITE, Jf: 3},
		unix.SockFilter{Code: load, K: argument + 2*8}, // the count's low half
		unix.SockFilter{Code: ifAbove, K: maxUntrappedWrite, Jf: 1},
		notify,
		unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_ALLOW})
}

// supervise starts a thread under the filter, and runs there whatever is sent
// to it. Processes that the thread starts inherit the filter, and judge decides
// their calls. The thread ends when the channel is closed.
func supervise(judge func(*request) verdict) (chan<- func(), error) {
	type result struct {
		listener uintptr
		errno    unix.Errno
	}
	tasks, installed := make(chan func()), make(chan result)
	go func() {
		runtime.LockOSThread() // never unlocked, so no other goroutine meets the filter
		instructions := filter()
		program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // if this fails, so does the next call
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
			unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
		installed <- result{listener, errno}
		for task := range tasks {
			task()
		}
	}()
	r := <-installed
	if r.errno != 0 {
		close(tasks)
		return nil, fmt.Errorf("disk faults need seccomp notifications, from Linux 5.9 (%v): %w",
			r.errno, errors.ErrUnsupported)
	}
	go serve(os.NewFile(r.listener, "seccomp"), judge)
	return tasks, nil
}

// serve answers calls until no process is left under the filter.
func serve(listener *os.File, judge func(*request) verdict) {
	defer listener.Close()
	raw, err := listener.SyscallConn()
	if err != nil {
		return
	}
	ioctl := func(what uintptr, arg unsafe.Pointer) (ok bool) {
		raw.Control(func(fd uintptr) {
			errno := unix.EINTR
			for errno == unix.EINTR {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, what, uintptr(arg))
			}
			ok = errno == 0
		})
		return ok
	}
	// The kernel could keep signals from a call instead, but a node on a hung disk could then not be paused.
	var answering sync.RWMutex
	answer := func(n *notification) {
		v := judge(&request{*n, func(change func()) {
			answering.Lock()
			defer answering.Unlock()
			if ioctl(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)) {
				change()
			}
		}})
		v.id = n.id
		answering.RLock()
		defer answering.RUnlock()
		ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v))
	}
	for poll := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(poll, -1); err != nil {
			continue
		} else if poll[0].Revents&unix.POLLHUP != 0 {
			return
		}
		// Each ioctl fails if a signal has ended the call.
		n := new(notification)
		if poll[0].Revents&unix.POLLIN != 0 && ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(n)) {
			go answer(n)
		}
	}
}

// file names the call's first argument, which must be a file descriptor.
func (r *request) file() string { return fmt.Sprintf("/proc/%d/fd/%d", r.thread, int32(r.args[0])) }

// syncsItself reports whether the call is a pwrite to a file that was opened with O_DSYNC.
func (r *request) syncsItself() bool {
	if r.call != unix.SYS_PWRITE64 {
		return false
	}
	var position, flags int64
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", r.thread, int32(r.args[0])))
	_, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
	return err == nil && flags&unix.O_DSYNC != 0
}

// transfer copies between our memory and the caller's, with ProcessVMReadv or
// ProcessVMWritev.
func transfer[T any](
	r *request, move func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), ours []T, theirs uint64,
) error {
	size := len(ours) * int(unsafe.Sizeof(ours[0]))
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(unsafe.SliceData(ours)))}
	local.SetLen(size)
	_, err := move(int(r.thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(theirs), Len: size}}, 0)
	return err
}

// extent returns where a write or a fallocate begins and how long it is. A
// plain write is taken to append.
func (r *request) extent(fileSize int64) (offset, size int64) {
	switch r.call {
	case unix.SYS_WRITE:
		return fileSize, int64(r.args[2])
	case unix.SYS_FALLOCATE:
		return int64(r.args[2]), int64(r.args[3])
	case unix.SYS_PWRITEV:
		parts := make([]unix.RemoteIovec, min(r.args[2], 1024))
		transfer(r, unix.ProcessVMReadv, parts, r.args[1]) // if it fails, so will the call
		for _, part := range parts {
			size += int64(part.Len)
		}
		return int64(r.args[3]), size
	default:
		return int64(r.args[3]), int64(r.args[2])
	}
}

// nextData returns the first offset from at on that is not in a hole.
func nextData(f *os.File, at int64) int64 {
	next, err := unix.Seek(int(f.Fd()), at, unix.SEEK_DATA)
	switch {
	case err == unix.ENXIO:
		return math.MaxInt64
	case err != nil:
		return at
	}
	return next
}
