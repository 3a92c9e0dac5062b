package main

// A recovery gives rounds up only if the authority permits that. The operator signs a plan, the authority answers it
// with a warrant, and each node demands that.

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (o *outage) plan(cmd *cobra.Command, c *remote.Cluster, first round.Number) (policy.RestorePlan, error) {
	plan := policy.RestorePlan{
		RecoverWith: first, Latest: map[string]round.Number{}, DespiteLostRounds: isDespiteLostRounds(cmd),
		Newest: o.newest, Time: time.Now().UTC(),
	}
	for _, row := range o.Nodes.Heard() {
		for model, n := range row.Standing.LatestOf {
			plan.Latest[model] = max(plan.Latest[model], n)
		}
	}
	for model, latest := range plan.Latest {
		if err := readLostRounds(cmd, model).checkLatest(cmd, latest); err != nil {
			return plan, err
		}
	}
	return plan, plan.Sign(c.Credentials())
}

// writeRecoveryPlan also serves 'sealedsumd override', which is for nodes that this command cannot reach or help.
func writeRecoveryPlan(cmd *cobra.Command, flags *kitFlags, c *remote.Cluster, word api.Recovery, out string) error {
	o, err := readOutage(cmd.Context(), flags.stateFolder(), c)
	if err != nil {
		return err
	}
	printSurvey(cmd.ErrOrStderr(), o.Nodes)
	err = o.checkFirstRound(word.FirstRound)
	if len(o.ToTell) > 0 || o.LedgerWorks {
		err = o.check(word)
	}
	if err != nil {
		return err
	}
	effects := o.effects(word)
	plan, err := o.plan(cmd, c, word.FirstRound)
	if err == nil && isDryRun(cmd) {
		return goAhead(cmd, effects...)
	}
	if err == nil {
		err = writeJSON(out, &plan)
	}
	if err != nil {
		return err
	}
	return printResult(cmd, map[string]any{"file": out, "effects": effects}, func(w io.Writer) {
		for _, effect := range effects {
			fmt.Fprintln(w, effect)
		}
		fmt.Fprintf(w, "\nNothing has changed yet. Send %s to the authority, for\n  sealedsum key confirm --authority "+
			"DIR --plan %[1]s --out permit.json\nThen run this again, with --permit in place of --out.\n", out)
	})
}

// checkPermit comes before the question. In a trial the authority is at hand, so that no file is needed.
func checkPermit(c *remote.Cluster, word api.Recovery, kitDir string) error {
	if word.Permit == nil && trialAuthority(kitDir) != "" {
		return nil
	}
	return word.Permit.CheckRecovery(c.Credentials(), word.FirstRound, time.Now())
}

func (o *outage) permitInTrial(
	cmd *cobra.Command, c *remote.Cluster, first round.Number, kitDir string,
) (*policy.Warrant, error) {
	plan, unsigned := o.plan(cmd, c, first)
	d, err := dealer.Open(trialAuthority(kitDir))
	if err = cmp.Or(unsigned, err); err != nil {
		return nil, err
	}
	return d.PermitRecovery(plan)
}

func permitRecovery(cmd *cobra.Command, authorityDir string, plan policy.RestorePlan, out string) error {
	d, err := dealer.Open(authorityDir)
	if err != nil {
		return err
	}
	permit, err := d.PermitRecovery(plan)
	if err == nil {
		err = writeJSON(out, permit)
	}
	if err != nil {
		return err
	}
	return printResult(cmd, map[string]any{"file": out, "first_round": permit.FirstRound}, func(w io.Writer) {
		fmt.Fprintf(w, "The nodes may give up every unpublished round before %d.\nSend %s to the operator, who gives it as "+
			"--permit. It is not secret.\n", permit.FirstRound, out)
	})
}
