package client_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func TestAStandardDownloadHasFewMasks(t *testing.T) {
	spec := specOf(3, 3, 0)
	spec.Federation.Profile, spec.Federation.Model = plan.Standard, model.Flat(40*8191)
	inMemory(t, spec, func(w *world) {
		var sent atomic.Int64
		w.interceptOnly(func(e *exchange) {
			if e.deliver(); strings.HasSuffix(e.URL.Path, "/aggregate") {
				sent.Add(int64(len(e.answer)))
			}
		})
		w.play(1, 0, 1, 2)
		params := w.firstKey().Params()
		maskBytes := int64(params.ShrunkBytes() - params.ShrunkBodyBytes())
		if repeats := (sent.Load() - params.WholeDownloadBytes()) / maskBytes; repeats < 0 || repeats >= 20 {
			w.Errorf("the nodes sent %d bytes, where the bodies and one mask take %d", sent.Load(), params.WholeDownloadBytes())
		}
		if got := must.Get(w.bank(1).Fetch(w.Context(), 1, wait)).Bytes; got != params.WholeDownloadBytes() {
			w.Errorf("a fetch reports %d bytes, want %d", got, params.WholeDownloadBytes())
		}
	})
}
