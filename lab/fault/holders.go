package fault

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// aim returns the nodes or the key holders that a fault strikes. Holders are drawn at
// random, from the sound ones if there are enough.
func (in *Injector) aim(r *roundFaults, p *pending, awaited []string) ([]string, error) {
	random := in.workload.Rand("fault", p.index, r.n)
	if p.Target != workload.Holder {
		nodes, err := in.targeter.aim(r.ctx, p, random, awaited)
		if err == nil && len(nodes) == 0 {
			err = errors.New("no node of the site holds a shard") // to a Rig, no nodes would mean all
		}
		return nodes, err
	}
	var names []string
	for _, i := range random.Perm(in.workload.Federation.Holders) {
		names = append(names, dealer.HolderName(i))
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(in.executor.State(b), in.executor.State(a)) })
	return names[:p.Count], nil
}

// holdersAway returns the holders that the status shows to be away, the targets first.
func (o *Outside) holdersAway(targets []string) (names []string) {
	for _, h := range o.Status().Holders {
		if h.Away && slices.Contains(targets, h.Name) {
			names = slices.Insert(names, 0, h.Name)
		} else if h.Away {
			names = append(names, h.Name)
		}
	}
	return names
}
