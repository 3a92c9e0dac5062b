package recovery

import (
	"maps"
	"slices"
)

// Announcements is what a node has on its disk about overrides that were about to be carried out: for each node that
// announced one, the term that its new ledger was to leap from. A voter that stops before it has joined that ledger
// is thus not taken for one that has missed nothing. The map is never changed in place.
//
// A node also notes its own announcement, unless that gives up rounds, and deletes the note before the new ledger
// runs. So while it has the note, its override has come to nothing. An empty disk lacks it, and so does an old
// one, unless that was copied just then. So an override rests on such a note only if the disks are current.
type Announcements map[string]uint64

// With adds an announcement.
func (as Announcements) With(name string, term uint64) Announcements {
	next := Announcements{}
	maps.Copy(next, as)
	next[name] = max(as[name], term)
	return next
}

// OnVoting returns what a node keeps when it starts to vote with a log that ends at last.
// If its own override has come to nothing, the other voters may have yet to hear that.
func (as Announcements) OnVoting(self string, last Position) Announcements {
	if term, ok := as[self]; ok && last.Term <= term {
		return Announcements{self: term}
	}
	return nil
}

// MayHoldWrites reports whether a node has a log, or a damaged one.
func (r Report) MayHoldWrites() bool { return r.Log != nil && (r.Log.Last.Index > 0 || r.Damaged) }

// announcers names the nodes that have announced an override, unless the newest log is from a later term, and so
// shows how the ledger went on. Those that do not show that they have not carried it out are unaccounted for.
func announcers(heard map[string]Report, newest Position) (all, unaccounted []string) {
	var open Announcements
	for _, r := range heard {
		for name, term := range r.Announcements {
			if newest.Term <= term && r.Log != nil {
				open = open.With(name, term)
			}
		}
	}
	all = slices.Sorted(maps.Keys(open))
	return all, slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		return heard[name].Announcements[name] >= open[name]
	})
}
