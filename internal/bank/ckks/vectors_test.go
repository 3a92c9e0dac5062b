package ckks

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// The vectors are those of the specification, and those that each release had.
func TestDocumentedVectors(t *testing.T) {
	kept := must.Get(filepath.Glob("../../../testdata/releases/*/ciphertexts.md"))
	for _, page := range append(kept, "../../../docs/ciphertexts.md") {
		t.Run(filepath.Base(filepath.Dir(page)), func(t *testing.T) {
			checkArithmetic(t, page)
			checkCompactKey(t, page)
			checkStandardKey(t, page)
		})
	}
}

// readVectors decodes the nth JSON block of a page.
func readVectors(t *testing.T, page string, n int, vectors any) {
	t.Helper()
	blocks := regexp.MustCompile("(?s)```json(.*?)```").
		FindAllSubmatch(must.Get(os.ReadFile(page)), -1)
	if err := json.Unmarshal(blocks[n][1], vectors); err != nil {
		t.Fatal(err)
	}
}

// wantField compares what the code gives with a field of the specification.
func wantField(t *testing.T, name string, got, documented any) {
	t.Helper()
	if text := must.Get(json.Marshal(got)); !bytes.Equal(text, must.Get(json.Marshal(documented))) {
		t.Errorf("%q should be %s", name, text)
	}
}

// toNinePlaces returns the first two values and the last, rounded as in the specification.
func toNinePlaces(values []float64) (rounded []float64) {
	for _, v := range []float64{values[0], values[1], values[len(values)-1]} {
		rounded = append(rounded, math.Round(v*1e9)/1e9)
	}
	return rounded
}

func checkArithmetic(t *testing.T, page string) {
	var vectors [2]struct {
		Format              residue.Literal
		Index               int
		Weight              uint64
		Fingerprint         residue.Fingerprint
		Upload, Sum, Shrunk string
	}
	readVectors(t, page, 0, &vectors)
	for _, v := range vectors {
		p, upload := must.Get(residue.New(v.Format)), must.Get(hex.DecodeString(v.Upload))
		wantField(t, "fingerprint", must.Get(p.Check(v.Index, upload)), v.Fingerprint)
		sum := p.NewSum(v.Index, 1)
		sum.Add(upload, v.Weight)
		sum.Add(upload, v.Weight)
		wantField(t, "sum", hex.EncodeToString(sum.Bytes()), v.Sum)
		wantField(t, "shrunk", hex.EncodeToString(must.Get(p.Shrink(sum.Bytes(), 2*v.Weight))), v.Shrunk)
	}
}

// keyVector has what both profiles' vectors have.
type keyVector struct {
	Plan          json.RawMessage
	ID, Bank      string
	Round, Weight uint64
	Index         int
	Values        []float64
}

// open returns the vector's round, and the download that it decrypts.
func (v keyVector) open(t *testing.T) (*Round, []byte) {
	file := bytes.NewBuffer([]byte{keyVersion})
	for b := range byte(secretBytes) {
		file.WriteByte(b)
	}
	must.Do(json.Compact(file, v.Plan))
	k := must.Get(newKey(file.Bytes()))
	wantField(t, "id", hex.EncodeToString(k.id[:]), v.ID)
	shrunk := make([]byte, k.params.ShrunkBytes())
	for at := range shrunk {
		shrunk[at] = byte(at % 251)
	}
	return k.Round(v.Round), shrunk
}

func checkCompactKey(t *testing.T, page string) {
	var v struct {
		keyVector
		Nonce                      string
		Key, Mask, Product, Upload []uint64
	}
	readVectors(t, page, 1, &v)
	r, shrunk := v.open(t)
	k, w := r.key, r.key.workspace()
	banks := []Contributor{{v.Bank, v.Weight, [NonceBytes]byte(must.Get(hex.DecodeString(v.Nonce)))}}
	wantField(t, "key", r.keySum(banks)[:2], v.Key)
	mask := k.ring().NewPoly()
	k.ring().INTT(r.mask(w, v.Index), mask)
	wantField(t, "mask", mask.Coeffs[0][:2], v.Mask)

	e := r.newEncryptor(v.Weight)
	e.secret = k.transformKey(r.keySum(banks), 1)
	wantField(t, "product", r.timesMask(w, v.Index, e.secret)[:2], v.Product)
	upload := make([]byte, k.params.UploadBytes())
	must.Do(e.Encrypt(upload, v.Index, slices.Repeat([]float32{0.5}, k.plan.ValuesPerCiphertext)))
	wantField(t, "upload", body(k, upload)[:2], v.Upload)

	if err := r.NewDecryptor(banks).decryptCompact(w, v.Index, shrunk); err != ErrWrongSum {
		t.Fatalf("the check slots of a made-up download gave %v", err)
	}
	wantField(t, "values", toNinePlaces(w.values), v.Values)
}

func checkStandardKey(t *testing.T, page string) {
	var v struct {
		keyVector
		Key     []int64
		Marker  float64
		Rounded []float64
	}
	readVectors(t, page, 2, &v)
	r, shrunk := v.open(t)
	k, w := r.key, r.key.workspace()
	s := k.liftRing.NewPoly()
	r.secretKey(k.liftRing, s, v.Index)
	k.liftRing.IMForm(s, s)
	wantField(t, "key", untransform(k.liftRing, s)[:12], v.Key)
	wantField(t, "marker", r.NewEncryptor(v.Bank, v.Weight).markers[v.Index], v.Marker)

	d := r.NewDecryptor([]Contributor{{Bank: v.Bank, Weight: v.Weight}})
	must.Do(d.openStandard(w, v.Index, shrunk))
	wantField(t, "values", toNinePlaces(w.values), v.Values)
	d.markers[v.Index] = w.values[k.plan.ValuesPerCiphertext] // A made-up download has a wrong marker.
	must.Do(d.decryptStandard(w, v.Index, shrunk))
	wantField(t, "rounded", toNinePlaces(w.values), v.Rounded)
}

func TestDocumentedVectorOfDifferences(t *testing.T) {
	var v struct {
		keyVector
		Shapes               [][]int
		Nonce, Flags, Digest string
		Singles              string
		Key, Product, Upload []uint64
		Limit                int64
		Steps                []float32
		Fingerprint          residue.Fingerprint
	}
	readVectors(t, "../../../docs/ciphertexts.md", 3, &v)
	r, madeUp := v.open(t)
	k, w := r.key, new(narrowWorkspace)
	banks := []Contributor{{v.Bank, v.Weight, [NonceBytes]byte(must.Get(hex.DecodeString(v.Nonce)))}}
	e, d := r.newEncryptor(v.Weight), r.NewDecryptor(banks)
	e.setKey(r.keySum(banks))
	r.narrowProduct(w, v.Index, e.narrowKey)
	wantField(t, "key", r.keySum(banks)[:2], v.Key)
	wantField(t, "product", []uint32{w.product[0] % plan.NarrowPrime, w.product[1] % plan.NarrowPrime}, v.Product)
	wantField(t, "limit", k.plan.NoiseLimit(1), v.Limit)
	wantField(t, "fingerprint", must.Get(k.params.Check(v.Index, madeUp)), v.Fingerprint)

	var layout model.Layout
	for _, shape := range v.Shapes {
		layout = append(layout, model.Tensor{Shape: shape})
	}
	each := k.plan.ValuesPerCiphertext
	moves, base, steps := make([]float32, each), make([]float32, each), make([]float32, each)
	for j := range each {
		if j >= 1500 && j < 3500 && (j >= 2500 || j%3 != 0) {
			moves[j] = 1.0 / 4096
		}
		base[j] = float32(j % 3)
	}
	upload := make([]byte, k.params.UploadBytes())
	must.Do(e.EncryptMoves(upload, v.Index, NewRows(layout), moves, base))
	wantField(t, "upload", []int{int(upload[0]), int(upload[1])}, v.Upload)
	flags := ""
	for _, m := range must.Get(movementsOf(&k.plan, NewRows(layout).Blocks(v.Index*each, each), moves, base)) {
		flags += map[bool]string{false: "0", true: "1"}[m.raises(&k.plan)]
	}
	wantField(t, "flags", flags, v.Flags)
	finer, singles := k.plan, make([]byte, 90+310)
	finer.RowFlags, finer.ZeroFlags = 90, 310
	f := flagged{&finer, NewRows(layout), r.number, v.Index * each, base}
	for i, isRaised := range f.singleFlags(moves) {
		if isRaised {
			singles[i] = 1
		}
	}
	wantField(t, "singles", fmt.Sprintf("%x", sha256.Sum256(singles)), v.Singles)
	must.Do(d.DecryptSteps(steps, v.Index, NewRows(layout), must.Get(k.params.Shrink(upload, v.Weight)), base))
	wantField(t, "steps", steps[1499:1503], v.Steps)
	digest := sha256.Sum256(model.Memory(steps))
	wantField(t, "digest", hex.EncodeToString(digest[:]), v.Digest)
}
