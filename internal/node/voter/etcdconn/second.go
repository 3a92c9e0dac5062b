package etcdconn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// A read or a write that is late may have been lost, or may be nearly done. So it is sent a second time while the
// first goes on, and the answer that comes first counts.

// lateness goes with the context of an attempt.
type lateness struct {
	after time.Duration
	// wasLost is set once a second call has answered before its first.
	wasLost atomic.Bool
}

type latenessKey struct{}

// repeatIfLate is the outermost interceptor of an endpoint's calls.
func (c *Conn) repeatIfLate(
	ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker,
	opts ...grpc.CallOption,
) error {
	late, isAttempt := ctx.Value(latenessKey{}).(*lateness)
	if !isAttempt || !isReadOrWrite(method) {
		return invoke(ctx, method, request, reply, cc, opts...)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := reply.(proto.Message)
	kind, answered := first.ProtoReflect().Type(), make(chan proto.Message, 1)
	defer time.AfterFunc(late.after, func() {
		c.probeNow.Raise()
		second, unshared := kind.New().Interface(), slices.DeleteFunc(slices.Clone(opts), isWrittenTo)
		if invoke(ctx, method, request, second, cc, unshared...) == nil {
			answered <- second
			cancel()
		}
	}).Stop()
	err := invoke(ctx, method, request, first, cc, opts...)
	if err == nil || len(answered) == 0 {
		return err
	}
	late.wasLost.Store(true)
	proto.Reset(first)
	proto.Merge(first, <-answered)
	return nil
}

// isWrittenTo reports whether a call leaves something in an option when it ends. Two calls cannot share such a one.
func isWrittenTo(option grpc.CallOption) bool {
	switch option.(type) {
	case grpc.PeerCallOption, grpc.HeaderCallOption, grpc.TrailerCallOption:
		return true
	}
	return false
}
