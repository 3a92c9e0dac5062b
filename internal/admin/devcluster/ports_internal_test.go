package devcluster

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
)

func TestPortsLieBelowThoseOfOutgoingConnections(t *testing.T) {
	for setting, end := range map[string]int{
		"16384\t32767\n": 16_384,
		"32768\t60999\n": 32_768,
		"49152\t65535\n": 32_768,
		"1024\t65535\n":  32_768,
		"":               32_768,
	} {
		last := firstPort + blocksBelow(setting)*dealer.PortsPerNode
		if last > end || last <= end-dealer.PortsPerNode {
			t.Errorf("with the range %q the blocks end at %d, want just below %d", setting, last, end)
		}
	}
}
