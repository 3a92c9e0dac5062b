package voters

import (
	"slices"
	"time"
)

// strike injects one fault, and plans the next. That often comes in the middle of
// the recovery from this one.
func (w *world) strike() {
	if w.calm {
		return
	}
	w.after(w.upTo(pick(w, 50*time.Millisecond, time.Second, w.longestGap)), w.strike)
	all := slices.Clone(w.nodes)
	w.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	one, several := all[0], all[:1+w.IntN(len(all))]
	switch w.IntN(14) {
	case 0:
		w.restart(one)
	case 1:
		w.restart(several...)
	case 2:
		w.restart(all...)
	case 3:
		w.isolate(several)
	case 4:
		w.note("cut one way", several)
		for _, n := range several {
			w.cut[[2]*node{one, n}] = true
		}
	case 5, 6, 7:
		w.note("heal the network", nil)
		clear(w.cut)
	case 8:
		w.note("drain", one)
		for _, n := range all {
			n.draining = n == one
		}
	case 9:
		w.unreadable(one)
	case 10, 11:
		w.ambush(all)
	default:
		w.spoilDisk(one)
		if w.oneIn(2) {
			w.restart(several...)
		}
	}
	if n := pick(w, all...); n != w.forgetful {
		n.oldDisks = append(n.oldDisks, n.diskNow())
	}
}

func (w *world) restart(nodes ...*node) {
	for _, n := range nodes {
		w.note("crash", n)
		n.disk, n.process = n.diskNow(), nil
		w.after(w.upTo(pick(w, 100*time.Millisecond, 100*time.Millisecond, 3*time.Second)), n.start)
	}
}

func (w *world) isolate(side []*node) {
	w.note("partition", side)
	clear(w.cut)
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			w.cut[[2]*node{a, b}] = slices.Contains(side, a) != slices.Contains(side, b)
		}
	}
}

// unreadable restarts a node whose every read fails for a while.
func (w *world) unreadable(n *node) {
	w.note("unreadable disk", n)
	n.unreadableUntil = w.now + w.upTo(5*time.Second)
	w.restart(n)
}

// spoilDisk rots a node's disk, or restarts it on an old or empty one.
func (w *world) spoilDisk(n *node) {
	if w.forgetful != nil && w.forgetful != n {
		return
	}
	w.forgetful = n
	if w.oneIn(3) && n.disk.db.applied.At.Index > 0 {
		w.note("rot", n)
		n.disk.db.rotten = true
		return
	}
	w.restart(n)
	n.disk = pick(w, n.oldDisks[0], pick(w, n.oldDisks...), n.oldDisks[len(n.oldDisks)-1])
	w.note("old or empty disk", n)
}

// ambush leaves the last writes on a bare majority, spoils one of its disks, and
// then keeps the rest of that majority from being of use. Random faults seldom line up so.
func (w *world) ambush(all []*node) {
	voters := slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return !n.process.votes() })
	if len(voters) < 3 {
		return
	}
	majority, ignorant := voters[1:len(voters)/2+1], voters[len(voters)/2+1:]
	w.isolate(ignorant)
	w.after(time.Second+w.upTo(2*time.Second), func() {
		if w.calm {
			return
		}
		w.note("ambush", voters[0])
		w.spoilDisk(voters[0])
		clear(w.cut)
		switch w.IntN(3) {
		case 0:
			w.isolate(majority)
		case 1:
			for _, n := range majority {
				w.unreadable(n)
			}
		default:
			w.restart(w.nodes...)
		}
	})
}

func (w *world) healAll() {
	w.note("heal all", nil)
	w.calm = true
	clear(w.cut)
	for _, n := range w.nodes {
		n.draining = false
	}
}
