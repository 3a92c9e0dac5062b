package snapshot_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func TestWhetherASnapshotAndSomeRoundsLeadToTheModel(t *testing.T) {
	w, x := model.Tensor{Name: "w", Shape: []int{4}}, model.Tensor{Name: "x", Shape: []int{2}}
	from := func(n round.Number, what policy.Instruction) *policy.SignedOrder {
		o := policy.Order{At: round.Moment{Newest: n - 1}, Instruction: what}
		return &policy.SignedOrder{Text: string(must.Get(json.Marshal(o)))}
	}
	shape := func(n round.Number, l ...model.Tensor) *policy.SignedOrder {
		return from(n, policy.Instruction{Reshape: &policy.Shape{Layout: l}})
	}
	type orders = []*policy.SignedOrder
	previous := map[round.Number]round.Number{1: 0, 2: 1, 5: 2, 6: 5} // Rounds 3 and 4 never published.
	restore := orders{from(4, policy.Instruction{Resume: true})}
	for name, c := range map[string]struct {
		pin, lacking round.Number
		orders       orders
		lacksDigest  bool
		want         string
	}{
		"the initial weights":                {},
		"initial weights with no digest":     {lacksDigest: true, want: "no digest"},
		"an earlier round has expired":       {pin: 2, lacking: 1},
		"the pin's round has expired":        {pin: 2, lacking: 2, want: "sum of round 2"},
		"a later sum is lacking":             {pin: 2, lacking: 5, want: "sum of round 5"},
		"the pin of a lost round":            {pin: 3, want: "does not lead"},
		"the pin of a later round":           {pin: 7, want: "does not lead"},
		"a tensor is added":                  {pin: 2, orders: orders{shape(3, w, x)}, want: "round 5 adds"},
		"a snapshot has the added tensor":    {pin: 5, orders: orders{shape(3, w, x)}},
		"a tensor is added before round 1":   {orders: orders{shape(1, w, x)}, want: "round 1 adds"},
		"a tensor is taken away":             {pin: 2, orders: orders{shape(2, w, x), shape(5, w)}},
		"only an abandoned round had it":     {pin: 2, orders: orders{shape(3, w, x), shape(4, w)}},
		"a restore":                          {pin: 2, orders: restore, want: "follows a restore"},
		"a snapshot from after that restore": {pin: 5, orders: restore},
	} {
		digest := round.Hash{1}
		if c.lacksDigest {
			digest = round.Hash{}
		}
		course := snapshot.CourseOf(model.Layout{w}, digest, c.orders)
		err := course.Check(&snapshot.Pin{Round: c.pin}, 6, func(n round.Number) *round.Round {
			if before, isPublished := previous[n]; isPublished && n != c.lacking {
				return &round.Round{Number: n, Previous: before}
			}
			return nil
		})
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}
