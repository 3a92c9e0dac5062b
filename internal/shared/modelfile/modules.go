package modelfile

// Sentence Transformers saves a model as several modules, and lists their subfolders in a file. No other subfolder is
// part of a model: it may have an older checkpoint, or an adapter that is private.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

const modulesFile, routerFile = "modules.json", "router_config.json"

// addModules adds the weights in the subfolders that the folder's list of modules names, if it has one.
func (t *Model) addModules() error {
	var modules []struct{ Path string }
	if err := readSettings(filepath.Join(t.folder, modulesFile), &modules); err != nil {
		return err
	}
	for _, module := range modules {
		path := filepath.Clean(module.Path)
		if !filepath.IsLocal(path) {
			return fmt.Errorf("%s names %q, and may name only subfolders", modulesFile, module.Path)
		}
		if path != "." && !slices.Contains(t.modules, path) {
			if err := t.addModule(path); err != nil {
				return fmt.Errorf("%s, which %s names: %v", path, modulesFile, err)
			}
		}
	}
	return nil
}

func isRouter(dir string) bool { return durable.MayExist(filepath.Join(dir, routerFile)) }

// openRouter opens a model whose first module is a router. All its weights are in subfolders, so the first of those
// files stands for the main one.
func openRouter(dir string) (*Model, error) {
	t := &Model{folder: dir}
	entries, err := os.ReadDir(dir)
	if err == nil {
		err = cmp.Or(t.addRoutes(".", entries), t.addModules())
	}
	if err == nil && len(t.files) == 0 {
		err = errNoFile
	}
	if err != nil {
		_ = t.Close()
		return nil, err
	}
	t.mainName = t.files[0].name
	t.isHalfReplaced = strings.HasSuffix(t.files[0].Name(), asideSuffix)
	return t, nil
}

func (t *Model) addModule(path string) error {
	dir := filepath.Join(t.folder, path)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) { // Git keeps no empty folder, such as that of a normalization.
		return nil
	} else if err != nil {
		return err
	}
	t.modules = append(t.modules, path)
	if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return hasWeights(e.Name()) && !isHidden(e.Name()) }) {
		return t.addRoutes(path, entries)
	}
	name, err := mainFileOf(dir)
	if err != nil {
		return err
	} else if isIndex(name) {
		return errors.New("only the first module may be in shards: save this one as a single file")
	}
	return t.addFile(filepath.Join(path, name), strings.ReplaceAll(filepath.ToSlash(path), "/", ".")+".")
}

// addRoutes adds the modules of a router, which lists them in its configuration.
func (t *Model) addRoutes(path string, entries []fs.DirEntry) error {
	var router struct{ Types map[string]string }
	for _, name := range []string{routerFile, "config.json"} {
		if err := readSettings(filepath.Join(t.folder, path, name), &router); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if router.Types[entry.Name()] != "" {
			if err := t.addModule(filepath.Join(path, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// readSettings passes over a file that is missing, or that has another program's JSON under the same name.
func readSettings(path string, settings any) error {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(text, settings)
	if _, isOfAnotherKind := errors.AsType[*json.UnmarshalTypeError](err); err != nil && !isOfAnotherKind {
		return fmt.Errorf("%s is not JSON, so save the model again: %w", filepath.Base(path), err)
	}
	return nil
}

// moduleFilesIn lists the files that have the weights of a folder's modules.
func moduleFilesIn(dir string) ([]string, error) {
	t := &Model{folder: dir}
	defer t.Close()
	err := t.addModules()
	return t.fileNames(), err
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
