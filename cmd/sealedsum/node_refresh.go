package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// checkOneCluster keeps a bank's kit from moving between two clusters that both run, such as the true one and a
// rehearsal. The bank would show each the other's rounds, and a cluster that is shown a round that it lacks must stop.
func checkOneCluster(cmd *cobra.Command, next []kit.Address) error {
	k, err := kit.OpenWithState(cmd.Flag("kit").Value.String(), stateFolderOf(cmd))
	if err != nil || k.Credentials.Self().Role != identity.Bank {
		return nil // Addresses can be changed in a kit that is locked, too.
	}
	present := remote.New(k, nil)
	present.UseMemory(remote.StateFile(stateFolderOf(cmd)))
	own := runningNodes(cmd.Context(), present)
	if own == nil {
		return nil
	}
	others := runningNodes(cmd.Context(), operate.At(present, operate.AddressesIn(next)...))
	if others == nil || slices.ContainsFunc(others, func(a kit.Address) bool { return slices.Contains(own, a) }) {
		return nil
	}
	return refusal.New(refusal.BadRequest, "this kit's cluster still runs (%s at %s), and that file names another; "+
		"a bank that has been to both would stop one of them, so ask the operator to switch one off first",
		own[0].Name, own[0].URL)
}

// runningNodes returns the nodes of a cluster that two of them list, or nil.
func runningNodes(ctx context.Context, c *remote.Cluster) []kit.Address {
	ctx, cancel := context.WithTimeout(ctx, timing.Handshake)
	defer cancel()
	defer c.CloseIdle()
	c.Patience = timing.ProbeTimeout
	nodes, _ := c.AgreedNodes(ctx) // A cluster that is lost gives none.
	return nodes
}
