// Package operate has the calls that an operator makes on a cluster. They retry through
// outages, as the methods of [remote.Cluster] do.
package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Order signs an order and gives it. Giving the same order again does nothing.
//
// It succeeds only once two nodes have said that the order is carried out. The first may only
// pretend, and keep the signed order for a worse moment. If it was honest, the second does nothing.
//
// If the order takes two operators and no other has proposed it, Order proposes it, and returns a [*Proposed].
func Order(ctx context.Context, c *remote.Cluster, what policy.Instruction) (*api.Outcome, error) {
	what, err := withApproval(ctx, c, what)
	if err != nil {
		return nil, err
	}
	// An opening names its round, so it can take effect only once, however often it is signed.
	if what.Open != 0 {
		return giveToWitnesses(ctx, c, &what, func(conn *api.Conn) (*api.Outcome, error) {
			return conn.Order(ctx, c.Credentials(), what)
		})
	}
	return giveOnce(ctx, c, &what, func(conn *api.Conn) (*policy.Tip, error) { return tipFor(ctx, c, conn, what) })
}

// giveOnce sends one signed order to every witness and on every retry, since a second could undo an order that another
// operator gave in between. It signs again, at the tip that place returns, only if the first has lapsed.
func giveOnce(
	ctx context.Context, c *remote.Cluster, what *policy.Instruction, place func(*api.Conn) (*policy.Tip, error),
) (*api.Outcome, error) {
	var signed *policy.SignedOrder
	return giveToWitnesses(ctx, c, what, func(conn *api.Conn) (*api.Outcome, error) {
		if signed != nil {
			outcome, err := conn.Give(ctx, signed)
			// An abandonment names its round, so a second can undo nothing.
			if !refusal.Is(err, refusal.Unavailable) || what.Abandon == nil && !hasLapsed(ctx, c, conn, signed) {
				return outcome, err
			}
		}
		// A node may hold its answer back while a round publishes. The order must then be dated before that.
		now := time.Now()
		tip, err := place(conn)
		if err != nil {
			return nil, err
		}
		next, err := tip.Sign(c.Credentials(), now, *what)
		if err != nil {
			return nil, err
		}
		signed = next
		return conn.Give(ctx, signed)
	})
}

// hasLapsed reports whether the tip is known to have moved on without an order.
// The chain is read second, so it has the order if that is what moved the tip.
func hasLapsed(ctx context.Context, c *remote.Cluster, conn *api.Conn, signed *policy.SignedOrder) bool {
	o := signed.Peek()
	tip, err := conn.Tip(ctx)
	if err != nil || *tip == (policy.Tip{Position: o.After, Moment: o.At}) {
		return false
	}
	chain, err := c.Orders(ctx)
	return err == nil && !slices.ContainsFunc(chain, func(s *policy.SignedOrder) bool { return s.Text == signed.Text })
}

// OrderAfresh is Order for an instruction that is worked out from what the cluster has, and so would undo any order
// that came in between. It is worked out again whenever the chain is seen to end elsewhere, and holds only there.
func OrderAfresh(
	ctx context.Context, c *remote.Cluster, workOut func() (policy.Instruction, error),
) (*api.Outcome, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var what policy.Instruction
	var after *round.Position
	var failure error
	outcome, err := giveOnce(ctx, c, &what, func(conn *api.Conn) (*policy.Tip, error) {
		tip, err := conn.Tip(ctx)
		if err == nil && (after == nil || *after != tip.Position) {
			// A node that holds an order back can name the end that will follow it, of which workOut would know nothing.
			if err := confirmPlace(ctx, c, tip.Position); err != nil {
				return nil, err
			}
			after = &tip.Position
			what, failure = workOut()
			if failure == nil {
				what, failure = withApproval(ctx, c, what)
			}
			if failure != nil {
				giveUp() // Another node would do no better.
				return nil, failure
			}
		}
		if err == nil { // An order lapses when a round opens or publishes, and the working out may outlast a round.
			tip, err = tipFor(ctx, c, conn, what)
		}
		if err != nil {
			return nil, err
		}
		return &policy.Tip{Position: *after, Moment: tip.Moment}, nil
	})
	return outcome, cmp.Or(failure, err)
}

// confirmPlace fails unless the chain that two nodes have carried out has come as far as a place.
func confirmPlace(ctx context.Context, c *remote.Cluster, place round.Position) error {
	orders, err := c.Orders(ctx)
	if err == nil && place.Count > uint64(len(orders)) {
		return refusal.New(refusal.Unavailable, "a node speaks of order %d, which has not been carried out", place.Count)
	}
	return err
}

// giveToWitnesses has two or three nodes carry out an order, and joins their answers.
func giveToWitnesses(
	ctx context.Context, c *remote.Cluster, what *policy.Instruction, give func(*api.Conn) (*api.Outcome, error),
) (*api.Outcome, error) {
	var outcome *api.Outcome
	err := c.OnWitnesses(ctx, func(conn *api.Conn) (int, error) {
		answer, err := give(conn)
		if err != nil {
			return 0, err
		}
		if outcome == nil {
			outcome = answer
			return answer.Witnesses, nil
		}
		outcome.Revision, outcome.Models = answer.Revision, slices.Concat(outcome.Models, answer.Models)
		// The first may have had the order dated far ahead, and would not say so.
		if isDated(*what) || what.Revoke != nil {
			outcome.NextRound = max(outcome.NextRound, answer.NextRound)
		}
		outcome.Waiting, outcome.Warning = cmp.Or(outcome.Waiting, answer.Waiting), cmp.Or(outcome.Warning, answer.Warning)
		return answer.Witnesses, nil
	})
	if err != nil {
		return nil, orProposal(ctx, c, *what, err)
	}
	outcome.Models = slices.Compact(slices.Sorted(slices.Values(outcome.Models)))
	return outcome, nil
}

// OpenRound opens round n now.
func OpenRound(ctx context.Context, c *remote.Cluster, n round.Number) error {
	_, err := Order(ctx, c, policy.Instruction{Open: n})
	return err
}

// Abandon gives up round n for good.
func Abandon(ctx context.Context, c *remote.Cluster, n round.Number, reason string) error {
	_, err := Order(ctx, c, policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: reason}})
	return err
}

// Resume confirms that the cluster was restored with the first round that the authority's confirmation
// names, and lets rounds open again.
//
// The order declares rounds lost up to the moment that is signed with it, and a node that lies can keep its copy
// and file it much later. So the last of those rounds is the operator's own word, and never a node's.
func Resume(ctx context.Context, c *remote.Cluster, confirmation *policy.Confirmation) (*api.Outcome, error) {
	return ResumeFrom(ctx, c, confirmation, 0)
}

// ResumeFrom is Resume for an operator who knows the backup's latest round. It gives up no round up to that.
func ResumeFrom(
	ctx context.Context, c *remote.Cluster, confirmation *policy.Confirmation, latest round.Number,
) (*api.Outcome, error) {
	first, what := confirmation.FirstRound, policy.Instruction{Resume: true, Confirmation: confirmation}
	what, err := withApproval(ctx, c, what)
	if err != nil {
		return nil, err
	}
	outcome := &api.Outcome{NextRound: first}
	err = c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		ledger, err := conn.Snapshot(ctx)
		if err != nil {
			return err
		}
		if first == 0 || ledger.Head.RestoredAt != first {
			return notRestoredWith(first)
		}
		tip, err := conn.Tip(ctx)
		if err != nil || tip.Moment.Newest >= first {
			return err // No round opens until the order has been carried out.
		}
		if tip.Moment.Latest < latest {
			return refusal.New(refusal.VerificationFailed, "the backup has round %d, and a node says that the ledger ends "+
				"with round %d; a node is lying, so restore again without it", latest, tip.Moment.Latest)
		}
		// Nodes give up every older order that follows this one's place, so one node's word on that will not do.
		if err := c.ConfirmEnd(ctx, tip.Position); err != nil {
			return err
		}
		answer, err := conn.OrderAt(ctx, *tip, c.Credentials(), what)
		if err == nil {
			outcome.Revision, outcome.Warning = answer.Revision, cmp.Or(outcome.Warning, answer.Warning)
		}
		return err
	})
	return outcome, orProposal(ctx, c, what, err)
}

// SetCap enrols a bank, changes its cap or, with 0, suspends it.
func SetCap(ctx context.Context, c *remote.Cluster, bank round.Bank, limit uint64) (*api.Outcome, error) {
	return SetWeights(ctx, c, bank, 0, limit)
}

// SetWeights is SetCap that also gives the bank a least weight, unless that is 0.
func SetWeights(ctx context.Context, c *remote.Cluster, bank round.Bank, least, limit uint64) (*api.Outcome, error) {
	return Order(ctx, c, policy.Instruction{Cap: &policy.CapChange{Bank: bank, Cap: limit, Least: least}})
}

// Amend changes settings, or rotates the key.
func Amend(ctx context.Context, c *remote.Cluster, a policy.Amendment) (*api.Outcome, error) {
	return Order(ctx, c, policy.Instruction{Amend: &a})
}

// Revoke bars a certificate or an owner. Each node refuses it as soon as it
// has the outcome's revision, which Spread waits for.
func Revoke(ctx context.Context, c *remote.Cluster, r round.Revocation) (*api.Outcome, error) {
	awaitVotes(ctx, c, r)
	haveHandedOver(ctx, c, r)
	outcome, err := revoke(ctx, c, r)
	if err != nil {
		return nil, alsoInModels(ctx, c, r, err)
	}
	return outcome, revokeInModels(ctx, c, r, outcome)
}

// Spread waits until every node that is not marked down has followed the
// ledger to a revision, or wait has passed. It returns the nodes that have not.
func Spread(ctx context.Context, c *remote.Cluster, revision int64, wait time.Duration) ([]round.NodeName, error) {
	for until := time.Now().Add(wait); ; clock.Sleep(ctx, timing.Retry) {
		status, err := c.Status(ctx)
		if err != nil {
			return nil, err
		}
		behind, expected := []round.NodeName{}, false
		for _, n := range status.Nodes {
			if n.Health == nil || n.Health.Revision < revision {
				behind, expected = append(behind, n.Name), expected || !n.Down
			}
		}
		if !expected || time.Now().After(until) {
			return behind, nil
		}
	}
}

// SetDraining starts or stops moving a node's shards and vote to others.
func SetDraining(ctx context.Context, c *remote.Cluster, name round.NodeName, draining bool) (*api.Outcome, error) {
	if draining {
		return Order(ctx, c, policy.Instruction{Drain: name})
	}
	return Order(ctx, c, policy.Instruction{Keep: name})
}

// Remove removes a draining node for good, unless the outcome says that it is
// waiting for something.
func Remove(ctx context.Context, c *remote.Cluster, name round.NodeName) (*api.Outcome, error) {
	return Order(ctx, c, policy.Instruction{Remove: name})
}

// Drain takes a node out of service, waits until nothing needs it, and removes
// it, which revokes its name in every model. It tells waiting each new reason to wait.
func Drain(
	ctx context.Context, c *remote.Cluster, name round.NodeName, waiting func(reason string),
) (*api.Outcome, error) {
	// The kit may name no node but this one, which will soon stop answering. The status names the others.
	if _, err := c.Status(ctx); err != nil {
		return nil, err
	}
	if _, err := SetDraining(ctx, c, name, true); err != nil {
		return nil, alsoInModels(ctx, c, round.RevocationOfNode(name), err)
	}
	for told := ""; ; clock.Sleep(ctx, timing.Retry) {
		outcome, err := Remove(ctx, c, name)
		if err != nil {
			return nil, alsoInModels(ctx, c, round.RevocationOfNode(name), err)
		}
		if outcome.Waiting == "" {
			// Only the first model takes the removal. The others would warn that no node has this name.
			return outcome, revokeInModels(ctx, c, round.RevocationOfNode(name), &api.Outcome{Models: outcome.Models})
		}
		if outcome.Waiting != told {
			told = outcome.Waiting
			waiting(told)
		}
	}
}

// PostMail stores letters in the cluster, on the word of two nodes, and then announces their edition.
func PostMail(ctx context.Context, c *remote.Cluster, bundle *mail.Bundle, edition uint64) error {
	for letters := range slices.Chunk(bundle.Letters, api.LettersPerPage) {
		page := &mail.Bundle{Letters: letters, Plans: bundle.Plans}
		if err := c.OnTwoNodes(ctx, func(conn *api.Conn) error { return conn.PostMail(ctx, page) }); err != nil {
			return err
		}
	}
	_, err := Order(ctx, c, policy.Instruction{Mail: edition})
	return err
}

// InAddedModels follows up an order of the first model, which had an outcome, in each added model.
//
// It takes their names from the signed orders, and goes on past one that fails. Otherwise a node could
// invent a model, or an operator spoil one, and so keep the order from all those that come after it.
func InAddedModels(
	ctx context.Context, first *remote.Cluster, outcome *api.Outcome, do func(model *remote.Cluster) error,
) error {
	if len(outcome.Models) == 0 {
		return nil // Two nodes have said that there are none.
	}
	orders, err := first.Orders(ctx)
	if err != nil {
		return err
	}
	var failures error
	for _, name := range policy.ModelsIn(orders) {
		origin, err := policy.ReadOrigin(first.Credentials(), first.Genesis, orders, name)
		if err == nil {
			model := first.ForOrigin(origin)
			err = do(model)
			model.CloseIdle()
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// revokeInModels repeats a revocation in the chain of each added model. Nodes refuse
// the owner's calls without that, but would still count its signatures there.
func revokeInModels(ctx context.Context, c *remote.Cluster, r round.Revocation, first *api.Outcome) error {
	return InAddedModels(ctx, c, first, func(model *remote.Cluster) error {
		outcome, err := revoke(ctx, model, r)
		if refusal.Is(err, refusal.BadRequest) && r.Role == string(identity.Bank) {
			// The first model took the order, so the bank should not be on this roster. But one node may have said that.
			agreed, failure := model.AgreedPolicy(ctx)
			isIt := func(m policy.Member) bool { return m.Bank == round.Bank(r.Name) }
			if failure == nil && !slices.ContainsFunc(agreed.Members, isIt) {
				return nil
			}
			err = cmp.Or(failure, err)
		}
		switch {
		case err != nil:
			return fmt.Errorf("model %s has yet to revoke %s, so give the order again: %w", model.Model(), r, err)
		case outcome.Warning != "":
			first.Warning += fmt.Sprintf(" Model %s: %s", model.Model(), outcome.Warning)
		}
		return nil
	})
}
