package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// These three commands replace a federation's certificate authorities.

func newCertRotateCommand() *cobra.Command {
	return authorityCommand("rotate", "Start to replace the certificate authorities: make new ones, and trust both",
		(*identity.Authority).Rotate, "Once every kit has them and every node has restarted, run "+
			"'sealedsum cert renew' and publish its file. When everybody has renewed, run 'sealedsum cert retire'.")
}

func newCertRetireCommand() *cobra.Command {
	return authorityCommand("retire", "Finish replacing the certificate authorities: stop accepting the old ones",
		(*identity.Authority).Retire, "A node refuses the old certificates from its next restart. Once all have restarted, "+
			"revoke the old authorities as 'sealedsum status' says, so that they can sign nothing more.")
}

func authorityCommand(
	name, short string, step func(a *identity.Authority, dir string) error, next string,
) *cobra.Command {
	cmd := &cobra.Command{Use: name + " --authority DIR --out DIR", Short: short, Args: cobra.NoArgs}
	cmd.Example = "  sealedsum cert " + name + " --authority kits/authority --out trust"
	dir := cmd.Flags().String("authority", "", "the authority folder that 'deal' wrote")
	out := cmd.Flags().String("out", "", "`folder` for the authorities' certificates, which are not secret")
	require(cmd, "authority", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		authority, err := identity.LoadAuthority(*dir)
		if err != nil {
			return err
		}
		if err := step(authority, *dir); err != nil {
			return err
		}
		if err := authority.WriteTrust(*out); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"trust": *out}, func(w io.Writer) {
			fmt.Fprintf(w, "Back up %s first: no copy from before 'cert rotate' has the new keys.\n", *dir)
			fmt.Fprintf(w, "Send the certificates in %s to every owner, for 'sealedsum cert trust'. %s\n", *out, next)
		})
	}
	return cmd
}

func newCertTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust --kit KIT DIR [FILE]",
		Short: "Put the certificate authorities that 'cert rotate' or 'cert retire' wrote into a kit",
		Long: "Put the certificate authorities that 'cert rotate' or 'cert retire' wrote into a kit. Whoever holds\n" +
			"their keys can speak as anyone, so first make sure, by other means, who sent them.\n\n" +
			"A kit that has missed the whole replacement also needs FILE, the last that 'cert renew' wrote.",
		Example: "  sealedsum cert trust --kit alder trust",
		Args:    cobra.RangeArgs(1, 2),
	}
	dir := cmd.Flags().String("kit", "", "the kit")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 2 {
			if err := takeRenewal(*dir, args[0], args[1]); err != nil {
				return err
			}
		}
		if err := identity.InstallTrust(*dir, args[0]); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"kit": *dir}, func(w io.Writer) {
			fmt.Fprintln(w, "Done. A node, or any other program that has the kit open, must be restarted.")
		})
	}
	return cmd
}

// takeRenewal gives a kit its certificate from authorities that it does not know yet.
func takeRenewal(dir, trustDir, file string) error {
	bundle, err := readBundle(file)
	if err != nil {
		return err
	}
	if err := identity.WidenTrust(dir, trustDir); err != nil {
		return err
	}
	if err := inbox.Accept(dir, bundle, ""); err != nil && !errors.Is(err, kit.ErrOldLetter) {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}
