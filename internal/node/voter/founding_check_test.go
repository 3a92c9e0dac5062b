package voter

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

type answerFunc func(*http.Request) (*http.Response, error)

func (f answerFunc) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func TestWhoseWordOfAnotherFoundingKeepsANodeFromStarting(t *testing.T) {
	t.Parallel()
	inUse := recovery.Position{Term: 2, Index: 9}
	running := func(at recovery.Position, origin uint64) recovery.Report {
		return recovery.Report{MemberID: 1, Membership: recovery.Membership{At: at, Origin: origin}}
	}
	same, other := running(inUse, 1), running(inUse, 2)
	restored := running(recovery.Position{Term: recovery.FirstTerm(7) + 2, Index: 9}, 2)
	type reports = map[string]recovery.Report
	for name, c := range map[string]struct {
		voters     string
		reports    reports
		answerer   string // answers at every address, if set
		remembers  uint64 // an origin that a liar has told it, if set
		isRefusing bool
	}{
		"both others":              {voters: "abc", reports: reports{"b": other, "c": other}, isRefusing: true},
		"three of five":            {voters: "abcde", reports: reports{"b": other, "c": other, "d": other}, isRefusing: true},
		"two of five":              {voters: "abcde", reports: reports{"b": other, "c": other, "d": same}},
		"one liar":                 {voters: "abc", reports: reports{"b": other, "c": same}},
		"one liar and silence":     {voters: "abc", reports: reports{"b": other}},
		"one liar of two voters":   {voters: "ab", reports: reports{"b": other}},
		"one liar at each address": {voters: "abc", reports: reports{"b": other, "c": other}, answerer: "b"},
		"a false memory":           {voters: "abc", reports: reports{"b": same, "c": same}, remembers: 3},
		"a restored ledger":        {voters: "abc", reports: reports{"b": restored, "c": restored}},
		"voters that do not run":   {voters: "abc", reports: reports{"b": {Membership: other.Membership}, "c": other}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGreeters(t, c.voters)
			v := g.start("a", c.voters)
			own, err := v.folder.Load()
			must(t, err)
			own.Header.At, own.Header.Origin, own.Log = inUse, 1, recovery.Log{}.From(inUse)
			for i, m := range own.Header.Members {
				own.Header.Members[i].PeerURL = "https://" + m.Name
			}
			_, err = v.folder.Install(own, "a")
			must(t, err)
			v.known.saved.Membership = own.Header.Membership
			v.known.saved.Membership.Origin = max(c.remembers, 1)
			v.greeter = &http.Client{Transport: answerFunc(func(req *http.Request) (*http.Response, error) {
				from := req.URL.Host
				r, answers := c.reports[from]
				if !answers {
					return nil, errors.New("no answer")
				} else if c.answerer != "" {
					from = c.answerer
				}
				w := httptest.NewRecorder()
				err := json.NewEncoder(w).Encode(r)
				resp := w.Result()
				resp.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{g.certs[from]}}
				return resp, err
			})}
			if err := v.checkFounding(); (err != nil) != c.isRefusing {
				t.Errorf("the check gives %v", err)
			}
		})
	}
}
