package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// These commands make and replace a federation's certificate authorities.

func newCertRequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "request --ca DIR node|member", Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"node", "member"},
		Short:     "Prepare a certificate authority that is under the consortium's CA, or has its key in a device",
		Long: "Prepare one of the two certificate authorities, to be under the consortium's own CA or to have its key\n" +
			"in a device. Once the folder has both, give it to 'sealedsum deal' or 'sealedsum cert rotate' as --ca.",
		Example: "  sealedsum cert request --ca ca node\n  sealedsum cert request --ca ca member",
	}
	dir := cmd.Flags().String("ca", "", "the `folder` for both authorities")
	organization := cmd.Flags().String("organization", "", "the organization to name in the certificate")
	isOwnRoot := cmd.Flags().Bool("self-signed", false, "write the certificate at once, with no other CA above it")
	readDevice := addDeviceFlags(cmd)
	require(cmd, "ca")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		device, err := readDevice()
		if err != nil {
			return err
		}
		certFile := map[string]string{"node": identity.NodeCAFile, "member": identity.MemberCAFile}[args[0]]
		path := filepath.Join(*dir, certFile)
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s is there already: for new authorities, name a new folder", path)
		}
		file, err := identity.RequestAuthority(*dir, certFile, *organization, device, *isOwnRoot)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"file": file}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s.\n", file)
			if !*isOwnRoot {
				fmt.Fprintf(w, "Have your CA certify it as a subordinate CA. Save the certificate as %s, "+
					"followed by its chain up to the root.\n", path)
			}
		})
	}
	return cmd
}

func newCertRotateCommand() *cobra.Command {
	var from string
	rotate := func(a *identity.Authority, dir string) error {
		if from != "" {
			return a.RotateTo(dir, from)
		}
		return a.Rotate(dir)
	}
	cmd := authorityCommand("rotate", "Start to replace the certificate authorities: make new ones, and trust both",
		rotate, "Once 'sealedsum bank list' shows nobody waiting, run 'sealedsum cert renew' and publish its file. "+
			"When everybody has renewed, run 'sealedsum cert retire'.")
	cmd.Flags().StringVar(&from, "ca", "", "`folder` with the new authorities from 'cert request' (default: make two)")
	return cmd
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
	var flags mailFlags
	flags.add(cmd)
	cmd.Flag("out").Usage = "`folder` for the authorities' certificates and the letters, which are not secret"
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := os.MkdirAll(flags.out, 0o700); err != nil {
			return err
		}
		d, err := flags.open()
		if err != nil {
			return err
		}
		if _, err := d.ChangeAuthorities(flags.out, step); err != nil {
			return err
		}
		file := dealer.TrustLetters(flags.out)
		result := map[string]string{"trust": flags.out, "file": file, "authority_fingerprint": d.Fingerprint()}
		return printResult(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "Back up %s first: no copy from before 'cert rotate' has the new keys.\n", flags.dir)
			fmt.Fprintf(w, "Send %s to an operator, for 'sealedsum publish'. Then restart the nodes, one at a time.\n", file)
			fmt.Fprintf(w, "%s\nThe authority's fingerprint is now %s.\n", next, d.Fingerprint())
		})
	}
	return cmd
}

func newCertTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust --kit KIT DIR [FILE]",
		Short: "Give new certificate authorities to a kit that has missed their letter",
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
	federation, err := kit.ReadFederation(dir)
	if err != nil {
		return err
	}
	err = inbox.Receive(&kit.Kit{Dir: dir, Federation: federation, HasTrustByHand: true}, bundle)
	if err != nil && !errors.Is(err, kit.ErrOldLetter) {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}
