package modelfile

// A model's companions are its configuration, tokenizer and code: all that a library needs beside the weights.

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
)

var (
	// weightTypes are those in which a module may have its weights.
	weightTypes = []string{model.FileSuffix, ".bin", ".pt", ".pth", ".onnx"}
	// settingTypes are all that is copied. A folder may also have old weights, a bank's data or its keys.
	settingTypes = []string{".json", ".txt", ".model", ".spm", ".tiktoken", ".codes", ".tokenizer", ".jinja", ".py"}
)

func hasWeights(name string) bool {
	return slices.Contains(weightTypes, filepath.Ext(strings.TrimSuffix(name, asideSuffix)))
}

func isNoSetting(name string) bool {
	return !slices.Contains(settingTypes, filepath.Ext(name)) || IsIndexName(name)
}

// isOfLibrary tells the subfolder of a second tokenizer, or of chat templates, from one of data.
func isOfLibrary(name string) bool {
	return strings.HasSuffix(name, "config.json") || filepath.Ext(name) == ".jinja"
}

// isHidden is true of such files as those that macOS and Git add.
func isHidden(name string) bool { return strings.HasPrefix(name, ".") }

// subfolders follows links, and passes over what it cannot read.
func (t *Model) subfolders() (names []string) {
	entries, _ := os.ReadDir(t.folder)
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(t.folder, entry.Name()))
		if err == nil && info.IsDir() && !isHidden(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// Companions returns the files that WriteFolder copies to dir, and the subfolders that it leaves out.
func (t *Model) Companions(dir string) (files, leftOut []string, err error) {
	if !t.IsFolder() || isSameFile(t.folder, dir) {
		return nil, nil, nil
	}
	for _, folder := range slices.Concat([]string{"."}, t.modules) {
		inside, err := t.filesIn(folder)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, slices.DeleteFunc(inside, isNoSetting)...)
	}
	for _, folder := range t.subfolders() {
		inside, err := t.filesIn(folder)
		switch {
		case slices.Contains(t.modules, folder), isSameFile(filepath.Join(t.folder, folder), dir):
		case err == nil && slices.ContainsFunc(inside, isOfLibrary) && !slices.ContainsFunc(inside, isNoSetting):
			files = append(files, inside...)
		case err != nil || inside != nil:
			leftOut = append(leftOut, folder)
		}
	}
	return files, leftOut, nil
}

// filesIn lists a subfolder's files by their paths from the model's folder. It follows links.
func (t *Model) filesIn(subfolder string) (files []string, err error) {
	entries, err := os.ReadDir(filepath.Join(t.folder, subfolder))
	for _, entry := range entries {
		path := filepath.Join(subfolder, entry.Name())
		info, err := os.Stat(filepath.Join(t.folder, path))
		if err != nil && !os.IsNotExist(err) { // A link may lead nowhere.
			return nil, err
		}
		if err == nil && info.Mode().IsRegular() && !isHidden(entry.Name()) {
			files = append(files, path)
		}
	}
	return files, err
}

func isSameFile(one, other string) bool {
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}

func copyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return durable.Replace(to, 0o600, func(w io.Writer) error { _, err := io.Copy(w, file); return err })
}
