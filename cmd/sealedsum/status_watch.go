package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	watchEvery = 2 * time.Second
	// The limits keep a frame on one screen, whatever the federation's size.
	watchWidth  = 60
	watchNames  = 4
	watchNodes  = 8
	watchRounds = 3
	clearScreen = "\x1b[H\x1b[2J"
)

// watch prints a frame every few seconds until it is interrupted, through any
// outage. With --json each frame is one object on a line.
func watch(cmd *cobra.Command, cluster *remote.Cluster) error {
	ctx, separator := cmd.Context(), "\n"
	if term.IsTerminal(int(os.Stdout.Fd())) {
		separator = clearScreen
	}
	for {
		frame, text, err := fetchFrame(ctx, cluster)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !refusal.From(err).Retry:
			return err
		case err != nil:
			frame = map[string]any{"error": refusal.From(err)}
			text = func(w io.Writer) { fmt.Fprintln(w, "No answer:", err) }
		}
		err = printResult(cmd, frame, func(w io.Writer) {
			var screen strings.Builder // one write, so that it does not flicker
			text(&screen)
			fmt.Fprintf(w, "%s%s  %s", separator, time.Now().UTC().Format("15:04:05 UTC"), &screen)
		})
		if err != nil {
			return err
		}
		if !clock.Sleep(ctx, watchEvery) {
			return nil
		}
	}
}

// fetchFrame gets the overview if the kit is an operator's, and otherwise the status.
func fetchFrame(ctx context.Context, cluster *remote.Cluster) (frame any, text func(io.Writer), err error) {
	o, err := operate.Overview(ctx, cluster)
	if !refusal.Is(err, refusal.Forbidden) {
		return o, func(w io.Writer) { printOverview(w, o) }, err
	}
	s, err := cluster.Status(ctx)
	return s, func(w io.Writer) { printStatus(w, s); printDisks(w, s.Disks, false) }, err
}

func printOverview(w io.Writer, o *api.Overview) {
	verdict := strings.ToUpper(strings.ReplaceAll(string(o.Outlook), "_", " "))
	fmt.Fprintf(w, "Round %d: %s  (as %s sees it)\n%s\n\n",
		o.NewestRound, verdict, o.Node, strings.TrimSpace(o.Why+"\n"+o.Forecast))
	if o.NewestRound == 0 {
		printNodes(w, o.Nodes[:min(len(o.Nodes), watchNodes)], true)
		return
	}
	fmt.Fprintf(w, "receipts  %s  %d of %d, quorum %d\n",
		bar(float64(o.Receipts), float64(o.Banks)), o.Receipts, o.Banks, o.Quorum)
	if o.OpenRound != 0 {
		left, word := time.Duration(o.DeadlineInS)*time.Second, "left"
		if left < 0 {
			word = "overdue"
		}
		fmt.Fprintf(w, "deadline  %s  %s %s\n", bar(o.DeadlineS-o.DeadlineInS, o.DeadlineS), left.Abs(), word)
	}
	if len(o.Ingest) > 0 {
		fmt.Fprintf(w, "ingest    %s  %.1f MB/s\n", sparkline(o.Ingest), float64(o.Ingest[len(o.Ingest)-1])/1e6)
	}
	printWarnings(w, &o.Status)
	printRoster(w, o.Roster)
	printShards(w, o)

	nodes := o.Nodes
	if len(nodes) > watchNodes {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n api.NodeStatus) bool { return nodeState(n) == nodeOK })
	}
	if len(nodes) > 0 {
		fmt.Fprintln(w)
		printNodes(w, nodes[:min(len(nodes), watchNodes)], true)
	}
	if len(o.Nodes) > watchNodes {
		fmt.Fprintf(w, "%d of %d nodes are ok\n", len(o.Nodes)-len(nodes), len(o.Nodes))
	}
	printPastRounds(w, o.Rounds)
}

func bar(part, whole float64) string {
	full := int(watchWidth * min(max(part/max(whole, 1), 0), 1))
	return strings.Repeat("█", full) + strings.Repeat("░", watchWidth-full)
}

// sparkline draws the latest samples, right-aligned.
func sparkline(samples []int64) string {
	samples = samples[max(len(samples)-watchWidth, 0):]
	levels, most := []rune("▁▂▃▄▅▆▇█"), max(slices.Max(samples), 1)
	line := []rune(strings.Repeat(" ", watchWidth-len(samples)))
	for _, sample := range samples {
		line = append(line, levels[max(sample, 0)*int64(len(levels)-1)/most])
	}
	return string(line)
}

func printRoster(w io.Writer, roster []api.BankProgress) {
	names := map[api.BankState][]string{}
	for _, b := range roster {
		name := string(b.Bank)
		if b.State == api.Uploading || b.State == api.Straggling {
			name += fmt.Sprintf(" (%d%%)", b.Percent)
		}
		names[b.State] = append(names[b.State], name)
	}
	for _, state := range api.BankStates {
		if list := names[state]; state != api.In && len(list) > 0 {
			if len(list) > watchNames {
				list = append(list[:watchNames:watchNames], "…")
			}
			fmt.Fprintf(w, "%-10s %5d  %s\n", state, len(names[state]), strings.Join(list, ", "))
		}
	}
}

// printShards shows how many replicas of each shard are well. With many shards
// one digit stands for the worst of several.
func printShards(w io.Writer, o *api.Overview) {
	if len(o.Shards) == 0 {
		return
	}
	digits := []byte(strings.Repeat("9", min(len(o.Shards), watchWidth)))
	for shard, replicas := range o.Shards {
		well := byte('0')
		for _, r := range replicas {
			if r.State == api.Healthy || r.State == api.Reported {
				well++
			}
		}
		at := shard * len(digits) / len(o.Shards)
		digits[at] = min(digits[at], well)
	}
	fmt.Fprintf(w, "replicas  %s  well, for %d shards\n", digits, len(o.Shards))
}

func printPastRounds(w io.Writer, rounds []api.RoundSummary) {
	rounds = slices.DeleteFunc(slices.Clone(rounds), func(r api.RoundSummary) bool { return r.PublishedAt.IsZero() })
	if len(rounds) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nROUND\tBANKS IN\tOPEN FOR\tCLOSE TO PUBLISH\tMANIFEST")
	for _, r := range slices.Backward(rounds[max(len(rounds)-watchRounds, 0):]) {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%.16s\n", r.Round, r.BanksIn,
			r.ClosedAt.Sub(r.OpenedAt).Round(100*time.Millisecond),
			r.PublishedAt.Sub(r.ClosedAt).Round(time.Millisecond), r.Manifest)
	}
}
