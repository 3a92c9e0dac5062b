package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Draft is the backup that is to follow the newest.
type Draft struct {
	*Archive
	previous *catalogue
	// unlisted has the paths of the manifests that were sent for catalogues which are now damaged.
	unlisted   []string
	keys       []string
	recipients []age.Recipient
}

// Begin takes the public keys to encrypt to, if any. Call it before the cluster is read.
func (a *Archive) Begin(ctx context.Context, keys []string) (d *Draft, err error) {
	d = &Draft{Archive: a, previous: new(catalogue), keys: slices.Compact(slices.Sorted(slices.Values(keys)))}
	for _, key := range d.keys {
		//lint:ignore SA1019 Operators may already have an X25519 key. The manual recommends a post-quantum one.
		parsed, err := age.ParseRecipients(strings.NewReader(key))
		if err != nil { // The text is not repeated, since it may be a secret key.
			return nil, refusal.New(refusal.BadRequest,
				"--encrypt-to takes a public key that begins with age1, as 'age-keygen' prints it")
		}
		d.recipients = append(d.recipients, parsed...)
	}
	isEncrypted, err := d.findPrevious(ctx)
	if err == nil && d.keys == nil && isEncrypted {
		// Whoever can write to the store could have put its own key in the catalogue, so those are not used.
		return nil, refusal.New(refusal.BadRequest,
			"the backups in %s are encrypted, and this one would not be: add --encrypt-to", a.place)
	}
	return d, err
}

// findPrevious takes the newest sound catalogue. The objects of damaged ones after it show how far those had come.
func (d *Draft) findPrevious(ctx context.Context) (isEncrypted bool, _ error) {
	var sound uint64
	for _, o := range d.catalogues {
		c, err := d.read(ctx, o.name, withManifests)
		if err == nil {
			d.previous, sound = c, o.number()
			break
		} else if !isDamaged(err) {
			return false, err
		}
	}
	isEncrypted = d.previous.Recipients != nil
	if sound == d.newest() {
		return isEncrypted, nil
	}
	// A run that read the newest catalogue before it was damaged may be pruning any object but a manifest's last copy.
	d.previous.Files = slices.DeleteFunc(d.previous.Files, func(f file) bool { return !isManifest(f.Path) })
	objects, err := d.store.list(ctx, "files")
	for _, o := range objects {
		if !ownObject.MatchString(o.name) || o.number() <= sound || o.number() > d.newest() {
			continue
		}
		isEncrypted = isEncrypted || strings.HasSuffix(o.name, ".age")
		if isManifest(o.name) {
			d.unlisted = append(d.unlisted, pathOf(o.name))
		}
	}
	return isEncrypted, err
}

// checkHasUnlisted refuses the backup of a cluster that lacks a round of a damaged one. It may lack a whole model.
func (d *Draft) checkHasUnlisted(paths []string) error {
	for _, name := range d.unlisted {
		index := path.Join(name, "../../index.json")
		if slices.Contains(paths, index) && !slices.Contains(paths, name) {
			return refusal.New(refusal.BadRequest, "%s has %s, and this cluster does not: keep it, and choose another place",
				d.place, name)
		}
	}
	return nil
}

// Marks are those of the newest backup, or nil.
func (d *Draft) Marks() backup.Marks { return d.previous.Marks }

// Has reports whether the newest backup has a sound copy of a file, which this one can use.
func (d *Draft) Has(ctx context.Context, path string) (bool, error) {
	i := slices.IndexFunc(d.previous.Files, func(f file) bool { return f.Path == path })
	if i < 0 || !slices.Equal(d.keys, d.previous.Recipients) {
		return false, nil
	}
	return d.readBack(ctx, d.previous.Files[i])
}

// Commit sends those of a folder's files of which the store has no sound copy, and then the catalogue.
// It reads everything back, old or new. A manifest that the folder lacks is taken from the newest backup.
// If it is interrupted, the earlier backups are as they were, and the next run uses what it has sent.
func (d *Draft) Commit(ctx context.Context, dir string, paths []string, marks backup.Marks) error {
	c := catalogue{Format: format, Made: time.Now().UTC(), Recipients: d.keys, Marks: marks}
	err := d.checkHasUnlisted(paths)
	if err != nil {
		return err
	}
	c.Files, err = d.sendAll(ctx, dir, paths)
	if err != nil {
		return err
	}
	encoded, err := c.encode()
	if err != nil {
		return err
	}
	// A later run may have used this number, and have been pruned since.
	now, err := open(ctx, d.place, d.store)
	if err != nil {
		return err
	}
	if now.newest() == d.newest() {
		err = d.store.create(ctx, catalogueName(d.newest()+1), encoded)
	}
	if now.newest() != d.newest() || errors.Is(err, fs.ErrExist) {
		return refusal.New(refusal.Unavailable, "another backup to %s has finished meanwhile; try again", d.place)
	}
	if err == nil {
		_, err = d.read(ctx, catalogueName(d.newest()+1), withManifests)
	}
	return err
}

func (d *Draft) sendAll(ctx context.Context, dir string, paths []string) ([]file, error) {
	objects, err := d.store.list(ctx, "files")
	if err != nil {
		return nil, err
	}
	// A run that was interrupted may have sent some of this backup's objects.
	sent, earlier := map[string][]string{}, map[string]file{}
	for _, o := range objects {
		if parts := ownObject.FindStringSubmatch(o.name); parts != nil {
			sent[parts[1]] = append(sent[parts[1]], o.name)
		}
	}
	if slices.Equal(d.keys, d.previous.Recipients) {
		for _, f := range d.previous.Files {
			earlier[f.Path] = f
		}
	}
	files := make([]file, len(paths))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(inFlight)
	for i, path := range paths {
		g.Go(func() (err error) {
			files[i], err = d.send(ctx, dir, path, earlier[path], sent)
			return err
		})
	}
	return files, g.Wait()
}

func (d *Draft) send(ctx context.Context, dir, path string, earlier file, sent map[string][]string) (file, error) {
	if err := ctx.Err(); err != nil {
		return file{}, err
	}
	data, err := os.ReadFile(filepath.Join(dir, path))
	if errors.Is(err, fs.ErrNotExist) && isManifest(path) {
		if isSound, err := d.readBack(ctx, earlier); isSound || err != nil {
			return earlier, err
		}
	}
	if err != nil {
		return file{}, err
	}
	f := file{Path: path, Bytes: int64(len(data)), Hash: round.HashOf(data)}
	content := round.HashOf(fmt.Append(nil, f.Hash, d.keys))
	stem := fmt.Sprintf("files/%08d/%s.%.16s", d.newest()+1, path, content.String())
	copies := sent[stem]
	if earlier.Hash == f.Hash {
		copies = append([]string{earlier.Object}, copies...)
	}
	for _, f.Object = range copies {
		if isSound, err := d.readBack(ctx, f); isSound || err != nil {
			return f, err
		}
	}
	data, err = d.encrypt(data)
	if err != nil {
		return f, err
	}
	f.Object = fmt.Sprintf("%s%.16s", stem, round.HashOf(data).String())
	if d.keys != nil {
		f.Object += ".age"
	}
	if err := d.store.put(ctx, f.Object, data); err != nil {
		return f, err
	}
	if isSound, err := d.readBack(ctx, f); isSound || err != nil {
		return f, err
	}
	return f, refusal.New(refusal.VerificationFailed,
		"%s does not give %s back as it was written: check that disk or store", d.place, f.Object)
}

// readBack reports whether a file's object is there, with the bytes that were written. That needs no secret key.
func (d *Draft) readBack(ctx context.Context, f file) (bool, error) {
	parts := ownObject.FindStringSubmatch(f.Object)
	if parts == nil || !filepath.IsLocal(f.Object) {
		return false, nil
	}
	stored, err := d.stored(ctx, f)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if _, isStores := errors.AsType[*refusal.Error](err); isStores {
		return false, err
	} else if err != nil {
		return false, fmt.Errorf("%s cannot be read back; if that lasts, delete it and back up again: %w", f.Object, err)
	}
	hash := round.HashOf(stored)
	if d.keys == nil {
		return hash == f.Hash, nil
	}
	return strings.HasPrefix(hash.String(), parts[2]), nil
}

func (d *Draft) encrypt(data []byte) ([]byte, error) {
	if d.keys == nil {
		return data, nil
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, d.recipients...)
	if err != nil {
		return nil, err
	}
	sealed.Grow(len(data) + len(data)/4000 + 32)
	_, err = w.Write(data)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}
