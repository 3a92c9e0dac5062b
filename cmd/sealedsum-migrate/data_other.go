//go:build !unix

package main

import "github.com/spf13/cobra"

// No node has run on this system.
func dataCommands() []*cobra.Command { return nil }
