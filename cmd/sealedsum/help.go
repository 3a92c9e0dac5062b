package main

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// audience is one kind of user, and the commands that its help lists, in the order in which it needs them.
type audience struct {
	topic, who string
	commands   []string
}

// audiences begins with the banks, who are most of the users, and get the help that needs no topic.
var audiences = []audience{
	{"banks", "a bank", []string{
		"join request", "join accept", "check", "describe", "status", "submit", "fetch", "base", "decline", "",
		"kit encrypt", "kit unlock", "kit decrypt", "cert show", "key show", "node refresh", "",
		"terms accept", "model accept", "key accept", "model list", "log", "lineage",
	}},
	{"operators", "an operator, who runs the cluster", []string{
		"status", "settings", "round open", "round abandon", "round revert", "round pin", "recover", "round resume", "",
		"bank list", "bank enrol", "bank cap", "bank suspend", "revoke", "publish", "terms show", "terms propose", "",
		"approvals show", "approvals withdraw", "approvals require", "",
		"model list", "model add", "model reshape", "model remove", "node drain", "node keep", "node refresh", "",
		"log", "lineage", "audit", "export", "backup", "unpack", "restore", "migrate backup", "migrate kit",
	}},
	{"authority", "the authority, which founds a federation and keeps its keys", []string{
		"plan", "deal", "cert renew", "key rotate", "key confirm", "key new", "key show", "kit encrypt", "",
		"cert request", "cert rotate", "cert trust", "cert retire",
	}},
	{"testing", "whoever tries, tests or measures SealedSum", []string{
		"dev up", "dev stop", "dev start", "dev add", "dev restore", "dev down", "", "bench", "campaign",
	}},
}

// list returns the audience's commands, each with what it does.
func (a audience) list(root *cobra.Command) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Commands for %s:\n", a.who)
	for _, path := range a.commands {
		cmd, rest, err := root.Find(strings.Fields(path))
		if path == "" {
			text.WriteString("\n")
		} else if err == nil && len(rest) == 0 { // Windows has no local clusters.
			fmt.Fprintf(&text, "  %-14s %s\n", path, cmd.Short)
		}
	}
	return text.String()
}

// addHelp gives each audience a topic, and has the root's help show only the banks' commands.
func addHelp(root *cobra.Command) {
	for _, a := range audiences {
		root.AddCommand(&cobra.Command{Use: a.topic, Short: "The commands for " + a.who, Long: a.list(root)})
	}
	usual := root.HelpFunc()
	root.SetHelpFunc(func(cmd *cobra.Command, args []string) {
		if cmd != root {
			usual(cmd, args)
			return
		}
		w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 3, ' ', 0)
		defer w.Flush()
		fmt.Fprintf(w, "%s.\n\n%s\nOther commands:\n", root.Short, audiences[0].list(root))
		for _, a := range audiences[1:] {
			fmt.Fprintf(w, "  sealedsum help %s\tfor %s\n", a.topic, a.who)
		}
		fmt.Fprint(w, "\n'sealedsum COMMAND --help' has a command's flags and an example. With --json, "+
			"it prints one JSON object.\n")
		fmt.Fprint(w, "'sealedsum --version' prints the version, and 'sealedsum completion --help' sets "+
			"up your shell.\n")
	})
}
