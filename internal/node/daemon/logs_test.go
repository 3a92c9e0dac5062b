package daemon

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
)

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	var log bytes.Buffer
	m := &machine{log: slog.New(slog.NewJSONHandler(&log, nil))}
	server := httptest.NewUnstartedServer(nil)
	server.Config = m.httpServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	server.Start()
	_, err := server.Client().Get(server.URL)
	server.Close()
	if err == nil || !regexp.MustCompile(`"level":"ERROR".*a bug.*logs_test\.go`).Match(log.Bytes()) {
		t.Errorf("the caller got %v, and the log has %q", err, &log)
	}
}

func TestANodeThatIsStoppingIsNotReady(t *testing.T) {
	m, answer := new(machine), httptest.NewRecorder()
	m.isStopping.Store(true)
	m.ready(answer, nil)
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("/readyz gives %d: %s", answer.Code, answer.Body)
	}
}
