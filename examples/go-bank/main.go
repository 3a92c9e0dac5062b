// Command go-bank takes part in one round as a bank, through package client alone.
// Copy it into a module of your own to start from. To try it:
//
//	sealedsum dev up --dir /tmp/cluster --banks 1 --quorum 1 --parameters 1000
//	go run ./examples/go-bank /tmp/cluster/banks/bank-0001
//	sealedsum dev down --dir /tmp/cluster
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go-bank KIT")
	}
	if err := takePart(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func takePart(ctx context.Context, kit string) error {
	bank, err := client.Open(kit, client.Options{})
	if err != nil {
		return err
	}
	defer bank.Close()

	round, err := bank.OpenRound(ctx)
	if err != nil {
		return err
	}
	var base uint64                                      // The initial weights are round 0.
	if last, err := bank.FetchBase(ctx, 0); err == nil { // After a revert, that is not the latest round.
		base = last.Manifest.Round
	} else if !errors.Is(err, client.ErrNotPublished) {
		return err
	}
	// A real bank trains here from that base, and flattens its tensors in the order of bank.LayoutIn(round).
	values, transactions := slices.Repeat([]float32{0.5}, bank.Parameters()), uint64(1)

	switch submission, err := bank.SubmitAfter(ctx, round, base, transactions, values); {
	case err == nil:
		fmt.Printf("%s has a receipt for round %d\n", bank.Name(), submission.Receipt.Round)
	case errors.Is(err, client.ErrDuplicate):
		fmt.Println("an earlier run has already submitted")
	case errors.Is(err, client.ErrRoundClosed):
		fmt.Println("too late for this round, but its average can still be fetched")
	default:
		return err
	}

	aggregate, err := bank.Fetch(ctx, round, 10*time.Minute)
	if err != nil {
		return err
	}
	fmt.Printf("the average of %d banks begins with %.2f\n", len(aggregate.Manifest.Banks), aggregate.Values[0])
	return nil
}
