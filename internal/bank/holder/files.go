package holder

import (
	"os"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// Files is the file system that a holder's folder is on. What MkdirAll, Create and Replace
// make is durable once they return nil. After an error or a crash it may be there all the
// same, whole but not durable, until its folder is synced.
type Files interface {
	Read(path string) ([]byte, error)
	// ReadSecret refuses a file that other users could write to.
	ReadSecret(path string) ([]byte, error)
	// List returns the names in a folder, in order.
	List(folder string) ([]string, error)
	MkdirAll(folder string) error
	// Create fails with [os.ErrExist] if there is such a file.
	Create(path string, data []byte) error
	Replace(path string, data []byte) error
	Sync(folder string) error
	// RemoveAll may be undone by a loss of power.
	RemoveAll(path string) error
}

// localFiles is this machine's file system.
type localFiles struct{}

func (localFiles) Read(path string) ([]byte, error)       { return os.ReadFile(path) }
func (localFiles) ReadSecret(path string) ([]byte, error) { return identity.ReadProtected(path) }
func (localFiles) MkdirAll(folder string) error           { return durable.MkdirAll(folder, 0o700) }
func (localFiles) Create(path string, data []byte) error  { return durable.Create(path, data, 0o600) }
func (localFiles) Replace(path string, data []byte) error {
	return durable.WriteFile(path, data, 0o600)
}
func (localFiles) Sync(folder string) error    { return durable.Sync(folder) }
func (localFiles) RemoveAll(path string) error { return os.RemoveAll(path) }

func (localFiles) List(folder string) (names []string, err error) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}
