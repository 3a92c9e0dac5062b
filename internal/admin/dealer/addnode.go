package dealer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// AddNodeToKits adds a new node's addresses to every kit that is still in a deal's
// folder, and to those dealt later. A bank that starts, like a node with an empty
// disk, can find the cluster only through a node that its kit names.
func AddNodeToKits(out string, node kit.NodeConfig) error {
	var errs []error
	for _, depth := range []string{"*", "banks/*", "nodes/*", "operators/*", "readers/*", "holders/*"} {
		files, _ := fs.Glob(os.DirFS(out), depth+"/"+kit.FederationFile)
		for _, file := range files {
			errs = append(errs, addNodeToKit(filepath.Join(out, filepath.Dir(file)), node))
		}
	}
	return errors.Join(errs...)
}

func addNodeToKit(dir string, node kit.NodeConfig) error {
	federation, err := kit.ReadFederation(dir)
	if err != nil {
		return err
	}
	federation.AddNode(node)
	if err := federation.Write(dir); err != nil {
		return err
	}
	config, err := kit.ReadNodeConfig(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || len(config.Ledger.Seeds) == 0 {
		return err
	}
	seeds := slices.DeleteFunc(config.Ledger.Seeds, func(p kit.LedgerPeer) bool { return p.Name == node.Name })
	config.Ledger.Seeds = append(seeds, node.Seed())
	return config.Write(dir)
}
