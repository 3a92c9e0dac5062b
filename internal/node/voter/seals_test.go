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
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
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

// etcd commits every write before it looks at its quota, and applies none while that is used up.
func TestASealThatEtcdMayHaveRefusedIsNotAskedOfOthers(t *testing.T) {
	t.Parallel()
	own := &Voter{copy: sealedCopy(t, 3, 50, "true", "refused")}
	own.copy.Log.Commit = own.copy.Log.Last().Index
	sound := sealedCopy(t, 4, 60, "true", "")
	mark := own.ownSeal()
	if err := mark.checkCopy(sound, sound.Header.At); err != nil || (&Voter{copy: sound}).hasPassed(mark) {
		t.Errorf("it refuses the true ledger: %v", err)
	}
}

// The revocation of s is dated after its override, as by an operator's fast clock.
func TestASealedRevocationCountsWhateverItsDate(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "aks")
	overridden := recovery.Position{Term: recovery.FirstTerm(9) + 1, Index: 9}
	a, s := g.start("a", "aks"), g.start("s", "aks")
	s.known.adopt(recovery.Membership{At: overridden, Members: s.copy.Header.Members}, true)
	g.giveWitnesses(a, overridden)
	must(t, g.reports(s, a))
	// In the second case k has read the revocation from a later ledger than its log, which may be that of the override.
	for seal, follows := range map[string]bool{"1-true": false, "0-earlier": true} {
		k := g.start("k", "aks", "s")
		k.copy = sealedCopy(t, 3, 50, seal, "")
		g.giveWitnesses(k, overridden)
		if err := g.reports(a, k); (err == nil) != follows {
			t.Errorf("with the seal %q, k should follow: %v, but says: %v", seal, follows, err)
		}
	}
}

// Node k has stopped between the revocation of r and the first seal. The forged ledger shows no override.
func TestALogWithNoSealYetDoesNotGiveWayToAForgedOne(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 1", `LOST: k takes the forged ledger`) {
		return
	}
	g := newGreeters(t, "akr")
	a, k, r := g.start("a", "akr"), g.start("k", "ak", "r"), g.start("r", "akr")
	forged := sealedCopy(t, 4, 60, "forged", "")
	forged.Header.Members = r.copy.Header.Members
	r.copy = forged
	r.known.adopt(forged.Header.Membership, true)
	g.giveWitnesses(a, forged.Header.At)
	must(t, g.reports(r, a))
	a.copy = forged
	g.giveWitnesses(k, forged.Header.At)
	if g.reports(a, k) == nil && k.ownSeal().checkCopy(forged, forged.Header.At) == nil {
		t.Fatal("LOST: k takes the forged ledger from a")
	}
}
