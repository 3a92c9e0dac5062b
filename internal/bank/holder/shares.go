package holder

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// maxUploads bounds the memory for a bank's shares in one round. Nodes take so many in one that is two days late.
	maxUploads = 32
	// With a screen, maxAttempts bounds those that get a challenge, and the sketches that are judged for the bank.
	// Each is one more chance for a cheat, and one more answer for a lying node.
	maxAttempts = 8
)

// roundShares is what a holder has of one round.
type roundShares struct {
	*sharing.Seat
	charter *holders.Charter
	disk    disk
	// starter is the bank whose share began the round, if that was in this run.
	starter round.Bank
	// pledged is the set whose pledge is known to be durable. It saves a second sync while the banks wait.
	pledged atomic.Pointer[round.Hash]
	// summed is the hash of the list of banks, once the round is unmasked.
	summed atomic.Pointer[round.Hash]
	// witnessing saves the pledges before any call gets the sum.
	witnessing sync.Once
	// isPushedOut is set before the round is deleted for room.
	isPushedOut atomic.Bool

	mu    sync.Mutex
	banks map[round.Bank]*bankShares
	// owed has, for each seat, the uploads whose share that holder is not known to have.
	owed [round.MaxHolders]map[round.Hash]*upload
}

type bankShares struct {
	uploads []*upload
}

// upload is one encryption whose share this holder has found good.
type upload struct {
	id     round.Hash
	header holders.SignedHeader
	share  ckks.UploadKey
	part   func() ([]byte, error) // only the first call does the work

	saving sync.Mutex
	saved  bool
}

// load reads what an earlier run saved. It forgets which spare shares were delivered, and
// that only has them delivered again.
func (r *roundShares) load(log *slog.Logger) error {
	return r.disk.readShares(r.Scope, func(name string, saved savedShares, err error) {
		var u *upload
		if err == nil {
			u, err = r.add(holders.Share{Header: saved.Header, Sealed: saved.Sealed[r.Index]})
		}
		if err != nil {
			log.Warn("a saved share is damaged or unreadable, so this holder needs another's copy", "file", name, "error", err)
			return
		}
		u.saved = true
		delete(saved.Sealed, r.Index)
		r.owe(u, slices.Collect(maps.Keys(saved.Sealed)))
	})
}

// add checks a share and remembers it, unless it is known already. It is not saved yet.
func (r *roundShares) add(s holders.Share) (*upload, error) {
	share, err := r.UnsealShare(s.Header.Header, s.Sealed)
	if err != nil {
		return nil, reject(s.Header.Header, err)
	}
	u := &upload{id: s.Header.ID(), header: s.Header, share: share}
	u.part = sync.OnceValues(func() ([]byte, error) { return r.Part(u.id, share) })

	r.mu.Lock()
	defer r.mu.Unlock()
	bank := r.banks[s.Header.Bank]
	if bank == nil {
		bank = new(bankShares)
		r.banks[s.Header.Bank] = bank
	}
	if known := bank.find(round.Nonce(u.id[:])); known != nil && known.id == u.id {
		return known, nil
	} else if known != nil || len(bank.uploads) >= maxUploads {
		return nil, tooManyAttempts(s.Header.Header, maxUploads)
	}
	bank.uploads = append(bank.uploads, u)
	return u, nil
}

// keep returns once a share is checked and durable.
func (r *roundShares) keep(s holders.Share) (*upload, error) {
	u, err := r.add(s)
	if err != nil {
		return nil, err
	}
	u.saving.Lock()
	defer u.saving.Unlock()
	if !u.saved {
		saved := savedShares{Header: s.Header, Sealed: map[int][]byte{r.Index: s.Sealed}}
		// The file may be sound, with other holders' shares, although an earlier read failed.
		if kept, err := r.disk.readSharesOf(r.Scope, u.id); err == nil {
			saved.Sealed, saved.Copies = withMore(saved.Sealed, kept.Sealed), kept.Copies
		}
		err = r.disk.writeShares(r.Scope, u.id, saved)
		u.saved = err == nil
	}
	return u, err
}

func (b *bankShares) find(nonce round.Nonce) *upload {
	if b != nil {
		for _, u := range b.uploads {
			if round.Nonce(u.id[:]) == nonce {
				return u
			}
		}
	}
	return nil
}

func (r *roundShares) find(bank round.Bank, nonce round.Nonce) *upload {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.banks[bank].find(nonce)
}

// keepSpares saves the sealed shares of the holders that have not answered for an upload, and copies of
// some others.
//
// Nobody can tell yet whether the spares are good. So it refuses if the holders that
// are not known to have every share would be more than the round can do without.
func (r *roundShares) keepSpares(u *upload, spares, copies map[int][]byte) error {
	u.saving.Lock()
	defer u.saving.Unlock()
	added, err := r.oweIfSafe(u, slices.Collect(maps.Keys(spares)))
	if err != nil {
		return err
	}
	err = r.saveOthers(u, spares, copies)
	if err != nil {
		// A share that was not saved can never be delivered, so its holder would count as behind for the rest of the round.
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, seat := range added {
			delete(r.owed[seat], u.id)
		}
	}
	return err
}

// saveOthers adds other seats' shares to an upload's file. It needs the upload's lock.
func (r *roundShares) saveOthers(u *upload, spares, copies map[int][]byte) error {
	if len(spares)+len(copies) == 0 {
		return nil
	}
	saved, err := r.disk.readSharesOf(r.Scope, u.id)
	if err != nil {
		u.saved = false // The next attempt writes the file anew.
		return err
	}
	saved.Sealed, saved.Copies = withMore(saved.Sealed, spares), withMore(saved.Copies, copies)
	return r.disk.writeShares(r.Scope, u.id, saved)
}

// withMore replaces no share, since a receipt may rest on it and the new one is a node's word.
func withMore(kept, more map[int][]byte) map[int][]byte {
	all := map[int][]byte{}
	maps.Copy(all, more)
	maps.Copy(all, kept)
	return all
}

// keepCopies saves another seat's shares of those uploads that this holder knows.
func (r *roundShares) keepCopies(seat int, shares []holders.Share) error {
	for _, share := range shares {
		u, copies := r.find(share.Header.Bank, share.Header.Nonce()), map[int][]byte{seat: share.Sealed}
		err := r.checkOthers(copies)
		if err == nil && u != nil {
			u.saving.Lock()
			err = r.saveOthers(u, nil, copies)
			u.saving.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *roundShares) checkOthers(shares map[int][]byte) error {
	for seat, sealed := range shares {
		if seat < 0 || seat >= len(r.Holders.Seats) || seat == r.Index {
			return refusal.New(refusal.BadRequest, "seat %d is not another holder's", seat)
		}
		if len(sealed) > round.MaxSealedBytes {
			return refusal.New(refusal.BadRequest, "the share of seat %d is too large", seat)
		}
	}
	return nil
}

// lacking returns the places of the uploads of which this holder has no share.
func (r *roundShares) lacking(uploads []holders.Listed) (places []int) {
	for i, listed := range uploads {
		if r.find(listed.Bank, listed.Nonce) == nil {
			places = append(places, i)
		}
	}
	return places
}

// copies returns what this holder has of one seat's shares of some uploads. Nodes have seen them all before.
func (r *roundShares) copies(call *holders.Copies) *holders.Keep {
	found := &holders.Keep{Charter: r.charter}
	for _, listed := range call.Uploads[:min(len(call.Uploads), holders.SharesPerCall)] {
		u := r.find(listed.Bank, listed.Nonce)
		if u == nil {
			continue
		}
		saved, err := r.disk.readSharesOf(r.Scope, u.id)
		sealed := saved.Sealed[call.Seat]
		if saved.Copies[call.Seat] != nil { // A spare has a call of its own.
			sealed = saved.Copies[call.Seat]
		}
		if err == nil && sealed != nil {
			found.Shares = append(found.Shares, holders.Share{Header: saved.Header, Sealed: sealed})
		}
	}
	return found
}

func (r *roundShares) bankNames() []round.Bank {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.banks))
}

func (r *roundShares) allUploads() (uploads []*upload) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.banks)) {
		uploads = append(uploads, r.banks[name].uploads...)
	}
	return uploads
}

// oweIfSafe returns those of the seats to which the upload was not owed before.
func (r *roundShares) oweIfSafe(u *upload, seats []int) (added []int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	behind := slices.Compact(slices.Sorted(slices.Values(append(r.behindLocked(), seats...))))
	if len(behind) > len(r.Holders.Seats)-r.Holders.Threshold {
		return nil, refusal.New(refusal.Unavailable, "%d key holders are away or have not caught up", len(behind))
	}
	added = slices.DeleteFunc(seats, func(seat int) bool { return r.owed[seat][u.id] != nil })
	r.owe(u, added)
	return added, nil
}

// owe needs the lock, unless the round is still being loaded.
func (r *roundShares) owe(u *upload, seats []int) {
	for _, seat := range seats {
		if seat >= 0 && seat < len(r.Holders.Seats) {
			if r.owed[seat] == nil {
				r.owed[seat] = map[round.Hash]*upload{}
			}
			r.owed[seat][u.id] = u
		}
	}
}

func (r *roundShares) behind() []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.behindLocked()
}

func (r *roundShares) behindLocked() (seats []int) {
	for seat, uploads := range r.owed {
		if len(uploads) > 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// spares returns some of the shares that another holder missed. It takes the node's word
// for what has been delivered, since a node that lies can stall a round in any case.
func (r *roundShares) spares(call *holders.Spares) *holders.Keep {
	missed := &holders.Keep{Charter: r.charter}
	if call.Seat < 0 || call.Seat >= len(r.Holders.Seats) {
		return missed
	}
	r.mu.Lock()
	for _, id := range call.Delivered {
		delete(r.owed[call.Seat], id)
	}
	ids := slices.Collect(maps.Keys(r.owed[call.Seat]))
	r.mu.Unlock()
	for _, id := range ids {
		// If this file is damaged, the other holders that passed the upload have the share too.
		if saved, err := r.disk.readSharesOf(r.Scope, id); err == nil && saved.Sealed[call.Seat] != nil {
			missed.Shares = append(missed.Shares, holders.Share{Header: saved.Header, Sealed: saved.Sealed[call.Seat]})
		}
		if len(missed.Shares) == holders.SharesPerCall {
			break
		}
	}
	return missed
}

func reject(h holders.Header, why error) error {
	return refusal.New(refusal.RejectedUpdate, "the update of %s for round %d is rejected: %v", h.Bank, h.Round, why)
}

// countUploads is for a bank that has one.
func (r *roundShares) countUploads(bank round.Bank) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.banks[bank].uploads)
}

func tooManyAttempts(h holders.Header, limit int) error {
	return refusal.New(refusal.Forbidden,
		"%s has had %d uploads checked in round %d; wait for the next round", h.Bank, limit, h.Round)
}
