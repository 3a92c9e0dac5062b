package durable

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
)

// record is a JSON value with its checksum, so that rot is noticed even if it leaves valid JSON.
type record struct {
	Value  json.RawMessage `json:"value"`
	SHA256 string          `json:"sha256"`
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// EncodeRecord returns the contents of a file that holds value and its checksum.
func EncodeRecord(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	text, err = json.Marshal(record{text, checksum(text)})
	return append(text, '\n'), err
}

// DecodeRecord reads what [EncodeRecord] returned into value, and reports whether it was undamaged.
func DecodeRecord(data []byte, value any) bool {
	var r record
	return json.Unmarshal(data, &r) == nil && checksum(r.Value) == r.SHA256 && json.Unmarshal(r.Value, value) == nil
}
