package daemon

// Administrators upgrade their nodes without asking each other. So the nodes take turns by the clock, and one may
// stop only early in its turn, and only while all are well. If that goes wrong, two restart at once, which costs time.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// DefaultTurn leaves a node 20 s to begin its stop before the next may.
const DefaultTurn = 30 * time.Second

func (m *machine) turn(w http.ResponseWriter, r *http.Request) {
	length, err := time.ParseDuration(cmp.Or(r.URL.Query().Get("length"), DefaultTurn.String()))
	if err != nil || length < time.Second {
		http.Error(w, "give a turn's length as 30s, say, and no less than 1s", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), timing.LedgerRequest)
	defer cancel()
	status, err := m.first().node.Status.Status(ctx)
	if err == nil {
		err = checkTurn(m.config.Name, status.Nodes, middleClock(status.Nodes), length)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "it may restart now")
}

// middleClock is the time that all nodes go by, so that one wrong clock gives nobody another's turn.
func middleClock(nodes []api.NodeStatus) time.Time {
	var clocks []time.Time
	for _, node := range nodes {
		if node.Health != nil {
			clocks = append(clocks, node.Health.Now)
		}
	}
	if len(clocks) == 0 {
		return time.Now()
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return cmp.Or(clocks[len(clocks)/2], time.Now())
}

func checkTurn(self string, nodes []api.NodeStatus, now time.Time, length time.Duration) error {
	names := []string{self}
	for _, node := range nodes {
		h := cmp.Or(node.Health, &api.Health{Problem: "no answer"})
		awaitsVote := h.AwaitsVote || h.LedgerRole == voter.RoleWaiting || h.LedgerRole == voter.RoleLearner
		if node.Down || h.Problem != "" || awaitsVote || len(h.NotesInDoubt) > 0 {
			return fmt.Errorf("waiting until %s is well", node.Name)
		}
		names = append(names, string(node.Name))
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	elapsed := time.Duration(now.UnixNano()).Abs()
	if names[int(elapsed/length)%len(names)] != self || elapsed%length >= length/3 {
		return fmt.Errorf("waiting for its turn, which comes every %v", length*time.Duration(len(names)))
	}
	return nil
}
