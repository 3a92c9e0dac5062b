package transport

import (
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// losesAnswers is a path on which pings work, and on which the caller's own kernel sees nothing wrong.
type losesAnswers struct{}

func (losesAnswers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == PingPath {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// That is how it looks if the connection is lost behind a proxy, or if only large packets from the node are dropped.
func TestACallLeavesAConnectionThatIsLostOutOfItsKernelsSight(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 70", `the call waited for 1m`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return losesAnswers{} }}
		conn, began := dialer.Dial("https://node:1", &tls.Config{ServerName: "node"}), time.Now()
		_ = conn.Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, nil) // It can only fail.
		if took := time.Since(began); took > timing.Stall {
			t.Errorf("the call waited for %v", took)
		}
	})
}
