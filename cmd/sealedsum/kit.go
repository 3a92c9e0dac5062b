package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

func newKitCommand() *cobra.Command {
	return newGroup("kit", "Keep a kit's secrets encrypted",
		newKitEncryptCommand(), newKitUnlockCommand(), alone(newKitDecryptCommand(), "kit"))
}

// newKitEncryptCommand turns on encryption at rest, so that a copy of a kit gives no secret away without the
// passphrase. No gain was measured. Kits are in the clear by default, since every process that uses an encrypted one
// needs the passphrase, and pays for a slow hash. Encrypt any real kit but a node's, which cannot be. See
// journal/letters.md.
func newKitEncryptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "encrypt --kit KIT [--command COMMAND]", Args: cobra.NoArgs,
		Short: "Encrypt a kit's secrets, and those that it gets later, under a passphrase",
		Long: "Encrypt a kit's secrets, and those that it gets later, under a passphrase. Whatever uses\n" +
			"the kit takes that from " + identity.PassphraseVariable + ", or from the command that you name\n" +
			"here, or asks on the terminal.\n\n" +
			"Run this before 'sealedsum join request', and no secret is ever on the disk in the clear. It also\n" +
			"works on the authority's folder.",
		Example: "  sealedsum kit encrypt --kit alder\n" +
			"  sealedsum kit encrypt --kit alder --command 'vault kv get -field=passphrase secret/sealedsum'",
	}
	dir := cmd.Flags().String("kit", "", "your kit, or the `folder` that will become it")
	command := cmd.Flags().String("command", "", "a shell `command` that prints the passphrase")
	stateDir := cmd.Flags().String("state-dir", "",
		"the state `folder`, if keys have arrived there while the kit was read-only (default: the kit's folder \"state\")")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := os.Stat(filepath.Join(*dir, kit.NodeFile)); err == nil {
			return errors.New("a node's kit cannot be encrypted, because its ledger reads the key file itself: " +
				"keep it on an encrypted disk")
		}
		if err := kit.CheckFormat(*dir); err != nil {
			return err
		}
		if err := durable.MkdirAll(*dir, 0o700); err != nil {
			return err
		}
		unlock, err := durable.Lock(*dir)
		if err != nil {
			return err
		}
		defer unlock()
		// The same command again finishes a run that was cut short.
		if identity.IsLocked(*dir) && *command != "" && *command != identity.LockCommand(*dir) {
			return errors.New("the kit has a passphrase already: to change that or its command, run " +
				"'sealedsum kit decrypt' first")
		}
		if !identity.IsLocked(*dir) {
			if err := newLock(*dir, *command); err != nil {
				return err
			}
		}
		if err := kit.EncryptSecrets(*dir); err != nil {
			return err
		}
		spare := filepath.Join(cmp.Or(*stateDir, filepath.Join(*dir, kit.StateDir)), kit.SpareDir)
		if err := kit.RemoveLeftovers(spare); err != nil {
			return err
		}
		if err := (&kit.Kit{Dir: *dir, Spare: spare}).EncryptSpare(); err != nil {
			return err
		}
		count := len(kit.SecretFiles(*dir))
		return printResult(cmd, map[string]any{"kit": *dir, "secrets": count}, func(w io.Writer) {
			fmt.Fprintf(w, "%s has %d secrets, all encrypted. Without the passphrase they are lost.\n", *dir, count)
		})
	}
	return cmd
}

func newLock(dir, command string) error {
	passphrase, err := newPassphrase(dir, command)
	if err != nil {
		return err
	}
	return identity.NewLock(dir, passphrase, command)
}

func newPassphrase(dir, command string) (string, error) {
	if command != "" {
		return identity.RunPassphraseCommand(command)
	}
	passphrase, err := identity.Passphrase(dir, "")
	if err != nil {
		return "", err
	}
	// A person is asked twice.
	if again, err := identity.Passphrase(dir, ""); err != nil || again != passphrase {
		return "", errors.Join(err, errors.New("the two passphrases differ: try again"))
	}
	return passphrase, nil
}

// allowPrompts has a passphrase asked for on the terminal, if a person is at one.
func allowPrompts() {
	if !hasTerminal() {
		return
	}
	identity.AskPassphrase = func(dir string) (string, error) {
		fmt.Fprintf(os.Stderr, "Passphrase of %s: ", dir)
		defer fmt.Fprintln(os.Stderr)
		passphrase, err := term.ReadPassword(int(os.Stdin.Fd()))
		return string(passphrase), err
	}
}

func newKitUnlockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "unlock --kit KIT", Args: cobra.NoArgs,
		Short:   "Print the key of an encrypted kit, so that a script asks for the passphrase only once",
		Example: "  export " + identity.KitKeyVariable + "=$(sealedsum kit unlock --kit alder)",
	}
	dir := cmd.Flags().String("kit", "", "your kit")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := identity.KitKey(*dir)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"kit_key": key}, func(w io.Writer) { fmt.Fprintln(w, key) })
	}
	return cmd
}

func newKitDecryptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "decrypt --kit KIT", Args: cobra.NoArgs,
		Short:   "Keep a kit's secrets in the clear again",
		Example: "  sealedsum kit decrypt --kit alder",
	}
	dir := cmd.Flags().String("kit", "", "your kit")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !identity.IsLocked(*dir) {
			return fmt.Errorf("%s is not an encrypted kit", *dir)
		}
		if err := kit.DecryptSecrets(*dir); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"kit": *dir}, func(w io.Writer) {
			fmt.Fprintf(w, "The secrets of %s are in the clear.\n", *dir)
		})
	}
	return cmd
}
