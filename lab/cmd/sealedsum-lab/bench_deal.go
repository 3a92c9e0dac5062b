package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/lab/bench"
	"github.com/sealedsum/sealedsum/lab/workload"
)

type benchDealFlags struct {
	out, dataDir string
	hosts, zones []string
	port         int
}

func newBenchDealCommand() *cobra.Command {
	var f benchDealFlags
	cmd := &cobra.Command{
		Use:   "deal WORKLOAD.toml --hosts A,B,C --out DIR",
		Short: "Deal the kits of a cluster on other machines that can run a workload",
		Long: "Deal the kits of a cluster on other machines that can run a workload.\n\n" +
			"The first host runs node-1, the second node-2, and so on. A host that is named again\n" +
			"runs another node, on the next ports. The banks' caps are the workload's weights, and\n" +
			"rounds open only when the load generator says so.",
		Example: "  sealedsum bench deal workloads/harrowgate.toml --hosts agg1,agg2,agg3 --out kits",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return dealWorkload(cmd, args[0], f) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.out, "out", "", "folder for the kits")
	flags.StringSliceVar(&f.hosts, "hosts", nil, "the nodes' host names or addresses")
	flags.StringSliceVar(&f.zones, "zones", nil, "zones, given to the nodes in turn (default: the workload's sites)")
	flags.StringVar(&f.dataDir, "data-dir", "",
		"absolute folder on each host, in which each node gets its own (default: in its kit)")
	flags.IntVar(&f.port, "port", dealer.DefaultPort,
		fmt.Sprintf("the first of the %d ports that a node takes", dealer.PortsPerNode))
	require(cmd, "out", "hosts")
	return cmd
}

func dealWorkload(cmd *cobra.Command, path string, f benchDealFlags) error {
	w, err := workload.Load(path)
	if err != nil {
		return err
	}
	if len(w.Sites) > 0 && len(f.hosts) != w.Cluster.Nodes {
		return fmt.Errorf("the workload's sites have %d nodes, and --hosts names %d: name a host for each, in the order %v",
			w.Cluster.Nodes, len(f.hosts), w.NodeSites())
	}
	if f.zones == nil {
		f.zones = w.NodeSites()
	}
	spec := dealer.Spec{Federation: bench.FederationOf(w)}
	for i, weight := range w.BankWeights() {
		spec.Banks = append(spec.Banks, dealer.Bank{Name: devcluster.BankName(i), Least: w.LeastWeight(weight), Cap: weight})
	}
	for i := range w.Federation.Holders {
		spec.Holders = append(spec.Holders, dealer.Holder{Name: dealer.HolderName(i)})
	}
	var nodes []kit.Address
	placed := map[string]int{}
	for i, host := range f.hosts {
		config := dealer.NewNodeConfig(devcluster.NodeName(i), host, "0.0.0.0",
			f.port+placed[host]*dealer.PortsPerNode, kit.ExternalLedger{})
		placed[host]++
		if len(f.zones) > 0 {
			config.Zone = f.zones[i%len(f.zones)]
		}
		if f.dataDir != "" {
			config.DataDir = strings.TrimSuffix(f.dataDir, "/") + "/" + config.Name
		}
		spec.Nodes = append(spec.Nodes, dealer.Node{Config: config})
		nodes = append(nodes, config.Address())
	}
	if _, err := dealer.Deal(spec, f.out); err != nil {
		return err
	}
	cmd.PrintErrln(dealer.Notice)
	result := struct {
		Dir   string        `json:"dir"`
		Nodes []kit.Address `json:"nodes"`
	}{f.out, nodes}
	return printResult(result, func(out io.Writer) {
		fmt.Fprintf(out, "Dealt kits for %d banks and %d nodes.\n\nNext:\n", len(spec.Banks), len(nodes))
		fmt.Fprintf(out, "  on each host:      sealedsumd init --kit %s, then sealedsumd run --kit %[1]s\n",
			dealer.NodeDir(f.out, "NAME"))
		if len(spec.Holders) > 0 {
			fmt.Fprintf(out, "  for each holder:   sealedsum-holder run --kit %s\n", dealer.HolderDir(f.out, "NAME"))
		}
		fmt.Fprintf(out, "  on each generator: sealedsum bench %s --kits %s --share I/N --coordinator HOST:PORT\n",
			path, f.out)
	})
}
