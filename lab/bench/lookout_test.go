package bench

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Two faults are due, and only the one that named node a is carried out.
func TestOneOutageDoesNotPassForTwoFaults(t *testing.T) {
	v := &vigil{blamed: map[round.NodeName]bool{}, awaited: map[round.NodeName]int{}}
	done, omitted := []round.NodeName{"a"}, []round.NodeName{"b"}
	v.await(done, +1)
	v.await(omitted, +1)
	if v.blame("a", omitted) || !v.blame("a", done) {
		t.Error("the outage went to the fault that saw it first")
	}
	if v.await(done, -1); v.blame("a", omitted) {
		t.Error("the outage counted again")
	}
	if !v.blame("c", omitted) {
		t.Error("an operator may choose a node that was not named")
	}
}
