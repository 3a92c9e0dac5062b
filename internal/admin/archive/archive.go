// Package archive keeps backups in S3, or encrypted in a folder. It takes no lock, and its writer needs no secret key:
//
//	backups/N              the catalogue of backup N, which is written last and never changed
//	files/N/PATH.HASH      a file of a backup's folder that was new in backup N; with .age if it is encrypted
//
// The first half of HASH names the file and its recipients, and the second the bytes that are stored.
//
// Backup N names only objects under files/N, and objects that backup N-1 names. So once it exists, an object under
// that number or a lower one which no catalogue names will never be needed, whatever another run is doing.
package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// store has objects that appear whole or not at all. Their names have slashes.
type store interface {
	list(ctx context.Context, folder string) ([]object, error)
	get(ctx context.Context, name string) (io.ReadCloser, error)
	put(ctx context.Context, name string, data []byte) error
	// create fails with fs.ErrExist if there is such an object.
	create(ctx context.Context, name string, data []byte) error
	remove(ctx context.Context, name string) error
}

type object struct {
	name string
	// modified is by the store's clock.
	modified time.Time
}

const (
	format = 1
	// inFlight is how many objects are moved at once.
	inFlight = 4
)

// Archive is one place, with the backups that it had when it was opened.
type Archive struct {
	place string
	store store
	// catalogues has the newest first.
	catalogues []object
}

// Open lists the backups in a folder or at an s3:// address. It changes nothing.
func Open(ctx context.Context, place string) (*Archive, error) {
	if !IsS3(place) {
		return open(ctx, place, folder(place))
	}
	b, err := newBucket(place)
	if err != nil {
		return nil, err
	}
	return open(ctx, place, b)
}

func open(ctx context.Context, place string, s store) (*Archive, error) {
	objects, err := s.list(ctx, "backups")
	objects = slices.DeleteFunc(objects, func(o object) bool { return o.name != catalogueName(o.number()) })
	slices.SortFunc(objects, func(a, b object) int { return cmp.Compare(b.number(), a.number()) })
	return &Archive{place, s, objects}, err
}

// IsEmpty reports whether no backup has been finished there.
func (a *Archive) IsEmpty() bool { return len(a.catalogues) == 0 }

func (a *Archive) newest() uint64 {
	if a.IsEmpty() {
		return 0
	}
	return a.catalogues[0].number()
}

func catalogueName(number uint64) string { return fmt.Sprintf("backups/%08d", max(number, 1)) }

// number is that of the backup for which an object was written, or 0 for a stranger's.
func (o object) number() uint64 {
	number, _ := strconv.ParseUint(strings.Split(o.name, "/")[1], 10, 64)
	return number
}

// catalogue is stored as two records. The second lists the manifests, which are many, and which pruning need not read.
type catalogue struct {
	Format     int          `json:"format"`
	Made       time.Time    `json:"made"`
	Recipients []string     `json:"recipients,omitempty"`
	Marks      backup.Marks `json:"marks"`
	Files      []file       `json:"files"`
}

type file struct {
	Path   string     `json:"path"`
	Bytes  int64      `json:"bytes"`
	Hash   round.Hash `json:"hash"`
	Object string     `json:"object"`
}

// isManifest takes the name of a file or of its object.
func isManifest(name string) bool {
	parts := strings.Split(name, "/")
	return len(parts) > 1 && parts[len(parts)-2] == "manifests" && !strings.HasPrefix(parts[len(parts)-1], "index")
}

func (c catalogue) encode() ([]byte, error) {
	manifests := slices.DeleteFunc(slices.Clone(c.Files), func(f file) bool { return !isManifest(f.Path) })
	c.Files = slices.DeleteFunc(slices.Clone(c.Files), func(f file) bool { return isManifest(f.Path) })
	head, headErr := durable.EncodeRecord(c)
	rest, err := durable.EncodeRecord(manifests)
	return slices.Concat(head, rest), errors.Join(headErr, err)
}

// detail says how much of a catalogue to read.
type detail bool

const withManifests, withoutManifests detail = true, false

// isDamaged takes an error of read. Any other leaves open what the catalogue says.
func isDamaged(err error) bool { return refusal.Is(err, refusal.VerificationFailed) }

func (a *Archive) read(ctx context.Context, name string, d detail) (*catalogue, error) {
	body, err := a.store.get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	records := json.NewDecoder(body)
	next := func(value any) error {
		var record json.RawMessage
		err := records.Decode(&record)
		_, isGarbled := errors.AsType[*json.SyntaxError](err)
		switch {
		case err == nil && durable.DecodeRecord(record, value):
			return nil
		case err == nil || isGarbled || err == io.EOF || err == io.ErrUnexpectedEOF:
			return refusal.New(refusal.VerificationFailed,
				"%s in %s is damaged: back up again, or choose an earlier backup with --at", name, a.place)
		}
		return err
	}
	c := new(catalogue)
	if err := next(c); err != nil {
		return nil, err
	}
	if c.Format != format {
		return nil, refusal.New(refusal.Incompatible, "%s was written by a newer sealedsum: upgrade this one", a.place)
	}
	var manifests []file
	if d == withManifests {
		err = next(&manifests)
	}
	c.Files = append(c.Files, manifests...)
	return c, err
}
