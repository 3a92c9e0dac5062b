package main

// The lab and the migration are programs of their own, so that a bank which audits this one need not read them.

import (
	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/cmd/internal/handover"
)

func handOver(program, name, short string) *cobra.Command {
	return handover.To(program, name, &cobra.Command{Use: name, Short: short})
}

func newLabCommands() []*cobra.Command {
	return []*cobra.Command{
		handOver("sealedsum-lab", "bench", "Run a workload of synthetic banks, measure it and check it"),
		handOver("sealedsum-lab", "campaign", "Play rounds while nodes fail, and check every answer against the guarantees"),
	}
}

func newMigrateCommand() *cobra.Command {
	return newGroup("migrate", "Convert what commit 3bbdef7 stored",
		handOver("sealedsum-migrate", "backup", "Check a backup of format 1, and sign it again in today's format"),
		handOver("sealedsum-migrate", "kit", "Convert a kit of format 2, with a bank's state, or the authority's folder"))
}
