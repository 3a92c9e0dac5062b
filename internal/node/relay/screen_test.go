package relay

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAReplicaThatHangsDoesNotBlockTheScreen(t *testing.T) {
	for replicas, wantSketch := range map[[2]round.NodeName]bool{
		{"hung", "sound"}: true, {"failing", "sound"}: true, {"sound", "hung"}: true,
		{"failing", "hung"}: false, {"failing", "failing"}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			hang := make(chan struct{})
			defer close(hang)
			_, err := firstSketch(t.Context(),
				[]round.Node{{Name: replicas[0]}, {Name: replicas[1]}}, func(_ context.Context, node round.Node) ([]uint64, error) {
					switch node.Name {
					case "hung":
						<-hang
					case "failing":
						return nil, errors.New("it has lost the piece")
					}
					return []uint64{1}, nil
				})
			if (err == nil) != wantSketch {
				t.Errorf("with the replicas %v: %v", replicas, err)
			}
		})
	}
}
