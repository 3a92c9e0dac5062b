package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// errDryRun ends a command that has shown what it would do. It is no failure.
var errDryRun = errors.New("this is a dry run")

// withDryRun gives cmd the flag that goAhead heeds.
func withDryRun(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool("dry-run", false, "show what this would do, and change nothing")
	return cmd
}

// forGood is withDryRun for a command whose effect cannot be undone, and which therefore asks.
func forGood(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolP("yes", "y", false, "do not ask; the command asks only on a terminal")
	return withDryRun(cmd)
}

func isDryRun(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("dry-run")
	return on
}

func wouldAsk(cmd *cobra.Command) bool {
	yes, err := cmd.Flags().GetBool("yes")
	return err == nil && !yes && hasTerminal()
}

func hasTerminal() bool {
	return term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd()))
}

// goAhead comes before a command's first change, with a sentence for each of its effects.
func goAhead(cmd *cobra.Command, effects ...string) error {
	text := strings.Join(effects, "\n")
	if isDryRun(cmd) {
		return cmp.Or(printResult(cmd, map[string]any{"dry_run": true, "effects": effects}, func(w io.Writer) {
			fmt.Fprintf(w, "%s\nNothing was changed, since this is a dry run.\n", text)
		}), errDryRun)
	}
	if !wouldAsk(cmd) {
		return nil
	}
	cmd.PrintErrf("%s\nThis cannot be undone. Go on? [y/N] ", text)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // The end of the input is a no.
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case said := <-answer:
		if said == "y" || said == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was changed")
}
