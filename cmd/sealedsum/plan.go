package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/sizing"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

const toleranceUsage = "largest error allowed in any averaged value (default 1e-5, or the bound over 800,000 if that is more)"

func newPlanCommand() *cobra.Command {
	var req plan.Request
	var load sizing.Load
	cmd := &cobra.Command{
		Use:   "plan --parameters N --total-weight W",
		Short: "Show the sizes, headroom and error bound that a federation would get",
		Long: "Show the sizes, headroom and error bound that a federation would get, or why its\n" +
			"needs cannot be met. The dealer makes the same plan. This needs no kit and no cluster.\n" +
			"With --banks, also show how many nodes they need, and the disk and bandwidth of each.",
		Example: "  sealedsum plan --profile compact --parameters 5000000 --bound 8 --total-weight 50000000 --banks 300",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return showPlan(cmd, req, load) },
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&req.Profile), "profile", string(plan.Compact), "compact or standard")
	flags.IntVar(&req.Parameters, "parameters", 0, "number of values in an update")
	flags.Float64Var(&req.Bound, "bound", 8, "largest magnitude of any value")
	flags.Float64Var(&req.Tolerance, "tolerance", 0, toleranceUsage)
	flags.Uint64Var(&req.TotalWeight, "total-weight", 0, "sum of all the banks' weight caps")
	flags.IntVar(&load.Banks, "banks", 0, "number of banks to size a cluster for")
	flags.DurationVar(&load.UploadWindow, "upload-window", sizing.DefaultUploadWindow, "time in which all banks upload")
	flags.DurationVar(&load.DownloadWindow, "download-window", sizing.DefaultDownloadWindow, "time in which all banks download")
	require(cmd, "parameters", "total-weight")
	return cmd
}

type planReport struct {
	Plan           plan.Plan `json:"plan"`
	UpdateBytes    int64     `json:"update_bytes"`
	AggregateBytes int64     `json:"aggregate_bytes"`
	MaxWeight      uint64    `json:"max_total_weight"`
	Headroom       float64   `json:"headroom"`
	ErrorBound     float64   `json:"error_bound"`
	ModulusBits    int       `json:"modulus_bits"`
	SecureBits     int       `json:"secure_modulus_bits"`

	Cluster *sizing.Cluster `json:"cluster,omitempty"`
}

func showPlan(cmd *cobra.Command, req plan.Request, load sizing.Load) error {
	p, err := plan.New(req)
	if err != nil {
		return err
	}
	params, err := residue.New(p.Residue)
	if err != nil {
		return err
	}
	report := planReport{
		Plan:           p,
		UpdateBytes:    params.WholeUpdateBytes(),
		AggregateBytes: params.WholeAggregateBytes(),
		MaxWeight:      params.MaxWeight(),
		Headroom:       float64(params.MaxWeight()) / float64(p.TotalWeight),
		ErrorBound:     p.ErrorBound,
	}
	report.ModulusBits, report.SecureBits = p.ModulusBits()
	if cmd.Flags().Changed("banks") {
		load.Params = params
		cluster, err := sizing.For(load)
		if err != nil {
			return err
		}
		report.Cluster = &cluster
	}
	return printResult(cmd, report, report.write)
}

func (r planReport) write(w io.Writer) {
	p := r.Plan
	size := func(bytes int64) string {
		return fmt.Sprintf("%.2f MB, %.1f bytes a parameter", float64(bytes)/1e6, float64(bytes)/float64(p.Parameters))
	}
	fmt.Fprintf(w, "profile       %s, for %d parameters within ±%g\n", p.Profile, p.Parameters, p.Bound)
	fmt.Fprintf(w, "ciphertexts   %d of up to %d values\n", p.Residue.Ciphertexts, p.ValuesPerCiphertext)
	fmt.Fprintf(w, "upload        %s\n", size(r.UpdateBytes))
	fmt.Fprintf(w, "download      %s\n", size(r.AggregateBytes))
	fmt.Fprintf(w, "total weight  up to %d, %.2f times the %d asked for\n", r.MaxWeight, r.Headroom, p.TotalWeight)
	fmt.Fprintf(w, "error         at most %.2e, against a tolerance of %.2e\n", p.ErrorBound, p.Tolerance)
	fmt.Fprintf(w, "security      a %d-bit modulus at degree %d, where 128-bit security allows %d\n", r.ModulusBits, p.Residue.Degree, r.SecureBits)
	c := r.Cluster
	if c == nil {
		return
	}
	fmt.Fprintf(w, "nodes         %d, of 2 cores and 4 GB, for %d shards\n", c.Nodes, c.Shards)
	fmt.Fprintf(w, "node's disk   %.0f GB, and %.2f GB a year for manifests\n", c.DiskBytes/1e9, c.ArchiveBytes/1e9)
	fmt.Fprintf(w, "node's link   %.2f Gbit/s in, %.2f Gbit/s out\n", c.InRate*8/1e9, c.OutRate*8/1e9)
	if !c.Enough {
		fmt.Fprintln(w, "warning       these are too few, and more would hold no shard; use larger machines or longer windows")
	}
}
