package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

const labProgram = "sealedsum-lab"

// newLabCommands returns the commands that hand over to the lab. The lab is
// another program, so that a bank which audits this one need not read test tools.
func newLabCommands() (commands []*cobra.Command) {
	for _, c := range []struct{ name, short string }{
		{"bench", "Run a workload of synthetic banks, measure it and check it"},
		{"campaign", "Play rounds while nodes fail, and check every answer against the guarantees"},
	} {
		commands = append(commands, &cobra.Command{
			Use: c.name, Short: c.short, DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error { return runLab() },
		})
	}
	return commands
}

// runLab replaces this process, so that signals and the exit code need no relaying.
func runLab() error {
	self, _ := os.Executable() // without it, the PATH is still searched
	for _, name := range []string{filepath.Join(filepath.Dir(self), labProgram), labProgram} {
		if path, err := exec.LookPath(name); err == nil {
			return syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ())
		}
	}
	return errors.New(labProgram +
		" is neither beside this program nor on the PATH: run 'make build' in a checkout, and use bin/sealedsum")
}
