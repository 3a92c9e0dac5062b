package simulation

import (
	"maps"
	"slices"
	"time"
)

// Fault is one way to hurt the cluster. It heals by itself within the length
// that it is given, unless it is for good.
type Fault struct {
	Name   string
	strike func(w *world, m *machine, d dice, length time.Duration)
}

func (f Fault) String() string { return f.Name }

// Faults lists every fault.
var Faults = []Fault{
	{"kill", func(w *world, m *machine, _ dice, length time.Duration) { w.restart(m, length) }},
	{"power loss", (*world).losePower},
	{"power loss everywhere", (*world).blackOut},
	{"empty disk", func(w *world, m *machine, d dice, length time.Duration) { w.swapDisk(m, files{}, length) }},
	{"old disk", func(w *world, m *machine, d dice, length time.Duration) { w.swapDisk(m, m.drive.backup, length) }},
	{"bit rot", (*world).rot},
	{"lost node", (*world).loseNode},
	{"pause", pause},
	{"full disk", fillDisk},
	{"failing disk", failDisk},
	{"slow disk", slowDisk},
	// Long enough to be marked.
	{"slow node", func(w *world, m *machine, d dice, length time.Duration) { slowDisk(w, m, d, 4*length) }},
	{"hung disk", hangDisk},
	{"partition", (*world).partition},
	{"one-way partition", (*world).cutOneWay},
	{"ledger outage", (*world).stopLedger},
	{"compaction", func(w *world, _ *machine, _ dice, _ time.Duration) { w.store.Compact() }},
	{"clock jump", jumpClock},
	{"clock step across a restart", (*world).stepClock},
	{"drain", (*world).drain},
	{"abandon", (*world).abandonNewest},
}

// storm strikes at random times, just after changes of the ledger, and at
// chosen steps of a node's operations.
func (w *world) storm() {
	d := w.dice("storm")
	for len(w.Faults) > 0 {
		var changed <-chan struct{}
		if d.chance(0.3) {
			changed = w.oracle.changed
		}
		if !w.wait(w.ctx, changed, d.upTo(2*w.FaultGap)) || !w.sleep(w.ctx, d.upTo(w.Latency)) || !w.stormy {
			return
		}
		v := pick(d, w.machines...).drive
		if d.chance(0.5) {
			v.backup = maps.Clone(v.durable)
		}
		f, m := pick(d, w.Faults...), pick(d, w.machines...)
		strike := func() {
			d := w.dice("strike", m.name)
			w.harmed = true
			w.note("fault: "+f.Name, m.name, "")
			f.strike(w, m, d, d.upTo(pick(d, 100*time.Millisecond, 2*time.Second, 10*time.Second)))
		}
		switch {
		case m.process == nil:
		case d.chance(0.5):
			strike()
		default:
			m.process.trap = &trap{pick(d, opPut, opPut, opGet, opRemove, opTxn, opTxn, opCall), 1 + d.IntN(6), strike}
		}
	}
}

// extend makes a condition last for at least length from now.
func (w *world) extend(until *time.Time, length time.Duration) {
	for _, t := range []*time.Time{until, &w.healedAt} {
		if end := time.Now().Add(length); end.After(*t) {
			*t = end
		}
	}
}

func pause(w *world, m *machine, _ dice, length time.Duration) {
	if m.process != nil { // a handicap may begin before the machine has started again
		w.extend(&m.process.pausedUntil, length)
	}
}

// jumpClock sets a wall clock wrong, either way and for good.
func jumpClock(_ *world, m *machine, d dice, _ time.Duration) {
	m.skew = pick[time.Duration](d, -1, 1) * d.upTo(pick(d, 5*time.Second, 10*time.Minute, 48*time.Hour))
	m.lowestSkew = min(m.lowestSkew, m.skew)
}

// stepClock restarts a machine with its wall clock further ahead.
func (w *world) stepClock(m *machine, d dice, length time.Duration) {
	m.skew += d.upTo(pick(d, 5*time.Second, 2*time.Hour))
	w.restart(m, length)
}

func fillDisk(w *world, m *machine, _ dice, length time.Duration) {
	w.extend(&m.drive.fullUntil, length)
}

func failDisk(w *world, m *machine, _ dice, length time.Duration) {
	w.extend(&m.drive.failingUntil, length)
}

func slowDisk(w *world, m *machine, _ dice, length time.Duration) {
	w.extend(&m.drive.slowUntil, length)
}

// hangDisk lets half of all hangs go unnoticed, as one that spares the node's probe would.
func hangDisk(w *world, m *machine, d dice, length time.Duration) {
	if now := time.Now(); !now.Before(m.drive.hungUntil) {
		m.drive.silentSince = pick(d, now, time.Time{})
	}
	w.extend(&m.drive.hungUntil, length)
}

func (w *world) restart(m *machine, length time.Duration) {
	m.kill()
	w.extend(&w.healedAt, length+1)
	w.after(length, func() { w.boot(m) })
}

func (w *world) losePower(m *machine, d dice, length time.Duration) {
	w.restart(m, length)
	m.drive.cutPower(d)
}

func (w *world) blackOut(_ *machine, d dice, length time.Duration) {
	w.stopLedger(nil, d, length)
	for _, m := range w.machines {
		if m.process != nil {
			w.restart(m, d.upTo(length))
		}
		m.drive.cutPower(d)
	}
}

// destroy leaves a drive with other files, unless that would take the last
// copy of something that no system could then get back.
func (w *world) destroy(v *drive, left files) bool {
	if slices.ContainsFunc(v.durable.without(left), func(it *item) bool {
		return !left.holds(it.hash) && w.oracle.isIrreplaceable(v, it)
	}) {
		w.note("fault withheld", "", "")
		return false
	}
	w.leaveDrive(v, left)
	return true
}

func (w *world) leaveDrive(v *drive, left files) {
	for _, it := range v.durable.without(left) {
		v.destroyed[it.hash], v.struckAt[it.hash] = w.oracle.state.Revision, time.Now()
	}
	v.durable = maps.Clone(left)
}

func (w *world) swapDisk(m *machine, left files, length time.Duration) {
	if w.destroy(m.drive, left) {
		m.drive.visible, m.forgotAt = maps.Clone(left), time.Now()
		w.restart(m, length)
	}
}

// rot flips a bit in a file. Half of the time it goes on to the same file on
// the other machines, as far as destroy allows.
func (w *world) rot(m *machine, d dice, _ time.Duration) {
	names := m.drive.durable.names()
	if len(names) == 0 {
		return
	}
	// Manifests are few and can never be made again, so they get more than their share.
	isManifest := func(it *item) bool { return it.kind == aManifest }
	manifests := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !slices.ContainsFunc(m.drive.durable[name].items, isManifest)
	})
	if len(manifests) > 0 && d.chance(0.3) {
		names = manifests
	}
	name := pick(d, names...)
	if d.chance(0.3) {
		c := w.newClient("reader")
		w.spawn(func() { c.readShardsOf(m) })
	}
	for _, victim := range pick(d, []*machine{m}, w.machines) {
		w.rotFile(victim, name, d)
	}
}

func (w *world) rotFile(m *machine, name string, d dice) {
	v := m.drive
	if v.durable[name] == nil || v.visible[name] != v.durable[name] {
		return
	}
	// A file whose removal is not synced yet is no copy to fall back on.
	left := maps.Clone(v.durable)
	maps.DeleteFunc(left, func(name string, _ *content) bool { return v.visible[name] == nil })
	data := flipBit(left[name].data, d)
	names := slices.DeleteFunc(left.names(), func(other string) bool {
		return other != name && !left[other].isSameFile(left[name])
	})
	for _, name := range names {
		if v.visible[name] != v.durable[name] {
			return
		}
		old, c := left[name], w.oracle.identify(name, data)
		left[name] = c
		rotted := slices.DeleteFunc(slices.Clone(old.items), func(it *item) bool { return slices.Contains(c.items, it) })
		c.rotted = slices.Concat(old.rotted, rotted)
		if len(old.rotted) > 0 {
			c.readAt = old.readAt
		}
	}
	if w.destroy(v, left) {
		for _, name := range names {
			v.visible[name] = left[name]
			m.noteDamage(name)
			if name == "depositions" {
				m.forgotAt = time.Now()
			}
		}
	}
}

// loseNode takes a machine away for good, and adds one if too few are left.
func (w *world) loseNode(m *machine, d dice, _ time.Duration) {
	if len(w.machines) >= w.maxMachines() || !w.destroy(m.drive, files{}) {
		return
	}
	m.scrap()
	left := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.lost || m.leaving })
	if len(left) < 3 || d.chance(0.3) {
		w.addMachine()
	}
}

func (w *world) ends() []string {
	ends := []string{theLedger, theClients}
	for _, m := range w.machines {
		ends = append(ends, m.name)
	}
	if w.panel != nil {
		for _, m := range w.panel.seats {
			ends = append(ends, m.name)
		}
	}
	return ends
}

func (w *world) cut(l link, length time.Duration) {
	until := w.cuts[l]
	w.extend(&until, length)
	w.cuts[l] = until
}

// partition puts a machine and a few others on one side. Clients may reach both.
func (w *world) partition(m *machine, d dice, length time.Duration) {
	side := map[string]bool{}
	for _, end := range w.ends() {
		side[end] = end == m.name || d.chance(0.2)
	}
	spared := pick(d, theClients, "")
	for _, from := range w.ends() {
		for _, to := range w.ends() {
			if side[from] != side[to] && from != spared && to != spared {
				w.cut(link{from, to}, length)
			}
		}
	}
}

func (w *world) cutOneWay(m *machine, d dice, length time.Duration) {
	deaf := d.chance(0.5)
	for _, end := range w.ends() {
		l := link{m.name, end}
		if deaf {
			l = link{end, m.name}
		}
		if end != m.name && d.chance(0.7) {
			w.cut(l, length)
		}
	}
}

func (w *world) stopLedger(_ *machine, _ dice, length time.Duration) {
	w.oracle.noteOutage(length)
	for _, m := range w.machines {
		w.cut(link{m.name, theLedger}, length)
		w.cut(link{theLedger, m.name}, length)
	}
}

func (w *world) abandonNewest(m *machine, d dice, _ time.Duration) {
	n := w.oracle.state.Newest
	if d.chance(0.5) {
		c := w.newClient("operator")
		w.spawn(func() { c.abandon(m, n) })
	}
}
