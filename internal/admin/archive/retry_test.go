package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	listing = `<ListBucketResult><Contents><Key>backups/00000001</Key></Contents></ListBucketResult>`
	stored  = `{"the one object": "that this store has"}`
)

// faultyBucket has one object. Its first answers to reads break off after ten bytes, and it answers
// writes as it would one that is repeated.
func faultyBucket(t *testing.T, faults int64, isSilent bool) *bucket {
	var reads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := stored
		if r.Method == http.MethodPut {
			http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
			return
		} else if r.URL.Query().Has("list-type") {
			body = listing
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(body)))
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if reads.Add(1) > faults {
			io.WriteString(w, body)
			return
		}
		io.WriteString(w, body[:10])
		w.(http.Flusher).Flush()
		if isSilent {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "here",
	} {
		t.Setenv(name, value)
	}
	b := must.Get(newBucket("s3://bucket"))
	if isSilent {
		b.silence = time.Second
	}
	return b
}

func TestABodyThatIsCutOrSilentIsAskedForAgain(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		got, err := io.ReadAll(must.Get(faultyBucket(t, 2, isSilent).get(t.Context(), "backups/00000001")))
		if string(got) != stored || err != nil {
			t.Errorf("the object is %q, %v", got, err)
		}
		if objects, err := faultyBucket(t, 2, isSilent).list(t.Context(), "backups"); len(objects) != 1 || err != nil {
			t.Errorf("the listing is %v, %v", objects, err)
		}
	}
}

func TestALinkThatKeepsBreakingIsNotTakenForDamage(t *testing.T) {
	d := &Draft{Archive: &Archive{store: faultyBucket(t, 1000, false)}}
	_, catalogueErr := d.read(t.Context(), "backups/00000001", withManifests)
	_, objectErr := d.readBack(t.Context(), file{Object: "files/00000001/a." + strings.Repeat("0", 32)})
	for _, err := range []error{catalogueErr, objectErr} {
		if !refusal.Is(err, refusal.Unavailable) || strings.Contains(err.Error(), "delete") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAWriteWhoseAnswerWasLostIsNotTakenForAnotherBackups(t *testing.T) {
	b := faultyBucket(t, 0, false)
	if err := b.create(t.Context(), "backups/00000001", []byte(stored)); err != nil {
		t.Errorf("its own object gives %v", err)
	}
	if err := b.create(t.Context(), "backups/00000001", []byte(stored[:20])); !errors.Is(err, fs.ErrExist) {
		t.Errorf("another's object gives %v", err)
	}
}
