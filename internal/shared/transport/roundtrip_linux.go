package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTripOf returns the round trip of a new connection. It asks the kernel, because
// the time that connecting took also includes this process's wait for a processor.
func roundTripOf(socket *net.TCPConn, took time.Duration) time.Duration {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only on a closed socket
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
				took = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return took
}
