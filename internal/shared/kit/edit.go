package kit

import (
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// Each function here replaces a file atomically, because a running node or bank may be reading it.

// Write replaces the federation.json in dir.
func (f Federation) Write(dir string) error {
	text, err := f.Encode()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, FederationFile), text, 0o644)
}

// Write replaces the node.toml in dir.
func (c NodeConfig) Write(dir string) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, NodeFile), text, 0o644)
}

// SetNodes replaces the addresses of the nodes in the kit in dir.
func SetNodes(dir string, nodes []Address) error {
	federation, err := ReadFederation(dir)
	if err != nil {
		return err
	}
	federation.Nodes = nodes
	return federation.Write(dir)
}
