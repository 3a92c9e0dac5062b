package fold

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// UsualMemoryBytes is a machine's memory for running sums. journal/sums-on-disk.md has the whole account.
const UsualMemoryBytes = 544 << 20

// Memory bounds the sums that a machine has in memory, whatever the number and the size of its models.
//
// A running sum that finds room in resident, or in the machine's surplus, stays there, and takes each piece soon after
// its receipt. Any other lives on the disk. When a checkpoint or the close asks for it, it waits for room in passing,
// is read, takes the pieces that have come since, and is written again.
type Memory struct{ resident, passing *budget }

// NewMemory returns room for so many bytes of sums that stay, and a quarter as many of sums that pass through.
func NewMemory(bytes int) *Memory {
	return &Memory{resident: newBudget(bytes, nil), passing: newBudget(max(bytes/4, 1), nil)}
}

// share returns one model's part. It leaves a fifth, so that a small model does not queue behind a large one.
func (m *Memory) share() *Memory {
	part := func(whole *budget) *budget { return newBudget(whole.size-whole.size/5, whole) }
	return &Memory{resident: part(m.resident), passing: part(m.passing)}
}

// budget is some bytes of a machine, or a model's part of them.
type budget struct {
	size  int
	free  *semaphore.Weighted
	whole *budget
}

func newBudget(size int, whole *budget) *budget {
	return &budget{size, semaphore.NewWeighted(int64(size)), whole}
}

// try takes some bytes of a model's part, or returns nil.
func (b *budget) try(bytes int) (release func()) {
	if !b.free.TryAcquire(int64(bytes)) {
		return nil
	}
	if !b.whole.free.TryAcquire(int64(bytes)) {
		b.free.Release(int64(bytes))
		return nil
	}
	return b.releaser(int64(bytes))
}

// await takes some bytes of a model's part when they are free. Whoever needs more than there is gets it all.
func (b *budget) await(ctx context.Context, bytes int) (release func(), err error) {
	taken := int64(min(bytes, b.size))
	if err := b.free.Acquire(ctx, taken); err != nil {
		return nil, err
	}
	if err := b.whole.free.Acquire(ctx, taken); err != nil {
		b.free.Release(taken)
		return nil, err
	}
	return b.releaser(taken), nil
}

func (b *budget) releaser(bytes int64) func() {
	return sync.OnceFunc(func() {
		b.whole.free.Release(bytes)
		b.free.Release(bytes)
	})
}

// packedBytes is the size of a shard's sum, on the disk and in memory.
func packedBytes(r *round.Round, shard int) int { return r.Span(shard).Count * r.Params.SumBytes() }

// passingBytes is what a sum needs while it passes through, since at the close it is also shrunk.
func passingBytes(r *round.Round, shard int) int { return 2 * packedBytes(r, shard) }

// room is the memory that a replica has for its running sum.
type room struct {
	release    func() // nil if it has none
	isResident bool
}

func (m *room) leave() {
	if m.release != nil {
		m.release()
	}
	*m = room{}
}

// leastResidentPart keeps a model from taking all the memory to spare the disk less than one part in so many.
const leastResidentPart = 2

// settle gives a replica room to keep its running sum in, if it has none and there is some.
func (r *replica) settle(theRound *round.Round) {
	if r.room.release != nil {
		return
	}
	bytes := packedBytes(theRound, r.id.Shard)
	var release func()
	if bytes*r.shardsOnDuty(theRound) <= leastResidentPart*r.memory.resident.size {
		release = r.memory.resident.try(bytes)
	}
	if release == nil && r.Surplus.Borrow(bytes) {
		release = func() { r.Surplus.Return(bytes) }
	}
	if release != nil {
		r.room, r.running = room{release, true}, nil
	}
}

// dropSum frees the running sum's memory.
func (r *replica) dropSum() {
	if r.running != nil && r.running.Sum != nil {
		r.Files.Buffers().Put(r.running.Bytes())
	}
	r.running = nil
	r.room.leave()
}

func (s *Service) buffer(r *round.Round, shard int) []byte {
	return s.Files.Buffers().Get(packedBytes(r, shard))
}

// makeWay frees the memory that a replica may not keep while it waits. A sum that lacks pieces goes on as a
// mere list of those, so that the replica asks for them again without adding up the others each time.
func (r *replica) makeWay() {
	switch {
	case r.running != nil && r.room.isResident:
	case r.running != nil && len(r.running.missing) > 0:
		r.running.Sum = nil
		r.room.leave()
	default:
		r.dropSum()
	}
}

// slowestPass is how many bytes of pieces and sums a working node is taken to get through in a second, at the least.
const slowestPass = 50e6

// passTime is how long the first two replicas may need to bring the sums on their disks up to date with
// so many receipts. It is 0 if they have them all in memory, unless the round is large.
func (r *replica) passTime(theRound *round.Round, receipts int, isLarge bool) time.Duration {
	const readsAndWritesOfSum = 3
	sum, piece := packedBytes(theRound, r.id.Shard), theRound.PieceBytes(r.id.Shard)
	inMemory := min(r.shardsOnDuty(theRound), r.memory.resident.size/sum)
	bytes := (r.shardsOnDuty(theRound) - inMemory) * (receipts*piece + readsAndWritesOfSum*sum)
	if isLarge {
		bytes += inMemory * (piece + sum)
	}
	return timeToPass(int64(bytes))
}

func timeToPass(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / slowestPass * float64(time.Second))
}

// shardsOnDuty is about how many shards a node of this group sums.
func (r *replica) shardsOnDuty(theRound *round.Round) int {
	if r.shardsHere == 0 {
		r.shardsHere = len(theRound.GroupShardsOf(r.self))
	}
	return r.shardsHere * round.ActiveReplicas / round.Replicas
}
