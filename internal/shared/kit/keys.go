package kit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// keyFileName records the order in which a bank installed its keys, and the
// first round of each. A file that is named in any other way was put there by
// hand, and counts as the oldest.
const keyFileName = "%d-from-round-%d-%s"

// KeyFile is one of a bank's secret keys.
type KeyFile struct {
	PEM []byte
	// FromRound is the first round for which the bank encrypts under this key. 0
	// means that the key replaced the older ones when it was installed.
	FromRound round.Number

	name     string
	sequence int
}

// KeyFiles returns a bank's keys, oldest first. The older ones still open the
// rounds that were published under them.
func (k *Kit) KeyFiles() ([]KeyFile, error) {
	if self := k.Credentials.Self(); self.Role != identity.Bank {
		return nil, fmt.Errorf("%s is the kit of %s, and only a bank holds the secret key: use a bank's kit", k.Dir, self)
	}
	dir := filepath.Join(k.Dir, KeysDir)
	files, err := readKeyFiles(dir)
	if err == nil && len(files) == 0 {
		err = refusal.New(refusal.WrongKey, "%s holds no key: add the federation's with 'sealedsum key install'", dir)
	}
	return files, err
}

// SecretKeys returns the contents of [Kit.KeyFiles].
func (k *Kit) SecretKeys() (keys [][]byte, err error) {
	files, err := k.KeyFiles()
	for _, file := range files {
		keys = append(keys, file.PEM)
	}
	return keys, err
}

func readKeyFiles(dir string) ([]KeyFile, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []KeyFile
	for _, entry := range entries {
		file := KeyFile{name: entry.Name()}
		if !strings.HasSuffix(file.name, ".pem") {
			continue
		}
		if _, err := fmt.Sscanf(file.name, keyFileName, &file.sequence, &file.FromRound, new(string)); err != nil {
			file.sequence, file.FromRound = 0, 0
		}
		// Two keys with the same number are refused, because guessing which is newer could
		// put the bank back on a key that an expelled bank still holds.
		if i := slices.IndexFunc(files, func(f KeyFile) bool { return f.sequence == file.sequence }); i >= 0 {
			return nil, fmt.Errorf("nothing says which of %s and %s in %s is the newer key: move it out, and add it with 'sealedsum key install'",
				files[i].name, file.name, dir)
		}
		if file.PEM, err = identity.ReadProtected(filepath.Join(dir, file.name)); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	slices.SortFunc(files, func(a, b KeyFile) int { return cmp.Compare(a.sequence, b.sequence) })
	return files, nil
}

// InstallKey makes a key the newest in the bank's kit in dir. fromRound is as in
// [KeyFile]. Installing the newest key again changes only its first round.
func InstallKey(dir string, id round.KeyID, pem []byte, fromRound round.Number) error {
	dir = filepath.Join(dir, KeysDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	files, err := readKeyFiles(dir)
	if err != nil {
		return err
	}
	path := func(sequence int) string {
		return filepath.Join(dir, fmt.Sprintf(keyFileName, sequence, fromRound, id.String()+".pem"))
	}
	if len(files) == 0 {
		return durable.WriteFile(path(1), pem, 0o600)
	}
	newest := files[len(files)-1]
	switch slices.IndexFunc(files, func(f KeyFile) bool { return slices.Equal(f.PEM, pem) }) {
	case -1:
		return durable.WriteFile(path(newest.sequence+1), pem, 0o600)
	case len(files) - 1:
		return durable.Rename(filepath.Join(dir, newest.name), path(newest.sequence))
	}
	return fmt.Errorf("key %s has been replaced by a newer one in %s, and a bank never goes back to an older key", id, dir)
}
