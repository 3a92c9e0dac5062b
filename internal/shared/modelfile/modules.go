package modelfile

// Sentence Transformers saves a model as several modules, and lists their subfolders in a file. No other subfolder is
// part of a model: it may have an older checkpoint, or an adapter that is private.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

const modulesFile = "modules.json"

// addModules adds the weights in the subfolders that the folder's list of modules names, if it has one.
func (t *Model) addModules() error {
	text, err := textfile.Read(filepath.Join(t.folder, modulesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var modules []struct{ Path string }
	err = json.Unmarshal(text, &modules)
	if _, isOfAnotherKind := errors.AsType[*json.UnmarshalTypeError](err); isOfAnotherKind {
		return nil // Other programs use that name too.
	} else if err != nil {
		return fmt.Errorf("%s is not JSON, so save the model again: %w", modulesFile, err)
	}
	for _, module := range modules {
		path := filepath.Clean(module.Path)
		if !filepath.IsLocal(path) {
			return fmt.Errorf("%s names %q, and may name only subfolders", modulesFile, module.Path)
		}
		if path != "." && !slices.Contains(t.modules, path) {
			t.modules = append(t.modules, path)
			if err := t.addModule(path); err != nil {
				return fmt.Errorf("%s, which %s names: %v", path, modulesFile, err)
			}
		}
	}
	return nil
}

func (t *Model) addModule(path string) error {
	files, err := t.filesUnder(path)
	if errors.Is(err, fs.ErrNotExist) && files == nil { // Git keeps no empty folder, such as that of a normalization.
		return nil
	} else if err != nil {
		return err
	}
	for _, dir := range foldersOf("", slices.DeleteFunc(files, func(name string) bool { return !hasWeights(name) })) {
		name, err := mainFileOf(filepath.Join(t.folder, dir))
		if err == nil && isIndex(name) {
			err = errors.New("only the first module may be in shards: save this one as a single file")
		}
		if err == nil {
			err = t.addFile(filepath.Join(dir, name), strings.ReplaceAll(filepath.ToSlash(dir), "/", ".")+".")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// OtherModels names the subfolders that have safetensors files, and are not part of the model.
func (t *Model) OtherModels() (names []string) {
	for _, name := range t.subfolders() {
		files, _, _ := modelFilesIn(filepath.Join(t.folder, name)) // What cannot be read is not sent either.
		if files != nil && !slices.Contains(t.modules, name) {
			names = append(names, name)
		}
	}
	return names
}
