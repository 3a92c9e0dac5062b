package api

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// IngestStep is the width of one sample of an ingest history.
const IngestStep = 2 * time.Second

// Overview is all that the status page shows. It is for operators, it is one
// node's view, and it may be old: nothing should be decided by it.
type Overview struct {
	Status
	// Node is the one that answered.
	Node round.NodeName `json:"node"`
	// Outlook is the verdict on the newest round, and Forecast its grounds.
	Outlook  Outlook `json:"outlook"`
	Forecast string  `json:"forecast,omitempty"`
	// DeadlineS is the time from the newest round's opening to its planned close.
	DeadlineS float64 `json:"deadline_s"`
	// Progress is how the newest round's receipts have grown.
	Progress []Tally `json:"progress"`
	// Ingest is the bytes a second that banks have sent to the nodes which
	// answered, in steps of IngestStepS, oldest first.
	Ingest      []int64 `json:"ingest"`
	IngestStepS float64 `json:"ingest_step_s"`
	// Roster has the banks of a round that has yet to publish, by name.
	Roster []BankProgress `json:"roster"`
	// Groups is how many groups of banks the newest round has.
	Groups int `json:"groups"`
	// Shards has the replicas of each shard of the newest round. With several groups it
	// has each group's shards in turn, and then those of the result.
	Shards [][round.Replicas]Replica `json:"shards"`
	Gaps   []policy.Gap              `json:"gaps,omitempty"`
}

// Outlook says whether a round will make its deadline.
type Outlook string

// The outlooks.
const (
	Unknown    Outlook = "unknown"    // the node is out of touch with the ledger
	Idle       Outlook = "idle"       // no round is under way
	Waiting    Outlook = "waiting"    // too early to tell
	OnTrack    Outlook = "on_track"   // the quorum is in, or expected by the deadline
	AtRisk     Outlook = "at_risk"    // at the present pace it will not be
	Delayed    Outlook = "delayed"    // it should have closed or published by now
	Publishing Outlook = "publishing" // closed a moment ago
	Blocked    Outlook = "blocked"    // it will not publish until someone acts
	Refused    Outlook = "refused"    // banks could not verify the latest published round
)

// Tally is the number of receipts at some time after a round's opening.
type Tally struct {
	AtS      float64 `json:"at_s"`
	Receipts int     `json:"receipts"`
}

// BankState is how far a bank has come in a round.
type BankState string

// The states of a bank.
const (
	In         BankState = "in"         // it has a receipt
	Uploading  BankState = "uploading"  // at a pace that makes the deadline
	Straggling BankState = "straggling" // too slowly, or it has stopped
	Absent     BankState = "absent"     // no node has heard from it
)

// BankStates lists them, best first.
var BankStates = []BankState{In, Uploading, Straggling, Absent}

// BankProgress is one bank's part in a round.
type BankProgress struct {
	Bank  round.Bank `json:"bank"`
	State BankState  `json:"state"`
	// Percent and SilentS describe an unfinished upload.
	Percent int `json:"percent,omitempty"`
	SilentS int `json:"silent_s,omitempty"`
}

// ReplicaState is the health of one replica of a shard.
type ReplicaState string

// The states of a replica.
const (
	Healthy     ReplicaState = "healthy"
	Reported    ReplicaState = "reported" // the ledger has its result
	Lacking     ReplicaState = "lacking"  // it cannot get a receipted piece
	Unreachable ReplicaState = "unreachable"
	Unfit       ReplicaState = "unfit" // its node answers, with a problem
)

// Replica is one node's part in one shard.
type Replica struct {
	Node  round.NodeName `json:"node"`
	State ReplicaState   `json:"state"`
}

// Activity is one node's part of an Overview.
type Activity struct {
	Health *Health `json:"health"`
	// Uploads are those to Round that have no receipt yet.
	Round   round.Number          `json:"round"`
	Uploads map[round.Bank]Upload `json:"uploads"`
	// In lists the banks with a receipt for Round, if the round has several groups.
	// A node knows only those of its own.
	In []round.Bank `json:"in,omitempty"`
	// Ingest is the bytes that banks sent in each IngestStep, the latest last.
	Ingest []int64 `json:"ingest"`
}

// Upload is what a node has seen of a bank's upload. Its times are ages, so
// the nodes' clocks need not agree.
type Upload struct {
	Pieces  int `json:"pieces,omitempty"`
	AgeS    int `json:"age_s,omitempty"`
	SilentS int `json:"silent_s,omitempty"`
}
