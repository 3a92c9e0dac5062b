package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// preview comes before an order. In a dry run, and before a question, it has the cluster check the order, and adds
// the consequences that the functions describe.
func preview(cmd *cobra.Command, c *remote.Cluster, what policy.Instruction, consequences ...consequence) error {
	markApproved(cmd)
	if !isDryRun(cmd) && !wouldAsk(cmd) {
		return nil
	}
	ctx := cmd.Context()
	answer, err := operate.Preview(ctx, c, what)
	if err != nil {
		return err
	}
	effects := []string{fmt.Sprintf("The order is to %s.", answer.Order)}
	if answer.Order == "" {
		effects[0] = "That order has been given already, or changes nothing."
	}
	if answer.NeedsApproval {
		effects = append(effects, "It takes two operators, so this command only proposes it.")
	}
	var now situation
	if len(consequences) > 0 {
		now, err = readSituation(ctx, c)
	}
	if err != nil {
		return err
	}
	for _, describe := range consequences {
		effects = append(effects, describe(now)...)
	}
	return goAhead(cmd, effects...)
}

// situation is what the consequences of an order depend on.
type situation struct {
	status *api.Status
	ledger *policy.Snapshot
}

type consequence func(situation) []string

func readSituation(ctx context.Context, c *remote.Cluster) (now situation, err error) {
	now.status, err = c.Status(ctx)
	if err == nil {
		now.ledger, err = operate.Snapshot(ctx, c)
	}
	return now, err
}

func ofAbandoning(now situation) []string {
	return []string{fmt.Sprintf("LOST: its receipts, of %d banks. Its quorum is %d. %s",
		now.status.Receipts, now.status.Quorum, now.status.Why)}
}

func ofExpiring(retain int) consequence {
	return func(now situation) []string {
		rounds := now.ledger.Rounds
		return lossOf(rounds[:min(max(len(rounds)-retain, 0), len(rounds))])
	}
}

func lossOf(rounds []*round.Round) []string {
	if len(rounds) == 0 || slices.Contains(rounds, nil) {
		return nil
	}
	return []string{fmt.Sprintf("LOST, unless a backup has them: the results of rounds %d to %d.",
		rounds[0].Number, rounds[len(rounds)-1].Number)}
}

func ofRevoking(r round.Revocation) consequence {
	return func(now situation) []string {
		effects := []string{"That name can never be used again."}
		switch identity.Role(r.Role) {
		case "":
			return []string{"No certificate of that key, or from that authority, is ever accepted again."}
		case identity.Node:
			name := round.NodeName(r.Name)
			return append(ofLosing(name)(now), waitAfterRevoking(name, now.status, now.ledger.Revoked)...)
		case identity.Holder:
			return append(effects, ofLosingHolder(r, now.ledger)...)
		case identity.Bank:
			left := slices.DeleteFunc(slices.Clone(now.ledger.Members), func(m policy.Member) bool {
				return m.Cap == 0 || string(m.Bank) == r.Name
			})
			effects = append(effects, fmt.Sprintf("%d active banks are left, for a quorum of %d.",
				len(left), now.ledger.Settings.Quorum))
			if len(left) < now.ledger.Settings.Quorum {
				effects = append(effects, "THE ROUNDS WILL STOP, until more are enrolled or the quorum is lowered.")
			}
		}
		return effects
	}
}

func ofLosingHolder(r round.Revocation, ledger *policy.Snapshot) []string {
	if !hasSeat(r, ledger) {
		return nil
	}
	panel, left := ledger.BaseHolders(), holdersLeft(r, ledger)
	effects := []string{fmt.Sprintf("%d key holders are left, and a round needs %d.", left, panel.Threshold)}
	if left < panel.Threshold {
		effects = append(effects, "THE ROUNDS WILL STOP, until a key with other holders is published. "+
			"LOST: the receipts of every model's open round, which must then be abandoned.")
	}
	return effects
}

func holdersLeft(r round.Revocation, ledger *policy.Snapshot) int {
	return len(slices.DeleteFunc(slices.Clone(ledger.BaseHolders().Seats), func(seat round.Seat) bool {
		return seat.Name == r.Name || slices.Contains(ledger.Revoked, round.Revocation{Role: r.Role, Name: seat.Name})
	}))
}

func hasSeat(r round.Revocation, ledger *policy.Snapshot) bool {
	panel := ledger.BaseHolders()
	return r.Role == string(identity.Holder) && panel != nil &&
		slices.ContainsFunc(panel.Seats, func(seat round.Seat) bool { return seat.Name == r.Name })
}

// enoughNodes is the smallest cluster that goes on through any two faults with every receipt on three disks.
const enoughNodes = 5

const costOfFewNodes = "With fewer than five, two nodes that fail together stop the rounds, " +
	"and a receipt rests on two disks whenever only two nodes work."

func ofLosing(name round.NodeName) consequence {
	return func(now situation) []string {
		if _, isListed := now.ledger.Head.Node(name); !isListed {
			return []string{fmt.Sprintf("The ledger lists no node %q: check its spelling.", name)}
		}
		left := slices.DeleteFunc(slices.Clone(now.ledger.Head.Nodes), func(n round.Node) bool {
			return n.Name == name || n.Down || n.Draining
		})
		effects := []string{fmt.Sprintf("Its name can then never be used again, and %d working nodes are left.",
			len(left))}
		if len(left) < enoughNodes {
			effects = append(effects, costOfFewNodes)
		}
		return effects
	}
}

// waitAfterRevoking is for a cluster of five or more, whose signers pass over no node that they have not heard since
// a running one was revoked. A compromised node must be revoked all the same, so this is no refusal.
func waitAfterRevoking(name round.NodeName, status *api.Status, revoked []round.Revocation) []string {
	var silent []string
	var isRunning bool
	for _, n := range status.Nodes {
		isRunning = isRunning || n.Name == name && n.Health != nil
		if n.Health == nil && !slices.Contains(revoked, round.RevocationOfNode(n.Name)) {
			silent = append(silent, string(n.Name))
		}
	}
	if !isRunning || silent == nil || len(status.Nodes) < round.NodesForDepartures {
		return nil
	}
	return []string{fmt.Sprintf("THE ROUND WILL WAIT for %s to answer, or to be revoked too. Unless %s is "+
		"compromised, use 'sealedsum node drain', after which nothing waits.", strings.Join(silent, ", "), name)}
}
