package blobs

import (
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// cacheBytes bounds a machine's aggregates in memory, and spareBytes its spare sums.
	cacheBytes = 192 << 20
	spareBytes = 128 << 20
	// MemoryBytes is the most that a Memory holds.
	MemoryBytes = cacheBytes + spareBytes
)

// Memory has the results that a machine keeps in memory, for all its models. Its zero value is ready for use.
type Memory struct {
	// aggregates has those of each model's latest round, since every bank will ask for them, and their low and
	// high bits. They include those that only other nodes keep on disk.
	aggregates cache
	// sums has those that this node has added up, until their round retires or a later one publishes.
	// A round may publish before its third replica has anything, and rot on two disks would then take its sums.
	// A large round needs none, since its third replica has the pieces or a sum of them.
	sums    cache
	buffers Buffers
}

// UseSurplus lets aggregates that would not fit stay in a machine's spare memory. Call it before any other use.
func (m *Memory) UseSurplus(s *host.Surplus) { m.aggregates.surplus = s }

// cache keeps some files' contents. To make room, the model that holds most gives up what it has not used for longest.
type cache struct {
	mu     sync.Mutex
	models []*cachedModel
	bytes  int
	uses   uint64
	// lent is by how many bytes surplus has raised the limit.
	surplus *host.Surplus
	lent    int
}

type cachedModel struct {
	owner *Store
	files map[File]cachedFile
	bytes int
	needs int // the bytes that its readers ask for
}

type cachedFile struct {
	data    []byte
	lastUse uint64
}

// of must be called with the lock.
func (c *cache) of(owner *Store) *cachedModel {
	i := slices.IndexFunc(c.models, func(m *cachedModel) bool { return m.owner == owner })
	if i < 0 {
		i, c.models = len(c.models), append(c.models, &cachedModel{owner: owner, files: map[File]cachedFile{}})
	}
	return c.models[i]
}

// get returns nil if the file is not here.
func (c *cache) get(owner *Store, f File) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.of(owner)
	kept, isKept := m.files[f]
	if isKept {
		c.uses++
		m.files[f] = cachedFile{kept.data, c.uses}
	}
	return kept.data
}

func (c *cache) put(owner *Store, f File, data []byte, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.of(owner)
	c.remove(m, f)
	c.uses++
	m.files[f], m.bytes, c.bytes = cachedFile{data, c.uses}, m.bytes+len(data), c.bytes+len(data)
	for c.bytes > limit+c.lent {
		largest := slices.MaxFunc(c.models, func(a, b *cachedModel) int { return a.bytes - b.bytes })
		oldest, lastUse := f, c.uses
		for other, kept := range largest.files {
			if kept.lastUse < lastUse {
				oldest, lastUse = other, kept.lastUse
			}
		}
		c.remove(largest, oldest)
	}
}

func (c *cache) remove(m *cachedModel, f File) {
	bytes := len(m.files[f].data)
	m.bytes, c.bytes = m.bytes-bytes, c.bytes-bytes
	delete(m.files, f)
}

func (c *cache) forget(owner *Store, match func(File) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, before := c.of(owner), c.bytes
	for f := range maps.Keys(m.files) {
		if match(f) {
			c.remove(m, f)
		}
	}
	if freed := min(before-c.bytes, c.lent); freed > 0 {
		c.surplus.Return(freed)
		c.lent -= freed
	}
}

// hasRoom notes what a model needs, and reports whether the cache will keep that much of it.
func (c *cache) hasRoom(owner *Store, needs, limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.of(owner).needs = needs
	total := 0
	for _, m := range c.models {
		if m.bytes > 0 || m.owner == owner {
			total += min(max(m.needs, m.bytes), needs) // A model that holds more would give way first.
		}
	}
	if lacking := total - limit - c.lent; lacking > 0 && c.surplus.Borrow(lacking) {
		c.lent += lacking
	}
	return total <= limit+c.lent
}

// SharesOneCopy is FitsInMemory for a cache in which the other models need room too.
func (s *Store) SharesOneCopy(r *round.Round) bool {
	return s.memory.aggregates.hasRoom(s, downloadBytes(r, s.self), cacheBytes)
}

// FitsInMemory reports whether a node can keep all that banks download from it of a round, so that they share one copy.
func FitsInMemory(r *round.Round, node round.NodeName) bool {
	return downloadBytes(r, node) <= cacheBytes
}

func downloadBytes(r *round.Round, node round.NodeName) int {
	shardBytes, shards := r.Span(r.Shards()-1).Count*r.Params.ShrunkBytes(), 0
	if r.LowBits > 0 {
		shardBytes *= 2
	}
	for shard := range r.Shards() {
		if r.Serves(node, shard) {
			shards++
		}
	}
	return shards * shardBytes
}
