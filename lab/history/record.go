// Package history checks a record of what clients sent and got back against
// each promise of docs/guarantees.md.
//
// It was written from the promises, not from the server, and knows nothing of
// how they are kept. A call that ended without an answer may or may not have
// taken effect, then or at any later time. Package actor makes the records, for
// the fault campaign and for the load generator.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Op is what an event was.
type Op string

// The calls of clients.
const (
	Submit   Op = "submit"   // an upload and its commit, with retries
	Latest   Op = "latest"   // which round is the latest; the answer is in Round
	Manifest Op = "manifest" // read a round's manifest
	Shard    Op = "shard"    // read one shard of an aggregate, unverified
	Download Op = "download" // download and verify an aggregate
	Fetch    Op = "fetch"    // download, verify and decrypt an aggregate
	Audit    Op = "audit"    // fingerprint the unshrunk sum, and redo its shrink
	Pry      Op = "pry"      // a bank asks for something that no bank may read
	Attack   Op = "attack"   // a bank sends What, and must get one of the refusals in Want
	Open     Op = "open"     // an operator opens a round, which was not open at Start
	Abandon  Op = "abandon"  // an operator gives up a round
	Revoke   Op = "revoke"   // an operator expels Bank
	Rotate   Op = "rotate"   // an operator orders Key; the answer, the first round not yet open, is in Round
	Confirm  Op = "confirm"  // Bank has a second node sign its receipt
	Renew    Op = "renew"    // an operator publishes certificates that last until Expires
	Collect  Op = "collect"  // Bank or a node has had its chance to pick up its letter; it holds Key and Expires
	Expel    Op = "expel"    // an operator revokes the node in Nodes
	Backup   Op = "backup"   // an operator backs up and audits the copy, whose last manifest is Round's
)

// The parts of an aggregate. What names one in a Shard, and in a Fetch says what was downloaded.
const (
	Whole      = ""
	Low        = "low"
	High       = "high"
	LowAndHigh = "low and high"
)

// Skipped is the What of an Abandon by a restore or an override, after which the cluster knows nothing of the round.
const Skipped = "skipped"

// Struck is the What of a Confirm that was told that its entry was struck out, and of the Submit that made that entry.
const Struck = "struck"

// What went on around them.
const (
	Setup     Op = "setup"     // the first event, with the Terms
	Fault     Op = "fault"     // a fault, from when it struck until it was healed
	Outage    Op = "outage"    // a time in which no node ran at all
	Exit      Op = "exit"      // a node with a sound disk ended by itself
	Calm      Op = "calm"      // a time with no fault, long enough for a round
	Excuse    Op = "excuse"    // the round need not publish or be readable, for the reason in Note
	Forfeit   Op = "forfeit"   // an operator gave up Round, which had published, with the ledger that had it
	Plaintext Op = "plaintext" // a bank was answered without TLS 1.3
	Upgrade   Op = "upgrade"   // a node was started from another build than before
	Lie       Op = "lie"       // the node in Nodes lied about Round; What says where, and Note how
	Search    Op = "search"    // a node's files were searched for the banks' secrets; Note names one that has any
	Stall     Op = "stall"     // with every fault healed, the Note was waited for in vain
)

// Outcome is OK, Unknown, or the code of a refusal.
type Outcome = refusal.Code

// The outcomes that are not refusals.
const (
	OK      Outcome = "ok"
	Unknown Outcome = "unknown"
)

// Event is one line of a record. Its times are on the recorder's monotonic
// clock, so the nodes' clocks do not matter.
type Event struct {
	Op      Op            `json:"op"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Outcome Outcome       `json:"outcome,omitempty"`
	Round   round.Number  `json:"round,omitempty"`
	// Clock says on which machine the times were taken.
	Clock int `json:"clock,omitempty"`
	// Nodes is who was asked or struck. A call without it fails over.
	Nodes []string `json:"nodes,omitempty"`
	// Note is a failure's message, or a fault's action.
	Note string `json:"note,omitempty"`

	Terms *Terms      `json:"terms,omitempty"`
	Bank  round.Bank  `json:"bank,omitempty"`
	Key   round.KeyID `json:"key,omitzero"`
	// Sent is what a Submit sent, and Receipt what it got, as a duplicate too.
	Sent    *Update `json:"sent,omitempty"`
	Receipt *Update `json:"receipt,omitempty"`
	// IsPending says that the Receipt was only the ledger's pending entry.
	IsPending bool `json:"is_pending,omitempty"`
	// Digest is the receipt's digest of the update's pieces.
	Digest round.Hash `json:"digest,omitzero"`
	What   string     `json:"what,omitempty"`
	Want   []Outcome  `json:"want,omitempty"`
	// Hash is that of the manifest or the shard that was read.
	Hash round.Hash `json:"hash,omitzero"`
	// Contents comes with the first sight of each manifest's hash.
	Contents *Contents `json:"contents,omitempty"`
	Shard    int       `json:"shard,omitempty"`
	// Sum is the fingerprint that an Audit computed from the sum's bytes.
	Sum residue.Fingerprint `json:"sum,omitzero"`
	// MaxError is how far the worst value of a Fetch was from the float64
	// weighted average.
	MaxError float64 `json:"max_error,omitempty"`
	// Values is the hash of the values that a Fetch returned.
	Values round.Hash `json:"values,omitzero"`
	// Runs counts the runs of pieces that the bank had sent in this round when a Submit
	// ended, and FailedRuns those of them that no node acknowledged.
	Runs       int `json:"runs,omitempty"`
	FailedRuns int `json:"failed_runs,omitempty"`
	// Expires is when a certificate does.
	Expires time.Time `json:"expires,omitzero"`
}

// Terms is what the checks need to know of the federation.
type Terms struct {
	Quorum int `json:"quorum"`
	// Banks is the size of the federation, and Deadline the time from a round's
	// opening to its planned close.
	Banks     int             `json:"banks"`
	Deadline  time.Duration   `json:"deadline_ns"`
	Tolerance float64         `json:"tolerance"`
	Residue   residue.Literal `json:"residue"`
	// Summed says that the model is summed exactly, so that its tolerance is 0.
	Summed bool `json:"summed,omitempty"`
	// First is the first round that the record covers.
	First round.Number `json:"first"`
	// Retained is how many of the newest aggregates must stay readable.
	Retained int `json:"retained"`
	// Skew is by how much the clocks of the recording machines may disagree.
	Skew time.Duration `json:"skew_ns,omitempty"`
	// Due names the checks that the run is meant to show. One that never applies fails.
	Due []string `json:"due,omitempty"`
	// LoadTest says that the banks wait for every answer and never hang up, and
	// that the run has no calm.
	LoadTest bool `json:"load_test,omitempty"`
}

// Update identifies one encryption of a bank's values. Encryption is random, so
// no two have the same fingerprint.
type Update struct {
	Bank        round.Bank          `json:"bank"`
	Weight      uint64              `json:"weight"`
	Fingerprint residue.Fingerprint `json:"fingerprint"`
	Nonce       round.Nonce         `json:"nonce,omitzero"`
}

// Contents is what a manifest says.
type Contents struct {
	Key              round.KeyID               `json:"key"`
	Banks            []Update                  `json:"banks"`
	Digests          map[round.Bank]round.Hash `json:"digests,omitempty"`
	Quorum           int                       `json:"quorum"`
	ClosedAt         time.Time                 `json:"closed_at,omitzero"`
	TotalWeight      uint64                    `json:"total_weight"`
	Shards           []round.Hash              `json:"shards"`
	Previous         round.Number              `json:"previous"`
	PreviousManifest round.Hash                `json:"previous_manifest"`
	// Parts has the hashes of each shard's Low and High bits, if the round has any.
	Parts map[string][]round.Hash `json:"parts,omitempty"`
	// Vouchers names the nodes that signed for the result.
	Vouchers []round.NodeName `json:"vouchers,omitempty"`
}

// hasShard reports whether a read of one shard, or of a part of it, got the manifest's bytes.
func (c *Contents) hasShard(e Event) bool {
	hashes := c.Shards
	if e.What != Whole {
		hashes = c.Parts[e.What]
	}
	return e.Shard < len(hashes) && e.Hash == hashes[e.Shard]
}

func (e Event) String() string {
	s := fmt.Sprintf("%s of round %d", e.Op, e.Round)
	if e.Sent != nil {
		s += " by " + string(e.Sent.Bank)
	} else if e.Bank != "" {
		s += " by " + string(e.Bank)
	}
	if len(e.Nodes) > 0 {
		s += fmt.Sprintf(" at %v", e.Nodes)
	}
	return fmt.Sprintf("%s, %.3f to %.3f s: %s", s, e.Start.Seconds(), e.End.Seconds(), e.Outcome)
}

// Read reads a record, which is one event a line, in JSON.
func Read(r io.Reader) ([]Event, error) {
	var events []Event
	for decoder := json.NewDecoder(r); ; {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d of the record: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
}
