package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Outage is why a cluster does not work, as far as its nodes can tell without a ledger.
type Outage struct {
	Nodes Survey
	api.RecoveryOutlook
	// ToTell are the nodes that need an operator's word. If there are none, Obstacle says what to do instead.
	ToTell   Survey
	Obstacle string
	// LedgerWorks is true if only ToTell are kept out of it.
	LedgerWorks bool
	// Missed, unless it is empty, is something that the operator's kit has seen, and no node that is left has.
	Missed string
	// Revoked is what the operator's kit knows to be revoked. No survey has such a node, and it may still have its vote.
	Revoked round.Revocations
}

// CheckGone refuses a name that is neither revoked nor that of a silent node in a survey.
func (o *Outage) CheckGone(nodes Survey, gone []string) error {
	return nodes.CheckGone(o.Unrevoked(gone))
}

// Unrevoked leaves the revoked nodes out of some names.
func (o *Outage) Unrevoked(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return o.Revoked.Has(round.RevocationOfNode(round.NodeName(name)))
	})
}

// Diagnose has the nodes compare their logs.
func Diagnose(ctx context.Context, nodes Survey) (*Outage, error) {
	o, heard := &Outage{Nodes: nodes}, nodes.Heard()
	has := func(meets func(*api.Standing) bool) bool { return len(heard.Where(meets)) > 0 }
	switch {
	case len(heard) == 0:
		o.Obstacle = "no node answers: start them, or run 'sealedsum check' to see what keeps you from them"
	case has(func(s *api.Standing) bool { return s.IsExternal }):
		o.Obstacle = "the ledger is an existing etcd: mend that or, if it is lost, run 'sealedsum restore'"
	case has(func(s *api.Standing) bool { return s.LostWrites }):
		o.ToTell, o.NeedsFirstRound, o.Silent = heard, true, nodes.Silent().Names()
	case has(func(s *api.Standing) bool { return s.HasLedger }):
		o.LedgerWorks, o.Obstacle = true, "the ledger works, and goes on without any node that is gone: "+
			"'sealedsum node drain' removes such a node"
		if len(nodes.Silent()) > 0 {
			o.ToTell = heard.Where(func(s *api.Standing) bool { return s.IsWaiting })
		}
	default:
		return o, o.compareLogs(ctx, heard)
	}
	return o, nil
}

func (o *Outage) compareLogs(ctx context.Context, heard Survey) (err error) {
	if unread := heard.Where(func(s *api.Standing) bool { return s.Log == nil }); len(unread) > 0 {
		o.Obstacle = fmt.Sprintf("%s showed no log: try again in a moment, and then stop a node whose disk fails", unread)
		return nil
	}
	var reports []json.RawMessage
	for _, row := range heard {
		reports = append(reports, row.Standing.Report)
	}
	var outlook *api.RecoveryOutlook
	for _, row := range heard {
		outlook, err = row.Conn.Foresee(ctx, reports)
		if err == nil {
			break
		}
	}
	switch {
	case err != nil:
		return err
	case outlook.Newest == "":
		o.Obstacle = "no node that answers has a ledger: start the others or, if all their disks are lost, " +
			"run 'sealedsum restore'"
	case outlook.UnfinishedRestore != "":
		o.Obstacle = outlook.UnfinishedRestore
	case len(outlook.Silent) == 0 && !outlook.NeedsFirstRound && !outlook.RestsOnDisks:
		o.Obstacle = "every node that the ledger needs answers you, so it should go on by itself: if it has not " +
			"within a minute, mend the network between the nodes, or what they say is wrong"
	default:
		o.RecoveryOutlook, o.ToTell = *outlook, heard
	}
	return nil
}

// TakeAsRepeat reports whether this very recovery has brought the ledger back. ToTell then has the nodes that took it.
func (o *Outage) TakeAsRepeat(r api.Recovery) bool {
	hasFinished := func(s *api.Standing) bool { return s.Recovered.IsSame(r) }
	if !o.LedgerWorks || len(o.Nodes.Where(hasFinished)) == 0 || o.CheckGone(o.Nodes, r.Gone) != nil {
		return false
	}
	o.ToTell = o.Nodes.Where(func(s *api.Standing) bool {
		isKeptOut := s.IsWaiting && r.FirstRound == 0 // Rounds are never given up twice.
		return hasFinished(s) || s.Recovery.IsSame(r) || isKeptOut
	})
	return true
}

// IsUnderWay reports whether a node has taken this very word, and the ledger is not yet back.
func (o *Outage) IsUnderWay(r api.Recovery) bool {
	return !o.LedgerWorks && len(o.Nodes.Where(func(s *api.Standing) bool { return s.Recovery.IsSame(r) })) > 0
}

// MayBeRestarting names the nodes that show no log and are not named as gone, while there is no ledger.
// A node that has taken an operator's word is so for a moment.
func (o *Outage) MayBeRestarting(r api.Recovery) Survey {
	return slices.DeleteFunc(slices.Clone(o.Nodes), func(row NodeRow) bool {
		s := row.Standing
		return o.LedgerWorks || slices.Contains(r.Gone, string(row.Name)) || s != nil && (s.Log != nil || s.IsExternal)
	})
}

// Check refuses a recovery that the nodes would not carry out, or that has a slip in it. It suggests round first.
func (o *Outage) Check(r api.Recovery, first round.Number) error {
	if err := o.CheckGone(o.Nodes, r.Gone); err != nil {
		return err
	}
	unnamed := slices.DeleteFunc(slices.Clone(o.Silent), func(name string) bool { return slices.Contains(r.Gone, name) })
	bad := func(format string, args ...any) error { return refusal.New(refusal.BadRequest, format, args...) }
	switch {
	case len(o.Nodes.Heard()) == 0: // They may all be starting afresh, on this operator's word.
		return refusal.New(refusal.Unavailable, "%s", o.Obstacle)
	case len(o.ToTell) == 0, o.LedgerWorks && (r.FirstRound != 0 || len(r.Gone) == 0):
		return bad("%s", o.Obstacle)
	case len(unnamed) > 0:
		return bad("the ledger waits for %s: start what is missing or, if it is lost for good, give --gone %s",
			strings.Join(unnamed, ", "), strings.Join(slices.Concat(r.Gone, unnamed), ","))
	case o.RestoredAt != 0 && r.FirstRound != 0:
		return bad("the restore has not finished, so there is no round to give up: leave out --first-round")
	case o.RestoredAt != 0 && o.RestsOnDisks && !r.DisksAreCurrent && !r.MissedNothing:
		return bad("the restore has not finished, unless a disk that is left is an old copy, which no node can tell: " +
			"if you know that none is, add --disks-are-current. Otherwise empty every node, and plan a new restore")
	case r.FirstRound == 0 && o.Missed != "":
		return bad("your kit has seen %s, and the nodes that are left have missed that: bring back another disk or, "+
			"to give up all that they lack, give --first-round %d", o.Missed, first)
	case r.FirstRound != 0, r.MissedNothing && (o.RestsOnPresence || !o.NeedsFirstRound):
		return nil
	case o.RestsOnPresence:
		return bad("%s has every receipt unless the lost voters went on without it, or its disk is an old copy, which no "+
			"node can tell: if you know that it was at work, and in their reach, until they failed, add --missed-nothing, "+
			"which keeps every receipt. Otherwise add --first-round %d, which gives up the rounds under way", o.Newest, first)
	case o.NeedsFirstRound:
		return bad("the nodes that are left may lack the ledger's last writes: bring back another disk or, to give up "+
			"every round that they do not have as published, add --first-round %d", first)
	case o.RestsOnDisks && !r.DisksAreCurrent:
		return bad("writes are lost if a disk that is left is an old copy, or was named as gone before, which no node "+
			"can tell: if you know that none is, add --disks-are-current, which keeps every receipt. "+
			"Otherwise add --first-round %d, which gives up the rounds under way", first)
	}
	return nil
}

// Recover gives the nodes the operator's word, and waits until they have a ledger again.
// If that takes two operators and no other has given it, the nodes only keep it, and the error is a [*Proposed].
func (o *Outage) Recover(ctx context.Context, r api.Recovery, patience time.Duration, waiting func(string)) error {
	var lacksApproval atomic.Bool
	err := o.ToTell.each(func(row NodeRow) error {
		if row.Standing.Recovery.IsSame(r) || o.LedgerWorks && row.Standing.Recovered.IsSame(r) {
			row.Standing.Start = "" // It has started afresh already.
			return nil
		}
		word := r
		word.Start = row.Standing.Start
		err := row.Conn.Recover(ctx, word)
		if err != nil && refusal.From(err).NeedsApproval {
			lacksApproval.Store(true)
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("not every node has taken your word, so run the command again: %w", err)
	}
	if lacksApproval.Load() {
		return &Proposed{Subject: r.Subject()}
	}
	return o.ToTell.awaitLedger(ctx, patience, waiting)
}
