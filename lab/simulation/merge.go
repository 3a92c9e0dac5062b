package simulation

import (
	"slices"
	"time"
)

// merge is a node's write of a bundle of manifests, and its removal of the parts
// straight after. Rot in between is no different from rot a moment later: the
// node cannot know of it, and the parts are as good as gone.
//
// It is over as soon as one of those operations fails, or any time passes
// without one. From then on a part is a copy like any other.
type merge struct {
	name   string
	items  []*item
	rotted []*item
	// busy is true during an operation, and doneAt is when the last one succeeded.
	busy   bool
	doneAt time.Time
}

// merging returns the merge that is under way on a machine, or nil.
func (m *machine) merging() *merge {
	if m.process == nil {
		return nil
	}
	if g := m.process.merge; g != nil && (g.busy || g.doneAt.Equal(time.Now())) {
		return g
	}
	return nil
}

// step marks an operation as part of the merge, until its result is known.
func (g *merge) step() (done func(*error)) {
	g.busy = true
	return func(err *error) {
		if g.busy, g.doneAt = false, (time.Time{}); *err == nil {
			g.doneAt = time.Now()
		}
	}
}

// hasPart reports whether a file is one of those that went into the bundle.
func (g *merge) hasPart(name string, c *content) bool {
	return g != nil && name != g.name && c != nil && len(c.items) == 1 && slices.Contains(g.items, c.items[0])
}

// dooms reports whether a manifest has rotted in the bundle, while its part may remain.
func (g *merge) dooms(it *item) bool { return g != nil && slices.Contains(g.rotted, it) }
