package status

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// refusalMemory is how long a caller is named after it was last refused for its protocol.
const refusalMemory = 15 * time.Minute

// incompatible remembers when this node last refused each member for its protocol.
type incompatible struct {
	mu sync.Mutex
	at map[string]time.Time
}

// RefusedForVersion notes such a member, and names it in the log.
func (s *Service) RefusedForVersion(caller identity.Identity, protocol int) {
	i := &s.incompatible
	i.mu.Lock()
	if i.at == nil {
		i.at = map[string]time.Time{}
	}
	isNews := time.Since(i.at[caller.String()]) > refusalMemory
	i.at[caller.String()] = time.Now()
	i.mu.Unlock()
	if isNews {
		s.Log.Warn("refused a caller for its version", "caller", caller.String(), "protocol", protocol)
	}
}

func (i *incompatible) list() []string {
	i.mu.Lock()
	defer i.mu.Unlock()
	maps.DeleteFunc(i.at, func(_ string, at time.Time) bool { return time.Since(at) > refusalMemory })
	names := slices.Sorted(maps.Keys(i.at))
	return names[:min(len(names), maxNamed+1)]
}
