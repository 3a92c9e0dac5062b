// Package witness keeps a node from trusting the ledger, which any one node can forge. It notes on the disk
// the receipts and closes that the node sees, asks the other nodes what they have seen, and signs nothing against that.
package witness

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Peers calls other nodes.
type Peers interface {
	// Testimony is answered by Service.Testify.
	Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error)
}

// Holders calls a round's key holders.
type Holders interface {
	blobs.Holders
	// LodgeSums gives them a closed round's key sums to keep.
	LodgeSums(ctx context.Context, r *round.Round)
}

// Config is all that a Service needs.
type Config struct {
	View   *view.View
	Blobs  *blobs.Store
	Peers  Peers
	Signer round.Signer
	// Orders is told what the other nodes answer.
	Orders *orders.Gate
	// Holders is used only in rounds that have key holders.
	Holders Holders
	// RestoredAt, if set, is the first round of the last restore or override, by what no write to the ledger can change.
	RestoredAt func() (round.Number, error)
	// Leader, if set, names the ledger's leader, or returns "" if that is not known.
	Leader func() round.NodeName
	// First is the machine's service of the first model, or nil if this is that one.
	First *Service
	Log   *slog.Logger
}

// Service is one node's witness of one model.
type Service struct {
	Config
	self        round.NodeName
	startedAt   int64
	notes       notes
	vouching    vouching
	memory      memory
	inquiries   inquiries
	forwarded   forwarded
	clearances  clearances
	depositions depositions
	fates       fates
	handovers   *handovers
	recalled    chan struct{} // is closed once the notes have been read
	// lost is the last round of which the node's store had more, at its start, than the ledger.
	lost round.Number
}

// New returns a service, which does nothing until Run is called.
func New(c Config) *Service {
	w := &Service{Config: c, self: c.View.Self.Name, notes: notesOn(c.Blobs.Notes()), recalled: make(chan struct{})}
	w.startedAt, w.inquiries.starts = time.Now().UnixNano(), map[round.NodeName]lastStarts{}
	w.vouching.seen.Store(new(commitment))
	w.inquiries.known, w.inquiries.heard = map[round.NodeName]acquaintance{}, decide.Heard{}
	w.inquiries.answering, w.inquiries.told = map[round.NodeName]bool{}, map[round.NodeName]toldOrder{}
	w.inquiries.hasHeard, w.inquiries.savingHeard = clock.NewSignal(), make(chan struct{}, 1)
	w.inquiries.missed, w.inquiries.hasMissed = map[round.NodeName]bool{}, clock.NewSignal()
	w.inquiries.losses = map[round.NodeName]saidLoss{}
	w.inquiries.lastWord, w.inquiries.rollDue = map[round.NodeName]uint64{}, clock.NewSignal()
	w.forwarded.reports, w.forwarded.arrived = map[round.NodeName]*rules.Report{}, clock.NewSignal()
	w.depositions.due, w.depositions.sinceStart = clock.NewSignal(), map[round.NodeName]bool{}
	w.depositions.leftFew = map[round.NodeName]round.Revocation{}
	w.depositions.saved.Store(new(map[round.NodeName]deposition))
	w.fates.givenUpBy = map[round.NodeName]givenUp{}
	w.clearances.changed = make(chan struct{})
	w.handovers = &handovers{first: w, writing: make(chan struct{}, 1), with: map[round.NodeName]exchange{}}
	w.handovers.note = durable.NewNote[map[round.NodeName]exchange](c.Blobs.Notes(), handoversFile, durable.Relearn)
	if c.First != nil {
		w.handovers = c.First.handovers
	}
	return w
}

// ReadNotes reads what the node has seen, met and vouched for, unless it has. From then on it testifies. That must
// not wait until it has joined, which a forger can put off. It must not be called twice at once.
func (w *Service) ReadNotes() {
	if w.hasRecalled() {
		return
	}
	w.loadCommitment()
	w.recallMemory()
	w.recallHeard()
	w.recallAcquaintances()
	w.recallHandovers()
	saved, _ := w.notes.depositions.Read()
	w.depositions.saved.Store(&saved)
	close(w.recalled)
}

func (w *Service) hasRecalled() bool {
	select {
	case <-w.recalled:
		return true
	default:
		return false
	}
}

// Recall holds the node's notes against the ledger. It must be called before the node serves any bank, and before Run.
func (w *Service) Recall(s *rules.State) {
	w.ReadNotes()
	w.depositions.revokedAtStart = w.View.FirstState().Revoked
	w.noteIfBehind(s)
}

// Run does the work of a node that has joined, until ctx ends.
func (w *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for _, loop := range []func(context.Context){
		w.report, w.provePublished, w.keepInTouch, w.keepConnected, w.keepHeard, w.relearn, w.collectDepositions,
		w.callRolls,
	} {
		wg.Go(func() { loop(ctx) })
	}
	wg.Wait()
}
