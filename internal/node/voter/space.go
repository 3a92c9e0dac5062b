package voter

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// etcd cannot survive a write that finds no room, so space is set aside for it.
const (
	ballastBytes = 64 << 20
	ballastStep  = 16 << 20
	headroom     = 8 << 20
)

// keepHeadroom allocates the database's blocks before etcd needs them, which
// carries it over the moment between the disk filling and ballast being freed.
// The log does this for itself.
func (m *member) keepHeadroom(ctx context.Context) {
	var done os.FileInfo
	for clock.Sleep(ctx, heartbeat) {
		info, err := os.Stat(dbPath(m.dir))
		if err != nil || done != nil && os.SameFile(done, info) && done.Size() == info.Size() {
			continue
		}
		if f, err := os.OpenFile(dbPath(m.dir), os.O_WRONLY, 0); err == nil {
			if errors.Join(fileutil.Preallocate(f, info.Size()+headroom, false), f.Close()) == nil {
				done = info
			}
		}
	}
}

// keepBallast holds disk space in reserve on a node with a seat, and gives it
// back a step at a time when the disk is all but full.
func (v *Voter) keepBallast(ctx context.Context) {
	path := v.disk.path(ballastFile)
	for clock.Sleep(ctx, heartbeat) {
		var held int64
		if info, err := os.Stat(path); err == nil {
			held = info.Size()
		}
		var wanted int64
		if _, seated := v.knownRoster().Seats.named(v.cfg.Self.Name); seated {
			wanted = ballastFor(held, freeBytes(v.cfg.Dir))
		}
		if wanted == held {
			continue
		}
		if wanted > 0 && wanted < held {
			v.log.Warn("the disk is full; giving the ledger some of its reserve", "bytes_left", wanted)
		}
		if err := resize(path, held, wanted); err != nil {
			v.log.Warn("could not resize the ledger's reserve of disk space", "error", err)
			clock.Sleep(ctx, time.Minute)
		}
	}
}

func ballastFor(held, free int64) int64 {
	switch {
	case free < ballastStep:
		return max(0, held-ballastStep)
	case free > 4*ballastBytes:
		return ballastBytes
	}
	return held
}

func resize(path string, from, to int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if to < from {
		return errors.Join(f.Truncate(to), f.Close())
	}
	return errors.Join(fileutil.Preallocate(f, to, true), f.Close())
}
