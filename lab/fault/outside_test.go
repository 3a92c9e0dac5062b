package fault

import (
	"testing"
)

// Two faults are due, and only the one that named node a is carried out.
func TestOneOutageDoesNotPassForTwoFaults(t *testing.T) {
	v := &Outside{blamed: map[string]bool{}, named: map[string]int{}}
	done, omitted := []string{"a"}, []string{"b"}
	v.countNamed(done, +1)
	v.countNamed(omitted, +1)
	if v.blame("a", omitted) || !v.blame("a", done) {
		t.Error("the outage went to the fault that saw it first")
	}
	v.countNamed(done, -1)
	if v.blame("a", omitted) {
		t.Error("the outage counted again")
	}
	if !v.blame("c", omitted) {
		t.Error("an operator may choose a node that was not named")
	}
}
