package api

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const toyBodyBytes, toyMaskBytes = 18, 26

var toyFormat = must.Get(residue.New(residue.Literal{
	Degree: 16, Primes: []uint64{65537, 114689}, Paired: true, BodyBits: 9, MaskBits: 13, Ciphertexts: 4, MaxWeight: 100,
}))

// maskNode answers with its file as a node does, and then lets spoil change the answer.
type maskNode struct {
	file  []byte
	spoil func(header http.Header, body []byte) []byte
	sent  int
}

func (n *maskNode) RoundTrip(r *http.Request) (*http.Response, error) {
	resp := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}}
	body := slices.Concat(WithOneMask(r.Header, resp.Header, toyFormat, n.file)...)
	n.sent, resp.ContentLength = len(body), int64(len(body))
	if n.spoil != nil {
		body = n.spoil(resp.Header, body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

func (n *maskNode) dial() *Conn {
	return Dial("https://node", &tls.Config{}, func(http.RoundTripper) http.RoundTripper { return n })
}

// fileWith has a random body for each byte of masks, and a mask that repeats that byte.
func fileWith(masks string) (file []byte) {
	for _, mask := range []byte(masks) {
		body := make([]byte, toyBodyBytes)
		rand.Read(body)
		file = slices.Concat(file, body, bytes.Repeat([]byte{mask}, toyMaskBytes))
	}
	return file
}

func TestAMaskIsSentOnlyOnce(t *testing.T) {
	node := new(maskNode)
	conn := node.dial()
	for _, step := range []struct {
		masks     string
		wantMasks int
	}{{"aaa", 1}, {"aaaa", 0}, {"a", 0}, {"aab", 3}, {"aa", 0}, {"bb", 1}, {"b", 0}} {
		node.file = fileWith(step.masks)
		got, err := conn.Shard(t.Context(), 1, 0, Aggregate, make([]byte, 0, len(node.file)))
		want := len(step.masks)*toyBodyBytes + step.wantMasks*toyMaskBytes
		if err != nil || !bytes.Equal(got, node.file) || node.sent != want {
			t.Errorf("%s: the node sent %d bytes, want %d, and the reader has %x: %v", step.masks, node.sent, want, got, err)
		}
	}
}

func TestAnAnswerWithOneMaskThatIsCutLeavesTheStartOfTheFile(t *testing.T) {
	file := fileWith("aaa")
	for cut := range toyMaskBytes + 3*toyBodyBytes {
		node := &maskNode{file: file, spoil: func(_ http.Header, body []byte) []byte { return body[:cut] }}
		got, err := node.dial().Shard(t.Context(), 1, 0, Aggregate, make([]byte, 0, len(file)))
		if err == nil || !bytes.HasPrefix(file, got) || len(got) < cut-toyMaskBytes {
			t.Errorf("after %d bytes the reader has %x of %x: %v", cut, got, file, err)
		}
	}
}

func TestAFalseShapeIsRefused(t *testing.T) {
	for _, shape := range []string{
		"count=3 body=18 mask=25", "count=2 body=40 mask=1", "count=40 body=1 mask=40",
		"count=2147483647 body=2147483647 mask=2147483647",
	} {
		node := &maskNode{file: fileWith("aaa"), spoil: func(header http.Header, body []byte) []byte {
			header.Set(headerMask, shape)
			return body
		}}
		if got, err := node.dial().Shard(t.Context(), 1, 0, Aggregate, make([]byte, 0, len(node.file))); err == nil {
			t.Errorf("%s gave %x", shape, got)
		}
	}
}
