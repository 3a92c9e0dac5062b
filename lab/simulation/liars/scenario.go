package liars

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Scenario is the shape of one run. The seed decides the rest as it goes.
type Scenario struct {
	Seed uint64
	// Liar is the role of the party that lies.
	Liar identity.Role
	// Nodes, Banks and Holders say how many there are. There are always two operators.
	Nodes, Banks, Holders int
	Federation            dealer.Federation

	// Step is the size of an update. The smallest keeps each average within the low bits of the one before.
	Step float32
	// Mails has the authority send out a new key or new certificates now and then.
	Mails bool
	// Repeats has a bank that trains twice from one base get the same update, or nearly so.
	Repeats bool
	// KnownStart has the banks send something that all know, such as zeros, while no round has published.
	KnownStart bool
	// MaxLag is the Python loop's max_lag, and Training bounds the time that an update takes.
	MaxLag   uint64
	Training time.Duration
	// Reopens is the chance that a bank opens its client anew for a call, as the Python package always does.
	Reopens float64
	// RestartGap is the usual time between restarts of banks, or 0. Amnesia is the chance that one loses its state.
	RestartGap time.Duration
	Amnesia    float64
	// Provokes is the chance that banks restart just when the ledger has been forged.
	Provokes float64
	// DownFor, unless it is 0, bounds the time for which one honest node after another is down.
	DownFor time.Duration
	// SlowResults bounds what the last node, if it is honest, takes to store a result. It is then the third to have one.
	SlowResults time.Duration
	// Abandons, times a round's receipts, is the chance that the operator gives it up when it looks at it.
	Abandons float64

	// Lies are told after Peace, for as long as Lying. Aftermath is the time that they get to take effect.
	Peace, Lying, Aftermath time.Duration
	// Ways names the ways in which the liar lies, and Audience the roles that it lies to. A run has
	// only some, because a rare sequence is likelier among few kinds of lie than among all.
	Ways     []string
	Audience []identity.Role
	// LieGap is the usual time between two new lies about one kind of call.
	LieGap time.Duration
	Plot
}

// FirstFiveSeed begins the seeds in which one of five nodes forges the ledger, while the others take turns at
// being down. They end at FirstPlotSeed.
const FirstFiveSeed = 300_000_000

// FirstRunSeed begins the seeds in which updates are large enough for runs of pieces. Those take much longer.
const FirstRunSeed = 500_000_000

// NewScenario draws a scenario.
func NewScenario(seed uint64) Scenario {
	d := newDice(seed, 0)
	const node, bank, operator, holder = identity.Node, identity.Bank, identity.Operator, identity.Holder
	s := Scenario{
		Seed:       seed,
		Liar:       pick(d, node, node, node, node, node, node, bank, bank, operator, holder),
		Nodes:      pick(d, 3, 3, 3, 4),
		Banks:      pick(d, 4, 4, 5),
		Step:       pick[float32](d, 1, 0.03, 0.015),
		Mails:      d.chance(0.25),
		KnownStart: d.chance(0.5),
		MaxLag:     pick[uint64](d, 0, 0, 1),
		Training:   pick[time.Duration](d, 2, 3, 5) * time.Second,
		Reopens:    pick(d, 0, 0.3, 0.3, 1),
		RestartGap: pick[time.Duration](d, 0, 3, 10) * time.Second,
		Provokes:   pick(d, 0, 0.3, 0.8),
		Amnesia:    pick(d, 0, 0.3, 1),
		Peace:      d.upTo(8 * time.Second),
		Lying:      15 * time.Second,
		Aftermath:  6 * time.Second,
		LieGap:     pick[time.Duration](d, 3, 10, 30) * time.Second,
	}
	s.Federation = dealer.Federation{
		WholeDownloads: new(false),

		Name:         "simulated",
		AlwaysCut:    seed%4 != 3,
		Model:        model.Flat(pick(d, 4000, 4000, 8000, 48000)),
		Profile:      plan.Compact,
		Bound:        2,
		Tolerance:    1e-5,
		Quorum:       3,
		Deadline:     pick[time.Duration](d, 2, 4) * time.Second,
		RetainRounds: pick(d, 2, 12, 12, 12),
	}
	s.Repeats = s.MaxLag == 0 && d.chance(0.7)
	// A bank that allows a lag signs that its update may go to several rounds. Only its state keeps it to one.
	if s.MaxLag > 0 && s.Amnesia == 0 {
		s.MaxLag, s.Repeats = 1+seed%2, true
	}
	if s.Banks > 4 && d.chance(0.4) {
		s.Federation.Quorum, s.Federation.LargestPortion = 4, 33
	}
	switch {
	case s.Liar == holder || d.chance(0.15):
		s.Holders = pick(d, 4, 4, 4, 4, 7)
		s.Federation.NormLimit, s.Federation.Model = pick(d, 0.0, 10), model.Flat(4000)
	case d.chance(0.1):
		s.Federation.Profile, s.Federation.Model = plan.Standard, model.Flat(4000)
	}
	if d.chance(0.15) {
		s.Nodes, s.Federation.GroupBanks = 6, 2
	}
	if seed >= FirstDifferenceSeed {
		s.sendDifferences()
		seed -= FirstDifferenceSeed
	}
	isOfFive := seed >= FirstFiveSeed && seed < FirstPlotSeed
	if isOfFive {
		s.Liar, s.Nodes, s.Federation.GroupBanks = node, 5, 0
		s.DownFor, s.Lying = pick[time.Duration](d, 2, 6)*time.Second, 30*time.Second
	}
	if seed >= FirstRunSeed {
		// Each node gets three pieces of an update, so a bank can send two of them as a run.
		s.Liar, s.Nodes, s.Holders = pick(d, node, bank), 3, 0
		s.Federation.Profile, s.Federation.Model = plan.Compact, model.Flat(1_200_000)
		s.Federation.GroupBanks, s.Federation.NormLimit = 0, 0
	}
	if s.Liar == node || s.Liar == operator {
		s.Abandons = pick(d, 0, 0.05, 0.15)
	}
	s.Audience = []identity.Role{node}
	if s.Liar == node {
		clients, servers := []identity.Role{bank, operator}, []identity.Role{node, holder}
		s.Audience = pick(d, clients, clients, servers, slices.Concat(clients, servers))
	}
	s.Ways = some(d, waysOf(s.Liar)...)
	if isOfFive && !slices.Contains(s.Ways, forgeLedger) {
		s.Ways = append(s.Ways, forgeLedger)
	}
	// What is forged in one group's stream reaches only some nodes, so forgers get several groups more often.
	if slices.Contains(s.Ways, forgeLedger) && seed < FirstRunSeed && d.chance(0.25) {
		s.Nodes, s.Federation.GroupBanks = 6, 2
	}
	if slices.Contains(s.Ways, forgeLedger) {
		s.SlowResults = pick[time.Duration](d, 0, 3) * time.Second
	}
	if s.Liar != node {
		s.LieGap /= 5 // its lies mostly just fail, where a node's soon leave nothing working
	}
	if seed >= FirstPlotSeed && seed < FirstRunSeed {
		s.drawPlot(d)
		s.Federation.Differences = false // A plot needs the screen.
	}
	return s
}

// corruptHolders is how many holders may lie: three of ten, two of seven or one of four.
func (s Scenario) corruptHolders() int { return s.Holders * 3 / 10 }

// weightOf is also the bank's cap.
func weightOf(bank int) uint64 { return 10 + uint64(bank) }

// deal has the real dealer write every kit, and chooses who lies.
func (w *world) deal() {
	spec := dealer.Spec{Federation: w.Federation}
	add := func(role identity.Role, name, dir string) {
		p := &party{name: name, role: role, kit: &kit.Kit{Dir: dir}}
		p.files, p.trained = map[string][]byte{}, map[string]*update{}
		w.parties = append(w.parties, p)
	}
	for i := range w.Nodes {
		name := fmt.Sprint("node-", i+1)
		config := dealer.NewNodeConfig(name, name, "", dealer.DefaultPort, kit.ExternalLedger{})
		spec.Nodes = append(spec.Nodes, dealer.Node{Config: config})
		add(identity.Node, name, dealer.NodeDir(w.dir, name))
	}
	for i := range w.Banks {
		name := fmt.Sprint("bank-", i+1)
		spec.Banks = append(spec.Banks, dealer.Bank{Name: name, Least: weightOf(i) / 2, Cap: weightOf(i)})
		add(identity.Bank, name, dealer.BankDir(w.dir, name))
	}
	for _, name := range []string{"operator-1", "operator-2"} {
		spec.Operators = append(spec.Operators, dealer.Operator{Name: name})
		add(identity.Operator, name, dealer.OperatorDir(w.dir, name))
	}
	for i := range w.Holders {
		name := dealer.HolderName(i)
		spec.Holders = append(spec.Holders, dealer.Holder{Name: name})
		add(identity.Holder, name, dealer.HolderDir(w.dir, name))
	}
	if w.Holders > 0 {
		spec.Federation.HolderThreshold = w.Holders - w.corruptHolders()
	}
	w.oracle.keys = append(w.oracle.keys, must.Get(dealer.Deal(spec, w.dir)).ID())
	for _, p := range w.parties {
		p.kit = must.Get(kit.Open(p.kit.Dir))
		p.tls = connectionOf(p.kit)
	}
	w.ledger = newStore(must.Get(w.parties[0].kit.Genesis()), w.parties[0].kit)

	suspects, liars := w.having(w.Liar), 1
	switch w.Liar {
	case identity.Bank, identity.Operator:
		suspects = suspects[1:] // the first bank reads for the oracle, and the first operator does the honest work
	case identity.Holder:
		liars = w.corruptHolders()
	}
	for _, i := range w.Perm(len(suspects))[:liars] {
		w.liar.recruit(suspects[i])
	}
}

// connectionOf returns what a TLS handshake would tell of a kit's owner.
func connectionOf(k *kit.Kit) *tls.ConnectionState {
	roots, leaf := x509.NewCertPool(), k.Credentials.Certificate()
	for _, file := range []string{identity.NodeCAFile, identity.MemberCAFile} {
		roots.AppendCertsFromPEM(must.Get(identity.ReadProtected(filepath.Join(k.Dir, file))))
	}
	options := x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	chains := must.Get(leaf.Verify(options))
	return &tls.ConnectionState{
		HandshakeComplete: true,
		PeerCertificates:  slices.Clone(chains[0][:1]),
		VerifiedChains:    chains,
	}
}
