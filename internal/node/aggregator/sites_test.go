package aggregator

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestASiteThatComesBackGetsItsCopyOfEveryRetainedRound(t *testing.T) {
	shape := clusterShape{nodes: 6, banks: 2, quorum: 2, diskBytes: ampleDisk, before: func(x *wholeNodes) {
		x.zones = map[round.NodeName]string{}
		for i, zone := range []string{"a", "a", "b", "b", "c", "c"} {
			x.genesis.Nodes[i].Zone, x.zones[nodeName(i)] = zone, zone
		}
	}}
	withWholeNodes(t, shape, func(x *wholeNodes) {
		others, site := x.all()[:4], x.all()[4:]
		x.mustSubmit(1, 0, 1)
		x.mustRetire(1)
		x.wipe(site...)
		x.mustSubmit(2, 0, 1)
		x.mustRetire(2)
		x.start(site...)
		time.Sleep(time.Minute)
		x.mustSettle()
		x.lose(others...)
		x.mustRead(1)
		x.mustRead(2)
	})
}
