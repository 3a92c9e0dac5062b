// Package timing has the timeouts and pauses that several packages share. Inside the fault
// model, a timeout that is too short or too long only costs time. But a witness that does not
// answer in time is passed over, and so counts among the nodes that are out of reach.
//
// Use one of these names where it fits. A duration that matters to one package only stays
// there. It is a formula only if it must outlast another timeout, or end before one, and
// otherwise a plain number. Where a measurement stands behind a number, its comment names
// the entry in the journal. A number whose comment names none is a choice.
package timing

import "time"

// The assumptions.
const (
	// RoundTrip is the longest that a message and its answer take on a healthy network.
	RoundTrip = 250 * time.Millisecond
	// DiskSync is the longest that a busy but healthy disk takes to finish some write.
	DiskSync = time.Second
	// Election is the longest that the ledger takes to replace a leader that has died.
	Election = 2 * time.Second
	// Transfer is the longest that one piece or result takes between two working nodes.
	Transfer = 30 * time.Second
)

// Pauses between attempts.
const (
	// QuickRetry is for an attempt that is cheap, and that somebody is waiting for.
	QuickRetry = 50 * time.Millisecond
	// Retry is the usual pause after a failed call.
	Retry = 250 * time.Millisecond
	// SlowRetry is for an attempt that moves a whole file.
	SlowRetry = time.Second
	// Idle is how long a loop sleeps when it expects to be woken for any work.
	Idle = time.Minute
)

// The ledger.
const (
	// LedgerRequest bounds what a request waits for the ledger. It outlasts an
	// election, so that a change of leader alone fails no request.
	LedgerRequest = 2 * Election
	// MaxStaleness is how long a node may be out of touch with the ledger before it
	// calls itself unfit. It is longer than any one request waits.
	MaxStaleness = LedgerRequest + ProbeEvery
	// Outage is how long the whole cluster may be away before that time stops counting towards a round's
	// deadline. It outlasts any failover.
	Outage = 15 * time.Second
)

// Noticing failures.
const (
	// ProbeEvery is how often a node asks another how it is.
	ProbeEvery = time.Second
	// ProbeTimeout is how long it waits for the answer.
	ProbeTimeout = 2 * time.Second
	// DiskProbeEvery is how often a node writes a byte to see whether its disk answers.
	DiskProbeEvery = 2 * time.Second
	// DiskHung is how long a disk may finish no write before it counts as hung.
	// journal/hung-disks.md shows that disks which are only slow stay within it.
	DiskHung = 10 * time.Second
)

// Requests and connections.
const (
	// QueueWait is how long a busy node holds a request before it says "overloaded".
	// At 20 s, one slow node in 100 gave a p99 receipt wait of 23 s (journal/overload.md).
	QueueWait = 4 * time.Second
	// Copy bounds the sending of a piece to another replica, which may queue it first.
	Copy = 2 * Transfer
	// Handshake bounds the start of a connection, and the headers of a request.
	Handshake = 15 * time.Second
	// Stall is how long a connection may carry nothing before a node closes it.
	Stall = Transfer
	// Shutdown is how long requests under way may take once a node is told to stop.
	Shutdown = LedgerRequest + DiskSync
)

// CheckpointAfter is how long a receipt waits for a checkpoint, unless banks wait for that.
// journal/partial-sums.md measures a round with this.
const CheckpointAfter = 5 * time.Second

// ReportDelay is how long finished shards wait for the node's others, so that one report usually covers them all.
const ReportDelay = 150 * time.Millisecond
