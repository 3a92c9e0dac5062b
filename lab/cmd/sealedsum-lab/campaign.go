package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/lab/campaign"
	"github.com/sealedsum/sealedsum/lab/history"
)

type campaignFlags struct {
	options      campaign.Options
	cluster      campaign.Cluster
	kits, record string
}

func newCampaignCommand() *cobra.Command {
	var f campaignFlags
	cmd := &cobra.Command{
		Use:   "campaign",
		Short: "Play rounds while nodes fail, and check every answer against the guarantees",
		Long: "Play banks, readers and an auditor while nodes fail, record every call, and check the\n" +
			"record against each promise of docs/guarantees.md.\n\n" +
			"By default it starts a local cluster and injects random faults, which needs Linux. With\n" +
			"--kits it uses a running test cluster, as all of its banks, and the faults are yours to\n" +
			"inject. Heal them within --duration: after it, rounds must publish and every node answer.",
		Example: "  sealedsum campaign",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.DurationVar(&f.options.Duration, "duration", time.Minute, "how long faults go on")
	flags.DurationVar(&f.options.Patience, "patience", 2*time.Minute,
		"how long the cluster may take to recover once all faults are healed")
	flags.Int64Var(&f.options.Seed, "seed", 1, "fixes values, weights and the draws of faults")
	flags.IntVar(&f.options.AbandonOneIn, "abandon-one-in", 12,
		"have an operator try to abandon one round in so many; 0 for none")
	flags.StringVar(&f.record, "record", "", "write the record to this `file`, as JSON lines")
	flags.StringVar(&f.kits, "kits", "", "the `folder` that 'sealedsum deal' wrote for a running cluster")
	flags.StringVar(&f.cluster.Dir, "dir", "",
		"`folder` for the local cluster (default: a temporary one, kept only after a failure)")
	flags.IntVar(&f.cluster.Nodes, "nodes", 3, "nodes of the local cluster")
	flags.IntVar(&f.cluster.Banks, "banks", 12, "its banks")
	flags.IntVar(&f.cluster.GroupBanks, "group-banks", 0,
		"the least number of its banks in a group; a small one gives every three nodes a group")
	flags.IntVar(&f.cluster.Parameters, "parameters", 40_000, "the size of its model")
	flags.StringVar((*string)(&f.cluster.Profile), "profile", string(plan.Compact), "its profile: compact or standard")
	flags.IntVar(&f.cluster.Holders, "holders", 0, "its key holders, which are killed and paused too")
	flags.BoolVar(&f.options.Administer, "administer", false,
		"have an operator revoke one of its banks, rotate its key and drain its nodes meanwhile")
	flags.BoolVar(&f.options.SecondModel, "second-model", false,
		"have the banks also train an added model, which keeps changing its shape")
	flags.BoolVar(&f.options.Harsh, "harsh", false,
		"add slow links, the loss of two disks at once, and banks that cheat the key holders")
	flags.BoolVar(&f.options.Training, "training", false,
		"have the values move in small steps and jumps, and readers fetch their low bits")
	flags.BoolVar(&f.cluster.Summed, "summed", false, "make its model one of whole numbers, whose sums must be exact")
	flags.BoolVar(&f.options.Mail, "mail", false,
		"keep renewing certificates and rotating the key, with letters that the nodes carry")
	flags.DurationVar(&f.options.CertificateLifetime, "certificate-lifetime", 0,
		"with --mail, have certificates expire so soon unless renewed")
	flags.BoolVar(&f.options.Disasters, "disasters", false,
		"add orderly stops, outages after which a voter stays away, revoked nodes and overrides")
	flags.BoolVar(&f.options.Restores, "restores", false,
		"keep a backup, and now and then destroy the cluster and restore it")
	flags.BoolVar(&f.options.Calamities, "calamities", false,
		"add several old or empty disks at once, links that fail one by one, and needless and lossy overrides")
	flags.StringSliceVar(&f.options.OnlyCalamities, "only", nil,
		"with --calamities, the `names` of the only ones to strike, in turn and in quick succession")
	flags.BoolVar(&f.options.Liar, "liar", false, "have one node lie to banks and to its peers, and forge the ledger")
	flags.StringVar(&f.cluster.OtherBinary, "other-build", "",
		"another sealedsumd `program`, to and from which a node changes at every start")
	flags.StringSliceVar(&f.cluster.Etcd.Endpoints, "etcd", nil,
		"the `endpoints` of an empty etcd cluster to use as its ledger")
	flags.StringVar(&f.cluster.Etcd.CAFile, "etcd-ca", "",
		"the absolute path of the `file` with that cluster's certificate authority")
	for _, local := range []string{"administer", "harsh", "second-model",
		"dir", "nodes", "banks", "group-banks", "parameters", "profile",
		"holders", "summed", "mail", "certificate-lifetime", "disasters", "restores", "other-build", "etcd", "liar",
		"calamities", "only"} {
		cmd.MarkFlagsMutuallyExclusive("kits", local)
	}
	for _, other := range []string{"restores", "calamities"} {
		cmd.MarkFlagsMutuallyExclusive("etcd", other)
	}
	for _, other := range []string{"administer", "mail", "disasters", "restores", "calamities"} {
		cmd.MarkFlagsMutuallyExclusive("liar", other)
	}
	cmd.MarkFlagsMutuallyExclusive("summed", "training")
	cmd.AddCommand(&cobra.Command{
		Use: "check RECORD", Short: "Check the record of an earlier campaign", Args: cobra.ExactArgs(1), RunE: checkRecord,
		Example: "  sealedsum campaign check record.json",
	})
	return cmd
}

func (f campaignFlags) run(cmd *cobra.Command) (err error) {
	f.options.Record, f.options.Log = io.Discard, cmd.ErrOrStderr()
	if f.record != "" {
		file, err := os.Create(f.record)
		if err != nil {
			return err
		}
		defer file.Close()
		f.options.Record = file
	}
	var report *history.Report
	if f.kits != "" {
		report, err = campaign.Against(cmd.Context(), f.kits, f.options)
	} else {
		report, err = f.runLocal(cmd)
	}
	if err != nil {
		return err
	}
	return printVerdict(report)
}

func (f campaignFlags) runLocal(cmd *cobra.Command) (report *history.Report, err error) {
	if f.cluster.Dir != "" {
		return campaign.Local(cmd.Context(), f.cluster, f.options)
	}
	f.cluster.Dir, err = os.MkdirTemp("", "sealedsum-cluster-")
	if err != nil {
		return nil, err
	}
	report, err = campaign.Local(cmd.Context(), f.cluster, f.options)
	if err == nil && !report.OK {
		cmd.PrintErrln("The nodes' logs and data are in", f.cluster.Dir)
		return report, nil
	}
	return report, errors.Join(err, os.RemoveAll(f.cluster.Dir))
}

func checkRecord(_ *cobra.Command, args []string) error {
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	events, err := history.Read(file)
	if err != nil {
		return err
	}
	report, err := history.Check(events)
	if err != nil {
		return err
	}
	return printVerdict(report)
}

func printVerdict(report *history.Report) error {
	text := func(w io.Writer) {
		fmt.Fprintf(w, "%d rounds, %d more abandoned, %d receipts, largest error %.1e\n",
			report.Rounds, report.Abandoned, report.Receipts, report.MaxError)
		fmt.Fprintf(w, "calls:  %v\nfaults: %v\nchecks: %v\n", report.Calls, report.Faults, report.Applied)
		for _, v := range report.Violations {
			fmt.Fprintf(w, "%s: %s\n", v.Check, v.Detail)
		}
		fmt.Fprintf(w, "%d violations\n", len(report.Violations))
	}
	var violation string
	if !report.OK {
		violation = "the record breaks a guarantee; keep it and the nodes' logs, and report it"
	}
	return printFindings(report, text, violation)
}
