package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/control"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func expectSaid(t *testing.T, said, want string) {
	t.Helper()
	if !strings.Contains(said, want) {
		t.Errorf("the status says %q, want %q", said, want)
	}
}

// Bug 429.
func TestTheStatusSaysWhoseSignatureDoesNotCount(t *testing.T) {
	nodetest.WithCluster(t, 3, nil, func(x *nodetest.Cluster) {
		x.Receive(0)
		x.Step()
		state := *x.State()
		r, reports := state.Current(), map[round.NodeName]*rules.Report{}
		for _, node := range state.Nodes {
			reports[node.Name] = &rules.Report{Incarnation: node.Incarnation, Results: map[int]round.Result{}}
			for shard := range r.Shards() {
				reports[node.Name].Results[shard] = round.Result{Sum: round.Hash{1}}
			}
		}
		state.Reports = map[round.Number]map[round.NodeName]*rules.Report{r.Number: reports}
		expectSaid(t, whyUnpublished(&state, r, time.Now()), "that of "+string(state.Nodes[0].Name)+" does not count")
	})
}

func TestARoundThatIsDueIsNotSaidToOpenInNoTime(t *testing.T) {
	expectSaid(t, whyUnopened(2, time.Minute, nil), "opens in 1m0s")
	expectSaid(t, whyUnopened(2, -time.Minute, nil), "once two nodes")
	expectSaid(t, whyUnopened(2, -time.Minute, errors.New("too few nodes")), "cannot open: too few nodes")
}

// Bug 436.
func TestTheStatusDoesNotWaitForARevokedBank(t *testing.T) {
	nodetest.WithCluster(t, 3, nil, func(x *nodetest.Cluster) {
		x.Receive(0)
		for _, member := range x.Genesis.Members[2:] {
			x.Order(policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: string(member.Bank)}})
		}
		view := x.Prepare(x.State().Nodes[0].Name, blobstest.New()).View
		s := New(Config{View: view, Control: control.New(control.Config{View: view})})
		expectSaid(t, s.why(x.State(), &api.Status{Receipts: 1}), "after 1 more receipt.")
	})
}
