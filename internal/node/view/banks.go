package view

import (
	"cmp"
	"time"
)

// bankWaitsFor is how long a call counts. It is shorter than any wait for a silent node that it can end,
// so that a call from before the silence does not.
const bankWaitsFor = 8 * time.Second

// NoteWaitingBank is called when a bank asks about an open round, or for its receipt.
func (v *View) NoteWaitingBank() { cmp.Or(v.FirstModel, v).bankAskedAt.Store(new(time.Now())) }

// BanksWait reports whether one has lately done so, in any model.
func (v *View) BanksWait() bool {
	at := cmp.Or(v.FirstModel, v).bankAskedAt.Load()
	return at != nil && time.Since(*at) < bankWaitsFor
}
