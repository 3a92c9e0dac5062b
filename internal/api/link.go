package api

import (
	"crypto/tls"
	"net"
)

// Listen returns the listener for a node's API.
func Listen(inner net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(inner, config)
}
