package history

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// IsPast reports whether the bank has moved beyond submitting to round n: it has a receipt
// for that round, or a result for that round or a later one. A receipt for a later round
// does not count. One node signs it, so that node could shut the bank out of every round
// by announcing one far in the future. A result takes two nodes.
func (d Dir) IsPast(n round.Number) (bool, error) {
	receipts, receiptsErr := d.files(receiptsDir, ".json")
	_, receipted := receipts[fmt.Sprint(n, ".json")]
	published, resultsErr := d.highestRound(resultsDir)
	return n > 0 && (receipted || n <= published), errors.Join(receiptsErr, resultsErr)
}

// Receipt is a receipt, and when this bank began the upload if it knows.
type Receipt struct {
	api.Receipt
	SentAt time.Time `json:"sent_at,omitzero"`
	// Confirmations are the signatures of the two nodes on whose word the update counted as saved.
	Confirmations []identity.Signature `json:"confirmations,omitempty"`
}

// Receipt returns nil if the bank has none for round n.
func (d Dir) Receipt(n round.Number) (*Receipt, error) {
	return notes.Read[Receipt](d.recordPath(receiptsDir, n))
}

// KeepReceipt stores a receipt, and refuses a different one for the same round.
func (d Dir) KeepReceipt(r *api.Receipt, sentAt time.Time, confirmations ...identity.Signature) error {
	kept := &Receipt{*r, sentAt, confirmations}
	kept.Starts, kept.Partner = "", "" // They mattered only until the receipt was confirmed.
	first, err := notes.WriteOnce(d.recordPath(receiptsDir, r.Round), kept)
	if err != nil {
		return fmt.Errorf("the update is saved, but its receipt could not be kept; submit again to recover it: %w", err)
	}
	if first.Entry != r.Entry {
		return refusal.New(refusal.VerificationFailed,
			"the cluster has given this bank two different receipts for round %d; tell the operator", r.Round)
	}
	return d.keepNewest(receiptsDir, keptRounds)
}

// NoteTerms keeps the terms with which the bank is about to sign an update for round n.
func (d Dir) NoteTerms(n round.Number, terms round.Terms) error {
	if _, err := notes.WriteOnce(d.recordPath(termsDir, n), &terms); err != nil && !errors.Is(err, notes.ErrDamaged) {
		return err
	}
	return d.keepNewest(termsDir, keptRounds)
}

// SignedTerms returns what NoteTerms has kept, or nil.
func (d Dir) SignedTerms(n round.Number) (*round.Terms, error) {
	return notes.Read[round.Terms](d.recordPath(termsDir, n))
}

// UnpublishedAt returns the last time, by this bank's own clock, at which round n is
// known not to have published: when the bank began an upload to it or to an earlier round.
// It reads every receipt, because one node can see to it that the nearest has no time, or an old one.
// One that cannot be read is passed over, or rot in any old receipt would stop every fetch.
func (d Dir) UnpublishedAt(n round.Number) (last time.Time, err error) {
	files, err := d.files(receiptsDir, ".json")
	earlier, _ := sentTimes.Load(d)
	known, _ := earlier.(map[round.Number]sentTime)
	times := make(map[round.Number]sentTime, len(files))
	for _, receipted := range files {
		sent := known[receipted]
		file, _ := os.Stat(d.recordPath(receiptsDir, receipted))
		if !os.SameFile(file, sent.file) || !file.ModTime().Equal(sent.file.ModTime()) {
			receipt, _ := d.Receipt(receipted)
			if receipt == nil {
				continue
			}
			sent = sentTime{file, receipt.SentAt}
		}
		if times[receipted] = sent; receipted <= n && sent.at.After(last) {
			last = sent.at
		}
	}
	sentTimes.Store(d, times)
	return last, err
}

// sentTimes has what UnpublishedAt last read in each Dir. Parsing 256 receipts would be much of a small round's work.
var sentTimes sync.Map

type sentTime struct {
	file os.FileInfo
	at   time.Time
}
