package durable

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestRecordNoticesEveryFlippedBitAndEveryCut(t *testing.T) {
	want := []string{"a line\nand another", `<"quoted">`}
	data, err := EncodeRecord(want)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	if !json.Valid(data) || !DecodeRecord(data, &got) || !slices.Equal(got, want) {
		t.Fatalf("%s was read as %q", data, got)
	}
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if DecodeRecord(damaged, &got) {
			t.Errorf("%s passed", damaged)
		}
	}
	for length := range len(data) - len("\n") {
		if DecodeRecord(data[:length], &got) {
			t.Errorf("%s passed", data[:length])
		}
	}
}
