package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// weight makes the first bank hundreds of times heavier than the last.
func weight(bank int) int { return 1_000_000 / ((bank + 1) * (bank + 1) * (bank + 1)) }

func updateFile(bank int) string { return fmt.Sprintf("update-%d.safetensors", bank+1) }

// update stands in for training: new values for every round and bank.
func update(round, bank int) []float32 {
	random := rand.New(rand.NewPCG(uint64(round), uint64(bank)))
	values := make([]float32, parameters)
	for i := range values {
		values[i] = 16*random.Float32() - 8
	}
	return values
}

func writeUpdate(round, bank int) error {
	f, err := os.Create(updateFile(bank))
	if err != nil {
		return err
	}
	return errors.Join(model.Encode(f, model.Flat(parameters), update(round, bank)), f.Close())
}

// largestError compares a fetched file with the weighted average in float64.
func largestError(path string, round int, receipted []int) (float64, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	got, err := model.Decode(f, model.Flat(parameters))
	if err != nil {
		return 0, err
	}
	sum, total := make([]float64, parameters), 0.0
	for _, bank := range receipted {
		w := float64(weight(bank))
		total += w
		for i, v := range update(round, bank) {
			sum[i] += w * float64(v)
		}
	}
	worst := 0.0
	for i, v := range got {
		worst = max(worst, math.Abs(float64(v)-sum[i]/total))
	}
	return worst, nil
}
