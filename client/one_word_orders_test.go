package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// nameAFarRound has the node that the operator asks first call round 1000 the newest, and file whatever is signed.
func (w *world) nameAFarRound() {
	var liar string
	for name := range w.operator.Nodes() {
		liar = string(name)
		break
	}
	w.intercept(func(e *exchange) {
		switch isLiar := e.URL.Hostname() == liar; {
		case isLiar && e.URL.Path == "/v1/orders/tip":
			e.reply(must.Get(json.Marshal(policy.Tip{Position: w.state().Position(), Moment: round.Moment{Newest: 1000}})))
		case isLiar && e.Method == http.MethodPost && e.URL.Path == "/v1/orders":
			order := new(policy.SignedOrder)
			must.Do(json.Unmarshal(e.body, order))
			must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
				first := order.Peek().Sequence()
				return &rules.Change{Head: new(s.Head), Orders: []*policy.SignedOrder{order}, FirstOrder: first}, nil
			}))
			e.reply(must.Get(json.Marshal(api.Outcome{NextRound: 2})))
		default:
			e.deliver()
		}
	})
}

func (w *world) raiseQuorum() error {
	ctx, cancel := context.WithTimeout(w.Context(), wait)
	defer cancel()
	_, err := operate.Amend(ctx, w.operator, policy.Amendment{Quorum: new(4)})
	return err
}

func (w *world) revokeFirstBank() error {
	ctx, cancel := context.WithTimeout(w.Context(), wait)
	defer cancel()
	_, err := operate.Revoke(ctx, w.operator, round.Revocation{Role: string(identity.Bank), Name: bankName(0)})
	return err
}

func TestOneNodeCannotPutAnOrderOff(t *testing.T) {
	t.Parallel()
	for name, give := range map[string]func(*world) error{
		"a quorum": (*world).raiseQuorum, "a revocation": (*world).revokeFirstBank,
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.nameAFarRound()
				must.Do(give(w))
				if at := w.state().Orders[0].Peek().At; at.Newest != 1 {
					w.Errorf("promise 12: the order applies only after round %d", at.Newest)
				}
			})
		})
	}
}

// The liar is given an order that is dated far ahead. The operator repeats it, and must be told the true round.
func TestAnOrderThatWasPutOffIsShownAsThat(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		stricter := policy.Amendment{Quorum: new(4)}
		misled := policy.Tip{Position: w.state().Position(), Moment: round.Moment{Newest: 1000}}
		order := must.Get(misled.Sign(w.operator.Credentials(), time.Now(), policy.Instruction{Amend: &stricter}))
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: new(s.Head), Orders: []*policy.SignedOrder{order}, FirstOrder: 1}, nil
		}))
		hasLied := false
		w.answerWith("/orders", func(e *exchange) {
			if e.Method == http.MethodPost && !hasLied {
				hasLied = true
				e.reply(must.Get(json.Marshal(api.Outcome{NextRound: 2})))
			}
		})
		if told := must.Get(operate.Amend(w.Context(), w.operator, stricter)).NextRound; told != 1001 || !hasLied {
			w.Errorf("the operator is told round %d (a node lied: %t)", told, hasLied)
		}
		if what := must.Get(w.operator.Log(w.Context()))[0].What; !strings.HasSuffix(what, "from round 1001") {
			w.Errorf("the log says %q", what)
		}
	})
}

func TestNoOrderIsSignedForAForgedHead(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*round.Head){
		"a far opening": func(h *round.Head) { h.Newest = 1000 },
		"a publication": func(h *round.Head) { h.Newest, h.Latest = 4, 3 },
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.deleteRecords(forge, 1)
				if err := w.raiseQuorum(); err == nil || !strings.Contains(err.Error(), "may have forged") {
					w.Errorf("promise 12: the operator is told: %v", err)
				}
				if orders := w.state().Orders; len(orders) != 0 {
					w.Errorf("promise 12: the operator has signed %v", orders[0].Peek())
				}
			})
		})
	}
}

// knowOfNoRestore has the nodes go by their disks and voters, as real ones do.
func (w *world) knowOfNoRestore() {
	w.restoredAt = func() (round.Number, error) { return 0, nil }
	for _, node := range w.state().Nodes {
		w.stop(string(node.Name))
		w.start(string(node.Name))
	}
}

func forgeRestore(h *round.Head) { h.Newest, h.RestoredAt = 1000, 1001 }

func TestAForgedRestoreCannotPutAnOrderOff(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.knowOfNoRestore()
		w.deleteRecords(forgeRestore, 1)
		if err := w.raiseQuorum(); err == nil || !strings.Contains(err.Error(), "knows of no such restore") {
			w.Errorf("promise 12: the operator is told: %v", err)
		}
		if orders := w.state().Orders; len(orders) != 0 {
			w.Errorf("promise 12: the operator has signed %v", orders[0].Peek())
		}
	})
}

func TestAForgedHeadNeitherPreventsNorPutsOffARevocation(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*round.Head){
		"a far opening": func(h *round.Head) { h.Newest = 1000 },
		"a publication": func(h *round.Head) { h.Newest, h.Latest = 4, 3 },
		"a restore":     forgeRestore,
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(4, 4, 0), func(w *world) {
				w.knowOfNoRestore()
				w.play(1, 0, 1, 2, 3)
				w.deleteRecords(forge, 2)
				r := round.RevocationOfNode(round.NodeName(nodeName(3)))
				must.Get(operate.Revoke(w.Context(), w.operator, r))
				if at := w.state().Revoked[r]; at != (round.Moment{Newest: 2, Latest: 1}) {
					w.Errorf("promise 12: the revocation counts from %+v", at)
				}
			})
		})
	}
}

// backUpSetBack makes a backup once a forger has taken round 2 out of the ledger, and has named a newest round.
func (w *world) backUpSetBack(newest, restoredAt round.Number) error {
	w.play(1, 0, 1, 2, 3)
	before := w.state().Head
	w.play(2, 0, 1, 2, 3)
	time.Sleep(time.Second)
	w.deleteRecords(func(h *round.Head) {
		h.Newest, h.RestoredAt = newest, restoredAt
		h.Latest, h.LatestManifest, h.LatestLinks = 1, before.LatestManifest, before.LatestLinks
	}, 2, 3)
	ctx, cancel := context.WithTimeout(w.Context(), wait)
	defer cancel()
	_, err := backup.From(w.operator).Backup(ctx, w.TempDir())
	return err
}

func TestAForgedHeadHidesNoRoundFromABackup(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		err := w.backUpSetBack(1, 0)
		if !refusal.Is(err, refusal.Unavailable) || !strings.Contains(err.Error(), "saw round 2 published") {
			w.Errorf("a backup that lacks round 2 gives: %v", err)
		}
	})
}

func TestAForgedRestoreHidesNoRoundFromABackup(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.knowOfNoRestore()
		if w.backUpSetBack(99, 100) == nil {
			w.Fatal("a backup succeeds without round 2")
		}
	})
}
