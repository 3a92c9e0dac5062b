package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// lockWait allows for a process that has just been killed, whose files are still being closed.
const lockWait = 5 * time.Second

// lockData keeps other processes away from a data folder, until unlock is called or this one ends.
// The ports cannot do that, since each container has ports of its own.
func lockData(ctx context.Context, dataDir string, log *slog.Logger) (unlock func(), err error) {
	if err := durable.MkdirAll(dataDir, 0o700); err != nil {
		log.Warn("cannot make sure of the data folder", "error", err) // it may be there all the same
	}
	folder, err := os.Open(dataDir)
	if err != nil {
		return nil, err
	}
	for until := time.Now().Add(lockWait); ; {
		err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			if err != nil {
				log.Warn("cannot lock the data folder, so never start a second process on it", "error", err)
			}
			return func() { folder.Close() }, nil
		}
		if time.Now().After(until) || !clock.Sleep(ctx, 50*time.Millisecond) {
			folder.Close()
			return nil, fmt.Errorf("another process is using %s", dataDir)
		}
	}
}
