package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Extract writes the last backup that was made by some time into an empty folder, and says when that was.
// The zero time means the newest.
func (a *Archive) Extract(ctx context.Context, dir string, by time.Time, keys []age.Identity) (time.Time, error) {
	c, err := a.lastBy(ctx, by)
	if err != nil {
		return time.Time{}, err
	}
	if c.Recipients != nil && keys == nil {
		return c.Made, a.errNoKey(c)
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(inFlight)
	for _, f := range c.Files {
		g.Go(func() error {
			data, err := a.fetch(ctx, c, f, keys)
			if err != nil {
				return err
			}
			path := filepath.Join(dir, f.Path)
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
		})
	}
	return c.Made, g.Wait()
}

func (a *Archive) lastBy(ctx context.Context, by time.Time) (*catalogue, error) {
	if a.IsEmpty() {
		return nil, refusal.New(refusal.BadRequest, "%s has no finished backup: check the address", a.place)
	}
	var oldest time.Time
	for _, o := range a.catalogues {
		c, err := a.read(ctx, o.name, withoutManifests)
		if isDamaged(err) && !by.IsZero() && !backup.WasMadeBy(o.modified, by) && o != a.catalogues[len(a.catalogues)-1] {
			continue
		} else if err != nil {
			return nil, err
		}
		if oldest = c.Made; by.IsZero() || backup.WasMadeBy(c.Made, by) {
			return a.read(ctx, o.name, withManifests)
		}
	}
	return nil, refusal.New(refusal.BadRequest,
		"the oldest backup in %s is of %s: give a later --at", a.place, oldest.Format(time.RFC3339))
}

func (a *Archive) errNoKey(c *catalogue) error {
	return refusal.New(refusal.WrongKey, "the backup in %s is encrypted, to keys that begin with %.30s: "+
		"give --identity a file with one of their secret keys", a.place, c.Recipients)
}

func (a *Archive) fetch(ctx context.Context, c *catalogue, f file, keys []age.Identity) ([]byte, error) {
	damaged := refusal.New(refusal.VerificationFailed, "%s in %s is missing or damaged: delete it and back up again, "+
		"or choose an earlier backup with --at", f.Object, a.place)
	if !filepath.IsLocal(f.Path) || !filepath.IsLocal(f.Object) {
		return nil, damaged
	}
	data, err := a.stored(ctx, f)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged
	} else if err != nil {
		return nil, err
	}
	if c.Recipients != nil {
		data, err = decrypt(data, keys)
	}
	if _, isOthers := errors.AsType[*age.NoIdentityMatchError](err); isOthers {
		return nil, a.errNoKey(c)
	}
	if err != nil || round.HashOf(data) != f.Hash {
		return nil, damaged
	}
	return data, nil
}

// stored returns the bytes of a file's object.
func (a *Archive) stored(ctx context.Context, f file) ([]byte, error) {
	body, err := a.store.get(ctx, f.Object)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	const headerBytes = 1 << 20
	return io.ReadAll(io.LimitReader(body, 2*f.Bytes+headerBytes))
}

// LastWhole returns the time of the newest backup that lacked nothing when it was made, or zero.
func (a *Archive) LastWhole(ctx context.Context) (time.Time, error) {
	for _, o := range a.catalogues {
		c, err := a.read(ctx, o.name, withoutManifests)
		if err != nil && !isDamaged(err) {
			return time.Time{}, err
		}
		if err == nil && c.Marks.AreWhole() {
			return c.Made, nil
		}
	}
	return time.Time{}, nil
}

func decrypt(sealed []byte, keys []age.Identity) ([]byte, error) {
	plain, err := age.Decrypt(bytes.NewReader(sealed), keys...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}
