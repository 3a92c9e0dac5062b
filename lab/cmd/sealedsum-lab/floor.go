package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/lab/floor"
)

func newFloorCommand() *cobra.Command {
	serve := &cobra.Command{
		Use:   "serve --dir DIR [--listen HOST:PORT]",
		Short: "Take a round's bytes beside a node, for 'sealedsum bench --floor'",
		Long: "Take a round's bytes beside a node, for 'sealedsum bench --floor', until interrupted.\n" +
			"It has no TLS and trusts whoever connects: run it only on a private test network.",
		Example: "  sealedsum floor serve --dir /srv/floor",
		Args:    cobra.NoArgs,
	}
	listen := serve.Flags().String("listen", fmt.Sprintf(":%d", floor.DefaultPort), "the address to listen on")
	dir := serve.Flags().String("dir", "", "a folder on the disk that the node uses; nothing is left in it")
	require(serve, "dir")
	serve.RunE = func(cmd *cobra.Command, _ []string) error {
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Listening on %s.\n", listener.Addr())
		return floor.Serve(cmd.Context(), listener, *dir)
	}
	group := &cobra.Command{Use: "floor", Short: "Measure what the machines can do when they only move bytes"}
	group.AddCommand(serve)
	return group
}
