package remote

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOneNodeCannotPushOutAnothersListing(t *testing.T) {
	honest := Listing{"node-1", []api.Address{{Name: "node-4", URL: "https://four"}}}
	listings := []Listing{honest}
	for i := range 2 * maxListings {
		listings, _ = withListing(listings, Listing{
			"liar", []api.Address{{Name: "node-4", URL: fmt.Sprint("https://false-", i)}},
		})
	}
	if len(listings) != 2 || !slices.Equal(listings[1].Nodes, honest.Nodes) {
		t.Errorf("%+v", listings)
	}
}

func TestAListThatDoesNotChangeIsWrittenOnlyTwice(t *testing.T) {
	var listings []Listing
	for i, want := range []bool{true, true, false, false} {
		var changed bool
		listings, changed = withListing(listings, Listing{
			round.NodeName(fmt.Sprint("node-", i)), []api.Address{{Name: "node-1"}},
		})
		if changed != want {
			t.Errorf("listing %d: changed is %v", i, changed)
		}
	}
}

func TestOnlyAGroupThatTwoNodesNamedIsAskedFirst(t *testing.T) {
	group, liar := []api.Address{{Name: "a"}, {Name: "b"}, {Name: "c"}}, []api.Address{{Name: "c"}}
	if got := agreedGroup([]Listing{{"c", liar}, {"a", group}}); got != nil {
		t.Errorf("one node's word made the bank prefer %v", got)
	}
	if got := agreedGroup([]Listing{{"c", liar}, {"a", group}, {"b", group}}); !slices.Equal(got, group) {
		t.Errorf("the bank prefers %v", got)
	}
}
