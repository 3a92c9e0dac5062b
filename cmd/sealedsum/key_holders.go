package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// seatHolders gives a new key the holders whose cards are in some files, or else those of the key that it is like.
func seatHolders(key *ckks.Key, like string, cardFiles []string, threshold int) (*ckks.Key, error) {
	cards := make([]holders.Card, len(cardFiles))
	for i, path := range cardFiles {
		text, err := textfile.Read(path)
		if err == nil {
			err = textfile.UnmarshalMailed(text, &cards[i])
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not what 'sealedsum-holder init' printed: %w", path, err)
		}
	}
	if like != "" {
		old, err := readKey(like)
		if err != nil {
			return nil, err
		}
		panel := old.Holders()
		if panel != nil && len(cards) == 0 {
			for _, seat := range panel.Seats {
				cards = append(cards, seat.Card)
			}
		}
		if panel != nil && len(cards) == len(panel.Seats) {
			threshold = cmp.Or(threshold, panel.Threshold)
		}
	}
	if len(cards) == 0 && (key.Plan().NormLimit > 0 || threshold != 0) {
		return nil, errors.New("a norm limit or a threshold needs key holders: give each one's card with --holder")
	} else if len(cards) == 0 {
		return key, nil
	}
	return dealer.SeatHolders(key, cards, threshold)
}
