package remote

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const silentFrom = 700 * time.Millisecond

// silences takes 0.2 s for a piece. From silentFrom on, some nodes say nothing for a while.
type silences struct {
	began    time.Time
	length   time.Duration
	isSilent func(node string) bool
}

func (s silences) RoundTrip(r *http.Request) (*http.Response, error) {
	due := time.Since(s.began)
	if r.Method == http.MethodPut {
		due += 200 * time.Millisecond
	}
	if due >= silentFrom && s.isSilent(r.URL.Hostname()) {
		due = max(due, silentFrom+s.length)
	}
	if !clock.Sleep(r.Context(), due-time.Since(s.began)) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// uploadThrough sends each piece through the real transport.
func uploadThrough(t *testing.T, s silences) *takers {
	s.began = time.Now()
	dialer := transport.Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return s }}
	conns := map[round.NodeName]*transport.Conn{}
	for _, name := range []round.NodeName{"node-000", "node-001", "node-002", "node-003"} {
		conns[name] = dialer.Dial("https://"+string(name)+":1", &tls.Config{ServerName: string(name)})
	}
	k := &takers{serve: func(ctx context.Context, node round.NodeName, _ int) error {
		piece := transport.Request{Method: http.MethodPut, Path: "/"}
		return conns[node].Do(ctx, piece, func(*http.Response) error { return nil })
	}}
	k.upload(t, false)
	time.Sleep(time.Minute) // for the last ping to end
	return k
}

func TestNoPieceIsSentTwiceOverAQuickLinkThatFreezes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := uploadThrough(t, silences{length: 6 * time.Second, isSilent: func(string) bool { return true }})
		if k.requests != len(k.info.PieceReplicas) {
			t.Errorf("%d requests for %d pieces", k.requests, len(k.info.PieceReplicas))
		}
	})
}

// Asked for acks, the next replica would first wait for the paused one.
func TestAQuickBankSendsItsPiecesOnAtOnceFromAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := uploadThrough(t, silences{length: time.Hour, isSilent: func(node string) bool { return node == "node-001" }})
		if asked := k.askedAgain.Load(); asked > 0 || k.requests == len(k.info.PieceReplicas) {
			t.Errorf("it made %d requests, and asked for acks %d times", k.requests, asked)
		}
	})
}

// Half of the nodes are slow, so the bank cannot tell that it is not its own link.
func TestABankLeavesTheNodesThatTheClusterHasMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &takers{marked: []round.NodeName{"node-001", "node-003"}}
		k.serve = func(ctx context.Context, node round.NodeName, _ int) error {
			if clock.Sleep(ctx, 50*time.Millisecond); slices.Contains(k.marked, node) {
				clock.Sleep(ctx, time.Minute)
			}
			return ctx.Err()
		}
		if took := k.upload(t, false); took > lateUpload.least {
			t.Errorf("the upload took %v", took)
		}
	})
}
