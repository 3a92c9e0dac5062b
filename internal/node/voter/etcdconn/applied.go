package etcdconn

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// HaveApplied reports whether so many members each say that their own database has reached a revision.
func (c *Conn) HaveApplied(ctx context.Context, revision int64, members int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	all := c.endpoints
	c.mu.Unlock()
	answers := make(chan bool, len(all))
	for _, e := range all {
		go func() {
			resp, err := e.client.Get(ctx, "any", clientv3.WithSerializable(), clientv3.WithCountOnly())
			answers <- err == nil && resp.Header.Revision >= revision
		}()
	}
	for left := len(all); members > 0 && members <= left; left-- {
		if <-answers {
			members--
		}
	}
	return members <= 0
}
