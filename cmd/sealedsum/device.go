package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

const signCommandFlag = "sign-command"

// addDeviceFlags returns the function that reads them.
func addDeviceFlags(cmd *cobra.Command) func() (identity.Device, error) {
	command := cmd.Flags().String(signCommandFlag, "",
		"keep the signing key in a device, such as an HSM: the shell `command` that signs with it")
	file := cmd.Flags().String("public-key", "", "`file` with the public half of that key")
	return func() (d identity.Device, err error) {
		if (*command == "") != (*file == "") {
			return d, usageError(cmd, errors.New("give both --sign-command and --public-key, or neither"))
		}
		d.Command = *command
		if *file != "" {
			d.PublicKey, err = os.ReadFile(*file)
		}
		return d, err
	}
}
