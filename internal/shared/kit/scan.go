package kit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// secretKeyLabel is the PEM type of a key file. No error message may quote it. If the
// node's log were kept in its kit, the search would find the label there at every start.
const secretKeyLabel = "SEALEDSUM SECRET KEY"

// refuseSecretKeys searches every file under dir, through symbolic links, but
// not the data folder, which is large and holds only what the node wrote.
func refuseSecretKeys(dir, dataDir string) error {
	seen := map[string]bool{}
	if data, err := filepath.EvalSymlinks(dataDir); err == nil {
		seen[data] = true
	}
	if root, err := filepath.EvalSymlinks(dir); err == nil && seen[root] {
		return fmt.Errorf("data_dir is the kit itself: give it a folder of its own in %s", NodeFile)
	}
	return searchForKeys(dir, seen)
}

// searchForKeys follows symbolic links. seen has the targets visited, so that a loop of links ends.
func searchForKeys(path string, seen map[string]bool) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) || seen[target] {
		return nil
	} else if err != nil {
		return err
	}
	seen[target] = true
	info, err := os.Stat(target)
	if errors.Is(err, fs.ErrNotExist) { // It was renamed after the folder was listed.
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		return searchFile(path)
	}
	if !info.IsDir() {
		return nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := searchForKeys(filepath.Join(path, entry.Name()), seen); err != nil {
			return err
		}
	}
	return nil
}

func searchFile(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	buf := make([]byte, 64<<10)
	// The chunks overlap, so that a label which crosses a boundary is still found.
	for offset := int64(0); ; offset += int64(len(buf) - len(secretKeyLabel)) {
		n, err := f.ReadAt(buf, offset)
		if bytes.Contains(buf[:n], []byte(secretKeyLabel)) {
			return fmt.Errorf("%s holds a secret key, which a node must never have: "+
				"take it off this machine and ask the consortium to rotate the key", path)
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
