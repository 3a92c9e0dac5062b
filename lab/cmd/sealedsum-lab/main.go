// Command sealedsum-lab is the load generator and the fault campaign. The
// commands "sealedsum bench" and "sealedsum campaign" run it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// asJSON is read from the arguments, because it also applies to those that do not parse.
var asJSON = slices.Contains(os.Args, "--json") || slices.Contains(os.Args, "--json=true")

func main() {
	endings := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		endings = append(endings, syscall.SIGHUP)
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // A terminal that closes may send two.
	}
	ctx, stop := signal.NotifyContext(context.Background(), endings...)
	// The first signal lets the command clean up. A second one ends it at once.
	context.AfterFunc(ctx, stop)

	root := &cobra.Command{
		Use:           "sealedsum-lab",
		Short:         "Test and measure SealedSum",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.AddCommand(newBenchCommand(), newCampaignCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		code := refusal.BadRequest
		if _, refused := errors.AsType[*refusal.Error](err); refused || ctx.Err() != nil {
			code = refusal.From(err).Code
		}
		fail(struct{}{}, refusal.New(code, "%v", err))
	}
}

// printResult prints a command's outcome: result with --json, and otherwise
// whatever text writes.
func printResult(result any, text func(io.Writer)) error {
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	text(os.Stdout)
	return nil
}

// printFindings is printResult for a check. If that found a violation, it exits.
func printFindings(result any, text func(io.Writer), violation string) error {
	if violation == "" {
		return printResult(result, text)
	}
	if !asJSON {
		text(os.Stdout)
	}
	fail(result, refusal.New(refusal.VerificationFailed, "%s", violation))
	return nil
}

// fail exits. With --json, it first prints the fields of result beside "error".
func fail(result any, failure *refusal.Error) {
	fmt.Fprintf(os.Stderr, "sealedsum-lab: %v\n", failure)
	if asJSON {
		var object map[string]json.RawMessage
		fields, _ := json.Marshal(result) // plain data always encodes
		json.Unmarshal(fields, &object)
		object["error"], _ = json.Marshal(failure)
		printResult(object, nil)
	}
	os.Exit(1)
}

// require marks flags that a command cannot run without.
func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}
