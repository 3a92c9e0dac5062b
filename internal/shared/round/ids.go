// Package round has the words of the protocol: numbers, names and hashes, keys and their
// holders, terms, shards, and what the ledger says of a round and of a node.
//
// It decides nothing. Package record has what banks and nodes sign, package policy has what
// operators order, and package rules, on the node's side, says what may happen next.
package round

import (
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

const (
	// Replicas is the number of nodes that hold each shard.
	Replicas = 3
	// ActiveReplicas is how many of them take the shard's pieces and sum them. The other stands by.
	ActiveReplicas = 2
	// AcksNeeded is the number of replicas that must hold a piece before its receipt.
	AcksNeeded = 2
	// VouchersNeeded is the number of different nodes that must say the same before it is believed,
	// since one may lie. That goes for a result, a partial sum and a round's key alike.
	VouchersNeeded = 2
	// MostWitnesses is the number that must confirm a receipt or an order in a cluster of four nodes or more,
	// since one may lie and another be out of reach when the round is signed.
	MostWitnesses = 3
	// NodesForMostWitnesses is the smallest cluster that still has so many nodes when one is lost.
	NodesForMostWitnesses = 4
	// NodesForDepartures is the smallest cluster that still asks for so many when a node has left.
	NodesForDepartures = NodesForMostWitnesses + 1
	// MaxNameBytes bounds the name of a bank or a node.
	MaxNameBytes = 48
)

type (
	// Number counts rounds from 1. Numbers are never reused.
	Number uint64
	// Bank is the name in a bank's certificate.
	Bank string
	// NodeName is the name in a node's certificate.
	NodeName string
	// Hash is a BLAKE3 hash.
	Hash [32]byte
	// KeyID names one generation of the banks' key.
	KeyID [16]byte
	// Nonce names one encryption of an update. The bank draws it at random, and
	// in the compact profile it goes into that encryption's key.
	Nonce [12]byte
)

// hashStep is how much the hasher is given at once. It would spread more than that
// over all cores, which costs processor time when every core has a piece of its own.
const hashStep = 32 << 10

// HashOf hashes the parts as one run of bytes.
func HashOf(parts ...[]byte) Hash {
	if len(parts) == 1 && len(parts[0]) <= hashStep {
		return blake3.Sum256(parts[0])
	}
	h := NewHasher()
	for _, part := range parts {
		h.Add(part)
	}
	return h.Finish()
}

// Hasher is HashOf for parts that come one after another.
type Hasher struct{ state *blake3.Hasher }

// NewHasher returns one that has been given nothing.
func NewHasher() Hasher { return Hasher{hashers.Get().(*blake3.Hasher)} }

// hashers are used again, since each takes 18 KB.
var hashers = sync.Pool{New: func() any { return blake3.New(len(Hash{}), nil) }}

// Finish is Sum for a hasher that is never used again.
func (h *Hasher) Finish() Hash {
	hash := h.Sum()
	h.state.Reset()
	hashers.Put(h.state)
	h.state = nil
	return hash
}

// Add does not keep part.
func (h Hasher) Add(part []byte) {
	for step := range slices.Chunk(part, hashStep) {
		h.state.Write(step)
	}
}

// Sum returns the hash of all the parts.
func (h Hasher) Sum() (hash Hash) {
	h.state.Sum(hash[:0])
	return hash
}

func (h Hash) String() string  { return hex.EncodeToString(h[:]) }
func (k KeyID) String() string { return hex.EncodeToString(k[:]) }
func (n Nonce) String() string { return hex.EncodeToString(n[:]) }

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText writes hexadecimal.
func (k KeyID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// MarshalText writes hexadecimal.
func (n Nonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

// UnmarshalText reads hexadecimal.
func (k *KeyID) UnmarshalText(text []byte) error { return unhex(k[:], text) }

// UnmarshalText reads hexadecimal.
func (n *Nonce) UnmarshalText(text []byte) error { return unhex(n[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

// CheckNames refuses a list in which a name is empty, too long or used twice.
func CheckNames[T any](list []T, nameOf func(T) string) error {
	seen := map[string]bool{}
	for _, item := range list {
		name := nameOf(item)
		if name == "" || len(name) > MaxNameBytes || seen[name] {
			return fmt.Errorf("the name %q is empty, longer than %d bytes or used twice; choose another", name, MaxNameBytes)
		}
		seen[name] = true
	}
	return nil
}

// Link names a published round and the hash of its manifest.
type Link struct {
	Round    Number `json:"round"`
	Manifest Hash   `json:"manifest"`
}
