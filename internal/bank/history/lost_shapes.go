package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

const lostShapesDir = "lost-shapes"

// KeepLostShape keeps, for good, a shape that the bank has seen and that the cluster's orders no longer have.
func (d Dir) KeepLostShape(shape policy.OrderedShape) error {
	_, err := notes.WriteOnce(d.recordPath(lostShapesDir, fmt.Sprint(shape.From, "-", shape.Order)), &shape)
	return err
}

// LostShapes returns what KeepLostShape has kept.
func (d Dir) LostShapes() (shapes []policy.OrderedShape, err error) {
	files, err := notes.List(d.path("", lostShapesDir), ".json")
	for _, name := range slices.Sorted(maps.Keys(files)) {
		shape, err := notes.Read[policy.OrderedShape](d.path(lostShapesDir, name))
		if err != nil {
			return nil, err
		} else if shape != nil {
			shapes = append(shapes, *shape)
		}
	}
	return shapes, err
}
