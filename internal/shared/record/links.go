package record

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Every manifest names the one before it. A bank that was away for thousands of rounds would
// need thousands of calls to follow that chain, so a manifest also has shortcuts to a few older
// ones. Each step along them at least halves the distance that is left, as in a skip list.

// maxShortcuts is one for each bit of a round's number.
const maxShortcuts = 64

// Links returns the earlier manifests that m names, the newest first.
func (m *Manifest) Links() []round.Link {
	if m.Previous == 0 {
		return nil
	}
	return append([]round.Link{{Round: m.Previous, Manifest: m.PreviousManifest}}, m.Shortcuts...)
}

// ShortcutsOf returns the shortcuts of round n, given the round before it and that round's links.
// For each power of two, round n links to the last round that was published at or before the
// largest multiple of that power below n.
func ShortcutsOf(n, previous round.Number, linksOfPrevious []round.Link) (shortcuts []round.Link) {
	for mark := n - 1; mark > 0; mark &= mark - 1 {
		i := slices.IndexFunc(linksOfPrevious, func(l round.Link) bool { return l.Round <= mark })
		if mark < previous && i >= 0 && !slices.Contains(shortcuts, linksOfPrevious[i]) {
			shortcuts = append(shortcuts, linksOfPrevious[i])
		}
	}
	return shortcuts
}

// LinkTowards returns m's link that leads furthest back without passing round n.
func (m *Manifest) LinkTowards(n round.Number) (round.Link, bool) {
	for _, link := range slices.Backward(m.Links()) {
		if link.Round >= n {
			return link, true
		}
	}
	return round.Link{}, false
}

func (m *Manifest) shortcutsLeadBack() bool {
	later := m.Previous
	for _, link := range m.Shortcuts {
		if link.Round >= later {
			return false
		}
		later = link.Round
	}
	return len(m.Shortcuts) <= maxShortcuts
}
