package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// expiryGrace lets a holder that was away catch up on an upload whose bank's certificate has expired since.
const expiryGrace = 7 * 24 * time.Hour

var errNoShare = refusal.New(refusal.NotHeld, "this holder has no share of that upload")

// checkSignature keeps nodes from inventing banks. Whoever has the key of a retired authority
// could invent a quorum of them, and a holder cannot count on being told that it was revoked.
func (h *Holder) checkSignature(scope holders.Scope, header holders.SignedHeader) error {
	id := header.ID()
	by, err := h.Credentials.ForModel(scope.Model).Verify(identity.Bank, holders.PurposeHeader, id[:], header.Signature)
	if err != nil || by.Name != string(header.Bank) || header.Scope != scope || time.Since(by.NotAfter) > expiryGrace ||
		h.Credentials.IsFromRetiredAuthority(header.Signature) {
		return refusal.New(refusal.BadUpdate,
			"%q did not sign these shares for round %d with a current certificate", header.Bank, scope.Round)
	}
	// A receipt from before a revocation stands. An added model's rounds have other numbers, so see isRevoked too.
	return h.checkRevoked(by.Identity, func(at round.Moment) bool { return scope.Model == "" && scope.Round > at.Newest })
}

// isRevoked reports whether an upload's signer is revoked by now. The upload may be from before that, so the
// holder keeps it. But it starts no round and counts towards no deletion, since the round may as well be invented.
func (h *Holder) isRevoked(header holders.SignedHeader) bool {
	id := header.ID()
	by, err := h.Credentials.ForModel(header.Model).Verify(identity.Bank, holders.PurposeHeader, id[:], header.Signature)
	return err != nil || h.checkRevoked(by.Identity, round.AtAnyMoment) != nil
}

// countInGoodStanding counts the banks that have signed one of some uploads with a certificate that is not revoked.
func (h *Holder) countInGoodStanding(uploads []*upload) int {
	banks := map[round.Bank]bool{}
	for _, u := range uploads {
		if !h.isRevoked(u.header) {
			banks[u.header.Bank] = true
		}
	}
	return len(banks)
}

// check takes in a new upload. The share is durable before the answer leaves.
func (h *Holder) check(r *roundShares, call *holders.Check) (holders.Answer, error) {
	u, err := r.keep(call.Share)
	if err != nil {
		return holders.Answer{}, h.noteRejection(call.Share.Header.Header, err)
	}
	a := holders.Answer{Behind: r.behind(), Queue: float64(h.queue.Load()) / float64(cap(h.cores))}
	a.HasSpared = call.Spare && r.countUploads(u.header.Bank) > maxAttempts/2
	if r.charter.Plan.IsScreened() && !a.HasSpared {
		if err := h.disk.countChallenge(u.header.Header); err != nil {
			return holders.Answer{}, err
		}
		a.Challenge = r.Challenge(u.id)
	}
	return a, nil
}

// part sketches this holder's share. Asking again costs nothing, and gets the same sketch.
func (h *Holder) part(r *roundShares, asked holders.Upload) (a holders.Answer, err error) {
	u := r.find(asked.Bank, round.Nonce(asked.ID[:]))
	if u == nil {
		return a, errNoShare
	}
	if r.charter.Plan.IsScreened() {
		if err := h.disk.countChallenge(u.header.Header); err != nil {
			return a, err
		}
	}
	h.queue.Add(1)
	defer h.queue.Add(-1)
	h.cores <- struct{}{}
	defer func() { <-h.cores }()
	a.Part, err = u.part()
	return a, err
}

// judge passes an upload, unless there is a screen that it fails.
// The other holders' shares that come with it are durable before the answer leaves.
func (h *Holder) judge(r *roundShares, call *holders.Judge) error {
	u := r.find(call.Bank, round.Nonce(call.ID[:]))
	if u == nil {
		return errNoShare
	}
	if err := cmp.Or(r.checkOthers(call.Spares), r.checkOthers(call.Copies)); err != nil {
		return err
	}
	if r.charter.Plan.IsScreened() {
		if err := h.screen(r, u, call); err != nil {
			return err
		}
	}
	if err := r.keepSpares(u, call.Spares, call.Copies); err != nil {
		return err
	}
	h.Counts.Passed.Add(1)
	return nil
}

// screen gives its verdict on a sketch. A node can make the sketch up, and each verdict then tells it
// one bit of the true one. So the sketch is counted on the disk before the holder looks at it.
func (h *Holder) screen(r *roundShares, u *upload, call *holders.Judge) error {
	if err := h.disk.countVerdict(u.header.Header, round.HashOf(fmt.Append(u.id[:], call.Sketch))); err != nil {
		return err
	}
	if r.isPushedOut.Load() {
		return errNoShare // The count may have come too late to be noted.
	}
	err := r.Screen(u.id, u.header.Weight, call.Sketch, call.Parts)
	if err == nil || errors.Is(err, sharing.ErrTooFewParts) {
		return err
	}
	return h.noteRejection(u.header.Header, reject(u.header.Header, err))
}

func (h *Holder) noteRejection(header holders.Header, err error) error {
	if refusal.Is(err, refusal.RejectedUpdate) {
		h.Counts.Rejected.Add(1)
		h.Log.Warn("rejected an update", "bank", header.Bank, "round", header.Round, "reason", refusal.From(err).Message)
	}
	return err
}

// catchUp needs no verdict, since a threshold of holders has passed these uploads.
func (h *Holder) catchUp(r *roundShares, shares []holders.Share) error {
	for _, share := range shares {
		if _, err := r.keep(share); err != nil {
			return h.noteRejection(share.Header.Header, err)
		}
		h.Counts.CaughtUp.Add(1)
	}
	return nil
}

// unmask pledges for a set of uploads, and gives out its sum once a threshold of holders have.
//
// The sums of two sets that differ by one bank would reveal that bank. So the pledge is on
// the disk before it is signed, and no other is ever signed for that round. Any two
// thresholds of holders share an honest one, so only one set can get a threshold of pledges.
func (h *Holder) unmask(r *roundShares, call *holders.Unmask) (a holders.Answer, err error) {
	uploads, set, err := h.checkSet(r, call.Banks)
	if err == nil {
		err = h.keepMasked(r.Scope, uploads)
	}
	if pledged := r.pledged.Load(); err == nil && (pledged == nil || *pledged != set) {
		if err = h.disk.recordPledge(r.Scope, set); err == nil {
			r.pledged.Store(&set)
		}
	}
	if refusal.Is(err, refusal.Terms, refusal.Stale, refusal.Forbidden, refusal.BadRequest) {
		h.Counts.RefusedSets.Add(1)
		h.Log.Error("refused to unmask a set of banks; if the terms have not changed, a node is lying",
			"round", r.Round, "reason", err)
	}
	if err != nil {
		return a, err
	}
	a.Pledge = r.Pledge(set)
	if !r.IsPledgedByThreshold(set, call.Pledges) {
		return a, nil
	}
	sum, banks := make(ckks.UploadKey, len(uploads[0].share)), make([]record.Entry, len(uploads))
	for i, u := range uploads {
		r.AddShare(sum, u.share)
		banks[i] = record.Entry{Bank: u.header.Bank, Weight: u.header.Weight, Nonce: round.Nonce(u.id[:])}
	}
	if a.Sum, err = r.SealSum(banks, sum); err != nil {
		return a, err
	}
	r.witnessing.Do(func() { h.witness(r, set, call.Pledges) }) // A call that overlaps the first waits here.
	if r.summed.Swap(new(record.BankList(banks))) == nil {
		h.Log.Info("unmasked a round", "model", r.Model, "round", r.Round, "banks", len(banks), "set", set)
		if r.Model == "" && uint64(r.Round) > h.Counts.Unmasked.Load() {
			h.Counts.Unmasked.Store(uint64(r.Round))
		}
		if h.countInGoodStanding(uploads) >= h.Terms.Quorum {
			go h.forgetBefore(r.Scope)
		}
	}
	a.Sum = h.firstSum(r.Scope, a.Sum) // A node can ask for it from now on, so this comes after the witnessing.
	return a, nil
}

// keepMasked makes sure that this holder has pledged, and will pledge, for no set in a round that one
// of these banks believes not to have published. It uses up its one pledge there on a set that cannot exist.
func (h *Holder) keepMasked(scope holders.Scope, uploads []*upload) error {
	earlier := scope
	for _, u := range uploads {
		if n := u.header.Masked; n != 0 {
			earlier.Round = min(earlier.Round, n)
		}
	}
	if scope.Round-earlier.Round > maxRounds {
		return refusal.New(refusal.Stale, "a bank believes that no round has published since round %d", earlier.Round-1)
	}
	for ; earlier.Round < scope.Round; earlier.Round++ {
		err := h.disk.recordPledge(earlier, round.Hash{})
		if refusal.Is(err, refusal.Forbidden) {
			return refusal.New(refusal.Stale,
				"a bank believes that round %d did not publish, and this holder pledged to unmask it", earlier.Round)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSet returns the uploads of a set that may be unmasked, and its hash. Every header
// here was signed by its bank, so different names are different banks.
func (h *Holder) checkSet(r *roundShares, banks []holders.Listed) (uploads []*upload, set round.Hash, err error) {
	var weights round.Weights
	var ids []byte
	var names []round.Bank
	for i, listed := range banks {
		if i > 0 && banks[i-1].Bank >= listed.Bank {
			return nil, set, refusal.New(refusal.BadRequest, "%q is out of order or listed twice", listed.Bank)
		}
		u := r.find(listed.Bank, listed.Nonce)
		if u == nil {
			return nil, set, refusal.New(refusal.NotHeld, "this holder has no share of the upload of %q", listed.Bank)
		}
		weights.Add(u.header.Weight)
		uploads, ids = append(uploads, u), append(ids, u.id[:]...)
		names = append(names, listed.Bank)
	}
	if !h.Terms.MetBy(weights) {
		return nil, set, refusal.New(refusal.Terms,
			"these %d banks do not meet this holder's terms, which are %s", len(banks), h.Terms)
	}
	among := round.Among(names)
	// Banks that name no base may have got to different rounds before a restore, but not to different results of one.
	firstAt := map[round.Number]*upload{}
	for _, u := range uploads {
		firstAt[u.header.Lost.Round] = cmp.Or(firstAt[u.header.Lost.Round], u)
		if u.header.Among != (round.Hash{}) && u.header.Among != among {
			return nil, set, refusal.New(refusal.Terms, "%s signed for a sum among other banks than these", u.header.Bank)
		}
		if first := uploads[0].header; u.header.Previous != first.Previous {
			return nil, set, differentHistories(first.Bank, u.header.Bank)
		}
		if first := firstAt[u.header.Lost.Round].header; u.header.Lost != first.Lost {
			return nil, set, differentHistories(first.Bank, u.header.Bank)
		}
		if !u.header.Terms.MetBy(weights) {
			return nil, set, refusal.New(refusal.Terms,
				"these %d banks do not meet the terms of %s, which are %s", len(banks), u.header.Bank, u.header.Terms)
		}
	}
	if err := checkOneBase(uploads); err != nil {
		return nil, set, err
	}
	return uploads, round.HashOf(ids), nil
}

// checkOneBase refuses banks that trained from different results before a restore. They may all be honest, but nodes
// may as well have kept from one bank an average from which the rest can learn nothing. It names the odd ones out.
// Only if no bank names its base may they differ, as when all send one agreed model. A real update must not join those.
func checkOneBase(uploads []*upload) error {
	const mostNamed = 50
	if !slices.ContainsFunc(uploads, func(u *upload) bool { return u.header.FromBase }) {
		return nil
	}
	var commonest holders.Result
	counts := map[holders.Result]int{}
	for _, u := range uploads {
		lost := u.header.Lost
		counts[lost]++
		if counts[lost] > counts[commonest] {
			commonest = lost
		}
	}
	var odd []round.Bank
	for _, u := range uploads {
		if u.header.Lost != commonest {
			odd = append(odd, u.header.Bank)
		}
	}
	if len(odd) == 0 {
		return nil
	}
	return refusal.New(refusal.Stale, "a restore has left banks with different histories: %d trained from one result, "+
		"and %d from others. Suspend those for a round, and abandon this one: %s",
		counts[commonest], len(odd), odd[:min(len(odd), mostNamed)])
}

func differentHistories(a, b round.Bank) error {
	return refusal.New(refusal.Stale, "%s and %s have been shown different histories", a, b)
}
