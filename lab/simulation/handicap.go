package simulation

import "time"

// Handicaps are faults that one node may keep after the others have healed.
// Rounds must publish all the same.
var Handicaps = []Fault{
	{"pause", pause},
	{"full disk", fillDisk},
	{"failing disk", failDisk},
	{"slow disk", slowDisk},
	{"hung disk", hangDisk},
	{"no ledger", cutFrom(func(end string) bool { return end == theLedger })},
	{"no peers", cutFrom(func(end string) bool { return end != theLedger && end != theClients })},
	{"one peer less", cutFrom(func(end string) bool { return end == "node-1" })},
	{"no network", cutFrom(func(string) bool { return true })},
}

func cutFrom(matches func(end string) bool) func(*world, *machine, dice, time.Duration) {
	return func(w *world, m *machine, _ dice, length time.Duration) {
		for _, end := range w.ends() {
			if end != m.name && matches(end) {
				w.cut(link{m.name, end}, length)
				w.cut(link{end, m.name}, length)
			}
		}
	}
}

// handicap keeps a fault on one node until the last round has published. It
// spares a node without which some piece would have no copy.
func (w *world) handicap(f Fault) {
	d := w.dice("handicap")
	m := pick(d, w.machines...)
	if m.lost || m.leaving {
		return
	}
	for _, it := range w.oracle.items {
		if it.kind == aPiece && len(it.keepers) > 0 && w.oracle.isNeeded(it) &&
			w.oracle.intact(it.hash, m.drive) == 0 && !w.oracle.isSummedElsewhere(m.drive, it) {
			return
		}
	}
	w.harmed, m.handicap = true, f.Name
	defer func() { m.handicap = "" }()
	w.note("handicap: "+f.Name, m.name, "")
	for w.oracle.state.Latest < w.lastRound && !m.isBroughtBack {
		f.strike(w, m, d, 2*time.Second)
		if !w.sleep(w.ctx, time.Second) {
			return
		}
	}
}
