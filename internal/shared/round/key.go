package round

import (
	"reflect"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Key is all that a server knows of the banks' key: its name and its ring.
type Key struct {
	ID      KeyID           `json:"id"`
	Residue residue.Literal `json:"residue"`
	// Holders is nil if the uploads' keys come from the banks' shared secret.
	Holders *Holders `json:"holders,omitempty"`
}

// Equal reports whether two keys have the same name and the same parameters.
func (k Key) Equal(other Key) bool { return reflect.DeepEqual(k, other) }
