package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// Generators on other machines reach the hub over plain HTTP. Only times,
// hashes and counts travel, and nothing that arrives is ever run.
const (
	maxMessageBytes = 256 << 20
	remotePulse     = 100 * time.Millisecond
	// maxSilence is how long either side waits for the other during a run, and
	// maxJoinWait how long a generator waits for generator 0 to start.
	maxSilence  = 30 * time.Second
	maxJoinWait = 10 * time.Minute
)

// serve answers other generators, and requests for due faults, until stop is called.
func (h *hub) serve(address string, faults http.Handler) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: give --coordinator an address of this machine", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /faults", faults)
	mux.Handle("POST /generators/{index}/{of}/steps/{kind}/{n}", h.handler(func(s seat, r *http.Request, body []byte) ([]byte, error) {
		n, err := strconv.Atoi(r.PathValue("n"))
		if err != nil {
			return nil, err
		}
		kind := stepKind(r.PathValue("kind"))
		if kind == stepJoin && s.hasAttended(stepReady, 1) {
			// It is early for the next run, and will call until that one's hub is up.
			panic(http.ErrAbortHandler)
		}
		return s.attend(r.Context(), kind, n, body)
	}))
	mux.Handle("POST /generators/{index}/{of}/progress", h.handler(func(s seat, r *http.Request, body []byte) ([]byte, error) {
		var p Progress
		if err := json.Unmarshal(body, &p); err != nil {
			return nil, err
		}
		o, _ := s.beat(r.Context(), p)
		return json.Marshal(o)
	}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: maxSilence}
	go server.Serve(listener)
	return func() {
		// Let the last answers out first.
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		server.Shutdown(ctx)
		server.Close()
	}, nil
}

func (h *hub) handler(answer func(seat, *http.Request, []byte) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		share, err := ParseShare(r.PathValue("index") + "/" + r.PathValue("of"))
		if err != nil || share.Index == 0 || share.Of != len(h.progress) {
			http.Error(w, fmt.Sprintf("this run has %d generators: correct --share", len(h.progress)), http.StatusBadRequest)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
		if err == nil {
			body, err = answer(seat{h, share.Index}, r, body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.Write(body)
	}
}

// A visitor is a generator's way to a hub on another machine.
type visitor struct {
	url    string
	client *http.Client
}

func newVisitor(address string, share Share) visitor {
	return visitor{fmt.Sprintf("http://%s/generators/%s", address, share), &http.Client{Transport: &http.Transport{}}}
}

func (v visitor) attend(ctx context.Context, kind stepKind, n int, message []byte) ([]byte, error) {
	patience := maxSilence
	if kind == stepJoin {
		patience = maxJoinWait
	}
	return v.post(ctx, fmt.Sprintf("/steps/%s/%d", kind, n), message, patience)
}

func (v visitor) beat(ctx context.Context, p Progress) (o orders, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, maxSilence, fmt.Errorf("generator 0 has not answered for %v: see its output", maxSilence))
	defer cancel()
	text, err := json.Marshal(p)
	if err == nil {
		text, err = v.post(ctx, "/progress", text, maxSilence)
	}
	if err == nil {
		err = json.Unmarshal(text, &o)
	}
	return o, err
}

func (v visitor) pulse() time.Duration { return remotePulse }

// post tries again for a while if the hub cannot be reached.
func (v visitor) post(ctx context.Context, path string, body []byte, patience time.Duration) ([]byte, error) {
	for failingSince := (time.Time{}); ; {
		status, answer, err := v.postOnce(ctx, path, body)
		switch {
		case err == nil && status == http.StatusOK:
			return answer, nil
		case err == nil:
			return nil, fmt.Errorf("generator 0 says: %s", bytes.TrimSpace(answer))
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) > patience:
			return nil, fmt.Errorf("generator 0 cannot be reached (%w): see its output, and check --coordinator", err)
		}
		if !clock.Sleep(ctx, retryPause) {
			return nil, context.Cause(ctx)
		}
	}
}

func (v visitor) postOnce(ctx context.Context, path string, body []byte) (status int, answer []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, v.url+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	resp, err := v.client.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(resp.Body, maxMessageBytes))
	return resp.StatusCode, answer, err
}
