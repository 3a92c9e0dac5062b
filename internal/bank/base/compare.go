package base

import (
	"bytes"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// HasWeights reports whether the state has just these weights.
func (s *State) HasWeights(weights model.Source[float32]) (bool, error) {
	return s.compare(weights, func(own, other []float32) bool { return bytes.Equal(model.Memory(own), model.Memory(other)) })
}

// RoundsTo is HasWeights for weights of which any may have been rounded to a type of 16 bits.
func (s *State) RoundsTo(weights model.Source[float32]) (bool, error) {
	return s.compare(weights, func(own, other []float32) bool {
		half, brain := slices.Clone(own), slices.Clone(own)
		model.RoundTo(half, "F16")
		model.RoundTo(brain, "BF16")
		for i, v := range other {
			if v != own[i] && v != half[i] && v != brain[i] {
				return false
			}
		}
		return true
	})
}

func (s *State) compare(weights model.Source[float32], agree func(own, other []float32) bool) (bool, error) {
	errDiffers := errors.New("the weights differ")
	err := model.Scan(weights, int(s.Parameters), model.BlockValues, func(other []float32, first int) error {
		own := make([]float32, len(other))
		err := s.ReadValues(own, first)
		if err == nil && !agree(own, other) {
			return errDiffers
		}
		return err
	}, nil)
	if errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil, err
}
