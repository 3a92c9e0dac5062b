// Package blobs owns a node's files: pieces, partial sums, results, manifests and the banks'
// signatures. It checks every file that it reads, and remembers when each was last
// known to be sound.
//
// One loop, Run, compares that memory with the files that the ledger says this node
// must hold. It verifies them, replaces from other nodes those that are missing or
// damaged, and deletes what nothing can need.
package blobs

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Disk keeps durable, immutable files. Package store has the real one.
type Disk interface {
	Put(name string, data []byte) error
	// PutAll stores some pieces of one round, and syncs them together.
	PutAll(names []string, data [][]byte) error
	Get(name string, buf []byte) ([]byte, error)
	List(dir string) ([]string, error)
	Remove(name string) error
	// RemoveAll deletes some pieces. A power cut may bring any of them back, whole or damaged.
	RemoveAll(names []string) error
	// Free is negative if the folder is gone, or its disk does not answer. Put then fails, and says so.
	Free() int64
	// Silence is how long the disk has had something to write, and finished nothing.
	Silence() time.Duration
}

// Peers calls other nodes. Each method is answered by the Store method of the same name.
type Peers interface {
	File(ctx context.Context, from round.Node, n round.Number, shard int, hash round.Hash) ([]byte, error)
	ArchivedManifest(ctx context.Context, from round.Node, n round.Number) ([]byte, error)
	Consents(ctx context.Context, from round.Node, n round.Number) ([]byte, error)
	HeldResults(ctx context.Context, of round.Node, n round.Number, reread *int) ([]round.Hash, error)
	FinalSums(ctx context.Context, of round.Node, n round.Number, shard int) (map[int]round.Hash, error)
}

// View is the part of view.View that a Store needs.
type View interface {
	Head() (*rules.State, <-chan struct{})
	Incarnation() uint64
}

// Config is all that a Store needs.
type Config struct {
	Self  round.NodeName
	View  View
	Disk  Disk
	Peers Peers
	// DiskHealth, if set, is kept together with the other models on the disk, so that
	// a write which fails for any of them makes the node unfit.
	DiskHealth *DiskHealth
	// Damage, if set, is shared in the same way.
	Damage *durable.Damage
	// Memory, if set, is shared in the same way.
	Memory *Memory
	// LargeBytes, if set, replaces place.LargeSumBytes.
	LargeBytes int
	// Pace, if set, says when a node is slow to send a file.
	Pace *peers.Pace
	// MayStore, if set, says whether this model may take so many of the disk's free bytes.
	MayStore func(bytes, free int64) bool
	// AwaitLogs, if set, reports whether enough of the ledger's logs have reached a revision.
	AwaitLogs func(ctx context.Context, revision int64) bool
	Log       *slog.Logger
}

// Store is a node's files.
type Store struct {
	// Stored is raised when a result, a manifest or a file of signatures has become durable here.
	Stored clock.Signal
	// Cramped gets the number of a round for which the disk has no room, though it is not full.
	Cramped chan round.Number

	self       round.NodeName
	view       View
	log        *slog.Logger
	largeBytes int64
	awaitLogs  func(context.Context, int64) bool

	disk      *disk
	damage    *durable.Damage
	fetcher   *fetcher
	inventory *inventory
	results   results
	memory    *Memory
	partials  partials
	vouched   vouchedRounds
	manifests manifestCache
	trials    singleflight.Group
	turns     turns
	deletions deletions

	retirements retirements
	resent      resent
	shown       shownReceipts
	short       shownManifests

	damageFound clock.Signal
	repairs     atomic.Int64
	sumsRoom    atomic.Pointer[sumsRoom]
	sumBytes    atomic.Pointer[sumsRoom]
	// atQuota is since when files have been refused for the quota, with no piece stored in between.
	atQuota  atomic.Pointer[time.Time]
	covering atomic.Pointer[coveringNote]
	// clearing is the round whose pieces Run is deleting before its retirement, or 0.
	clearing atomic.Uint64
	// shedding lists the results that shedResults is about to delete.
	shedding atomic.Pointer[[]File]
	// cleared says how many receipts' pieces DeleteCoveredPieces has deleted in each shard of the open round.
	cleared map[round.GroupShard]int
}

// New returns a store that knows nothing of its disk yet.
func New(c Config) *Store {
	return &Store{
		Stored: clock.NewSignal(), self: c.Self, view: c.View, log: c.Log, damageFound: clock.NewSignal(),
		disk:   &disk{Disk: c.Disk, mayStore: c.MayStore, log: c.Log, DiskHealth: cmp.Or(c.DiskHealth, new(DiskHealth))},
		damage: cmp.Or(c.Damage, durable.NewDamage(c.Log)),
		fetcher: &fetcher{
			self:        c.Self,
			peers:       c.Peers,
			pace:        c.Pace,
			slots:       make(chan struct{}, maxFetches),
			overtakenAt: map[round.NodeName]time.Time{},
		},
		inventory: &inventory{entries: map[File]entry{}, lostFiles: map[File]bool{}},
		turns:     turns{taken: map[File]chan struct{}{}},
		results:   results{own: map[Shard]ownResult{}},
		memory:    cmp.Or(c.Memory, new(Memory)),
		partials: partials{
			own: map[round.GroupShard][]record.PartialSum{}, changed: make(chan struct{}), stored: map[Shard]chan struct{}{},
		},

		largeBytes:  int64(cmp.Or(c.LargeBytes, place.LargeSumBytes)),
		awaitLogs:   c.AwaitLogs,
		Cramped:     make(chan round.Number, 1),
		cleared:     map[round.GroupShard]int{},
		retirements: retirements{rounds: map[round.Number]retirement{}},
		resent:      resent{sums: map[Shard]*resentSum{}},
		short:       shownManifests{rounds: map[round.Number]*shownManifest{}},
		shown:       shownReceipts{rounds: map[round.Number]map[round.Bank]record.Entry{}},
	}
}

// Repairs counts the files that were fetched from other nodes or rebuilt, since the start.
func (s *Store) Repairs() int64 { return s.repairs.Load() }

func (s *Store) state() *rules.State {
	state, _ := s.view.Head()
	return state
}
