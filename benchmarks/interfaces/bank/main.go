// Command bank is the Go program of ../run.py. It holds a model in memory, submits it and fetches the average into it.
// It waits for a line before each call, and prints one after it.
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"

	"github.com/sealedsum/sealedsum/client"
)

const sampleEvery = 997

func main() {
	ctx, bank := context.Background(), must(client.Open(os.Args[1], client.Options{Streamed: true}))
	defer bank.Close()
	values, samples := make([]float32, bank.Parameters()), []float32{}
	for i := range values {
		values[i] = rand.Float32() - 0.5
		if i%sampleEvery == 0 {
			samples = append(samples, values[i])
		}
	}
	timed(func() { must(bank.SubmitAfter(ctx, 1, 0, 1, values)) })
	clear(values)
	timed(func() {
		a := must(bank.Fetch(ctx, 1, 0))
		defer a.Close()
		check(a.Source.ReadValues(values, 0))
	})
	for i, sent := range samples {
		if math.Abs(float64(values[i*sampleEvery]-sent)) > 1e-3 {
			log.Fatalf("value %d is wrong", i*sampleEvery)
		}
	}
}

func timed(call func()) {
	fmt.Println("ready")
	must(fmt.Scanln())
	call()
	fmt.Println("done")
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
