package record

import (
	"slices"
	"testing"
)

// Bug 210. A node may send a signature twice. Anything else is damage, and says nothing of what its disk has.
func TestConsentsCoverRepeatsAndNoDamage(t *testing.T) {
	all := Consents{"alder": {Unpublished: 1}, "birch": {Unpublished: 2}}
	twice := slices.Concat(all.Bytes(), Consents{"alder": all["alder"]}.Bytes())
	if !all.Covers(twice) {
		t.Error("a repeat is taken for damage")
	}
	if all.Covers(twice[:len(twice)-1]) || all.Covers(Consents{"cedar": {}}.Bytes()) {
		t.Error("an answer that is cut short, or has another bank, is covered")
	}
	for i := range twice {
		damaged := slices.Clone(twice)
		if damaged[i] ^= 1; all.Covers(damaged) {
			t.Errorf("an answer with byte %d damaged is covered", i)
		}
	}
}
