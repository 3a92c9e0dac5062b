// Package decimal makes commands read numbers as people write them: 010 as ten, and 2d as 48 hours.
package decimal

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

var (
	wholeType    = regexp.MustCompile(`^u?int[0-9]*$`)
	leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)
)

// Flags changes every flag for a whole number or a duration, in a command and in all those below it. It returns the command.
func Flags(cmd *cobra.Command) *cobra.Command {
	wrap := func(flag *pflag.Flag) {
		if wholeType.MatchString(flag.Value.Type()) {
			flag.Value = value{flag.Value, withoutLeadingZeros}
		} else if flag.Value.Type() == "duration" {
			flag.Value = value{flag.Value, textfile.WithoutDays}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, below := range cmd.Commands() {
		Flags(below)
	}
	return cmd
}

// Package pflag would take 010 for octal.
func withoutLeadingZeros(text string) string { return leadingZeros.ReplaceAllString(text, "$1$2") }

type value struct {
	pflag.Value
	rewrite func(string) string
}

func (v value) Set(text string) error { return v.Value.Set(v.rewrite(text)) }
