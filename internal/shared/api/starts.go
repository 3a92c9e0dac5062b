package api

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const startChars = 12

// Start tells a node's process from the node's earlier and later ones.
type Start string

// StartOf names a process by its Word.StartedAt. The hash keeps one node from passing for another.
func StartOf(node round.NodeName, startedAt int64) Start {
	hash := round.HashOf(binary.BigEndian.AppendUint64([]byte(node), uint64(startedAt)))
	return Start(base64.RawURLEncoding.EncodeToString(hash[:])[:startChars])
}

// Starts joins a node's own Start, and then the last that it has heard of each other node.
type Starts string

// Own returns the first, or "" if there is none.
func (s Starts) Own() Start { return Start(s[:min(len(s), startChars)]) }

// Lacks reports whether the node that gave s may have heard a later process of the node that gave other.
func (s Starts) Lacks(other Starts) bool {
	for start := range slices.Chunk([]byte(s), startChars) {
		if Start(start) == other.Own() {
			return false
		}
	}
	return s != "" && other != ""
}
