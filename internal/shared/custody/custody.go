// Package custody has the one rule for whether something is on enough disks. A bank's wait for its receipt, the
// ledger's mark that entries are saved, a publication, a drain, every deletion and the status all ask it.
//
// It is pure. Its callers gather the nodes' words, each for its own disk and since its last start.
package custody

import "github.com/sealedsum/sealedsum/internal/shared/round"

// Outlook says on how many disks a cluster can put something new.
type Outlook int

// The outlooks.
const (
	// OnThree is the usual one.
	OnThree Outlook = iota
	// OnTwo is that of a small cluster in which only two nodes work. It would otherwise stop for one failure.
	OnTwo
	// Waits is that of a larger one. It goes on once a third node works, or operators have made it a small one.
	Waits
)

// nodesToInsist is the size from which a cluster never does with two disks.
const nodesToInsist = 5

// OutlookOf is given how many nodes are not leaving the cluster, and how many could take a copy now.
func OutlookOf(staying, working int) Outlook {
	switch {
	case working >= round.Replicas:
		return OnThree
	case staying < nodesToInsist:
		return OnTwo
	}
	return Waits
}

// Disks has the nodes that hold one thing, and for each whether it says that the outlook is [OnTwo].
// A node counts once, however often it speaks.
type Disks map[round.NodeName]bool

// Of returns the disks of some nodes, by the word of somebody who knows the outlook.
func Of(outlook Outlook, holders ...round.NodeName) Disks {
	disks := Disks{}
	for _, name := range holders {
		disks.Add(name, outlook == OnTwo)
	}
	return disks
}

// Add takes one node's word.
func (d Disks) Add(holder round.NodeName, twoWillDo bool) { d[holder] = d[holder] || twoWillDo }

// AreSafe reports whether a bank may be given the thing, or a receipt for it. That takes three disks, or two
// whose nodes both say that two will do.
func (d Disks) AreSafe() bool {
	content := 0
	for _, twoWillDo := range d {
		if twoWillDo {
			content++
		}
	}
	return d.MayReplace() || content >= round.AcksNeeded
}

// MayReplace reports whether other files may be deleted because of the thing. That always takes three disks.
func (d Disks) MayReplace() bool { return len(d) >= round.Replicas }

// SurviveOneLoss reports whether the thing is on two disks. That is enough only for a disk that would otherwise fill.
func (d Disks) SurviveOneLoss() bool { return len(d) >= round.AcksNeeded }
