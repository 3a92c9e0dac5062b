//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newDevCommand() *cobra.Command {
	return newGroup("dev", "Run a cluster with test keys on this machine",
		newDevUpCommand(), newDevStartCommand(), newDevStopCommand(), newDevAddCommand(), newDevRestoreCommand(),
		newDevDownCommand())
}

type devUpFlags struct {
	spec                 devcluster.Spec
	banks, parameters    int
	minWeight, maxWeight uint64
	model                string
	choice               *model.Choice
	differences          *differenceFlags
	timeout              time.Duration
	attach               bool
}

func newDevUpCommand() *cobra.Command {
	var f devUpFlags
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Deal test keys, start one process for each node, and open round 1",
		Long: "Deal test keys, start one process for each node on free loopback ports, and return\n" +
			"when round 1 is open. The nodes keep running until 'sealedsum dev down'.",
		Example: "  sealedsum dev up --dir trial --nodes 3 --banks 8 --quorum 6 --parameters 100000",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags, federation := cmd.Flags(), &f.spec.Federation
	// --holders, --norm-limit, --initial-digest, --cadence, --manual and --etcd are off by default. Their gains, costs
	// and journal entries are at the settings that they stand for, in internal/admin/dealer/clusterfile.go.
	flags.StringVar(&f.spec.Dir, "dir", "", "folder for the kits, logs and data")
	flags.IntVar(&f.spec.Nodes, "nodes", 3, "number of nodes")
	flags.StringSliceVar(&f.spec.Zones, "zones", nil, "zones, dealt to the nodes in turn")
	flags.IntVar(&f.spec.Operators, "operators", 1,
		"number of operators; with several, an order that cannot be undone takes two")
	flags.IntVar(&f.banks, "banks", 8, "number of banks")
	// --largest-portion keeps one heavy bank from reading another's update. No gain was measured. It is off here,
	// unlike in a cluster file, since the safe 33% takes four banks. Give it to try real terms. See
	// journal/default-terms.md.
	flags.IntVar(&federation.LargestPortion, "largest-portion", 0,
		"the most of a round's weight that one bank may have, in percent (default: no limit)")
	flags.IntVar(&federation.Quorum, "quorum", 0,
		"banks needed to publish a round (default: three quarters of them, or all in a summed model)")
	flags.IntVar(&f.parameters, "parameters", 100_000, "the model is one float32 tensor, 'base', of this many values")
	flags.StringVar(&f.model, "model", "",
		"take the model's layout from this safetensors `file`; "+
			"if all its tensors are int64 they are summed, with weights of 1 and the planner's bound")
	flags.StringVar((*string)(&federation.Profile), "profile", string(plan.Compact), "compact or standard")
	flags.Float64Var(&federation.Bound, "bound", plan.UsualBound,
		"largest magnitude of any value; unless it is given, it grows to leave --model room to train")
	f.choice, f.differences = addChoiceFlags(cmd), addDifferenceFlags(cmd)
	flags.Float64Var(&federation.Tolerance, "tolerance", 0, toleranceUsage)
	addInitialDigestFlag(cmd, &federation.InitialDigest)
	flags.IntVar(&f.spec.Holders, "holders", 0,
		"number of key holders, of whom 70% are needed (default: the banks share a secret)")
	flags.Float64Var(&federation.NormLimit, "norm-limit", 0, normLimitUsage)
	flags.Uint64Var(&f.minWeight, "min-weight", 1,
		"each bank's least weight; the nearer to the cap, the smaller a compact upload; "+
			"with --differences it is a quarter of the cap unless it is given")
	flags.Uint64Var(&f.maxWeight, "max-weight", 1_000_000, "each bank's weight cap")
	flags.Uint64Var(&federation.TotalWeight, "total-weight", 0,
		"plan the key for this sum of caps, to leave room for more banks")
	flags.DurationVar(&federation.Deadline, "deadline", time.Minute, "time from a round's opening to its close")
	flags.DurationVar(&federation.Cadence, "cadence", 0,
		"time from one opening to the next (default: as soon as a round publishes)")
	flags.BoolVar(&federation.Manual, "manual", false, "leave the opening of every round to the operator")
	flags.IntVar(&federation.RetainRounds, "retain-rounds", 0, "published aggregates to keep")
	flags.StringSliceVar(&f.spec.External.Endpoints, "etcd", nil,
		"https `endpoints` of an existing etcd cluster to use as the ledger")
	flags.StringVar(&f.spec.External.CAFile, "etcd-ca", "", "absolute path of that cluster's CA certificate")
	flags.StringVar(&f.spec.External.CertFile, "etcd-cert", "", "absolute path of a client certificate for it")
	flags.StringVar(&f.spec.External.KeyFile, "etcd-key", "", "absolute path of that certificate's key")
	flags.DurationVar(&f.timeout, "timeout", 5*time.Minute, "how long to wait for the nodes")
	// --attach keeps a local cluster from outliving a program that is killed. No gain was measured. It is off so that
	// the command returns and leaves the nodes running. Give it from a notebook or a test. See
	// journal/python-package.md.
	flags.BoolVar(&f.attach, "attach", false,
		"keep running, and stop the nodes on a signal or at the end of standard input")
	require(cmd, "dir")
	cmd.MarkFlagsMutuallyExclusive("model", "parameters")
	cmd.MarkFlagsMutuallyExclusive("cadence", "manual")
	return cmd
}

const mostTrialOperators = 100

func (f devUpFlags) run(cmd *cobra.Command) error {
	spec := f.spec
	if spec.Operators < 1 || spec.Operators > mostTrialOperators {
		return usageError(cmd, fmt.Errorf("--operators must be between 1 and %d", mostTrialOperators))
	}
	spec.Detach = !f.attach
	spec.Caps = slices.Repeat([]uint64{f.maxWeight}, max(0, f.banks))
	d := f.differences
	f.minWeight = d.leastWeightOr(f.minWeight, f.maxWeight)
	spec.LeastWeights = slices.Repeat([]uint64{f.minWeight}, max(0, f.banks))
	if !cmd.Flags().Changed("quorum") {
		spec.Federation.Quorum = (3*f.banks + 3) / 4
	}
	federation := &spec.Federation
	federation.Differences, federation.Bound, federation.Bits = d.isOn, d.boundOr(federation.Bound), d.bits
	federation.OuterRate, federation.OuterMomentum = d.rate, d.momentum
	if err := d.check(d.isOn); err != nil {
		return err
	}
	if err := f.takeModel(cmd, &spec); err != nil {
		return err
	}
	givesBase := federation.Differences && federation.InitialDigest == round.Hash{} && !federation.Model.Summed()
	if givesBase {
		digest, err := digestOfFirstBase(f.model, federation.Model)
		if err != nil {
			return err
		}
		federation.InitialDigest = digest
	}
	if federation.CheckTolerance() != nil {
		cmd.PrintErrln("warning:", plan.ToleranceNote(federation.Bound))
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
	defer cancel()
	cluster, err := devcluster.Up(ctx, spec)
	if err != nil {
		return err
	}
	if givesBase {
		if err := giveTrialBase(cmd.Context(), cluster.OperatorKit(), f.model); err != nil {
			return errors.Join(err, cluster.Down())
		}
	}
	cmd.PrintErrln(dealer.Notice)
	if err := printDevNodes(cmd, cluster); err != nil || !f.attach {
		return err
	}
	waitForSignalOrEndOfInput(cmd)
	return cluster.Down()
}

// takeModel gives spec its layout, and the bound and tolerance that a model's file needs.
func (f devUpFlags) takeModel(cmd *cobra.Command, spec *devcluster.Spec) error {
	federation := &spec.Federation
	if f.model == "" {
		federation.Model, federation.HasZeros = model.Flat(f.parameters), true
		if f.choice.Local != nil || f.choice.Share != nil || cmd.Flags().Changed("statement") {
			return errors.New("--statement, --local and --share name tensors of the file that --model gives")
		}
		return nil
	}
	f.choice.Pinned = federation.InitialDigest
	survey, err := surveyFile(cmd, f.model, *f.choice)
	if err != nil {
		return err
	}
	federation.Model, federation.HasZeros = survey.Layout, survey.HasZeros
	if survey.Layout.Summed() && !cmd.Flags().Changed("quorum") {
		federation.Quorum = f.banks
	}
	fitted, note, err := fitBound(cmd, spec.Request(), survey)
	if note != "" {
		cmd.PrintErrln(note)
	}
	if fitted.Bound != federation.Bound {
		federation.Bound, federation.Tolerance = fitted.Bound, fitted.Tolerance
	}
	return err
}

// waitForSignalOrEndOfInput returns on a signal, or when standard input ends. A pipe ends
// when the program at its other end does, however that program dies.
func waitForSignalOrEndOfInput(cmd *cobra.Command) {
	ctx, dismiss := context.WithCancel(cmd.Context())
	go func() {
		defer dismiss()
		io.Copy(io.Discard, cmd.InOrStdin())
	}()
	<-ctx.Done()
}

// newDevClusterCommand completes a command that acts on an existing cluster and
// then shows its nodes.
func newDevClusterCommand(
	cmd *cobra.Command, act func(context.Context, *devcluster.Cluster, []string) error,
) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the folder given to 'dev up'")
	timeout := cmd.Flags().Duration("timeout", time.Minute, "how long to wait for the nodes")
	require(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := devcluster.Open(*dir, devcluster.Options{Detach: true})
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if err := act(ctx, cluster, args); err != nil {
			return err
		}
		return printDevNodes(cmd, cluster)
	}
	return cmd
}

func newDevStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start --dir DIR [NODE...]",
		Short: "Restart nodes or key holders that were stopped or killed (default: all)",
		Long: "Restart nodes that were stopped or killed, and wait until they have caught up.\n" +
			"A node that cannot catch up until others are back is left running, and waiting.",
		Example: "  sealedsum dev start --dir trial node-2",
	}
	return newDevClusterCommand(cmd, func(ctx context.Context, cluster *devcluster.Cluster, nodes []string) error {
		if err := cluster.Launch(nodes...); err != nil {
			return err
		}
		// With another node down, this one may rightly wait for it, and whoever
		// is restarting them one by one should not be held up for long.
		othersDown := slices.ContainsFunc(cluster.Nodes(), func(n devcluster.Node) bool { return n.Pid() == 0 })
		if othersDown {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timing.MaxStaleness)
			defer cancel()
		}
		err := cluster.WaitReady(ctx, nodes...)
		if othersDown && errors.Is(err, context.DeadlineExceeded) {
			cmd.PrintErrln("Started, but still catching up. It may need the nodes that are down.")
			return nil
		}
		return err
	})
}

func newDevStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "stop --dir DIR NODE...", Args: cobra.MinimumNArgs(1),
		Short:   "Let nodes drain and stop, or stop key holders",
		Example: "  sealedsum dev stop --dir trial node-2",
	}
	return newDevClusterCommand(cmd, func(ctx context.Context, cluster *devcluster.Cluster, nodes []string) error {
		return cluster.Stop(ctx, nodes...)
	})
}

func newDevAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add --dir DIR", Args: cobra.NoArgs,
		Short:   "Add a node to the running cluster",
		Example: "  sealedsum dev add --dir trial",
	}
	zone := cmd.Flags().String("zone", "", "the new node's zone")
	return newDevClusterCommand(cmd, func(ctx context.Context, cluster *devcluster.Cluster, _ []string) error {
		node, err := cluster.AddNode(*zone)
		if err != nil {
			return err
		}
		return cluster.Start(ctx, node.Name)
	})
}

func newDevDownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "down --dir DIR", Args: cobra.NoArgs,
		Short:   "Stop every node, and keep the folder",
		Example: "  sealedsum dev down --dir trial",
	}
	return newDevClusterCommand(cmd, func(_ context.Context, cluster *devcluster.Cluster, _ []string) error {
		return cluster.Down()
	})
}

func printDevNodes(cmd *cobra.Command, cluster *devcluster.Cluster) error {
	type node struct {
		Name     string `json:"name"`
		Pid      int    `json:"pid"` // 0 if stopped
		URL      string `json:"url"`
		AdminURL string `json:"admin_url"`
	}
	type holder struct {
		Name string `json:"name"`
		Pid  int    `json:"pid"`
	}
	result := struct {
		Dir     string   `json:"dir"`
		Nodes   []node   `json:"nodes"`
		Holders []holder `json:"holders,omitempty"`
	}{Dir: cluster.Dir}
	for _, n := range cluster.Nodes() {
		result.Nodes = append(result.Nodes, node{n.Name, n.Pid(), n.URL, n.AdminURL()})
	}
	for _, h := range cluster.Holders() {
		result.Holders = append(result.Holders, holder{h.Name, h.Pid()})
	}
	return printResult(cmd, result, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tPID\tURL\tSTATUS PAGE")
		for _, n := range result.Nodes {
			if n.Pid == 0 {
				fmt.Fprintf(table, "%s\tstopped\t\t\n", n.Name)
			} else {
				fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", n.Name, n.Pid, n.URL, n.AdminURL)
			}
		}
		for _, h := range result.Holders {
			if h.Pid == 0 {
				fmt.Fprintf(table, "%s\tstopped\t\t\n", h.Name)
			} else {
				fmt.Fprintf(table, "%s\t%d\t\t\n", h.Name, h.Pid)
			}
		}
		table.Flush()
	})
}
