package modelfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
)

// stagingFolder is inside the folder that is being written, and so on the same disk.
const stagingFolder = ".sealedsum-partial"

// fileNames returns those that WriteFolder gives the template's files.
func (t *Model) fileNames() (names []string) {
	if !t.IsFolder() {
		return []string{"model" + model.FileSuffix}
	}
	for _, file := range t.files {
		names = append(names, file.name)
	}
	return names
}

// CheckFolder refuses to write into a folder from which a library could then load other weights.
func (t *Model) CheckFolder(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if isSameFile(t.folder, dir) {
		whole := wholeFileOf(t.mainName)
		if whole != t.mainName && !slices.Contains(t.fileNames(), whole) && durable.MayExist(filepath.Join(dir, whole)) {
			return fmt.Errorf("it has %s, which a library would load in place of the shards: move that away", whole)
		}
		return nil
	}
	files, indexes, err := modelFilesIn(dir)
	ofModules, unread := moduleFilesIn(dir)
	others := slices.DeleteFunc(slices.Concat(files, indexes, ofModules), func(name string) bool {
		return slices.Contains(t.fileNames(), name) || strings.TrimSuffix(name, asideSuffix) == t.mainName
	})
	if len(others) > 0 {
		return fmt.Errorf("it has %s, which this fetch would not replace: name a new folder, or give it as --like too",
			model.Some(others))
	}
	return cmp.Or(err, unread)
}

// WriteFolder is [model.Write] for a folder with the template's files and index. It also gets the configuration and the
// tokenizer from the template's folder, in place of any that it has. Whatever else is in it stays.
//
// No file is replaced until all are durable. The main file is then set aside, and comes back last. So a crash leaves
// the old model, the new one, or one that nothing will load, and never the files of two rounds as one model.
func WriteFolder[T model.Value](
	dir string, l model.Layout, values model.Source[T], like *Model, metadata map[string]string,
) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	unlock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	staging, names := filepath.Join(dir, stagingFolder), like.fileNames()
	if err := cmp.Or(os.RemoveAll(staging), os.Mkdir(staging, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	companions, _, err := like.Companions(dir)
	if err == nil {
		err = makeSubfolders(staging, slices.Concat(names, companions))
	}
	if err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(4) // One file can be synced while others are made.
	for i, name := range names {
		g.Go(func() error {
			return durable.Replace(filepath.Join(staging, name), 0o600, func(w io.Writer) error {
				return model.WriteShard(w, i, l, values, &like.Template, metadata)
			})
		})
	}
	for _, name := range companions {
		g.Go(func() error { return copyFile(filepath.Join(like.folder, name), filepath.Join(staging, name)) })
	}
	if like.index != nil {
		g.Go(func() error { return durable.WriteFile(filepath.Join(staging, like.mainName), like.index, 0o600) })
		names = slices.Concat([]string{like.mainName}, names)
	}
	if err := g.Wait(); err != nil {
		return err
	}
	_ = like.Close() // These may be the very files, and Windows replaces none that is open.
	return install(dir, staging, names[0], slices.Concat(names[1:], companions))
}

// foldersOf returns each folder that has one of the files, once.
func foldersOf(dir string, files []string) (folders []string) {
	for _, name := range files {
		folders = append(folders, filepath.Join(dir, filepath.Dir(name)))
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

func makeSubfolders(dir string, files []string) error {
	for _, folder := range foldersOf(dir, files) {
		if err := durable.MkdirAll(folder, 0o700); err != nil {
			return err
		}
	}
	return nil
}

func install(dir, staging, mainName string, others []string) error {
	staged, main := filepath.Join(staging, mainName), filepath.Join(dir, mainName)
	if err := makeSubfolders(dir, append([]string{mainName}, others...)); err != nil {
		return err
	}
	if len(others) > 0 || durable.MayExist(main+asideSuffix) {
		if err := os.Rename(main, main+asideSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := cmp.Or(os.Rename(staged, main+asideSuffix), durable.Sync(filepath.Dir(main))); err != nil {
			return err
		}
		staged = main + asideSuffix
	}
	for _, name := range others {
		if err := os.Rename(filepath.Join(staging, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	for _, folder := range foldersOf(dir, others) {
		if err := durable.Sync(folder); err != nil {
			return err
		}
	}
	return cmp.Or(os.Rename(staged, main), durable.Sync(filepath.Dir(main)))
}
