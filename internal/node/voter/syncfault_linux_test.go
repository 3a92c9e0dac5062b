package voter

import (
	"net/http"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// syncFault is what the kernel does to a node's every fsync from now on.
type syncFault struct {
	Delay time.Duration
	Errno unix.Errno
	// Instant has it succeed at once, without touching the disk.
	Instant bool
}

func init() {
	http.Handle("/syncfault", handle(func(f syncFault) (bool, error) { return true, f.install() }))
}

// install uses a seccomp filter, which needs no privilege and no hook in the node.
func (f syncFault) install() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if f.Instant {
		filter[3].K = unix.SECCOMP_RET_ERRNO // with an errno of 0
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER |
		unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return errno
	}
	go func() {
		for {
			var notice [10]uint64 // struct seccomp_notif, which starts with its id
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notice)))
			if errno == 0 {
				time.AfterFunc(f.Delay, func() { f.answer(fd, notice[0]) })
			}
		}
	}()
	return nil
}

func (f syncFault) answer(fd uintptr, id uint64) {
	reply := struct {
		id, value uint64
		errno     int32
		flags     uint32
	}{id: id, errno: -int32(f.Errno)}
	if f.Errno == 0 {
		reply.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply)))
}

func (n *node) inflict(f syncFault) {
	if err := n.post("/syncfault", patience, f, new(bool)); err != nil && !n.current().doomed.Load() {
		n.c.t.Skip("this kernel cannot intercept system calls:", err)
	}
}

func TestFailedSyncEndsTheNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.leader()
	leader.inflict(syncFault{}) // skips the test where it cannot work
	kill(leader)
	start(leader)
	c.awaitVoters(c.nodes...)

	leader = c.leader()
	p := leader.current()
	p.doomed.Store(true)
	leader.inflict(syncFault{Errno: unix.EIO})
	c.verify(c.without(leader)...)
	select {
	case <-p.exited:
	case <-time.After(patience):
		t.Fatal("the node went on after a failed fsync")
	}
	kill(leader)
	start(leader)
	c.awaitVoters(c.nodes...)
	c.verify(c.nodes...)
}

func TestLeaderWithSlowDiskStepsAside(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.announce(nil, nil)
	slow := c.leader()
	// The others must be five times as quick, which a disk that other tests share need not be.
	for _, n := range c.without(slow) {
		n.inflict(syncFault{Instant: true})
	}
	slow.inflict(syncFault{Delay: 600 * time.Millisecond})
	c.await("another node leads", func() bool { return c.leader() != slow })
	c.verify(c.nodes...)
}

func TestMeasureWritesOnSlowDisks(t *testing.T) {
	measuring(t)
	c := startCluster(t, 3)
	c.write(c.nodes[0])
	for _, n := range c.nodes {
		n.inflict(syncFault{Delay: 700 * time.Millisecond})
	}
	began := time.Now()
	must(t, c.nodes[0].churn(churn{Keys: 1000, Bytes: 1, Keep: true, Timeout: 2 * patience}))
	took := time.Since(began).Round(time.Second)
	c.write(c.nodes[0])
	t.Logf("1000 writes took %v, and were carried out %d times", took, c.written["key1"]-c.written["key0"]-1)
}

// A write needs two fsyncs, so it could be done in under half of the time that it is given here.
func TestTheLedgerTakesWritesWhileEveryFsyncTakesSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if knownbug.Stands(t, "K36", "the ledger takes no write") {
		return
	}
	c := startCluster(t, 3)
	for _, n := range c.nodes {
		n.inflict(syncFault{Delay: 4 * time.Second})
	}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		if _, err := c.nodes[0].call(call{Create: key, Timeout: 20 * time.Second}); err != nil {
			t.Fatal("the ledger takes no write:", err)
		}
	}
}
