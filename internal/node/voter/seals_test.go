package voter

import (
	"errors"
	"net/url"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// sealedCopy has a seal in its database, and perhaps another in an entry that is not known to be committed.
func sealedCopy(t *testing.T, term, index uint64, applied, logged string) *etcdfiles.Copy {
	c := &etcdfiles.Copy{Header: etcdfiles.Header{Seals: []string{applied}}}
	c.Header.At = recovery.Position{Term: term, Index: index}
	c.Log = recovery.Log{}.From(c.Header.At)
	if logged != "" {
		put := &pb.PutRequest{Key: []byte(etcdfiles.SealKey), Value: []byte(logged)}
		data, err := proto.Marshal(&pb.InternalRaftRequest{Put: put})
		must(t, err)
		c.Log.Entries = []*raftpb.Entry{{Term: &term, Index: new(index + 1), Data: data}}
	}
	return c
}

func TestWhichLedgersALogWithASealGivesWayTo(t *testing.T) {
	t.Parallel()
	own := &Voter{copy: sealedCopy(t, 3, 50, "true", "uncommitted")}
	asked, err := url.Parse(own.ownSeal().addTo("https://a/report?log"))
	must(t, err)
	mark := sealIn(asked.Query())
	for name, tc := range map[string]struct {
		other            *etcdfiles.Copy
		isHeard, isTaken bool
	}{
		"it has the seal":               {sealedCopy(t, 4, 60, "true", ""), true, true},
		"it has yet to apply it":        {sealedCopy(t, 3, 49, "earlier", "true"), true, true},
		"it is behind":                  {sealedCopy(t, 3, 40, "earlier", ""), true, false},
		"a forgery":                     {sealedCopy(t, 4, 60, "forged", ""), false, false},
		"one with the seal's hash":      {sealedCopy(t, 4, 60, mark.hash, ""), false, false},
		"one that is in its entries":    {sealedCopy(t, 3, 50, "earlier", "forged"), true, false},
		"an override that lost it":      {sealedCopy(t, recovery.OverrideLeap+4, 60, "earlier", ""), false, false},
		"a restore, or a lossy one too": {sealedCopy(t, recovery.FirstTerm(9)+1, 1, "", ""), true, true},
	} {
		isHeard := !(&Voter{copy: tc.other}).hasPassed(mark)
		isTaken := mark.checkCopy(tc.other, tc.other.Header.At) == nil
		if isHeard != tc.isHeard || isTaken != tc.isTaken {
			t.Errorf("%s: its report counts: %v; its log is taken: %v", name, isHeard, isTaken)
		}
	}
}

// A new epoch needs no seal. So a forger could slip one into a copy, or into Raft, where no source is noted.
func TestAForgedRestoreThatNoNodeToldOfIsNotFollowed(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abk")
	a, b, k := g.start("a", "abk"), g.start("b", "abk"), g.start("k", "abk")
	k.copy = sealedCopy(t, 3, 50, "true", "")
	forged := sealedCopy(t, recovery.FirstTerm(9)+1, 60, "", "")
	if a.ownSeal().checkCopy(forged, recovery.Genesis) == nil {
		t.Error("a takes a copy from an epoch that no report has shown")
	}
	a.known.learn(recovery.Membership{At: forged.Header.At, Members: a.copy.Header.Members})
	g.giveWitnesses(b, forged.Header.At)
	g.giveWitnesses(k, forged.Header.At)
	must(t, g.reports(a, b))
	for _, misled := range []*Voter{g.restart(b), a} {
		if err := g.reports(misled, k); !errors.Is(err, errLacksSeal) {
			t.Errorf("LOST: k follows %s: %v", misled.cfg.Self.Name, err)
		}
	}
}
