package policy

// A mixture of experts has many thousands of tensors, whose names differ only in a few digits. An order that has
// no room for their list has it compressed.

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// maxLayoutBytes bounds what a packed layout can cost its readers. It is enough for about 40,000 tensors.
const maxLayoutBytes = 4 << 20

// shape returns the shape that an instruction has, or nil.
func (i Instruction) shape() *Shape {
	if i.AddModel != nil {
		return &i.AddModel.Shape
	}
	return i.Reshape
}

// text returns what is signed.
func (o Order) text() ([]byte, error) {
	text, err := json.Marshal(o)
	if len(text) <= maxShapeOrderBytes || o.shape() == nil {
		return text, err
	}
	tensors, isTooLong := len(o.shape().Layout), len(text) > maxLayoutBytes
	if o.AddModel != nil { // The caller's instruction must stay as it is.
		o.AddModel = new(*o.AddModel)
	} else {
		o.Reshape = new(*o.Reshape)
	}
	if err := o.shape().pack(); err != nil {
		return nil, err
	}
	text, err = json.Marshal(o)
	if isTooLong || len(text) > maxShapeOrderBytes {
		return nil, fmt.Errorf("an order has no room for the names of these %d tensors: "+
			"share fewer, or split them between several models", tensors)
	}
	return text, err
}

func (s *Shape) pack() error {
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, flate.BestCompression)
	if err != nil {
		return err
	}
	err = errors.Join(json.NewEncoder(w).Encode(s.Layout), w.Close())
	s.Layout, s.Packed = nil, packed.Bytes()
	return err
}

// unpack takes nil too.
func (s *Shape) unpack() error {
	if s == nil || s.Packed == nil {
		return nil
	}
	if s.Layout != nil {
		return errors.New("it has two layouts")
	}
	r := flate.NewReader(bytes.NewReader(s.Packed))
	s.Packed = nil
	return decodeStrictly(io.LimitReader(r, maxLayoutBytes), &s.Layout)
}
