package kit

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// Fingerprint changes whenever [OpenWithState] would give another kit, or would fail in another way.
func Fingerprint(dir, stateDir string) [sha256.Size]byte {
	paths := []string{filepath.Join(stateDir, SpareDir, identity.CertFile)}
	for _, name := range []string{
		FederationFile, ChoicesFile, identity.CertFile, identity.KeyFile, identity.NextKeyFile,
		identity.NodeCAFile, identity.MemberCAFile, identity.LockFile,
	} {
		paths = append(paths, filepath.Join(dir, name))
	}
	hash := sha256.New()
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			text, err := os.ReadFile(path)
			fmt.Fprintln(hash, path, info.Mode(), err, len(text))
			hash.Write(text)
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
