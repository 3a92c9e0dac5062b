package aggregator

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// takeReceipt submits to round 1, and then waits as a client does. It returns how long that wait was.
func (x *wholeNodes) takeReceipt(i int) time.Duration {
	x.mustSubmit(1, i)
	filedAt := time.Now()
	receipt, _ := x.state().ReceiptOf(1, bankName(i))
	q := api.CopiesQuestion{Bank: bankName(i), Digest: receipt.Digest}
	if !x.within(mendingTime, func() bool {
		return must.Get(must.Get(x.node(nodeName(0))).Copies.Collect(x.Context(), 1, q)).AreEnough()
	}) {
		x.Errorf("%s waits in vain", bankName(i))
	}
	return time.Since(filedAt)
}

// takeReceiptAndExpectSlack looks at the disks the moment that the bank has its receipt.
func (x *wholeNodes) takeReceiptAndExpectSlack(i int) {
	x.takeReceipt(i)
	if disks := x.disksWith(bankName(i)); disks < round.Replicas {
		x.Errorf("%s has its receipt, and a piece of its update is on %d disks", bankName(i), disks)
	}
}

// disksWith counts the disks that have a bank's piece of round 1 or a sum of it, for the shard with the fewest.
func (x *wholeNodes) disksWith(bank round.Bank) int {
	state, group, fewest := x.state(), round.GroupID{Round: 1}, round.Replicas
	if state.Rounds[1].Phase == round.Retired {
		return fewest // That takes three copies of the result.
	}
	receipts, _ := state.ReceiptsOf(group)
	place := slices.IndexFunc(receipts, func(r *record.Receipt) bool { return r.Bank == bank })
	for shard, hash := range receipts[place].Pieces {
		disks := 0
		for _, name := range x.all() {
			files := must.Get(x.node(name)).Blobs
			if files.Holds(blobs.Shard{Round: 1, Index: shard}.Piece(hash)) ||
				files.Partial(round.GroupShard{GroupID: group, Shard: shard}).Receipts > place {
				disks++
			}
		}
		fewest = min(fewest, disks)
	}
	return fewest
}

func openRoundOf(banks int) clusterShape {
	return clusterShape{nodes: 3, banks: banks + 1, quorum: banks + 1, diskBytes: ampleDisk}
}

func busyRoundOf(banks int) clusterShape {
	shape := openRoundOf(banks)
	shape.before = asBusy
	return shape
}

func (x *wholeNodes) inTurn(banks int, apart time.Duration, play func(bank int)) {
	var wg sync.WaitGroup
	for i := range banks {
		wg.Go(func() { play(i) })
		time.Sleep(apart)
	}
	wg.Wait()
}

// Only the sums show it. They take longer and longer, until a checkpoint needs 16 s.
func TestSlackHoldsWhileNodesBecomeSaturated(t *testing.T) {
	const banks = 100
	withWholeNodes(t, openRoundOf(banks), func(x *wholeNodes) {
		x.inTurn(banks, time.Second/2, func(i int) {
			for _, disk := range x.disks {
				disk.sumSlowdown.Store(int64(time.Duration(min(i, 80)) * 100 * time.Millisecond))
			}
			x.takeReceiptAndExpectSlack(i)
		})
	})
}

func TestSlackHoldsThoughALinkOrADiskHasJustSlowed(t *testing.T) {
	for name, slow := range map[string]func(*wholeNodes){
		"a link": func(x *wholeNodes) { x.thirdLinkTime.Store(int64(7 * time.Second)) },
		"a disk": func(x *wholeNodes) { x.disks["node-3"].slowdown.Store(int64(7 * time.Second)) },
	} {
		for size, before := range map[string]func(*wholeNodes){"small": nil, "large": asLarge(0)} {
			t.Run(name+" in a "+size+" round", func(t *testing.T) {
				const banks = 6
				shape := openRoundOf(banks + 1)
				shape.before = before
				withWholeNodes(t, shape, func(x *wholeNodes) {
					x.takeReceiptAndExpectSlack(banks)
					slow(x)
					x.inTurn(banks, 100*time.Millisecond, x.takeReceiptAndExpectSlack)
				})
			})
		}
	}
}

func TestSlackHoldsThoughBothDisksSlowJustAfterTheReceipt(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		x.takeReceipt(0)
		id := round.GroupShard{GroupID: round.GroupID{Round: 1}}
		replicas := x.state().Rounds[1].ReplicasOf(id)
		for _, name := range replicas.Active() {
			x.disks[name].slowdown.Store(int64(8 * time.Second))
		}
		receipt, _ := x.state().ReceiptOf(1, bankName(0))
		if !must.Get(x.node(replicas.Standby())).Blobs.Holds(blobs.Shard{Round: 1}.Piece(receipt.Pieces[0])) {
			x.Error("the third disk is sound, and lacks the piece")
		}
	})
}

func TestSlackHoldsForManySlowUploadsThatEndAtTheDeadline(t *testing.T) {
	const banks = 70
	shape := openRoundOf(banks)
	shape.quorum, shape.before = banks/2, func(x *wholeNodes) {
		x.commitAt = time.Now().Add(x.genesis.Settings.Deadline - time.Second)
		for _, disk := range x.disks {
			disk.writeTime, disk.readTime = 100*time.Millisecond, 200*time.Millisecond // two workers read at once
		}
	}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		x.inTurn(banks, 350*time.Millisecond, x.takeReceiptAndExpectSlack)
		if x.mustRead(1); x.state().Rounds[1].BanksIn != banks {
			x.Errorf("%d of %d banks are in", x.state().Rounds[1].BanksIn, banks)
		}
	})
}

func TestABankWaitsOnlyForItsCopyWhileThatIsQuick(t *testing.T) {
	const banks = 30
	// A sum may be ahead of its piece. So may two other pieces, if banks come faster than the standby fetches.
	for sendTime, files := range map[time.Duration]time.Duration{time.Second / 2: 2, time.Second: 4} {
		withWholeNodes(t, openRoundOf(banks), func(x *wholeNodes) {
			x.sendTime.Store(int64(sendTime))
			x.inTurn(banks, 700*time.Millisecond, func(i int) {
				if waited := x.takeReceipt(i); waited > files*sendTime {
					x.Errorf("with %s for a file, %s waited %s", sendTime, bankName(i), waited)
				}
			})
		})
	}
}

func TestNoBankWaitsForAThirdReplicaThatIsDown(t *testing.T) {
	withWholeNodes(t, openRoundOf(2), func(x *wholeNodes) {
		x.stop("node-3")
		x.mustSubmit(1, 0)
		time.Sleep(20 * time.Second)
		if waited := x.takeReceipt(1); waited > 100*time.Millisecond {
			x.Errorf("the bank waited %s", waited)
		}
	})
}

func TestCopiesThatDoNotArriveShowInTheHealthAndHoldAReceiptUntilTheyDo(t *testing.T) {
	withWholeNodes(t, busyRoundOf(2), func(x *wholeNodes) {
		age := func() time.Duration { return must.Get(x.node("node-1")).Status.Health().OnTwoDisks.Round(time.Second) }
		x.sendTime.Store(int64(2 * time.Minute))
		x.mustSubmit(1, 0)
		if time.Sleep(20 * time.Second); age() != 20*time.Second {
			x.Errorf("after 20 s the health says %s", age())
		}
		time.AfterFunc(5*time.Minute, func() { x.sendTime.Store(0) })
		x.takeReceiptAndExpectSlack(1)
		if !x.within(mendingTime, func() bool { return age() == 0 }) {
			x.Errorf("with all on three disks the health says %s", age())
		}
	})
}

func TestASignerThatHasLostItsDiskShowsInTheHealth(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		x.takeReceipt(0)
		time.Sleep(20 * time.Second) // All three have signed the sum.
		x.thirdLinkTime.Store(int64(20 * time.Second))
		x.lose("node-3")
		time.Sleep(10 * time.Second)
		if age := must.Get(x.node("node-3")).Status.Health().OnTwoDisks; age < 10*time.Second {
			x.Errorf("10 s after the loss, the health says %s", age)
		}
	})
}

func TestABurstOfBanksHasItsCheckpointAtOnce(t *testing.T) {
	const banks = 20
	withWholeNodes(t, openRoundOf(banks), func(x *wholeNodes) {
		x.sendTime.Store(int64(200 * time.Millisecond))
		x.inTurn(banks, 0, func(i int) {
			if waited := x.takeReceipt(i); waited > time.Second {
				x.Errorf("%s waited %s", bankName(i), waited)
			}
		})
	})
}

func TestPiecesStayUntilASignerThatHasLostItsDiskHasTheSumAgain(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		replicas := x.state().Rounds[1].Groups[0][0]
		x.disks[replicas.Standby()].sumSlowdown.Store(int64(20 * time.Second))
		x.mustSubmit(1, 0)
		time.Sleep(10 * time.Second) // The first two have signed the sum.
		x.wipe(replicas[0])
		x.disks[replicas[0]].sumSlowdown.Store(int64(40 * time.Second))
		x.start(replicas[0])
		hasPieces := func() bool { return len(must.Get(x.disks[replicas[1]].List("rounds/1/pieces"))) > 0 }
		if time.Sleep(30 * time.Second); !hasPieces() {
			x.Error("the pieces are gone, and only two disks have their sum")
		}
		if !x.within(time.Minute, func() bool { return !hasPieces() }) {
			x.Error("the pieces stay, though three disks have their sum")
		}
	})
}

func TestACopyArrivesThoughEachFileTakesLongerThanTheUsualLimit(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		x.sendTime.Store(int64(timing.Transfer * 3 / 2))
		x.takeReceiptAndExpectSlack(0)
	})
}

func TestABusyRoundSendsItsThirdCopiesOnlyAsSums(t *testing.T) {
	const banks = 12
	withWholeNodes(t, busyRoundOf(banks), func(x *wholeNodes) {
		var pieces atomic.Int64
		for _, disk := range x.disks {
			disk.failWith(func(write bool, name string) error {
				if write && strings.Contains(name, "pieces") {
					pieces.Add(1)
				}
				return nil
			})
		}
		x.inTurn(banks, 100*time.Millisecond, x.takeReceiptAndExpectSlack)
		if want := int64(banks * x.state().Rounds[1].Shards() * round.AcksNeeded); pieces.Load() != want {
			x.Errorf("%d pieces were written, want %d", pieces.Load(), want)
		}
	})
}

func TestAReplicaThatLacksASavedEntryHasACheckpointMadeAtOnce(t *testing.T) {
	withWholeNodes(t, openRoundOf(1), func(x *wholeNodes) {
		x.mustSubmit(1, 0)
		x.lose("node-3")
		receipt, _ := x.state().ReceiptOf(1, bankName(0))
		q, began := api.CopiesQuestion{Bank: bankName(0), Digest: receipt.Digest}, time.Now()
		copies := must.Get(must.Get(x.node("node-1")).Copies.Collect(x.Context(), 1, q))
		if !copies.AreEnough() || time.Since(began) > time.Second {
			x.Errorf("after %s, the answers are enough: %t", time.Since(began), copies.AreEnough())
		}
	})
}

func TestOneStatementOfEachReplicaAnswersTheBanksThatCommitTogether(t *testing.T) {
	const banks = 20
	withWholeNodes(t, openRoundOf(banks), func(x *wholeNodes) {
		x.mustSubmit(1, firstBanks(banks)...)
		var signatures sync.Map
		x.inTurn(banks, 0, func(i int) {
			receipt, _ := x.state().ReceiptOf(1, bankName(i))
			q := api.CopiesQuestion{Bank: bankName(i), Digest: receipt.Digest, Challenge: round.Nonce{1, byte(i)}}
			copies := must.Get(x.node("node-1")).Copies.Statements(x.Context(), 1, q)
			if copies == nil || !slices.Contains(copies.Asked, q.Hash()) {
				x.Errorf("the answer to %s is %+v", bankName(i), copies)
				return
			}
			signatures.Store(copies, true)
		})
		batches := 0
		signatures.Range(func(_, _ any) bool { batches++; return true })
		if batches > 2 {
			x.Errorf("each replica has signed %d times", batches)
		}
	})
}

func TestTheBanksThatOneMarkSavesShareTheReplicasStatements(t *testing.T) {
	const banks = 20
	withWholeNodes(t, busyRoundOf(banks+1), func(x *wholeNodes) {
		x.sendTime.Store(int64(time.Second))
		x.inTurn(banks, 0, func(i int) { x.mustSubmit(1, i) })
		x.sendTime.Store(0)
		pending := len(x.state().Pending(x.state().Rounds[1]))
		var answers sync.Map
		x.inTurn(banks, 0, func(i int) {
			receipt, _ := x.state().ReceiptOf(1, bankName(i))
			q := api.CopiesQuestion{Bank: bankName(i), Digest: receipt.Digest, Challenge: round.Nonce{1, byte(i)}}
			copies := must.Get(must.Get(x.node("node-1")).Copies.Collect(x.Context(), 1, q))
			if !copies.AreEnough() || copies.IsPending || !slices.Contains(copies.Asked, q.Hash()) {
				x.Errorf("the answer to %s is %+v", bankName(i), copies)
			}
			answers.Store(copies, true)
		})
		batches := 0
		answers.Range(func(_, _ any) bool { batches++; return true })
		if pending != banks || batches > banks/2 {
			x.Errorf("for %d banks that waited, each replica has signed %d times", pending, batches)
		}
	})
}

func TestAnEntryIsNotStruckOutWhileItsBankSendsAPieceAgain(t *testing.T) {
	withWholeNodes(t, busyRoundOf(1), func(x *wholeNodes) {
		x.sendTime.Store(int64(time.Second))
		x.mustSubmit(1, 0)
		x.wipe(x.all()...)
		x.sendTime.Store(0)
		x.start(x.all()...)
		entry, _ := x.state().ReceiptOf(1, bankName(0))
		run := []record.Acked{{Header: record.Header{Bank: bankName(0)}, Hash: entry.Pieces[0]}}
		for range 60 { // A node checks a piece so often while it reads it.
			must.Get(must.Get(x.node("node-1")).Ingest.Expect(x.Context(), 1, run))
			time.Sleep(time.Second / 2)
		}
		if len(x.state().Rounds[1].Struck) > 0 {
			x.Fatal("the entry was struck out")
		}
		if !x.within(15*time.Second, func() bool { return len(x.state().Rounds[1].Struck) > 0 }) {
			x.Error("the bank has stopped, and its entry stays")
		}
	})
}
