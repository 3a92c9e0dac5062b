package liars

import (
	"net/http"
	"path"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// runLength is how many pieces a request carries, if it carries any.
func (q *request) runLength() int {
	if q.method != http.MethodPut {
		return 0
	}
	return strings.Count(q.target, ",") + 1
}

// targetFor names a changed body by its new hashes, so that a node has to find the lie in its contents.
func (q *request) targetFor(changed []byte) string {
	headers := q.runLength() * round.HeaderBytes
	if q.runLength() < 2 || len(q.body) < headers || len(changed) != len(q.body) {
		return strings.ReplaceAll(q.target, round.HashOf(q.body).String(), round.HashOf(changed).String())
	}
	// The pieces are cut where they were before the change.
	counts, total := make([]int, q.runLength()), 0
	for i := range counts {
		h, _ := record.ParseHeader(q.body[i*round.HeaderBytes:]) // what is not a header counts as empty
		counts[i], total = h.Count, total+h.Count
	}
	var hashes []string
	ciphertextBytes, rest := (len(changed)-headers)/max(total, 1), changed[headers:]
	for i, count := range counts {
		size := count * ciphertextBytes
		hashes = append(hashes, round.HashOf(changed[i*round.HeaderBytes:][:round.HeaderBytes], rest[:size]).String())
		rest = rest[size:]
	}
	return path.Join(path.Dir(q.target), strings.Join(hashes, ","))
}
