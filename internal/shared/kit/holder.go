package kit

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// HolderFile has a key holder's settings. A kit need not have one.
const HolderFile = "holder.toml"

// HolderConfig is a key holder's settings.
type HolderConfig struct {
	// DataDir has its keys, its pledges and its shares.
	DataDir string `toml:"data_dir"`
	// AdminListen is where it serves /metrics and /readyz, without authentication. By default it listens nowhere.
	// It lets a monitor watch the holder. No gain was measured. It is off so that a holder has no open port. Set it, on
	// loopback or behind a firewall, for Prometheus or a probe. No journal entry covers it: see docs/holders.md.
	AdminListen string `toml:"admin_listen"`
}

// ReadHolderConfig returns the settings of the key holder's kit in dir, with DataDir resolved.
func ReadHolderConfig(dir string) (HolderConfig, error) {
	c := HolderConfig{DataDir: "data"}
	if err := ReadTOML(filepath.Join(dir, HolderFile), &c); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	if err := CheckPath("data_dir", c.DataDir); err != nil {
		return c, fmt.Errorf("%s: %w", filepath.Join(dir, HolderFile), err)
	}
	if !filepath.IsAbs(c.DataDir) {
		c.DataDir = filepath.Join(dir, c.DataDir)
	}
	return c, nil
}
