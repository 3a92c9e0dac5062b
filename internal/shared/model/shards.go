package model

// Hugging Face saves a large model as several safetensors files, with an index that says which has each tensor.

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
)

// How the names of those files end.
const (
	FileSuffix  = ".safetensors"
	IndexSuffix = FileSuffix + ".index.json"
)

// ownPrefix begins the keys of the metadata that SealedSum writes.
const ownPrefix = "sealedsum."

type index struct {
	WeightMap map[string]string `json:"weight_map"`
}

// Add reads the header of one more file.
func (t *Template) Add(name string, content io.ReaderAt) error {
	return t.AddWithPrefix(name, "", content)
}

// AddWithPrefix is Add for a part of a model. Its tensors have that prefix in the model, and not in the file.
func (t *Template) AddWithPrefix(name, prefix string, content io.ReaderAt) error {
	h, err := ReadHeader(io.NewSectionReader(content, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	for _, e := range h.entries {
		e.file, e.name = len(t.files), prefix+e.name
		t.entries = append(t.entries, e)
	}
	t.files = append(t.files, templateFile{name, prefix, content, h})
	if t.Metadata == nil {
		t.Metadata = maps.Clone(h.Metadata)
	}
	for key, value := range h.Metadata {
		if _, has := t.Metadata[key]; !has {
			t.Metadata[key] = value
		}
	}
	return nil
}

// AddIndexed calls add, which must call Add, for each file that an index names. It then compares them with the index.
func (t *Template) AddIndexed(indexName string, text []byte, add func(name string) error) error {
	var listed index
	if err := json.Unmarshal(text, &listed); err != nil {
		return fmt.Errorf("%s is not JSON in UTF-8, so save the model again: %w", indexName, err)
	}
	if len(listed.WeightMap) == 0 {
		return fmt.Errorf("%s has no weight_map: name the model's folder, or its %s", indexName, "model"+IndexSuffix)
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(listed.WeightMap))) {
		if name != filepath.Base(name) || !strings.HasSuffix(name, FileSuffix) {
			return fmt.Errorf("%s names %q, and may name only safetensors files beside it", indexName, name)
		}
		if err := add(name); err != nil {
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

// CheckStamps refuses files that say that they are from different rounds.
func (t *Template) CheckStamps() error {
	for _, file := range t.files {
		for key, value := range file.header.Metadata {
			if strings.HasPrefix(key, ownPrefix) && value != t.Metadata[key] {
				return fmt.Errorf("%s has %s=%s, and another file has %s: save or fetch the whole model again",
					file.name, key, value, t.Metadata[key])
			}
		}
	}
	return nil
}

// WriteShard is Write for just one of the template's files, counted in the order in which they were added.
func WriteShard[T Value](
	w io.Writer, file int, l Layout, values Source[T], like *Template, metadata map[string]string,
) error {
	entries, err := like.complete(l, areIntegers[T]())
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.file != file })
	inFile := slices.Clone(entries)
	for i, e := range inFile {
		if file < len(like.files) {
			inFile[i].name = strings.TrimPrefix(e.name, like.files[file].prefix)
		}
	}
	if err := writeHeader(w, like.metadataOf(file, metadata), inFile); err != nil {
		return err
	}
	return writeTensors(w, entries, l, values, like)
}

// metadataOf returns one file's own metadata, with what the model's has gained.
func (t *Template) metadataOf(file int, metadata map[string]string) map[string]string {
	if len(t.files) < 2 {
		return metadata
	}
	own := map[string]string{}
	maps.Copy(own, t.files[file].header.Metadata)
	for key, value := range metadata {
		if t.Metadata[key] != value || strings.HasPrefix(key, ownPrefix) {
			own[key] = value
		}
	}
	return own
}
