package model

// Hugging Face saves a large model as a folder: several safetensors files, and an index that says which has each tensor.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	fileSuffix  = ".safetensors"
	indexSuffix = fileSuffix + ".index.json"
	// asideSuffix is added to the name of an index while its files are being replaced.
	asideSuffix = ".replacing"
	// ownPrefix begins the keys of the metadata that SealedSum writes.
	ownPrefix = "sealedsum."
)

type index struct {
	WeightMap map[string]string `json:"weight_map"`
}

// Open reads the headers of a model: a safetensors file, an index, or a folder that has one of those.
func Open(path string) (*Template, error) {
	t, err := OpenLike(path)
	if err == nil && t.isHalfReplaced {
		_ = t.Close()
		return nil, errors.New("a fetch was interrupted while it replaced these files: run that fetch again")
	}
	return t, err
}

// OpenLike is Open for a caller that wants none of the shared values, so that they may be from different rounds.
func OpenLike(path string) (*Template, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	t := new(Template)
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
		case strings.HasSuffix(name, fileSuffix):
			files = append(files, name)
		case strings.HasSuffix(strings.TrimSuffix(name, asideSuffix), indexSuffix):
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
			Some(found))
	default:
		return found[0], nil
	}
}

func (t *Template) addIndex(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxHeaderBytes))
	if err != nil {
		return err
	}
	t.folder, t.index = filepath.Dir(path), bytes.TrimPrefix(text, []byte("\uFEFF"))
	t.indexName, t.isHalfReplaced = strings.CutSuffix(filepath.Base(path), asideSuffix)
	var listed index
	if err := json.Unmarshal(t.index, &listed); err != nil {
		return fmt.Errorf("%s is not JSON in UTF-8, so save the model again: %w", t.indexName, err)
	}
	if len(listed.WeightMap) == 0 {
		return fmt.Errorf("%s has no weight_map: name the model's folder, or its %s", t.indexName, "model"+indexSuffix)
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(listed.WeightMap))) {
		if name != filepath.Base(name) || !strings.HasSuffix(name, fileSuffix) {
			return fmt.Errorf("%s names %q, and may name only safetensors files beside it", t.indexName, name)
		}
		if err := t.addFile(filepath.Join(t.folder, name)); err != nil {
			return fmt.Errorf("%s, which the index names: %v", name, err)
		}
	}
	const advice = "the folder has parts of different models, so save it again into an empty one"
	for _, e := range t.entries {
		if in := t.files[e.file].name; listed.WeightMap[e.name] != in {
			return fmt.Errorf("%s has tensor %q, and the index does not say so: %s", in, e.name, advice)
		}
		delete(listed.WeightMap, e.name)
	}
	if lacking := slices.Sorted(maps.Keys(listed.WeightMap)); len(lacking) > 0 {
		return fmt.Errorf("the index names %s, which no file has: %s", Some(lacking), advice)
	}
	return nil
}

func (t *Template) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	t.opened = append(t.opened, file)
	return t.add(filepath.Base(path), file)
}

func (t *Template) add(name string, content io.ReaderAt) error {
	h, err := ReadHeader(io.NewSectionReader(content, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	for _, e := range h.entries {
		e.file = len(t.files)
		t.entries = append(t.entries, e)
	}
	t.files = append(t.files, templateFile{name, content, h})
	if t.Metadata == nil {
		t.Metadata = maps.Clone(h.Metadata)
	}
	for key, value := range h.Metadata {
		if earlier, has := t.Metadata[key]; !has {
			t.Metadata[key] = value
		} else if earlier != value && strings.HasPrefix(key, ownPrefix) && !t.isHalfReplaced {
			return fmt.Errorf("it has %s=%s, and another file has %s: save or fetch the whole model again",
				key, value, earlier)
		}
	}
	return nil
}

// IsFolder reports whether the model was opened as a folder or by its index.
func (t *Template) IsFolder() bool { return t.folder != "" }

// Close closes the files that Open opened.
func (t *Template) Close() (err error) {
	for _, file := range t.opened {
		err = errors.Join(err, file.Close())
	}
	return err
}
