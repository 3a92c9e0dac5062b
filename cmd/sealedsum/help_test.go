package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// leaves returns the paths of the commands that people run, such as "node drain".
func leaves(cmd *cobra.Command) (paths []string) {
	for _, sub := range cmd.Commands() {
		if sub.HasSubCommands() {
			paths = append(paths, leaves(sub)...)
		} else if sub.Runnable() && !sub.Hidden {
			paths = append(paths, strings.TrimPrefix(sub.CommandPath(), "sealedsum "))
		}
	}
	return paths
}

func TestEveryCommandIsInSomebodysHelp(t *testing.T) {
	var listed []string
	for _, a := range audiences {
		listed = append(listed, a.commands...)
	}
	listed = slices.Compact(slices.Sorted(slices.Values(listed)))[1:] // The first is the empty line.
	if all := slices.Sorted(slices.Values(leaves(newRootCommand()))); !slices.Equal(all, listed) {
		t.Errorf("the commands are\n%q, and the help lists\n%q", all, listed)
	}
}

// shellWords splits a line at the spaces outside single quotes.
func shellWords(line string) []string {
	isQuoted := false
	return strings.FieldsFunc(line, func(r rune) bool {
		isQuoted = isQuoted != (r == '\'')
		return r == ' ' && !isQuoted
	})
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	for _, path := range leaves(newRootCommand()) {
		described, _, _ := newRootCommand().Find(strings.Fields(path))
		if described.DisableFlagParsing {
			continue // The lab has its own help.
		}
		if !strings.Contains(described.Example, "sealedsum "+path) {
			t.Errorf("%s has no example", path)
		}
		for line := range strings.Lines(described.Example) {
			_, line, _ = strings.Cut(strings.TrimRight(line, ")\n"), "sealedsum ")
			cmd, args, err := newRootCommand().Find(shellWords(line))
			for _, check := range []func() error{
				func() error { return cmd.ParseFlags(args) },
				func() error { return cmd.ValidateArgs(cmd.Flags().Args()) },
				cmd.ValidateRequiredFlags, cmd.ValidateFlagGroups,
			} {
				if err == nil {
					err = check()
				}
			}
			if err != nil {
				t.Errorf("sealedsum %s: %v", line, err)
			}
		}
	}
}
