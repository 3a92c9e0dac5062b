package view

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// NoteSilentZones replaces the list of the zones in which no node answers this one.
func (v *View) NoteSilentZones(zones []string) { v.silentZones.Store(&zones) }

// SilentZones returns that list, which the caller must not change. It is this node's own, and not in the ledger.
func (v *View) SilentZones() []string {
	if zones := cmp.Or(v.FirstModel, v).silentZones.Load(); zones != nil {
		return *zones
	}
	return nil
}

// IsInSilentZone reports whether a node is in one of those zones.
func (v *View) IsInSilentZone(node round.Node) bool {
	return slices.Contains(v.SilentZones(), node.Zone)
}

// NoteUnfitNeighbour records whether some node that this one watches is failing, and has yet to be marked down.
func (v *View) NoteUnfitNeighbour(isUnfit bool) { v.unfitNeighbour.Store(isUnfit) }

// HasUnfitNeighbour tells that to every model.
func (v *View) HasUnfitNeighbour() bool { return cmp.Or(v.FirstModel, v).unfitNeighbour.Load() }
