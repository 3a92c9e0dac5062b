package simulation

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// slackWithin is how soon after its receipt, in a healthy cluster, an update
// must be able to survive the loss of any two disks.
const slackWithin = 10 * time.Second

// isHealthy reports whether nothing has gone wrong in this run so far.
func (w *world) isHealthy() bool { return w.MishapRate == 0 && !w.harmed && !w.Miscounts }

// expectSlack checks an update once its time is up. Three disks that could each
// stand in for the other two cover every pair at once.
func (o *oracle) expectSlack(u *update) {
	if o.w.DoubleLoss && o.w.EarlyLoss {
		// Half of the seeds aim at a pending entry, and the rest at the time in which sums replace pieces.
		within := []time.Duration{8 * o.w.Latency, slackWithin / 2}[o.w.Seed/2%2]
		o.w.after(o.w.dice("early loss").upTo(within), func() { o.w.loseTwoDisks(u) })
	}
	o.w.after(slackWithin, func() {
		h := o.history(u.header.Round)
		if !o.w.isHealthy() || h.dropped {
			return
		}
		for shard := range u.pieces {
			if disks := o.disksWith(u, shard); disks < round.Replicas {
				o.w.violate("no slack: %s after its receipt, shard %d of %s in round %d is on %d disks",
					slackWithin, shard, u.header.Bank, u.header.Round, disks)
			}
		}
		if !h.closed {
			o.checkPiecesAreGone(u)
		}
		u.hasSlack = true
		o.w.note("slack checked", "oracle", string(u.header.Bank))
		if o.w.DoubleLoss {
			o.w.loseTwoDisks(u)
		}
	})
}

// checkPiecesAreGone holds a healthy cluster to needing room for seconds of uploads, and not for a round.
func (o *oracle) checkPiecesAreGone(u *update) {
	for shard, p := range u.pieces {
		if o.spansZones(o.items[p.Hash].replicas) && o.intact(p.Hash, nil) > 0 {
			o.w.violate("pieces stay: %s after its receipt, shard %d of %s is still on a disk", slackWithin, shard, u.header.Bank)
		}
	}
}

// lostUpdate returns the update that a bank has been asked to send again. It is called without the world's lock.
func (c client) lostUpdate(n round.Number) *update {
	c.w.mu.Lock()
	defer c.w.mu.Unlock()
	u := c.w.oracle.updates[c.w.oracle.history(n).entries[round.Bank(c.name)].Digest]
	c.w.note("asked to resend", c.name, "")
	if u != nil && u.hasSlack && c.w.DoubleLoss {
		c.w.violate("no slack: two disks took the update of %s in round %d", c.name, n)
	}
	return u
}

// disksWith counts the disks from which one shard of an update could be had: as
// its piece, in a partial sum that two nodes have signed, or in the published result.
func (o *oracle) disksWith(u *update, shard int) (disks int) {
	piece, r := o.items[u.pieces[shard].Hash], o.state.Rounds[u.header.Round]
	for _, m := range o.w.machines {
		isSummed := slices.ContainsFunc(o.sumsCovering(piece), func(sum *item) bool {
			return m.drive.keeps(sum.hash) && o.isAgreed(sum)
		})
		isPublished := r.IsPublished() && m.drive.keeps(r.Results[shard].Sum) && m.drive.keeps(r.Results[shard].Aggregate)
		if m.drive.keeps(piece.hash) || isSummed || isPublished {
			disks++
		}
	}
	return disks
}

// loseTwoDisks destroys two disks at once, without asking what is on them. Mostly
// they hold one of an update's pieces, or a sum of it. Later updates may be lost with them.
func (w *world) loseTwoDisks(u *update) {
	// After the close, two replicas may be about to publish a recent update, which nobody could then send again.
	if w.harmed || w.oracle.history(u.header.Round).closed {
		return
	}
	d := w.dice("two disks")
	victims := slices.Clone(w.machines)
	d.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	piece := pick(d, u.pieces...)
	if d.chance(0.8) {
		victims = slices.DeleteFunc(victims, func(m *machine) bool {
			isKept := func(sum *item) bool { return m.drive.keeps(sum.hash) }
			return !m.drive.keeps(piece.Hash) && !slices.ContainsFunc(w.oracle.sumsCovering(w.oracle.items[piece.Hash]), isKept)
		})
	}
	w.harmed = true
	w.note("fault: two disks", victims[0].name, victims[1].name)
	for _, m := range victims[:2] {
		w.leaveDrive(m.drive, files{})
		m.drive.visible = (files{})
		if d.chance(0.5) {
			w.restart(m, d.upTo(10*time.Second))
		} else {
			m.scrap()
			w.addMachine()
		}
	}
}
