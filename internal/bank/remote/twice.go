package remote

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// To copy a piece costs a replica about as much as to take it. So busy nodes ask the banks to send each piece to both
// its replicas, and a bank does so if its link has the time (journal/sending-twice.md).

// errSendOnce says that no attempt was made to send some pieces twice.
var errSendOnce = errors.New("these pieces go to one replica")

// wishes is what the answers to an upload's pieces have asked for, and have shown of the bank's link.
type wishes struct {
	mu sync.Mutex
	// byNode has each node's last wish. It is nil until an upload that may send twice has begun.
	byNode map[round.NodeName]api.Twice
	began  time.Time
	// carried is the bytes of all the requests that were answered, and stored counts each piece once.
	carried, stored int64
	latest          []answered // in the order in which they began
	// linkRate is the most bytes a second that the link is sure to have carried.
	linkRate float64
}

type answered struct {
	began time.Time
	bytes int
}

func (w *wishes) begin(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byNode == nil {
		w.byNode, w.began = map[round.NodeName]api.Twice{}, now
	}
}

// note takes in an answer. An upload's mean rate would be that of the busy nodes, and not of the link. But all the
// requests that have begun since some moment and have ended by now did cross the link in that time.
func (w *wishes) note(from round.NodeName, wish api.Twice, request answered, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byNode == nil || from == "" {
		return
	}
	w.byNode[from], w.carried = wish, w.carried+int64(request.bytes)
	w.latest = append(w.latest[max(len(w.latest)-maxUploadWindow, 0):], request)
	slices.SortFunc(w.latest, func(a, b answered) int { return a.began.Compare(b.began) })
	bytes := 0
	for _, r := range slices.Backward(w.latest) {
		bytes += r.bytes
		w.linkRate = max(w.linkRate, float64(bytes)/max(now.Sub(r.began), time.Millisecond).Seconds())
	}
}

func (w *wishes) noteStored(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stored += int64(bytes)
}

// haveOnlyBegun reports whether there has been one answer, which has asked for pieces to be sent twice.
func (w *wishes) haveOnlyBegun() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.latest) == 1 && slices.Collect(maps.Values(w.byNode))[0] != api.Twice{}
}

// areMet reports whether the link is as quick as two nodes ask, and the rest of the update would be there twice by
// their deadline. One node could otherwise make a slow bank miss that.
func (w *wishes) areMet(updateBytes int64, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	const msTwice = 2 * 1000
	wholeMs := msTwice * float64(updateBytes) / w.linkRate
	restMs := msTwice * float64(max(updateBytes-w.stored, 0)) / float64(w.carried) * now.Sub(w.began).Seconds()
	met := 0
	for _, wish := range w.byNode {
		if wholeMs < float64(wish.WithinMs) && restMs < float64(wish.LeftMs) {
			met++
		}
	}
	return met >= 2 && updateBytes > 0
}

// hasRoom reports whether a node has said that it can copy pieces itself.
func (w *wishes) hasRoom(name round.NodeName) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	wish, hasAnswered := w.byNode[name]
	return hasAnswered && wish == api.Twice{}
}

func (t *transfer) sendsTwice() bool {
	return t.wishes.areMet(t.info.Load().UpdateBytes, t.env.Now())
}

// suitsTwice reports whether a shard's first two replicas are well, are enough for a receipt, and need the help.
func (s *uploader) suitsTwice(replicas round.ReplicaSet) bool {
	first, second, zoneOf := replicas[0], replicas[1], s.nodes.zoneOf
	return first != second && s.nodes.isHealthy(first) && s.nodes.isHealthy(second) &&
		(zoneOf(first) != zoneOf(second) || zoneOf(first) == zoneOf(replicas.Standby())) &&
		!(s.wishes.hasRoom(first) && s.wishes.hasRoom(second))
}

// sendTwice tries a shard's first two replicas at once. If either fails or is late, it returns errSendSingly. A
// replica that has the pieces is then asked to copy them, and knows which node should take the other's place.
func (s *uploader) sendTwice(ctx context.Context, r shardRequest, run []api.Piece) error {
	replicas := s.info.Load().PieceReplicas[r.shard]
	if s.Resume || s.mayBeHeld[r.shard] || !s.sendsTwice() || !s.suitsTwice(replicas) {
		return errSendOnce
	}
	var acks [round.ActiveReplicas][]record.Ack
	var failures [round.ActiveReplicas]error
	var requests sync.WaitGroup
	for i, name := range replicas.Active() {
		requests.Go(func() {
			_, failures[i] = s.call(ctx, name, func(node Node) error {
				return s.paced(ctx, name, node, replicas, 0, func(ctx context.Context, node Node) (err error) {
					acks[i], err = s.put(ctx, node, Node.PutAlone, run...)
					return err
				})
			})
		})
	}
	requests.Wait()
	all := slices.Concat(acks[:]...)
	for _, shard := range r.shards() {
		s.claim.Pieces[shard].Acks, s.mayBeHeld[shard] = all, len(all) > 0
	}
	if errors.Join(failures[:]...) != nil {
		return errSendSingly
	}
	return nil
}
