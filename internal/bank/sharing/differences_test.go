package sharing

import (
	"math"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestHoldersUnmaskDifferences(t *testing.T) {
	layout := model.Flat(1024)
	f := federationFor(plan.Request{Profile: plan.Compact, Differences: true}.ForLayout(layout))
	rows, params := ckks.NewRows(layout), f.key.Params()
	moves, base := append(slices.Repeat([]float32{0.25}, 512), make([]float32, 512)...), slices.Repeat([]float32{1}, 1024)
	var uploads []*upload
	sum := params.NewSum(0, 1)
	for _, bank := range []round.Bank{"a", "b", "c"} {
		encryptor, envelope, err := NewEncryptor(f.key, f.use, f.of(bank, light))
		must.Do(err)
		u := &upload{Envelope: envelope, ciphertexts: make([]byte, params.UploadBytes())}
		must.Do(encryptor.EncryptMoves(u.ciphertexts, 0, rows, moves, base))
		sum.Add(u.ciphertexts, light)
		uploads = append(uploads, u)
	}
	banks, sums := f.sums(uploads, func(int, ckks.UploadKey) {})
	d := must.Get(NewDecryptor(f.key, f.use, &record.Manifest{Round: testRound, Banks: banks, KeySums: sums[2:9]}))
	steps := make([]float32, 1024)
	must.Do(d.DecryptSteps(steps, 0, rows, must.Get(params.Shrink(sum.Bytes(), 3*light)), base))
	for i, step := range steps {
		if math.Abs(float64(step-moves[i])) > 1e-3 || moves[i] == 0 && step != 0 {
			t.Fatalf("step %d is %g, want %g", i, step, moves[i])
		}
	}

	if checks := len(uploads[0].Header.Checks[0]); checks != 5 {
		t.Errorf("%d checks of 30 bits are too few for a share", checks)
	}
	shares := must.Get(f.key.Split(make(ckks.UploadKey, 4096), 4, 10))
	shares[9][7] = (shares[9][7] + 1) % plan.NarrowPrime
	e := must.Get(Enclose(must.Get(CharterOf(f.key)), f.of("a", light), shares))
	if _, err := f.seats[0].UnsealShare(e.Header.Header, e.Sealed[0]); err == nil {
		t.Error("shares that lie on no polynomial were accepted")
	}
}
