package client_test

// This file plays rounds, reverts, pins, members, settings, keys, shapes, backups and restores in random order, with two
// operators. It holds the cluster to a plain model, which knows each round's parent and nothing of orders.

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var (
	restoreSeeds     = flag.Uint64("restore-seeds", 4, "how many runs TestRandomRestores makes")
	firstRestoreSeed = flag.Uint64("first-restore-seed", 0, "the seed of its first run")
)

// plainModel is what the operators mean.
type plainModel struct {
	parent    map[round.Number]round.Number
	results   map[round.Number]*client.Aggregate
	base      round.Number
	pins      map[round.Number]bool
	caps      map[round.Bank]uint64
	cadence   time.Duration
	tolerance float64
}

type savedCluster struct {
	entries []ledger.Op
	disks   string
	ledger  *policy.Snapshot
	chain   []*policy.SignedOrder
	base    round.Number
	// isRevertLost is set once the operators have reverted since.
	isRevertLost bool
}

type randomRestores struct {
	*training
	random    *rand.Rand
	operators [2]*remote.Cluster
	meant     plainModel
	saved     savedCluster
	key       *ckks.Key
	letters   string
	first     round.Number // of the last restore
}

func TestRandomRestores(t *testing.T) {
	for i := range *restoreSeeds {
		seed := *firstRestoreSeed + i
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			isWhole := seed%2 == 0
			spec := specOfDifferences(4, 4*int(seed%4/2))
			spec.Operators = []dealer.Operator{{Name: dealer.DefaultOperator}, {Name: "oscar"}}
			f := &spec.Federation
			f.TwoOperators, f.TotalWeight = true, 60
			if isWhole {
				f.Differences, f.Bound, f.InitialDigest = false, 128, round.Hash{}
			}
			inMemory(t, spec, func(in *world) {
				if !isWhole {
					must.Do(in.giveFirstBase(initialWeights()))
				}
				w := &randomRestores{
					training: &training{world: in, base: initialWeights(), isWhole: isWhole},
					random:   rand.New(rand.NewPCG(seed, 0)), key: in.firstKey(),
				}
				w.run()
			})
		})
	}
}

func (w *randomRestores) run() {
	w.meant = plainModel{
		parent: map[round.Number]round.Number{}, results: map[round.Number]*client.Aggregate{},
		pins: map[round.Number]bool{}, caps: map[round.Bank]uint64{},
	}
	w.openKits()
	w.playRound()
	w.playRound()
	w.backUp()
	events := []func(){
		w.playRound, w.playRound, w.playRound, w.playRound, w.revertSomewhere, w.revertSomewhere, w.revertSomewhere,
		w.togglePin, w.togglePin, w.changeCap, w.changeCadence, w.changeKey, w.changeShape, w.proposeAndWithdraw,
		w.backUp, w.restore,
	}
	for range 12 {
		events[w.random.IntN(len(events))]()
	}
	w.restore()
	w.playRound()
}

func (w *randomRestores) openKits() {
	for i, name := range []string{dealer.DefaultOperator, "oscar"} {
		k := must.Get(kit.Open(dealer.OperatorDir(w.dir, name)))
		w.operators[i] = remote.New(k, w.networkOf(k))
	}
	w.operator = w.operators[0]
}

func (w *randomRestores) order(what policy.Instruction) {
	w.Helper()
	w.Logf("order: %s", &policy.Order{Instruction: what})
	i := w.random.IntN(2)
	err := restore.WithSecond(w.Context(), w.operators[i], w.operators[1-i], func(c *remote.Cluster) error {
		_, err := operate.Order(w.Context(), c, what)
		return err
	})
	if err != nil {
		w.Fatal(err)
	}
}

func (w *randomRestores) playRound() {
	n := round.Number(w.openRound())
	w.Logf("round %d, from round %d", n, w.meant.base)
	a := w.round(uint64(n), 0, 1, 2)
	if a.Manifest.Base != uint64(w.meant.base) {
		w.Fatalf("round %d names the base %d, not %d", n, a.Manifest.Base, w.meant.base)
	}
	w.meant.parent[n], w.meant.results[n], w.meant.base = w.meant.base, a, n
	w.openRound()
	time.Sleep(5 * time.Second) // for the snapshots
}

func (w *randomRestores) someRetainedRound() round.Number {
	rounds := w.state().Snapshot().Rounds
	return rounds[w.random.IntN(len(rounds))].Number
}

func (w *randomRestores) revertSomewhere() {
	to := w.someRetainedRound()
	what, err := operate.Reversion(w.Context(), w.operator, to)
	if to == w.meant.base || refusal.Is(err, refusal.Expired) && !w.meant.pins[to] {
		return
	}
	must.Do(err)
	w.order(what)
	w.meant.base, w.saved.isRevertLost = to, true
	w.goBack(w.meant.results[to], 0, 1, 2)
}

func (w *randomRestores) togglePin() {
	n := w.someRetainedRound()
	if w.meant.pins[n] {
		w.order(policy.Instruction{Unpin: n})
		delete(w.meant.pins, n)
	} else if what, err := operate.Pinning(w.Context(), w.operator, n); !refusal.Is(err, refusal.Expired) {
		w.order(must.Get(what, err))
		w.meant.pins[n] = true
	}
	time.Sleep(5 * time.Second)
}

// changeCap suspends only the bank that sends nothing.
func (w *randomRestores) changeCap() {
	i := w.random.IntN(4)
	change := policy.CapChange{Bank: round.Bank(bankName(i)), Cap: 8 + w.random.Uint64N(3)}
	if i == 3 && w.random.IntN(2) == 0 {
		change.Cap = 0
	}
	w.order(policy.Instruction{Cap: &change})
	w.meant.caps[change.Bank] = change.Cap
}

func (w *randomRestores) changeCadence() {
	w.meant.cadence = time.Duration(w.random.IntN(3)) * time.Second
	w.order(policy.Instruction{Amend: &policy.Amendment{Cadence: new(w.meant.cadence)}})
}

func (w *randomRestores) changeKey() {
	var seats []int
	if w.key.Holders() != nil {
		seats = []int{0, 1, 2, 3}
	}
	w.key, w.letters = w.newKeyHeldBy(seats...), filepath.Join(w.TempDir(), "mail")
	must.Get(must.Get(dealer.Open(dealer.AuthorityDir(w.dir))).Rotate(w.letters, w.key))
	w.publishKey()
}

func (w *randomRestores) publishKey() {
	bundle := must.Get(mail.ParseBundle(must.Get(os.ReadFile(w.letters))))
	cover := must.Get(bundle.OpenAll(w.operator.Credentials(), w.operator.Genesis))
	must.Do(operate.PostMail(w.Context(), w.operator, bundle, cover.Edition))
	if shape := w.state().Shape; shape != nil {
		w.orderPlan(shape.Plan)
	} else {
		w.order(policy.Instruction{Amend: &policy.Amendment{Key: new(sharing.ForNodes(w.key))}})
	}
}

func (w *randomRestores) changeShape() {
	request := w.key.Plan().ForLayout(pretrained).ForZeros(true)
	if w.meant.tolerance != 0 {
		request.Tolerance = w.meant.tolerance
	}
	request.Tolerance *= 0.9
	w.meant.tolerance = request.Tolerance
	w.orderPlan(must.Get(plan.New(request)))
}

func (w *randomRestores) orderPlan(p plan.Plan) {
	w.order(policy.Instruction{Reshape: &policy.Shape{
		Layout: pretrained, Plan: p, BaseKey: w.key.ID(), Holders: sharing.ForNodes(w.key).Holders,
	}})
}

// proposeAndWithdraw leaves a proposal in the backup that no longer stands.
func (w *randomRestores) proposeAndWithdraw() {
	w.propose(w.operators[1], policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: bankName(3)}})
	w.backUp()
	must.Get(operate.Order(w.Context(), w.operators[1], policy.Instruction{Withdraw: true}))
}

func (w *randomRestores) backUp() {
	w.Log("a backup")
	w.saved = savedCluster{disks: w.TempDir(), base: w.meant.base}
	for i := range w.genesis.Nodes {
		w.stop(nodeName(i))
	}
	w.saved.ledger, w.saved.chain = w.state().Snapshot(), slices.Clone(w.state().Orders)
	for _, e := range must.Get(w.store.List(w.Context(), "")) {
		w.saved.entries = append(w.saved.entries, ledger.Op{Key: e.Key, Value: e.Value})
	}
	for i := range w.genesis.Nodes {
		must.Do(os.CopyFS(filepath.Join(w.saved.disks, nodeName(i)), os.DirFS(w.diskOf(nodeName(i)))))
		w.start(nodeName(i))
	}
	time.Sleep(10 * time.Second)
}

// loseCluster puts the backup in its place, and returns the orders that this loses.
func (w *randomRestores) loseCluster() []intent.Order {
	var texts []string
	for _, signed := range w.state().Orders {
		if intent.OutlastsRounds(signed.Peek()) {
			texts = append(texts, signed.Text)
		}
	}
	w.first = w.state().Newest + 100
	for i := range w.genesis.Nodes {
		w.stop(nodeName(i))
	}
	w.store = ledgertest.NewMemory()
	must.Get(w.store.Txn(w.Context(), nil, w.saved.entries))
	w.ledger = ledger.New(w.store, must.Get(w.genesis.Policy(w.nodeKit(nodeName(0)).Credentials)), "", discard)
	go w.ledger.Run(w.Context())
	w.state()
	must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(w.first) }))
	for i := range w.genesis.Nodes {
		disk := w.diskOf(nodeName(i))
		must.Do(errors.Join(os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(filepath.Join(w.saved.disks, nodeName(i))))))
		w.start(nodeName(i))
	}
	time.Sleep(10 * time.Second)
	w.openKits()
	return intent.Lost("", texts, w.saved.chain, w.saved.ledger.Terms)
}

func (w *randomRestores) restore() {
	ctx, lost, backup := w.Context(), w.loseCluster(), w.saved.ledger
	w.Logf("a restore, with round %d, of a backup that ends with round %d", w.first, backup.Head.Latest)
	if standing := w.state().Snapshot().Standing; len(standing) > 0 {
		w.Fatalf("the proposal to %s has outlasted the restore", standing[0].Subject)
	}
	meant := []intent.State{intent.Meant("", backup, lost, nil)}
	inTurns := func(key round.KeyID, do func(restore.Maker) restore.Report) (report restore.Report) {
		for i := range 8 {
			report = do(restore.Maker{First: w.operators[i%2], FirstRound: w.first, Key: key})
			if i > 0 && report.Proposed == nil {
				break
			}
		}
		return report
	}
	if backup.BaseKey() != w.key.ID() {
		inTurns(backup.BaseKey(), func(m restore.Maker) restore.Report { return m.PrepareForKey(ctx, meant, lost, w.key.ID()) })
		w.publishKey()
	}
	report := inTurns(w.key.ID(), func(m restore.Maker) restore.Report { return m.Make(ctx, meant) })
	w.Logf("%+v", report)
	if err := report.Err(); err != nil {
		w.Fatal(err)
	}
	confirmation := must.Get(must.Get(dealer.Open(dealer.AuthorityDir(w.dir))).Confirm(w.first, 0))
	must.Do(restore.WithSecond(ctx, w.operators[0], w.operators[1], func(c *remote.Cluster) error {
		_, err := operate.Resume(ctx, c, confirmation)
		return err
	}))
	time.Sleep(10 * time.Second)
	w.expectRestored(report)
}

func (w *randomRestores) expectRestored(report restore.Report) {
	backup, s := w.saved.ledger, w.state()
	for w.meant.base > backup.Head.Latest {
		w.meant.base = w.meant.parent[w.meant.base]
	}
	if s.Base() != w.meant.base {
		w.Fatalf("the base is round %d, not %d", s.Base(), w.meant.base)
	}
	for _, n := range slices.Sorted(maps.Keys(w.meant.results)) {
		// A pin that the backup cannot carry must be listed, as must that of the base, which stays.
		order := map[bool]string{true: "pin round %d (", false: "let round %d expire ("}[w.meant.pins[n]]
		isListed := slices.ContainsFunc(report.LeftOut, func(what string) bool {
			return strings.HasPrefix(what, fmt.Sprintf(order, n))
		})
		if s.IsPinned(n) != w.meant.pins[n] && !(isListed && (backup.Round(n) == nil || n == w.meant.base)) {
			w.Fatalf("round %d is pinned: %t", n, s.IsPinned(n))
		}
		w.meant.pins[n] = s.IsPinned(n)
	}
	for bank, limit := range w.meant.caps {
		if got := s.Members[bank].Cap; got != limit {
			w.Fatalf("%s has a cap of %d, not %d", bank, got, limit)
		}
	}
	if s.Settings.Cadence != w.meant.cadence || w.meant.tolerance != 0 && s.Shape.Plan.Tolerance != w.meant.tolerance {
		w.Fatalf("the cadence is %s, not %s, or the shape is not the last", s.Settings.Cadence, w.meant.cadence)
	}
	good := w.meant.results[w.meant.base]
	if !w.saved.isRevertLost && w.meant.base == backup.Head.Latest {
		w.after, w.base = good.Manifest.Round, good.Values
		return
	}
	for n, other := range w.meant.results {
		if n != w.meant.base {
			_, err := w.bank(0).SubmitLate(w.Context(), w.openRound(), uint64(n), 999, 5, trained(other.Values, 0, uint64(w.first)))
			if !errors.Is(err, client.ErrStale) {
				w.Fatalf("an update from round %d gives %v, although the base is round %d", n, err, w.meant.base)
			}
		}
	}
	w.goBack(good, 0, 1, 2, 3)
}
