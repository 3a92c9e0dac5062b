package client_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// These tests play whole rounds in memory, with nobody lying.

func isRetired(n round.Number) func(*rules.State) bool {
	return func(s *rules.State) bool { return s.Rounds[n] != nil && s.Rounds[n].Phase == round.Retired }
}

// files lists a node's files under a folder of its store.
func (w *world) files(node, folder string) (names []string) {
	filepath.WalkDir(filepath.Join(w.diskOf(node), folder), func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			names = append(names, must.Get(filepath.Rel(w.diskOf(node), path)))
		}
		return nil
	})
	return names
}

func (w *world) wipe(node string) {
	w.stop(node)
	must.Do(os.RemoveAll(w.diskOf(node)))
	w.start(node)
}

func (w *world) audit(n round.Number) error {
	publication, err := w.operator.Await(w.Context(), n, wait)
	if err != nil {
		return err
	}
	return operate.Audit(w.Context(), w.operator, publication)
}

func TestARoundClosesOnTimeRetiresAndExpires(t *testing.T) {
	spec := specOf(3, 4, 0)
	spec.Federation.RetainRounds = 1
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2)
		id := round.GroupShard{GroupID: round.GroupID{Round: 1}}
		w.within(5*time.Second, "promise 11, that three nodes soon have a sum of every receipt", func(s *rules.State) bool {
			agreed := s.AgreedSums(id, 3)
			return len(agreed) > 0 && len(s.SignersOf(id, agreed[0])) == round.Replicas
		})
		if phase := w.state().Rounds[1].Phase; phase != round.Open {
			w.Fatalf("a round that lacks a bank is %s before its deadline", phase)
		}
		w.within(10*time.Second, "the close at the deadline", func(s *rules.State) bool { return s.Latest == 1 })
		w.expect(1, 0, 1, 2)
		w.within(5*time.Second, "the retirement", isRetired(1))
		must.Do(w.audit(1))

		w.submit(2, 0, 1, 2, 3)
		w.within(2*time.Second, "the close of a round that every bank is in", func(s *rules.State) bool {
			return s.Latest == 2
		})
		w.expect(2, 0, 1, 2, 3)
		time.Sleep(wait)
		for i := range 3 {
			if left := slices.DeleteFunc(w.files(nodeName(i), "rounds"), func(name string) bool {
				return strings.Contains(name, "2/") && !strings.Contains(name, "piece") && !strings.Contains(name, "partial")
			}); len(left) > 0 {
				w.Errorf("nothing can need these files of %s: %v", nodeName(i), left)
			}
		}
		if _, err := w.bank(0).Fetch(w.Context(), 1, 0); !errors.Is(err, client.ErrExpired) {
			w.Errorf("a round beyond retention: %v", err)
		}
	})
}

func TestGroupsOutliveADeadNode(t *testing.T) {
	spec := specOf(7, 6, 0)
	spec.Federation.GroupBanks, spec.Federation.Model = 3, model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		r := w.state().Rounds[1]
		if len(r.Groups) != 2 {
			w.Fatal("the round should have two groups")
		}
		w.submit(1, 0, 1, 2)

		// A node of the other group does not read this bank's receipt, and must not say that there is none.
		k := must.Get(kit.Open(dealer.BankDir(w.dir, bankName(0))))
		for _, node := range w.state().Nodes {
			conn := api.Dial(node.URL, k.Credentials.ClientTLS(string(node.Name)), w.networkOf(k))
			_, err := conn.Begin(w.Context(), 1, api.Begin{Key: r.Key.ID, Weight: 1})
			if !refusal.Is(err, refusal.Duplicate) {
				w.Errorf("promise 7, that a duplicate is refused: %s says %v", node.Name, err)
			}
		}
		dead := r.Groups[0][0][0]
		w.stop(string(dead))
		w.submit(1, 4)
		w.expect(1, 0, 1, 2, 4)
		w.within(20*time.Second, "promise 10, that a dead node's shards move", func(s *rules.State) bool {
			node, _ := s.Node(dead)
			return node.Down && isRetired(1)(s) && !s.Rounds[2].Involves(dead)
		})
		must.Do(w.audit(1))
		w.start(string(dead))
		w.within(5*time.Second, "a node that is back is used again", func(s *rules.State) bool {
			return len(s.UsableNodes()) == 7
		})

		// A group may have no bank at all.
		w.play(2, 0, 2, 4)
	})
}

func TestEveryDiskIsWipedInTurn(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		w.within(5*time.Second, "the retirement", isRetired(1))
		w.submit(2, 0, 1)
		for i := range 3 {
			time.Sleep(20 * time.Second)
			before := w.files(nodeName(i), "")
			w.wipe(nodeName(i))
			time.Sleep(20 * time.Second)
			for _, name := range before {
				if !strings.Contains(name, "piece") && !slices.Contains(w.files(nodeName(i), ""), name) {
					w.Errorf("promise 10, that a node with an empty disk catches up: %s lacks %s", nodeName(i), name)
				}
			}
		}
		w.submit(2, 2)
		w.expect(2, 0, 1, 2)
		w.expect(1, 0, 1, 2)
		must.Do(w.audit(1))
	})
}

func TestAWaitingBankSendsAgainWhatEveryDiskHasLost(t *testing.T) {
	for name, pushBytes := range map[string]int64{"pushed": 0, "summed": -1} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				w.submit(1, 0)
				w.pushBytes = pushBytes
				for i := range 3 {
					w.wipe(nodeName(i))
				}
				w.expectNotYetSafe(1) // Its round cannot publish as things stand.
				w.expectNotYetSafe(2)
				w.within(wait, "the close", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Closed })
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestOneFastClockAloneClosesNoRound(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		w.stop(nodeName(0), nodeName(2))
		time.Sleep(wait)
		if w.state().Rounds[1].Phase != round.Open {
			w.Error("one node's clock closed a round")
		}
		w.start(nodeName(2))
		w.expect(1, 0, 1, 2)
	})
}

func TestKeyHoldersTakeTurnsAtBeingAway(t *testing.T) {
	spec := specOf(3, 4, 4)
	spec.Federation.Model, spec.Federation.NormLimit = model.Flat(4000), 200
	inMemory(t, spec, func(w *world) {
		w.stop("holder-1")
		time.Sleep(5 * time.Second)
		w.submit(1, 0)
		w.startHolder("holder-1")
		time.Sleep(time.Second)
		w.submit(1, 1)
		bank := w.bank(3)
		_, err := bank.Submit(w.Context(), 1, 1, constant(bank, 8))
		if !errors.Is(err, client.ErrRejectedUpdate) || !strings.Contains(err.Error(), "Clipping") {
			w.Errorf("promise 13, that the screen refuses an update that is far too large: %v", err)
		}
		time.Sleep(time.Second)
		w.stop("holder-2")
		time.Sleep(5 * time.Second)
		w.submit(1, 2)
		w.expect(1, 0, 1, 2)

		// Two of four are too few to pass an upload, or to open a round.
		w.stop("holder-3")
		time.Sleep(5 * time.Second)
		_, err = bank.Submit(w.Context(), 2, 1, constant(bank, 0))
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "holder-2, holder-3") {
			w.Errorf("promise 13, that a receipt takes a threshold of holders: %v", err)
		}
	})
}
