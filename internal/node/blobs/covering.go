package blobs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Only the reports in the ledger say what a sum's file stands for, and any node can delete those. So before a node
// deletes pieces, it notes on its own disk which sums three nodes have signed in their place.

const coveringFile = "covering"

// coveringNote is never changed, only replaced.
type coveringNote struct {
	Round round.Number                 `json:"round"`
	Sums  map[string]record.PartialSum `json:"sums"`
}

func coveringKey(id round.GroupShard) string { return fmt.Sprintf("%d/%d", id.Group, id.Shard) }

// NotedSum returns the last sum for which this disk's pieces of a shard were deleted, or one of no receipts.
func (s *Store) NotedSum(id round.GroupShard) record.PartialSum {
	if note, err := s.readCovering(); err == nil && note.Round == id.Round {
		return note.Sums[coveringKey(id)]
	}
	return record.PartialSum{}
}

// readCovering takes a damaged note for an empty one, since the ledger says the same unless a node has lied.
func (s *Store) readCovering() (*coveringNote, error) {
	if note := s.covering.Load(); note != nil {
		return note, nil
	}
	stored, err := s.disk.Get(coveringFile, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	note := new(coveringNote)
	if data, err := stripChecksum(stored); err != nil || json.Unmarshal(data, note) != nil {
		note = new(coveringNote)
	}
	s.covering.CompareAndSwap(nil, note)
	return s.covering.Load(), nil
}

func (s *Store) noteCovering(n round.Number, sums map[round.GroupShard]record.PartialSum) error {
	note := &coveringNote{n, map[string]record.PartialSum{}}
	// A note that cannot be read must not keep the pieces for good. This process notes each sum that it uses again.
	if last, err := s.readCovering(); err == nil && last.Round == n {
		maps.Copy(note.Sums, last.Sums)
	}
	for id, sum := range sums {
		note.Sums[coveringKey(id)] = sum
	}
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	s.covering.Store(note)
	return s.disk.Put(coveringFile, withChecksum(data))
}
