package round

import (
	"crypto/sha256"
	"slices"
	"strings"
)

// Among names the only banks with which an update may be summed: it is the SHA-256 of their
// names, sorted and joined by newlines. No name has a newline.
func Among[Name ~string](banks []Name) Hash {
	names := make([]string, len(banks))
	for i, bank := range banks {
		names[i] = string(bank)
	}
	slices.Sort(names)
	return sha256.Sum256([]byte(strings.Join(names, "\n")))
}
