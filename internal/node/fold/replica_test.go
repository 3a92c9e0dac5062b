package fold

import (
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestTwoReplicasSumAndTheThirdCopies(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a, x.b)
		x.upload(2, x.a, x.b)
		x.checkpoint()
		x.upload(3, x.a, x.b)
		x.work(x.a, x.c)
		x.expectSums(0, x.c) // one node's word is not enough
		x.work(x.b, x.c)
		x.expectSums(2, x.a, x.b, x.c)
		if x.fetches.Load() != 1 {
			t.Errorf("%d files were fetched, and only the sum should be", x.fetches.Load())
		}
	})
}

func TestReplicaThatStartsAfreshFetchesOnlyTheSumAndLaterPieces(t *testing.T) {
	for name, c := range map[string]struct {
		start   func(*testNode)
		fetches int64
	}{"restarted": {(*testNode).restart, 0}, "wiped": {(*testNode).wipe, 2}} {
		withCluster(t, func(t *testing.T, x *cluster) {
			for value := range uint64(4) {
				x.upload(value+1, x.a, x.b)
			}
			x.checkpoint()
			x.upload(5, x.a, x.b)
			x.work(x.a, x.b)
			c.start(x.b)
			x.checkpoint()
			x.work(x.a, x.b)
			x.expectSums(5, x.a, x.b)
			if x.fetches.Load() != c.fetches {
				t.Errorf("a %s replica fetched %d files, not %d", name, x.fetches.Load(), c.fetches)
			}
		})
	}
}

func TestStandbysCopyOutlivesBothOtherDisks(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.b, x.c)
		x.a.wipe()
		x.b.wipe()
		x.c.restart()
		x.upload(2, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.b, x.c)
		x.expectSums(2, x.a, x.b, x.c)
	})
}

func TestEarlierSumIsDeletedOnlyOnceTwoNodesAgreeOnALaterOne(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.b)
		earlier := x.a.sum()
		x.upload(2, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.a)
		if !x.a.hasOnDisk(earlier) {
			t.Error("promise 11, that an update survives the loss of two disks: the only agreed sum was deleted")
		}
		x.work(x.b, x.a)
		if x.a.hasOnDisk(earlier) {
			t.Error("a superseded sum was kept")
		}
	})
}

// A bank can send a piece of zeros. The next sum then has the same bytes as the last, and so the same file.
func TestPieceOfZerosDeletesNoSum(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		for _, value := range []uint64{1, 0} {
			x.upload(value, x.a, x.b)
			x.checkpoint()
			x.work(x.a, x.b, x.c)
		}
		x.expectSums(2, x.a, x.b, x.c)
	})
}

func TestLostPieceHoldsUpTheSumUntilItIsSentAgain(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(1, x.b, x.c)
		x.upload(2, x.a, x.b)
		x.b.dead.Store(true)
		x.c.dead.Store(true)
		x.checkpoint()
		x.work(x.a)
		x.expectSums(0, x.a)
		if lacking := x.a.Lacks(x.state()); len(lacking) != 1 || lacking[0].Bank != bankName(0) {
			t.Errorf("the node says that it lacks %v", lacking)
		}
		hash := x.state().ReceiptsInView(1)[0].Pieces[0]
		must.Do(x.a.Files.Put(x.a.files().Piece(hash), must.Get(x.b.Files.File(1, 0, hash))))
		x.work(x.a, x.b)
		x.expectSums(2, x.a, x.b)
	})
}

func TestStandbyTakesOverOnlyWhenItMust(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(x *cluster)
		waits   time.Duration
	}{
		"one lags":                {func(x *cluster) { x.work(x.a) }, whileOpen.afterFirst},
		"both answer and neither": {func(*cluster) {}, whileOpen.total},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, func(t *testing.T, x *cluster) {
				x.upload(1, x.a, x.b)
				x.checkpoint()
				c.prepare(x)
				x.work(x.c)
				time.Sleep(c.waits - time.Millisecond)
				x.work(x.c)
				x.expectSums(0, x.c)
				time.Sleep(time.Millisecond)
				x.work(x.c, x.a)
				x.expectSums(1, x.a, x.c)
			})
		})
	}
}

// markQuiet stops a node, and leaves it in its place, as a cluster with no spare does.
func (x *cluster) markQuiet(n *testNode) {
	n.dead.Store(true)
	x.commit(func(s *rules.State) (*rules.Change, error) {
		head := s.Head
		head.Nodes = slices.Clone(head.Nodes)
		i, _ := s.IndexOf(n.name)
		head.Nodes[i].Quiet = true
		return &rules.Change{Head: &head}, nil
	})
}

func TestStandbyStandsDownOnceBothOthersAgreeAgain(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.markQuiet(x.b)
		x.upload(1, x.a)
		x.checkpoint()
		x.work(x.a, x.c, x.c)
		if x.c.running == nil {
			t.Fatal("promise 10, that a fault costs only time: the standby stopped folding while a replica was dead")
		}
		x.b.dead.Store(false)
		x.work(x.b, x.c)
		if x.c.running != nil {
			t.Error("the standby still folds")
		}
	})
}

// Every report is a new record, since signatures are random. A node whose own
// reports never showed in its view would fill the ledger with them.
func TestNodeMakesNoReportThatNobodyWouldBelieve(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		expired := time.Now().Add(100 * 365 * 24 * time.Hour)
		sums := []record.PartialSum{{Receipts: 1}}
		if change, err := x.state().ReportPartials(theShard.GroupID, "a", sums, x.kits.Node("a"), expired); err == nil {
			t.Errorf("a node whose certificate has expired would write %+v", change.Partial)
		}
	})
}

// Two nodes agreed on a sum, and a third has since rewritten the ledger, so that the sum is of other receipts.
func TestReplicaCopiesNoSumOfOtherReceipts(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.checkpoint()
		x.work(x.a, x.b)
		another := *x.state().ReceiptsInView(1)[0]
		another.Bank = bankName(1)
		for what, forged := range map[string][]*record.Receipt{"another bank's": {&another}, "fewer": nil} {
			s := x.state().Copy()
			was, _ := s.Group(theShard.GroupID)
			s.ForgetGroups(1)
			s.EditGroup(theShard.GroupID, func(g *rules.Group) { g.Checkpoint, g.Sums = was.Checkpoint, was.Sums })
			for _, receipt := range forged {
				s.AddReceipt(receipt)
			}
			x.c.step(t.Context(), s, s.Rounds[1])
			if x.c.sum().Receipts > 0 {
				t.Fatalf("promise 2, that a sum is of just the receipted updates: it was copied for %s receipts", what)
			}
			x.a.restart()
			x.a.Files.RecoverPartial(theShard, x.b.sum())
			if _, err := x.a.step(t.Context(), s, s.Rounds[1]); err == nil {
				t.Fatalf("promise 2, that a sum is of just the receipted updates: a replica went on from its own for %s receipts",
					what)
			}
		}
	})
}

const exactlyOnce = "promise 2, that an update enters its sum exactly once and whole"

func TestReplicaStoresNoSumThatMissesItsFingerprint(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a)
		x.work(x.a)
		// A fault adds the piece a second time.
		s := x.state()
		piece := must.Get(x.a.Files.Load(x.a.files().Piece(s.ReceiptsInView(1)[0].Pieces[0]), nil))
		x.a.running.Add(piece[round.HeaderBytes:], 1)
		x.checkpoint()
		s = x.state()
		if _, err := x.a.step(t.Context(), s, s.Rounds[1]); err == nil || x.a.sum().Receipts > 0 {
			t.Fatalf("%s: a sum with a piece twice was stored", exactlyOnce)
		}
		x.work(x.a)
		x.expectSums(1, x.a)
		for _, malformed := range [][]byte{piece[:len(piece)-1], append([]byte{0}, piece[1:]...)} {
			if _, err := x.a.count(s.Rounds[1], s.ReceiptsInView(1)[0], malformed); err == nil {
				t.Errorf("%s: a malformed piece was added", exactlyOnce)
			}
		}
	})
}

func TestAResultIsMadeOnlyFromASumOfTheRoundsReceipts(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a)
		x.close()
		x.work(x.a)
		sound, data := x.a.sum(), must.Get(x.a.Files.Load(x.a.files().Partial(x.a.sum().Hash), nil))
		makes := func(change func(*record.PartialSum, *round.Round)) bool {
			x.a.restart()
			s, sum := x.state(), sound
			theRound := *s.Rounds[1]
			change(&sum, &theRound)
			must.Do(x.a.Files.PutPartial(theShard, sum, data))
			(&resultReplica{Service: x.a.Service, task: task{GroupShard: theShard}}).step(t.Context(), s, &theRound)
			result, made := x.a.Files.Result(x.a.files())
			if made &&
				(!x.a.Files.IsMadeFrom(x.a.files(), result, s.Basis(&theRound)) ||
					x.a.Files.IsMadeFrom(x.a.files(), result, round.Hash{})) {
				t.Error("promise 12, that a node vouches only for what it added up: the result has another basis")
			}
			return made
		}
		for what, change := range map[string]func(*record.PartialSum, *round.Round){
			"other receipts":      func(sum *record.PartialSum, _ *round.Round) { sum.Entries[0]++ },
			"another fingerprint": func(sum *record.PartialSum, _ *round.Round) { sum.Fingerprint[0] ^= 1 },
			"another published result": func(_ *record.PartialSum, r *round.Round) {
				r.Phase = round.Published
				r.Results = []round.Result{{}}
			},
		} {
			if makes(change) {
				t.Errorf("%s: a result was made in spite of %s", exactlyOnce, what)
			}
		}
		if !makes(func(*record.PartialSum, *round.Round) {}) {
			t.Error("no result was made from a sound sum")
		}
	})
}
