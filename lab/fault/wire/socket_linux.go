package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// supported tries farEnd once. Without it a cut would leak a node's own calls.
var supported = sync.OnceValue(func() error {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	caller, err := net.Dial("tcp4", listener.Addr().String())
	if err != nil {
		return err
	}
	defer caller.Close()
	conn, err := listener.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	if !socketsOf(os.Getpid())[farEnd(conn.(*net.TCPConn))] {
		return fmt.Errorf("network faults need a kernel that answers sock_diag, as the ss command does: %w",
			errors.ErrUnsupported)
	}
	return nil
})

// diagRequest is a netlink header and struct inet_diag_req_v2.
type diagRequest struct {
	Header               unix.NlMsghdr
	Family, Protocol     uint8
	_                    uint16
	States               uint32
	FromPort, ToPort     [2]byte
	FromAddr, ToAddr     [16]byte
	Interface            uint32
	CookieLow, CookieTop uint32
}

// farEnd returns the inode of the socket at the other end of a loopback
// connection, or 0 if that is closed. It asks for the one socket, because
// /proc/net/tcp lists them all and may skip some while others come and go.
func farEnd(conn *net.TCPConn) uint32 {
	const anything, inodeOffset = ^uint32(0), unix.SizeofNlMsghdr + 68
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request := diagRequest{
		Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: anything, CookieLow: anything, CookieTop: anything,
	}
	request.Header = unix.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST,
	}
	binary.BigEndian.PutUint16(request.FromPort[:], uint16(far.Port))
	binary.BigEndian.PutUint16(request.ToPort[:], uint16(near.Port))
	copy(request.FromAddr[:], far.IP.To4())
	copy(request.ToAddr[:], near.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, message); err != nil {
		return 0
	}
	answer := make([]byte, 512)
	size, err := unix.Read(fd, answer)
	if err != nil || size < inodeOffset+4 || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(answer[inodeOffset:])
}

// socketsOf returns the inodes of a process's sockets.
func socketsOf(pid int) map[uint32]bool {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, _ := os.ReadDir(dir) // a dead process has none
	sockets := map[uint32]bool{}
	for _, entry := range entries {
		link, _ := os.Readlink(dir + entry.Name())
		if number, ok := strings.CutPrefix(link, "socket:["); ok {
			inode, _ := strconv.ParseUint(strings.TrimSuffix(number, "]"), 10, 32)
			sockets[uint32(inode)] = true
		}
	}
	return sockets
}
