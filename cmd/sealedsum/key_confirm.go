package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
	cmd := forGood(&cobra.Command{
		Use: "confirm --authority DIR (--plan FILE | --first-round N --restore ID) --out FILE", Args: cobra.NoArgs,
		Short: "As the authority, let a restore or a recovery go on, under the newest key",
		Long: "As the authority, let a restore or a recovery go on. Either can lose the orders that expelled a\n" +
			"member and replaced its key, so this file says who is struck off, and which key is the newest.\n" +
			"Use the newest copy of the authority's folder, and first ask the operator whether the request is theirs.\n\n" +
			"For a restore, give the operator's plan. A recovery that gives up rounds comes twice: first with\n" +
			"its plan, for a permit, and then with the numbers in 'sealedsum status'.",
		Example: "  sealedsum key confirm --authority authority --plan plan.json --out confirmation.json\n" +
			"  sealedsum key confirm --authority authority --first-round 5000 --restore 421950097 --out ok.json",
	})
	dir := cmd.Flags().String("authority", "", "the authority `folder` that 'deal' wrote")
	plan := cmd.Flags().String("plan", "", "the `file` that 'sealedsum restore --out' or 'sealedsum recover --out' wrote")
	first := cmd.Flags().Uint64("first-round", 0, "the first round, from 'sealedsum status'")
	id := cmd.Flags().Uint32("restore", 0, "the `id` of the recovery, from 'sealedsum status'")
	out := cmd.Flags().String("out", "", "`file` for the confirmation, which is not secret")
	require(cmd, "authority", "out")
	cmd.MarkFlagsRequiredTogether("first-round", "restore")
	cmd.MarkFlagsOneRequired("plan", "first-round")
	cmd.MarkFlagsMutuallyExclusive("plan", "first-round")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var c *confirmationFile
		var effects []string
		if cmd.Flags().Changed("plan") {
			var asked policy.RestorePlan
			asked, effects, err = showPlan(cmd, *dir, *plan)
			if err != nil {
				return err
			}
			if asked.RecoverWith != 0 {
				return permitRecovery(cmd, *dir, asked, *out)
			}
			c, err = confirmPlan(*dir, asked)
		} else {
			effects = []string{fmt.Sprintf("Every unpublished round before %d is given up.", *first)}
			if err := goAhead(cmd, effects...); err != nil {
				return err
			}
			c, err = confirmKey(*dir, round.Number(*first), round.RestoreID(*id))
		}
		if err == nil {
			err = writeJSON(*out, c)
		}
		if err != nil {
			return err
		}
		result := map[string]any{"file": *out, "key": c.Key, "first_round": c.FirstRound, "effects": effects}
		return printResult(cmd, result, func(w io.Writer) {
			for _, note := range append(effects, c.ofUnpublishedKey()...) {
				fmt.Fprintln(w, note)
			}
			fmt.Fprintf(w, "The rounds may go on from %d, under key %s.\nSend %s to the operator, who gives it as "+
				"--confirmation. It is not secret.\n", c.FirstRound, c.Key, *out)
		})
	}
	return alone(cmd, "authority")
}

// showPlan asks whether the authority approves all that a plan would do, since it stands in for a second operator.
func showPlan(cmd *cobra.Command, authorityDir, file string) (plan policy.RestorePlan, effects []string, err error) {
	plan, err = readPlan(file)
	if err != nil {
		return plan, nil, err
	}
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return plan, nil, err
	}
	operator, out, err := d.OnOperatorsWord(plan)
	if err != nil {
		return plan, nil, err
	}
	say := func(format string, args ...any) {
		effects = append(effects, policy.OneLine(fmt.Sprintf(format, args...)))
	}
	if plan.RecoverWith != 0 {
		say("%s asks to give up every unpublished round before %d.", operator, plan.RecoverWith)
	} else {
		var names []string
		for _, f := range plan.Founders {
			names = append(names, string(f.Name))
		}
		say("%s asks to restore a backup onto %s.", operator, strings.Join(names, ", "))
	}
	for _, model := range slices.Sorted(maps.Keys(plan.Latest)) {
		say("LOST: any round of model %s after round %d.", cmp.Or(model, policy.FirstModel), plan.Latest[model])
	}
	for _, model := range plan.LostModels {
		say("LOST: model %s.", model)
	}
	if plan.DespiteLostRounds {
		say("It goes on even from a round that an earlier restore gave up.")
	}
	for _, r := range out {
		say("REVOKED for good, on that operator's word and yours, since you have not struck it off: %s.", r)
	}
	for _, r := range plan.Shunned {
		say("Revoked for good, once a second operator agrees: %s.", r)
	}
	return plan, effects, goAhead(cmd, effects...)
}

// confirmationFile is what the authority sends to an operator.
type confirmationFile struct {
	*policy.Confirmation
	// Nodes are all that the authority has dealt kits for. They need no signature, since they only say where to look.
	Nodes []round.Address `json:"nodes,omitempty"`
	// MayHoldKey are those who were struck off only after the newest key was made.
	MayHoldKey []string `json:"may_hold_key,omitempty"`
	dealer.Permit
	// UnderOlderKeys are for a recovered ledger that lacks the newest key only since that awaits the banks' consent.
	UnderOlderKeys []*policy.Confirmation `json:"under_older_keys,omitempty"`
}

// under returns the confirmation for a ledger that has some key.
func (c *confirmationFile) under(key round.KeyID) *policy.Confirmation {
	i := slices.IndexFunc(c.UnderOlderKeys, func(older *policy.Confirmation) bool { return older != nil && older.Key == key })
	if i < 0 {
		return c.Confirmation
	}
	return c.UnderOlderKeys[i]
}

func (c *confirmationFile) ofUnpublishedKey() []string {
	if c.UnderOlderKeys != nil {
		return []string{fmt.Sprintf("Key %s needs the banks' consent. If it has not been published, it stays unused.", c.Key)}
	}
	if c.Unpublished == (round.KeyID{}) {
		return nil
	}
	return []string{fmt.Sprintf("The newer key %s needs the banks' consent, and the operator's kit has not seen it "+
		"published, so it stays unused. If another operator has published it, plan again with that kit. "+
		"After the restore, publish any renewal that was made after that key.", c.Unpublished)}
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

func readPlan(file string) (plan policy.RestorePlan, err error) {
	text, err := textfile.Read(file)
	if err != nil {
		return plan, err
	}
	if textfile.UnmarshalMailed(text, &plan) != nil || plan.Founders == nil && plan.RecoverWith == 0 {
		return plan, fmt.Errorf("%s is not what 'sealedsum restore --out' writes, or 'sealedsum recover --out': "+
			"ask the operator for that", file)
	}
	return plan, nil
}

func confirmPlan(authorityDir string, plan policy.RestorePlan) (*confirmationFile, error) {
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return nil, err
	}
	permit, err := d.Permit(plan)
	if err != nil {
		return nil, err
	}
	return confirmWith(d, permit.Warrant.FirstRound, permit.Warrant.Restore, permit)
}

func confirmKey(authorityDir string, first round.Number, id round.RestoreID) (*confirmationFile, error) {
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return nil, err
	}
	c, err := confirmWith(d, first, id, dealer.Permit{})
	if err == nil {
		c.UnderOlderKeys, err = d.ConfirmOlderKeys(first, id)
	}
	return c, err
}

func confirmWith(d *dealer.Dealer, first round.Number, id round.RestoreID, p dealer.Permit) (*confirmationFile, error) {
	nodes, err := d.EveryNode()
	if err != nil {
		return nil, err
	}
	c, err := d.ConfirmWith(first, id, p)
	return &confirmationFile{c, operate.AddressesIn(nodes), d.MayHoldKey(), p, nil}, err
}

// trialAuthority returns the authority's folder if an operator's kit still lies beside that, and otherwise "".
// That is so only in a trial, since a real operator must never have that folder.
func trialAuthority(kitDir string) string {
	for _, up := range []string{"..", "../.."} {
		deal := filepath.Join(kitDir, up)
		_, err := os.Stat(dealer.AuthorityDir(deal))
		isOfDevUp := up == ".." && strings.HasPrefix(filepath.Base(kitDir), dealer.DefaultOperator+"-")
		if err == nil && (isOfDevUp || dealer.OperatorDir(deal, filepath.Base(kitDir)) == filepath.Clean(kitDir)) {
			return dealer.AuthorityDir(deal)
		}
	}
	return ""
}

// confirmationFor checks the authority's file. In a trial it needs none.
func confirmationFor(
	first round.Number, id round.RestoreID, c *confirmationFile, kitDir string,
) (*confirmationFile, error) {
	command := policy.CommandToConfirm(first, id)
	if c == nil {
		if dir := trialAuthority(kitDir); dir != "" {
			return confirmKey(dir, first, id)
		}
		return nil, refusal.New(refusal.BadRequest, "the authority must confirm the banks' newest key: have it run "+
			"%s, and give its file as --confirmation", command)
	}
	if c.FirstRound != first {
		return nil, refusal.New(refusal.BadRequest, "that file is not what %s writes: ask the authority for that", command)
	}
	return c, c.CheckRestore(id)
}

func readConfirmation(file string, own *identity.Credentials) (*confirmationFile, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	c := &confirmationFile{Confirmation: new(policy.Confirmation)}
	if textfile.UnmarshalMailed(text, c) != nil || c.FirstRound == 0 {
		return nil, refusal.New(refusal.BadRequest,
			"%s is not what 'sealedsum key confirm' writes: ask the authority for that", file)
	}
	if c.IsRetired(own) {
		return nil, refusal.New(refusal.BadRequest,
			"%s was signed by an authority that has been retired: ask the present one for another", file)
	}
	if c.Warrant != nil && c.Shunned != nil {
		return c, c.Warrant.TakeShunned(own, c.Shunned)
	}
	return c, nil
}
