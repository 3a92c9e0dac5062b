package model

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestANameAloneKeepsNoTensorAtTheBank(t *testing.T) {
	mean, variance, other := vector("a.running_mean", 1, 2, 3), vector("a.running_var", 1, 2, 3), vector("w", 1)
	counter := tensor{"a.num_batches_tracked", "I64", []int{}, []float32{1}}
	for _, tensors := range [][]tensor{
		{mean}, {variance}, {vector("running_std", 1)}, {mean, variance}, {mean, counter},
		{mean, vector("a.running_var", 1), counter},
		{mean, variance, vector("a.running_std", 1, 2, 3), counter},
		{mean, variance, vector("a.bias", 1, 2, 3), square("a.weight", 1, 2, 3, 4, 5, 6, 7, 8, 9)},
		{vector("a/moving_mean:0", 1), vector("a/moving_variance:0", 1)},
	} {
		name, tensors := tensors[0].name, append(tensors, other)
		if _, err := surveyOf(Choice{}, tensors...); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%v: %v", tensors, err)
		}
		without := must.Get(surveyOf(Choice{}, other)).Layout
		if _, err := Decode(bytes.NewReader(fileOf(nil, tensors...)), without); err == nil {
			t.Errorf("%v stayed at the bank, although the layout does not name them", tensors)
		}
		shared := must.Get(surveyOf(Choice{Share: []string{"*"}}, tensors...)).Layout
		if again := must.Get(surveyOf(Choice{Present: shared}, tensors...)).Layout; !again.Equal(shared) ||
			!slices.Contains(namesIn(shared.Shared()), name) {
			t.Errorf("%s is not shared", name)
		}
	}
}

func TestTheStatisticsOfALayerWithNoCounterMustNotChange(t *testing.T) {
	layer := func(mean float32) []tensor {
		return []tensor{vector("a.running_mean", mean, 2, 3), vector("a.running_var", 4, 5, 6), vector("a.bias", 7, 8, 9)}
	}
	l := must.Get(surveyOf(Choice{}, layer(1)...)).Layout
	read := func(tensors []tensor) error {
		_, err := Decode(bytes.NewReader(fileOf(nil, tensors...)), l)
		return err
	}
	if err := read(layer(1)); err != nil || l.Parameters() != 3 {
		t.Errorf("a frozen layer has %d parameters: %v", l.Parameters(), err)
	}
	if err := read(layer(1.001)); err == nil || !strings.Contains(err.Error(), "--share a.running_mean") {
		t.Errorf("its training would never be averaged: %v", err)
	}
	if err := read(append(layer(2), tensor{"a.num_batches_tracked", "I64", []int{}, []float32{1}})); err != nil {
		t.Errorf("a counter shows that they are statistics: %v", err)
	}
}
