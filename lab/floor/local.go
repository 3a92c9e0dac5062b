package floor

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sync/errgroup"
)

// ServeLocally starts a server in this process for each of dirs, and returns
// their addresses. stop ends them.
func ServeLocally(dirs []string) (addresses []string, stop func() error, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var servers errgroup.Group
	stop = func() error { cancel(); return servers.Wait() }
	for _, dir := range dirs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, errors.Join(err, stop())
		}
		addresses = append(addresses, listener.Addr().String())
		servers.Go(func() error { return Serve(ctx, listener, dir) })
	}
	return addresses, stop, nil
}
