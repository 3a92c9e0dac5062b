package ledger

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// NewestRoundIn returns the highest round that a stored record shows as used, and its model.
// The round is 0 unless the record is a head.
func NewestRoundIn(key string, stored []byte) (model string, newest round.Number) {
	var head round.Head
	isHead := strings.HasPrefix(key, keyPrefix) && strings.HasSuffix(key, strings.TrimPrefix(headKey, keyPrefix))
	if !isHead || json.NewDecoder(bytes.NewReader(stored)).Decode(&head) != nil { // A checksum follows the value.
		return "", 0
	}
	if rest, isAdded := strings.CutPrefix(key, modelsPrefix); isAdded {
		model, _, _ = strings.Cut(rest, "/")
	}
	return model, max(head.Newest, head.RestoredAt)
}
