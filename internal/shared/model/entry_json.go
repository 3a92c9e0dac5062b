package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// UnmarshalJSON is as strict as the safetensors library, so that no file means one thing here and another there.
// Package json alone would take a field that is repeated, missing or in capitals, and any number of offsets.
func (e *entry) UnmarshalJSON(text []byte) error {
	var shape []int
	var offsets []int64
	unread := map[json.Token]any{"dtype": &e.Dtype, "shape": &shape, "data_offsets": &offsets}
	d := json.NewDecoder(bytes.NewReader(text))
	for first, _ := d.Token(); first == json.Delim('{') && d.More(); {
		name, _ := d.Token() // The text is known to be JSON.
		into, isKnown := unread[name]
		switch {
		case !isKnown:
			into = new(json.RawMessage)
		case into == nil:
			return fmt.Errorf("it has %s twice", name)
		default:
			unread[name] = nil
		}
		if err := d.Decode(into); err != nil {
			return err
		}
	}
	if e.Dtype == "" || shape == nil || len(offsets) != len(e.Offsets) {
		return errors.New("it needs a dtype, a shape and two data_offsets")
	}
	e.Shape, e.Offsets = shape, [2]int64(offsets)
	return nil
}
