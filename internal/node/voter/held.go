package voter

import (
	"context"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// No disk can tell that it is an old copy, but another node can if it has seen that disk get further.
// So each voter keeps a note of how far the others' logs have been. See recovery.Report.Held.

// watchLogs asks only those voters that it has not yet seen as far as it is itself, so an idle ledger costs nothing.
func (v *Voter) watchLogs(ctx context.Context, s *server) {
	ask := func(ctx context.Context, p Peer) (recovery.Report, error) {
		return v.ask(ctx, p, withoutLog, timing.ProbeTimeout)
	}
	v.whileBusy(ctx, timing.ProbeEvery, func() {
		own, before, now := s.membership(), v.known.held(), map[string]recovery.Position{}
		due := slices.DeleteFunc(own.Members.Voters().Peers(), func(p Peer) bool { return p.Name == v.cfg.Self.Name })
		for _, p := range due {
			now[p.Name] = before[p.Name]
		}
		due = slices.DeleteFunc(due, func(p Peer) bool { return !own.At.After(now[p.Name]) })
		for answer := range peers.All(ctx, due, ask) {
			if r := answer.Value; answer.Err == nil && r.Holds.After(now[r.Name]) {
				now[r.Name] = r.Holds
			}
		}
		v.known.setHeld(now)
	})
}

// held returns a map that is never changed in place.
func (d *directory) held() map[string]recovery.Position {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.saved.Held
}

func (d *directory) setHeld(held map[string]recovery.Position) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saved.Held, d.advanced = held, d.advanced || !maps.Equal(held, d.saved.Held)
}
