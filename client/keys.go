package client

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// keyring holds a bank's keys, oldest first.
type keyring []installedKey

type installedKey struct {
	*ckks.Key
	fromRound round.Number // see [kit.KeyFile]
	// wasOffered says that the key's file names no round, so that only nodes can.
	wasOffered bool
	// isInUse is set once the bank has a receipt or a result under a key that it was offered.
	isInUse bool
	// objection says how an offered key differs from what the bank has agreed to, or is nil.
	objection error
}

// heldKeys has the keyring, which is replaced and never changed.
type heldKeys struct {
	mu   sync.Mutex
	keys keyring
}

func (b *Bank) keys() keyring {
	b.keyring.mu.Lock()
	defer b.keyring.mu.Unlock()
	return b.keyring.keys
}

// readKeys reads the keys in the kit, and what the bank knows of when each came into use.
func (b *Bank) readKeys() error {
	b.keyring.mu.Lock()
	defer b.keyring.mu.Unlock()
	files, err := b.mailbox.kit.KeyFiles()
	if err != nil {
		return err
	}
	var keys keyring
	var agreed *ckks.Key // the newest so far to which there is no objection
	for _, file := range files {
		key, err := b.readKey(file)
		if err != nil {
			return err
		}
		key.wasOffered = file.FromRound == kit.Offered
		if key.wasOffered && agreed != nil {
			key.objection = b.objectionTo(key.Key, agreed)
		}
		if key.objection == nil {
			agreed = key.Key
		} else {
			key.fromRound, key.isInUse = kit.Offered, false // Decrypting a round under it is no consent.
		}
		keys = append(keys, key)
	}
	b.keyring.keys = keys
	return nil
}

func (b *Bank) readKey(file kit.KeyFile) (key installedKey, err error) {
	// The keyring knows the rounds that two nodes have named.
	known := b.keyring.keys
	if i := slices.IndexFunc(known, func(k installedKey) bool { return bytes.Equal(k.Marshal(), file.PEM) }); i >= 0 {
		key = known[i]
	} else {
		key.fromRound = file.FromRound
		key.Key, err = b.link.key(string(file.PEM), func() (*ckks.Key, error) { return ckks.ParseKey(file.PEM) })
	}
	if err != nil {
		return key, fmt.Errorf("a key in %s: %w", b.kit.Dir, err)
	}
	if file.FromRound != kit.Offered {
		// The round in a file's name is the first model's, and means nothing in another.
		key.fromRound = file.FromRound
		if b.cluster.Model() != "" {
			key.fromRound = 0
		}
		return key, nil
	}
	firstUse, err := b.state.FirstUse(key.ID())
	if firstUse != 0 {
		key.fromRound, key.isInUse = min(key.fromRound, firstUse), true
	}
	return key, err
}

// useKeyFrom has the bank encrypt under an offered key from round n on.
func (b *Bank) useKeyFrom(id round.KeyID, n round.Number) {
	b.keyring.mu.Lock()
	defer b.keyring.mu.Unlock()
	keys := slices.Clone(b.keyring.keys)
	if i := keys.index(id); i >= 0 {
		keys[i].fromRound = min(keys[i].fromRound, n)
	}
	b.keyring.keys = keys
}

// index returns the position of a key, or -1.
func (keys keyring) index(id round.KeyID) int {
	return slices.IndexFunc(keys, func(k installedKey) bool { return k.ID() == id })
}

// forUpload returns the key under which the bank encrypts for round n. No single
// node decides that, or a revoked node would ask for the key that an expelled bank
// still holds. See settleKey.
func (keys keyring) forUpload(n round.Number) *ckks.Key {
	for _, key := range slices.Backward(keys) {
		if key.fromRound <= n && key.fromRound != kit.Offered {
			return key.Key
		}
	}
	return keys[0].Key
}

// checkKeepsHolders refuses round n if its key has no holders, and the bank has accepted a later one that has.
// Only nodes can say whether the rounds have moved to that one, and holders are there for when they all lie.
func (keys keyring) checkKeepsHolders(n round.Number) error {
	used := keys.forUpload(n)
	for _, later := range keys[keys.index(used.ID())+1:] {
		if used.Holders() == nil && later.Holders() != nil && later.wasOffered && later.objection == nil {
			return refusal.New(refusal.Terms, "round %d is under a key without holders, and this bank has accepted key %x, "+
				"which has them; have an operator publish that key, and then abandon this round", n, later.ID())
		}
	}
	return nil
}

// keyOf returns the key that decrypts a published round. It refuses a key that
// had been replaced by then, because whoever still holds it could forge a result.
func (b *Bank) keyOf(m *record.Manifest) (*ckks.Key, error) {
	base := b.baseKeyID(m.Round, m.Key.ID)
	i := b.keys().index(base)
	if i < 0 {
		return nil, refusal.New(refusal.WrongKey, "round %d is under key %s, which is not in this kit; "+
			"a bank gets no key from before it joined, so if it took part, ask the operator. If it is new, it can "+
			"fetch the rounds under its own key. Should the quorum need it for the first of those, another bank "+
			"must hand it the base: see \"A bank that joins later\" in docs/credentials.md", m.Round, base)
	}
	for _, newer := range b.keys()[i+1:] {
		firstUse, err := b.state.FirstUse(newer.ID())
		if err != nil {
			return nil, err
		}
		for _, since := range []round.Number{newer.fromRound, firstUse} {
			if since != 0 && since <= m.Round {
				return nil, refusal.New(refusal.VerificationFailed,
					"round %d is under key %s, which key %s replaced in round %d; tell the operator",
					m.Round, base, newer.ID(), since)
			}
		}
	}
	// The parameters that count are the key's own, so that a node cannot choose others.
	key, err := b.keyFor(m.Round, b.keys()[i].Key)
	if err != nil {
		return nil, err
	}
	if key.ID() != m.Key.ID || !reflect.DeepEqual(key.Plan().Residue, m.Key.Residue) {
		return nil, refusal.New(refusal.VerificationFailed,
			"the parameters of round %d are not those of its key; tell the operator", m.Round)
	}
	return key, nil
}
