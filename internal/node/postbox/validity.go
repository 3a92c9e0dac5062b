package postbox

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// validity is when a certificate starts and ends, and its edition.
type validity struct {
	start, end time.Time
	edition    uint64
}

func validityOf(cert *x509.Certificate) validity {
	return validity{cert.NotBefore.UTC(), cert.NotAfter.UTC(), identity.EditionOf(cert)}
}

// replaces reports whether a member that has the other certificate would take this one. The edition decides,
// since a renewal may end sooner, and starts sooner if the authority's clock was set back. But a kit also takes one
// that both starts and ends later, because an authority that was restored may have gone back to lower editions.
func (v validity) replaces(other validity) bool {
	if v.edition == other.edition {
		return v.start.After(other.start)
	}
	return v.edition > other.edition || v.start.After(other.start) && v.end.After(other.end)
}

// isInUseRatherThan compares two certificates with which a member has called.
// Where their order is in doubt, the one that was published last is the newer.
func (v validity) isInUseRatherThan(other, issued validity) bool {
	if v.replaces(other) == other.replaces(v) {
		return !other.end.Equal(issued.end)
	}
	return v.replaces(other)
}

func (v validity) encode() []byte {
	return fmt.Appendf(nil, "%s %s %d", v.end.Format(time.RFC3339), v.start.Format(time.RFC3339), v.edition)
}

// decodeValidity leaves zero what it cannot read.
func decodeValidity(value []byte) (v validity) {
	end, rest, _ := strings.Cut(string(value), " ")
	start, rest, _ := strings.Cut(rest, " ")
	edition, _, _ := strings.Cut(rest, " ")
	v.end, _ = time.Parse(time.RFC3339, end)
	v.start, _ = time.Parse(time.RFC3339, start)
	v.edition, _ = strconv.ParseUint(edition, 10, 64)
	return v
}
