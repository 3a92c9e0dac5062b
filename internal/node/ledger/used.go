package ledger

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ReachIn returns a stored record's model, and how far the record shows that model to have come.
// Only a head shows a round, and only an order shows orders.
func ReachIn(key string, stored []byte) (model string, newest, latest round.Number, orders uint64) {
	if rest, isAdded := strings.CutPrefix(key, modelsPrefix); isAdded {
		model, rest, _ = strings.Cut(rest, "/")
		key = keyPrefix + rest
	}
	if kind, sequence, _ := splitKey(key); kind == "order" {
		return model, 0, 0, sequence
	}
	var head round.Head
	if key != headKey || json.NewDecoder(bytes.NewReader(stored)).Decode(&head) != nil { // A checksum follows the value.
		return "", 0, 0, 0
	}
	return model, max(head.Newest, head.RestoredAt), head.Latest, 0
}
