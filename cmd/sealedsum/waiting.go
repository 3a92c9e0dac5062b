package main

import (
	"fmt"
	"io"
	"time"
)

// waitingLines tells of a bank's wait in the queue once that has lasted a while, and then now and then.
func waitingLines(w io.Writer) func(position int, wait time.Duration) {
	const quietFor, every = time.Second, 4 * time.Second
	var due time.Time
	return func(position int, wait time.Duration) {
		// No more news may come of a cluster that is too busy to give a position.
		if due.IsZero() && position > 0 {
			due = time.Now().Add(quietFor)
		}
		if time.Now().Before(due) {
			return
		}
		due = time.Now().Add(every)
		switch {
		case position == 0:
			fmt.Fprintln(w, "The cluster is busy or starting; waiting for a place in its queue.")
		case wait == 0:
			fmt.Fprintf(w, "The cluster is busy; this bank is number %d in the queue.\n", position)
		default:
			fmt.Fprintf(w, "The cluster is busy; this bank is number %d in the queue, with about %s to wait.\n",
				position, max(wait.Round(time.Second), time.Second))
		}
	}
}
