package postbox

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// A node does not hear what another has saved since. So it saves a member's program again after this long,
// in case the member has meanwhile used another one elsewhere.
const sightingLife = time.Hour

// sighting is the program with which a member called at some time. It follows the validity in a record.
type sighting struct {
	api.Program
	at time.Time
}

func (s sighting) encode(v validity) []byte {
	return fmt.Appendf(v.encode(), " %d %d %s", s.at.UnixMilli(), s.Protocol, s.Version)
}

// decodeSighting leaves zero what it cannot read.
func decodeSighting(value []byte) (s sighting) {
	var validity, text string
	var at int64
	if n, _ := fmt.Sscan(string(value), &validity, &validity, &validity, &at, &s.Protocol, &text); n > 3 {
		s.at, s.Version = time.UnixMilli(at), api.PlainVersion(text)
	}
	return s
}
