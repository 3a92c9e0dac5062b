package daemon

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// ErrStartAfresh comes from Run if the program should replace itself at once, and keep nothing that it has in memory.
// After a recovery that may be ahead of the ledger, and an etcd that has halted still holds its locks.
var ErrStartAfresh = errors.New("the node must start afresh")

// recoveryTime is how long a recovery is left alone. After that, the same command begins it again.
const recoveryTime = time.Minute

// rescue implements httpapi.Rescue.
type rescue struct {
	*machine
	newcomers
	start     string // see api.Standing
	startedAt time.Time

	mu   sync.Mutex    // orders the calls that change the data folder
	told chan struct{} // closed once the node is to start afresh
	// notBefore is when it may do so.
	notBefore time.Time
	taken     *api.Recovery // the word for which it does so, if any
	proposals recoveryProposals

	drawing sync.Mutex // held while the vacancy is read or drawn
	failure error      // why this start could not restore, if it was to
}

func (r *rescue) Admit(ctx context.Context, operator *x509.Certificate) error {
	if r.voter != nil {
		r.voter.AskWhoIsRevoked(ctx, r.config.Name)
	}
	return r.revocations.Check(operator)
}

func (r *rescue) Standing(ctx context.Context) (*api.Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	view := r.first().node.View
	_, unreachable := view.Fresh(ctx)
	state, _ := view.State()
	s := &api.Standing{
		Node: r.config.Record(), Start: r.start, HasLedger: unreachable == nil, Why: r.health().Problem,
		IsExternal: r.voter == nil, Restore: state.Restore, Models: state.ModelNames(), Newcomers: r.newcomers.addresses(),
		Founding: r.ledger.OwnFounding.Load(),
	}
	for _, md := range r.models.all() {
		its, _ := md.ledger.State()
		newest := max(its.Newest, its.RestoredAt, cmp.Or(its.Stop, new(round.Stop)).Round)
		s.NoteReach(its.Model, newest, its.Latest, uint64(len(its.Orders)))
		if err := md.node.View.Behind(); err != nil && its.HeadRevision != 0 {
			s.LostWrites, s.Why = true, err.Error()
		}
	}
	if lacked := r.lackedOrder(); lacked != nil && s.Why == "" {
		s.Why, s.IsWaiting = lacked.Error(), r.kept.IsNew()
	}
	s.Nodes = round.AddressesOf(state.Nodes)
	if r.genesis != nil && r.genesis.Past != nil {
		s.Restore = cmp.Or(s.Restore, r.genesis.Past.Warranted)
	}
	var err error
	if r.voter != nil {
		err = r.addVoter(s, state.HeadRevision != 0)
	}
	switch vacancy, failure := r.vacancy(); {
	case failure != nil:
		s.Why = "its empty disk fails: " + failure.Error()
	case vacancy != "" && r.failure != nil:
		s.Vacancy, s.RestoreFailed, s.Why = vacancy, true, "its restore has failed: "+r.failure.Error()
	case vacancy != "":
		s.Vacancy, s.Why = vacancy, "its disk is empty, so it waits for a ledger or a backup"
	}
	return s, err
}

func (r *rescue) Genesis() (policy.Genesis, error) { return r.kit.Genesis() }

func (r *rescue) addVoter(s *api.Standing, hasHadLedger bool) (err error) {
	status, report := r.voter.Status(), r.voter.Report()
	s.IsVoter, s.IsWaiting = slices.Contains(status.Voters, r.config.Name), s.IsWaiting || !s.HasLedger
	onDisk, unread := r.voter.Reaches() // With no quorum since the start, the views are empty.
	for model, reach := range onDisk {
		s.NoteReach(model, round.Number(reach.Round), round.Number(reach.Published), reach.Orders)
	}
	s.Newest = max(s.Newest, round.Number(r.voter.Epoch()))
	if !s.HasLedger && !s.LostWrites && r.membership.CalledRevoked() == nil {
		s.Why = cmp.Or(status.Reason, "the ledger has no quorum")
	}
	if s.AwaitsVote = r.voter.AwaitsVote() || s.IsVoter && report.Membership.NewPair() != ""; s.AwaitsVote {
		s.Why = cmp.Or(s.Why, "it has yet to get its vote")
	}
	if len(report.Gone) > 0 || report.SkipsRounds || report.DisksAreCurrent || report.MissedNothing {
		word := &api.Recovery{
			Gone: report.Gone, FirstRound: round.Number(report.FirstRound), DisksAreCurrent: report.DisksAreCurrent,
			MissedNothing: report.MissedNothing,
		}
		if !hasHadLedger && time.Since(r.startedAt) < recoveryTime && (report.Override || report.IsRunning) {
			s.Recovery = word
		}
		if s.HasLedger {
			s.Recovered = word
		}
	}
	if log := report.Log; log != nil && unread == nil {
		s.Log = &api.LogEnd{Term: log.Last.Term, Index: log.Last.Index, IsDamaged: report.Damaged}
	}
	inKit := r.kit.Federation.Nodes
	for _, p := range report.Nodes {
		address := round.Address{Name: round.NodeName(p.Name)}
		if i := slices.IndexFunc(inKit, func(a kit.Address) bool { return a.Name == p.Name }); i >= 0 {
			address.URL = inKit[i].URL
		}
		s.Nodes = append(s.Nodes, address)
	}
	s.Report, err = json.Marshal(report)
	return err
}

func (r *rescue) Foresee(encoded []json.RawMessage) (*api.RecoveryOutlook, error) {
	reports := make([]recovery.Report, len(encoded))
	for i, text := range encoded {
		if err := json.Unmarshal(text, &reports[i]); err != nil {
			return nil, refusal.New(refusal.BadRequest, "a node's report is malformed: %v", err)
		}
	}
	return new(api.RecoveryOutlook(recovery.Foresee(reports))), nil
}

// Recover is Override for a node that runs. Whether and when it acts is for the voter to decide, at its next start.
func (r *rescue) Recover(ctx context.Context, operator *x509.Certificate, word api.Recovery) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	by, _ := identity.Of(operator) // It has been admitted.
	permit := word.Permit
	if err := checkNotStruckOff(permit, operator); err != nil {
		return err
	}
	word.Permit = nil
	if reflect.DeepEqual(r.taken, &word) { // An earlier run of the command has told it.
		return nil
	}
	if word.Start != r.start || r.isTold() {
		return refusal.New(refusal.Unavailable, "%s has started afresh meanwhile; run the command again", r.config.Name)
	}
	s, err := r.Standing(ctx)
	switch {
	case err != nil:
		return err
	case s.IsExternal:
		return refusal.New(refusal.BadRequest, "the ledger is an existing etcd; mend that instead")
	case !s.IsWaiting && word.FirstRound == 0: // The ledger has come back since the command asked.
		return refusal.New(refusal.Unavailable, "%s has a ledger that works; see 'sealedsum status'", r.config.Name)
	}
	var approver string
	if r.revocations.TakeTwoOperators() {
		proposal := recoveryProposal{word: word, by: operator, at: time.Now(), log: s.Log}
		approver, err = r.proposals.approver(by.Name, proposal, func(first *x509.Certificate) error {
			return cmp.Or(r.revocations.Check(first), checkNotStruckOff(permit, first))
		})
		if err != nil {
			r.log.Warn("an operator has proposed a recovery", "operator", by.Name, "what", word.Subject())
			return err
		}
	}
	o := voter.Overriding{
		Gone: word.Gone, FirstRound: uint64(word.FirstRound), Operator: operator.Raw,
		DisksAreCurrent: word.DisksAreCurrent, MissedNothing: word.MissedNothing,
	}
	if err := noteOverride(r.kit, r.config.DataDir, o, permit); err != nil {
		return refusal.New(refusal.BadRequest, "%s cannot note the recovery: %v", r.config.Name, err)
	}
	r.log.Warn("told to override", "operator", by.Name, "approver", approver, "gone", o.Gone,
		"first_round", o.FirstRound, "disks_are_current", o.DisksAreCurrent, "missed_nothing", o.MissedNothing)
	if s.HasLedger || s.LostWrites { // A node that finds a leader drops the override, so all must have stopped first.
		r.notBefore = time.Now().Add(timing.Shutdown + timing.ProbeTimeout)
	}
	r.taken = &word
	close(r.told)
	return nil
}

func checkNotStruckOff(permit *policy.Warrant, operator *x509.Certificate) error {
	if by, _ := identity.Of(operator); permit != nil && policy.SetOf(permit.Out()).Bars(by) {
		return refusal.New(refusal.Forbidden, "the authority has struck off %s", by)
	}
	return nil
}

func (r *rescue) isTold() bool {
	select {
	case <-r.told:
		return true
	default:
		return false
	}
}
