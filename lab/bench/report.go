package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	slowestListed = 5
	// rateWindowS is the step of the rate of receipted bytes over time.
	rateWindowS = 5
	// busyFraction is the use of its cores above which a generator may be the bottleneck.
	busyFraction = 0.7
)

// Report is the outcome of a run. docs/workloads.md defines its fields.
type Report struct {
	Name       string   `json:"name"`
	OK         bool     `json:"ok"`
	Violations []string `json:"violations"`
	Notes      []string `json:"notes"`
	// Applied says, for each check, how often it had something to judge.
	Applied history.Applied `json:"applied"`
	// Throttled names the banks that the cluster's status ever named for asking too much.
	Throttled  []round.Bank `json:"throttled,omitempty"`
	Generators int          `json:"generators"`

	PeakNodeRSSMB float64 `json:"peak_node_rss_mb"`
	NodeCPUS      float64 `json:"node_cpu_s"`
	// EncryptCoreS and DecryptCoreS are what one bank needs in one round.
	EncryptCoreS float64 `json:"encrypt_core_s"`
	DecryptCoreS float64 `json:"decrypt_core_s"`

	// These are of the rounds' p99 added waits.
	MedianAddedWaitS float64 `json:"median_added_wait_s"`
	WorstAddedWaitS  float64 `json:"worst_added_wait_s"`

	Paths  []PathReport   `json:"paths,omitempty"`
	Faults []fault.Strike `json:"faults,omitempty"`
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
	SubmitStepsS    Steps   `json:"submit_steps_s"`
	// RealBanks are in those waits only if there are no others.
	RealBanks []RealBank `json:"real_banks,omitempty"`

	SiteRoundTrips   *SiteTrips `json:"site_round_trips,omitempty"`
	SiteBytesPerByte float64    `json:"site_bytes_per_uploaded_byte,omitempty"`
	Carried          *Carried   `json:"network,omitempty"`

	// Refusals counts each refused attempt once, and every request to try again.
	Refusals map[refusal.Code]int `json:"refusals"`
	// WireRefusals counts every refused call.
	WireRefusals map[refusal.Code]int `json:"wire_refusals"`

	SlowestReaders       []Timeline `json:"slowest_readers"`
	SlowestReceipts      []Timeline `json:"slowest_receipts"`
	GeneratorCPU         float64    `json:"generator_cpu_share"` // of the busiest
	GeneratorDownloadCPU float64    `json:"generator_download_cpu_share"`
	StalledConnCount     float64    `json:"stalled_connections,omitempty"`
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
	KeyS         float64            `json:"key_s"`
	FirstByteS   float64            `json:"first_byte_s"`
	LastByteS    float64            `json:"last_byte_s"`
	FiledS       float64            `json:"filed_s"`     // one node had signed the receipt
	ConfirmedS   float64            `json:"confirmed_s"` // two had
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
		Applied:       history.Applied{"progress": 0, "fairness": 0, "safeguards": 0},
		PeakNodeRSSMB: float64(cluster.PeakRSSBytes) / workload.MB, NodeCPUS: cluster.NodeCPUS,
	}
	offTheClock := "the banks encrypted before the clock started, and each generator decrypted after it stopped"
	if w.Limits.RealBanks > 0 {
		offTheClock = "apart from the real ones, " + offTheClock
	}
	report.Notes = append([]string{offTheClock}, cluster.Notes...)
	if cluster.Throttled != nil {
		report.Notes = append(report.Notes,
			fmt.Sprint("the cluster's status named these banks for asking too much: ", cluster.Throttled))
	}
	var encrypted, decrypted float64
	for _, record := range records {
		for _, r := range record.Rounds {
			report.EncryptCoreS, encrypted = report.EncryptCoreS+r.EncryptCoreS, encrypted+float64(r.Encrypted)
			report.DecryptCoreS += r.DecryptCoreS
			decrypted += float64(r.Compared) / float64(w.Federation.ModelParameters())
		}
	}
	report.EncryptCoreS /= max(encrypted, 1)
	report.DecryptCoreS /= max(decrypted, 1)
	return report
}

// summarise fills in what follows from all the rounds.
func (r *Report) summarise() {
	var waits []float64
	hadLinks := true
	for _, round := range r.Rounds {
		if round.Published {
			waits = append(waits, round.AddedWaitS.P99)
		}
		hadLinks = hadLinks && !slices.ContainsFunc(round.RealBanks, func(b RealBank) bool { return !b.HadLink })
	}
	if len(waits) > 0 {
		slices.Sort(waits)
		r.MedianAddedWaitS, r.WorstAddedWaitS = waits[len(waits)/2], waits[len(waits)-1]
	}
	if !hadLinks {
		r.Notes = append(r.Notes, "the run held the real banks to no link's speed, so their waits get no allowance for one")
	}
}

func (m *mergedRound) measure() RoundReport {
	r := RoundReport{
		Round: m.Number, Published: m.manifest != nil, LeftOut: []string{}, Usage: m.Usage,
		UpdateBytes: m.params.WholeUpdateBytes(), AggregateBytes: m.params.WholeDownloadBytes(),
		Refusals: map[refusal.Code]int{}, WireRefusals: map[refusal.Code]int{},
	}
	if !math.IsInf(m.ideal.close, 1) {
		r.IdealCloseS = m.ideal.close
	}
	if m.manifest != nil {
		seen := history.First(m.events, func(e history.Event) bool {
			return e.Op == history.Manifest && e.Outcome == history.OK && e.Round == m.Number
		})
		r.BanksIn, r.TotalWeight = len(m.manifest.Banks), m.manifest.TotalWeight
		r.CloseS, r.CloseToPublishS = m.closedAt, max(m.seconds(seen.End)-m.closedAt, 0)
	}
	for _, g := range m.generators {
		r.GeneratorDownloadCPU = max(r.GeneratorDownloadCPU, g.DownloadCPUShare)
		r.GeneratorCPU, r.StalledConnCount = max(r.GeneratorCPU, g.CPUShare), r.StalledConnCount+g.Stalled
	}
	if r.GeneratorCPU > busyFraction {
		m.note("a generator's cores were %.0f%% busy, and may have been the bottleneck", 100*r.GeneratorCPU)
	}
	if r.GeneratorDownloadCPU > busyFraction && r.GeneratorCPU <= busyFraction {
		m.note("a generator's cores were %.0f%% busy during the downloads, and may have been their bottleneck",
			100*r.GeneratorDownloadCPU)
	}
	if slices.ContainsFunc(m.generators, func(g RoundRecord) bool { return g.ShortOfFiles }) {
		m.note("banks waited for a generator's sockets: raise 'ulimit -n', or use more generators")
	}
	lines := m.timelines(&r)
	m.countTraffic(&r, lines)
	m.measureIngest(&r, lines)
	m.measureWaits(&r, lines)
	m.measureSteps(&r, lines)
	m.measureDistance(&r)
	return r
}

// timelines returns each bank's. It also counts the refusals and finds the worst error.
func (m *mergedRound) timelines(r *RoundReport) []Timeline {
	lines, byName := make([]Timeline, len(m.traffic)), map[round.Bank]*Timeline{}
	for bank, t := range m.traffic {
		part := m.ideal.parts[bank]
		lines[bank] = Timeline{
			Bank:       string(t.Bank),
			Behaviour:  part.Behaviour,
			StartS:     part.Start.Seconds(),
			KeyS:       m.seconds(t.Prepared),
			ConfirmedS: m.seconds(t.Confirmed),
			ReceiptS:   m.seconds(t.Submitted),
			FirstByteS: m.seconds(t.FirstByte),
			LastByteS:  m.seconds(t.LastByte),
		}
		byName[t.Bank] = &lines[bank]
	}
	for _, e := range m.events {
		r.MaxError = max(r.MaxError, e.MaxError)
		line := byName[e.Bank]
		if line == nil {
			continue
		}
		if e.Receipt != nil {
			line.FiledS = cmp.Or(line.FiledS, m.seconds(e.End))
		}
		switch {
		case e.Outcome == history.OK && e.Op == history.Manifest:
			line.ManifestS = m.seconds(e.End)
		case e.Outcome == history.OK && e.Op == history.Download:
			line.DoneS = m.seconds(e.End)
		case e.Outcome != history.OK && e.Outcome != history.Unknown && e.Outcome != "":
			r.Refusals[e.Outcome]++
		}
	}
	return lines
}

func (m *mergedRound) countTraffic(r *RoundReport, lines []Timeline) {
	for bank, t := range m.traffic {
		r.BytesUpPerBank, r.BytesDownPerBank = r.BytesUpPerBank+t.UpBytes, r.BytesDownPerBank+t.DownBytes
		if m.isLeftOut(bank) {
			r.LeftOut = append(r.LeftOut, string(t.Bank))
			if lines[bank].Behaviour == workload.Slow {
				r.StragglersLeftOut++
			}
		}
		if lines[bank].ReceiptS == 0 && t.AckedBytes > 0 && !math.IsInf(m.ideal.finish[bank], 1) {
			r.Unfinished, r.UnfinishedBytes = r.Unfinished+1, r.UnfinishedBytes+t.AckedBytes
		}
		for code, count := range t.Refusals {
			r.WireRefusals[code] += count
			if code == refusal.Overloaded || code == refusal.Unavailable {
				r.Refusals[code] += count
			}
		}
	}
	if typical := medianAggregateBytes(m.traffic); typical > 0 {
		r.AggregateBytes = typical
	}
	r.BytesUpPerBank /= int64(m.w.Federation.Banks)
	r.BytesDownPerBank /= int64(m.w.Federation.Banks)
}

func medianAggregateBytes(traffic []actor.Traffic) int64 {
	if len(traffic) == 0 {
		return 0
	}
	byBytes := func(a, b actor.Traffic) int { return cmp.Compare(a.AggregateBytes, b.AggregateBytes) }
	return slices.SortedFunc(slices.Values(traffic), byBytes)[len(traffic)/2].AggregateBytes
}

func (m *mergedRound) measureIngest(r *RoundReport, lines []Timeline) {
	deadline, megabytes := float64(m.w.Federation.Deadline), float64(r.UpdateBytes)/workload.MB
	firstByteAt, lastReceiptAt := math.Inf(1), 0.0
	var receipts, inTime int
	for _, line := range lines {
		firstByteAt = min(firstByteAt, cmp.Or(line.FirstByteS, firstByteAt))
		if line.ReceiptS == 0 {
			continue
		}
		receipts, lastReceiptAt = receipts+1, max(lastReceiptAt, line.ReceiptS)
		if line.FiledS <= deadline {
			inTime++
		}
		window := int(line.ReceiptS / rateWindowS)
		for len(r.ReceiptedMBS) <= window {
			r.ReceiptedMBS = append(r.ReceiptedMBS, 0)
		}
		r.ReceiptedMBS[window] += megabytes / rateWindowS
	}
	if lastReceiptAt > firstByteAt {
		r.IngestMBS = float64(receipts) * megabytes / (lastReceiptAt - firstByteAt)
	}
	r.Delayed = inTime < m.w.Federation.Quorum && min(m.closedAt, m.seconds(m.Ended)) > deadline
}

func (m *mergedRound) measureWaits(r *RoundReport, lines []Timeline) {
	var readers, senders []Timeline
	for bank, line := range lines {
		if line.Behaviour == workload.Flood {
			continue // the cluster is meant to slow it down
		}
		real, down, finish := m.traffic[bank].Real, m.ideal.parts[bank].Down, m.ideal.finish[bank]
		if real != nil && !real.HadLink {
			down, finish = 0, line.StartS
		}
		if line.DoneS > 0 {
			line.AddedWaitS = line.DoneS - r.IdealCloseS -
				transfer(cmp.Or(m.traffic[bank].AggregateBytes, r.AggregateBytes), down)
		}
		// Leaving the slowest banks out must not improve the receipt wait, so each
		// of them counts with the time that it had waited at the close.
		hasWaited := (line.ReceiptS > 0 && !math.IsInf(finish, 1)) || m.isLeftOut(bank)
		if hasWaited {
			line.ReceiptWaitS = cmp.Or(line.ReceiptS, m.closedAt) - finish
		}
		if real != nil {
			r.RealBanks = append(r.RealBanks, RealBank{line.Bank, line.DoneS, line.AddedWaitS, line.ReceiptWaitS, *real})
		}
		if real != nil && m.w.Limits.RealBanks < len(lines) {
			continue
		}
		if hasWaited {
			senders = append(senders, line)
		}
		if line.DoneS > 0 {
			readers = append(readers, line)
		}
	}
	r.RoundTimeS, _ = rank(readers, func(l Timeline) float64 { return l.DoneS })
	r.AddedWaitS, r.SlowestReaders = rank(readers, func(l Timeline) float64 { return l.AddedWaitS })
	r.ReceiptWaitS, r.SlowestReceipts = rank(senders, func(l Timeline) float64 { return l.ReceiptWaitS })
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
