package fold

// action is what a replica does next.
type action string

const (
	copySum       action = "copy an agreed sum"
	rest          action = "rest" // and free the running sum's memory
	awaitRoom     action = "wait for memory"
	startSum      action = "start a running sum from the one on disk"
	foldPieces    action = "fold pieces"
	awaitPieces   action = "wait for missing pieces"
	storeSum      action = "store the running sum"
	awaitReceipts action = "wait for receipts"
)

// situation is all that a replica's choice depends on.
type situation struct {
	// held is how many of the group's receipts the partial sum on this node's disk covers,
	// and due is how many the newest checkpoint or the close asks a sum of.
	held, due int
	isClosed  bool
	// canCopy means that two nodes agree on a newer sum than held, and that it is time to ask for it.
	// copyFailed means that no node could send it the last time.
	canCopy, copyFailed bool
	// isOnDuty is true of the first two replicas, and of a standby that has taken over.
	isOnDuty bool
	// isOnDisk means that it may not keep a running sum in memory between checkpoints.
	// lacksRoom means that it may not have one now either.
	isOnDisk, lacksRoom bool
	// running is nil if there is no running sum.
	running *progress
	// began is how many receipts the running sum took over from a sum on the disk, or last stored there.
	began int
	// hasFolded means that it has added the pieces that it could since it last looked at the ledger.
	hasFolded bool
}

// progress is how many receipts a running sum has reached, and how many of their pieces it lacks.
type progress struct{ receipts, missing int }

// next chooses what the replica does. It reads no clock, disk or network.
func (s situation) next() action {
	switch {
	case s.canCopy:
		return copySum
	case !s.isOnDuty && !s.copyFailed, s.isClosed && s.held == s.due, s.isOnDisk && !s.isBehind():
		return rest
	case s.lacksRoom && (s.running == nil || s.running.missing == 0 || s.running.receipts > s.due || s.isOvertaken()):
		return awaitRoom
	case s.running == nil, s.isBehind() && s.running.receipts > s.due, s.isOvertaken():
		// Nothing can be taken out of a sum that has gone past the due count.
		return startSum
	case !s.hasFolded:
		return foldPieces
	case s.running.missing > 0:
		return awaitPieces
	case s.isBehind():
		return storeSum
	default:
		return awaitReceipts
	}
}

func (s situation) isBehind() bool { return s.held < s.due }

// isOvertaken reports whether the pieces that the running sum lacks may be in the sum on the disk, which could not
// be read when it began. They may have been deleted for that reason.
func (s situation) isOvertaken() bool { return s.running.missing > 0 && s.began < s.held }

// foldLimit is how many of a group's receipts to fold. A replica that owes a sum stops at
// exactly the due count, so that every replica stores the same bytes.
func (s situation) foldLimit(receipts int) int {
	if s.isBehind() {
		return s.due
	}
	return receipts
}
