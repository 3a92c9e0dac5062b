package operate_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// There is no cluster here, so an attempt to have the files read would panic.
func TestLargeDisksAreNotReadUnaskedAndSoAreNotSafe(t *testing.T) {
	said := &api.Disks{Complete: true, SafeToRemoveOne: true, BytesToRead: 1 << 30}
	if got := operate.RereadIfQuick(t.Context(), nil, said); got.SafeToRemoveOne || !got.Complete {
		t.Errorf("the answer is %+v", got)
	}
}
