package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/remote"
	"github.com/sealedsum/sealedsum/internal/round"
)

func newNodeCommand() *cobra.Command {
	return newGroup("node", "Take a node out of the cluster; a new one joins by being run", newNodeDrainCommand(), newNodeKeepCommand())
}

func newNodeDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drain --kit KIT NAME", Args: cobra.ExactArgs(1),
		Short: "Move a node's shards, manifests and vote to others, and then remove it for good",
		Long: "Move a node's shards, manifests and vote to others, and then remove it for good.\n\n" +
			"Rounds go on meanwhile, and the node may be dead already. If this is interrupted, the\n" +
			"node stays draining: run it again, or run 'sealedsum node keep'.",
	}
	return operatorCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		outcome, err := c.Drain(ctx, round.NodeName(args[0]), func(reason string) { cmd.PrintErrln("Waiting:", reason) })
		if err != nil {
			return err
		}
		return printResult(cmd, outcome, func(w io.Writer) {
			fmt.Fprintf(w, "%s is removed, and nothing needs its disk. Stop it and delete its data.\n", args[0])
		})
	})
}

func newNodeKeepCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keep --kit KIT NAME", Short: "Call off a drain that has not finished", Args: cobra.ExactArgs(1)}
	return operatorCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		outcome, err := c.SetDraining(ctx, round.NodeName(args[0]), false)
		if err != nil {
			return err
		}
		return printOutcome(cmd, outcome, args[0]+" takes shards")
	})
}
