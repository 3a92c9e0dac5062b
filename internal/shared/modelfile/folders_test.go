package modelfile

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func layerOf(value float32) string {
	return fileOf(`{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}`, value)
}

func modulesOf(dense, routed, body float32) folder {
	return folder{
		modulesFile: `[{"path": ""}, {"path": "1_Pooling"}, {"path": "2_Dense"}, {"path": "3_Router"},
			{"path": "4_Normalize"}]`,
		"model.safetensors": layerOf(body), "1_Pooling/config.json": "{}", "2_Dense/model.safetensors": layerOf(dense),
		"3_Router/router_config.json":      `{"types": {"query": "Dense"}}`,
		"3_Router/query/model.safetensors": layerOf(routed), "bpe.codes": "a b", "additional_chat_templates/a.jinja": "",
	}
}

func writeLike(like, out string, values ...float32) error {
	t := must.Get(OpenLike(like))
	defer t.Close()
	layout := must.Get(t.Survey(model.Choice{})).Layout
	return errors.Join(t.CheckFolder(out), WriteFolder(out, layout, model.Slice[float32](values), t, nil))
}

func TestModulesInSubfoldersAreAveragedAndOtherModelsAreNot(t *testing.T) {
	own := modulesOf(1, 2, 3)
	maps.Copy(own, folder{"checkpoint-9/model.safetensors": layerOf(9), "kit/key.pem": "", "pytorch_model.bin": "old"})
	maps.Copy(own, folder{"2_Dense/old/model.safetensors": layerOf(9), "customers.csv": "", "data/train.json": ""})
	dir := own.save(t)
	if new(Model).CheckFolder(dir) == nil {
		t.Error("a fetch that has no template may leave old modules beside a new body")
	}
	opened := must.Get(Open(dir))
	defer opened.Close()
	layout, got := must.Get(opened.Survey(model.Choice{})).Layout, make([]float32, 3)
	if len(layout) != 3 || layout[0].Name != "2_Dense.w" || layout[1].Name != "3_Router.query.w" {
		t.Fatalf("the layout is %v", layout)
	}
	must.Do(must.Get(opened.Values(layout)).ReadValues(got, 0))
	if !slices.Equal(got, []float32{1, 2, 3}) || !slices.Equal(opened.OtherModels(), []string{"checkpoint-9"}) {
		t.Errorf("the values are %v, and the other models %v", got, opened.OtherModels())
	}
	out := filepath.Join(dir, "next")
	must.Do(writeLike(dir, out, 4, 5, 6))
	modulesOf(4, 5, 6).mustBeIn(t, out)

	// This is what a kill between two renames leaves.
	must.Do(os.Rename(filepath.Join(out, "model.safetensors"), filepath.Join(out, "model.safetensors"+asideSuffix)))
	if _, err := Open(out); err == nil || !strings.Contains(err.Error(), "run that fetch again") {
		t.Errorf("modules of two rounds: %v", err)
	}
	must.Do(writeLike(out, out, 7, 8, 9))
	modulesOf(7, 8, 9).mustBeIn(t, out)
}

func TestAModuleThatCannotBeAveragedIsRefused(t *testing.T) {
	own := modulesOf(1, 2, 3)
	own["1_Pooling/pytorch_model.bin"] = "trained"
	if _, err := Open(own.save(t)); err == nil || !strings.Contains(err.Error(), "1_Pooling") {
		t.Error(err)
	}
}

func TestAFolderThatIsFetchedIntoAgainGetsTheNewConfiguration(t *testing.T) {
	next := folder{"model.safetensors": layerOf(2), "config.json": "new"}
	out := folder{"model.safetensors": layerOf(1), "config.json": "old"}.save(t)
	must.Do(writeLike(next.save(t), out, 2))
	next.mustBeIn(t, out)
}

func TestTheIndexOfAVariantIsFoundAndSoIsOneThatWasSetAside(t *testing.T) {
	const variant = "model.safetensors.index.fp16.json"
	own := folder{variant: `{"weight_map": {"w": "model.fp16-1.safetensors"}}`, "model.fp16-1.safetensors": layerOf(1)}
	dir, out := own.save(t), filepath.Join(t.TempDir(), "next")
	must.Do(writeLike(dir, out, 1))
	must.Do(os.Rename(filepath.Join(out, variant), filepath.Join(out, variant+asideSuffix)))
	must.Do(writeLike(filepath.Join(out, variant), out, 1))
	own.mustBeIn(t, out)
	both := shardsOf("1", 1, 2, 3)
	maps.Copy(both, own)
	plain := must.Get(Open(both.save(t)))
	defer plain.Close()
	if plain.mainName != indexFile {
		t.Error("a variant comes before the model itself")
	}
	own["model.fp16.safetensors"] = layerOf(0)
	if _, err := Open(own.save(t)); err == nil {
		t.Error("a whole file of the variant may lie beside its shards")
	}
}

func TestAShardThatIsReplacedIsNoticed(t *testing.T) {
	dir, newer := shardsOf("1", 1, 2, 3).save(t), shardsOf("1", 4, 5, 6).save(t)
	opened := must.Get(Open(dir))
	defer opened.Close()
	must.Do(opened.CheckUnchanged())
	must.Do(os.Rename(filepath.Join(newer, "2.safetensors"), filepath.Join(dir, "2.safetensors")))
	if opened.CheckUnchanged() == nil {
		t.Error("the files of two checkpoints pass for one")
	}
}
