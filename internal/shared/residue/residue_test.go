package residue

import (
	"bytes"
	"encoding/json"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

var formats = map[string]Literal{
	"two primes": {
		Degree:      64,
		Primes:      []uint64{1099511480321, 1099510890497},
		BodyBits:    23,
		MaskBits:    31,
		Ciphertexts: 5,
		MaxWeight:   1 << 38,
		FullWeight:  1 << 42,
	},
	"one prime": {
		Degree: 64, Primes: []uint64{70368743669761}, BodyBits: 17, MaskBits: 25, Ciphertexts: 5, MaxWeight: 1 << 33,
	},
	"paired": {
		Degree:      64,
		Primes:      []uint64{1099511480321, 1099510890497},
		Paired:      true,
		BodyBits:    20,
		MaskBits:    28,
		Ciphertexts: 5,
		MaxWeight:   1 << 38,
		FullWeight:  1 << 45,
	},
	"common mask": {
		Degree: 64, Primes: []uint64{8388593}, CommonMask: true, BodyBits: 16, Ciphertexts: 5, MaxWeight: 1 << 33,
	},
	"widest": {
		Degree:      32,
		Primes:      []uint64{72057594037641217},
		CommonMask:  true,
		BodyBits:    46,
		Ciphertexts: 5,
		MaxWeight:   1 << 55,
	},
	"narrowest": {Degree: 16, Primes: []uint64{40961}, BodyBits: 4, MaskBits: 4, Ciphertexts: 5, MaxWeight: 40960},
}

func forFormats(t *testing.T, test func(*testing.T, *Params, *rand.Rand)) {
	for name, lit := range formats {
		t.Run(name, func(t *testing.T) { test(t, must.Get(New(lit)), rand.New(rand.NewPCG(1, 2))) })
	}
}

// update is an upload, with the residues that it stands for, row after row.
type update struct {
	upload []byte
	rows   [][]uint64
}

func randomUpdate(p *Params, random *rand.Rand) update {
	var u update
	for range p.Ciphertexts() {
		var sent [][]uint64
		for _, r := range p.rows {
			values := randomRow(p, r.q, random)
			sent = append(sent, slices.Clone(values))
			u.rows = append(u.rows, values)
		}
		if p.lit.Paired {
			for n, merged := range u.rows[len(u.rows)-len(p.rows):] {
				partner := randomRow(p, p.rows[n].q, random)
				sent = append(sent, partner)
				addHalfTurned(merged, partner, p.rows[n].q)
			}
		}
		ciphertext := make([]byte, p.UploadBytes())
		p.PackUpload(ciphertext, sent)
		u.upload = append(u.upload, ciphertext...)
	}
	return u
}

func randomRow(p *Params, q uint64, random *rand.Rand) []uint64 {
	values := make([]uint64, p.lit.Degree)
	for i := range values {
		values[i] = []uint64{0, q - 1, random.Uint64N(q), random.Uint64N(q)}[random.IntN(4)]
	}
	return values
}

// addHalfTurned adds b*X^(N/2) to a, modulo X^N + 1.
func addHalfTurned(a, b []uint64, q uint64) {
	for i, x := range b {
		power := i + len(b)/2
		if power >= len(b) {
			power, x = power-len(b), q-x
		}
		a[power] = (a[power] + x) % q
	}
}

// sumRows unpacks a sum, row after row.
func sumRows(p *Params, sum []byte) (rows [][]uint64) {
	for ciphertext := range slices.Chunk(sum, p.SumBytes()) {
		for _, r := range p.rows {
			values := make([]uint64, p.lit.Degree)
			unpack(values, r.parts[0].packed(ciphertext), r.width)
			rows = append(rows, values)
		}
	}
	return rows
}

func bigInt(x uint64) *big.Int { return new(big.Int).SetUint64(x) }

func TestSumMatchesBigIntegers(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, random *rand.Rand) {
		weights := []uint64{1, p.MaxWeight(), 0, math.MaxUint64, random.Uint64(), 12345}
		sum := p.NewSum(0, p.Ciphertexts())
		var updates []update
		for _, w := range weights {
			u := randomUpdate(p, random)
			updates = append(updates, u)
			sum.Add(u.upload, w)
		}
		for n, values := range sumRows(p, sum.Bytes()) {
			for i, got := range values {
				want := new(big.Int)
				for bank, u := range updates {
					term := bigInt(u.rows[n][i])
					if !p.lit.CommonMask {
						term.Mul(term, bigInt(weights[bank]))
					}
					want.Add(want, term)
				}
				want.Mod(want, bigInt(p.rows[n%len(p.rows)].q))
				if got != want.Uint64() {
					t.Fatalf("row %d, column %d is %d, want %d", n, i, got, want)
				}
			}
		}
	})
}

func TestOrderLeavesNoTrace(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, random *rand.Rand) {
		a, b, c := randomUpdate(p, random).upload, randomUpdate(p, random).upload, randomUpdate(p, random).upload
		plain, winding := p.NewSum(0, p.Ciphertexts()), p.NewSum(0, p.Ciphertexts())
		plain.Add(a, 3)
		plain.Add(b, 999)
		plain.Add(c, 77)
		winding.Add(b, 999)
		winding.Bytes()
		winding.Add(c, 77)
		winding.Add(a, 3)
		if !bytes.Equal(plain.Bytes(), winding.Bytes()) {
			t.Error("the sums differ")
		}
	})
}

func TestSumsOfGroupsAddUpExactly(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, random *rand.Rand) {
		direct, merged := p.NewSum(0, p.Ciphertexts()), p.NewSum(0, p.Ciphertexts())
		for range 3 {
			group := p.NewSum(0, p.Ciphertexts())
			for range 4 {
				upload, weight := randomUpdate(p, random).upload, 1+random.Uint64N(1000)
				group.Add(upload, weight)
				direct.Add(upload, weight)
			}
			merged.AddSum(group.Bytes())
		}
		if !bytes.Equal(direct.Bytes(), merged.Bytes()) {
			t.Error("the sums differ")
		}
	})
}

func TestShrinkMatchesBigIntegers(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, random *rand.Rand) {
		sum := p.NewSum(0, 1)
		sum.Add(randomUpdate(p, random).upload[:p.UploadBytes()], 12345)
		for _, total := range []uint64{1, 300, p.MaxWeight()} {
			body, mask := make([]uint64, p.lit.Degree), make([]uint64, p.lit.Degree)
			if err := p.UnpackShrunk(body, mask, must.Get(p.Shrink(sum.Bytes(), total))); err != nil {
				t.Fatal(err)
			}
			polynomials := slices.Collect(slices.Chunk(sumRows(p, sum.Bytes()), len(p.lit.Primes)))
			gain := must.Get(p.Gain(total))
			if !slices.Equal(body, exactShrink(p, polynomials[0], gain, p.lit.BodyBits)) ||
				!p.lit.CommonMask && !slices.Equal(mask, exactShrink(p, polynomials[1], gain, p.lit.MaskBits)) {
				t.Errorf("total weight %d: the download is not the rounded sum", total)
			}
		}
	})
}

// exactShrink is round(2^width * gain * x / Q), for each x that rows represent.
func exactShrink(p *Params, rows [][]uint64, gain uint64, width int) (out []uint64) {
	modulus := big.NewInt(1)
	for _, q := range p.lit.Primes {
		modulus.Mul(modulus, bigInt(q))
	}
	for i := range p.lit.Degree {
		x := new(big.Int)
		for n, q := range p.lit.Primes {
			rest := new(big.Int).Div(modulus, bigInt(q))
			term := new(big.Int).ModInverse(rest, bigInt(q))
			x.Add(x, term.Mul(term, rest).Mul(term, bigInt(rows[n][i])))
		}
		x.Mul(x, bigInt(gain)).Mod(x, modulus).Lsh(x, uint(width)+1).Div(x, modulus)
		out = append(out, (x.Uint64()+1)>>1&(1<<width-1))
	}
	return out
}

func TestShardsMakeTheWhole(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, random *rand.Rand) {
		upload := randomUpdate(p, random).upload
		whole := p.NewSum(0, p.Ciphertexts())
		whole.Add(upload, 9)
		var shrunk []byte
		var pieces, sums Fingerprint
		for _, run := range [][2]int{{0, 2}, {2, 3}} {
			piece := upload[run[0]*p.UploadBytes():][:run[1]*p.UploadBytes()]
			shard := p.NewSum(run[0], run[1])
			shard.Add(piece, 9)
			pieces = p.AddScaled(pieces, must.Get(p.Check(run[0], piece)), 1)
			sums = p.AddScaled(sums, must.Get(p.SumFingerprint(run[0], shard.Bytes())), 1)
			shrunk = append(shrunk, must.Get(p.Shrink(shard.Bytes(), 9))...)
		}
		if pieces != must.Get(p.Check(0, upload)) || sums != p.AddScaled(Fingerprint{}, pieces, 9) {
			t.Error("the shards' fingerprints do not add up")
		}
		if !bytes.Equal(shrunk, must.Get(p.Shrink(whole.Bytes(), 9))) {
			t.Error("the shards' downloads do not concatenate")
		}
	})
}

// No tolerance could see these: the bank has one part in 2^32 of the weight.
func TestFingerprintSeesTheLightestBank(t *testing.T) {
	for _, name := range []string{"paired", "common mask"} {
		p, random := must.Get(New(formats[name])), rand.New(rand.NewPCG(3, 4))
		giant, light := randomUpdate(p, random).upload, randomUpdate(p, random).upload
		size := p.UploadBytes()
		receipts := p.AddScaled(must.Get(p.Check(0, light)), must.Get(p.Check(0, giant)), 1<<32-1)

		halfFolded := slices.Clone(light)
		clear(halfFolded[len(light)/2:])
		halfOfOne := slices.Clone(light)
		clear(halfOfOne[size/2 : size])
		cases := map[string][][]byte{
			"once":        {light},
			"missing":     {},
			"doubled":     {light, light},
			"half folded": {halfFolded},
			"half of one": {halfOfOne},
			"swapped":     {slices.Concat(light[size:2*size], light[:size], light[2*size:])},
		}
		for miscount, folded := range cases {
			sum := p.NewSum(0, p.Ciphertexts())
			sum.Add(giant, 1<<32-1)
			for _, upload := range folded {
				sum.Add(upload, 1)
			}
			got := must.Get(p.SumFingerprint(0, sum.Bytes()))
			for n := range got {
				if (got[n] == receipts[n]) != (miscount == "once") {
					t.Errorf("%s, %s: scalar %d of %v against %v", name, miscount, n, got, receipts)
				}
			}
		}
	}
}

func TestEveryResidueIsChecked(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, _ *rand.Rand) {
		for _, r := range p.rows {
			for i := range p.lit.Degree {
				sum := make([]byte, p.SumBytes())
				setField(sum[r.parts[0].at:], i, r.width, r.q)
				_, fingerprintErr := p.SumFingerprint(0, sum)
				if _, err := p.Shrink(sum, 1); err == nil || fingerprintErr == nil {
					t.Fatalf("a sum with q in column %d was accepted", i)
				}
			}
			for _, pt := range r.parts {
				for i := range pt.count {
					upload := make([]byte, p.UploadBytes())
					setField(upload[pt.at:], i, r.width, r.q)
					if _, err := p.Check(0, upload); err == nil {
						t.Fatalf("an upload beyond q in column %d was accepted", i)
					}
				}
			}
		}
	})
}

func setField(packed []byte, i, width int, value uint64) {
	for bit := range width {
		packed[(i*width+bit)/8] |= byte(value>>bit&1) << ((i*width + bit) % 8)
	}
}

func TestBadRunsAreRefused(t *testing.T) {
	forFormats(t, func(t *testing.T, p *Params, _ *rand.Rand) {
		size := p.UploadBytes()
		for _, run := range [][2]int{
			{0, 0}, {0, size - 1}, {0, size + 1}, {-1, size}, {5, size}, {4, 2 * size}, {math.MaxInt, size},
		} {
			if _, err := p.Check(run[0], make([]byte, run[1])); err == nil {
				t.Errorf("%d bytes at index %d were accepted", run[1], run[0])
			}
		}
		for _, total := range []uint64{0, p.MaxWeight() + 1} {
			if _, err := p.Shrink(make([]byte, p.SumBytes()), total); err == nil {
				t.Errorf("a total weight of %d was accepted", total)
			}
		}
	})
}

func TestBadFormatsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Literal){
		"degree":       func(l *Literal) { l.Degree = 48 },
		"no primes":    func(l *Literal) { l.Primes = nil },
		"composite":    func(l *Literal) { l.Primes = []uint64{1<<40 - 1} },
		"equal primes": func(l *Literal) { l.Primes = []uint64{l.Primes[0], l.Primes[0]} },
		"wide prime":   func(l *Literal) { l.Primes = []uint64{1<<61 - 1} },
		"common mask":  func(l *Literal) { l.CommonMask = true },
		"no mask":      func(l *Literal) { l.MaskBits = 0 },
		"half a limit": func(l *Literal) { l.LightBanks = 3 },
		"widths":       func(l *Literal) { l.BodyBits = l.MaskBits + 1 },
		"empty":        func(l *Literal) { l.Ciphertexts = 0 },
		"weight":       func(l *Literal) { l.MaxWeight = 1 << 41 },
	} {
		lit := formats["two primes"]
		change(&lit)
		if _, err := New(lit); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzCheck(f *testing.F) {
	params := []*Params{
		must.Get(New(formats["paired"])), must.Get(New(formats["common mask"])), must.Get(New(formats["narrowest"])),
	}
	for i, p := range params {
		f.Add(uint8(i), 1, uint64(7), randomUpdate(p, rand.New(rand.NewPCG(5, 6))).upload[:p.UploadBytes()])
		f.Add(uint8(i), 0, uint64(1), make([]byte, p.SumBytes()))
	}
	f.Fuzz(func(t *testing.T, format uint8, first int, weight uint64, data []byte) {
		p := params[int(format)%len(params)]
		_, malformed := p.SumFingerprint(0, data)
		if _, err := p.Shrink(data, 1); (err == nil) != (malformed == nil) {
			t.Fatalf("Shrink says %v, SumFingerprint says %v", err, malformed)
		}
		fingerprint, err := p.Check(first, data)
		if err != nil {
			return
		}
		sum := p.NewSum(first, len(data)/p.UploadBytes())
		sum.Add(data, weight)
		if must.Get(p.SumFingerprint(first, sum.Bytes())) != p.AddScaled(Fingerprint{}, fingerprint, weight) {
			t.Fatal("an accepted upload folds to another fingerprint")
		}
	})
}

func FuzzFingerprintText(f *testing.F) {
	p := must.Get(New(formats["one prime"]))
	f.Add([]byte(`"ffffffffffffffff0123456789abcdef"`))
	f.Add([]byte(`"00"`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var got, again Fingerprint
		if json.Unmarshal(text, &got) != nil {
			return
		}
		if err := json.Unmarshal(must.Get(json.Marshal(got)), &again); err != nil || again != got {
			t.Fatalf("%v came back as %v, %v", got, again, err)
		}
		if sum := p.AddScaled(got, got, math.MaxUint64); max(sum[0], sum[1]) >= p.lit.Primes[0] {
			t.Fatalf("%v is not reduced", sum)
		}
	})
}
