package simulation

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var (
	errIO   = errors.New("input/output error")
	errFull = errors.New("the disk is full")
)

// content is a file's bytes. The oracle knows files by what they hold, not by
// their names.
type content struct {
	data  []byte
	items []*item
	// rotted is what these bytes held before they rotted.
	rotted []*item
	// readAt is when a node was first given these bytes, and so could know if they are rotten.
	readAt time.Time
}

type files map[string]*content

func (f files) names() []string { return slices.Sorted(maps.Keys(f)) }

func (f files) holds(hash round.Hash) bool {
	for _, c := range f {
		if slices.ContainsFunc(c.items, func(it *item) bool { return it.hash == hash }) {
			return true
		}
	}
	return false
}

// heldUntilRot reports whether a file held the item until rot that the node could not know of at some time.
func (f files) heldUntilRot(it *item, at time.Time) bool {
	for _, c := range f {
		if (c.readAt.IsZero() || c.readAt.After(at)) && slices.Contains(c.rotted, it) {
			return true
		}
	}
	return false
}

// without returns the items in the files that others lacks, or has another version of.
func (f files) without(others files) (items []*item) {
	for name, c := range f {
		if others[name] != c {
			items = append(items, c.items...)
		}
	}
	return items
}

// drive is a machine's disk.
type drive struct {
	// visible is what a process sees, and durable what is sure to outlast a
	// power cut. backup is an older copy of durable.
	visible, durable, backup files
	// destroyed has what faults have taken since the node last joined. Until
	// it joins again, the cluster cannot know better than to count on those.
	// With each is the ledger's revision when a sound copy was last struck.
	destroyed map[round.Hash]int64
	// struckAt is when a fault last took each item. A join does not clear it.
	struckAt map[round.Hash]time.Time
	// checked has the items that the running process has read and found sound before it joined.
	// It will not read them again in order to join, so it cannot know if they have rotted since.
	checked map[round.Hash]bool

	fullUntil, failingUntil, slowUntil, hungUntil time.Time
	// silentSince is when the hang began, or zero if the node cannot notice it.
	silentSince time.Time
}

func newDrive() *drive {
	return &drive{
		visible: files{}, durable: files{}, backup: files{},
		destroyed: map[round.Hash]int64{}, struckAt: map[round.Hash]time.Time{},
	}
}

// joined ends the excuse for what faults have destroyed, as far as the node could find that out.
func (v *drive) joined() {
	maps.DeleteFunc(v.destroyed, func(hash round.Hash, _ int64) bool { return !v.checked[hash] || v.durable.holds(hash) })
	v.checked = nil
}

func (v *drive) sync(name string) {
	if c := v.visible[name]; c != nil {
		v.durable[name] = c
		for _, it := range c.items {
			if !slices.Contains(it.keepers, v) {
				it.keepers = append(it.keepers, v)
			}
		}
	} else {
		delete(v.durable, name)
	}
}

func (v *drive) syncAll() {
	v.durable = files{}
	for name := range v.visible {
		v.sync(name)
	}
}

// cutPower keeps or drops each write and each removal that was not synced.
func (v *drive) cutPower(d dice) {
	for _, name := range append(v.visible.names(), v.durable.names()...) {
		if v.visible[name] != v.durable[name] && d.chance(0.3) {
			v.sync(name)
		}
	}
	v.visible = maps.Clone(v.durable)
}

// disk is blobs.Disk, with the contract of package store.
type disk struct{ *process }

func (k disk) wait(kind string, d dice) error {
	length := k.w.latency(d)
	if time.Now().Before(k.drive.slowUntil) {
		length = k.w.delay(length + d.upTo(3*time.Second))
	}
	for time.Now().Before(k.drive.hungUntil) && k.w.sleep(k.ctx, time.Until(k.drive.hungUntil)) {
	}
	return k.leg(k.ctx, kind, d, length)
}

func (k disk) fails(d dice) bool {
	return k.w.mishap(d) || d.chance(0.5) && time.Now().Before(k.drive.failingUntil)
}

func (k disk) Put(name string, data []byte) error { return k.PutAll([]string{name}, [][]byte{data}) }

// PutAll makes some files visible and then durable. It may fail before either or between.
func (k disk) PutAll(names []string, data [][]byte) error {
	defer k.enter()()
	d, v := k.w.dice(k.name, opPut, names[0]), k.drive
	for i, name := range names {
		if err := k.wait(opPut, d); err != nil {
			return err
		}
		if time.Now().Before(v.fullUntil) {
			k.w.note("disk put refused", k.name, name)
			return errFull
		}
		if k.fails(d) {
			k.w.note("disk put failed", k.name, name)
			return errIO
		}
		k.w.oracle.checkNotForged(k.machine, data[i])
		c, old := k.w.oracle.identify(name, slices.Clone(data[i])), v.visible[name]
		v.visible[name] = c
		if old != nil {
			k.w.oracle.checkDeletion(k.machine, name, old, time.Now())
		}
	}
	if err := k.wait(opPut, d); err != nil {
		return err
	}
	if k.fails(d) {
		k.w.note("disk sync failed", k.name, names[0])
		return errIO
	}
	for _, name := range names {
		v.sync(name)
		k.w.note(opPut, k.name, name)
	}
	return k.wait(opPut, d)
}

func (k disk) Get(name string, buf []byte) ([]byte, error) {
	defer k.enter()()
	d := k.w.dice(k.name, opGet, name)
	if err := k.wait(opGet, d); err != nil {
		return nil, err
	}
	c := k.drive.visible[name]
	k.w.note(opGet, k.name, name)
	switch err := k.wait(opGet, d); {
	case err != nil:
		return nil, err
	case c == nil:
		return nil, fs.ErrNotExist
	case k.fails(d):
		k.noteDamage(name)
		return nil, errIO
	}
	if c.readAt.IsZero() {
		c.readAt = time.Now()
	}
	if k.drive.checked != nil && !k.dead() {
		for _, it := range c.items {
			k.drive.checked[it.hash] = true
		}
	}
	if name == "opening" && k.skew > k.lowestSkew {
		k.clockIsWrong = true
	}
	return append(buf[:0], c.data...), nil
}

func (k disk) List(dir string) ([]string, error) {
	defer k.enter()()
	d := k.w.dice(k.name, opList, dir)
	if err := k.wait(opList, d); err != nil {
		return nil, err
	}
	if k.fails(d) {
		return nil, errIO
	}
	var names []string
	for name := range k.drive.visible {
		if rest, inside := strings.CutPrefix(name, dir+"/"); inside || dir == "" || dir == "." {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Remove may stop halfway, and a power cut may undo it.
func (k disk) Remove(path string) error {
	defer k.enter()()
	d, calledAt := k.w.dice(k.name, opRemove, path), time.Now()
	if err := k.wait(opRemove, d); err != nil {
		return err
	}
	for _, name := range k.drive.visible.names() {
		if name != path && !strings.HasPrefix(name, path+"/") {
			continue
		}
		if k.fails(d) {
			return errIO
		}
		k.w.note(opRemove, k.name, name)
		old := k.drive.visible[name]
		delete(k.drive.visible, name)
		k.w.oracle.checkDeletion(k.machine, name, old, calledAt)
		if d.chance(0.5) {
			k.drive.sync(name)
		}
	}
	return k.wait(opRemove, d)
}

// RemoveAll may stop halfway too. A power cut may bring a piece back whole, or with a hole in it.
func (k disk) RemoveAll(names []string) error {
	defer k.enter()()
	d, calledAt := k.w.dice(k.name, opRemove, names[0]), time.Now()
	if err := k.wait(opRemove, d); err != nil {
		return err
	}
	for _, name := range names {
		old := k.drive.visible[name]
		if old == nil {
			continue
		}
		if k.fails(d) {
			return errIO
		}
		k.w.note("covered piece deleted", k.name, name)
		delete(k.drive.visible, name)
		k.w.oracle.checkDeletion(k.machine, name, old, calledAt)
		if d.chance(0.5) {
			k.drive.sync(name)
		} else if d.chance(0.5) {
			k.drive.durable[name] = &content{data: make([]byte, len(old.data))}
		}
	}
	return k.wait(opRemove, d)
}

func (k disk) Silence() time.Duration {
	defer k.enter()()
	if v := k.drive; time.Now().Before(v.hungUntil) && !v.silentSince.IsZero() {
		return time.Since(v.silentSince)
	}
	return 0
}

func (k disk) Free() int64 {
	defer k.enter()()
	if time.Now().Before(k.drive.fullUntil) {
		return 0
	}
	return 1 << 40
}
