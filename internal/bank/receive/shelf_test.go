package receive

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func TestADownloadResumesFromJustTheShardsThatAreRight(t *testing.T) {
	x := newTraining(t, 1e-5)
	p := must.Get(plan.New(plan.Request{Profile: plan.Compact, Parameters: 700_000, Bound: 8, TotalWeight: 1000}))
	x.key, x.model = must.Get(ckks.GenerateKey(p)), make([]float32, p.Parameters)
	got := make(model.Slice[float32], p.Parameters)
	download := func(shelf string, wantLacking []int, most int) {
		t.Helper()
		clear(got)
		r := New(x.key, x.manifest, Places{Sink: got, Shelf: shelf})
		lacking, _ := r.TakeKept(api.Aggregate)
		if !slices.Equal(lacking, wantLacking) {
			t.Fatalf("it asks for shards %v, not %v", lacking, wantLacking)
		}
		for _, shard := range lacking[:most] {
			must.Do(r.Take(api.Aggregate, shard, x.parts[shard][api.Aggregate]))
		}
		must.Do(r.Finish(most == len(lacking)))
		isNear := func(a, b float32) bool { return math.Abs(float64(a-b)) <= p.ErrorBound }
		if most == len(lacking) && !slices.EqualFunc(got, x.model, isNear) {
			t.Fatal("the values are wrong")
		}
	}
	x.publish(1)
	download(x.dir, []int{0, 1, 2}, 2)
	x.publish(1)
	download(x.dir, []int{0, 1, 2}, 1)
	download(x.dir, []int{1, 2}, 1)
	files := must.Get(filepath.Glob(filepath.Join(x.dir, "*")))
	if len(files) != 1 {
		t.Fatalf("the shelf has %v, and should have only the last round", files)
	}
	data := must.Get(os.ReadFile(files[0]))
	data[100] ^= 1
	must.Do(os.WriteFile(files[0], data, 0o600))
	download(filepath.Join(files[0], "no folder"), []int{0, 1, 2}, 3)
	download(x.dir, []int{0, 2}, 2)
}
