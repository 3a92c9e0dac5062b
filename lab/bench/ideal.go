package bench

import (
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// An ideal is how a round would go if only the banks' links took any time.
// Its times are seconds since the opening, and infinite for what never happens.
type ideal struct {
	parts []workload.Part
	// finish is when each bank could have sent the last byte of a good update.
	finish []float64
	close  float64
	// lastEvent is the latest that the workload itself has anything happen.
	lastEvent float64
}

func transfer(bytes int64, bytesPerSecond float64) float64 {
	if bytesPerSecond == 0 {
		return 0
	}
	return float64(bytes) / bytesPerSecond
}

// idealOf works out round n. Banks that send bad pieces before they behave are
// allowed the time for those, if every bank's traffic is given.
func idealOf(w *workload.Workload, n int, updateBytes int64, traffic ...actor.Traffic) ideal {
	deadline := float64(w.Federation.Deadline)
	d := ideal{parts: w.Parts(n), finish: make([]float64, w.Federation.Banks), lastEvent: deadline}
	for bank, t := range traffic {
		d.finish[bank] = transfer(t.ForgedBytes, d.parts[bank].Up)
	}
	for bank, p := range d.parts {
		whole := transfer(updateBytes, p.Up)
		at := d.finish[bank] + p.Start.Seconds() + whole
		switch p.Behaviour {
		case workload.Resume:
			at += p.Delay.Seconds()
		case workload.Restart:
			at += p.Delay.Seconds() + p.Fraction*whole
		case workload.Equivocate:
			at += whole // the two uploads share the link
		}
		d.lastEvent = max(d.lastEvent, at)
		switch p.Behaviour {
		case workload.Absent, workload.Abandon, workload.Stall, workload.Replay,
			workload.WrongKey, workload.Garbage, workload.Oversize:
			at = math.Inf(1)
		}
		d.finish[bank] = at
	}
	sorted := slices.Sorted(slices.Values(d.finish))
	d.close = max(min(deadline, sorted[len(sorted)-1]), sorted[w.Federation.Quorum-1])
	return d
}
