package httpapi

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// answering takes each request straight to a handler, and counts the bytes of its answer.
type answering struct {
	handle func(*call) error
	sent   int
}

func (a *answering) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := a.handle(&call{Request: r, w: w})
	a.sent = w.Body.Len()
	return w.Result(), err
}

func (a *answering) dial() *api.Conn {
	return api.Dial("https://node", &tls.Config{}, func(http.RoundTripper) http.RoundTripper { return a })
}

func TestALongListOfBanksCostsLittleMoreThanItsNonces(t *testing.T) {
	m := &record.Manifest{Banks: make([]record.Entry, 10_000)}
	for i := range m.Banks {
		e, rank := &m.Banks[i], i*7919%len(m.Banks)+1
		e.Bank, e.Weight = round.Bank(fmt.Sprintf("bank-%04d", i)), uint64(1e7/math.Pow(float64(rank), 1.2))
		rand.Read(e.Nonce[:])
	}
	m.Seal()
	kept, want := &blobs.Manifest{Manifest: m, Encoded: m.Bytes()}, record.Shorten(m.Bytes(), record.Short)
	node := &answering{handle: func(c *call) error { return c.sendManifest(kept, record.Short, nil) }}
	got, err := node.dial().Manifest(t.Context(), 1, record.Short, 0)
	if !bytes.Equal(got, want) || node.sent > 14*len(m.Banks) {
		t.Errorf("got %d bytes of %d, for which the node sent %d: %v", len(got), len(want), node.sent, err)
	}
	must.Get(node.RoundTrip(httptest.NewRequest(http.MethodGet, "/", nil))).Body.Close()
	if node.sent != len(want) {
		t.Errorf("a reader that knows no gzip was sent %d bytes, want %d", node.sent, len(want))
	}
}

func TestAReaderIsSentOnlyWhatItLacksOfAShard(t *testing.T) {
	shard := []byte("0123456789")
	node := &answering{handle: func(c *call) error { return c.sendShards(nil, shard) }}
	for held, wantSent := range map[string]int{"": 10, "0": 9, "012345678": 1, "as long as": 10, "far too long": 10} {
		got, err := node.dial().Shard(t.Context(), 1, 0, api.Low, append(make([]byte, 0, 12), held...))
		if !bytes.Equal(got, shard) || node.sent != wantSent {
			t.Errorf("after %q the reader has %q, and was sent %d bytes, want %d: %v", held, got, node.sent, wantSent, err)
		}
	}
	for _, other := range []string{"bytes=-3", "bytes=-3-", "bytes=2-4", "bytes=2-,5-", "bytes=99999999999999999999-"} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Range", other)
		resp := must.Get(node.RoundTrip(r))
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK || node.sent != len(shard) {
			t.Errorf("%s got %s with %d bytes, want the whole file", other, resp.Status, node.sent)
		}
	}
}
