package voter

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
)

// inOwnNamespace runs the test again as a process that may mount a small disk.
// It reports whether this is that process.
func inOwnNamespace(t *testing.T) bool {
	const env = "VOTER_TEST_NAMESPACE"
	if os.Getenv(env) != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), env+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := cmd.CombinedOutput()
	if cmd.Process == nil || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("this system lets no user mount a disk: %v %s", err, output)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

func TestLedgerLivesOnFullDisk(t *testing.T) {
	t.Parallel()
	if !inOwnNamespace(t) {
		return
	}
	const reserveBytes = 64 << 20
	small := t.TempDir()
	if err := syscall.Mount("tmpfs", small, "tmpfs", 0, "size=330m"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { syscall.Unmount(small, syscall.MNT_DETACH) })

	// With two voters, no write commits without the one whose disk is full.
	c := newCluster(t, 2)
	full := c.nodes[0]
	full.cfg.Dir = filepath.Join(small, "ledger")
	for _, n := range c.nodes {
		must(t, Init(n.cfg.Dir, n.cfg.Seeds))
	}
	start(c.nodes...)
	c.verify(c.nodes...)
	c.await("space is set aside", func() bool {
		var db syscall.Stat_t
		reserve, err := os.Stat(filepath.Join(full.cfg.Dir, "reserve"))
		return err == nil && reserve.Size() == reserveBytes &&
			syscall.Stat(full.dbPath(), &db) == nil && db.Blocks*512 > db.Size
	})

	filler, err := os.Create(filepath.Join(small, "filler"))
	must(t, err)
	defer filler.Close()
	c.await("every free byte is taken", func() bool { // the node may take some first
		var stat syscall.Statfs_t
		must(t, syscall.Statfs(small, &stat))
		return syscall.Fallocate(int(filler.Fd()), 0, 0, int64(stat.Bavail)*stat.Bsize) == nil
	})
	must(t, full.churn(churn{Keys: 3000, Bytes: 3000, Keep: true, Timeout: patience}))
	if reserve, err := os.Stat(filepath.Join(full.cfg.Dir, "reserve")); err == nil && reserve.Size() == reserveBytes {
		t.Fatal("the reserve is untouched, so the disk was never full")
	}
	c.verify(c.nodes...)

	kill(full)
	start(full)
	c.verify(c.nodes...)
}

// fill takes every free byte of a disk, until the function that it returns is called.
func fill(t *testing.T, dir string) (free func()) {
	filler, err := os.Create(filepath.Join(dir, "filler"))
	must(t, err)
	var stat syscall.Statfs_t
	must(t, syscall.Statfs(dir, &stat))
	for err = syscall.EINTR; err == syscall.EINTR; {
		err = syscall.Fallocate(int(filler.Fd()), 0, 0, int64(stat.Bavail)*stat.Bsize)
	}
	must(t, errors.Join(err, filler.Close()))
	return func() { must(t, os.Remove(filler.Name())) }
}

// A voter that is behind takes another's log, keeps its own as the previous one, and then writes the log once more.
// That, and whatever else needs room for a log, must not wait for an operator while a spare one has the room (bug 121).
func TestThePreviousLogMakesRoomOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !inOwnNamespace(t) {
		return
	}
	small := t.TempDir()
	if err := syscall.Mount("tmpfs", small, "tmpfs", 0, "size=330m"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { syscall.Unmount(small, syscall.MNT_DETACH) })
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.cfg.Dir = filepath.Join(small, "ledger")
	must(t, Init(n.cfg.Dir, n.cfg.Seeds))
	start(n)
	c.verify(n)
	kill(n)

	folder := etcdfiles.Folder(n.cfg.Dir)
	previous := filepath.Join(n.cfg.Dir, "previous")
	install := func(own *etcdfiles.Copy) error {
		_, err := folder.Install(own, n.name)
		return err
	}
	// A kill just after the new log got its name leaves the old one under its own.
	unretire := func(t *testing.T) { must(t, os.Rename(previous, filepath.Join(n.cfg.Dir, "log-1"))) }
	for _, tc := range []struct {
		name    string
		prepare func(*testing.T)
		write   func(own *etcdfiles.Copy) error
	}{
		{"to write its log", nil, install},
		{"after a kill left the log that was to be kept", unretire, install},
		{"after a kill left a log that was to go", func(t *testing.T) {
			must(t, os.Remove(filepath.Join(previous, "keep-as")))
			unretire(t)
		}, install},
		{"to receive a log", nil, func(own *etcdfiles.Copy) (err error) {
			for range 2 { // What was sent cannot be read again, so the voter asks anew.
				var sent bytes.Buffer
				var received *etcdfiles.Copy
				if err = own.Send(&sent); err == nil {
					received, err = folder.Receive(&sent)
					received.Discard()
				}
			}
			return err
		}},
		{"to override", nil, func(own *etcdfiles.Copy) error {
			alone, err := folder.Alone(own, newMember(1, n.cfg.Self), 0, func(*etcdfiles.Copy) (int64, error) { return 1, nil })
			alone.Discard()
			return err
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			must(t, folder.KeepAsPrevious())
			own, err := folder.Load()
			must(t, err)
			own, err = folder.Install(own, n.name)
			must(t, err)
			_, err = os.Stat(previous)
			must(t, err)
			if tc.prepare != nil {
				tc.prepare(t)
			}
			defer fill(t, small)()
			must(t, tc.write(own))
		})
	}
	start(n)
	c.verify(n)
}
