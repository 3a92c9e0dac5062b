package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Bug 194.
func TestNoFlagReadsALeadingZeroAsOctal(t *testing.T) {
	checked := 0
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; {
		cmd := commands[0]
		commands = append(commands[1:], cmd.Commands()...)
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			checked++
			for given, want := range map[string]string{"010": "10", "009": "9", "0": "0", "000": "0", "100": "100"} {
				if err := flag.Value.Set(given); err != nil || flag.Value.String() != want {
					t.Errorf("%s --%s %s is read as %s (%v)", cmd.CommandPath(), flag.Name, given, flag.Value, err)
				}
			}
		})
	}
	if checked == 0 {
		t.Error("no flag was checked")
	}
}
