package remote

import (
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// usualWindow is also the least number of nodes that a transfer uses at a time, if it has so many.
	minWindow, usualWindow = 2, 12
	veryQuickRequest       = time.Second
	// Both of these are longer than a request to a saturated node takes. If that
	// shrank the window, the earliest uploads would leave their buffers to later ones.
	quickRequest, slowRequest = 3 * veryQuickRequest, 6 * veryQuickRequest
	// slowToSend is longer than it takes to fill the buffers of a kernel or a proxy.
	slowToSend = 250 * time.Millisecond
	// An upload of manyPieces lasts long enough for a node to lag and to catch up again.
	manyPieces = 100
	// nearRoundTrip is the longest round trip that the usual windows are made for.
	// journal/round-trips.md measures what a wider window gains beyond it.
	nearRoundTrip = 50 * time.Millisecond
)

// forDistance widens a window for a bank that is far away. A new connection spends its
// first round trips on handshakes and on TCP's slow start, and all can do that at once.
func forDistance(size int, roundTrip time.Duration) int {
	return size * int(max((roundTrip+nearRoundTrip/2)/nearRoundTrip, 1))
}

// window is how many requests may be under way.
type window struct{ size, max int }

// adjust grows the window after a quick request and shrinks it after a slow one. On
// a slow link more requests would not be faster, and each holds a node's buffer.
func (w *window) adjust(took time.Duration) {
	switch {
	case took < veryQuickRequest, took < quickRequest && w.size < usualWindow:
		w.size = min(w.size+1, w.max)
	case took > slowRequest && w.size > minWindow:
		w.size--
	}
}

// forPiecesOf bounds the memory of a transfer. Pieces grow with a model once it has the most that there may be.
func (w window) forPiecesOf(bytes int64) window {
	const mostBytes = 256 << 20
	most := max(int(mostBytes/max(bytes, 1)), minWindow)
	return window{min(w.size, most), min(w.max, most)}
}

// shardRequest is one shard's upload or download, and the replica to try first.
type shardRequest struct {
	shard   int
	node    round.NodeName
	planned round.NodeName // differs from node if that was too busy
	// run has all the request's shards, in order, if there are several.
	run []int
}

func (r shardRequest) pieces() int { return max(len(r.run), 1) }

func (r shardRequest) shards() []int {
	if r.run == nil {
		return []int{r.shard}
	}
	return r.run
}

// schedule decides which shard goes to which replica, and when. It is a pure state
// machine: [transfer.run] makes the requests.
type schedule struct {
	window
	waiting []shardRequest
	running int
	// left counts each node's planned requests that have not finished, and busy
	// counts those that are under way at it.
	left, busy map[round.NodeName]int
	// runLength is how many pieces the next request may carry, and longestRun bounds that; see runs.go.
	runLength, longestRun int
	narrowing
	isLinkSlow bool
	// isTwice says that requests go to two replicas. Each then takes two places in the window, as it does two buffers.
	isTwice bool
	// flights has the requests that are under way, by their shards.
	flights map[int]*flight
	// nearest, if set, may swap a node for another of a shard's first few replicas, which are so many.
	nearest func(round.NodeName, []round.NodeName) round.NodeName
	choices int
	// position is that of the replica which the plan asks first.
	position int
}

// flight is a request that is under way.
type flight struct {
	pieces           int
	isSent, isNarrow bool
	// These are the most pieces that were under way at any time during it, and the most that were still being sent.
	beside, besideSending int
}

// newSchedule plans a request for each shard, at its replica in the given position.
func newSchedule(info *api.RoundInfo, shards []int, position int, w window) *schedule {
	placement := info.PieceReplicas
	// Where each node would get only a few requests, or the window is narrower than usual and cannot
	// reach them all, keep to half of the nodes, for half as many handshakes. But the copies then cross only
	// half of the links between nodes, which costs a tenth of the receipts if those are what is short (journal/budget.md).
	hasFewEach := len(placement) < round.Replicas*len(info.Nodes)
	if hasFewEach && info.Short != api.Link || w.max < min(len(info.Nodes), usualWindow) {
		placement = alignReplicas(placement)
	}
	w = w.forPiecesOf(info.UpdateBytes / int64(len(placement)))
	s := &schedule{window: w, left: map[round.NodeName]int{}, busy: map[round.NodeName]int{}, flights: map[int]*flight{}}
	s.position = position
	var nodes []round.NodeName
	byNode := map[round.NodeName][]shardRequest{}
	for _, shard := range shards {
		node := placement[shard][position]
		s.left[node]++
		if s.left[node] == 1 {
			nodes = append(nodes, node)
		}
		byNode[node] = append(byNode[node], shardRequest{shard: shard, node: node, planned: node})
	}
	// Use a few nodes at a time, and let them take turns. The nodes that are left over join
	// the others, or a stopped one among them would be found out only at the very end.
	groups := max(len(nodes)/usualWindow, 1)
	for i := range groups {
		group := nodes[i*len(nodes)/groups : (i+1)*len(nodes)/groups]
		for turn, before := 0, -1; len(s.waiting) > before; turn++ {
			before = len(s.waiting)
			for _, node := range group {
				if turn < len(byNode[node]) {
					s.waiting = append(s.waiting, byNode[node][turn])
				}
			}
		}
	}
	return s
}

// next returns a request that may start now, if there is one.
func (s *schedule) next(placement []round.ReplicaSet) (r shardRequest, ok bool) {
	if !s.hasRoom() || len(s.waiting) == 0 {
		return r, false
	}
	isUpload := s.choices == round.ActiveReplicas
	if isUpload && len(placement) >= manyPieces {
		s.passOverLaggards(placement)
	}
	r, s.waiting = s.waiting[0], s.waiting[1:]
	r.run = s.takeRun(r, placement)
	if replicas := placement[r.shard]; isUpload && !slices.Contains(replicas.Active(), r.node) {
		r.node = replicas[s.position] // The shard has moved since the plan was made.
	}
	// A node that has more than its part is passed over. Otherwise the whole window
	// would soon be waiting for the slowest node.
	if share := s.size / min(len(s.left), usualWindow); s.busy[r.planned] > max(share, 1) || r.run != nil {
		for _, name := range placement[r.shard].Active() {
			if s.busy[name] < s.busy[r.node] {
				r.node = name
			}
		}
	}
	if s.nearest != nil {
		r.node = s.nearest(r.node, placement[r.shard][:s.choices])
	}
	s.running++
	s.flights[r.shard] = &flight{pieces: r.pieces(), isNarrow: s.isNarrowed()}
	all, sending := s.piecesUnderWay()
	for _, f := range s.flights {
		f.beside, f.besideSending = max(f.beside, all), max(f.besideSending, sending)
	}
	s.busy[r.node]++
	return r, true
}

// passOverLaggards puts first a piece neither of whose replicas has twice its part of the window. A piece waits for
// both, whichever gets it first, so the window would otherwise fill with those of a node that is slow just now.
func (s *schedule) passOverLaggards(placement []round.ReplicaSet) {
	most := max(2*round.ActiveReplicas*s.size/min(len(s.left), usualWindow), 1)
	underWay := map[round.NodeName]int{}
	for shard := range s.flights {
		for _, name := range placement[shard].Active() {
			underWay[name]++
		}
	}
	isFull := func(name round.NodeName) bool { return underWay[name] >= most }
	s.putFirst(slices.IndexFunc(s.waiting, func(r shardRequest) bool {
		return !slices.ContainsFunc(placement[r.shard].Active(), isFull)
	}))
}

// favourFreeNode puts first a shard that can be had from a node that has finished its requests. Each
// connection is then kept busy, so a bank needs few, and a faster node serves more of the shards.
// Once a round has published, the standby serves its shards as well as the other two.
//
// It reports whether a request should begin. Where the window has one for each node, a second at a
// busy node would cost a handshake, and tie a shard to the slowest node that a quicker one could take.
func (s *schedule) favourFreeNode(placement []round.ReplicaSet, isHealthy func(round.NodeName) bool) bool {
	if s.running >= s.size {
		return true
	}
	// Health is looked at only once, because it may change between two looks.
	var free []round.NodeName
	for _, name := range slices.Sorted(maps.Keys(s.busy)) {
		if s.busy[name] == 0 && isHealthy(name) {
			free = append(free, name)
		}
	}
	if s.helpWith(placement, 0, func(name round.NodeName) bool { return slices.Contains(free, name) }) ||
		s.size > len(s.left) {
		return true
	}
	// A node that has yet to be asked, or that seems unwell, is not among the free ones.
	if s.putFirst(slices.IndexFunc(s.waiting, func(r shardRequest) bool { return s.busy[r.planned] == 0 })) {
		return true
	}
	const worthAHandshake = 3
	isNew := func(name round.NodeName) bool { _, isUsed := s.left[name]; return !isUsed && isHealthy(name) }
	return s.helpWith(placement, worthAHandshake, isNew) ||
		s.putFirst(slices.IndexFunc(s.waiting, func(r shardRequest) bool {
			isOtherBusy := func(name round.NodeName) bool { return name != r.planned && s.busy[name] > 0 }
			return !slices.ContainsFunc(placement[r.shard][:], isOtherBusy) // So no other will come free for it.
		}))
}

// helpWith gives one of some nodes a shard of the node that is furthest behind, if that has so many left.
// They help before they have finished their own, since in the end only two others could.
func (s *schedule) helpWith(placement []round.ReplicaSet, leastLeft int, mayHelp func(round.NodeName) bool) bool {
	const ownFirst = 2 // Nodes of about the same speed keep to their own shards.
	chosen, most, helper := -1, leastLeft-1, round.NodeName("")
	for i, r := range s.waiting {
		replicas, left := placement[r.shard], s.left[r.planned]
		if left+ownFirst <= most {
			continue
		}
		if mayHelp(r.planned) {
			chosen, most, helper = i, left+ownFirst, r.planned
		} else if j := slices.IndexFunc(replicas[:], mayHelp); j >= 0 && left > most {
			chosen, most, helper = i, left, replicas[j]
		}
	}
	if chosen >= 0 {
		r := &s.waiting[chosen]
		s.left[r.planned]--
		s.left[helper]++
		r.node, r.planned = helper, helper
	}
	return s.putFirst(chosen)
}

// putFirst moves a waiting request to the front, unless its index is -1.
func (s *schedule) putFirst(i int) bool {
	if i >= 0 {
		r := s.waiting[i]
		s.waiting = slices.Insert(slices.Delete(s.waiting, i, i+1), 0, r)
	}
	return i >= 0
}

// hasWorkFor reports whether a node is a replica of any shard that is waiting.
func (s *schedule) hasWorkFor(name round.NodeName, placement []round.ReplicaSet) bool {
	return slices.ContainsFunc(s.waiting, func(r shardRequest) bool { return placement[r.shard].Has(name) })
}

// hasRoom allows a request beyond the window once all of a slow link's have been
// sent. They tend to end together, and the link would be idle while they wait for their acks.
func (s *schedule) hasRoom() bool {
	all, sending := s.piecesUnderWay()
	isIdle := sending == 0 && (s.isLinkSlow || s.isNarrowed())
	size := s.size
	if s.isTwice && size > minWindow {
		size = max(size/2, minWindow)
	}
	return s.running < size || isIdle && (s.running == size || all <= firstUploadWindow)
}

func (s *schedule) piecesUnderWay() (all, sending int) {
	for _, f := range s.flights {
		if all += f.pieces; !f.isSent {
			sending += f.pieces
		}
	}
	return all, sending
}

// sent is for a request whose last byte has gone to the kernel. If that took long, it timed the link alone.
func (s *schedule) sent(r shardRequest, took time.Duration) {
	f := s.flights[r.shard]
	if f == nil || f.isSent {
		return
	}
	if f.isSent, s.isLinkSlow = true, took >= slowToSend; s.isLinkSlow {
		s.fitRuns(f, f.besideSending, took)
	}
}

func (s *schedule) finished(r shardRequest, took time.Duration) {
	if f := s.flights[r.shard]; !s.isLinkSlow {
		s.fitRuns(f, f.beside, took)
	}
	s.end(r)
	s.left[r.planned] -= r.pieces()
	if !s.followWithRun(r) && !s.isNarrowed() {
		s.adjust(took)
	}
}

func (s *schedule) end(r shardRequest) {
	s.running--
	s.busy[r.node]--
	delete(s.flights, r.shard)
}

// alignReplicas reorders each shard's first two replicas so that a node keeps one position in
// all its shards, as far as that can be done. A bank that keeps to one position
// then meets few nodes, and each of the two still serves half of the banks.
// The third stands by: a piece that went to it would have to be fetched by one of the others.
func alignReplicas(placement []round.ReplicaSet) []round.ReplicaSet {
	positions := map[round.NodeName]int{}
	ordered := make([]round.ReplicaSet, len(placement))
	for shard, replicas := range placement {
		set := &ordered[shard]
		set[round.ActiveReplicas] = replicas.Standby()
		var rest []round.NodeName
		for _, name := range replicas.Active() {
			if position, ok := positions[name]; ok && set[position] == "" {
				set[position] = name
			} else {
				rest = append(rest, name)
			}
		}
		for _, name := range rest {
			position := slices.Index(set[:], "")
			set[position] = name
			if _, ok := positions[name]; !ok {
				positions[name] = position
			}
		}
	}
	return ordered
}
