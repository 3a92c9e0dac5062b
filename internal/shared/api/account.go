package api

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Account is the time that the cluster has taken from the open round's banks, as far as one node has seen.
type Account struct {
	// SawDelay says that the node has seen a fault in the round, or some bank wait.
	SawDelay bool `json:"saw_delay,omitempty"`
	// Since is the round's age when the node started, or 0. It knows of no earlier piece.
	Since time.Duration `json:"since_ns,omitempty"`
	// Owed is for how long after its deadline the round should wait for banks that wait, or have sent no piece.
	Owed time.Duration `json:"owed_ns,omitempty"`
	// Uploads are those without a receipt of which other nodes may know more.
	Uploads []UploadAccount `json:"uploads,omitempty"`
}

// UploadAccount is one upload's part of an Account.
type UploadAccount struct {
	Bank round.Bank `json:"bank"`
	// Waited is how long the bank has waited at the node, and Faults what faults may have cost it.
	// Both are 0 if it first asked after the deadline.
	Waited time.Duration `json:"waited_ns,omitempty"`
	Faults time.Duration `json:"faults_ns,omitempty"`
	// IsAtWork says that the node has heard from it lately.
	IsAtWork bool `json:"is_at_work,omitempty"`
	// BeganAt is the round's age at its first piece. Shards has a bit for each piece that has begun to arrive,
	// the lowest bit first.
	BeganAt time.Duration `json:"began_at_ns,omitempty"`
	Shards  []byte        `json:"shards,omitempty"`
}
