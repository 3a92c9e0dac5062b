package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
)

const threeVotersNotice = `Note: with fewer than five nodes, the ledger has three voters. If a power cut leaves one of them dead, or
one restarts just after another has died, no round goes on until the dead one is back or an operator overrides.
Five nodes go on by themselves. See "What three nodes cost" in docs/operations.md.`

func newDealCommand() *cobra.Command {
	var out string
	var add []string
	var refound bool
	cmd := &cobra.Command{
		Use:   "deal CLUSTER.toml --out DIR",
		Short: "Turn a cluster file into a kit for every node, bank and operator",
		Long: "Turn a cluster file into a kit for every node, bank and operator.\n\n" +
			"Unless the file names a ceremony's key_file, this draws the banks' secret key, and\n" +
			"so stands in for the consortium's key ceremony. Either way it sees that key: never\n" +
			"run it on a node. docs/operations.md describes the file.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := dealer.ReadClusterFile(args[0])
			if err != nil {
				return err
			}
			if len(add) > 0 {
				return dealMore(cmd, spec, out, add)
			}
			if refound {
				return dealFounders(cmd, spec, out)
			}
			return deal(cmd, spec, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "folder for the kits")
	cmd.Flags().StringArrayVar(&add, "add", nil,
		"deal only this new bank, node, operator or key holder, under the authority already in --out; may be repeated")
	cmd.Flags().BoolVar(&refound, "refound", false, "deal only the nodes, under the authority already in --out, to restore a backup on")
	cmd.MarkFlagsMutuallyExclusive("add", "refound")
	require(cmd, "out")
	return cmd
}

func dealMore(cmd *cobra.Command, spec dealer.Spec, out string, names []string) error {
	var dirs []string
	for i, name := range names {
		dir, err := dealer.Add(spec, out, name)
		if err != nil && i > 0 {
			return fmt.Errorf("dealt %s, and then stopped: %w", strings.Join(names[:i], ", "), err)
		}
		if err != nil {
			return err
		}
		dirs = append(dirs, dir)
	}
	return printResult(cmd, map[string]any{"dir": dirs[0], "dirs": dirs}, func(w io.Writer) {
		fmt.Fprintf(w, "Dealt %s. A new node joins when it is run; do not init it.\n", strings.Join(dirs, ", "))
		fmt.Fprintln(w, "A new bank has yet to get the secret key ('sealedsum key install') and be enrolled ('sealedsum bank enrol').")
	})
}

func dealFounders(cmd *cobra.Command, spec dealer.Spec, out string) error {
	if err := dealer.Refound(spec, out); err != nil {
		return err
	}
	return printResult(cmd, map[string]any{"dir": dealer.NodeDir(out, ""), "nodes": len(spec.Nodes)}, func(w io.Writer) {
		fmt.Fprintf(w, "Dealt %d kits in %s. On each node, run 'sealedsumd restore' once, then 'sealedsumd run'.\n",
			len(spec.Nodes), dealer.NodeDir(out, ""))
		fmt.Fprintf(w, "If the addresses have changed, copy federation.json from %s into every other kit.\n", dealer.AuthorityDir(out))
	})
}

func deal(cmd *cobra.Command, spec dealer.Spec, out string) error {
	key, err := dealer.Deal(spec, out)
	if err != nil {
		return err
	}
	if spec.Federation.Key == nil {
		cmd.PrintErrln(dealer.Notice)
	}
	if advice := spec.ShareAdvice(); advice != "" {
		cmd.PrintErrln(advice)
	}
	if len(spec.Nodes) < 5 && len(spec.Nodes[0].Config.Ledger.External.Endpoints) == 0 {
		cmd.PrintErrln(threeVotersNotice)
	}
	result := struct {
		Dir       string `json:"dir"`
		KeyID     string `json:"key_id"`
		Banks     int    `json:"banks"`
		Nodes     int    `json:"nodes"`
		Caps      uint64 `json:"sum_of_caps"`
		MaxWeight uint64 `json:"max_total_weight"`
	}{out, fmt.Sprintf("%x", key.ID()), len(spec.Banks), len(spec.Nodes), 0, key.Params().MaxWeight()}
	for _, bank := range spec.Banks {
		result.Caps += bank.Cap
	}
	return printResult(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Dealt kits for %d banks and %d nodes under key %s.\n", result.Banks, result.Nodes, result.KeyID)
		fmt.Fprintf(w, "The weight caps add up to %d of the %d that this key takes.\n\nNext:\n", result.Caps, result.MaxWeight)
		fmt.Fprintf(w, "  copy %s to each node; there, run 'sealedsumd init' once, then 'sealedsumd run'\n", dealer.NodeDir(out, "NAME"))
		fmt.Fprintf(w, "  hand %s to each bank, and to nobody else: it holds the secret key\n", dealer.BankDir(out, "NAME"))
		fmt.Fprintf(w, "  keep %s offline: it issues and renews certificates\n", dealer.AuthorityDir(out))
	})
}
