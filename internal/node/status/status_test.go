package status

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// surveyed lists nodes a, b, c and so on. A nil health is that of a node that did not answer.
func surveyed(healths ...*api.Health) (nodes []api.NodeStatus) {
	for i, health := range healths {
		nodes = append(nodes, api.NodeStatus{Address: api.Address{Name: round.NodeName(rune('a' + i))}, Health: health})
	}
	return nodes
}

func TestACertificateIsReportedUntilItIsRenewedOrLongUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Log: slog.New(slog.DiscardHandler)})
		north := identity.Identity{Role: identity.Bank, Name: "north"}
		south := identity.Identity{Role: identity.Bank, Name: "south"}
		want := func(when string, owners ...identity.Identity) {
			t.Helper()
			got := s.expiries.list()
			if !slices.EqualFunc(got, owners, func(e api.Expiry, h identity.Identity) bool { return e.Owner == h.String() }) {
				t.Errorf("%s the list is %v", when, got)
			}
		}
		s.SawCertificate(north, time.Now().Add(identity.RenewWithin/2))
		s.SawCertificate(south, time.Now().Add(identity.RenewWithin/3))
		want("at first", south, north)
		s.SawCertificate(south, time.Now().Add(identity.DefaultLifetime))
		want("after a renewal", north)
		time.Sleep(expiryMemory + time.Second)
		want("a day later")
	})
}

func TestWarningsNameEachBankAndVersionOnce(t *testing.T) {
	if got := warnings(surveyed(&api.Health{Version: "v1"}, &api.Health{Version: "v1"}, nil)); got != nil {
		t.Errorf("a cluster with nothing to attend to has the warnings %q", got)
	}
	throttled := []round.Bank{"north"}
	got := warnings(surveyed(&api.Health{Version: "v2", Throttled: throttled},
		&api.Health{Version: "v1", Throttled: throttled}, &api.Health{Version: "v1"}))
	if len(got) != 2 || !strings.HasSuffix(got[0], ": north.") || !strings.Contains(got[1], ": v1, v2.") {
		t.Errorf("the warnings are %q", got)
	}
}

func TestAPieceIsLostOnlyIfTwoReplicasLackOne(t *testing.T) {
	r := &round.Round{Number: 1, Groups: [][]round.ReplicaSet{{{"a", "b", "c"}}}}
	lacking := func(banks ...round.Bank) *api.Health {
		h := &api.Health{}
		for _, bank := range banks {
			h.Lacking = append(h.Lacking, api.Lack{Round: 1, Bank: bank})
		}
		return h
	}
	for _, tc := range []struct {
		nodes []api.NodeStatus
		want  string
	}{
		{surveyed(lacking("north", "south"), lacking(), lacking()), ""},
		{surveyed(lacking("north"), lacking("south"), lacking()), "every copy is gone"},
		{surveyed(lacking("north"), lacking("north"), nil), "unless c comes back"},
	} {
		if got := lostPieces(&rules.State{}, r, tc.nodes); !strings.Contains(got, tc.want) || tc.want == "" && got != "" {
			t.Errorf("got %q, want %q", got, tc.want)
		}
	}
}

func TestAPieceIsNotCalledGoneWhileItsReplicaIsStarting(t *testing.T) {
	r := &round.Round{Number: 1, Groups: [][]round.ReplicaSet{{{"a", "b", "c"}}}}
	lacking := &api.Health{Lacking: []api.Lack{{Round: 1, Bank: "north"}}}
	starting := &api.Health{Problem: "it is starting, and has not caught up with the ledger"}
	if got := lostPieces(&rules.State{}, r, surveyed(lacking, lacking, starting)); strings.Contains(got, "is gone") {
		t.Errorf("the third replica may have the piece, and the status says %q", got)
	}
	starting.Lacking = []api.Lack{{Round: 1, Shard: 1, Bank: "south"}}
	if got := lostPieces(&rules.State{}, r, surveyed(lacking, lacking, starting)); strings.Contains(got, "is gone") {
		t.Errorf("the third replica lacks only another piece, and the status says %q", got)
	}
}

func TestReceiptsOfOtherGroupsAreCountedByTheirOwnNodes(t *testing.T) {
	r := &round.Round{Number: 2, Phase: round.Open, Groups: make([][]round.ReplicaSet, 2)}
	state := (&rules.State{Followed: []int{0}}).Copy()
	for _, bank := range []round.Bank{"x", "y", "z"} {
		state.AddReceipt(&record.Receipt{Round: 2, Entry: record.Entry{Bank: bank}})
	}
	nodes := surveyed(
		&api.Health{Round: 2, Receipts: map[int]int{0: 50, 1: 4}}, // The view itself knows group 0.
		&api.Health{Round: 2, Receipts: map[int]int{1: 5}},
		&api.Health{Round: 1, Receipts: map[int]int{1: 60}}, // This node is still in the last round.
	)
	if got := receiptCount(state, r, nil, nodes); got != 3+5 {
		t.Errorf("counted %d receipts", got)
	}
}

// A survey from before the call could say that a disk may be taken away, although one just has been.
func TestNobodySharesAReadThatBeganBeforeItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharedRead[time.Time]
		read := func() time.Time { defer time.Sleep(time.Second); return time.Now() }
		go shared.get(read)
		time.Sleep(time.Second / 2)
		if called := time.Now(); shared.get(read).Before(called) {
			t.Error("the read is older than the call")
		}
	})
}
