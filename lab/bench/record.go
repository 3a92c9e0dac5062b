package bench

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/floor"
)

// A Share is one generator's part of the banks: every Of-th, starting with
// bank Index. Generator 0 also coordinates the run.
type Share struct {
	Index int `json:"index"`
	Of    int `json:"of"`
}

// ParseShare reads a share written as "3/30".
func ParseShare(text string) (Share, error) {
	var s Share
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Of); err != nil || s.String() != text || s.Index < 0 || s.Index >= s.Of {
		return Share{}, fmt.Errorf("%q is not a share: with 30 generators, write 0/30 to 29/30", text)
	}
	return s, nil
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

// A Record is all that one generator saw. It holds facts only; Judge draws the
// conclusions. Its times are seconds since a round opened, and 0 means never.
type Record struct {
	Hello
	Rounds []RoundRecord `json:"rounds"`
	// Cluster is in generator 0's record only.
	Cluster *ClusterRecord `json:"cluster,omitempty"`
}

// Hello says who a generator is, and what it will send.
type Hello struct {
	Share Share `json:"share"`
	// Workload is the hash of the parsed workload.
	Workload round.Hash `json:"workload"`
	Key      round.Key  `json:"key"`
}

// RoundRecord is what one generator saw of one round.
type RoundRecord struct {
	Number round.Number `json:"number"`
	Banks  []BankRecord `json:"banks"`
	// Aggregate is the digest of the shards that this generator's banks read.
	Aggregate round.Hash `json:"aggregate,omitzero"`
	Accuracy  Accuracy   `json:"accuracy"`
	// EncryptCoreS is the CPU time that went into encrypting Encrypted updates.
	EncryptCoreS float64 `json:"encrypt_core_s"`
	Encrypted    int     `json:"encrypted"`
	// BusyCores is the generator's mean CPU use while the clock ran.
	BusyCores float64 `json:"busy_cores"`
	Cores     int     `json:"cores"`
	// ShortOfFiles says that its limit on open files held a bank up.
	ShortOfFiles bool `json:"short_of_files,omitempty"`
	// Stalled is the mean number of added stalled connections while banks were sending.
	Stalled float64 `json:"stalled,omitempty"`
}

// Accuracy compares some of an aggregate with the plaintext average.
type Accuracy struct {
	Parameters   int     `json:"parameters"` // how many were compared
	MaxError     float64 `json:"max_error"`
	Problem      string  `json:"problem,omitempty"`
	DecryptCoreS float64 `json:"decrypt_core_s"`
}

// BankRecord is what one bank did and saw in one round.
type BankRecord struct {
	Bank     int       `json:"bank"`
	Attempts []Attempt `json:"attempts,omitempty"`
	Receipts []Held    `json:"receipts,omitempty"`

	FirstByteAt float64 `json:"first_byte_at,omitempty"`
	LastByteAt  float64 `json:"last_byte_at,omitempty"`
	ManifestAt  float64 `json:"manifest_at,omitempty"`
	DoneAt      float64 `json:"done_at,omitempty"`

	Manifest round.Hash `json:"manifest,omitzero"`
	// ReadProblem says why the bank did not get the aggregate.
	ReadProblem string `json:"read_problem,omitempty"`
	// Differs is set if its bytes were not those of the generator's other banks.
	Differs bool `json:"differs,omitempty"`
	// Polled lists the manifests that it was served while polling.
	Polled []Sighting `json:"polled,omitempty"`
	// Backwards describes a read that returned an older round than an earlier one.
	Backwards string `json:"backwards,omitempty"`

	UpBytes    int64 `json:"up_bytes"`
	DownBytes  int64 `json:"down_bytes"`
	AckedBytes int64 `json:"acked_bytes"`
	// BadBytes is the size of the pieces that it sent in order to be refused.
	BadBytes int64                `json:"bad_bytes,omitempty"`
	Refusals map[refusal.Code]int `json:"refusals,omitempty"`
	// Plaintext counts the answers that came without TLS 1.3.
	Plaintext int `json:"plaintext,omitempty"`
}

// An Attempt is one thing that a bank asked for, however many calls it took.
type Attempt struct {
	What    string       `json:"what"`
	BegunAt float64      `json:"begun_at"`
	EndedAt float64      `json:"ended_at"`
	Answer  refusal.Code `json:"answer"`
	Detail  string       `json:"detail,omitempty"`
	// Want lists the right answers. RoundClosed is right only after the close.
	Want []refusal.Code `json:"want"`
}

// The answers to an attempt that are not refusals.
const (
	accepted   refusal.Code = "accepted"
	unanswered refusal.Code = "unanswered"
)

// Held is a receipt in a bank's hands.
type Held struct {
	round.Entry
	At float64 `json:"at"`
	// Version says which of the bank's plaintexts it is for.
	Version int `json:"version,omitempty"`
	// Sent is the fingerprint that the bank itself worked out.
	Sent residue.Fingerprint `json:"sent"`
}

// A Sighting is a round's manifest as one reader got it.
type Sighting struct {
	Number   round.Number `json:"number"`
	Manifest round.Hash   `json:"manifest"`
}

// ClusterRecord is what the coordinator saw of the cluster, as its operator.
type ClusterRecord struct {
	Rounds       []ClusterRound `json:"rounds"`
	NodeCPUS     float64        `json:"node_cpu_s"`
	Throttled    []round.Bank   `json:"throttled,omitempty"`
	PeakRSSBytes int64          `json:"peak_rss_bytes"`
	Faults       []fault.Strike `json:"faults,omitempty"`
	Floor        *floor.Result  `json:"floor,omitempty"`
	// Violations are those that only the coordinator can see, such as a fault
	// that did not happen.
	Violations []string `json:"violations,omitempty"`
	Notes      []string `json:"notes,omitempty"`
}

// ClusterRound is the operator's view of one round.
type ClusterRound struct {
	Number round.Number `json:"number"`
	// OpenedAt is zero if the round could not be opened.
	OpenedAt time.Time `json:"opened_at"`
	EndedAt  float64   `json:"ended_at"`
	// Manifest is empty if the round did not publish.
	Manifest   []byte             `json:"manifest,omitempty"`
	ManifestAt float64            `json:"manifest_at,omitempty"`
	Placement  []round.ReplicaSet `json:"placement"`
	Audit      Audit              `json:"audit"`
	Usage      Usage              `json:"usage"`
	// Doomed says how faults took every copy of a piece, or a majority of the
	// ledger, for good. Then the round need not publish.
	Doomed string `json:"doomed,omitempty"`
}

// Usage is what the nodes say of themselves after a round.
type Usage struct {
	// These are what the round added, over all nodes.
	CPUS      float64 `json:"node_cpu_s"`
	Fsyncs    int64   `json:"node_fsyncs"`
	Elections uint64  `json:"ledger_elections"`
	// These are of the node that is worst off.
	RSSMB    float64 `json:"node_rss_mb"`
	FreeMB   float64 `json:"node_free_mb"`
	LedgerMB float64 `json:"ledger_mb"`
}

// Audit is what the coordinator worked out from the unshrunk sum.
type Audit struct {
	Fingerprint residue.Fingerprint `json:"fingerprint"`
	// Aggregate is the digest of the shards that shrinking the sum gives.
	Aggregate round.Hash `json:"aggregate"`
	Problem   string     `json:"problem,omitempty"`
}
