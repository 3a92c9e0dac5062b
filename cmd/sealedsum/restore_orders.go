package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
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
		if outlastsRounds(signed.Peek()) {
			now.Texts = append(now.Texts, signed.Text)
		}
	}
	data, _ := durable.EncodeRecord(now) // numbers and strings always encode
	return cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, data, 0o600))
}

// outlastsRounds leaves out revocations and keys too, which the authority's warrant and letters bring back.
func outlastsRounds(o *policy.Order) bool {
	if o.Amend != nil {
		return o.Amend.Key == nil
	}
	return o.Cap != nil || o.Terms != nil || o.AddModel != nil || o.Reshape != nil || o.RemoveModel != ""
}

// lostOrder is one that the kit has seen, and that a backup lacks.
type lostOrder struct {
	model string
	*policy.Order
}

func (o lostOrder) String() string {
	what, _, _ := strings.Cut(o.Order.String(), " from round ")
	if o.model != "" {
		what += ", in model " + o.model
	}
	return what
}

func lostOrders(stateDir string, whole backup.Whole, models []string) (lost []lostOrder, err error) {
	for _, model := range models {
		kept, err := readSeenOrders(seenOrdersFile(stateDir, whole[0].Ledger.Head.Founding, model))
		if err != nil {
			return nil, err
		}
		var chain []*policy.SignedOrder
		if i := slices.IndexFunc(whole, func(e *backup.Export) bool { return e.Model == model }); i >= 0 {
			chain = whole[i].Orders
		}
		if kept.ResumedAt < resumedAt(chain) {
			continue // The kit has not been used since an earlier restore.
		}
		for _, text := range kept.Texts {
			o := (&policy.SignedOrder{Text: text}).Peek()
			if n := o.Sequence(); n > uint64(len(chain)) || chain[n-1].Text != text {
				lost = append(lost, lostOrder{model, o})
			}
		}
	}
	return lost, nil
}

// checkModelNotLost refuses the name of a model that the kit has seen, and that the cluster has never heard of.
// Its rounds would begin with 1 again, and the first bank that remembers a later one would stop them.
func checkModelNotLost(ctx context.Context, first *remote.Cluster, stateDir, name string) error {
	ledger, err := agreedLedger(ctx, first)
	if err != nil {
		return err
	}
	known, err := readSeen(stateDir, ledger.Head.Founding)
	if _, wasSeen := known.Newest[name]; err != nil || !wasSeen || name == "" {
		return err
	}
	orders, err := first.Orders(ctx)
	if err != nil || slices.Contains(append(policy.ModelsIn(orders), policy.RemovedIn(orders)...), name) {
		return err
	}
	return refusal.New(refusal.BadRequest, "cannot add model %q: a restore or a recovery has lost a model of that name, "+
		"and banks remember its rounds; choose another name", name)
}

// repetition says what has become of the lost orders.
type repetition struct {
	Repeated []string `json:"repeated"`
	ByHand   []string `json:"by_hand"`
}

func (r repetition) print(w io.Writer) {
	for _, what := range r.Repeated {
		fmt.Fprintf(w, "Repeated: %s.\n", what)
	}
	for _, what := range r.ByHand {
		fmt.Fprintf(w, "NOT repeated, so give it again if it is still wanted: %s.\n", what)
	}
}

// obstacle says why an order cannot be repeated as it was, under the banks' present key, or is empty.
func (o lostOrder) obstacle(key round.KeyID) string {
	switch shape := o.Reshape; {
	case o.Terms != nil:
		return "it takes two operators"
	case o.AddModel != nil:
		return "it needs another name, since banks remember what this one meant"
	case shape != nil && shape.BaseKey != key:
		return "it was planned for another key"
	case shape != nil && shape.Plan.Differences:
		return "it needs the model's weights"
	}
	return ""
}

// repeatOrders gives the lost orders again, in their order, but for those that an earlier run has given.
// It goes on past one that is refused, and then fails.
func (r *restoration) repeatOrders(
	ctx context.Context, first *remote.Cluster, w *policy.Warrant, key round.KeyID,
) (done repetition, refusals error) {
	done = repetition{[]string{}, []string{}}
	out := policy.SetOf(w.Out())
	var c *remote.Cluster
	var given []*policy.SignedOrder
	for i, o := range r.lost {
		if i == 0 || o.model != r.lost[i-1].model {
			var err error
			c, given, err = ordersSince(ctx, first, o.model, w.FirstRound)
			if err != nil {
				return done, err
			}
		}
		at := slices.IndexFunc(given, func(s *policy.SignedOrder) bool {
			return reflect.DeepEqual(s.Peek().Instruction, o.again())
		})
		switch {
		case o.Cap != nil && out.Has(round.Revocation{Role: string(identity.Bank), Name: string(o.Cap.Bank)}):
			continue
		case o.RemoveModel != "" && !slices.Contains(r.ledger.Models, o.RemoveModel):
			continue
		case c == nil:
			done.ByHand = append(done.ByHand, fmt.Sprintf("%s (there is no such model now)", o))
			continue
		case at >= 0:
			given = slices.Delete(given, at, at+1)
		case o.obstacle(key) != "":
			done.ByHand = append(done.ByHand, fmt.Sprintf("%s (%s)", o, o.obstacle(key)))
			continue
		case resumedAt(given) != 0: // Rounds have gone on, so this could undo a later order.
			continue
		default:
			given = nil // Those that follow this one must follow it again.
			if _, err := operate.Order(ctx, c, o.again()); err != nil {
				refusals = errors.Join(refusals, fmt.Errorf("cannot %s: %w", o, err))
				continue
			}
		}
		done.Repeated = append(done.Repeated, o.String())
	}
	return done, refusals
}

// again is the order's instruction, except that it deletes nothing that the restore has brought back.
func (o lostOrder) again() policy.Instruction {
	what := o.Instruction
	if what.Amend != nil {
		what.Amend = new(*what.Amend)
		what.Amend.ExpireNow = false
	}
	return what
}

// ordersSince returns a model's cluster, or nil if there is no such model, and its orders since a restore.
func ordersSince(
	ctx context.Context, first *remote.Cluster, model string, restoredAt round.Number,
) (*remote.Cluster, []*policy.SignedOrder, error) {
	c, err := first.ForModel(ctx, model)
	if refusal.Is(err, refusal.BadRequest) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	chain, err := c.Orders(ctx)
	return c, slices.DeleteFunc(chain, func(s *policy.SignedOrder) bool { return s.Peek().At.Newest+1 < restoredAt }), err
}
