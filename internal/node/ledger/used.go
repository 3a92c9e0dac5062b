package ledger

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// NewestRoundIn returns the highest round that a stored record shows as used, if it is any model's head, or else 0.
func NewestRoundIn(key string, stored []byte) round.Number {
	var head round.Head
	isHead := strings.HasPrefix(key, keyPrefix) && strings.HasSuffix(key, strings.TrimPrefix(headKey, keyPrefix))
	if !isHead || json.NewDecoder(bytes.NewReader(stored)).Decode(&head) != nil { // A checksum follows the value.
		return 0
	}
	return max(head.Newest, head.RestoredAt)
}
