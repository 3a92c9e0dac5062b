package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	// marginS is how long before the deadline a bank must be able to finish for
	// its place in the round to be owed to it.
	marginS = 10
	// skewS is by how much two machines' clocks may disagree.
	skewS = 0.1
	// maxNamed is how many banks one violation names.
	maxNamed = 8
)

// Judge merges the records of all a run's generators, in any order, and works
// out its measurements and checks. An error means that the records are not those
// of one whole run of w.
func Judge(w *workload.Workload, records []*Record) (*Report, error) {
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.Share.Index, b.Share.Index) })
	if err := checkHellos(w, records); err != nil {
		return nil, err
	}
	cluster := records[0].Cluster
	if cluster == nil || len(cluster.Rounds) == 0 || len(cluster.Rounds) > w.Rounds {
		return nil, errors.New("generator 0's record does not have the cluster's side of this run")
	}
	params, err := residue.New(records[0].Key.Residue)
	if err != nil {
		return nil, err
	}
	report := newReport(w, records)
	manifests := map[round.Number]round.Hash{}
	for _, r := range cluster.Rounds {
		if r.Manifest != nil {
			manifests[r.Number] = round.HashOf(r.Manifest)
		}
	}
	for i, r := range cluster.Rounds {
		t := &trial{w: w, n: i + 1, params: params, weights: w.WeightsIn(i + 1), ClusterRound: r, manifests: manifests}
		if err := t.gather(records); err != nil {
			return nil, err
		}
		t.check()
		report.Rounds = append(report.Rounds, t.measure())
		report.Violations, report.Notes = append(report.Violations, t.violations...), append(report.Notes, t.notes...)
	}
	report.Floor = compareWithFloor(w, cluster.Floor, report.Rounds)
	report.Violations = append(report.Violations, cluster.Violations...)
	if last := cluster.Rounds[len(cluster.Rounds)-1]; len(cluster.Rounds) < w.Rounds && last.Manifest != nil && last.Doomed == "" {
		report.Violations = append(report.Violations, fmt.Sprintf("check 8: the run ended after %d of its %d rounds", len(cluster.Rounds), w.Rounds))
	}
	report.OK = len(report.Violations) == 0
	return report, nil
}

func checkHellos(w *workload.Workload, records []*Record) error {
	if len(records) == 0 {
		return errors.New("there are no records")
	}
	for i, r := range records {
		switch {
		case r.Share != Share{i, len(records)}:
			return fmt.Errorf("share %v is not one of %d different shares: give one record from each generator", r.Share, len(records))
		case r.Workload != digestOf(w):
			return fmt.Errorf("generator %d has another workload: give them all the same file", i)
		case r.Key.ID != records[0].Key.ID:
			return fmt.Errorf("generator %d has other kits than generator 0: deal once, and copy the deal", i)
		}
	}
	return nil
}

// A trial judges one round.
type trial struct {
	ClusterRound
	w         *workload.Workload
	n         int
	params    *residue.Params
	weights   []uint64
	manifests map[round.Number]round.Hash // the first copy seen of each round's

	generators []RoundRecord
	banks      []BankRecord // by index; empty if the round did not open
	ideal      ideal
	manifest   *round.Manifest // nil if the round did not publish
	closedAt   float64

	violations, notes []string
}

func (t *trial) gather(records []*Record) (err error) {
	for _, record := range records {
		if t.OpenedAt.IsZero() {
			break
		}
		if len(record.Rounds) < t.n || record.Rounds[t.n-1].Number != t.Number {
			return fmt.Errorf("generator %d's record lacks round %d: it is of another run", record.Share.Index, t.Number)
		}
		t.generators = append(t.generators, record.Rounds[t.n-1])
		t.banks = append(t.banks, record.Rounds[t.n-1].Banks...)
	}
	slices.SortFunc(t.banks, func(a, b BankRecord) int { return cmp.Compare(a.Bank, b.Bank) })
	for i, b := range t.banks {
		if b.Bank != i || len(t.banks) != t.w.Federation.Banks {
			return fmt.Errorf("the records of round %d do not have each bank once", t.Number)
		}
	}
	t.ideal, t.closedAt = idealOf(t.w, t.n, t.params.WholeUpdateBytes(), t.banks...), math.Inf(1)
	if t.Manifest != nil {
		if t.manifest, err = round.ParseManifest(t.Manifest); err != nil {
			return err
		}
		t.closedAt = t.manifest.ClosedAt.Sub(t.OpenedAt).Seconds()
	}
	return nil
}

func (t *trial) fail(check int, format string, args ...any) {
	t.violations = append(t.violations, fmt.Sprintf("round %d, check %d: %s", t.n, check, fmt.Sprintf(format, args...)))
}

// failEach makes one violation of all the banks for which problem says something.
func (t *trial) failEach(check int, problem func(BankRecord) string) {
	var lines []string
	for _, b := range t.banks {
		if text := problem(b); text != "" {
			lines = append(lines, devcluster.BankName(b.Bank)+" "+text)
		}
	}
	if len(lines) > maxNamed {
		lines = append(lines[:maxNamed], fmt.Sprintf("and %d more banks", len(lines)-maxNamed))
	}
	if len(lines) > 0 {
		t.fail(check, "%s", strings.Join(lines, "; "))
	}
}

func (t *trial) check() {
	if t.manifest != nil {
		t.checkManifest()
		t.checkInclusion()
		t.checkSum()
		t.checkAccuracy()
		t.checkClose()
	}
	t.checkReaders()
	t.checkRefusals()
	t.checkSafeguards()
	t.checkPublished()
}

func (t *trial) entry(bank int) (round.Entry, bool) {
	if t.manifest == nil {
		return round.Entry{}, false
	}
	return t.manifest.Entry(round.Bank(devcluster.BankName(bank)))
}

// checkManifest is check 1.
func (t *trial) checkManifest() {
	known := 0
	t.failEach(1, func(b BankRecord) string {
		entry, in := t.entry(b.Bank)
		if in {
			known++
		}
		switch {
		case len(b.Receipts) > 1:
			return "holds two different receipts"
		case in && len(b.Receipts) == 0 && t.Doomed == "":
			return "is in the manifest and holds no receipt"
		case !in && len(b.Receipts) == 1:
			return "holds a receipt and is not in the manifest"
		case in && entry.Weight != t.weights[b.Bank]:
			return fmt.Sprintf("is in the manifest at weight %d, not %d", entry.Weight, t.weights[b.Bank])
		case len(b.Receipts) == 1 && entry != b.Receipts[0].Entry:
			return "is in the manifest with another update than its receipt names"
		}
		return ""
	})
	if known != len(t.manifest.Banks) {
		t.fail(1, "the manifest has %d banks that are not the workload's", len(t.manifest.Banks)-known)
	}
	if quorum := t.w.Federation.Quorum; len(t.manifest.Banks) < quorum || t.manifest.Quorum != quorum {
		t.fail(1, "the manifest has %d banks and a quorum of %d, but the workload's quorum is %d", len(t.manifest.Banks), t.manifest.Quorum, quorum)
	}
}

// isLeftOut reports whether a bank could have finished in good time and is not in the round.
func (t *trial) isLeftOut(bank int) bool {
	_, in := t.entry(bank)
	return t.manifest != nil && !in && t.ideal.finish[bank] <= float64(t.w.Federation.Deadline)-marginS
}

// checkInclusion is check 2.
func (t *trial) checkInclusion() {
	if len(t.w.Faults) > 0 || slices.ContainsFunc(t.ideal.parts, func(p workload.Part) bool { return p.Up == 0 }) {
		return
	}
	t.failEach(2, func(b BankRecord) string {
		if t.isLeftOut(b.Bank) {
			return fmt.Sprintf("could have finished after %.1f s and was left out", t.ideal.finish[b.Bank])
		}
		return ""
	})
}

// checkSum is check 3.
func (t *trial) checkSum() {
	if t.Audit.Problem != "" {
		if t.Doomed == "" {
			t.fail(3, "the sum could not be audited: %s", t.Audit.Problem)
		}
		return
	}
	var sent residue.Fingerprint
	for _, b := range t.banks {
		if len(b.Receipts) > 0 {
			sent = t.params.AddScaled(sent, b.Receipts[0].Sent, t.weights[b.Bank])
		}
	}
	if sent != t.Audit.Fingerprint {
		t.fail(3, "the published sum has the fingerprint %v, but the weighted sum of what the banks sent has %v", t.Audit.Fingerprint, sent)
	}
	for i, g := range t.generators {
		if g.Aggregate != (round.Hash{}) && g.Aggregate != t.Audit.Aggregate {
			t.fail(3, "the aggregate that generator %d's banks read is not the published sum shrunk", i)
		}
	}
}

// checkAccuracy is check 4.
func (t *trial) checkAccuracy() {
	compared := 0
	for i, g := range t.generators {
		switch a := g.Accuracy; {
		case g.Aggregate == round.Hash{} && t.Doomed != "":
			return
		case a.Problem != "":
			t.fail(4, "generator %d: %s", i, a.Problem)
			return
		case !(a.MaxError <= t.w.Federation.Tolerance):
			t.fail(4, "a decrypted parameter is %g from the plaintext average", a.MaxError)
		}
		compared += g.Accuracy.Parameters
	}
	if compared != t.w.Federation.Parameters {
		t.fail(4, "%d of %d parameters were compared", compared, t.w.Federation.Parameters)
	}
}

// checkReaders is check 5.
func (t *trial) checkReaders() {
	differs := func(s Sighting) bool {
		if _, known := t.manifests[s.Number]; !known {
			t.manifests[s.Number] = s.Manifest
		}
		return t.manifests[s.Number] != s.Manifest
	}
	t.failEach(5, func(b BankRecord) string {
		switch {
		case b.Backwards != "":
			return "saw rounds go backwards: " + b.Backwards
		case b.Differs, b.ManifestAt > 0 && differs(Sighting{t.Number, b.Manifest}), slices.ContainsFunc(b.Polled, differs):
			return "read other bytes than the other readers"
		case t.manifest != nil && b.DoneAt == 0 && t.Doomed == "":
			return "did not get the aggregate: " + b.ReadProblem
		}
		return ""
	})
}

// closeSeenAt is the first moment at which anyone knew of the close. The
// ledger's own time is that of a proposal, which may not have committed yet.
func (t *trial) closeSeenAt() float64 {
	seenAt := t.publishSeenAt()
	for _, b := range t.banks {
		for _, a := range b.Attempts {
			if a.Answer == refusal.RoundClosed {
				seenAt = min(seenAt, a.EndedAt)
			}
		}
	}
	return seenAt
}

func (t *trial) publishSeenAt() float64 {
	seenAt := cmp.Or(t.ManifestAt, math.Inf(1))
	for _, b := range t.banks {
		seenAt = min(seenAt, cmp.Or(b.ManifestAt, seenAt))
	}
	return seenAt
}

// checkRefusals is check 6.
func (t *trial) checkRefusals() {
	tooLate := t.closeSeenAt()
	if len(t.generators) > 1 {
		tooLate += skewS
	}
	t.failEach(6, func(b BankRecord) string {
		acceptances := 0
		for _, a := range b.Attempts {
			if a.Answer == accepted {
				acceptances++
			}
			switch {
			case a.Answer == unanswered && (t.manifest == nil || t.Doomed != ""):
				// The run gave up first, which is for check 8 to judge.
			case !slices.Contains(a.Want, a.Answer):
				return strings.TrimSpace(fmt.Sprintf("expected %v for its %s, and the answer was %q %s", a.Want, a.What, a.Answer, a.Detail))
			case a.Answer == accepted && a.BegunAt > tooLate:
				return fmt.Sprintf("began its %s after the close, and was not refused", a.What)
			case a.Answer == refusal.RoundClosed && t.manifest != nil && a.EndedAt < t.closedAt-skewS:
				return fmt.Sprintf("was told %.1f s before the close that the round had closed", t.closedAt-a.EndedAt)
			case a.Answer == refusal.Duplicate && len(b.Receipts) == 0 && t.manifest != nil:
				return "was refused as a duplicate, and holds no receipt"
			case acceptances > 1:
				return "had two uploads accepted"
			}
		}
		return ""
	})
}

// checkSafeguards is check 7.
func (t *trial) checkSafeguards() {
	t.failEach(7, func(b BankRecord) string {
		if b.Plaintext > 0 {
			return "was answered without TLS 1.3"
		}
		return ""
	})
	// A killed node takes its count with it.
	if t.manifest != nil && !t.hasHadFaults() && t.Usage.Fsyncs <= 0 {
		t.fail(7, "the nodes report no fsync of a stored file")
	}
	if t.manifest != nil && len(t.Placement) != len(t.manifest.Shards) {
		t.fail(7, "the replicas of %d of the %d shards are known", len(t.Placement), len(t.manifest.Shards))
	}
	for shard, replicas := range t.Placement {
		if nodes := slices.Compact(slices.Sorted(slices.Values(replicas[:]))); len(nodes) < 3 || nodes[0] == "" {
			t.fail(7, "shard %d is on %v, not on three nodes", shard, replicas)
			return
		}
	}
}

// hasHadFaults reports whether this round or an earlier one has a fault.
func (t *trial) hasHadFaults() bool {
	return slices.ContainsFunc(t.w.Faults, func(f workload.Fault) bool {
		return f.Rounds == nil || slices.ContainsFunc(f.Rounds, func(n int) bool { return n <= t.n })
	})
}

// checkClose is check 9. The manifest's time of the close is only the cluster's
// claim, so it is also compared with when the banks first heard of the close.
func (t *trial) checkClose() {
	seenAt, deadline := t.closeSeenAt(), float64(t.w.Federation.Deadline)
	if t.closedAt > seenAt+skewS {
		t.fail(9, "the manifest puts the close at %.2f s, but it was seen after %.2f s", t.closedAt, seenAt)
	}
	if at := min(t.closedAt, seenAt); at < deadline-skewS && len(t.manifest.Banks) < t.w.Federation.Banks {
		t.fail(9, "the round closed after %.2f s, before its deadline of %g s, with %d of %d banks", at, deadline, len(t.manifest.Banks), t.w.Federation.Banks)
	}
}

// checkPublished is check 8.
func (t *trial) checkPublished() {
	excuse := t.Doomed
	switch {
	case t.manifest != nil && t.Doomed != "":
		t.notes = append(t.notes, fmt.Sprintf("round %d published, but reading and auditing it were not required: %s", t.n, t.Doomed))
		return
	case t.manifest != nil:
		return
	case t.OpenedAt.IsZero():
	case math.IsInf(t.ideal.close, 1):
		excuse = "no quorum of banks could finish"
	case t.w.GiveUp > 0 && t.ideal.close >= float64(t.w.GiveUp):
		excuse = fmt.Sprintf("it could not close until %.1f s, which is after give_up_s", t.ideal.close)
	}
	switch {
	case excuse != "":
		t.notes = append(t.notes, fmt.Sprintf("round %d did not publish, and did not have to: %s", t.n, excuse))
	case t.OpenedAt.IsZero():
		t.fail(8, "the round could not be opened")
	default:
		t.fail(8, "the round had not published after %.0f s, although it could have closed after %.1f s", t.EndedAt, t.ideal.close)
	}
}
