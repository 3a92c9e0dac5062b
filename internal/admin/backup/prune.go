package backup

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// dataFile matches what a backup writes besides its indexes, and neither a temporary file nor a stranger's.
var dataFile = regexp.MustCompile(`^(manifests/\d+|rounds/\d+/(\d+\.(aggregate|sum)|consents)|base/[0-9a-f]{64}/\d+)$`)

func (f folder) dataFiles() (names []string, err error) {
	err = fs.WalkDir(os.DirFS(string(f)), ".", func(name string, entry fs.DirEntry, err error) error {
		top, _, _ := strings.Cut(name, "/")
		if err == nil && entry.IsDir() && !slices.Contains([]string{".", "manifests", "rounds", "base"}, top) {
			return fs.SkipDir
		}
		if dataFile.MatchString(name) {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

// needs reports whether a data file belongs to the index. Every manifest does.
func (index *Index) needs(name string) bool {
	parts := strings.Split(name, "/")
	switch parts[0] {
	case "rounds":
		n, _ := strconv.ParseUint(parts[1], 10, 64)
		return slices.Contains(index.WithSums, round.Number(n)) || slices.Contains(index.LostSums, round.Number(n))
	case "base":
		return slices.ContainsFunc(index.bases(), func(p *snapshot.Pin) bool { return p.Tag().String() == parts[1] })
	}
	return true
}

// Files lists all that a backup and its added models need, with slashes, from its folder.
func (e *Export) Files(k *kit.Kit) (all []string, err error) {
	err = e.everyModel(k, func(m *Export) error {
		names, err := m.folder.dataFiles()
		for _, hole := range m.Holes {
			if hole.IsArchived {
				names = append(names, manifestName(hole.Round))
			}
		}
		for _, name := range append(names, indexFile) {
			if m.needs(name) {
				all = append(all, m.nameInBackup(name))
			}
		}
		return err
	})
	return all, err
}

func (e *Export) everyModel(k *kit.Kit, use func(*Export) error) error {
	if err := use(e); err != nil {
		return err
	}
	return e.eachModel(k, use)
}

// Prune deletes the earlier indexes in a backup's folder that are older than keep, and then whatever only they
// needed. It keeps every manifest, the last index that passes its audit, and the last that has the model.
// Nobody can tell what a damaged index needs, so no other file is deleted while one of those is kept.
func Prune(dir string, k *kit.Kit, keep time.Duration) error {
	unlock, err := folder(dir).lock()
	if err != nil {
		return err
	}
	defer unlock()
	e, err := Open(dir, k)
	if err != nil {
		return err
	}
	kept, err := e.prune(k, keep, nil)
	if err != nil || slices.Contains(kept, nil) {
		return err
	}
	return e.eachModel(k, func(m *Export) error {
		named := map[string]bool{}
		for _, first := range kept {
			if place, err := first.placeOfModel(m.Model); err == nil { // It may be older than the model.
				named[place] = true
			}
		}
		present, err := Open(string(m.folder), k)
		if err == nil {
			_, err = present.prune(k, keep, named)
		}
		return err
	})
}

// prune prunes one model's folder, but for the indexes that are named. It returns the backups that stay.
func (e *Export) prune(k *kit.Kit, keep time.Duration, named map[string]bool) ([]*Export, error) {
	kept, err := e.pruneIndexes(k, keep, named)
	if err != nil || slices.Contains(kept, nil) {
		return kept, err
	}
	names, err := e.folder.dataFiles()
	for _, name := range names {
		if !slices.ContainsFunc(kept, func(b *Export) bool { return b.needs(name) }) {
			file := filepath.Join(string(e.folder), name)
			err = cmp.Or(err, os.Remove(file))
			_ = os.Remove(filepath.Dir(file)) // This fails until the folder is empty.
		}
	}
	return kept, err
}

// pruneIndexes returns those that stay, once the others are durably gone. A damaged one is nil.
func (e *Export) pruneIndexes(k *kit.Kit, keep time.Duration, named map[string]bool) ([]*Export, error) {
	kept := []*Export{e}
	earlier, err := e.folder.earlier()
	if err != nil || earlier == nil {
		return kept, err
	}
	hasAudited, hasModel := e.passesAudit(), e.hasModel()
	for _, info := range earlier {
		file := filepath.Join(e.folder.earlierPath(), info.Name())
		old, err := Open(file, k)
		if err != nil && !isDamaged(err) {
			return nil, errors.Join(errors.New("no ciphertext is pruned until this index is mended or deleted"), err)
		}
		isLastAudited := !hasAudited && (old == nil || old.passesAudit())
		isLastWithModel := !hasModel && (old == nil || old.hasModel())
		if old != nil {
			hasAudited, hasModel = hasAudited || isLastAudited, hasModel || isLastWithModel
		}
		if named[file] || isLastAudited || isLastWithModel || time.Since(info.ModTime()) < keep {
			kept = append(kept, old)
		} else if err := os.Remove(file); err != nil {
			return nil, err
		}
	}
	return kept, durable.Sync(e.folder.earlierPath())
}

// earlier lists the replaced indexes, the newest first.
func (f folder) earlier() (infos []fs.FileInfo, _ error) {
	entries, err := os.ReadDir(f.earlierPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if filepath.Ext(entry.Name()) == ".json" {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return infos, err
}
