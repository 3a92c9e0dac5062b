package voter

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A peer that lies can name any address, in the ledger or in a redirect.
func TestAVoterAsksNobodyWithoutTLS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("a request was sent in the clear")
	}))
	defer plain.Close()
	liar := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusFound))
	defer liar.Close()
	v := &Voter{peerClient: newPeerClient(liar.Client().Transport.(*http.Transport).TLSClientConfig, new(strangers))}
	for _, url := range []string{plain.URL, liar.URL} {
		if v.get(t.Context(), url, func(io.Reader) error { return nil }) == nil {
			t.Errorf("the answer from %s was believed", url)
		}
	}
}
