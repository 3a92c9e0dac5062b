package durable

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
)

// A record is the format of the small files that banks, key holders, nodes and voters keep for themselves.
// It is one line of JSON, which holds a value and its checksum, so that rot is noticed even if it leaves valid JSON:
//
//	{"value":VALUE,"sha256":"HEX"}
const (
	beforeValue     = `{"value":`
	afterValue      = `,"sha256":"%x"}`
	afterValueBytes = len(afterValue) - len("%x") + 2*sha256.Size
)

// EncodeRecord returns the contents of a file that holds value and its checksum.
func EncodeRecord(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, beforeValue+"%s"+afterValue+"\n", text, sha256.Sum256(text)), nil
}

// DecodeRecord reads what [EncodeRecord] returned into value, and reports whether it was undamaged.
// It compares the bytes around the value exactly, since a JSON parser would let some damage to them pass.
func DecodeRecord(data []byte, value any) bool {
	rest, found := bytes.CutPrefix(bytes.TrimSuffix(data, []byte("\n")), []byte(beforeValue))
	end := len(rest) - afterValueBytes
	if !found || end < 0 {
		return false
	}
	text := rest[:end]
	return string(rest[end:]) == fmt.Sprintf(afterValue, sha256.Sum256(text)) && json.Unmarshal(text, value) == nil
}
