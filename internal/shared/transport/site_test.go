package transport

import (
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// threeSites has the nodes a to d in one site, e and f in another, and g and h in the third.
type threeSites struct {
	*testing.T
	conns  map[string]*Conn
	paused atomic.Pointer[pausedNodes]
}

func (s *threeSites) RoundTrip(r *http.Request) (*http.Response, error) {
	return s.paused.Load().RoundTrip(r)
}

func (s *threeSites) call(node string) error {
	request := Request{Method: http.MethodGet, Path: "/"}
	return s.conns[node].Do(s.Context(), request, func(*http.Response) error { return nil })
}

func (s *threeSites) expectSuspects(want string) {
	s.Helper()
	for node, conn := range s.conns {
		if conn.Suspect() != strings.Contains(want, node) {
			s.Errorf("the suspects should be %q, but that is wrong for %s", want, node)
		}
	}
}

func withThreeSites(t *testing.T, paused pausedNodes, test func(*threeSites)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last ping to end
		s := &threeSites{T: t, conns: map[string]*Conn{}}
		s.paused.Store(&paused)
		dialer := Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return s }}
		var sites Sites
		for i, zone := range "xxxxyyzz" {
			node := string(rune('a' + i))
			s.conns[node] = dialer.Dial("https://"+node+":1", &tls.Config{ServerName: node})
			sites.Add(s.conns[node], string(zone))
		}
		test(s)
	})
}

func TestASilentSiteIsGivenUpAsOneAndNotTakenForTheCallersLink(t *testing.T) {
	withThreeSites(t, "abcd", func(s *threeSites) {
		start := time.Now()
		go s.call("a")
		time.Sleep(time.Second)
		if err := s.call("d"); !errors.Is(err, ErrStopped) || time.Since(start) > timing.ProbeTimeout {
			s.Errorf("a later call to the same site ended %v after the first began: %v", time.Since(start), err)
		}
		s.expectSuspects("abcd")
	})
}

func TestOneSilentNodeDoesNotTakeItsSiteWithIt(t *testing.T) {
	withThreeSites(t, "a", func(s *threeSites) {
		if err := s.call("a"); !errors.Is(err, ErrStopped) {
			s.Error(err)
		}
		s.expectSuspects("a")
	})
}

func TestASiteThatWasGivenUpIsUsedAgainOnceItAnswers(t *testing.T) {
	withThreeSites(t, "abcd", func(s *threeSites) {
		s.call("a")
		s.paused.Store(new(pausedNodes))
		time.Sleep(maxPingTimeout + time.Second)
		s.expectSuspects("abcd") // which pings them
		synctest.Wait()
		s.expectSuspects("")
	})
}

func TestPingsThatSpannedOneOutageDoNotDelayFindingTheNext(t *testing.T) {
	withThreeSites(t, "abcd", func(s *threeSites) {
		silent := s.paused.Load()
		s.call("a")
		s.paused.Store(new(pausedNodes))
		time.Sleep(maxPingTimeout)
		for _, node := range []string{"a", "b"} {
			s.conns[node].latencies.notePing(node, 7*time.Second)
			s.call(node)
		}
		s.paused.Store(silent)
		start := time.Now()
		if err := s.call("a"); !errors.Is(err, ErrStopped) || time.Since(start) > timing.ProbeTimeout {
			s.Errorf("the second outage was found after %v: %v", time.Since(start), err)
		}
	})
}
