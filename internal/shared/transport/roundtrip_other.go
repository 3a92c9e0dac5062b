//go:build !linux

package transport

import (
	"net"
	"time"
)

func roundTripOf(_ *net.TCPConn, took time.Duration) time.Duration { return took }
