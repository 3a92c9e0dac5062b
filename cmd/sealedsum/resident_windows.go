package main

import "github.com/spf13/cobra"

// The Python package, which is the resident process's only user, does not run on Windows.
func newResidentCommands() []*cobra.Command { return nil }
