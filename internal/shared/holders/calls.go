package holders

import (
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

// Call is what a node asks of a holder. Exactly one of the requests is set, and
// each may be repeated. The holder believes nothing in it that is not signed.
type Call struct {
	// ID pairs the call with its answer.
	ID uint64 `json:"id"`
	Scope
	// From is the node that made the call. The holder sets it, from its connection.
	From string `json:"-"`

	Check  *Check  `json:"check,omitempty"`
	Part   *Upload `json:"part,omitempty"`
	Judge  *Judge  `json:"judge,omitempty"`
	Spares *Spares `json:"spares,omitempty"`
	Keep   *Keep   `json:"keep,omitempty"`
	Unmask *Unmask `json:"unmask,omitempty"`
	// SumAgain asks for the Sum that a holder has given out, if it still has that.
	SumAgain bool `json:"sum_again,omitempty"`
	// Lodge gives a holder the sums that a round's manifest will have. It keeps the first set from each node.
	Lodge []round.KeySum `json:"lodge,omitempty"`
	// RetainRounds goes with Lodge, and says for how many more rounds the nodes will keep this one.
	RetainRounds int `json:"retain_rounds,omitempty"`
	// Lodged asks for one of the different sets that it has been given, counted from 1. The answer has Sums.
	Lodged int `json:"lodged,omitempty"`
	// Lacks asks which of some uploads a holder has no share of. The answer has Lacking.
	Lacks  []Listed `json:"lacks,omitempty"`
	Copies *Copies  `json:"copies,omitempty"`
	// Witness asks for the last pledge that a holder has seen by another, with this signing key. The answer has Pledged.
	Witness []byte `json:"witness,omitempty"`
	// Recall shows a holder a pledge of its own, which it has forgotten if its disk is old.
	Recall *Pledged `json:"recall,omitempty"`
	// Probe asks whether a holder could take an upload for the seat with this signing key. A refusal says why not.
	Probe []byte `json:"probe,omitempty"`
}

// LodgedSets is how many sets a node asks a holder for. Honest nodes all give the same, and each liar can add one.
const LodgedSets = 4

// Check asks a holder to verify and save its share of a new upload. The answer has
// Behind and Queue, and Challenge if the plan is screened.
type Check struct {
	Charter *Charter `json:"charter"`
	Share   Share    `json:"share"`
	// Spare has the holder keep the challenge back, once the bank has used half of its few in a round.
	Spare bool `json:"spare,omitempty"`
}

// Upload names an upload that a holder has checked. As a request, it asks for the holder's Part.
type Upload struct {
	Bank round.Bank `json:"bank"`
	ID   round.Hash `json:"id"`
}

// Judge asks a holder to pass an upload, which an answer without a refusal does.
// It has a sketch and parts only if the plan is screened.
type Judge struct {
	Upload
	// Sketch is that of the ciphertexts.
	Sketch []uint64 `json:"sketch,omitempty"`
	// Parts are by seat. Spares has the sealed share of every holder that did not answer Check.
	Parts  map[int][]byte `json:"parts,omitempty"`
	Spares map[int][]byte `json:"spares,omitempty"`
	// Copies has the sealed shares of some holders that did, in case one of those loses its own.
	Copies map[int][]byte `json:"copies,omitempty"`
}

// SharesPerCall keeps a call or an answer that carries shares to about half a megabyte.
const SharesPerCall = 12

// Copies asks for one seat's sealed shares of up to SharesPerCall uploads. The answer has Missed.
type Copies struct {
	Seat    int      `json:"seat"`
	Uploads []Listed `json:"uploads"`
}

// Pledged is one holder's pledge, with all that it signed.
type Pledged struct {
	Scope
	Set    round.Hash `json:"set"`
	Pledge []byte     `json:"pledge"`
}

// Spares asks for some of the shares that a holder keeps for another, which was away.
// The answer has Missed.
type Spares struct {
	Seat int `json:"seat"`
	// Delivered lists the uploads whose shares that holder has now found good.
	Delivered []round.Hash `json:"delivered,omitempty"`
}

// Keep gives a holder shares that it missed.
type Keep struct {
	Charter *Charter `json:"charter"`
	Shares  []Share  `json:"shares"`
	// CopiesFor, if it is set, is the other seat whose shares these are.
	CopiesFor *int `json:"copies_for,omitempty"`
}

// Unmask asks a holder to pledge for a set of banks. The answer has Pledge. If the call has
// enough pledges for that same set, the answer also has Sum.
type Unmask struct {
	Banks   []Listed       `json:"banks"` // sorted by name
	Pledges map[int][]byte `json:"pledges,omitempty"`
}

// Listed names one upload in a set.
type Listed struct {
	Bank  round.Bank  `json:"bank"`
	Nonce round.Nonce `json:"nonce"`
}

// Answer is a holder's reply to a Call.
type Answer struct {
	// HasSpared says that a Check without Spare would give a challenge.
	HasSpared bool `json:"has_spared,omitempty"`

	ID      uint64         `json:"id"`
	Refusal *refusal.Error `json:"refusal,omitempty"`

	Challenge sketch.Challenge `json:"challenge,omitzero"`
	// Queue is how many parts the holder has yet to work out, for each of its cores.
	Queue float64 `json:"queue,omitempty"`
	// Part is the sketch of the masks times the holder's share. Only holders can read it.
	Part []byte `json:"part,omitempty"`
	// Behind lists the seats for which this holder keeps undelivered shares.
	Behind []int `json:"behind,omitempty"`
	// Lacking has places in the call's Lacks.
	Lacking []int          `json:"lacking,omitempty"`
	Pledged *Pledged       `json:"pledged,omitempty"`
	Missed  *Keep          `json:"missed,omitempty"`
	Pledge  []byte         `json:"pledge,omitempty"`
	Sum     *round.KeySum  `json:"sum,omitempty"`
	Sums    []round.KeySum `json:"sums,omitempty"`
}
