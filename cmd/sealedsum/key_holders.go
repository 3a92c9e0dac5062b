package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// seatHolders gives a new key the holders whose cards are in some files, or else those of the key that it is like.
func seatHolders(key *ckks.Key, like string, cardFiles []string, threshold int) (*ckks.Key, error) {
	cards := make([]holders.Card, len(cardFiles))
	for i, path := range cardFiles {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &cards[i])
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not what 'sealedsum-holder init' printed: %w", path, err)
		}
	}
	if len(cards) == 0 && like != "" {
		old, err := readKey(like)
		if err != nil {
			return nil, err
		}
		if panel := old.Holders(); panel != nil {
			threshold = cmp.Or(threshold, panel.Threshold)
			for _, seat := range panel.Seats {
				cards = append(cards, seat.Card)
			}
		}
	}
	if len(cards) == 0 && (key.Plan().NormLimit > 0 || threshold != 0) {
		return nil, errors.New("a norm limit or a threshold needs key holders: give each one's card with --holder")
	} else if len(cards) == 0 {
		return key, nil
	}
	return dealer.SeatHolders(key, cards, threshold)
}

// checkKeepsHolders keeps a bank from going back to the shared secret without noticing.
func checkKeepsHolders(kitDir string, next *ckks.Key) error {
	k, err := kit.Open(kitDir)
	if err != nil || next.Holders() != nil {
		return nil // A kit that cannot be opened yet has no key to compare with.
	}
	files, _ := k.KeyFiles()
	if len(files) > 0 {
		if present, err := ckks.ParseKey(files[len(files)-1].PEM); err == nil && present.Holders() != nil {
			return errors.New("this key has no key holders, so any bank with one node could read this bank's updates: if the banks have agreed to that, add --without-holders")
		}
	}
	return nil
}
