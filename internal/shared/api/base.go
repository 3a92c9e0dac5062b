package api

// The calls about snapshots of the base, in a model of differences.

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// HeldBase is the snapshot that one node has.
type HeldBase struct {
	// Tag is zero if it has none. Round is the one that pinned it.
	Tag   round.Hash   `json:"tag,omitzero"`
	Round round.Number `json:"round"`
	// Keepers are the nodes that should have one.
	Keepers []round.NodeName `json:"keepers"`
	// IsDue asks for a newer one. IsOverdue says that the retained rounds no longer lead on from this one, or soon won't.
	IsDue     bool `json:"due"`
	IsOverdue bool `json:"overdue"`
	// IsLost says that it has none that is sound, and from which the retained rounds lead on.
	IsLost bool `json:"lost,omitempty"`
	// IsUnknown says that it cannot read its pin, so that it may have a snapshot that it does not name, or lose this one.
	IsUnknown bool `json:"unknown,omitempty"`
	// Former has the tags of older snapshots that it keeps for a revert.
	Former []round.Hash `json:"former,omitempty"`
	// FormerRotten is Rotten for those.
	FormerRotten map[round.Hash][]int `json:"former_rotten,omitempty"`
	// LostEverywhere is the last retained round that no snapshot led to while every node answered.
	LostEverywhere round.Number `json:"lost_everywhere,omitempty"`
	// Rotten has the first MostRotten of the chunks that it has yet to get again.
	Rotten []int `json:"rotten,omitempty"`
}

// MostRotten bounds [HeldBase.Rotten].
const MostRotten = 256

// MostFormer is how many of [HeldBase.Former] anybody looks at. An honest node has one for each pinned round, up to
// three for the retained rounds, and one for each revert, new key and new shape among those.
const MostFormer = 3 * policy.MaxPins

// IsSound reports whether the node has a snapshot, and knows of no damage to it.
func (h *HeldBase) IsSound() bool {
	return h.Tag != round.Hash{} && len(h.Rotten) == 0 && !h.IsUnknown
}

// Tags lists the node's snapshots, beginning with its newest.
func (h *HeldBase) Tags() []round.Hash {
	tags := append([]round.Hash{h.Tag}, h.Former[:min(len(h.Former), MostFormer)]...)
	return slices.DeleteFunc(tags, func(tag round.Hash) bool { return tag == round.Hash{} })
}

// CopyOf describes the node's copy of one snapshot, as if that were its newest. Its Tag is zero if it has none.
func (h *HeldBase) CopyOf(tag round.Hash) *HeldBase {
	switch {
	case h.Tag == tag:
		return h
	case slices.Contains(h.Former, tag):
		return &HeldBase{Tag: tag, Rotten: h.FormerRotten[tag]}
	}
	return new(HeldBase)
}

// MakeAWhole reports whether no chunk is known to have rotted in all of some copies of one snapshot.
func MakeAWhole(copies []*HeldBase) bool {
	rotten := copies[0].Rotten
	return !slices.ContainsFunc(rotten[:min(len(rotten), MostRotten)], func(chunk int) bool {
		return !slices.ContainsFunc(copies, func(h *HeldBase) bool { return !slices.Contains(h.Rotten, chunk) })
	})
}

// BaseHealth is a keeper's account of one model of differences.
type BaseHealth struct {
	// Model is empty for the first.
	Model string `json:"model,omitempty"`
	// IsLost and IsOverdue are as in [HeldBase], once a round has published.
	IsLost    bool `json:"lost,omitempty"`
	IsOverdue bool `json:"overdue,omitempty"`
	// SparedRounds are past their retention, and kept since some keeper's snapshot needs them.
	SparedRounds int `json:"spared_rounds,omitempty"`
	// LostRounds has the first few retained rounds that its own snapshots do not lead to.
	LostRounds []round.Number `json:"lost_rounds,omitempty"`
	// Differing counts the banks of Round whose base was not that of most.
	Round         round.Number `json:"round,omitempty"`
	Differing     int          `json:"differing,omitempty"`
	SomeDiffering []round.Bank `json:"some_differing,omitempty"`
}

// WantedChunk is the one that a node would like next. It is nil once the node needs no more.
type WantedChunk struct {
	Chunk *int `json:"chunk,omitempty"`
}

// HeldBase asks which snapshot the node has.
func (c *Conn) HeldBase(ctx context.Context) (*HeldBase, error) {
	return callFor[HeldBase](ctx, c, http.MethodGet, "/v1/base", nil)
}

// BasePin asks for a snapshot's index.
func (c *Conn) BasePin(ctx context.Context, tag round.Hash) (*snapshot.Pin, error) {
	return getLarge[snapshot.Pin](ctx, c, "/v1/base/"+tag.String())
}

// BaseChunk reads one chunk, and does not check it.
func (c *Conn) BaseChunk(ctx context.Context, tag round.Hash, chunk int) ([]byte, error) {
	return c.get(ctx, fmt.Sprintf("/v1/base/%s/%d", tag, chunk), nil)
}

// OfferBase begins to give the node a snapshot, or joins others who do.
func (c *Conn) OfferBase(ctx context.Context, p *snapshot.Pin) (*WantedChunk, error) {
	return callFor[WantedChunk](ctx, c, http.MethodPost, "/v1/base", p)
}

// PutBaseChunk sends a chunk that the node has asked for.
func (c *Conn) PutBaseChunk(ctx context.Context, tag round.Hash, chunk int, data []byte) (*WantedChunk, error) {
	next := new(WantedChunk)
	return next, c.Do(ctx, transport.Request{
		Method: http.MethodPut, Path: fmt.Sprintf("/v1/base/%s/%d", tag, chunk), Body: [][]byte{data},
		Header: http.Header{"Content-Type": {"application/octet-stream"}},
	}, readJSON(next))
}
