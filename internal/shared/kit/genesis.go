package kit

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// ReadGenesis reads the genesis.json in dir.
func ReadGenesis(dir string) (g policy.Genesis, err error) {
	path := filepath.Join(dir, GenesisFile)
	data, err := textfile.Read(path)
	if err != nil {
		return g, err
	}
	if err := json.Unmarshal(data, &g); err != nil {
		return g, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return g, nil
}

// WriteGenesis replaces the genesis.json in dir.
func WriteGenesis(dir string, g policy.Genesis) error {
	data, err := json.Marshal(g)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, GenesisFile), data, 0o644)
}

// Genesis reads a node's genesis, and checks that it is the one that every other kit names.
func (k *Kit) Genesis() (policy.Genesis, error) {
	g, err := ReadGenesis(k.Dir)
	if err == nil && g.Hash() != k.Federation.Genesis {
		err = fmt.Errorf("the %s in %s is not the one that %s names: copy it again from the dealer",
			GenesisFile, k.Dir, FederationFile)
	}
	return g, err
}
