package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	slowestListed = 5
	// rateWindowS is the step of the rate of receipted bytes over time.
	rateWindowS = 5
	// busyShare is the use of its cores above which a generator may be the bottleneck.
	busyShare = 0.7
)

// Report is the outcome of a run. docs/workloads.md defines its fields.
type Report struct {
	Name       string   `json:"name"`
	OK         bool     `json:"ok"`
	Violations []string `json:"violations"`
	Notes      []string `json:"notes"`
	// Throttled names the banks that the cluster's status ever named for asking too much.
	Throttled  []round.Bank `json:"throttled,omitempty"`
	Generators int          `json:"generators"`

	PeakNodeRSSMB float64 `json:"peak_node_rss_mb"`
	NodeCPUS      float64 `json:"node_cpu_s"`
	// EncryptCoreS and DecryptCoreS are what one bank needs in one round.
	EncryptCoreS float64 `json:"encrypt_core_s"`
	DecryptCoreS float64 `json:"decrypt_core_s"`

	Faults []fault.Strike `json:"faults,omitempty"`
	Floor  *FloorReport   `json:"floor,omitempty"`
	Rounds []RoundReport  `json:"rounds"`
}

// RoundReport is the measurements of one round.
type RoundReport struct {
	Round       round.Number `json:"round"`
	Published   bool         `json:"published"`
	Delayed     bool         `json:"delayed"`
	BanksIn     int          `json:"banks_in"`
	TotalWeight uint64       `json:"total_weight"`
	// LeftOut names the banks that could have finished in good time and are not in.
	LeftOut []string `json:"left_out"`
	// StragglersLeftOut is how many of those are slow banks.
	StragglersLeftOut int     `json:"stragglers_left_out"`
	MaxError          float64 `json:"max_error"`

	UpdateBytes      int64   `json:"update_bytes"`
	AggregateBytes   int64   `json:"aggregate_bytes"`
	BytesUpPerBank   int64   `json:"bytes_up_per_bank"`
	BytesDownPerBank int64   `json:"bytes_down_per_bank"`
	IngestMBS        float64 `json:"ingest_mb_s"`
	// ReceiptedMBS is the rate of receipted bytes in each rateWindowS since the opening.
	ReceiptedMBS []float64 `json:"receipted_mb_s"`
	// Unfinished counts the good uploads that had a piece acked and got no receipt.
	Unfinished      int   `json:"unfinished_uploads"`
	UnfinishedBytes int64 `json:"unfinished_bytes"`
	Usage

	IdealCloseS     float64 `json:"ideal_close_s"`
	CloseS          float64 `json:"close_s"`
	CloseToPublishS float64 `json:"close_to_publish_s"`
	RoundTimeS      Spread  `json:"round_time_s"`
	AddedWaitS      Spread  `json:"added_wait_s"`
	ReceiptWaitS    Spread  `json:"receipt_wait_s"`

	// Refusals counts each refused attempt once, and every request to try again.
	Refusals map[refusal.Code]int `json:"refusals"`
	// WireRefusals counts every refused call.
	WireRefusals map[refusal.Code]int `json:"wire_refusals"`

	SlowestReaders   []Timeline `json:"slowest_readers"`
	SlowestReceipts  []Timeline `json:"slowest_receipts"`
	GeneratorCPU     float64    `json:"generator_cpu_share"` // of the busiest
	StalledConnCount float64    `json:"stalled_connections,omitempty"`
}

// Spread is a time over banks. A percentile is the value at its nearest rank.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Timeline is when one bank reached each phase of a round. 0 means never.
type Timeline struct {
	Bank         string             `json:"bank"`
	Behaviour    workload.Behaviour `json:"behaviour"`
	StartS       float64            `json:"start_s"`
	FirstByteS   float64            `json:"first_byte_s"`
	LastByteS    float64            `json:"last_byte_s"`
	ReceiptS     float64            `json:"receipt_s"`
	ManifestS    float64            `json:"manifest_s"`
	DoneS        float64            `json:"done_s"`
	ReceiptWaitS float64            `json:"receipt_wait_s"`
	AddedWaitS   float64            `json:"added_wait_s"`
}

func newReport(w *workload.Workload, records []*Record) *Report {
	cluster := records[0].Cluster
	report := &Report{
		Name: w.Name, Violations: []string{}, Generators: len(records), Faults: cluster.Faults, Throttled: cluster.Throttled,
		PeakNodeRSSMB: float64(cluster.PeakRSSBytes) / workload.MB, NodeCPUS: cluster.NodeCPUS,
		Notes: append([]string{"the banks encrypted before the clock started, and each generator decrypted after it stopped"}, cluster.Notes...),
	}
	if cluster.Throttled != nil {
		report.Notes = append(report.Notes, fmt.Sprint("the cluster's status named these banks for asking too much: ", cluster.Throttled))
	}
	var encrypted, decrypted float64
	for _, record := range records {
		for _, r := range record.Rounds {
			report.EncryptCoreS, encrypted = report.EncryptCoreS+r.EncryptCoreS, encrypted+float64(r.Encrypted)
			report.DecryptCoreS += r.Accuracy.DecryptCoreS
			decrypted += float64(r.Accuracy.Parameters) / float64(w.Federation.Parameters)
		}
	}
	report.EncryptCoreS /= max(encrypted, 1)
	report.DecryptCoreS /= max(decrypted, 1)
	return report
}

func (t *trial) measure() RoundReport {
	r := RoundReport{
		Round: t.Number, Published: t.manifest != nil, LeftOut: []string{}, Usage: t.Usage,
		UpdateBytes: t.params.WholeUpdateBytes(), AggregateBytes: t.params.WholeAggregateBytes(),
		Refusals: map[refusal.Code]int{}, WireRefusals: map[refusal.Code]int{},
	}
	if !math.IsInf(t.ideal.close, 1) {
		r.IdealCloseS = t.ideal.close
	}
	if t.manifest != nil {
		r.BanksIn, r.TotalWeight = len(t.manifest.Banks), t.manifest.TotalWeight
		r.CloseS, r.CloseToPublishS = t.closedAt, max(t.publishSeenAt()-t.closedAt, 0)
	}
	for _, g := range t.generators {
		r.MaxError = max(r.MaxError, g.Accuracy.MaxError)
		r.GeneratorCPU = max(r.GeneratorCPU, g.BusyCores/float64(max(g.Cores, 1)))
		r.StalledConnCount += g.Stalled
	}
	if r.GeneratorCPU > busyShare {
		t.notes = append(t.notes, fmt.Sprintf("round %d: a generator used %.0f%% of its cores, and may have been the bottleneck", t.n, 100*r.GeneratorCPU))
	}
	if slices.ContainsFunc(t.generators, func(g RoundRecord) bool { return g.ShortOfFiles }) {
		t.notes = append(t.notes, fmt.Sprintf("round %d: banks waited for a generator's sockets: raise 'ulimit -n', or use more generators", t.n))
	}
	t.countBanks(&r)
	t.measureIngest(&r)
	t.measureWaits(&r)
	return r
}

func (t *trial) countBanks(r *RoundReport) {
	for _, b := range t.banks {
		r.BytesUpPerBank, r.BytesDownPerBank = r.BytesUpPerBank+b.UpBytes, r.BytesDownPerBank+b.DownBytes
		if t.isLeftOut(b.Bank) {
			r.LeftOut = append(r.LeftOut, devcluster.BankName(b.Bank))
			if t.ideal.parts[b.Bank].Behaviour == workload.Slow {
				r.StragglersLeftOut++
			}
		}
		if len(b.Receipts) == 0 && b.AckedBytes > 0 && !math.IsInf(t.ideal.finish[b.Bank], 1) {
			r.Unfinished, r.UnfinishedBytes = r.Unfinished+1, r.UnfinishedBytes+b.AckedBytes
		}
		for _, a := range b.Attempts {
			if a.Answer != accepted && a.Answer != unanswered {
				r.Refusals[a.Answer]++
			}
		}
		for code, count := range b.Refusals {
			r.WireRefusals[code] += count
			if code == refusal.Overloaded || code == refusal.Unavailable {
				r.Refusals[code] += count
			}
		}
	}
	r.BytesUpPerBank /= int64(t.w.Federation.Banks)
	r.BytesDownPerBank /= int64(t.w.Federation.Banks)
}

func (t *trial) measureIngest(r *RoundReport) {
	deadline, megabytes := float64(t.w.Federation.Deadline), float64(r.UpdateBytes)/workload.MB
	firstByteAt, lastReceiptAt := math.Inf(1), 0.0
	var receipts, inTime int
	for _, b := range t.banks {
		firstByteAt = min(firstByteAt, cmp.Or(b.FirstByteAt, firstByteAt))
		if len(b.Receipts) == 0 {
			continue
		}
		at := b.Receipts[0].At
		receipts, lastReceiptAt = receipts+1, max(lastReceiptAt, at)
		if at <= deadline {
			inTime++
		}
		for len(r.ReceiptedMBS) <= int(at/rateWindowS) {
			r.ReceiptedMBS = append(r.ReceiptedMBS, 0)
		}
		r.ReceiptedMBS[int(at/rateWindowS)] += megabytes / rateWindowS
	}
	if lastReceiptAt > firstByteAt {
		r.IngestMBS = float64(receipts) * megabytes / (lastReceiptAt - firstByteAt)
	}
	r.Delayed = inTime < t.w.Federation.Quorum && min(t.closedAt, t.EndedAt) > deadline
}

func (t *trial) measureWaits(r *RoundReport) {
	var readers, receipted []Timeline
	for _, b := range t.banks {
		part := t.ideal.parts[b.Bank]
		if part.Behaviour == workload.Flood {
			continue // the cluster is meant to slow it down
		}
		line := Timeline{
			Bank: devcluster.BankName(b.Bank), Behaviour: part.Behaviour, StartS: part.Start.Seconds(),
			FirstByteS: b.FirstByteAt, LastByteS: b.LastByteAt, ManifestS: b.ManifestAt, DoneS: b.DoneAt,
		}
		if b.DoneAt > 0 {
			line.AddedWaitS = b.DoneAt - r.IdealCloseS - transfer(r.AggregateBytes, part.Down)
		}
		if finish := t.ideal.finish[b.Bank]; len(b.Receipts) > 0 && !math.IsInf(finish, 1) {
			line.ReceiptS, line.ReceiptWaitS = b.Receipts[0].At, b.Receipts[0].At-finish
			receipted = append(receipted, line)
		} else if t.isLeftOut(b.Bank) {
			// Leaving the slowest banks out must not improve the figure, so each
			// counts with the time that it had waited at the close.
			line.ReceiptWaitS = t.closedAt - finish
			receipted = append(receipted, line)
		}
		if b.DoneAt > 0 {
			readers = append(readers, line)
		}
	}
	r.RoundTimeS, _ = rank(readers, func(l Timeline) float64 { return l.DoneS })
	r.AddedWaitS, r.SlowestReaders = rank(readers, func(l Timeline) float64 { return l.AddedWaitS })
	r.ReceiptWaitS, r.SlowestReceipts = rank(receipted, func(l Timeline) float64 { return l.ReceiptWaitS })
}

// rank returns the spread of one time, and the banks for which it was longest.
func rank(lines []Timeline, time func(Timeline) float64) (Spread, []Timeline) {
	if len(lines) == 0 {
		return Spread{}, nil
	}
	lines = slices.SortedFunc(slices.Values(lines), func(a, b Timeline) int { return cmp.Compare(time(b), time(a)) })
	percentile := func(p int) float64 { return time(lines[len(lines)-(p*len(lines)+99)/100]) }
	return Spread{percentile(50), percentile(99), percentile(100)}, lines[:min(slowestListed, len(lines))]
}
