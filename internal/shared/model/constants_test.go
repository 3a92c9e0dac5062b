package model

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestATensorThatWasTakenForAConstantIsRefusedOnceItChanges(t *testing.T) {
	weight := vector("weight", 1)
	for _, first := range []tensor{
		vector("mask", 1, 0, 1), vector("inv_freq", 0.9, 0.3, 1e-6), vector("hidden", 0, -1e9),
		square("tril", 1, 0, 0, 1, 1, 0, 1, 1, 1),
	} {
		layoutFor := func(choice Choice) Layout { return must.Get(surveyOf(choice, first, weight)).Layout }
		read := func(l Layout, one tensor) error {
			_, err := Decode(bytes.NewReader(fileOf(nil, one, weight)), l)
			return err
		}
		guessed, trained := layoutFor(Choice{}), first
		trained.values = slices.Clone(first.values)
		trained.values[0] += 1e-4
		for _, l := range []Layout{guessed, layoutFor(Choice{Present: guessed})} {
			if err := read(l, trained); err == nil || !strings.Contains(err.Error(), "--share "+first.name) {
				t.Errorf("the training of %s would never be averaged: %v", first.name, err)
			}
		}
		for _, dtype := range []string{"F64", "F32", "F16", "BF16"} {
			if err := read(guessed, tensor{first.name, dtype, first.shape, first.values}); err != nil {
				t.Errorf("as %s: %v", dtype, err)
			}
		}
		named := layoutFor(Choice{Present: guessed, Local: []string{first.name}})
		for _, l := range []Layout{named, layoutFor(Choice{Present: named})} {
			if err := read(l, trained); err != nil {
				t.Errorf("a tensor that was named as local may change: %v", err)
			}
		}
	}
}
