package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// checks has one check for each promise, in the order of docs/guarantees.md. Each returns how
// often it applied: the number of answers, banks or rounds that could have shown the promise broken.
var checks = []struct {
	name string
	run  func(*record, complain) (applied int)
}{
	{"saved", checkSaved},
	{"exactly-once", checkExactlyOnce},
	{"same-banks", checkSameBanks},
	{"immutable", checkImmutable},
	{"reads-in-order", checkReadsInOrder},
	{"accurate", checkAccurate},
	{"same-values", checkSameValues},
	{"refused", checkRefused},
	{"quorum", checkQuorum},
	{"deadline", checkDeadline},
	{"sealed", checkSealed},
	{"keyless", checkKeyless},
	{"unforged", checkUnforged},
	{"abandoned", checkAbandoned},
	{"readable", checkReadable},
	{"revoked", checkRevoked},
	{"rotated", checkRotated},
	{"delivered", checkDelivered},
	{"expelled", checkExpelled},
	{"backed-up", checkBackedUp},
	{"one-history", checkOneHistory},
	{"answered", checkAnswered},
	{"recovers", checkRecovers},
}

// maxViolations is how many violations of one check are spelt out.
const maxViolations = 8

type complain func(format string, args ...any)

// Violation is one way in which a record breaks a promise.
type Violation struct {
	Check  string `json:"check"`
	Detail string `json:"detail"`
}

// Report is the verdict on a record, and how much the record holds.
type Report struct {
	OK         bool        `json:"ok"`
	Violations []Violation `json:"violations"`
	Rounds     int         `json:"rounds"`
	Abandoned  int         `json:"abandoned"`
	Receipts   int         `json:"receipts"`
	MaxError   float64     `json:"max_error"`
	// Applied says, for each check, how often it had something to judge. A name with a slash
	// counts one kind of case among those.
	Applied Applied `json:"applied"`
	// Calls counts by outcome, and Faults by action.
	Calls  map[Outcome]int `json:"calls"`
	Faults map[string]int  `json:"faults"`
}

// Check checks a record against every promise. An error means that the events
// are not a record at all.
func Check(events []Event) (*Report, error) {
	r, err := index(events)
	if err != nil {
		return nil, err
	}
	report := r.tally()
	for _, check := range checks {
		count := 0
		report.Applied[check.name] = check.run(r, func(format string, args ...any) {
			count++
			if count <= maxViolations {
				report.Violations = append(report.Violations, Violation{check.name, fmt.Sprintf(format, args...)})
			}
		})
		if count > maxViolations {
			report.Violations = append(report.Violations, Violation{check.name, fmt.Sprintf("and %d more", count-maxViolations)})
		}
	}
	r.countCases(report.Applied)
	for _, name := range r.Due {
		if report.Applied[name] == 0 {
			report.Violations = append(report.Violations, Violation{
				name, "it checked nothing, in a run that was meant to show it",
			})
		}
	}
	report.OK = len(report.Violations) == 0
	return report, nil
}

// Applied counts by the names of checks.
type Applied map[string]int

func (a Applied) String() string {
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(a)) {
		counts = append(counts, fmt.Sprint(name, " ", a[name]))
	}
	return strings.Join(counts, ", ")
}

// DueOfAnyRound returns the checks that apply in every run that publishes a round and reads it.
func DueOfAnyRound() []string {
	return []string{"saved", "exactly-once", "same-banks", "immutable", "reads-in-order", "accurate", "quorum", "readable"}
}

// record is a record's events, indexed.
type record struct {
	Terms
	params *residue.Params
	events []Event
	rounds []*roundRecord // from Terms.First on, in order
}

// roundRecord is all that was seen of one round.
type roundRecord struct {
	number round.Number
	events []Event
	// hash and manifest are those of the first manifest seen, if any.
	hash     round.Hash
	manifest *Contents
	// listed has the updates in that manifest, and receipted those with a receipt.
	listed, receipted map[Update]bool
	excused           bool
	// forfeited is set if an operator gave the round up after it had published.
	forfeited bool
}

func index(events []Event) (*record, error) {
	if len(events) == 0 || events[0].Terms == nil {
		return nil, errors.New("the record does not start with its terms: name a file that 'sealedsum campaign' wrote")
	}
	events = withForfeits(withStrikes(withLies(withRevocations(events))))
	r := &record{Terms: *events[0].Terms, events: events}
	var err error
	r.params, err = residue.New(r.Residue)
	if err != nil {
		return nil, err
	}
	rounds := map[round.Number]*roundRecord{}
	for _, e := range events {
		if e.Op == Submit && e.Sent == nil {
			return nil, fmt.Errorf("the %s does not say what it sent", e)
		}
		if (e.Outcome == "" && e.Op != Excuse && e.Op != Forfeit) || e.Round < r.First {
			continue
		}
		if rounds[e.Round] == nil {
			rounds[e.Round] = &roundRecord{number: e.Round, listed: map[Update]bool{}, receipted: map[Update]bool{}}
		}
		rounds[e.Round].add(e)
	}
	for _, number := range slices.Sorted(maps.Keys(rounds)) {
		r.rounds = append(r.rounds, rounds[number])
	}
	return r, nil
}

func (n *roundRecord) add(e Event) {
	n.events, n.forfeited = append(n.events, e), n.forfeited || e.Op == Forfeit
	n.excused = n.excused || n.forfeited || e.Op == Excuse
	if e.Receipt != nil {
		n.receipted[*e.Receipt] = true
	}
	if n.manifest == nil && e.Contents != nil {
		n.hash, n.manifest = e.Hash, e.Contents
		for _, u := range n.manifest.Banks {
			n.listed[u] = true
		}
	}
}

// First returns the event that ended first among those that match, or nil.
func First(events []Event, match func(Event) bool) (first *Event) {
	for i, e := range events {
		if match(e) && (first == nil || e.End < first.End) {
			first = &events[i]
		}
	}
	return first
}

func isOpening(e Event) bool { return e.Op == Open && e.Outcome == OK }

// isBefore reports whether a, which may be nil, certainly ended before b began.
func (r *record) isBefore(a *Event, b Event) bool {
	return a != nil && (a.End+r.Skew < b.Start || (a.Clock == b.Clock && a.End < b.Start))
}

func (r *record) tally() *Report {
	report := &Report{Violations: []Violation{}, Applied: Applied{}, Calls: map[Outcome]int{}, Faults: map[string]int{}}
	for _, n := range r.published() {
		report.Rounds++
		report.Receipts += len(n.manifest.Banks)
	}
	for _, n := range r.rounds {
		if n.isAbandoned() {
			report.Abandoned++
		}
	}
	for _, e := range r.events {
		report.MaxError = max(report.MaxError, e.MaxError)
		if e.Op == Fault {
			report.Faults[e.Note]++
		} else if e.Outcome != "" && e.Op != Lie && e.Op != Search {
			report.Calls[e.Outcome]++
		}
	}
	return report
}

// published returns the rounds whose manifest was seen.
func (r *record) published() []*roundRecord {
	return slices.DeleteFunc(slices.Clone(r.rounds), func(n *roundRecord) bool { return n.manifest == nil })
}

// only returns the events of one kind that had one of the outcomes, or any if
// none is given.
func only(events []Event, op Op, outcomes ...Outcome) (found []Event) {
	for _, e := range events {
		if e.Op == op && (len(outcomes) == 0 || slices.Contains(outcomes, e.Outcome)) {
			found = append(found, e)
		}
	}
	return found
}

func (n *roundRecord) isAbandoned() bool { return slices.ContainsFunc(n.events, Event.showsAbandoned) }

// showsAbandoned reports whether a client could conclude from e that e.Round
// will never publish.
func (e Event) showsAbandoned() bool {
	return e.Outcome == refusal.Abandoned || (e.Op == Abandon && e.Outcome == OK)
}

// ShowsClosed reports whether a client could conclude from e that e.Round takes
// no more uploads.
func (e Event) ShowsClosed() bool {
	return e.Outcome == refusal.RoundClosed || e.showsPublished() || e.showsAbandoned()
}

// showsPublished reports whether a client could conclude from e that e.Round is
// published.
func (e Event) showsPublished() bool {
	return e.Outcome == refusal.Expired ||
		(e.Outcome == OK && slices.Contains([]Op{Latest, Manifest, Shard, Download, Fetch, Audit}, e.Op))
}
