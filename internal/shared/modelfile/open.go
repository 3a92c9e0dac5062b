// Package modelfile opens and writes a model on disk: a safetensors file, or a folder of them with an index.
package modelfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/model"
)

const (
	// asideSuffix is added to the name of an index while its files are being replaced.
	asideSuffix   = ".replacing"
	maxIndexBytes = 100_000_000
)

// Model is an open model. The zero value is one with no tensors.
type Model struct {
	model.Template
	files []*os.File

	folder, indexName string
	index             []byte
	// isHalfReplaced says that the index was found set aside.
	isHalfReplaced bool
}

// Open reads the headers of a model: a safetensors file, an index, or a folder that has one of those.
func Open(path string) (*Model, error) {
	t, err := OpenLike(path)
	if err != nil {
		return nil, err
	}
	err = t.CheckStamps()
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
	if err != nil {
		return nil, err
	}
	t := new(Model)
	if info.IsDir() {
		name, err := mainFileOf(path)
		if err != nil {
			return nil, err
		}
		t.folder, path = path, filepath.Join(path, name)
	}
	if isIndex(path) {
		err = t.addIndex(path)
	} else {
		err = t.addFile(path)
	}
	if err != nil {
		_ = t.Close()
		return nil, err
	}
	return t, nil
}

func isIndex(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, asideSuffix), ".json")
}

// modelFilesIn leaves out hidden files, such as those that macOS adds.
func modelFilesIn(dir string) (files, indexes []string, err error) {
	all, err := os.ReadDir(dir)
	for _, file := range all {
		switch name := file.Name(); {
		case strings.HasPrefix(name, "."):
		case strings.HasSuffix(name, model.FileSuffix):
			files = append(files, name)
		case strings.HasSuffix(strings.TrimSuffix(name, asideSuffix), model.IndexSuffix):
			indexes = append(indexes, name)
		}
	}
	return files, indexes, err
}

// mainFileOf does not guess. A folder that was saved to twice can have an old whole file beside new shards.
func mainFileOf(dir string) (string, error) {
	files, indexes, err := modelFilesIn(dir)
	if len(indexes) > 0 {
		files = slices.DeleteFunc(files, func(name string) bool { return !strings.HasPrefix(indexes[0], name) })
	}
	switch found := append(files, indexes...); {
	case err != nil:
		return "", err
	case len(found) == 0:
		return "", errors.New("the folder has no safetensors file: save the model in that format, or name its subfolder")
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
	t.indexName, t.isHalfReplaced = strings.CutSuffix(filepath.Base(path), asideSuffix)
	add := func(name string) error { return t.addFile(filepath.Join(t.folder, name)) }
	return t.AddIndexed(t.indexName, t.index, add)
}

func (t *Model) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	t.files = append(t.files, file)
	return t.Add(filepath.Base(path), file)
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
