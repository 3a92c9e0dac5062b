package metrics

import "github.com/sealedsum/sealedsum/internal/shared/api"

func (s sink) bases(all []api.BaseHealth) {
	lacking, differing := map[string]float64{"lost": 0, "overdue": 0}, 0
	for _, h := range all {
		lacking["lost"] += oneIf(h.IsLost)
		lacking["overdue"] += oneIf(h.IsOverdue)
		differing += h.Differing
	}
	for kind, models := range lacking {
		s.labelled("snapshot_lacking", "Models of differences whose snapshot it must keep, and which is lost or overdue.",
			"kind", kind, models)
	}
	s.gauge("banks_with_other_base", "Banks whose base was not that of most, in those models' latest rounds.",
		float64(differing))
}
