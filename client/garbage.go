package client

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// mostGarbage is in bytes. A smaller model than that cannot let more pile up.
const mostGarbage = 128 << 20

// collectGarbage runs until ctx ends. Go would otherwise let a call's garbage grow as large as the caller's own model.
func collectGarbage(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for clock.Sleep(ctx, 20*time.Millisecond) {
		metrics.Read(heap)
		if heap[0].Value.Uint64() > heap[1].Value.Uint64()+mostGarbage {
			runtime.GC()
		}
	}
}
