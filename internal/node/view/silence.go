package view

import (
	"cmp"
	"slices"
	"time"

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

// NoteCutZones replaces the silent zones that a third one reaches, each with the time since when that has been so.
func (v *View) NoteCutZones(since map[string]time.Time) { v.cutZones.Store(&since) }

// CutZones returns those, which the caller must not change.
func (v *View) CutZones() map[string]time.Time {
	if since := cmp.Or(v.FirstModel, v).cutZones.Load(); since != nil {
		return *since
	}
	return nil
}
