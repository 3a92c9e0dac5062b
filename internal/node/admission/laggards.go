package admission

import (
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Quick pieces are gone at once, so those that wait for one slow node would soon be all that
// the gauge sees. They say nothing about this node while its copies to as many other nodes are quick. So they are
// set aside: they give up their turns and leave the gauge. Their memory still counts, which bounds them.

// paceMemory is how long a copy's time says something about its node.
const paceMemory = 5 * time.Second

// laggards knows how the last copy to each other node went.
type laggards struct {
	mu    sync.Mutex
	paces map[round.NodeName]pace
}

type pace struct {
	took    time.Duration
	notedAt time.Time
}

func (l *laggards) note(peer round.NodeName, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paces[peer] = pace{took, time.Now()}
}

// has reports whether a node's copies take longer than limit, while at least half of the nodes need under half of it.
func (l *laggards) has(peer round.NodeName, limit time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	quick := 0
	for name, p := range l.paces {
		if time.Since(p.notedAt) > paceMemory {
			delete(l.paces, name)
		} else if p.took < limit/2 {
			quick++
		}
	}
	return l.paces[peer].took >= limit && 2*quick >= len(l.paces)
}

// storing is a bank's piece that has a turn or waits for one, and that the gauge times.
type storing struct {
	a     *Controller
	began time.Time

	mu sync.Mutex
	// leave ends the timing, and the turn if there is one. It is nil once the piece has been set aside.
	leave    func(succeeded bool)
	peer     round.NodeName
	timer    *time.Timer
	hasEnded bool
}

// beginStoring is for a piece whose copy goes to peer, which is this node if the bank sends that copy itself.
func (a *Controller) beginStoring(peer round.NodeName) *storing {
	turns, link := a.turnsTo(peer)
	w := &storing{a: a, began: time.Now(), leave: a.pieces.beginBehind(link.backlog(turns)), peer: peer}
	if peer == a.Self { // It needs no copy, so it waits only for what a copy from another node would.
		endPiece, endCopy := w.leave, a.copies.begin()
		w.leave = func(succeeded bool) {
			endPiece(succeeded)
			endCopy(succeeded)
		}
		return w
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.review()
	return w
}

// hold keeps the piece's turn until it ends, or is set aside.
func (w *storing) hold(endTurn func(succeeded bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	endTiming := w.leave
	if endTiming == nil {
		endTurn(false)
		return
	}
	w.leave = func(succeeded bool) {
		endTiming(succeeded)
		endTurn(succeeded)
	}
}

// review sets the piece aside if its node lags, a little before it would be overdue. w.mu must be held.
func (w *storing) review() {
	if w.hasEnded {
		return
	}
	limit := w.a.pieces.read(pieceQueue, w.a.Supplies.RoundTrip()).allowed * 3 / 4
	if age := time.Since(w.began); age >= limit {
		w.a.laggards.note(w.peer, age)
	}
	if w.a.laggards.has(w.peer, limit) {
		w.leave(false)
		w.leave = nil
		return
	}
	w.timer = time.AfterFunc(pieceQueue/2, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.review()
	})
}

func (w *storing) end(succeeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hasEnded = true
	if w.timer != nil {
		w.timer.Stop()
	}
	if succeeded && w.peer != w.a.Self {
		w.a.laggards.note(w.peer, time.Since(w.began))
	}
	if w.leave != nil {
		w.leave(succeeded)
	}
}
