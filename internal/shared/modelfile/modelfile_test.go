package modelfile

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

const indexFile = "model.safetensors.index.json"

type folder map[string]string

func fileOf(header string, values ...any) string {
	header += strings.Repeat(" ", -len(header)&7)
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	for _, v := range values {
		file = must.Get(binary.Append(file, binary.LittleEndian, v))
	}
	return string(file)
}

func shardsOf(round string, a, b, c float32) folder {
	return folder{
		indexFile: `{"metadata": {"total_size": 20}, "weight_map": {"c": "1.safetensors", "a": "1.safetensors",
			"b": "2.safetensors", "ids": "2.safetensors"}}`,
		"1.safetensors": fileOf(`{"__metadata__":{"part":"1","sealedsum.round":"`+round+`"},`+
			`"a":{"dtype":"BF16","shape":[2],"data_offsets":[4,8]},"c":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}`,
			c, slices.Repeat([]uint16{uint16(math.Float32bits(a) >> 16)}, 2)),
		"2.safetensors": fileOf(`{"__metadata__":{"part":"2","sealedsum.round":"`+round+`"},`+
			`"b":{"dtype":"F32","shape":[2],"data_offsets":[8,16]},"ids":{"dtype":"I64","shape":[],"data_offsets":[0,8]}}`,
			int64(7), b, b),
		"config.json": "{}",
	}
}

func (f folder) save(t *testing.T) string {
	dir := t.TempDir()
	for name, content := range f {
		must.Do(makeSubfolders(dir, []string{name}))
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	return dir
}

func (f folder) mustBeIn(t *testing.T, dir string) {
	t.Helper()
	got := folder{}
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && (!d.IsDir() || path == stagingFolder) {
			got[path] = string(must.Get(os.ReadFile(filepath.Join(dir, path))))
		}
		return err
	}))
	if !maps.Equal(got, f) {
		t.Errorf("the folder has\n%q, not\n%q", got, f)
	}
}

// failsAt cannot give the range that starts at one position.
type failsAt int

func (f failsAt) ReadValues(_ []float32, first int) error {
	return map[int]error{int(f): errors.New("broken")}[first]
}

func TestAFolderComesBackWithItsShardsTypesAndMetadata(t *testing.T) {
	before, after, stamp := shardsOf("1", 1, 2, 3), shardsOf("2", 4, 5, 6), map[string]string{"sealedsum.round": "2"}
	dir, out := before.save(t), filepath.Join(t.TempDir(), "next")
	like := must.Get(Open(dir))
	defer like.Close()
	layout, got := must.Get(like.Survey(model.Choice{})).Layout, make([]float32, 4)
	must.Do(must.Get(like.Values(layout)).ReadValues(got, 1))
	if !slices.Equal(got, []float32{1, 2, 2, 3}) {
		t.Errorf("the values are %v", got)
	}
	write := func(to string, values model.Source[float32]) error {
		like := must.Get(OpenLike(dir))
		defer like.Close()
		return errors.Join(like.CheckFolder(to), WriteFolder(to, layout, values, like, stamp))
	}
	average := model.Slice[float32]{4, 4, 5, 5, 6}
	must.Do(write(out, average))
	after.mustBeIn(t, out)
	if write(dir, failsAt(2)) == nil {
		t.Error("a shard that could not be written went unnoticed")
	}
	before.mustBeIn(t, dir)

	// This is what a kill between two renames leaves.
	must.Do(os.Rename(filepath.Join(dir, indexFile), filepath.Join(dir, indexFile+asideSuffix)))
	must.Do(os.WriteFile(filepath.Join(dir, "1.safetensors"), []byte(after["1.safetensors"]), 0o600))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "run that fetch again") {
		t.Errorf("shards of two rounds: %v", err)
	}
	after["optimizer.pt"] = "the user's own"
	must.Do(os.WriteFile(filepath.Join(dir, "optimizer.pt"), []byte(after["optimizer.pt"]), 0o600))
	must.Do(write(dir, average))
	after.mustBeIn(t, dir)

	if like.CheckFolder(folder{"model.safetensors": "old"}.save(t)) == nil {
		t.Error("shards may go beside an old file that Transformers would load instead")
	}
	must.Do(os.WriteFile(filepath.Join(dir, "model.safetensors"), []byte("old"), 0o600))
	byIndex := must.Get(OpenLike(filepath.Join(dir, indexFile)))
	defer byIndex.Close()
	if byIndex.CheckFolder(dir) == nil {
		t.Error("shards that are named by their index may be replaced beside such a file")
	}
}

func TestAFolderThatIsNotOneModelIsRefused(t *testing.T) {
	reindex := func(old, new string) func(folder) {
		return func(f folder) { f[indexFile] = strings.Replace(f[indexFile], old, new, 1) }
	}
	for want, spoil := range map[string]func(folder){
		"no safetensors file":           func(f folder) { clear(f) },
		"2.safetensors, and no single":  func(f folder) { delete(f, indexFile) },
		"has model.safetensors, model":  func(f folder) { f["model.safetensors"] = f["1.safetensors"] },
		"has adapter_model.safetensors": func(f folder) { f["adapter_model.safetensors"] = f["1.safetensors"] },
		"which the index names":         func(f folder) { delete(f, "2.safetensors") },
		`"b" is cut short`:              func(f folder) { f["2.safetensors"] = strings.TrimSuffix(f["2.safetensors"], "@") },
		"bytes after the last":          func(f folder) { f["2.safetensors"] += "x" },
		"sealedsum.round=9":             func(f folder) { f["2.safetensors"] = shardsOf("9", 1, 2, 3)["2.safetensors"] },
		"files beside it":               reindex(`"1.`, `"../1.`),
		"the index does not say so":     reindex(`"1.`, `"2.`),
		"which no file has":             reindex(`"c":`, `"d": "1.safetensors", "c":`),
		"no weight_map":                 reindex("weight_map", "weights"),
	} {
		f := shardsOf("1", 1, 2, 3)
		spoil(f)
		opened, err := Open(f.save(t))
		if err == nil {
			_, err = opened.Survey(model.Choice{})
			must.Do(opened.Close())
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
