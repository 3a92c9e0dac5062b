package etcdfiles

import (
	"context"
	"crypto/sha256"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// A revoked node can give a member that is cut off a forged database, or forged entries, with a true term and index.
// Raft then takes that member for one that is only behind, and sends it the seal.
//
// So a member hashes its records when it applies a seal, and its stamps tell of that hash. Members that have applied
// the same entries have the same hash, whatever they have compacted. See stampChecker for what follows if they differ.

// SealedState describes the records as they were just after a seal.
type SealedState struct {
	Seal, Hash string
	At         recovery.Position // of the seal's entry, since any node can write the same seal again
}

// stamps returns one stamp that says that its sender has a hash for this seal, and one for that hash.
// A forger cannot aim at either, since it does not know the seal. No seal has a line break.
func (s *SealedState) stamps() (isKnown, hash []byte) {
	entry := fmt.Sprintln(s.Seal, s.At.Index)
	return stampOf(entry), stampOf(entry + s.Hash)
}

// differsFrom reports whether the sender of a stamp had other records at the same seal. s may be nil.
func (s *SealedState) differsFrom(stamp []byte) bool {
	if s == nil {
		return false
	}
	isKnown, hash := s.stamps()
	return hasStamp(stamp, isKnown) && !hasStamp(stamp, hash)
}

// noteSealedState is called after a seal's entry, and before etcd counts that as applied and so answers from it.
func (b *Backend) noteSealedState() {
	hash, err := hashRecords(b.Server.KV())
	if err != nil {
		b.setDamage(damaged("its records cannot be listed: %v", err))
	}
	seals := b.Seals()
	state := &SealedState{seals[len(seals)-1], hash, b.applying()}
	b.sealed.Store(state)
	if state.differsFrom(b.checker.leadersStamp()) {
		b.setDamage(errForged)
	}
	tx := b.BatchTx()
	tx.Lock()
	defer tx.Unlock()
	b.header.Sealed = state
}

var errForged = damaged("its records differ from those that the leader had after a revocation, and may be forged")

func hashRecords(kv mvcc.ReadView) (string, error) {
	const recordsAtOnce = 1024
	hash := sha256.New()
	for from := []byte{0}; ; {
		page, err := kv.Range(context.Background(), from, []byte{}, mvcc.RangeOptions{Limit: recordsAtOnce})
		if err != nil || len(page.KVs) == 0 {
			return fmt.Sprintf("%x", hash.Sum(nil)), err
		}
		for _, r := range page.KVs {
			if len(r.Key) == 0 { // See Backend.
				return "", ErrDamaged
			}
			fmt.Fprintln(hash, len(r.Key), len(r.Value), r.CreateRevision, r.ModRevision, r.Version)
			hash.Write(r.Key)
			hash.Write(r.Value)
		}
		from = []byte(string(page.KVs[len(page.KVs)-1].Key) + "\x00")
	}
}
