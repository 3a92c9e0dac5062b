package bench

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A board shows which faults have fallen due, to whoever operates a running
// cluster. It is read-only: what to do about a line is up to its reader.
type board struct {
	mu      sync.Mutex
	notices []notice
	changed chan struct{} // closed at the next change; nil once the run is over
}

type notice struct {
	round int
	node  round.NodeName
	fault workload.Fault
}

// String is the line that a shell reads: round, action, node and for_s.
func (n notice) String() string {
	duration := "never"
	if n.fault.For != nil {
		duration = fmt.Sprint(*n.fault.For)
	}
	return fmt.Sprintf("%d %s %s %s", n.round, n.fault.Action, n.node, duration)
}

func newBoard() *board { return &board{changed: make(chan struct{})} }

func (b *board) post(n notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.notices, b.changed = append(b.notices, n), make(chan struct{})
	}
}

func (b *board) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.changed)
	b.changed = nil
}

// ServeHTTP lists the faults so far, of all nodes or of ?node=NAME. With ?follow
// it goes on to send each new line at once, until the run is over.
func (b *board) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	node := round.NodeName(r.URL.Query().Get("node"))
	for shown := 0; ; {
		b.mu.Lock()
		notices, changed := b.notices, b.changed
		b.mu.Unlock()
		for ; shown < len(notices); shown++ {
			if node == "" || node == notices[shown].node {
				fmt.Fprintln(w, notices[shown])
			}
		}
		if changed == nil || !r.URL.Query().Has("follow") || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-changed:
		case <-r.Context().Done():
			return
		}
	}
}
