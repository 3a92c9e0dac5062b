package backup

// A plain folder has several backups, which share their files. The path of an index names one of them.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// locate takes a folder, or an index in its folder earlier.
func locate(place string) (f folder, index string) {
	above := filepath.Dir(place)
	if filepath.Ext(place) == ".json" && filepath.Base(above) == "earlier" {
		return folder(filepath.Dir(above)), place
	}
	return folder(place), folder(place).indexPath()
}

type datedIndex struct {
	path string
	made time.Time
}

// indexes lists the present index, and then the others, the newest first.
func (f folder) indexes() ([]datedIndex, error) {
	info, err := os.Stat(f.indexPath())
	if err != nil {
		return nil, fmt.Errorf("%s is not a finished export or backup: %w", f, err)
	}
	all := []datedIndex{{f.indexPath(), info.ModTime()}}
	earlier, err := f.earlier()
	for _, info := range earlier {
		all = append(all, datedIndex{filepath.Join(f.earlierPath(), info.Name()), info.ModTime()})
	}
	return all, err
}

// placeOf is what Open takes for one of the folder's indexes.
func (f folder) placeOf(index datedIndex) string {
	if index.path == f.indexPath() {
		return string(f)
	}
	return index.path
}

// WasMadeBy takes a time with no fraction of a second to include all of that second.
func WasMadeBy(made, by time.Time) bool {
	if by.Nanosecond() == 0 {
		made = made.Truncate(time.Second)
	}
	return !made.After(by)
}

// MadeBy returns the last backup in a folder that was made by some time, for Open.
func MadeBy(dir string, by time.Time) (string, error) {
	all, err := folder(dir).indexes()
	if err != nil {
		return "", err
	}
	for _, index := range all {
		if WasMadeBy(index.made, by) {
			return folder(dir).placeOf(index), nil
		}
	}
	return "", refusal.New(refusal.BadRequest, "the oldest backup in %s is of %s: give a later --at, or name a file "+
		"in %s in place of the folder", dir, all[len(all)-1].made.UTC().Format(time.RFC3339), folder(dir).earlierPath())
}

// LastWhole returns the newest backup in a folder that lacks nothing, for Open, or "".
func LastWhole(place string, k *kit.Kit) (string, error) {
	f, _ := locate(place)
	all, err := f.indexes()
	for _, index := range all {
		e, err := Open(f.placeOf(index), k)
		if err != nil || e.lacks() != nil {
			continue
		}
		if v, err := e.Examine(k); err == nil && v.Lacks == nil {
			return f.placeOf(index), nil
		}
	}
	return "", err
}

// Later returns a backup in the same folder that has more rounds of some model, for Open, or "".
func (e *Export) Later() (string, error) {
	all, err := e.folder.indexes()
	for _, other := range all[:min(len(all), 2)] { // The present one, and the last that was set aside.
		if index, err := e.folder.readIndex(other.path); err == nil && e.isBehind(index, other.path) {
			return e.folder.placeOf(other), nil
		}
	}
	return "", err
}

func (e *Export) isBehind(index *Index, path string) bool {
	other := &Export{Index: index, folder: e.folder, path: path}
	for name := range index.Models {
		if other.lastOfModel(name) > e.lastOfModel(name) {
			return true
		}
	}
	return index.Last > e.Last
}

// lastOfModel is 0 if the backup has no index of that model which can be read.
func (e *Export) lastOfModel(name string) round.Number {
	place, err := e.placeOfModel(name)
	if err != nil {
		return 0
	}
	f, path := locate(place)
	index, err := f.readIndex(path)
	if err != nil {
		return 0
	}
	return index.Last
}

// added opens the backup of an added model that was made together with this one.
func (e *Export) added(k *kit.Kit, name string) (*Export, error) {
	place, err := e.placeOfModel(name)
	if err != nil {
		return nil, err
	}
	added, err := Open(place, k)
	if err != nil {
		return nil, err
	}
	return added, added.checkIsOf(name)
}

func (e *Export) placeOfModel(name string) (string, error) {
	f := folder(modelFolder(string(e.folder), name))
	want, isNamed := e.Models[name]
	if !isNamed && e.path == e.folder.indexPath() {
		return string(f), nil
	} else if !isNamed {
		info, err := os.Stat(e.path)
		if err != nil {
			return "", err
		}
		return MadeBy(string(f), info.ModTime())
	}
	if present, err := os.ReadFile(f.indexPath()); err == nil && round.HashOf(present) == want {
		return string(f), nil
	}
	earlier, err := f.earlier()
	for _, info := range earlier {
		if strings.HasSuffix(info.Name(), earlierSuffix(want)) {
			return filepath.Join(f.earlierPath(), info.Name()), nil
		}
	}
	if err == nil {
		_, err = f.index()
	}
	if err == nil {
		err = refusal.New(refusal.VerificationFailed, "%s lacks the index that %s names: use another backup", f, e.path)
	}
	return "", err
}

// Place is what Open takes for this backup.
func (e *Export) Place() string { return e.folder.placeOf(datedIndex{path: e.path}) }
