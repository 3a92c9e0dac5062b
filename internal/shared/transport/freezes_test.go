package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// freezingLink carries 50 kB/s, but stands still for the last part of every 20 s.
type freezingLink struct {
	since  time.Time
	freeze time.Duration
}

func (l freezingLink) RoundTrip(r *http.Request) (*http.Response, error) {
	const period = 20 * time.Second
	for {
		wait := 100 * time.Millisecond
		if left := period - time.Since(l.since)%period; left <= l.freeze {
			wait += left
		}
		if !clock.Sleep(r.Context(), wait) {
			return nil, r.Context().Err()
		}
		if r.Body == nil {
			break
		}
		if _, err := io.CopyN(io.Discard, r.Body, 5000); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// sendPieceThrough sends 2 MB to one of three sound nodes, which are all behind the same link.
func sendPieceThrough(t *testing.T, freeze time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		link := freezingLink{time.Now(), freeze}
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return link }}
		var conn *Conn
		for _, node := range []string{"a", "b", "c"} {
			conn = dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node})
			conn.Connect(t.Context())
		}
		piece := Request{Method: http.MethodPut, Path: "/", Body: [][]byte{make([]byte, 2_000_000)}}
		if err := conn.Do(t.Context(), piece, func(*http.Response) error { return nil }); err != nil {
			t.Errorf("the piece must be sent again: %v", err)
		}
	})
}

func TestAPieceCrossesASlowLinkThatFreezesForASecond(t *testing.T) {
	t.Parallel()
	sendPieceThrough(t, time.Second)
}

func TestAPieceCrossesASlowLinkThatFreezesForSomeSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 115", `must be sent again: .*the node has stopped answering`) {
		return
	}
	sendPieceThrough(t, 3*time.Second)
}
