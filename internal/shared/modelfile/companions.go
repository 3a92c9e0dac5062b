package modelfile

// A model's companions are its configuration, tokenizer and code: all that a library needs beside the weights.

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
)

var (
	// weightTypes are those of weights and optimizers. A library could load an old one in place of the average.
	weightTypes = []string{
		model.FileSuffix, ".bin", ".pt", ".pth", ".ckpt", ".distcp", ".h5", ".keras", ".pb", ".tflite", ".msgpack", ".npz",
		".onnx", ".onnx_data", ".gguf", ".ot",
	}
	// settingTypes are all that a subfolder may have to be copied, unless it is a module's. So no kit or log is.
	settingTypes = []string{".json", ".txt", ".model", ".spm", ".tiktoken", ".codes", ".tokenizer", ".jinja", ".py"}
)

func hasWeights(name string) bool { return slices.Contains(weightTypes, filepath.Ext(name)) }

func isNoSetting(name string) bool { return !slices.Contains(settingTypes, filepath.Ext(name)) }

// isHidden is true of such files as those that macOS and Git add.
func isHidden(name string) bool { return strings.HasPrefix(name, ".") }

// filesUnder lists the files below a subfolder, by their paths from the model's folder. It leaves out hidden ones.
func (t *Model) filesUnder(subfolder string) (files []string, err error) {
	err = fs.WalkDir(os.DirFS(t.folder), filepath.ToSlash(subfolder), func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case isHidden(d.Name()) && d.IsDir():
			return fs.SkipDir
		case !isHidden(d.Name()) && !d.IsDir():
			files = append(files, filepath.FromSlash(path))
		}
		return nil
	})
	return files, err
}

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
	entries, err := os.ReadDir(t.folder)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(t.folder, entry.Name()))
		if err != nil && !os.IsNotExist(err) { // A link may lead nowhere.
			return nil, nil, err
		}
		if err == nil && info.Mode().IsRegular() && !isHidden(entry.Name()) {
			files = append(files, entry.Name())
		}
	}
	for _, name := range t.subfolders() {
		inside, err := t.filesUnder(name)
		switch isModule := slices.Contains(t.modules, name); {
		case isSameFile(filepath.Join(t.folder, name), dir):
		case isModule && err != nil:
			return nil, nil, err
		case isModule || err == nil && !slices.ContainsFunc(inside, isNoSetting):
			files = append(files, inside...)
		default:
			leftOut = append(leftOut, name)
		}
	}
	return slices.DeleteFunc(files, func(name string) bool {
		name = strings.TrimSuffix(name, asideSuffix)
		return hasWeights(name) || IsIndexName(name)
	}), leftOut, nil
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
