package round_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestWhatEachNodeDoesInARound(t *testing.T) {
	literal := residue.Literal{
		Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1,
	}
	r := &round.Round{
		Key: round.Key{Residue: literal}, Params: must.Get(residue.New(literal)),
		Groups:         [][]round.ReplicaSet{{{"a"}, {"a"}}, {{"b"}, {"c"}}},
		ResultReplicas: []round.ReplicaSet{{"d"}, {"a"}},
	}
	for node, want := range map[round.NodeName]struct {
		groups      []int
		pieces      int
		servesFirst bool
	}{"a": {[]int{0}, 2, true}, "c": {[]int{1}, 1, false}, "d": {nil, 0, true}} {
		uploadBytes, _ := r.BytesAt(node)
		if !slices.Equal(r.GroupsOf(node), want.groups) || uploadBytes != want.pieces*r.PieceBytes(0) ||
			r.Serves(node, 0) != want.servesFirst {
			t.Errorf("%s is in the groups %v, takes %d bytes, and serves the first shard: %v",
				node, r.GroupsOf(node), uploadBytes, r.Serves(node, 0))
		}
	}
}

func TestIdsAndNamesHaveTheirExactLengths(t *testing.T) {
	for digits, isSound := range map[int]bool{30: false, 32: true} {
		if err := new(round.KeyID).UnmarshalText([]byte(strings.Repeat("a", digits))); (err == nil) != isSound {
			t.Errorf("a key's id of %d digits gives %v", digits, err)
		}
	}
	if err := round.CheckNames([]string{strings.Repeat("a", round.MaxNameBytes)}, strings.Clone); err != nil {
		t.Error(err)
	}
}
