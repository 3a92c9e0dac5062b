package daemon_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Not even root can write to this kit, so the renewal has to go into the empty data folder.
func TestANodeWithAKitThatIsMountedReadOnlyCatchesUpFromAnEmptyDisk(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	node := catchUpFromAnEmptyDisk(t, func(node devcluster.Node) {
		// A development cluster keeps the first three inside the kit, and they stay writable.
		for _, path := range []string{node.DataDir, node.LogPath(), filepath.Join(node.Dir, "pid"), node.Dir} {
			if err := syscall.Mount(path, path, "", syscall.MS_BIND|syscall.MS_REC, ""); err != nil {
				t.Skip(err)
			}
			t.Cleanup(func() { syscall.Unmount(path, syscall.MNT_DETACH) })
		}
		var fs unix.Statfs_t
		must.Do(unix.Statfs(node.Dir, &fs))
		kept := uintptr(fs.Flags) & (syscall.MS_NOSUID | syscall.MS_NODEV | syscall.MS_NOEXEC) // a user may not drop these
		flags := syscall.MS_REMOUNT | syscall.MS_BIND | syscall.MS_RDONLY | kept
		if err := syscall.Mount("", node.Dir, "", flags, ""); err != nil {
			t.Skip(err)
		}
	})
	if err := must.Get(identity.Load(node.Dir)).CheckExpiry(); !errors.Is(err, identity.ErrExpired) {
		t.Errorf("the kit's own certificate has changed: %v", err)
	}
	must.Get(os.Stat(filepath.Join(node.DataDir, kit.SpareDir, identity.CertFile)))
}
