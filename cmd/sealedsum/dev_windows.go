package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"
)

func newDevCommand() *cobra.Command {
	return &cobra.Command{
		Use: "dev", Short: "Run a cluster on this machine (not on Windows)", DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("nodes do not run on Windows; start the cluster on Linux or macOS, or under WSL")
		},
	}
}

func (*restoration) rehearse(context.Context, string) error {
	return errors.New("nodes do not run on Windows; rehearse on Linux or macOS, or under WSL")
}
