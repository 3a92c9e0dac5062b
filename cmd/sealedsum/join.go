package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

func newJoinCommand() *cobra.Command {
	return newGroup("join", "Get a kit, with two files that can go by ordinary mail",
		alone(newJoinRequestCommand(), "kit"), alone(newJoinAcceptCommand(), "kit"))
}

func newJoinRequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "request --kit KIT NAME", Args: cobra.MaximumNArgs(1),
		Short: "Make your private keys, and a request to the federation's authority",
		Long: "Make your private keys, which never leave the folder or their device,\n" +
			"and a request that is not secret.\n" +
			"Banks, nodes, operators and key holders all join this way. In a kit that is in use, this asks\n" +
			"for new private keys, and changes nothing until the answer comes.",
		Example: "  sealedsum join request --kit alder alder",
	}
	dir := cmd.Flags().String("kit", "", "the `folder` that will become your kit")
	out := cmd.Flags().String("out", "", "`file` for the request (default: NAME.request)")
	readDevice := addDeviceFlags(cmd)
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		current, _ := identity.ReadOwner(*dir)
		name := cmp.Or(append(args, current.Name)...)
		if name == "" || current.Name != "" && name != current.Name {
			return usageError(cmd, errors.New("give the name under which you join, and a folder that is "+
				"nobody else's kit"))
		}
		device, err := readDevice()
		if err != nil {
			return err
		}
		keyPEM, _ := identity.ReadSecret(*dir, filepath.Join(*dir, identity.KeyFile))
		if identity.NamesDevice(keyPEM) && !cmd.Flags().Changed(signCommandFlag) {
			return usageError(cmd, errors.New("this kit's key is in a device: make the new one there too, and give "+
				"--sign-command and --public-key. For a key in a file, give --sign-command="))
		}
		// A bank that has lost its key has nothing to keep, and needs the new one all the more.
		if _, lost := stateKey(*dir); lost == nil && current.Role == identity.Bank {
			if err := keepStateKey(*dir); err != nil {
				return err
			}
		}
		text, err := inbox.NewRequestWith(*dir, name, device)
		if err != nil {
			return err
		}
		request, err := mail.ParseRequest(text)
		if err != nil {
			return err
		}
		file := cmp.Or(*out, name+".request")
		if err := os.WriteFile(file, text, 0o644); err != nil {
			return err
		}
		result := map[string]string{"name": name, "request": file, "fingerprint": request.Fingerprint}
		return printResult(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "Send %s to the federation's authority. It is not secret.\n", file)
			fmt.Fprintf(w, "Telephone them, and read out its fingerprint:\n\n  %s\n\n", request.Fingerprint)
			fmt.Fprintln(w, "Give their answer, and the fingerprint that they read to you, to 'sealedsum join accept'.")
		})
	}
	return cmd
}

func newJoinAcceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "accept --kit KIT [--fingerprint F] FILE", Args: cobra.ExactArgs(1),
		Short: "Take in the authority's answer, or a renewal that the kit has missed",
		Long: "Take in the authority's answer to your request. Anybody could have sent that file, so get the\n" +
			"authority's fingerprint by telephone, and not from the same message.\n\n" +
			"A kit that was switched off until its certificate expired cannot pick up its renewal from the\n" +
			"cluster. Give this command the file that the operator published; it needs no fingerprint then.",
		Example: "  sealedsum join accept --kit alder --fingerprint 7K2M-9QXD-4TBA-H8ZE-03RW alder.answer\n" +
			"  sealedsum join accept --kit alder renewal.mail",
	}
	dir := cmd.Flags().String("kit", "", "the `folder` in which you made the request")
	fingerprint := cmd.Flags().String("fingerprint", "", "the authority's fingerprint")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		bundle, err := readBundle(args[0])
		if err != nil {
			return err
		}
		if err := inbox.Accept(*dir, bundle, *fingerprint); err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		k, err := kit.Open(*dir)
		if err != nil {
			return err
		}
		summary := summaryOf(k)
		return printResult(cmd, summary, func(w io.Writer) {
			fmt.Fprintf(w, "%s is the kit of %s in the federation %q, until %s.\n",
				*dir, summary.Identity, k.Federation.Name, summary.Expires.Format(time.RFC3339))
			if summary.Role == identity.Bank {
				fmt.Fprintf(w, "It insists on %s. Next: sealedsum check --kit %s\n", k.Federation.Terms, *dir)
			}
		})
	}
	return cmd
}

func readBundle(path string) (*mail.Bundle, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	bundle, err := mail.ParseBundle(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}
