package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// trickle answers every request with spaces, ten a second and without end.
type trickle struct{ request *http.Request }

func (trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, ContentLength: 1 << 20, Body: trickle{r}}, nil
}

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return copy(p, " "), t.request.Context().Err()
}

func (trickle) Close() error { return nil }

func dialTrickle() *Conn {
	return Dial("https://node", &tls.Config{}, func(http.RoundTripper) http.RoundTripper { return trickle{} })
}

func TestANodeCannotHoldACallWithAByteNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := dialTrickle().Status(t.Context()); !errors.Is(err, errTrickle) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAShardMustFitItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := dialTrickle().Shard(t.Context(), 1, 0, Aggregate, make([]byte, 0, 1000))
		if err == nil || errors.Is(err, errTrickle) {
			t.Errorf("got %v", err)
		}
	})
}

func TestImpossibleAnswersAboutARoundAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*RoundInfo){
		"":                     func(*RoundInfo) {},
		"another round":        func(r *RoundInfo) { r.Round++ },
		"no nodes":             func(r *RoundInfo) { r.Nodes = nil },
		"too many nodes":       func(r *RoundInfo) { r.Nodes = make([]Address, MaxNodes+1) },
		"no shards":            func(r *RoundInfo) { r.PieceReplicas = nil },
		"too many shards":      func(r *RoundInfo) { r.PieceReplicas = make([]round.ReplicaSet, round.MaxShards+1) },
		"too few ciphertexts":  func(r *RoundInfo) { r.Key.Residue.Ciphertexts = 1 },
		"too many ciphertexts": func(r *RoundInfo) { r.Key.Residue.Ciphertexts = residue.MaxCiphertexts + 1 },
	} {
		info := RoundInfo{Round: 7, Nodes: make([]Address, 3), PieceReplicas: make([]round.ReplicaSet, 2)}
		info.Key.Residue.Ciphertexts = 5000
		spoil(&info)
		if err := info.Check(7); (err == nil) != (name == "") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAShardThatIsCutOffKeepsWhatHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 450*time.Millisecond)
		defer cancel()
		got, err := dialTrickle().Shard(ctx, 1, 0, Aggregate, make([]byte, 0, 1<<20))
		if err == nil || string(got) != "     " {
			t.Errorf("got %q and %v", got, err)
		}
	})
}

func TestASmallAnswerCannotGrowWithoutLimit(t *testing.T) {
	var one bytes.Buffer
	w := gzip.NewWriter(&one)
	must.Get(w.Write(make([]byte, 1<<20)))
	must.Do(w.Close())
	// Several files in a row are a valid gzip file too.
	if got, err := decompress(bytes.Repeat(one.Bytes(), maxMessageBytes>>20+1)); err == nil {
		t.Errorf("got %d bytes", len(got))
	}
}
