// Package backups remembers where and when operators have made backups. A backup job may have no memory of its
// own, and without one it cannot tell a disk that is not mounted from a new one.
package backups

import (
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// keptPlaces is more than a year of backups that each get a name of their own.
const keptPlaces = 512

// Register is one node's list of the backups of one model, the latest last.
type Register struct{ writing sync.Mutex }

// The other nodes have the same list, so a damaged one is begun again.
func noteOn(shelf durable.Shelf) durable.Note[[]api.Backup] {
	return durable.NewNote[[]api.Backup](shelf, "backups", durable.Forget)
}

// List has the last backup to each place.
func (r *Register) List(shelf durable.Shelf) []api.Backup {
	list, _ := noteOn(shelf).Read()
	return append([]api.Backup{}, list...)
}

// Add records a backup that has just ended.
func (r *Register) Add(shelf durable.Shelf, added api.Backup) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	added.At = time.Now().UTC()
	list := append(slices.DeleteFunc(r.List(shelf), func(b api.Backup) bool { return b.Place == added.Place }), added)
	return noteOn(shelf).Write(list[max(len(list)-keptPlaces, 0):])
}
