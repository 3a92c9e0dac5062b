package salvage

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// AddNode adds a stopped node's data folder of format 1 to the backup in out. Its kit may be of any format.
func AddNode(kitDir, out string, givesUpReceipts bool) (p Progress, err error) {
	config, err := kit.ReadNodeConfig(kitDir)
	if err != nil {
		return p, err
	}
	if len(config.Ledger.External.Endpoints) > 0 {
		return p, errors.New("the ledger is in an existing etcd, so make the backup with the old programs")
	}
	if !filepath.IsAbs(config.DataDir) {
		config.DataDir = filepath.Join(kitDir, config.DataDir)
	}
	port, err := net.Listen("tcp", config.Listen) // The old program did not lock its folder.
	if errors.Is(err, syscall.EADDRINUSE) {
		return p, fmt.Errorf("stop the node first: %w", err)
	} else if err == nil {
		defer port.Close()
	}
	return Add(config.DataDir, out, givesUpReceipts)
}
