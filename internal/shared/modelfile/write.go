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

// companionTypes are those of a model's configuration, tokenizer and code. None of them holds weights.
var companionTypes = []string{".json", ".txt", ".model", ".tiktoken", ".jinja", ".py"}

// fileNames returns those that WriteFolder gives the template's files.
func (t *Model) fileNames() (names []string) {
	if !t.IsFolder() {
		return []string{"model" + model.FileSuffix}
	}
	for _, file := range t.files {
		names = append(names, filepath.Base(file.Name()))
	}
	return names
}

// CheckFolder refuses to write into a folder from which a library could then load other weights.
func (t *Model) CheckFolder(dir string) error {
	out, err := os.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if own, _ := os.Stat(t.folder); os.SameFile(own, out) {
		whole := strings.TrimSuffix(t.indexName, ".index.json")
		if t.index != nil && whole != t.indexName && !slices.Contains(t.fileNames(), whole) &&
			durable.MayExist(filepath.Join(dir, whole)) {
			return fmt.Errorf("it has %s, which a library would load in place of the shards: move that away", whole)
		}
		return nil
	}
	files, indexes, err := modelFilesIn(dir)
	others := slices.DeleteFunc(append(files, indexes...), func(name string) bool {
		return slices.Contains(t.fileNames(), name) || strings.TrimSuffix(name, asideSuffix) == t.indexName
	})
	if len(others) > 0 {
		return fmt.Errorf("it has %s, which this fetch would not replace: name a new folder, or give it as --like too",
			model.Some(others))
	}
	return err
}

// WriteFolder is [model.Write] for a folder with the template's files and index. It also gets the configuration and the
// tokenizer from the template's folder, unless it has its own. Whatever else is in it stays.
//
// No file is replaced until all are durable. The index is then set aside, and comes back last. So a crash leaves
// the old model, the new one, or one that nothing will load, and never the shards of two rounds under one index.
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
	var g errgroup.Group
	g.SetLimit(4) // One file can be synced while others are made.
	for i, name := range names {
		g.Go(func() error {
			return durable.Replace(filepath.Join(staging, name), 0o600, func(w io.Writer) error {
				return model.WriteShard(w, i, l, values, &like.Template, metadata)
			})
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	companions, err := like.copyCompanions(dir, staging)
	if err != nil {
		return err
	}
	return like.install(dir, staging, append(companions, names...))
}

func (t *Model) copyCompanions(dir, staging string) (names []string, err error) {
	if !t.IsFolder() {
		return nil, nil
	}
	files, err := os.ReadDir(t.folder)
	for _, file := range files {
		name, from := file.Name(), filepath.Join(t.folder, file.Name())
		if !slices.Contains(companionTypes, filepath.Ext(name)) || strings.HasSuffix(name, ".index.json") {
			continue
		}
		_, absent := os.Lstat(filepath.Join(dir, name))
		if info, err := os.Stat(from); err != nil || !info.Mode().IsRegular() || absent == nil {
			continue
		}
		if err := copyFile(from, filepath.Join(staging, name)); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, err
}

func copyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return durable.Replace(to, 0o600, func(w io.Writer) error { _, err := io.Copy(w, file); return err })
}

func (t *Model) install(dir, staging string, names []string) error {
	_ = t.Close() // These may be the very files, and Windows replaces none that is open.
	index := filepath.Join(dir, t.indexName)
	if t.index != nil {
		if err := os.Rename(index, index+asideSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := durable.WriteFile(index+asideSuffix, t.index, 0o600); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(staging, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := durable.Sync(dir); err != nil || t.index == nil {
		return err
	}
	return cmp.Or(os.Rename(index+asideSuffix, index), durable.Sync(dir))
}
