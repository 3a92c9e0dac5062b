package model

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestAHeaderIsReadOnlyIfTheLibraryReadsIt(t *testing.T) {
	const rest = `"shape":[1],"data_offsets":[0,4]}}`
	for text, isRead := range map[string]bool{
		`{"w":{"dtype":"F32",` + rest:                              true,
		`{"w":{"dtype":"F32","new":{"shape":2},` + rest:            true,
		`{"w":{"dtype":"F32","shape":[],"data_offsets":[0,4]}}`:    true,
		`{"w":{"dtype":"I32","dtype":"F32",` + rest:                false,
		`{"w":{"DTYPE":"F32",` + rest:                              false,
		"{\"w\xff\":{\"dtype\":\"F32\"," + rest:                    false,
		`{"__metadata__":7,"w":{"dtype":"F32",` + rest:             false,
		`{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4,9]}}`: false,
		`{"w":{"dtype":"F32","data_offsets":[0,4]}}`:               false,
		`{"w":null}`: false,
	} {
		_, err := ReadHeader(bytes.NewReader(append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)))
		if (err == nil) != isRead {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
