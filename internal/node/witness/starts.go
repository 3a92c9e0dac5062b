package witness

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A witness that loses its disk learns its receipts again from the others (deposition.go). But another may confirm one
// only after that, and only the bank knows that it counts both. So each confirmation says which process of every
// node its giver has last heard, and the bank asks again a witness whose process is not among them.

// lastStarts has the one before too, since a message may outlast its process.
type lastStarts struct{ current, before api.Start }

func (l lastStarts) after(heard api.Start) lastStarts {
	if heard == l.current || heard == l.before {
		return l
	}
	return lastStarts{heard, l.current}
}

// Starts is for a receipt that Witness has taken.
func (w *Service) Starts() api.Starts {
	if w.WitnessesOfReceipt() < round.MostWitnesses {
		return ""
	}
	all, in := []byte(api.StartOf(w.self, w.startedAt)), &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(in.starts)) {
		all = append(all, in.starts[name].current...)
	}
	return api.Starts(all)
}
