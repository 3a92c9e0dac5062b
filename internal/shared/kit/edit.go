package kit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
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
	federation, err := readDealt(dir)
	if err != nil {
		return err
	}
	federation.Nodes = nodes
	maps.DeleteFunc(federation.Zones, func(name, _ string) bool {
		return !slices.ContainsFunc(nodes, func(a Address) bool { return a.Name == name })
	})
	return federation.Write(dir)
}

// NodesIn returns the addresses in a copy of federation.json, if that is of the same federation as the kit in dir.
func NodesIn(path, dir string) ([]Address, error) {
	own, err := readDealt(dir)
	if err != nil {
		return nil, err
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var other Federation
	if json.Unmarshal(text, &other) != nil || other.Genesis != own.Genesis || len(other.Nodes) == 0 {
		return nil, fmt.Errorf("%s is not a %s of this kit's federation", path, FederationFile)
	}
	return other.Nodes, nil
}

// publishedKeyFile names the last key that was published with an operator's kit. A backup may be from before it.
const publishedKeyFile = "published-key"

// NotePublishedKey remembers a key in the operator's kit in dir.
func NotePublishedKey(dir string, key round.KeyID) error {
	return durable.WriteFile(filepath.Join(dir, publishedKeyFile), fmt.Appendln(nil, key), 0o644)
}

// PublishedKey returns the key that was last noted, or 0.
func PublishedKey(dir string) (key round.KeyID, err error) {
	path := filepath.Join(dir, publishedKeyFile)
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return key, nil
	} else if err == nil && key.UnmarshalText(bytes.TrimSpace(text)) != nil {
		err = fmt.Errorf("%s is damaged: publish the newest key's file again", path)
	}
	return key, err
}
