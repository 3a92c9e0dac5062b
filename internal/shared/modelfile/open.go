// Package modelfile opens and writes a model on disk: a safetensors file, or a folder of them with an index.
package modelfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

const (
	// asideSuffix is added to the name of a folder's main file while the others are being replaced.
	asideSuffix   = ".replacing"
	maxIndexBytes = 100_000_000
)

// Model is an open model. The zero value is one with no tensors.
type Model struct {
	model.Template
	files []openFile

	// folder is empty for a file that was named by itself. mainName is that of the index, or else of the first file.
	folder, mainName string
	index            []byte
	modules          []string // the subfolders that are part of the model
	// isHalfReplaced says that the main file was found set aside.
	isHalfReplaced bool
}

type openFile struct {
	*os.File
	name   string // its path from the folder
	opened fs.FileInfo
}

// Open reads the headers of a model: a safetensors file, an index, or a folder that has one of those.
func Open(path string) (*Model, error) {
	t, err := OpenLike(path)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(t.CheckStamps(), t.addSettings(path))
	if t.isHalfReplaced {
		err = errors.New("a fetch was interrupted while it replaced these files: run that fetch again")
	}
	if err != nil {
		_ = t.Close()
		return nil, err
	}
	return t, nil
}

// OpenLike is Open for a caller that wants none of the shared values, so that they may be from different rounds.
func OpenLike(path string) (*Model, error) {
	info, err := os.Stat(path)
	if aside, _ := os.Stat(path + asideSuffix); errors.Is(err, fs.ErrNotExist) && aside != nil && isIndex(path) {
		path, info, err = path+asideSuffix, aside, nil
	}
	if err != nil {
		return nil, err
	}
	t := new(Model)
	if info.IsDir() {
		name, err := mainFileOf(path)
		if errors.Is(err, errNoFile) && isRouter(path) {
			return openRouter(path)
		} else if err != nil {
			return nil, err
		}
		t.folder, path = path, filepath.Join(path, name)
	}
	t.mainName, t.isHalfReplaced = strings.CutSuffix(filepath.Base(path), asideSuffix)
	switch {
	case isIndex(path):
		err = t.addIndex(path)
	case t.IsFolder():
		err = t.addFile(filepath.Base(path), "")
	default:
		err = t.addFile(path, "")
	}
	if err == nil && info.IsDir() && isIndex(path) {
		err = t.checkNoneIsLeftOut()
	}
	if err == nil && t.IsFolder() {
		err = t.addModules()
	}
	if err != nil {
		_ = t.Close()
		return nil, err
	}
	return t, nil
}

// checkNoneIsLeftOut refuses a file beside the shards that a library may load with them, such as an adapter.
// It passes over other variants of the same model, its earlier shards, and Mistral's second copy.
func (t *Model) checkNoneIsLeftOut() error {
	files, _, err := modelFilesIn(t.folder)
	stem := indexName.ReplaceAllString(t.mainName, "$1")
	files = slices.DeleteFunc(files, func(name string) bool {
		isIndexed := slices.ContainsFunc(t.files, func(f openFile) bool { return f.name == name })
		return isIndexed || strings.HasPrefix(name, stem+".") || strings.HasPrefix(name, stem+"-") ||
			strings.HasPrefix(name, "consolidated")
	})
	if err == nil && len(files) > 0 {
		return fmt.Errorf("the folder has %s, which %s does not list: name the file or the index that you mean",
			model.Some(files), t.mainName)
	}
	return err
}

func isIndex(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, asideSuffix), ".json")
}

// indexName has the name of the whole file that an index stands for, in three parts: "model", ".safetensors" and any
// variant, such as ".fp16".
var indexName = regexp.MustCompile(`^(.*)(\.\w+)\.index(\..+)?\.json$`)

// IsIndexName reports whether a file is named as a library names the index of its shards.
func IsIndexName(name string) bool { return indexName.MatchString(name) }

// wholeFileOf names the file that a library would load in place of an index.
func wholeFileOf(index string) string {
	return indexName.ReplaceAllString(strings.TrimSuffix(index, asideSuffix), "$1$3$2")
}

func modelFilesIn(dir string) (files, indexes []string, err error) {
	all, err := os.ReadDir(dir)
	for _, file := range all {
		switch name := file.Name(); {
		case isHidden(name):
		case strings.HasSuffix(strings.TrimSuffix(name, asideSuffix), model.FileSuffix):
			files = append(files, name)
		case strings.HasSuffix(wholeFileOf(name), model.FileSuffix):
			indexes = append(indexes, name)
		}
	}
	return files, indexes, err
}

var errNoFile = errors.New("the folder has no safetensors file: save the model in that format, or name its subfolder")

// mainFileOf does not guess. A folder that was saved to twice can have an old whole file beside new shards.
func mainFileOf(dir string) (string, error) {
	files, indexes, err := modelFilesIn(dir)
	isOfVariant := func(name string) bool { return !strings.Contains(name, model.IndexSuffix) }
	if plain := slices.DeleteFunc(slices.Clone(indexes), isOfVariant); len(plain) > 0 {
		indexes = plain // A library loads a variant only if it is asked to.
	}
	if len(indexes) > 0 {
		files = slices.DeleteFunc(files, func(name string) bool {
			return name != wholeFileOf(indexes[0]) && !strings.HasPrefix(indexes[0], name)
		})
	}
	switch found := append(files, indexes...); {
	case err != nil:
		return "", err
	case len(found) == 0:
		return "", errNoFile
	case len(found) > 1:
		return "", fmt.Errorf("the folder has %s, and no single index of them: name the file or the index that you mean",
			model.Some(found))
	default:
		return found[0], nil
	}
}

func (t *Model) addIndex(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxIndexBytes))
	if err != nil {
		return err
	}
	t.folder, t.index = filepath.Dir(path), bytes.TrimPrefix(text, []byte("\uFEFF"))
	return t.AddIndexed(t.mainName, t.index, func(name string) error { return t.addFile(name, "") })
}

// addFile puts a prefix before the names of the file's tensors.
func (t *Model) addFile(name, prefix string) error {
	file, err := os.Open(filepath.Join(t.folder, name))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	t.files = append(t.files, openFile{file, strings.TrimSuffix(name, asideSuffix), info})
	if err != nil {
		return err
	}
	return t.AddWithPrefix(filepath.Base(name), prefix, file)
}

// CheckUnchanged refuses a model of which a file has been replaced since it was opened. The old file can still be
// read, and may be from another checkpoint than the rest.
func (t *Model) CheckUnchanged() error {
	for _, file := range t.files {
		now, err := os.Stat(file.Name())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !os.SameFile(file.opened, now) {
			return fmt.Errorf("the update changed while it was being read, since %s was replaced: "+
				"let saving finish, and submit it again", filepath.Base(file.name))
		}
	}
	return nil
}

// IsFolder reports whether the model was opened as a folder or by its index.
func (t *Model) IsFolder() bool { return t.folder != "" }

// Close closes the files that Open opened.
func (t *Model) Close() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
