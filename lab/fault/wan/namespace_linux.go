package wan

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	tunPath, ownNamespace = "/dev/net/tun", "/proc/thread-self/ns/net"
	deviceName            = "wan"
	// deviceQueue is how many frames may wait to be read. The usual 500 would be a loss that no path has.
	deviceQueue = 30_000
)

// Enclose has a command start in a network namespace of its own, where it may use this package.
// A user who is not root becomes root there. The command then fails to start if the system forbids that.
func Enclose(cmd *exec.Cmd) error {
	if err := unix.Access(tunPath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("%s: %w", tunPath, err)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Setsid: true, Pdeathsig: unix.SIGTERM}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return nil
}

// Enter runs work on a thread that is in a host's namespace, or in none if that is "". The sockets
// that work opens and the processes that it starts stay there. Its other goroutines are not there.
func Enter(namespace string, work func() error) error {
	if namespace == "" {
		return work()
	}
	file, err := os.Open(namespace)
	if err != nil {
		return err
	}
	defer file.Close()
	return away(func() error { return unix.Setns(int(file.Fd()), unix.CLONE_NEWNET) }, work)
}

// Start starts a command in a namespace, as [Enter] does. It is killed if this process dies before wait returns.
// The same goroutine must call wait, since Linux ties a child's life to the thread that started it.
func Start(namespace string, cmd *exec.Cmd) (wait func() error, err error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL}
	}
	runtime.LockOSThread()
	if err := Enter(namespace, cmd.Start); err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	return func() error { defer runtime.UnlockOSThread(); return cmd.Wait() }, nil
}

// GoFirst has this process run before those whose packets it carries, or a busy machine would delay every packet, which
// makes more work. It does nothing unless the process is root, was started by [Start], and Linux schedules by session.
func GoFirst() {
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", []byte("-15"), 0)
	}
}

func inNewNamespace(work func() error) error {
	return away(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, work)
}

// inUnusedNamespace refuses to touch a network that anybody else might use.
func inUnusedNamespace(work func() error) error {
	devices, err := net.Interfaces()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&net.FlagUp != 0 }) {
		return errors.New("this process has a network already")
	}
	return work()
}

func away(leave, work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(ownNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := leave(); err != nil {
		return err
	}
	err = work()
	if lost := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); lost != nil {
		runtime.LockOSThread() // so that no other goroutine ever gets this thread
		return errors.Join(err, lost)
	}
	return err
}

// plugIn gives the present namespace its device, and makes it the host's.
func (h *Host) plugIn(mtu int) (err error) {
	h.namespace, err = os.Open(ownNamespace)
	if err != nil {
		return err
	}
	tun, err := unix.Open(tunPath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", tunPath, err)
	}
	err = errors.Join(
		configure(tun, deviceName, unix.TUNSETIFF, flags(unix.IFF_TUN|unix.IFF_NO_PI|unix.IFF_VNET_HDR)),
		unix.IoctlSetInt(tun, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
	h.device = os.NewFile(uintptr(tun), tunPath) // It can be polled only now that it has a device.
	if err != nil {
		return err
	}
	for range lanesPerHost {
		another, err := unix.FcntlInt(uintptr(tun), unix.F_DUPFD_CLOEXEC, 0) // One file's writes would take turns.
		if err != nil {
			return err
		}
		h.lanes = append(h.lanes, newArrivals(os.NewFile(uintptr(another), tunPath)))
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	// Only the real root may do this. Others make do with the usual queue, and Totals shows if it overflows.
	_ = configure(socket, deviceName, unix.SIOCSIFTXQLEN, number(deviceQueue))
	// A distant sender would pace its window out two packets at a time, and each costs as much to carry as 40.
	// With this it sends as large bursts as a near one. Kernels before 5.18 lack it (journal/bench-sites.md).
	_ = os.WriteFile("/proc/sys/net/ipv4/tcp_tso_rtt_log", []byte("31"), 0)
	mask := address(netip.AddrFrom4([4]byte{255, 255, 0, 0}))
	return errors.Join(
		configure(socket, "lo", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		configure(socket, deviceName, unix.SIOCSIFMTU, number(mtu)),
		configure(socket, deviceName, unix.SIOCSIFFLAGS, flags(unix.IFF_UP|unix.IFF_NOARP)),
		configure(socket, deviceName, unix.SIOCSIFADDR, address(h.Address)),
		configure(socket, deviceName, unix.SIOCSIFNETMASK, mask),
		configure(socket, deviceName+":direct", unix.SIOCSIFADDR, address(h.Direct)),
		configure(socket, deviceName+":direct", unix.SIOCSIFNETMASK, mask))
}

type setting func(*unix.Ifreq)

func flags(set uint16) setting { return func(r *unix.Ifreq) { r.SetUint16(set) } }
func number(n int) setting     { return func(r *unix.Ifreq) { r.SetUint32(uint32(n)) } }

func address(a netip.Addr) setting {
	return func(r *unix.Ifreq) { _ = r.SetInet4Addr(a.AsSlice()) } // it has four bytes
}

func configure(fd int, device string, what uint, value setting) error {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	value(request)
	return os.NewSyscallError("setting up "+device, unix.IoctlIfreq(fd, what, request))
}

// missed is 0 if the kernel does not say.
func (h *Host) missed() (packets int64) {
	_ = Enter(h.Namespace(), func() error {
		thread, err := procfs.NewProc(unix.Gettid())
		if err != nil {
			return err
		}
		devices, err := thread.NetDev()
		packets = int64(devices[deviceName].TxDropped)
		return err
	})
	return packets
}
