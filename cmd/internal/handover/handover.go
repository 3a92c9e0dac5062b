// Package handover passes a command on to another of the project's programs, which few users need.
package handover

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// To makes cmd run a subcommand of another program, with the same arguments.
func To(program, subcommand string, cmd *cobra.Command) *cobra.Command {
	cmd.DisableFlagParsing = true
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return run(program, slices.Concat([]string{subcommand}, args))
	}
	return cmd
}

// run replaces this process, so that signals and the exit code need no relaying.
func run(program string, args []string) error {
	self, _ := os.Executable() // without it, the PATH is still searched
	for _, name := range []string{filepath.Join(filepath.Dir(self), program), program} {
		if path, err := exec.LookPath(name); err == nil {
			err = syscall.Exec(path, append([]string{path}, args...), os.Environ())
			return fmt.Errorf("run '%s %s' yourself: %w", path, args[0], err)
		}
	}
	return fmt.Errorf("%s is neither beside this program nor on the PATH: run 'make build' in a checkout, "+
		"and use the programs in bin", program)
}
