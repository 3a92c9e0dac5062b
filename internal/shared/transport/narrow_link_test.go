package transport

import (
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// crowdedLink leads to a sound node, and is so full that a ping takes 3 s and a copy 8 s.
// The kernel takes a copy at once, so its caller sees no progress meanwhile.
type crowdedLink struct {
	dialer *Dialer
	// handshake is how long a copy's new connection takes. That of a copy which was given up is closed.
	handshake time.Duration
}

func (l crowdedLink) RoundTrip(r *http.Request) (*http.Response, error) {
	takes := 3 * time.Second
	if r.URL.Path != PingPath {
		takes = 8 * time.Second
		if clock.Sleep(r.Context(), l.handshake) {
			l.dialer.latencies.note("a", l.handshake) // as in [Dialer.route]
		}
	}
	if !clock.Sleep(r.Context(), takes) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// copyForTenMinutes sends a piece as a node does, whenever its peer is not suspect, until it has arrived.
func copyForTenMinutes(t *testing.T, handshake time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		var dialer Dialer
		dialer.Wrap = func(http.RoundTripper) http.RoundTripper { return crowdedLink{&dialer, handshake} }
		conn := dialer.Dial("https://a:1", &tls.Config{ServerName: "a"})
		piece := Request{Method: http.MethodPut, Path: "/"}
		for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(timing.Retry) {
			if conn.Suspect() {
				continue
			}
			if err = conn.Do(t.Context(), piece, func(*http.Response) error { return nil }); err == nil {
				return
			}
		}
	})
	return err
}

func TestACopyCrossesACrowdedLinkOnWhichHandshakesAreQuick(t *testing.T) {
	t.Parallel()
	if err := copyForTenMinutes(t, 3*time.Second); err != nil {
		t.Fatalf("it fails even where a handshake is as slow as a ping: %v", err)
	}
	if err := copyForTenMinutes(t, 10*time.Millisecond); err != nil {
		t.Fatalf("no copy has arrived in ten minutes: %v", err)
	}
}
