package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/modelfile"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newBaseCommand() *cobra.Command {
	var flags bankFlags
	var u client.Update
	cmd := &cobra.Command{
		Use:   "base --kit KIT [--round R --after B] FILE.safetensors",
		Short: "Give the weights that training starts from",
		Long: "Give the weights that training starts from. Nothing is sent.\n\n" +
			"In a model of whole weights that pins its initial weights, a bank shows once that it has them.\n" +
			"In a model of differences, it keeps them. It takes only what the cluster cannot give it: the initial weights,\n" +
			"the tensors that a new shape has added, or a result from before its first key.\n\n" +
			"In a trial cluster the banks' key is at hand, so 'dev up' and 'model add' give the nodes an encrypted copy\n" +
			"of the initial weights, and banks start by themselves. With the trial's operator's kit, this does the same.",
		Example: "  sealedsum base --kit alder initial.safetensors\n" +
			"  sealedsum base --kit alder --round 8 --after 7 wider.safetensors",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := flags.cluster(cmd.Context())
			if err != nil {
				return err
			}
			result := "The nodes have the initial weights, encrypted."
			if c.Credentials().Self().Role == identity.Operator {
				err = giveNodesBase(cmd.Context(), c, trialKitsBeside(flags.dir), args[0])
			} else {
				result, err = "This bank has its base.", giveBankBase(cmd.Context(), &flags, u, args[0])
			}
			if err != nil {
				return err
			}
			return printResult(cmd, map[string]any{"after": u.Base}, func(w io.Writer) { fmt.Fprintln(w, result) })
		},
	}
	flags.add(cmd)
	cmd.Flags().Uint64Var(&u.Round, "round", 0,
		"the round that the bank will submit to (default: the next after --after that was not abandoned or discarded)")
	cmd.Flags().Uint64Var(&u.Base, "after", 0, "the `round` whose result the file has, or 0 for the initial weights")
	cmd.Flags().BoolVar(&u.KeepsGiven, "keep-given", false, "refuse to replace values that were given without this flag")
	return cmd
}

func giveBankBase(ctx context.Context, flags *bankFlags, u client.Update, path string) error {
	bank, err := flags.bank(ctx, "downloading")
	if err != nil {
		return err
	}
	if u.Round == 0 {
		if u.Round, err = roundAfter(ctx, bank, u.Base); err != nil {
			return err
		}
	}
	// The file must be read by the round's own shape.
	if _, err := bank.Refresh(ctx); err != nil {
		return err
	}
	file, err := openUpdate(ctx, path, bank, u.Round)
	if err != nil {
		return err
	}
	defer file.Close()
	u.Source, err = file.floats(bank, io.Discard)
	if err != nil {
		return err
	}
	u.Parameters = file.layout.Parameters()
	return bank.GiveBase(ctx, u)
}

// roundAfter passes over rounds that were abandoned, as one is for a new key, and those that a revert has discarded.
func roundAfter(ctx context.Context, bank *client.Bank, n uint64) (uint64, error) {
	status, err := bank.Status(ctx)
	if err != nil || status.LatestPublished > n && status.BaseRound != n {
		return n + 1, err
	}
	return max(n+1, status.LatestPublished+1, status.OpenRound), nil
}

// withFirstBase calls use with the weights in a model's file, or with zeros if the path is "".
func withFirstBase(path string, layout model.Layout, use func(model.Source[float32]) error) error {
	if path == "" {
		return use(model.Zeros{})
	}
	const advice = "a model of differences starts from the weights in its file. Give a file that has them, " +
		"or else --initial-digest, and have each bank run 'sealedsum base'"
	if !isStored(path) {
		return refusal.New(refusal.BadRequest, "%s is no file or folder, and %s", path, advice)
	}
	stored, err := modelfile.Open(path)
	if err != nil {
		return err
	}
	defer stored.Close()
	weights, err := stored.Values(layout)
	if err != nil {
		return refusal.New(refusal.BadRequest, "%s: %v; %s", path, err, advice)
	}
	return use(weights)
}

func digestOfFirstBase(path string, layout model.Layout) (digest round.Hash, err error) {
	err = withFirstBase(path, layout, func(weights model.Source[float32]) (err error) {
		digest, err = layout.InitialDigest(weights)
		return err
	})
	return digest, err
}

// giveNodesBase gives the nodes the weights that a model's digest pins, sealed by the first of some banks that can.
func giveNodesBase(ctx context.Context, c *remote.Cluster, bankKits []string, path string) error {
	layout, pinned := c.Federation().Model, c.Federation().InitialDigest
	const advice = "have each bank run 'sealedsum base' with its own kit"
	if len(bankKits) == 0 {
		return refusal.New(refusal.BadRequest,
			"an operator has no key, and the nodes must not see the initial weights: %s", advice)
	}
	if pinned == (round.Hash{}) {
		return refusal.New(refusal.BadRequest,
			"this model pins no initial_digest, so no bank would take its initial weights from the nodes: %s", advice)
	}
	if digest, err := digestOfFirstBase(path, layout); err != nil {
		return err
	} else if digest != pinned {
		return refusal.New(refusal.BadUpdate, "%s has the digest %s, and the model must start from %s: give that file",
			path, digest, pinned)
	}
	return withFirstBase(path, layout, func(weights model.Source[float32]) (err error) {
		for _, dir := range bankKits {
			err = sealAndGive(ctx, c, dir, client.Update{Round: 1, Source: weights, Parameters: layout.Parameters()})
			if !errors.Is(err, client.ErrForbidden) && !errors.Is(err, client.ErrWrongKey) { // The bank has not left.
				break
			}
		}
		return err
	})
}

// sealAndGive leaves the bank's own state as it was.
func sealAndGive(ctx context.Context, c *remote.Cluster, bankKit string, u client.Update) error {
	dir, err := os.MkdirTemp(bankKit, "sealing-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	bank, err := client.OpenContext(ctx, bankKit, client.Options{Model: c.Model(), StateDir: dir})
	if err != nil {
		return err
	}
	defer bank.Close()
	if err := bank.GiveBase(ctx, u); err != nil {
		return err
	}
	state := history.Dir(dir)
	if name := c.Model(); name != "" && name != policy.FirstModel {
		state = state.OfModel(name)
	}
	return operate.GiveFirstBase(ctx, c, base.StoreIn(string(state)))
}

func giveAddedBase(ctx context.Context, first *remote.Cluster, bankKits []string, name, path string) error {
	c, err := first.ForModel(ctx, name)
	if err != nil {
		return err
	}
	return giveNodesBase(ctx, c, bankKits, path)
}

func giveTrialBase(ctx context.Context, operatorKit, path string) error {
	k, err := kit.Open(operatorKit)
	if err != nil {
		return err
	}
	c := remote.New(k, nil)
	defer c.CloseIdle()
	c.Patience = client.DefaultPatience
	return giveNodesBase(ctx, c, trialKitsBeside(operatorKit), path)
}

// warnOfOtherBases names the banks of a round that did not train from the same weights as most.
func warnOfOtherBases(cmd *cobra.Command, bank *client.Bank, m *client.Manifest) {
	if len(m.Bases) < 2 {
		return
	}
	effect := "so the average is a blend of unrelated models"
	if areDifferences, _ := bank.DifferencesIn(m.Round); areDifferences {
		effect = "and each takes the common base when it fetches this round"
		if !m.HasCommonBase {
			effect = fmt.Sprintf("and too few agree. So all go on from the result of round %d, without any training that "+
				"only their own bases had, as from rounds that a restore has lost", m.Base)
		}
	}
	cmd.PrintErrf("warning: in round %d, %s signed another base than %s, %s\n",
		m.Round, model.Some(slices.Concat(m.Bases[1:]...)), model.Some(m.Bases[0]), effect)
}
