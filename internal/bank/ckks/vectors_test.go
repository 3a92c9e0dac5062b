package ckks

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// readVectors decodes the nth JSON block of the specification.
func readVectors(t *testing.T, n int, vectors any) {
	t.Helper()
	blocks := regexp.MustCompile("(?s)```json(.*?)```").FindAllSubmatch(must.Get(os.ReadFile("../../../docs/ciphertexts.md")), -1)
	if err := json.Unmarshal(blocks[n][1], vectors); err != nil {
		t.Fatal(err)
	}
}

func TestDocumentedArithmetic(t *testing.T) {
	var vectors [2]struct {
		Format              residue.Literal
		Index               int
		Weight              uint64
		Fingerprint         residue.Fingerprint
		Upload, Sum, Shrunk string
	}
	readVectors(t, 0, &vectors)
	for i, v := range vectors {
		p, upload := must.Get(residue.New(v.Format)), must.Get(hex.DecodeString(v.Upload))
		if got := must.Get(p.Check(v.Index, upload)); got != v.Fingerprint {
			t.Errorf("vector %d: fingerprint %v", i, got)
		}
		sum := p.NewSum(v.Index, 1)
		sum.Add(upload, v.Weight)
		if got := hex.EncodeToString(sum.Bytes()); got != v.Sum {
			t.Errorf("vector %d: sum %s", i, got)
		}
		if got := hex.EncodeToString(must.Get(p.Shrink(sum.Bytes(), v.Weight))); got != v.Shrunk {
			t.Errorf("vector %d: shrunk %s", i, got)
		}
	}
}

func TestDocumentedKeys(t *testing.T) {
	var vectors [2]struct {
		Plan          json.RawMessage
		ID, Bank      string
		Round, Weight uint64
		Index         int
		Key           []int64
		Marker        float64
		Values        [3]float64
	}
	readVectors(t, 1, &vectors)
	for i, v := range vectors {
		file := bytes.NewBuffer([]byte{keyVersion})
		for b := range byte(secretBytes) {
			file.WriteByte(b)
		}
		if err := json.Compact(file, v.Plan); err != nil {
			t.Fatal(err)
		}
		k := must.Get(newKey(file.Bytes()))
		if got := hex.EncodeToString(k.id[:]); got != v.ID {
			t.Errorf("vector %d: id %s", i, got)
		}
		s := k.liftRing.NewPoly()
		k.secretKey(k.liftRing, s, v.Round, v.Index, 0)
		k.liftRing.IMForm(s, s)
		if got := untransform(k.liftRing, s)[:12]; !slices.Equal(got, v.Key) {
			t.Errorf("vector %d: key %v", i, got)
		}
		if got := k.NewEncryptor(v.Round, v.Bank).markers[v.Index]; got != v.Marker {
			t.Errorf("vector %d: marker %v", i, got)
		}

		shrunk := make([]byte, k.params.ShrunkBytes())
		for at := range shrunk {
			shrunk[at] = byte(at % 251)
		}
		d := k.NewDecryptor(v.Round, []Contributor{{v.Bank, v.Weight}})
		w := d.workspace()
		if err := d.open(w, v.Index, shrunk); err != nil {
			t.Fatal(err)
		}
		for n, at := range []int{0, 1, k.plan.ValuesPerCiphertext} {
			if math.Abs(w.values[at]-v.Values[n]) > 1e-8 {
				t.Errorf("vector %d: value %d is %v", i, at, w.values[at])
			}
		}
	}
}
