// Package snapshot describes a copy of the banks' common base, in a model of differences. A round has only a step,
// so a bank that lacks the base needs such a copy. Whoever has no key can still check every byte of one: its index
// has the hash of each chunk, and the hash of the index is the tag that most banks of some round have signed.
package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// ChunkBytes is the size of each chunk but the last.
	ChunkBytes = 2 << 20

	magic        = "SSB1"
	purposeFirst = "first base"
)

// Header says what a base is.
type Header struct {
	// Round is the last round whose step it has taken, or 0 for the initial weights.
	Round round.Number
	// Key has sealed it.
	Key round.KeyID
	// Parameters is the number of weights, of which so many are sealed together as one cell.
	Parameters, CellValues int64
	HasMomentum            bool
	// IsSpoiled says that the round's sum did not decrypt, so that its step was zero.
	IsSpoiled bool
	// Bytes is the size of all the chunks.
	Bytes int64
}

// Chunks is how many there are.
func (h Header) Chunks() int { return int((h.Bytes-1)/ChunkBytes + 1) }

// ChunkSize is the size of one of them.
func (h Header) ChunkSize(chunk int) int {
	return int(min(ChunkBytes, h.Bytes-int64(chunk)*ChunkBytes))
}

// Index names every byte of a base.
type Index struct {
	Header
	Hashes []round.Hash
}

// Encode returns what the tag is the hash of.
func (x *Index) Encode() []byte {
	b, _ := binary.Append([]byte(magic), binary.BigEndian, x.Header) // Its fields have fixed sizes.
	for _, hash := range x.Hashes {
		b = append(b, hash[:]...)
	}
	return b
}

// parseHeader also returns the bytes that follow.
func parseHeader(b []byte) (h Header, rest []byte, ok bool) {
	b, ok = bytes.CutPrefix(b, []byte(magic))
	used, err := binary.Decode(b, binary.BigEndian, &h)
	return h, b[used:], ok && err == nil
}

// ParseIndex decodes what Encode wrote.
func ParseIndex(b []byte) (*Index, error) {
	header, b, ok := parseHeader(b)
	x := &Index{Header: header}
	if !ok || x.Bytes < 1 || len(b) != x.Chunks()*len(round.Hash{}) {
		return nil, errors.New("the index of the base is malformed")
	}
	for ; len(b) > 0; b = b[len(round.Hash{}):] {
		x.Hashes = append(x.Hashes, round.Hash(b))
	}
	return x, nil
}

// Has reports whether data is that chunk.
func (x *Index) Has(chunk int, data []byte) bool {
	return chunk >= 0 && chunk < len(x.Hashes) && len(data) == x.ChunkSize(chunk) && round.HashOf(data) == x.Hashes[chunk]
}

// Pin is an index, with the reason to believe it.
type Pin struct {
	Index []byte `json:"index"`
	// Round is the one in which the banks pinned or attested the index's tag. It is 0 for the initial weights,
	// which have an operator's Signature instead. Banks check those against the model's digest too.
	Round     round.Number        `json:"round"`
	Signature *identity.Signature `json:"signature,omitempty"`
	// IsEarly offers it before Round has published. The node sets it aside, and trusts it only once that has pinned it.
	IsEarly bool `json:"early,omitempty"`
}

// PinFirst is how an operator vouches for the initial weights.
func PinFirst(operator round.Signer, x *Index) (*Pin, error) {
	p := &Pin{Index: x.Encode()}
	tag := p.Tag()
	signature, err := operator.Sign(purposeFirst, tag[:])
	p.Signature = &signature
	return p, err
}

// Tag is the hash of the index.
func (p *Pin) Tag() round.Hash { return round.HashOf(p.Index) }

// Check returns the index, if it is pinned. manifestOf must give a verified manifest that lists its banks.
func (p *Pin) Check(v round.Verifier, manifestOf func(round.Number) (*record.Manifest, error)) (*Index, error) {
	x, err := ParseIndex(p.Index)
	if err != nil {
		return nil, notPinned(err)
	}
	if p.IsEarly {
		return nil, notPinned(errors.New("it is only a bank's word so far"))
	}
	tag := p.Tag()
	if p.Round == 0 {
		if p.Signature == nil || x.Round != 0 || x.Key == (round.KeyID{}) {
			return nil, notPinned(errors.New("it names no round, and is not sealed initial weights with an operator's signature"))
		}
		if _, err := v.Verify(identity.Operator, purposeFirst, tag[:], *p.Signature); err != nil {
			return nil, notPinned(err)
		}
		return x, nil
	}
	m, err := manifestOf(p.Round)
	if err != nil {
		return nil, err
	}
	_, isPinned := m.Pinned()
	if attested, _ := m.Attested(); !attested.Is(tag) || !isPinned && x.Round != m.Base() {
		return nil, notPinned(fmt.Errorf("most banks of round %d did not sign it", p.Round))
	}
	return x, nil
}

func notPinned(why error) error {
	return refusal.New(refusal.BadRequest,
		"this copy of the base cannot be used: %v; give one that a round has pinned", why)
}
