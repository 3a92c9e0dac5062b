package remote

import (
	"context"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// givingWay is for an upload that shares a full link into the cluster with too many others (journal/full-link.md).
type givingWay struct {
	isAsked atomic.Bool
	// turn is a lock, as transfer.refreshing is. It guards times.
	turn  chan struct{}
	times int
}

// giveWay holds back the upload's next piece, if a node has asked for that, until the bank has been let in again.
func (s *uploader) giveWay(ctx context.Context) error {
	g := &s.givingWay
	if !g.isAsked.Load() {
		return nil
	}
	g.turn <- struct{}{}
	defer func() { <-g.turn }()
	if !g.isAsked.Load() || g.times == api.MostGivingsWay || s.ticket == "" {
		return nil
	}
	defer g.isAsked.Store(false)
	g.times++
	s.tickets.update(s.Round, func(t *ticket) { t.isIn = false })
	_, err := s.awaitAdmission(ctx, s.Round, api.Begin{Key: s.Key, Weight: s.Weight, Ticket: s.ticket, GivesWay: true})
	return err
}
