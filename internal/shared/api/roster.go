package api

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// RosterDigest is the SHA-256, in hexadecimal, of some banks' names, sorted and joined by newlines.
func RosterDigest(banks []string) string {
	digest := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(banks)), "\n")))
	return hex.EncodeToString(digest[:])
}
