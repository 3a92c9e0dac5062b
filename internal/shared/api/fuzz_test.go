package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// FuzzProblem turns any failed answer into an error that a client can act on.
func FuzzProblem(f *testing.F) {
	for _, kind := range refusal.Kinds {
		body, _ := json.Marshal(ProblemOf(refusal.New(kind.Code, "a message")))
		f.Add(body)
	}
	f.Add([]byte(`{"code":"overloaded","retry":true,"retry_after_s":1e300}`))
	f.Add([]byte(`{"code":"overloaded","retry":true,"retry_after_s":-1}`))
	f.Add([]byte("<html>Bad Gateway</html>"))
	f.Fuzz(func(t *testing.T, body []byte) {
		err := readProblem(&http.Response{Body: io.NopCloser(bytes.NewReader(body))})
		if err == nil {
			t.Fatal("a failure passed for a success")
		}
		if e := refusal.From(err); e.Code == "" || e.Code.Kind().Status < 400 || e.RetryAfter() < 0 {
			t.Fatalf("%+v, to be retried after %s", e, e.RetryAfter())
		}
	})
}
