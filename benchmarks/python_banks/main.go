// Command python_banks is the Go half of run.py. It plays rounds for some kits, and prints each round's seconds.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/client"
)

func main() {
	first, last := flag.Uint64("first", 1, "the first round"), flag.Uint64("last", 1, "the last round")
	flag.Parse()
	var banks errgroup.Group
	seconds := make([][]float64, flag.NArg())
	for i, kit := range flag.Args() {
		banks.Go(func() (err error) {
			seconds[i], err = play(context.Background(), kit, *first, *last)
			return err
		})
	}
	if err := banks.Wait(); err != nil {
		log.Fatal(err)
	}
	if err := json.NewEncoder(os.Stdout).Encode(seconds); err != nil {
		log.Fatal(err)
	}
}

func play(ctx context.Context, kit string, first, last uint64) (seconds []float64, err error) {
	bank, err := client.Open(kit, client.Options{})
	if err != nil {
		return nil, err
	}
	defer bank.Close()
	for n := first; n <= last; n++ {
		value := float32(n%100) / 100
		values, began := slices.Repeat([]float32{value}, bank.Parameters()), time.Now()
		if _, err := bank.SubmitAfter(ctx, n, n-1, 1, values); err != nil {
			return nil, err
		}
		average, err := bank.Fetch(ctx, n, time.Minute)
		if err != nil {
			return nil, err
		}
		seconds = append(seconds, time.Since(began).Seconds())
		if slices.ContainsFunc(average.Values, func(v float32) bool { return math.Abs(float64(v-value)) > 1e-3 }) {
			return nil, fmt.Errorf("round %d has the wrong average", n)
		}
	}
	return seconds, nil
}
