package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// wantsJSON reports whether the command was given --json.
func wantsJSON(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("json")
	return on
}

// hasJSONFlag looks for --json in the raw arguments, because an error must be printed
// in the right form even if the command line could not be parsed.
func hasJSONFlag(args []string) bool {
	return slices.Contains(args, "--json") || slices.Contains(args, "--json=true")
}

// printResult prints a command's outcome on standard output: result with
// --json, and otherwise whatever text writes.
func printResult(cmd *cobra.Command, result any, text func(w io.Writer)) error {
	if wantsJSON(cmd) && cmd.Annotations[approvedKey] != "" && !isDryRun(cmd) {
		object := fieldsOf(result)
		object[approvedKey] = json.RawMessage(cmd.Annotations[approvedKey])
		result = object
	}
	if wantsJSON(cmd) {
		return printJSON(cmd.OutOrStdout(), result)
	}
	text(cmd.OutOrStdout())
	return nil
}

// printOutcome reports a change that applies from the next round.
func printOutcome(cmd *cobra.Command, o *api.Outcome, what string) error {
	warn(cmd, o)
	return printResult(cmd, o, func(w io.Writer) { fmt.Fprintf(w, "%s from round %d.\n", what, o.NextRound) })
}

func warn(cmd *cobra.Command, o *api.Outcome) {
	if o.Warning != "" {
		cmd.PrintErrln("Warning:", o.Warning)
	}
}

func printJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// failedResult is the error of a command that has findings to show although it
// failed. With --json, the fields of result are printed beside "error".
type failedResult struct {
	error
	result any
}

func (f failedResult) Unwrap() error { return f.error }

// printFindings is printResult for a check, whose findings are shown whether or
// not it has a failure to return.
func printFindings(cmd *cobra.Command, result any, text func(w io.Writer), failure error) error {
	if failure == nil {
		return printResult(cmd, result, text)
	}
	if !wantsJSON(cmd) {
		text(cmd.OutOrStdout())
	}
	return failedResult{failure, result}
}

func printFailure(stdout, stderr io.Writer, asJSON bool, err error) {
	failure := asRefusal(err)
	fmt.Fprintf(stderr, "sealedsum: %v\n", failure)
	if !asJSON {
		return
	}
	object := map[string]json.RawMessage{}
	if failed, ok := errors.AsType[failedResult](err); ok {
		object = fieldsOf(failed.result)
	}
	object["error"], _ = json.Marshal(struct {
		*refusal.Error
		LacksBase  bool     `json:"lacks_base,omitempty"`
		SameValues bool     `json:"same_values,omitempty"`
		Awaited    []string `json:"awaited,omitempty"`
	}{failure, failure.LacksBase, failure.SameValues, failure.Awaited})
	printJSON(stdout, object)
}

// fieldsOf returns a result's JSON object, to which more can be added.
func fieldsOf(result any) map[string]json.RawMessage {
	object := map[string]json.RawMessage{}
	if fields, err := json.Marshal(result); err == nil && fields[0] == '{' {
		json.Unmarshal(fields, &object)
	}
	return object
}

// asRefusal gives every failure a code. An error without one came from a flag or a file
// on this machine, so it is reported as not worth retrying.
func asRefusal(err error) *refusal.Error {
	if failure, ok := errors.AsType[*refusal.Error](err); ok {
		// err may wrap the refusal or be joined to it, and none of its text may be lost.
		whole := *failure
		whole.Message = strings.Replace(err.Error(), failure.Error(), failure.Message, 1)
		return &whole
	}
	switch {
	case errors.Is(err, context.Canceled):
		return refusal.New(refusal.Unavailable, "interrupted; run the command again")
	case errors.Is(err, context.DeadlineExceeded):
		return refusal.From(err)
	}
	return refusal.New(refusal.BadRequest, "%v", err)
}

func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
}

// checkRepeatedFlags refuses two values for a flag that takes one. The parser would silently
// keep the last, so that 'revoke --serial A --serial B' would leave A in service.
func checkRepeatedFlags(cmd *cobra.Command, args []string) error {
	if cmd.DisableFlagParsing {
		return nil
	}
	flags, given := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError), map[string]string{}
	flags.AddFlagSet(cmd.Flags())
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if first, repeated := given[flag.Name]; repeated && !isList && first != value {
			return usageError(cmd, fmt.Errorf("--%s takes one value, and was given both %q and %q", flag.Name, first, value))
		}
		given[flag.Name] = value
		return nil
	})
}

// newGroup returns a command that only holds others. Left to itself, cobra would
// answer a misspelt subcommand with help and success.
func newGroup(use, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  refuseUnknownCommand,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
		// The flags are those of the command that was meant, so they are not what is wrong.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
	}
	group.AddCommand(commands...)
	return group
}

func refuseUnknownCommand(group *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	var names []string
	for _, cmd := range group.Commands() {
		names = append(names, cmd.Name())
	}
	advice := ""
	if args[0] == "list" || args[0] == "show" || args[0] == "status" {
		advice = ". 'sealedsum status' shows the rounds and the nodes"
	}
	return fmt.Errorf("'%s' has no command %q, only %s%s", group.CommandPath(), args[0], strings.Join(names, ", "),
		advice)
}

// require marks flags that a command cannot run without.
func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}
