// Package clock has the one way to sleep that a context can end.
package clock

import (
	"context"
	"time"
)

// Sleep returns when d has passed or ctx ends, and reports whether ctx still lives.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
