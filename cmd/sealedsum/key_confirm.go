package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

func newKeyConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "confirm --authority DIR --first-round N --restore ID --out FILE", Args: cobra.NoArgs,
		Short: "As the authority, say which key is the newest, so that a restored cluster may go on",
		Long: "As the authority, say which key is the newest. A restore or an override can lose the order that\n" +
			"replaced an expelled bank's key, so 'sealedsum round resume' needs this file.\n\n" +
			"The file is for one restore, whose id an operator reads in 'sealedsum status'. It also lists\n" +
			"whom the authority has struck off, so use the newest copy of the authority's folder.",
		Example: "  sealedsum key confirm --authority authority --first-round 5000 --restore 421950097 --out ok.json",
	}
	dir := cmd.Flags().String("authority", "", "the authority `folder` that 'deal' wrote")
	first := cmd.Flags().Uint64("first-round", 0, "the number that 'sealedsumd restore' or 'override' was given")
	id := cmd.Flags().Uint32("restore", 0, "the `id` of that restore or override, from 'sealedsum status'")
	out := cmd.Flags().String("out", "", "`file` for the confirmation, which is not secret")
	require(cmd, "authority", "first-round", "restore", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := confirmKey(*dir, round.Number(*first), round.RestoreID(*id))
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
	return alone(cmd, "authority")
}

// confirmationFile is what the authority sends to an operator.
type confirmationFile struct {
	*policy.Confirmation
	// Nodes are all that the authority has dealt kits for. They need no signature, since they only say where to look.
	Nodes []round.Address `json:"nodes,omitempty"`
}

func confirmKey(authorityDir string, first round.Number, id round.RestoreID) (*confirmationFile, error) {
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return nil, err
	}
	nodes, err := d.EveryNode()
	if err != nil {
		return nil, err
	}
	c, err := d.Confirm(first, id)
	return &confirmationFile{c, operate.AddressesIn(nodes)}, err
}

// confirmationFor reads the authority's file. Without one, it signs with the authority's folder if the operator's
// kit still lies beside that. It does so only in a trial, since a real operator must never have that folder.
func confirmationFor(
	first round.Number, id round.RestoreID, file, kitDir string, own *identity.Credentials,
) (*confirmationFile, error) {
	command := policy.CommandToConfirm(first, id)
	if file == "" {
		for _, up := range []string{"..", "../.."} {
			deal := filepath.Join(kitDir, up)
			_, err := os.Stat(dealer.AuthorityDir(deal))
			if err == nil && dealer.OperatorDir(deal, filepath.Base(kitDir)) == filepath.Clean(kitDir) {
				return confirmKey(dealer.AuthorityDir(deal), first, id)
			}
		}
		return nil, refusal.New(refusal.BadRequest, "the authority must confirm the banks' newest key: have it run "+
			"%s, and give its file as --confirmation", command)
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	c := &confirmationFile{Confirmation: new(policy.Confirmation)}
	if textfile.UnmarshalMailed(text, c) != nil || c.FirstRound != first {
		return nil, refusal.New(refusal.BadRequest, "%s is not what %s writes: ask the authority for that", file, command)
	}
	if err := c.CheckRestore(id); err != nil {
		return nil, err
	}
	if c.IsRetired(own) {
		return nil, refusal.New(refusal.BadRequest,
			"%s was signed by an authority that has been retired: ask the present one for another", file)
	}
	return c, nil
}
