package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newKeyConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "confirm --authority DIR --first-round N --out FILE", Args: cobra.NoArgs,
		Short: "As the authority, say which key is the newest, so that a restored cluster may go on",
		Long: "As the authority, say which key is the newest. A restore or an override can lose the order that\n" +
			"replaced an expelled bank's key, so 'sealedsum round resume' needs this file.\n\n" +
			"Use the newest copy of the authority's folder, and never write such a file in advance.",
		Example: "  sealedsum key confirm --authority kits/authority --first-round 5000 --out confirmation.json",
	}
	dir := cmd.Flags().String("authority", "", "the authority `folder` that 'deal' wrote")
	first := cmd.Flags().Uint64("first-round", 0, "the number that 'sealedsumd restore' or 'override' was given")
	out := cmd.Flags().String("out", "", "`file` for the confirmation, which is not secret")
	require(cmd, "authority", "first-round", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := confirmKey(*dir, round.Number(*first))
		if err != nil {
			return err
		}
		text, _ := json.Marshal(c) // plain fields, which always encode
		if err := durable.WriteFile(*out, append(text, '\n'), 0o644); err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"file": *out, "key": c.Key}, func(w io.Writer) {
			fmt.Fprintf(w, "The rounds may go on from %d, under key %s.\nSend %s to an operator, for 'sealedsum "+
				"round resume'. It is not secret.\n", *first, c.Key, *out)
		})
	}
	return cmd
}

func confirmKey(authorityDir string, first round.Number) (*policy.Confirmation, error) {
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return nil, err
	}
	return d.Confirm(first)
}

// confirmationFor reads the authority's file. Without one, it signs with the authority's folder if the operator's
// kit still lies beside that. It does so only in a trial, since a real operator must never have that folder.
func confirmationFor(first round.Number, file, kitDir string, own *identity.Credentials) (*policy.Confirmation, error) {
	if file == "" {
		for _, up := range []string{"..", "../.."} {
			deal := filepath.Join(kitDir, up)
			_, err := os.Stat(dealer.AuthorityDir(deal))
			if err == nil && dealer.OperatorDir(deal, filepath.Base(kitDir)) == filepath.Clean(kitDir) {
				return confirmKey(dealer.AuthorityDir(deal), first)
			}
		}
		return nil, refusal.New(refusal.BadRequest, "the authority must confirm the banks' newest key: have it run "+
			"'sealedsum key confirm --first-round %d', and give its file as --confirmation", first)
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	c := new(policy.Confirmation)
	if json.Unmarshal(text, c) != nil || c.FirstRound != first {
		return nil, refusal.New(refusal.BadRequest,
			"%s is not what 'sealedsum key confirm --first-round %d' writes: ask the authority for that", file, first)
	}
	if c.IsRetired(own) {
		return nil, refusal.New(refusal.BadRequest,
			"%s was signed by an authority that has been retired: ask the present one for another", file)
	}
	return c, nil
}
