package etcdconn

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/shared/stack"
)

// A voter's calls to its own member need no socket. Its first read and its first write go over the network, and name
// their endpoint. If they arrive in this same process, later ones go straight to the handler that served them, which
// has all of etcd's checks. That holds only while the connection is up, so the checks of its certificates apply too.
// Probes and watches always use the network. journal/cheaper-receipts.md measures what this saves.

const endpointKey = "sealedsum-endpoint"

func isReadOrWrite(method string) bool {
	return method == pb.KV_Range_FullMethodName || method == pb.KV_Txn_FullMethodName
}

// Shortcut leads a Conn to one run of a member in the same process.
type Shortcut struct {
	conn     *Conn
	check    func() error
	handlers sync.Map // the grpc.UnaryHandler of each route

	open  context.Context
	close context.CancelFunc
	mu    sync.Mutex // orders the start of a call with the end of open
	calls sync.WaitGroup
}

type route struct{ endpoint, method string }

// OpenShortcut returns one whose Intercept must be the outermost interceptor of the member's server.
// No answer is passed on unless check succeeds after it.
func (c *Conn) OpenShortcut(check func() error) *Shortcut {
	s := &Shortcut{conn: c, check: check}
	s.open, s.close = context.WithCancel(context.Background())
	c.shortcut.Store(s)
	return s
}

// Intercept notes the handlers that the Conn's own calls reach.
func (s *Shortcut) Intercept(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if names := metadata.ValueFromIncomingContext(ctx, endpointKey); len(names) == 1 && s.conn.hasEndpoint(names[0]) {
		s.handlers.Store(route{names[0], info.FullMethod}, handle)
	}
	return handle(ctx, request)
}

// Close ends the calls under way, and waits for them.
func (s *Shortcut) Close() {
	s.conn.shortcut.CompareAndSwap(s, nil)
	s.mu.Lock()
	s.close()
	s.mu.Unlock()
	s.calls.Wait()
}

func (c *Conn) hasEndpoint(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.name == name })
}

// takeShortcut is the innermost interceptor of an endpoint's calls.
func (c *Conn) takeShortcut(endpoint string) grpc.UnaryClientInterceptor {
	return func(
		ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker,
		opts ...grpc.CallOption,
	) error {
		if s := c.shortcut.Load(); s != nil && isReadOrWrite(method) {
			if handle, isKnown := s.handlers.Load(route{endpoint, method}); isKnown && cc.GetState() == connectivity.Ready {
				return s.call(ctx, handle.(grpc.UnaryHandler), request.(proto.Message), reply.(proto.Message))
			}
			ctx = metadata.AppendToOutgoingContext(ctx, endpointKey, endpoint)
		}
		return invoke(ctx, method, request, reply, cc, opts...)
	}
}

// call returns when ctx ends, as one over the network would, even if the handler hangs on its disk.
func (s *Shortcut) call(ctx context.Context, handle grpc.UnaryHandler, request, reply proto.Message) error {
	sent, _ := metadata.FromOutgoingContext(ctx)
	ctx, cancel := context.WithCancel(metadata.NewIncomingContext(ctx, sent))
	defer cancel()
	request = proto.Clone(request)
	var answer any
	var err error
	done := make(chan struct{})
	s.mu.Lock()
	if s.open.Err() == nil {
		s.calls.Go(func() {
			defer close(done)
			stack.Grow()
			answer, err = handle(ctx, request)
		})
	}
	s.mu.Unlock()
	select {
	case <-done:
	case <-s.open.Done():
		return status.Error(codes.Unavailable, "the member has stopped")
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	if err := s.check(); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if _, isStatus := status.FromError(err); !isStatus {
		return status.FromContextError(err).Err()
	} else if err == nil {
		proto.Merge(reply, answer.(proto.Message))
	}
	return err
}
