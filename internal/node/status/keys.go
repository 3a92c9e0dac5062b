package status

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// barredKey explains a round that waits for a new key to open, or that needs more uploads and can get none because
// of its key.
func (s *Service) barredKey(state *rules.State, status *api.Status) string {
	if key, isAwaited := state.AwaitedKey(); isAwaited && state.Current() == nil {
		return fmt.Sprintf("Round %d waits for key %s, since a revoked bank may hold the present one: "+
			"run 'sealedsum publish' again.", state.Newest+1, key)
	}
	first, n := state, status.OpenRound
	if s.View.FirstModel != nil {
		first, _ = s.View.FirstModel.State()
	}
	if n == 0 || !status.NeedsUploads() || !first.IsLeakedAndReplaced(state.BaseKeyIn(n)) {
		return ""
	}
	remedy := "abandon it"
	if first.IsLeakedAndReplaced(state.BaseKeyIn(n + 1)) {
		remedy = "publish a new key, with --abandon-open-rounds"
	}
	return fmt.Sprintf("Round %d takes no more uploads, since its key has been replaced and a revoked bank may "+
		"hold that: %s.", n, remedy)
}
