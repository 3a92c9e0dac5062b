package daemon

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// Only one process may use a data folder. The ports cannot see to that, since each container has ports of its own.
// Nor can the kernel's lock alone, since some file systems have none, or keep it to one machine.
//
// So a process also keeps a sign in the folder, and touches it every second. The next one gives up if it sees a sign
// change, and otherwise deletes it. A process that was only frozen ends when it finds its sign gone.
// The ledger does not rest on these times: see tenancy.go in package etcdfiles.

const (
	// lockWait allows for a process that has just been killed, whose files are still being closed.
	// It is also how long a sign must lie still.
	lockWait   = 5 * time.Second
	touchEvery = time.Second
	lockPoll   = 50 * time.Millisecond

	// signPrefix begins the name of an empty folder. The lock's reach follows, and then a random word.
	signPrefix = "in-use-"
)

var errDataTaken = errors.New("its data folder has been emptied, or another process has taken it")

// dataLock is one process's hold on a data folder.
type dataLock struct {
	folder *os.File
	sign   string
	// held ends with unlock, or when the sign is found gone.
	held context.Context
	end  context.CancelFunc

	mu      sync.Mutex
	hasSign bool
}

// lockData keeps other processes away from a data folder, until unlock is called or this one ends.
func lockData(ctx context.Context, dataDir string, log *slog.Logger) (*dataLock, error) {
	if err := durable.MkdirAll(dataDir, 0o700); err != nil {
		log.Warn("cannot make sure of the data folder", "error", err) // it may be there all the same
	}
	folder, err := os.Open(dataDir)
	if err != nil {
		return nil, err
	}
	for until := time.Now().Add(lockWait); ; {
		switch err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			return occupy(ctx, folder, reachOfLock(folder))
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return occupy(ctx, folder, "")
		case time.Now().After(until) || !clock.Sleep(ctx, lockPoll):
			folder.Close()
			return nil, errInUse(dataDir)
		}
	}
}

func errInUse(dataDir string) error { return fmt.Errorf("another process is using %s", dataDir) }

// reachOfLock names this run of the kernel and the folder's file system, or is empty.
// Two processes cannot hold locks of the same reach on one folder.
func reachOfLock(folder *os.File) string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var stat syscall.Stat_t
	if err != nil || syscall.Fstat(int(folder.Fd()), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%s-%x-", bytes.TrimSpace(boot), stat.Dev)
}

// occupy puts up its sign before it looks for others, so that of two processes at least one sees the other.
func occupy(ctx context.Context, folder *os.File, reach string) (*dataLock, error) {
	l := &dataLock{folder: folder, sign: filepath.Join(folder.Name(), signPrefix+reach+rand.Text())}
	l.held, l.end = context.WithCancel(context.Background())
	err := l.touch()
	if err == nil || reach != "" { // A node with a full disk can still serve what it has.
		go func() {
			for clock.Sleep(l.held, touchEvery) {
				_ = l.touch() // The store and the ledger report a disk that fails.
			}
		}()
		err = l.removeOtherSigns(ctx, reach)
	}
	if err == nil && l.isLost() {
		err = errInUse(folder.Name())
	}
	if err != nil {
		l.unlock()
		return nil, err
	}
	return l, nil
}

func (l *dataLock) touch() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held.Err() == nil && !l.hasSign {
		err = os.Mkdir(l.sign, 0o700)
		l.hasSign = err == nil
	} else if err = os.Chtimes(l.sign, time.Time{}, time.Now()); isGone(err) {
		l.end()
	}
	return err
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESTALE) }

func (l *dataLock) isLost() bool { return l.touch() != nil && l.held.Err() != nil }

func (l *dataLock) removeOtherSigns(ctx context.Context, reach string) error {
	entries, err := os.ReadDir(l.folder.Name())
	for _, entry := range entries {
		sign := filepath.Join(l.folder.Name(), entry.Name())
		if err != nil || !strings.HasPrefix(entry.Name(), signPrefix) || sign == l.sign {
			continue
		}
		if reach == "" || !strings.HasPrefix(entry.Name(), signPrefix+reach) {
			err = awaitStillness(ctx, sign)
		}
		if err == nil {
			err = os.RemoveAll(sign)
		}
	}
	return err
}

// awaitStillness fails if a sign is still being touched after lockWait. It compares no two machines' clocks.
func awaitStillness(ctx context.Context, sign string) error {
	var last time.Time
	for began, changed := time.Now(), time.Now(); clock.Sleep(ctx, lockPoll); {
		now := time.Now()
		switch touched, err := lastTouch(sign); {
		case isGone(err):
			return nil
		case err != nil:
			return err
		case touched.Equal(last) && now.Sub(changed) > lockWait:
			return nil
		case touched.Equal(last):
		case !last.IsZero() && now.Sub(began) > lockWait:
			return errInUse(filepath.Dir(sign))
		default:
			last, changed = touched, time.Now()
		}
	}
	return ctx.Err()
}

// lastTouch opens the sign, since a network file system may answer a mere Stat from its cache.
func lastTouch(sign string) (time.Time, error) {
	f, err := os.Open(sign)
	if err != nil {
		return time.Time{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

func (l *dataLock) unlock() {
	l.end()
	removed := make(chan struct{})
	go func() { // The disk may hang, and a sign that stays only delays the next start.
		defer close(removed)
		l.mu.Lock()
		defer l.mu.Unlock()
		_ = os.Remove(l.sign)
	}()
	clock.Await(context.Background(), removed, nil, touchEvery)
	l.folder.Close()
}
