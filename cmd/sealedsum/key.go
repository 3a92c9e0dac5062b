package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// publicKeyInfo is all that an operator may know of a key.
type publicKeyInfo struct {
	ID      round.KeyID    `json:"id"`
	Plan    plan.Plan      `json:"plan"`
	Holders *round.Holders `json:"holders,omitempty"`
	// Cards has the fingerprint of each holder's card, by name.
	Cards map[string]string `json:"cards,omitempty"`
}

func publicInfoOf(key *ckks.Key) publicKeyInfo {
	info := publicKeyInfo{key.ID(), key.Plan(), sharing.ForNodes(key).Holders, map[string]string{}}
	if panel := key.Holders(); panel != nil {
		for _, seat := range panel.Seats {
			info.Cards[seat.Name] = seat.Fingerprint()
		}
	}
	return info
}

func newKeyCommand() *cobra.Command {
	group := newGroup("key", "Replace the banks' secret key", newKeyNewCommand(), newKeyShowCommand(), newKeyInstallCommand(), newKeyRotateCommand())
	group.Long = "Replace the banks' secret key, in three steps:\n\n" +
		"  the ceremony   key new, or a key file made by other means; then key show --json\n" +
		"  the operator   key rotate, with what key show printed, which is not secret\n" +
		"  each bank      key install"
	return group
}

func newKeyNewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "new (--like OLD.pem | --plan PLAN.json) [--secret FILE] --out KEY.pem", Args: cobra.NoArgs,
		Short: "Write a key file, from a ceremony's secret or a random one",
		Long:  "Write a key file. Whoever runs this sees the banks' secret: never run it on a node\nor an operator's machine.",
	}
	like := cmd.Flags().String("like", "", "take the plan of this key `file`")
	planFile := cmd.Flags().String("plan", "", "take the plan in this `file`, as 'sealedsum plan --json' prints it")
	secretFile := cmd.Flags().String("secret", "", "`file` with the ceremony's secret, as 64 hexadecimal digits (default: draw one)")
	cards := cmd.Flags().StringArray("holder", nil, "a key holder's card `file`; give one for each holder (default: the holders of --like)")
	threshold := cmd.Flags().Int("threshold", 0, "how many of those holders must take part (default: 70%, rounded up)")
	out := cmd.Flags().String("out", "", "`file` for the key")
	require(cmd, "out")
	cmd.MarkFlagsOneRequired("like", "plan")
	cmd.MarkFlagsMutuallyExclusive("like", "plan")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		read, source := readPublicInfo, *planFile
		if *like != "" {
			read, source = publicInfoOfKey, *like
		}
		facts, err := read(source)
		if err != nil {
			return err
		}
		key, err := makeKey(cmd, facts.Plan, *secretFile)
		if err == nil {
			key, err = seatHolders(key, *like, *cards, *threshold)
		}
		if err != nil {
			return err
		}
		// If an existing key were overwritten, the rounds under it could never be decrypted again.
		file, err := os.OpenFile(*out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(key.Marshal())
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		return printPublicInfo(cmd, publicInfoOf(key))
	}
	return cmd
}

func makeKey(cmd *cobra.Command, p plan.Plan, secretFile string) (*ckks.Key, error) {
	if secretFile == "" {
		cmd.PrintErrln(dealer.Notice)
		return ckks.GenerateKey(p)
	}
	text, err := os.ReadFile(secretFile)
	if err != nil {
		return nil, err
	}
	secret, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil {
		return nil, fmt.Errorf("%s must hold only hexadecimal digits", secretFile) // The original error would quote the secret.
	}
	return ckks.ImportKey(p, secret)
}

func newKeyShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show KEY.pem", Short: "Check a key file, and show its id and plan, which are not secret", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			facts, err := publicInfoOfKey(args[0])
			if err != nil {
				return err
			}
			return printPublicInfo(cmd, facts)
		},
	}
}

func newKeyInstallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "install --kit KIT [--from-round R] KEY.pem", Args: cobra.ExactArgs(1),
		Short: "Make a key the one that a bank encrypts under; its older keys still open old rounds",
	}
	fromRound := cmd.Flags().Uint64("from-round", 0, "keep encrypting under the old key for rounds before this one (default: never again)")
	dir := cmd.Flags().String("kit", "", "the bank's kit")
	withoutHolders := cmd.Flags().Bool("without-holders", false, "install a key that has no key holders, although the present one has")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := readKey(args[0])
		if err != nil {
			return err
		}
		holder, err := readCert(filepath.Join(*dir, identity.CertFile))
		if err != nil {
			return err
		}
		if holder.Role != identity.Bank {
			return fmt.Errorf("%s is the kit of %s, which must never hold the secret key: use a bank's kit", *dir, holder.Identity)
		}
		if err := checkFitsModel(*dir, key.Plan()); err != nil {
			return err
		}
		if err := checkKeepsHolders(*dir, key); err != nil && !*withoutHolders {
			return err
		}
		if err := kit.InstallKey(*dir, key.ID(), key.Marshal(), round.Number(*fromRound)); err != nil {
			return err
		}
		return printPublicInfo(cmd, publicInfoOf(key))
	}
	return cmd
}

func newKeyRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rotate --kit KIT FACTS.json", Args: cobra.ExactArgs(1),
		Short: "Have the rounds from the next one on use another key",
		Long: "Have the rounds from the next one on use another key, in every model. Each bank must install it.\n" +
			"FACTS.json is what 'sealedsum key show --json' printed.",
	}
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		facts, err := readPublicInfo(args[0])
		if err != nil {
			return err
		}
		if facts.ID == (round.KeyID{}) {
			return fmt.Errorf("%s names no key: ask for the output of 'sealedsum key show --json'", args[0])
		}
		if err := checkFitsModel(cmd.Flag("kit").Value.String(), facts.Plan); err != nil {
			return err
		}
		outcome, err := rotateModels(ctx, c, round.Key{ID: facts.ID, Residue: facts.Plan.Residue, Holders: facts.Holders})
		if err != nil {
			return err
		}
		return printOutcome(cmd, outcome, fmt.Sprintf("Key %s is in use", facts.ID))
	})
}

func checkFitsModel(kitDir string, p plan.Plan) error {
	federation, err := kit.ReadFederation(kitDir)
	if err == nil && federation.Model.Parameters() != p.Parameters {
		err = fmt.Errorf("the key is for %d parameters, and the federation's model has %d: have a key made for it",
			p.Parameters, federation.Model.Parameters())
	}
	return err
}

func readKey(path string) (*ckks.Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := ckks.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func publicInfoOfKey(path string) (publicKeyInfo, error) {
	key, err := readKey(path)
	if err != nil {
		return publicKeyInfo{}, err
	}
	return publicInfoOf(key), nil
}

func readPublicInfo(path string) (facts publicKeyInfo, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return facts, err
	}
	if _, err := ckks.ParseKey(text); err == nil {
		return facts, fmt.Errorf("%s is a secret key, which only banks may hold: use the output of 'sealedsum key show --json'", path)
	}
	if err = json.Unmarshal(text, &facts); err == nil {
		err = facts.Plan.Check()
	}
	if err != nil {
		return facts, fmt.Errorf("%s holds no usable plan: %w", path, err)
	}
	return facts, nil
}

func printPublicInfo(cmd *cobra.Command, f publicKeyInfo) error {
	return printResult(cmd, f, func(w io.Writer) {
		fmt.Fprintf(w, "key %s: %s, %d parameters within ±%g, total weight up to %d\n",
			f.ID, f.Plan.Profile, f.Plan.Parameters, f.Plan.Bound, f.Plan.Residue.MaxWeight)
		if h := f.Holders; h != nil {
			fmt.Fprintf(w, "norm limit %g; %d of these holders must take part, and %d may be corrupt:\n", f.Plan.NormLimit, h.Threshold, h.Corrupt())
			for _, seat := range h.Seats {
				fmt.Fprintf(w, "  %s  %s\n", f.Cards[seat.Name], seat.Name)
			}
		}
	})
}
