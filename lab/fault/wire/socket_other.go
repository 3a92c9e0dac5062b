//go:build !linux

package wire

import (
	"errors"
	"fmt"
	"net"
)

func supported() error { return fmt.Errorf("network faults need Linux: %w", errors.ErrUnsupported) }

func farEnd(*net.TCPConn) uint32    { return 0 }
func socketsOf(int) map[uint32]bool { return nil }
