package control

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// Bug 193.
func TestASupersededNodeSaysSoAndJoinsAgainUnlessAnotherHasItsAddress(t *testing.T) {
	for name, tc := range map[string]struct {
		atItsAddress *api.Health
		waits        time.Duration
	}{
		"it answers itself": {&api.Health{Problem: supersededProblem}, 0},
		"nobody answers":    {nil, unansweredRejoin - time.Second},
		"the other answers": {&api.Health{}, never},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				a := x.prepare("a", blobstest.New())
				a.join()
				x.answerFor("a", tc.atItsAddress)
				other := a.View.Self
				other.AckKey, _, _ = ed25519.GenerateKey(nil)
				x.Commit(func(s *rules.State) (*rules.Change, error) { return s.Join(other), nil })
				if tc.waits > 0 {
					go a.watchNeighbours(x.Context())
					pass(tc.waits)
				}
				if got := a.Problem(); got != supersededProblem {
					t.Fatalf("its problem is %q", got)
				}
				if tc.waits == 0 {
					go a.watchNeighbours(x.Context())
				} else if tc.waits == never {
					x.answerFor("a", &api.Health{Problem: supersededProblem}) // The address comes back.
				}
				pass(10 * time.Second)
				me, _ := x.State().Node("a")
				if a.Problem() != "" || !me.AckKey.Equal(a.View.Self.AckKey) || me.Incarnation != a.View.Incarnation() {
					t.Errorf("it has not joined again: %q, incarnation %d, %+v", a.Problem(), a.View.Incarnation(), me)
				}
			})
		})
	}
}

// Nobody answers at the node's address, and the other process takes the name back each time, so it must be running.
func TestAStrayProcessStopsTakingTheNodesName(t *testing.T) {
	if knownbug.Stands(t, "bug 193", "it has voided the other's acks ten times") {
		return
	}
	withCluster(t, 3, nil, func(x *cluster) {
		stray := x.prepare("a", blobstest.New())
		stray.join()
		x.answerFor("a", nil)
		go stray.watchNeighbours(x.Context())
		other := stray.View.Self
		other.AckKey, _, _ = ed25519.GenerateKey(nil)
		for range 10 {
			x.Commit(func(s *rules.State) (*rules.Change, error) { return s.Join(other), nil })
			pass(2 * unansweredRejoin)
			if stray.View.IsSuperseded() {
				return
			}
		}
		t.Error("it has voided the other's acks ten times")
	})
}
