package simulation

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// HolderFaults may strike any number of holders at once, since they only keep them away for a while.
var HolderFaults = []Fault{
	{
		"holder killed", onHolder(func(w *world, m *holderMachine, _ dice, length time.Duration) {
			w.restartHolder(m, length)
		}),
	},
	{"holder loses power", onHolder((*world).cutHoldersPower)},
	{"all holders lose power", onHolder(func(w *world, _ *holderMachine, d dice, length time.Duration) {
		for _, m := range w.panel.seats {
			w.cutHoldersPower(m, d, d.upTo(length))
		}
	})},
	{
		"holder paused", onHolder(func(w *world, m *holderMachine, d dice, length time.Duration) {
			pause(w, m.machine, d, length)
		}),
	},
	{
		"holder cut off", onHolder(func(w *world, m *holderMachine, d dice, length time.Duration) {
			w.partition(m.machine, d, length)
		}),
	},
	{
		"holder cut one way", onHolder(func(w *world, m *holderMachine, d dice, length time.Duration) {
			w.cutOneWay(m.machine, d, length)
		}),
	},
	{
		"holder's disk fails",
		onHolder(func(w *world, m *holderMachine, _ dice, length time.Duration) { w.extend(&m.disk.failingUntil, length) }),
	},
	{"node cut off from holders", cutFrom(func(end string) bool { return strings.HasPrefix(end, "holder") })},
}

// holderDiskFaults strike only the weak holder, since one that forgets its pledge counts as corrupt.
var holderDiskFaults = []Fault{
	{"holder's old disk", onWeakHolder(func(m *holderMachine) holderFileSet { return m.disk.backup })},
	{"holder's empty disk", onWeakHolder(func(m *holderMachine) holderFileSet { m.lost = true; return holderFileSet{} })},
}

// onHolder strikes a holder now, or in the middle of one of its next writes.
func onHolder(strike func(*world, *holderMachine, dice, time.Duration)) func(*world, *machine, dice, time.Duration) {
	return func(w *world, _ *machine, d dice, length time.Duration) {
		m := pick(d, w.panel.seats...)
		if d.chance(0.5) {
			m.disk.backup = m.disk.durable.clone()
		}
		switch {
		case m.process == nil:
		case d.chance(0.5):
			strike(w, m, d, length)
		default:
			m.process.trap = &trap{opPut, 1 + d.IntN(6), func() {
				w.note("holder struck while writing", m.name, "")
				strike(w, m, d, length)
			}}
		}
	}
}

func onWeakHolder(left func(*holderMachine) holderFileSet) func(*world, *machine, dice, time.Duration) {
	return func(w *world, _ *machine, _ dice, length time.Duration) {
		if m := w.panel.seats[w.Holders.Weak]; m.process != nil {
			w.restartHolder(m, length)
			files := left(m)
			m.disk.visible, m.disk.durable, m.disk.swapped = files.clone(), files.clone(), true
		}
	}
}

func (w *world) restartHolder(m *holderMachine, length time.Duration) {
	if m.process != nil {
		m.kill()
		w.extend(&w.healedAt, length+1)
		w.after(length, func() { w.bootHolder(m) })
	}
}

// cutHoldersPower keeps or drops each write and each removal that was not synced.
func (w *world) cutHoldersPower(m *holderMachine, d dice, length time.Duration) {
	w.restartHolder(m, length)
	v := m.disk
	for _, path := range append(v.visible.paths(), v.durable.paths()...) {
		if d.chance(0.3) {
			v.sync(path)
		}
	}
	for _, path := range v.durable.paths() {
		if _, has := v.durable[filepath.Dir(path)]; !has && path != holderDir {
			delete(v.durable, path) // with its folder
		}
	}
	v.visible = v.durable.clone()
}

// keepWeakHolderAway cuts the weak holder off until the last round has published.
func (w *world) keepWeakHolderAway() {
	m, d := w.panel.seats[w.Holders.Weak], w.dice("weak holder")
	w.harmed = true
	w.note("handicap: one holder less", m.name, "")
	for w.oracle.state.Latest < w.lastRound {
		cutFrom(func(string) bool { return true })(w, m.machine, d, 2*time.Second)
		if !w.sleep(w.ctx, time.Second) {
			return
		}
	}
}

// holderFileSet has files by their paths. A folder is there too, with no content.
type holderFileSet map[string][]byte

func (f holderFileSet) clone() holderFileSet { return maps.Clone(f) }
func (f holderFileSet) paths() []string      { return slices.Sorted(maps.Keys(f)) }

// holderDrive is a holder's disk. Its sets of files mean what a drive's do.
type holderDrive struct {
	visible, durable, backup holderFileSet
	failingUntil             time.Time
	// failsPledgeSync makes the next write of a pledge fail when it is visible, and not yet durable.
	failsPledgeSync bool
	// swapped is set once it has been replaced by an old or an empty one.
	swapped bool
	// steps counts its writes, so that two at one instant need not fail together.
	steps uint64
}

func newHolderDrive() *holderDrive {
	return &holderDrive{visible: holderFileSet{}, durable: holderFileSet{}}
}

func (v *holderDrive) sync(path string) {
	if data, has := v.visible[path]; has {
		v.durable[path] = data
	} else {
		delete(v.durable, path)
	}
}

// holderFiles is holder.Files. It takes no time, because a holder has locks while it
// writes, and a simulated clock cannot move while anybody waits for a lock.
type holderFiles struct {
	*process
	m *holderMachine
}

// step is a moment in a write at which the disk may fail, or the holder be struck.
func (f holderFiles) step(path string) error {
	if t := f.trap; t != nil && !f.dead() && f.w.stormy {
		t.legs--
		if t.legs == 0 {
			t.spring()
		}
	}
	if f.dead() {
		return errDead
	}
	f.m.disk.steps++
	d := newDice(f.w.dice(f.name, path).Uint64(), f.m.disk.steps)
	if f.w.mishap(d) || d.chance(0.5) && time.Now().Before(f.m.disk.failingUntil) {
		f.w.note("holder's write failed", f.name, path)
		return errIO
	}
	return nil
}

func (f holderFiles) Read(path string) ([]byte, error) {
	defer f.enter()()
	data, has := f.m.disk.visible[path]
	if !has {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data), nil
}

func (f holderFiles) ReadSecret(path string) ([]byte, error) { return f.Read(path) }

func (f holderFiles) List(folder string) (names []string, err error) {
	defer f.enter()()
	if _, has := f.m.disk.visible[folder]; !has {
		return nil, fs.ErrNotExist
	}
	for _, path := range f.m.disk.visible.paths() {
		if filepath.Dir(path) == folder {
			names = append(names, filepath.Base(path))
		}
	}
	return names, nil
}

// MkdirAll leaves a folder that it finds as it is, as package durable does.
func (f holderFiles) MkdirAll(folder string) error {
	if _, err := f.List(folder); err == nil || folder == "." {
		return nil
	}
	if err := f.MkdirAll(filepath.Dir(folder)); err != nil {
		return err
	}
	return f.Replace(folder, nil)
}

func (f holderFiles) Create(path string, data []byte) error {
	if _, err := f.Read(path); err == nil {
		return fs.ErrExist
	}
	return f.Replace(path, data)
}

// Replace makes a file visible and then durable. It may fail before either or between.
func (f holderFiles) Replace(path string, data []byte) error {
	defer f.enter()()
	v := f.m.disk
	if err := f.step(path); err != nil {
		return err
	}
	if _, has := v.visible[filepath.Dir(path)]; !has && path != holderDir {
		return fs.ErrNotExist
	}
	v.visible[path] = slices.Clone(data)
	if v.failsPledgeSync && filepath.Dir(path) == filepath.Join(holderDir, "pledges") {
		v.failsPledgeSync = false
		f.w.note("pledge's sync failed", f.name, path)
		return errIO
	}
	if err := f.step(path); err != nil {
		return err
	}
	v.sync(path)
	return nil
}

func (f holderFiles) Sync(folder string) error {
	defer f.enter()()
	v := f.m.disk
	if err := f.step(folder); err != nil {
		return err
	}
	for _, path := range append(v.visible.paths(), v.durable.paths()...) {
		if filepath.Dir(path) == folder {
			v.sync(path)
		}
	}
	return nil
}

func (f holderFiles) RemoveAll(folder string) error {
	defer f.enter()()
	if err := f.step(folder); err != nil {
		return err
	}
	maps.DeleteFunc(f.m.disk.visible, func(path string, _ []byte) bool {
		return path == folder || filepath.Dir(path) == folder
	})
	return nil
}

// synced returns the files that are sure to outlast a loss of power, which takes their folders too.
func (v *holderDrive) synced() holderFileSet {
	left := v.durable.clone()
	maps.DeleteFunc(left, func(path string, _ []byte) bool {
		_, hasFolder := v.durable[filepath.Dir(path)]
		_, isVisible := v.visible[path]
		return !hasFolder || !isVisible
	})
	return left
}
