package model

// This file is what a model of differences needs to know of its tensors and its first weights.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// metricsRoom is the tensor in which the Python package sends a bank's loss.
const metricsRoom = "sealedsum/metrics"

// IsBuffer reports whether the tensor is not trained by gradients, so that no outer optimizer may move it.
func (t Tensor) IsBuffer() bool {
	return t.Buffer || isStatistic(t.Name) || varianceName.MatchString(t.Name) || t.Name == metricsRoom
}

// IsStatistic reports whether the tensor is named like a running statistic.
func (t Tensor) IsStatistic() bool { return isStatistic(t.Name) }

// IsVariance reports whether the tensor is a buffer that must never turn negative.
func (t Tensor) IsVariance() bool {
	isLogarithm := strings.Contains(strings.ToLower(t.Name), "log")
	return isRunningVariance(t.Name) || t.Buffer && varianceName.MatchString(t.Name) && !isLogarithm
}

// buffersKey is the entry of a file's metadata that names its buffers, as a JSON list.
const buffersKey = "sealedsum.buffers"

// markBuffers goes by a file's metadata, or if that does not say, by the model's layout so far.
func (l Layout) markBuffers(metadata map[string]string, present Layout) error {
	var names []string
	listed, isListed := metadata[buffersKey]
	if isListed && json.Unmarshal([]byte(listed), &names) != nil {
		return fmt.Errorf("the metadata's %s must be a JSON list of tensors' names", buffersKey)
	}
	for i, t := range l {
		earlier, _ := present.find(t.Name)
		l[i].Buffer = !t.Local && (slices.Contains(names, t.Name) || earlier.Buffer && !isListed)
	}
	return nil
}

// ErrNaN refuses initial weights that are not all numbers.
var ErrNaN = errors.New("the initial weights have a NaN: give others")

// InitialDigest is the SHA-256 that pins a model's initial weights. It leaves out running statistics.
func (l Layout) InitialDigest(weights Source[float32]) (digest [sha256.Size]byte, err error) {
	hash := sha256.New()
	for first, t := range l.Placed() {
		look := func(values []float32, _ int) error {
			if slices.ContainsFunc(values, func(v float32) bool { return v != v }) {
				return fmt.Errorf("in tensor %q, %w", t.Name, ErrNaN)
			}
			return nil
		}
		add := func(values []float32, _ int) error { _, err := hash.Write(Memory(values)); return err }
		if isStatistic(t.Name) {
			add = nil
		}
		if err := Scan(section[float32]{weights, first}, t.Parameters(), BlockValues, look, add); err != nil {
			return digest, err
		}
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}

// Zeros is a Source of any length.
type Zeros struct{}

// ReadValues implements Source.
func (Zeros) ReadValues(dst []float32, _ int) error {
	clear(dst)
	return nil
}
