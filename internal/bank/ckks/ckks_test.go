package ckks

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func smallKey(profile plan.Profile) *Key {
	return newTestKey(plan.Request{Profile: profile, Parameters: 20_000, Bound: 8, TotalWeight: 1e6})
}

func TestEveryBankGetsTheSameFloats(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := smallKey(profile)
		a := runRound(k, []uint64{5, 7}, uniform)
		want := must.Get(a.decrypt(k))

		other := must.Get(ParseKey(k.Marshal()))
		if other.ID() != k.ID() || smallKey(profile).ID() == k.ID() {
			t.Error("the id does not name the key")
		}
		got, size := make([]float32, len(want)), k.params.ShrunkBytes()
		d := thisRound(other).NewDecryptor(a.banks)
		var workers sync.WaitGroup
		for i, share := range slices.Collect(slices.Chunk(got, k.plan.ValuesPerCiphertext)) {
			workers.Go(func() {
				if err := d.Decrypt(share, i, a.shrunk[i*size:][:size]); err != nil {
					t.Error(err)
				}
			})
		}
		workers.Wait()
		if !slices.Equal(got, want) {
			t.Error("two banks decrypted different values")
		}
	})
}

func TestDecryptionCatchesAccidents(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := smallKey(profile)
		a := runRound(k, []uint64{5, 7, 9}, uniform)
		size := k.params.ShrunkBytes()
		damaged := slices.Clone(a.shrunk)
		for end := size; end <= len(damaged); end += size {
			clear(damaged[end-100 : end])
		}
		swapped := slices.Clone(a.banks)
		swapped[0].Weight, swapped[2].Weight = 9, 5
		otherPlan := k.Plan()
		otherPlan.TotalWeight--
		decrypt := func(r *Round, banks []Contributor, shrunk []byte) error {
			_, err := decryptUpdate(r.NewDecryptor(banks), shrunk)
			return err
		}
		r := thisRound(k)
		for name, err := range map[string]error{
			"wrong secret":    decrypt(thisRound(smallKey(profile)), a.banks, a.shrunk),
			"wrong plan":      decrypt(thisRound(must.Get(ImportKey(otherPlan, k.secret))), a.banks, a.shrunk),
			"wrong model":     decrypt(thisRound(modelKey(k, 1)), a.banks, a.shrunk),
			"wrong round":     decrypt(k.Round(testRound+1), a.banks, a.shrunk),
			"missing bank":    decrypt(r, a.banks[1:], a.shrunk),
			"swapped weights": decrypt(r, swapped, a.shrunk),
			"wrong order":     decrypt(r, a.banks, slices.Concat(a.shrunk[size:], a.shrunk[:size])),
			"damaged end":     decrypt(r, a.banks, damaged),
			"zeros":           decrypt(r, a.banks, make([]byte, len(a.shrunk))),
		} {
			if !errors.Is(err, ErrWrongSum) {
				t.Errorf("%s: got %v", name, err)
			}
		}
		for _, banks := range [][]Contributor{nil, {{Bank: "a", Weight: math.MaxUint64}, {Bank: "b", Weight: 22}}} {
			if decrypt(r, banks, a.shrunk) == nil {
				t.Errorf("%v was accepted", banks)
			}
		}
	})
}

func TestEncryptRefusesBadInput(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := smallKey(profile)
		e, dst := thisRound(k).NewEncryptor("bank", 1), make([]byte, k.params.UploadBytes())
		values := make([]float32, k.plan.ValuesPerCiphertext)
		for name, err := range map[string]error{
			"short share": e.Encrypt(dst, 0, values[1:]),
			"long share":  e.Encrypt(dst, k.params.Ciphertexts()-1, values),
			"index":       e.Encrypt(dst, k.params.Ciphertexts(), nil),
			"no weight":   thisRound(k).NewEncryptor("bank", 0).Encrypt(dst, 0, values),
			"too heavy":   thisRound(k).NewEncryptor("bank", k.params.MaxWeight()+1).Encrypt(dst, 0, values),
			"buffer":      e.Encrypt(dst[1:], 0, values),
		} {
			if err == nil {
				t.Errorf("%s: accepted", name)
			}
		}
		for _, bad := range []float32{float32(math.NaN()), float32(math.Inf(1)), -math.Nextafter32(8, 9)} {
			values[17] = bad
			if err := e.Encrypt(dst, 0, values); err == nil || !strings.Contains(err.Error(), "parameter 17") {
				t.Errorf("%v: got %v", bad, err)
			}
		}
	})
}

func TestRandomnessIsFresh(t *testing.T) {
	forProfiles(t, func(t *testing.T, profile plan.Profile) {
		k := smallKey(profile)
		values := make([]float32, k.plan.ValuesPerCiphertext)
		seen := map[string]bool{}
		for range 3 {
			dst := make([]byte, k.params.UploadBytes())
			if err := thisRound(k).NewEncryptor("bank", 1).Encrypt(dst, 0, values); err != nil {
				t.Fatal(err)
			}
			for chunk := range slices.Chunk(dst, 32) {
				if seen[string(chunk)] {
					t.Fatalf("%x appears twice", chunk)
				}
				seen[string(chunk)] = true
			}
		}
	})
}

func TestParseKeyRefusesAnInsecurePlan(t *testing.T) {
	k := smallKey(plan.Compact)
	weak := k.Plan()
	weak.Residue.Degree = 1024
	file := slices.Concat(k.file[:1+secretBytes], must.Get(json.Marshal(weak)))
	_, err := ParseKey(pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: file}))
	if err == nil || !strings.Contains(err.Error(), "128-bit") {
		t.Errorf("got %v", err)
	}
}

func TestPrintingAKeyHidesIt(t *testing.T) {
	k := smallKey(plan.Compact)
	if got, want := fmt.Sprintf("%+v", k), fmt.Sprintf("key %x", k.ID()); got != want {
		t.Errorf("got %q", got)
	}
}

func FuzzParseKey(f *testing.F) {
	for _, profile := range profiles {
		f.Add(smallKey(profile).file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		text := pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: file})
		k, err := ParseKey(text)
		if err != nil {
			return
		}
		if !bytes.Equal(k.Marshal(), text) {
			t.Fatal("the key did not survive")
		}
		values := make([]float32, min(k.plan.Parameters, k.plan.ValuesPerCiphertext))
		if err := thisRound(k).NewEncryptor("bank", 1).Encrypt(make([]byte, k.params.UploadBytes()), 0, values); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzDecrypt(f *testing.F) {
	keys := []*Key{smallKey(plan.Standard), smallKey(plan.Compact)}
	f.Add(uint8(0), 0, 0, uint64(1), []byte{0xff})
	f.Add(uint8(1), 1, 0, uint64(1000), []byte{1, 2, 3})
	f.Add(uint8(1), -1, 1, uint64(0), []byte{0})
	f.Fuzz(func(t *testing.T, which uint8, index, missing int, weight uint64, motif []byte) {
		k := keys[which%2]
		if len(motif) == 0 {
			return
		}
		size := k.params.ShrunkBytes()
		shrunk := bytes.Repeat(motif, size/len(motif)+1)[:size-missing&7]
		values := make([]float32, k.plan.ValuesPerCiphertext)
		err := thisRound(k).NewDecryptor([]Contributor{{Bank: "bank", Weight: weight}}).Decrypt(values, index, shrunk)
		for _, v := range values {
			if !(math.Abs(float64(v)) <= k.plan.Bound) || err != nil && v != 0 {
				t.Fatalf("wrote %v, with error %v", v, err)
			}
		}
	})
}
