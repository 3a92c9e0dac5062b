package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// seenOrders is an operator's copy of one model's orders, as far as a restore would have to repeat them.
type seenOrders struct {
	// ResumedAt and End say which chain they are from.
	ResumedAt round.Number   `json:"resumed_at"`
	End       round.Position `json:"end"`
	Texts     []string       `json:"texts"`
}

func seenOrdersFile(stateDir string, founding uint64, model string) string {
	name := fmt.Sprintf("orders-%x-%s", founding, cmp.Or(model, policy.FirstModel))
	return filepath.Join(stateDir, filepath.Dir(seenFile), name)
}

func readSeenOrders(path string) (kept seenOrders, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return kept, nil
	}
	if err == nil && !durable.DecodeRecord(data, &kept) {
		err = fmt.Errorf("%s is damaged: use another operator's kit, or delete it and repeat the orders by hand", path)
	}
	return kept, err
}

// resumedAt is the first round after a chain's last resume, or 0.
func resumedAt(chain []*policy.SignedOrder) round.Number {
	for _, signed := range slices.Backward(chain) {
		if o := signed.Peek(); o.Resume {
			return o.At.Newest + 1
		}
	}
	return 0
}

// noteOrders brings the kit's copy up to date. It keeps the old one while the cluster may have lost some of it.
func noteOrders(ctx context.Context, path string, c *remote.Cluster, ledger *policy.Snapshot) error {
	kept, _ := readSeenOrders(path) // A damaged copy is replaced.
	if kept.End == ledger.Orders || ledger.Orders.Count == 0 {
		return nil
	}
	chain, err := c.Orders(ctx)
	if err != nil || len(chain) == 0 {
		return err
	}
	end := round.Position{Count: uint64(len(chain)), Hash: chain[len(chain)-1].Hash()}
	now := seenOrders{ResumedAt: resumedAt(chain), End: end}
	isOlder := cmp.Or(cmp.Compare(now.ResumedAt, kept.ResumedAt), cmp.Compare(end.Count, kept.End.Count)) < 0
	if isOlder || now.ResumedAt < ledger.Head.RestoredAt {
		return nil
	}
	for _, signed := range chain {
		if intent.OutlastsRounds(signed.Peek()) {
			now.Texts = append(now.Texts, signed.Text)
		}
	}
	data, _ := durable.EncodeRecord(now) // numbers and strings always encode
	return cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, data, 0o600))
}

// lostOrders lists them by model, each in its sequence. It leaves out the models that have been removed.
func lostOrders(stateDir string, whole backup.Whole, models []string) (lost []intent.Order, err error) {
	founding, err := foundingAfter(stateDir, whole[0])
	if err != nil {
		return nil, err
	}
	removed := policy.RemovedIn(whole[0].Orders)
	for _, model := range models { // The first model comes first, with the removals.
		if slices.Contains(removed, model) {
			continue
		}
		kept, err := readSeenOrders(seenOrdersFile(stateDir, founding, model))
		if err != nil {
			return nil, err
		}
		saved := &backup.Index{Ledger: new(policy.Snapshot)}
		if i := slices.IndexFunc(whole, func(e *backup.Export) bool { return e.Model == model }); i >= 0 {
			saved = whole[i].Index
		}
		for _, o := range kept.notIn(saved, model) {
			if o.RemoveModel != "" {
				removed = append(removed, o.RemoveModel)
			}
			lost = append(lost, o)
		}
	}
	cameAndWent := func(name string) bool {
		return slices.Contains(removed, name) && !slices.Contains(whole[0].Ledger.Models, name)
	}
	return slices.DeleteFunc(lost, func(o intent.Order) bool {
		return cameAndWent(o.RemoveModel) || o.AddModel != nil && cameAndWent(o.AddModel.Name)
	}), nil
}

func (kept seenOrders) notIn(saved *backup.Index, model string) []intent.Order {
	if kept.ResumedAt < resumedAt(saved.Orders) {
		return nil // The kit has not been used since an earlier restore.
	}
	return intent.Lost(model, kept.Texts, saved.Orders, saved.Ledger.Terms)
}

// meant returns the state that each model is to have, if it has lost any order.
func (r *restoration) meant(w *policy.Warrant) (states []intent.State) {
	for lost := r.lost; len(lost) > 0; {
		model, saved := lost[0].Model, new(policy.Snapshot)
		count := slices.IndexFunc(lost, func(o intent.Order) bool { return o.Model != model })
		if count < 0 {
			count = len(lost)
		}
		if i := slices.IndexFunc(r.backup, func(e *backup.Export) bool { return e.Model == model }); i >= 0 {
			saved = r.backup[i].Ledger
		}
		states, lost = append(states, intent.Meant(model, saved, lost[:count], policy.SetOf(w.Out()))), lost[count:]
	}
	return states
}

// foundingAfter returns the founding under which the kit has noted what followed a backup. A backup that names none
// is of a cluster that has got one since: the last that the kit has seen, of those with the backup's orders.
func foundingAfter(stateDir string, first *backup.Export) (uint64, error) {
	founding := first.Ledger.Head.Founding
	if founding != 0 {
		return founding, nil
	}
	all, err := readAllSeen(stateDir)
	contradicts := func(o intent.Order) bool { return o.Sequence() <= uint64(len(first.Orders)) }
	for other, s := range all {
		kept, err := readSeenOrders(seenOrdersFile(stateDir, other, ""))
		if err != nil {
			return 0, err
		}
		if s.At[""].After(all[founding].At[""]) && !slices.ContainsFunc(kept.notIn(first.Index, ""), contradicts) {
			founding = other
		}
	}
	return founding, err
}

// checkModelNotLost refuses the name of a model that this kit or a restore's has seen, and that the cluster lacks.
// Its rounds would begin with 1 again, and the first bank that remembers a later one would stop them.
func checkModelNotLost(ctx context.Context, first *remote.Cluster, stateDir, name string) error {
	ledger, err := agreedLedger(ctx, first)
	if err != nil {
		return err
	}
	known, err := readSeen(stateDir, ledger.Head.Founding)
	if err != nil || name == "" {
		return err
	}
	orders, err := first.Orders(ctx)
	_, wasSeen := known.Newest[name]
	wasSeen = wasSeen || slices.ContainsFunc(orders, func(signed *policy.SignedOrder) bool {
		c := signed.Peek().Confirmation
		return c != nil && slices.Contains(c.LostModels, name)
	})
	if err != nil || !wasSeen || slices.Contains(append(policy.ModelsIn(orders), policy.RemovedIn(orders)...), name) {
		return err
	}
	return refusal.New(refusal.BadRequest, "cannot add model %q: a restore or a recovery has lost a model of that name, "+
		"and banks remember its rounds; choose another name", name)
}
