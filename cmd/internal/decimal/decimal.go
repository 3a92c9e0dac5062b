// Package decimal makes commands read 010 as ten. Package pflag would take it for octal.
package decimal

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	wholeType    = regexp.MustCompile(`^u?int[0-9]*$`)
	leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)
)

// Flags changes every flag for a whole number, in a command and in all those below it. It returns the command.
func Flags(cmd *cobra.Command) *cobra.Command {
	wrap := func(flag *pflag.Flag) {
		if wholeType.MatchString(flag.Value.Type()) {
			flag.Value = value{flag.Value}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, below := range cmd.Commands() {
		Flags(below)
	}
	return cmd
}

type value struct{ pflag.Value }

func (v value) Set(text string) error {
	return v.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}
