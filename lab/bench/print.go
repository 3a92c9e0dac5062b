package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Print writes the report for a person to read.
func (r *Report) Print(w io.Writer) {
	var worst float64
	for _, round := range r.Rounds {
		round.print(w)
		worst = max(worst, round.RoundTimeS.P99)
	}
	for _, f := range r.Faults {
		if f.Fired {
			fmt.Fprintf(w, "Fault in round %d: %s struck %s after %.2f s.\n",
				f.Round, f.Fault, strings.Join(f.Nodes, ", "), f.AfterS)
		}
	}
	for _, p := range r.Paths {
		p.print(w)
	}
	if len(r.Rounds) > 1 {
		fmt.Fprintf(w, "The p99 added wait was %.2f s in the median round, and %.2f s in the worst.\n",
			r.MedianAddedWaitS, r.WorstAddedWaitS)
	}
	fmt.Fprintf(w, "Nodes: %.1f s of CPU in all, and at most %.0f MB resident in any one.\n", r.NodeCPUS, r.PeakNodeRSSMB)
	fmt.Fprintf(w, "One bank: %.3f core-seconds to encrypt, %.3f to decrypt.\n", r.EncryptCoreS, r.DecryptCoreS)
	fmt.Fprintf(w, "Times that each check applied: %v.\n", r.Applied)
	for _, note := range r.Notes {
		fmt.Fprintf(w, "Note: %s.\n", note)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(w, "VIOLATION: %s\n", violation)
	}
	if r.OK {
		fmt.Fprintf(w, "\n%s passed every check.\n", cmp.Or(r.Name, "The run"))
	}
	if r.OK && worst > 0 {
		fmt.Fprintf(w, "The p99 round time was %.2f s in the worst round.\n", worst)
	}
}

func (r RoundReport) print(w io.Writer) {
	defer fmt.Fprintln(w)
	delayed := ""
	if r.Delayed {
		delayed = ", delayed for want of a quorum"
	}
	if r.Published {
		fmt.Fprintf(w, "Round %d: %d banks of total weight %d%s; worst error %.2g\n",
			r.Round, r.BanksIn, r.TotalWeight, delayed, r.MaxError)
		fmt.Fprintf(w, "  close         %.2f s (ideal %.2f s), published %.3f s later\n",
			r.CloseS, r.IdealCloseS, r.CloseToPublishS)
		fmt.Fprintf(w, "  round time    %v\n  added wait    %v\n", r.RoundTimeS, r.AddedWaitS)
	} else {
		fmt.Fprintf(w, "Round %d: not published%s\n", r.Round, delayed)
	}
	fmt.Fprintf(w, "  receipt wait  %v\n", r.ReceiptWaitS)
	if s := r.SubmitStepsS; s != (Steps{}) {
		fmt.Fprintf(w, "  its steps     key %.3f s, upload %.3f s, confirmation %.3f s, tidying %.3f s, each at the median\n",
			s.Key, s.Upload, s.Confirm, s.Tidy)
	}
	r.printDistance(w)
	for _, b := range r.RealBanks {
		fmt.Fprintf(w, "  real bank     %s: added wait %.3f s, receipt wait %.3f s; "+
			"submit %.0f MB and %.2f s of CPU, fetch %.0f MB and %.2f s\n",
			b.Bank, b.AddedWaitS, b.ReceiptWaitS, b.Submit.PeakRSSMB, b.Submit.CPUS, b.Fetch.PeakRSSMB, b.Fetch.CPUS)
	}
	fmt.Fprintf(w, "  ingest        %.1f MB/s; in steps of %d s: %.0f\n", r.IngestMBS, rateWindowS, r.ReceiptedMBS)
	fmt.Fprintf(w, "  per bank      %.2f MB up and %.2f MB down, for an update of %.2f MB and an aggregate of %.2f MB\n",
		float64(r.BytesUpPerBank)/workload.MB, float64(r.BytesDownPerBank)/workload.MB,
		float64(r.UpdateBytes)/workload.MB, float64(r.AggregateBytes)/workload.MB)
	fmt.Fprintf(w,
		"  nodes         %.1f s of CPU and %d fsyncs; afterwards at most %.0f MB resident, at least %.0f MB of disk free\n",
		r.CPUS, r.Fsyncs, r.RSSMB, r.FreeMB)
	if len(r.WireRefusals) > 0 {
		fmt.Fprintf(w, "  refusals      %s; counting every call, %s\n", counts(r.Refusals), counts(r.WireRefusals))
	}
	if r.Unfinished > 0 {
		fmt.Fprintf(w, "  unfinished    %d uploads, with %.1f MB acked\n",
			r.Unfinished, float64(r.UnfinishedBytes)/workload.MB)
	}
	if len(r.LeftOut) > 0 {
		fmt.Fprintf(w, "  left out      %d banks: %s\n", len(r.LeftOut), strings.Join(r.LeftOut, " "))
	}
	if r.Elections > 0 {
		fmt.Fprintf(w, "  elections     %d in the ledger\n", r.Elections)
	}
	if r.StalledConnCount > 0 {
		fmt.Fprintf(w, "  stalled       %.0f added connections on average\n", r.StalledConnCount)
	}
	r.printSlowest(w)
}

func (p PathReport) print(w io.Writer) {
	fmt.Fprintf(w, "Path between %s and %s: %g ms", p.Between[0], p.Between[1], p.RoundTripMS)
	if p.MeasuredMS > 0 {
		fmt.Fprintf(w, ", measured as %.1f", p.MeasuredMS)
	}
	if p.Packets > 0 {
		fmt.Fprintf(w, "; %.1f MB in %d packets, of which it lost %d", float64(p.Bytes)/workload.MB, p.Packets, p.Lost)
	}
	fmt.Fprintln(w, ".")
}

func (r RoundReport) printDistance(w io.Writer) {
	if t := r.SiteRoundTrips; t != nil {
		fmt.Fprintf(w, "  site trips    %.1f round trips between sites fit in the median submit, and %.1f in the close\n",
			t.Submit, t.Close)
	}
	if c := r.Carried; c != nil {
		fmt.Fprintf(w, "  network       %.2f bytes between sites for each uploaded; "+
			"%.1f MB in all, carried %.2f ms late with %.1f s of CPU\n",
			r.SiteBytesPerByte, float64(c.Bytes)/workload.MB, c.LateMS, c.CPUS)
	}
}

func (r RoundReport) printSlowest(w io.Writer) {
	const shown = 3
	if len(r.SlowestReceipts)+len(r.SlowestReaders) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "  slowest\tbank\t\tstart\tfirst byte\tlast byte\treceipt\tmanifest\tdone")
	for i, lines := range [][]Timeline{r.SlowestReceipts, r.SlowestReaders} {
		for _, l := range lines[:min(shown, len(lines))] {
			fmt.Fprintf(table, "  %s\t%s\t%s\t%.2f\t%s\t%s\t%s\t%s\t%s\n",
				[]string{" to receipt", " to result"}[i], l.Bank, l.Behaviour, l.StartS,
				moment(l.FirstByteS), moment(l.LastByteS), moment(l.ReceiptS), moment(l.ManifestS), moment(l.DoneS))
		}
	}
}

func (s Spread) String() string {
	return fmt.Sprintf("p50 %.3f s, p99 %.3f s, max %.3f s", s.P50, s.P99, s.Max)
}

func moment(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", seconds)
}

func counts(byCode map[refusal.Code]int) string {
	if len(byCode) == 0 {
		return "none"
	}
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		parts = append(parts, fmt.Sprintf("%d %s", byCode[code], code))
	}
	return strings.Join(parts, ", ")
}
