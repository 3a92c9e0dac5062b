package voter

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// The node is a.
func TestAwaitsVote(t *testing.T) {
	for _, tc := range []struct {
		name, role, voters, nodes, draining string
		want                                bool
	}{
		{name: "it votes", role: RoleVoter, voters: "ab", nodes: "abc"},
		{name: "it catches up", role: RoleWaiting, voters: "abc", nodes: "abc", want: true},
		{name: "it learns", role: RoleLearner, voters: "bc", nodes: "abc", want: true},
		{name: "its vote was taken away", role: RoleNone, voters: "bc", nodes: "abc", want: true},
		{name: "its vote is being taken up", role: RoleNone, voters: "abcde", nodes: "abcdef", want: true},
		{name: "its vote went to another", role: RoleNone, voters: "bcdef", nodes: "abcdef"},
		{name: "it is the fourth node", role: RoleNone, voters: "bcd", nodes: "abcd", want: true},
		{name: "it is the fifth node", role: RoleNone, voters: "bcd", nodes: "abcde", want: true},
		{name: "it is leaving", role: RoleNone, voters: "bc", nodes: "abcd", draining: "a"},
		{name: "it knows of no nodes yet", role: RoleNone, voters: "bc", want: true},
	} {
		var nodes []Node
		for name := range strings.SplitSeq(tc.nodes, "") {
			nodes = append(nodes, Node{Peer: Peer{Name: name}, Draining: name == tc.draining})
		}
		if got := awaitsVote("a", Status{Role: tc.role, Voters: strings.Split(tc.voters, "")}, nodes); got != tc.want {
			t.Errorf("%s: %v", tc.name, got)
		}
	}
}

// With neither its log nor the newer membership, the node could not object to the old voters.
func TestLogIsKeptUntilTheNewerMembershipIsOnDisk(t *testing.T) {
	dir, self := t.TempDir(), Peer{Name: "c"}
	v := &Voter{cfg: Config{Self: self}, folder: etcdfiles.Folder(dir)}
	must(t, errors.Join(v.openFolder(), os.Mkdir(filepath.Join(dir, "log-1"), 0o700),
		os.Mkdir(filepath.Join(dir, peersNote), 0o700)))
	v.known.connect(etcdconn.New(nil))
	defer v.known.conn.Close()
	newer := recovery.Membership{
		At:      recovery.Position{Term: 2, Index: 20},
		Members: recovery.Members{newMember(1, Peer{Name: "d", ClientURL: "http://d:1"})},
	}
	v.known.learn(newer)
	drop := func() (logIsLeft bool, err error) {
		in := (&driver{Voter: v}).do(t.Context(), recovery.Action{Kind: recovery.DropLog})
		_, err = os.Stat(filepath.Join(dir, "log-1"))
		return err == nil, in.Err
	}
	if left, err := drop(); err == nil || !left {
		t.Fatal("the log went though the membership could not be saved")
	}
	must(t, os.Remove(filepath.Join(dir, peersNote)))
	left, err := drop()
	var saved savedPeers
	must(t, errors.Join(err, v.folder.ReadNote(peersNote, &saved)))
	if left || saved.Membership.At != newer.At {
		t.Errorf("the log is left: %t; the saved membership is %+v", left, saved.Membership)
	}
}
