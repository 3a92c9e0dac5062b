package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Restored returns the first model's ledger, if two nodes say that it was last restored or overridden with round first.
func Restored(ctx context.Context, c *remote.Cluster, first round.Number) (ledger *policy.Snapshot, err error) {
	err = c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		answer, err := conn.Snapshot(ctx)
		switch {
		case err != nil:
			return err
		case first == 0 || answer.Head.RestoredAt != first:
			return notRestoredWith(first)
		case ledger != nil && ledger.Head.Restore != answer.Head.Restore:
			return refusal.New(refusal.BadRequest, "two clusters were restored with round %d, and your kit reaches both; "+
				"switch one off", first)
		}
		ledger = answer
		return nil
	})
	return ledger, err
}

func notRestoredWith(first round.Number) error {
	return refusal.New(refusal.BadRequest, "the cluster was not restored with round %d as its first; "+
		"give the number that 'sealedsum status' names", first)
}

// RevokeAgain gives the revocations that a restore has lost, and returns those that it has given. It leaves it to
// the operator to revoke one of the cluster's own nodes, which costs the cluster that node.
func RevokeAgain(
	ctx context.Context, first *remote.Cluster, ledger *policy.Snapshot, known []round.Revocation,
) (given []round.Revocation, proposed error) {
	for _, r := range ledger.Admitted(known) {
		_, isListed := ledger.Head.Node(round.NodeName(r.Name))
		switch {
		case slices.Contains(given, r):
		case r.Role == string(identity.Node) && isListed:
		default:
			if _, err := Revoke(ctx, first, r); OnlyProposed(err) != nil {
				proposed = errors.Join(proposed, err)
				continue
			} else if err != nil {
				return given, fmt.Errorf("%s was revoked or struck off, and must be revoked again: %w", r, err)
			}
			given = append(given, r)
		}
	}
	return given, proposed
}

// probesAtOnce bounds the connections of CheckAlone.
const probesAtOnce = 64

// CheckAlone refuses a restored cluster while a node of any other answers at one of some addresses. Banks that
// had been to both would show each the other's rounds, and so stop it. A revoked node counts for nothing.
func CheckAlone(ctx context.Context, first *remote.Cluster, head round.Head, addresses []round.Address) error {
	own := round.AddressesOf(head.Nodes)
	for _, a := range AddressesIn(first.Federation().Nodes) { // The kit may reach the nodes through a proxy.
		if _, isListed := head.Node(a.Name); isListed {
			own = append(own, a)
		}
	}
	addresses = round.JoinAddresses(addresses, head.FormerNodes, own, AddressesIn(first.Federation().Nodes))
	others := make([]string, len(addresses))
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i, a := range addresses {
		probes.Go(func() error {
			if isOfAnother(ctx, first, a, head, slices.Contains(own, a)) {
				others[i] = fmt.Sprintf("%s at %s", a.Name, a.URL)
			}
			return ctx.Err()
		})
	}
	err := probes.Wait()
	if others = slices.DeleteFunc(others, func(s string) bool { return s == "" }); err != nil || len(others) == 0 {
		return err
	}
	return refusal.New(refusal.BadRequest, "the old cluster still answers (%s), and two clusters would stop each other; "+
		"switch those nodes off, or revoke one that you cannot. If this is a rehearsal, it ends here",
		strings.Join(others, ", "))
}

// joinsWithin is how long a node gets to show a ledger. A new node of this cluster has none until it has joined.
const joinsWithin = 20 * time.Second

// isOfAnother takes a node that shows no ledger for another cluster's, unless it is at one of this cluster's addresses.
func isOfAnother(ctx context.Context, c *remote.Cluster, a round.Address, head round.Head, isOwnAddress bool) bool {
	ctx, cancel := context.WithTimeout(ctx, joinsWithin)
	defer cancel()
	node := At(c, a)
	defer node.CloseIdle()
	conn := node.Conn(a.Name)
	if conn == nil {
		return false // The address is not one that anybody could call.
	}
	// A refusal is an answer too, such as that of a node which runs another version.
	pinging, stop := context.WithTimeout(ctx, timing.Handshake)
	defer stop()
	err := conn.Call(pinging, http.MethodGet, api.PingPath, nil, nil)
	if _, isRefusal := errors.AsType[*refusal.Error](err); err != nil && !isRefusal {
		return false
	}
	its, err := conn.Snapshot(pinging)
	for err != nil && !isOwnAddress && clock.Sleep(ctx, timing.Retry) {
		if s, silence := conn.Standing(ctx); silence == nil && s.Vacancy != "" {
			return false // It has never been part of any cluster, however long it may take to join this one.
		}
		its, err = conn.Snapshot(ctx)
	}
	if err != nil {
		return !isOwnAddress
	}
	return its.Head.RestoredAt != head.RestoredAt || its.Head.Restore != head.Restore
}

// At returns the first model's cluster as it would be with other addresses in its kit.
func At(first *remote.Cluster, addresses ...round.Address) *remote.Cluster {
	k := first.Kit()
	k.Federation.Nodes = nil
	for _, a := range addresses {
		k.Federation.Nodes = append(k.Federation.Nodes, kit.Address{Name: string(a.Name), URL: a.URL})
	}
	other := remote.New(k, nil)
	other.Remember(first.Notices().All...)
	return other
}

// AddressesIn converts a kit's addresses.
func AddressesIn(nodes []kit.Address) (addresses []round.Address) {
	for _, n := range nodes {
		addresses = append(addresses, round.Address{Name: round.NodeName(n.Name), URL: n.URL})
	}
	return addresses
}
