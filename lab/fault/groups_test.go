package fault_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func (w *world) groups(n round.Number) [][]round.ReplicaSet {
	w.Helper()
	info, err := w.operator.Round(w.ctx, n)
	w.must(err)
	return info.PieceReplicasByGroup()
}

// finished waits until the replicas of each group have the same view, and nothing left to do.
// Those of different groups read different records, so their revisions need not meet.
func (w *world) finished(n round.Number) {
	w.Helper()
	sets := slices.Concat(w.groups(n)...)
	w.until("every replica has finished", func(s *api.Status) bool {
		revisions := map[round.NodeName]int64{}
		for _, node := range s.Nodes {
			if node.Health == nil || node.Health.Unfinished > 0 {
				return false
			}
			revisions[node.Name] = node.Health.Revision
		}
		return !slices.ContainsFunc(sets, func(r round.ReplicaSet) bool {
			return revisions[r[0]] != revisions[r[1]] || revisions[r[0]] != revisions[r[2]]
		})
	})
}

func TestThreeGroupsOutliveAKill(t *testing.T) {
	w := newWorldOfGroups(t, 9, workload.Kill)
	if groups := w.groups(1); len(groups) != 3 {
		t.Fatalf("the round has %d groups", len(groups))
	}
	w.submit(1, 0, 1)
	restart := w.apply(workload.Kill, string(w.groups(1)[0][0][0]))
	w.submit(1, 2, 3)
	w.check(1)
	w.wholeRound(2)
	restart()
	w.settled()
	w.wholeRound(3)
}

// Both replicas that took a shard's pieces lose their disks as soon as the nodes say that
// they have finished. The simulation checks that this takes under 10 s. No bank sends anything again.
// Of three nodes only the stores go: TestTwoEmptyDisksOfThreeDoNotPassForAWholeLedger takes their ledgers too.
func TestUpdatesSurviveTwoWipedDisks(t *testing.T) {
	for _, nodes := range []int{3, 5, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			w := newWorldOfGroups(t, nodes, workload.Wipe)
			w.submit(1, 0, 1, 2)
			w.finished(1)
			replicas := w.groups(1)[0][0]
			sums, _ := filepath.Glob(filepath.Join(must.Get(w.cluster.Node(string(replicas[2]))).DataDir,
				"store/rounds/1/partials/0/*"))
			if len(sums) == 0 {
				t.Fatal("the standby has no partial sum")
			}
			if nodes == 3 {
				w.must(must.Get(w.rig.WhileDown(fault.WipeStore, string(replicas[0]), string(replicas[1])))())
			} else {
				w.apply(workload.Wipe, string(replicas[0]), string(replicas[1]))()
			}
			w.submit(1, 3)
			w.check(1)
		})
	}
}

// pieceCounter counts the pieces that a bank sends. Of three acks it takes away one, so that the bank needs the victim's.
type pieceCounter struct {
	next   http.RoundTripper
	sent   *atomic.Int64
	victim round.NodeName
}

func (c pieceCounter) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method != http.MethodPut {
		return c.next.RoundTrip(req)
	}
	c.sent.Add(1)
	resp, err := c.next.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	var answer api.Acks
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if len(answer.Acks) == round.Replicas {
		other := slices.IndexFunc(answer.Acks, func(a record.Ack) bool { return a.Node != c.victim })
		answer.Acks = slices.Delete(answer.Acks, other, other+1)
	}
	trimmed, body := *resp, must.Get(json.Marshal(answer))
	trimmed.Body, trimmed.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return &trimmed, nil
}

// zeros is an update that needs no encryption. To a node it is as good as any.
type zeros struct{ params *residue.Params }

func (z zeros) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	data := make([]byte, span.Count*z.params.UploadBytes())
	fingerprint, err := z.params.Check(span.First, data)
	return data, fingerprint, err
}

// A disk is lost between the last ack and the commit, which voids that node's acks.
func TestLostDiskMakesNoBankSendAgainWhatAnotherReplicaHolds(t *testing.T) {
	for seat := range round.ActiveReplicas {
		t.Run(fmt.Sprint("replica ", seat), func(t *testing.T) {
			w := newWorldWith(t, 3, time.Hour, workload.Wipe)
			w.settled()
			var sent atomic.Int64
			bankKit := must.Get(kit.Open(w.cluster.BankKit(0)))
			key, victim := must.Get(ckks.ParseKey(must.Get(bankKit.SecretKeys())[0])), string(w.groups(1)[0][0][seat])
			bank := remote.New(bankKit, func(next http.RoundTripper) http.RoundTripper {
				return pieceCounter{next, &sent, round.NodeName(victim)}
			})
			commits := 0
			_, err := bank.Send(w.ctx,
				remote.Upload{Round: 1, Key: key.ID(), Weight: 1000, Source: zeros{key.Params()}, BeforeCommit: func() error {
					commits++
					if commits == 1 {
						w.apply(workload.Wipe, victim)()
						w.must(w.cluster.WaitReady(w.ctx, victim))
						w.settled()
						sent.Store(0)
					}
					return nil
				}})
			if err != nil || commits < 2 || sent.Load() > 0 {
				t.Errorf("the bank sent %d pieces again, and tried %d commits: %v", sent.Load(), commits, err)
			}
		})
	}
}
