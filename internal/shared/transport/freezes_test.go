package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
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
	sendPieceOver(t, func() http.RoundTripper { return freezingLink{time.Now(), freeze} })
}

func sendPieceOver(t *testing.T, newLink func() http.RoundTripper) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		link := newLink()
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
	for _, freeze := range []time.Duration{2 * time.Second, 3 * time.Second, 9 * time.Second} {
		sendPieceThrough(t, freeze)
	}
}

// withDeadNode is a link behind which the node "a" refuses every call.
type withDeadNode struct{ link http.RoundTripper }

func (w withDeadNode) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := w.link.RoundTrip(r)
	if err == nil && r.URL.Hostname() == "a" {
		return nil, errors.New("connection refused")
	}
	return resp, err
}

func TestAPieceCrossesALinkThatFreezesWhileOneNodeOfThreeIsDead(t *testing.T) {
	t.Parallel()
	sendPieceOver(t, func() http.RoundTripper { return withDeadNode{freezingLink{time.Now(), 3 * time.Second}} })
}

func TestAPieceCrossesALinkThatFreezesForTwelveSeconds(t *testing.T) {
	t.Parallel()
	sendPieceThrough(t, 12*time.Second)
}

// pausedNodes is the nodes that answer nothing.
type pausedNodes string

func (p *pausedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(string(*p), r.URL.Hostname()) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestPatienceWithTheLinkDoesNotDelayLeavingAPausedNode(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes  string
		paused pausedNodes
		within time.Duration
	}{
		{"a", "a", timing.ProbeTimeout},
		{"ab", "ab", timing.ProbeTimeout},
		{"abc", "a", timing.ProbeTimeout},
		{"abcde", "ab", timing.ProbeTimeout},
		{"abcde", "abc", silenceBeforePing + maxPingTimeout}, // looks like the link, and must still end
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // for the last ping to end
			dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return &c.paused }}
			var conns []*Conn
			for _, node := range strings.Split(c.nodes, "") {
				conns = append(conns, dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node}))
			}
			start := time.Now()
			err := conns[0].Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, nil)
			if took := time.Since(start); !errors.Is(err, ErrStopped) || took > c.within {
				t.Errorf("with %s of %s paused, the call ended after %v: %v", c.paused, c.nodes, took, err)
			}
		})
	}
}

func TestANodeThatHasFailedDoesNotDelayLeavingAPausedNodeIfEitherOtherAnswers(t *testing.T) {
	t.Parallel()
	for _, paused := range []pausedNodes{"ab", "ac"} { // "b" is still away, or is back
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // for the last ping to end
			dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return &paused }}
			var conns []*Conn
			for _, node := range []string{"a", "b", "c"} {
				conns = append(conns, dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node}))
			}
			conns[1].liveness.fail()
			start := time.Now()
			err := conns[0].Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, nil)
			if took := time.Since(start); !errors.Is(err, ErrStopped) || took > timing.ProbeTimeout {
				t.Errorf("with %s paused, the call ended after %v: %v", paused, took, err)
			}
		})
	}
}

// refusedNearby is a link before which calls to the node "a" are refused, as by the bank's own proxy.
type refusedNearby struct{ link http.RoundTripper }

func (n refusedNearby) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Hostname() == "a" {
		return nil, errors.New("connection refused")
	}
	return n.link.RoundTrip(r)
}

func TestAPingThatFailsAtOnceDoesNotShowThatTheLinkWorks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		link := refusedNearby{freezingLink{time.Now(), 3 * time.Second}}
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return link }}
		var conn *Conn
		for _, node := range []string{"a", "b", "c"} { // "a" has not been called, so it has not failed yet
			conn = dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node})
		}
		piece := Request{Method: http.MethodPut, Path: "/", Body: [][]byte{make([]byte, 2_000_000)}}
		if err := conn.Do(t.Context(), piece, func(*http.Response) error { return nil }); err != nil {
			t.Errorf("the piece must be sent again: %v", err)
		}
	})
}

// linkThatFreezesOnce answers after 0.3 s, and a piece after 5 s, but stands still from 1 s to 4 s.
type linkThatFreezesOnce struct{ since time.Time }

func (l linkThatFreezesOnce) RoundTrip(r *http.Request) (*http.Response, error) {
	due := time.Since(l.since) + 300*time.Millisecond
	if r.Method == http.MethodPut {
		due = 5 * time.Second
	} else if due >= time.Second {
		due = max(due, 4*time.Second)
	}
	if !clock.Sleep(r.Context(), due-time.Since(l.since)) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// On a slow link calls overlap. So one node can answer after another was pinged, and before the link freezes.
func TestAnAnswerFromBeforeAFreezeDoesNotShowThatTheLinkWorks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		link := linkThatFreezesOnce{time.Now()}
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return link }}
		var conns []*Conn
		for _, node := range []string{"a", "b", "c"} {
			conns = append(conns, dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node}))
		}
		ignore := func(*http.Response) error { return nil }
		time.AfterFunc(650*time.Millisecond, func() {
			_ = conns[0].Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, ignore)
		})
		if err := conns[2].Do(t.Context(), Request{Method: http.MethodPut, Path: "/"}, ignore); err != nil {
			t.Errorf("the piece must be sent again: %v", err)
		}
	})
}

// longFreeze stands still for a while from the first second on. A piece then needs one more of TCP's pauses.
type longFreeze struct {
	since  time.Time
	freeze time.Duration
}

func (l longFreeze) RoundTrip(r *http.Request) (*http.Response, error) {
	due := time.Since(l.since)
	if r.Method == http.MethodPut || due >= time.Second/2 {
		due = max(due, time.Second+l.freeze)
		if r.URL.Hostname() == "c" {
			due = max(due, time.Second+l.freeze*3/2)
		}
	}
	if !clock.Sleep(r.Context(), due-time.Since(l.since)) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAPieceOutlastsALongFreezeAfterWhichItsNodeIsHeardLast(t *testing.T) {
	t.Parallel()
	for _, freeze := range []time.Duration{4 * time.Second, 11 * time.Second, 25 * time.Second} {
		sendPieceOver(t, func() http.RoundTripper { return longFreeze{time.Now(), freeze} })
	}
}

func TestACallEndsEvenIfNoNodeEverAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		paused := pausedNodes("abc")
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return &paused }}
		var conn *Conn
		for _, node := range []string{"a", "b", "c"} {
			conn = dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node})
		}
		start := time.Now()
		err := conn.Do(t.Context(), Request{Method: http.MethodGet, Path: "/"}, nil)
		if took := time.Since(start); !errors.Is(err, ErrStopped) || took > maxFreeze+timing.ProbeTimeout {
			t.Errorf("the call ended after %v: %v", took, err)
		}
	})
}
