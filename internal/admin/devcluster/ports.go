package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
)

// A killed node must find its ports free when it comes back. So they lie below
// the range that kernels hand to outgoing connections, and are booked in a folder
// that all of a user's clusters share: a link named by a block's first port,
// which points at the block's owner. Users respect each other's bookings.
const (
	bookingsPrefix = "sealedsum-ports-"
	loopback       = "127.0.0.1"
	firstPort      = 10_000
	usualOutgoing  = 32_768 // where that range begins, unless it was changed
	fewestPorts    = 2_000
)

// blocksBelow returns how many blocks fit below the outgoing ports, given the
// kernel's setting for their range. If that is unknown or leaves too few ports,
// a rare clash is better than no cluster, so it assumes the usual range.
func blocksBelow(setting string) int {
	var outgoing int
	_, err := fmt.Sscan(setting, &outgoing)
	if err != nil || outgoing < firstPort+fewestPorts {
		outgoing = usualOutgoing
	}
	return (min(outgoing, usualOutgoing) - firstPort) / dealer.PortsPerNode
}

// ReservePorts returns the first of dealer.PortsPerNode free loopback ports in a
// row. They stay booked until [ReleasePorts], or until owner, the absolute path
// of a folder, is gone.
func ReservePorts(owner string) (port int, err error) {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	blocks := blocksBelow(string(setting))
	err = withBookings(func(dir string) error {
		start := rand.IntN(blocks)
		for i := range blocks {
			port = firstPort + (start+i)%blocks*dealer.PortsPerNode
			if !isBooked(filepath.Dir(dir), port) && blockIsFree(port) {
				link := filepath.Join(dir, strconv.Itoa(port))
				os.Remove(link)
				return os.Symlink(owner, link)
			}
		}
		return errors.New("no loopback ports are free: stop some clusters with 'sealedsum dev down'")
	})
	return port, err
}

// isBooked looks in every user's folder under parent. An owner that this user
// may not look at is taken to be still there.
func isBooked(parent string, port int) bool {
	dirs, _ := filepath.Glob(filepath.Join(parent, bookingsPrefix+"*"))
	return slices.ContainsFunc(dirs, func(dir string) bool {
		link := filepath.Join(dir, strconv.Itoa(port))
		_, noLink := os.Readlink(link)
		_, noOwner := os.Stat(link)
		return noLink == nil && !errors.Is(noOwner, os.ErrNotExist)
	})
}

// ReleasePorts cancels the bookings of owner, and of any owner that is gone.
func ReleasePorts(owner string) error {
	return withBookings(func(dir string) error {
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			link := filepath.Join(dir, entry.Name())
			target, _ := os.Readlink(link)
			if _, missing := os.Stat(link); target == owner || errors.Is(missing, os.ErrNotExist) {
				err = errors.Join(err, os.Remove(link))
			}
		}
		return err
	})
}

func withBookings(f func(dir string) error) error {
	// TMPDIR is not used, because processes that share the ports may each have their own.
	dir := filepath.Join("/tmp", bookingsPrefix+strconv.Itoa(os.Getuid()))
	if os.MkdirAll(dir, 0o755) != nil {
		dir = filepath.Join(os.TempDir(), filepath.Base(dir))
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("locking %s: %w", dir, err)
	}
	return f(dir)
}

func blockIsFree(first int) bool {
	for port := first; port < first+dealer.PortsPerNode; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
