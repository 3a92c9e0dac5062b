package decide_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// TestScripts plays each file of testdata. A line is a command, and what should come of it after "=>".
//
//	nodes a b c          the cluster; the ledger has round 1 open
//	liar c               c answers every question, and says that it has seen nothing
//	down a b             just these are out of reach from now on, for all the others
//	gone a b             a restore seems to have left just these behind
//	damaged a b          just these have lost their memory, and say so
//	revoke c             an operator's order
//	receipt 0 1          these banks get their receipts in the ledger
//	close, reopen        the ledger shows that round 1 has closed, or is open again
//	delete               the ledger loses all its receipts
//	witnesses a          how many nodes a tells a bank to ask
//	confirm a 0          a is asked to confirm the receipt of bank 0
//	sign a               a is shown the closed round, asks the others, and decides
//	relearn a            a asks the others to make up for its memory
//
// A node sees the ledger only when it confirms or signs, so a script also says what a forger shows to whom.
func TestScripts(t *testing.T) {
	for _, file := range must.Get(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(file), func(t *testing.T) {
			lines := strings.Split(string(must.Get(os.ReadFile(file))), "\n")
			_, names, _ := strings.Cut(lines[slices.IndexFunc(lines, isNodes)], " ")
			nodetest.WithCluster(t, len(strings.Fields(names)), nil, func(x *nodetest.Cluster) {
				s := &stage{Cluster: x, nodes: map[round.NodeName]*node{}, are: map[string][]string{}}
				for i, line := range lines {
					command, want, _ := strings.Cut(line, "=>")
					words := strings.Fields(command)
					if len(words) == 0 || words[0] == "#" {
						continue
					}
					if got := s.play(words[0], words[1:]); got != strings.TrimSpace(want) {
						x.Fatalf("%s:%d: %s\ngot: %s", file, i+1, line, got)
					}
				}
			})
		})
	}
}

func isNodes(line string) bool { return strings.HasPrefix(line, "nodes ") }

type node struct {
	memory    decide.Memory
	heard     decide.Heard
	committed api.Commitment
}

type stage struct {
	*nodetest.Cluster
	nodes map[round.NodeName]*node
	are   map[string][]string // such as "down"
}

func (s *stage) is(what string, name round.NodeName) bool {
	return slices.Contains(s.are[what], string(name))
}

func (s *stage) play(command string, args []string) string {
	switch command {
	case "nodes":
		for _, name := range args {
			s.nodes[round.NodeName(name)] = &node{heard: decide.Heard{}}
		}
	case "liar", "down", "gone", "damaged":
		s.are[command] = args
	case "revoke":
		delete(s.nodes, round.NodeName(args[0]))
	case "receipt":
		for _, bank := range args {
			s.Receive(must.Get(strconv.Atoi(bank)))
		}
	case "close":
		s.Step()
	case "reopen":
		s.Forge(func(r *round.Round) { r.Phase = round.Open })
	case "delete":
		s.DeleteReceipts()
	case "witnesses":
		return strconv.Itoa(s.roll(round.NodeName(args[0])).Witnesses())
	case "confirm":
		return s.confirm(s.nodes[round.NodeName(args[0])], round.Bank("bank-"+args[1]))
	case "sign":
		return s.sign(round.NodeName(args[0]))
	case "relearn":
		return map[bool]string{true: "yes", false: "waits"}[s.roll(round.NodeName(args[0])).HasRelearnt()]
	default:
		s.Fatalf("there is no command %q", command)
	}
	return ""
}

func (s *stage) roll(self round.NodeName) decide.Roll {
	roll := decide.Roll{}
	for name := range s.nodes {
		roll[name] = decide.Peer{
			HasAnswered: !s.is("down", name), IsInDoubt: s.is("damaged", name), IsGone: s.is("gone", name),
		}
	}
	delete(roll, self)
	return roll
}

func (s *stage) confirm(n *node, bank round.Bank) string {
	state := s.State()
	r := state.Current()
	receipt, _ := state.ReceiptOf(r.Number, bank)
	n.memory.Observe(state, r)
	if isAdmitted, _ := n.memory.Admit(state, r, receipt.Entry, n.committed.Round); !isAdmitted {
		return "no: it has seen the round close without it"
	}
	if name, found := n.heard.AgainstReceipt(state, r, receipt.Entry); found {
		return fmt.Sprintf("no: %s may have signed without it", name)
	}
	return "yes"
}

func (s *stage) sign(self round.NodeName) string {
	n, state, roll := s.nodes[self], s.State(), s.roll(self)
	r := state.Current()
	n.memory.Observe(state, r)
	if err := n.memory.Check(state, r); err != nil {
		return "no: " + err.Error()
	}
	n.committed = api.Commitment{Lists: decide.ListsOf(state, r), Statement: must.Get(state.CheckedStatement(r))}
	q := &api.Inquiry{Word: api.Word{Commitment: n.committed}, About: n.committed.Lists}
	findings := decide.NewFindings(state, q.About)
	for name, peer := range roll {
		if other := s.nodes[name]; peer.HasAnswered && !s.is("liar", name) {
			other.heard.Add(self, n.committed)
			findings.Add(name, decide.Answer(&other.memory, other.heard, other.committed.Round, state, q))
			n.heard.Add(name, other.committed)
		}
	}
	if !roll.MaySign() {
		return "waits"
	}
	if err := findings.Check(nil); err != nil {
		return "no: " + err.Error()
	}
	if name, found := n.heard.AgainstStatement(r.Number, n.committed.Statement); found {
		return fmt.Sprintf("no: %s may have signed another close", name)
	}
	return "yes"
}
