package client

import (
	"encoding/json"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
)

// Tensor is the name and shape of one of the model's tensors.
type Tensor struct {
	Name  string `json:"name"`
	Shape []int  `json:"shape"`
	// Dtype is "int64" in a summed model, and "" in one that is averaged.
	Dtype string `json:"dtype,omitempty"`
	// IsBuffer says that no outer optimizer moves the tensor.
	IsBuffer bool `json:"buffer,omitempty"`
}

// Meaning is what the founder of a model has recorded.
type Meaning struct {
	Tensors map[string]TensorMeaning
	// Context has digests of the model's labels, settings and frozen weights, by their names.
	Context map[string]string
}

// TensorMeaning is that of one tensor.
type TensorMeaning struct {
	// Role is "trained", "buffer", "non_negative", "constant" or "local".
	Role string `json:"role"`
	// TiedTo names an earlier tensor that has the same values.
	TiedTo string `json:"tied_to,omitempty"`
	// Stated is false if the role and the tie were only proposed, from a bare file.
	Stated bool `json:"stated,omitempty"`
}

// Receipt says that a bank's update is saved, and will be in its round's average.
type Receipt struct {
	Round  uint64 `json:"round"`
	Bank   string `json:"bank"`
	Weight uint64 `json:"weight"`
	// Digest identifies the encrypted update, in hexadecimal.
	Digest string `json:"digest"`
	// Signed is the receipt as a node signed it, which is proof to others.
	// docs/protocol.md describes it.
	Signed json.RawMessage `json:"signed"`
}

func receiptOf(r *api.Receipt) *Receipt {
	signed, _ := json.Marshal(r) // numbers, strings and bytes always encode
	return &Receipt{
		Round: uint64(r.Round), Bank: string(r.Bank), Weight: r.Weight, Digest: r.Digest.String(), Signed: signed,
	}
}

// Manifest says who is in a published round.
type Manifest struct {
	Round uint64 `json:"round"`
	// Hash identifies the round's result, in hexadecimal. Banks that have the same
	// hash have the same result, and the same history before it.
	Hash string `json:"hash"`
	// Previous is the round that published before this one, or 0.
	Previous     uint64 `json:"previous"`
	PreviousHash string `json:"previous_manifest"`
	// Base is the round from which it was trained. That is Previous, except in the first round after a revert.
	Base uint64 `json:"base"`
	// Key is the id of the round's key.
	Key string `json:"key"`
	// OpenedAt and ClosedAt are by the nodes' clocks.
	OpenedAt time.Time `json:"opened_at"`
	ClosedAt time.Time `json:"closed_at"`
	// Quorum is the fewest banks with which the round could have published.
	Quorum      int            `json:"quorum"`
	TotalWeight uint64         `json:"total_weight"`
	Banks       []Contribution `json:"banks"` // sorted by name
	// Missing names, in a fetched round of a summed model, the banks of its roster that are not among Banks.
	Missing []string `json:"missing,omitempty"`
	// Bases groups the banks that signed which weights they trained from, the largest group first.
	// Banks that were handed their base only break ties.
	// With more than one group, the banks did not all train from the same.
	Bases [][]string `json:"bases,omitempty"`
	// HasCommonBase says that enough of them signed the first. If not, a step of differences is from Base's result.
	HasCommonBase bool `json:"-"`
	// Encoded is the manifest, with its vouchers, in the format of docs/protocol.md.
	Encoded []byte `json:"-"`
}

// Contribution is one bank's part in a round.
type Contribution struct {
	Bank   string `json:"bank"`
	Weight uint64 `json:"weight"`
	// Note is what the bank gave to [WithNote].
	Note string `json:"note,omitempty"`
}

func manifestOf(m *record.Manifest, encoded []byte) *Manifest {
	public := &Manifest{
		Round: uint64(m.Round), Hash: m.Hash().String(),
		Previous: uint64(m.Previous), PreviousHash: m.PreviousManifest.String(), Base: uint64(m.Base()),
		Key: m.Key.ID.String(), OpenedAt: m.OpenedAt, ClosedAt: m.ClosedAt,
		Quorum: m.Quorum, TotalWeight: m.TotalWeight, Encoded: encoded, Bases: groupByBase(m),
	}
	_, public.HasCommonBase = m.Pinned()
	for _, e := range m.Banks {
		public.Banks = append(public.Banks, Contribution{string(e.Bank), e.Weight, e.Note})
	}
	return public
}
