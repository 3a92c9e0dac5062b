package sharing

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

const testRound, normLimit, heavy, light = 7, 200, 1_000_000, 1000

// federation has ten holders, and one heavy bank among light ones.
type federation struct {
	key   *ckks.Key
	use   *ckks.Round
	seats []*Seat
	kits  *roundtest.Federation
}

func newFederation(parameters int) *federation {
	return federationFor(plan.Request{
		Profile: plan.Compact, Parameters: parameters, Bound: 8, Tolerance: 1e-3, NormLimit: normLimit,
	})
}

func federationFor(request plan.Request) *federation {
	roster := append(residue.Roster{{Least: heavy, Cap: heavy}},
		slices.Repeat(residue.Roster{{Least: light, Cap: light}}, 4)...)
	var all []*Keys
	var cards []holders.Card
	for i := range 10 {
		seed := make([]byte, SeedBytes)
		rand.Read(seed)
		all = append(all, must.Get(NewKeys(seed)))
		cards = append(cards, all[i].Card(fmt.Sprint("holder-", i)))
	}
	key := must.Get(must.Get(ckks.GenerateKey(must.Get(plan.New(request.ForRoster(roster, 3))))).
		WithHolders(must.Get(NewPanel(cards, 7))))
	f := &federation{key: must.Get(ckks.ParseKey(key.Marshal())), kits: roundtest.New()}
	f.use = f.key.Round(testRound)
	for _, keys := range all {
		f.seats = append(f.seats, must.Get(keys.Sit(must.Get(CharterOf(f.key)), "", testRound)))
	}
	return f
}

type upload struct {
	*holders.Envelope
	key         ckks.UploadKey
	ciphertexts []byte
}

func (f *federation) of(bank round.Bank, weight uint64) Upload {
	return Upload{Round: testRound, Bank: f.kits.Bank(bank), Weight: weight, Terms: round.Terms{Quorum: 3}}
}

// encrypt declares one weight and applies another, as a cheat could.
func (f *federation) encrypt(bank round.Bank, declared, applied uint64, values []float32) *upload {
	encryptor, key, err := f.use.NewEncryptorWithRandomKey(applied)
	must.Do(err)
	u := &upload{Envelope: must.Get(Share(f.key, key, f.of(bank, declared))), key: key}
	for i, share := range slices.Collect(slices.Chunk(values, f.key.Plan().ValuesPerCiphertext)) {
		ciphertext := make([]byte, f.key.Params().UploadBytes())
		must.Do(encryptor.Encrypt(ciphertext, i, share))
		u.ciphertexts = append(u.ciphertexts, ciphertext...)
	}
	return u
}

// change alters the residues of an upload's first ciphertext.
func (f *federation) change(u *upload, edit func(body []uint64, prime uint64)) *upload {
	body, prime := f.key.Params().NewBody()
	f.key.Params().UnpackBody(body, u.ciphertexts[:f.key.Params().UploadBytes()])
	edit(body, prime)
	f.key.Params().PackUpload(u.ciphertexts, [][]uint64{body})
	return u
}

// parts are those of the last five holders.
func (f *federation) parts(u *upload) (map[int][]byte, error) {
	parts := map[int][]byte{}
	for _, seat := range f.seats[5:] {
		share, err := seat.UnsealShare(u.Header.Header, u.Sealed[seat.Index])
		if err != nil {
			return nil, err
		}
		parts[seat.Index] = must.Get(seat.Part(u.Header.ID(), share))
	}
	return parts, nil
}

func (f *federation) judge(u *upload, parts map[int][]byte) error {
	id, seat := u.Header.ID(), f.seats[5]
	return seat.Screen(id, u.Header.Weight, sketch.OfUpload(seat.Challenge(id), f.key.Params(), 0, u.ciphertexts), parts)
}

func (f *federation) screen(u *upload) error {
	parts, err := f.parts(u)
	if err != nil {
		return err
	}
	return f.judge(u, parts)
}

// withNorm spreads a norm evenly over the first count values.
func (f *federation) withNorm(norm float64, count int) []float32 {
	values := make([]float32, f.key.Plan().Parameters)
	for i := range count {
		values[i] = float32(norm / math.Sqrt(float64(count)) * float64(2*mathrand.IntN(2)-1))
	}
	return values
}

func TestTheScreen(t *testing.T) {
	const n = 10_000
	f := newFederation(n)
	garbage := func(body []uint64, prime uint64) {
		for i := range body {
			body[i] = mathrand.Uint64N(prime)
		}
	}
	for name, c := range map[string]struct {
		make func(weight uint64) *upload
		want string
	}{
		"zeros":                    {func(w uint64) *upload { return f.encrypt("a", w, w, f.withNorm(0, n)) }, ""},
		"at the limit":             {func(w uint64) *upload { return f.encrypt("a", w, w, f.withNorm(normLimit, n)) }, ""},
		"at the limit, and sparse": {func(w uint64) *upload { return f.encrypt("a", w, w, f.withNorm(normLimit, 640)) }, ""},
		"twice the limit": {
			func(w uint64) *upload { return f.encrypt("a", w, w, f.withNorm(2*normLimit, n)) }, "norm",
		},
		"three times its weight": {
			func(w uint64) *upload { return f.encrypt("a", w, 3*w, f.withNorm(normLimit, n)) }, "norm",
		},
		"ten times the limit": {
			func(w uint64) *upload { return f.encrypt("a", w, 4*w, f.withNorm(2.5*normLimit, n)) }, "norm",
		},
		"garbage": {
			func(w uint64) *upload { return f.change(f.encrypt("a", w, w, f.withNorm(0, n)), garbage) }, "garbage",
		},
		"garbage but for the check slots": {func(w uint64) *upload {
			return f.change(f.encrypt("a", w, w, f.withNorm(0, n)), func(body []uint64, prime uint64) {
				garbage(body[:len(body)-plan.CheckSlots], prime)
			})
		}, "norm"},
		"one check slot": {func(w uint64) *upload {
			return f.change(f.encrypt("a", w, w, f.withNorm(0, n)), func(body []uint64, prime uint64) {
				body[len(body)-1] = (body[len(body)-1] + 100) % prime
			})
		}, "garbage"},
		"another key than was shared": {func(w uint64) *upload {
			u := f.encrypt("a", w, w, f.withNorm(0, n))
			u.Envelope = f.encrypt("a", w, w, f.withNorm(0, n)).Envelope
			return u
		}, "garbage"},
	} {
		for _, weight := range []uint64{light, heavy, light, heavy} {
			err := f.screen(c.make(weight))
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s at weight %d: %v, want %q", name, weight, err, c.want)
			}
		}
	}
}

func TestAHolderChecksItsShareAlone(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	u, charter, seat := f.encrypt("a", light, light, f.withNorm(1, 100)), must.Get(CharterOf(f.key)), f.seats[0]
	shares := must.Get(f.key.Split(u.key, 4, 10))
	shares[9][4095] ^= 1
	inconsistent := must.Get(Enclose(charter, f.of("a", light), shares))
	if _, err := seat.UnsealShare(inconsistent.Header.Header, inconsistent.Sealed[0]); err == nil {
		t.Error("a holder took its share, though another's is off the polynomial")
	}
	tooHigh := must.Get(Enclose(charter, f.of("a", light), must.Get(f.key.Split(u.key, 5, 10))))
	if _, err := seat.UnsealShare(tooHigh.Header.Header, tooHigh.Sealed[0]); err == nil {
		t.Error("a holder took a share of a polynomial whose degree is too high")
	}
	// The bank lies about the checks instead, so that they look consistent.
	h := inconsistent.Header.Header
	shares[9][4095] ^= 1
	h.Checks[9] = field(q).checksOf(shares[9], field(q).checkCoefficients(h, 4096))
	shares[9][4095] ^= 1
	_, err := f.seats[9].UnsealShare(h, must.Get(seal(charter.Seats[9].SealKey, shareInfo(h.ID(), 9), encode(shares[9]))))
	if err == nil {
		t.Error("a holder took a share that does not match its checks")
	}
	if _, err := seat.UnsealShare(u.Header.Header, u.Sealed[1]); err == nil {
		t.Error("a holder unsealed another's share")
	}
}

func TestAWrongPartGivesNoVerdict(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	u := f.encrypt("a", light, light, f.withNorm(1, 100))
	parts := must.Get(f.parts(u))
	parts[6] = must.Get(f.seats[6].Part(u.Header.ID(), u.key))
	if err := f.judge(u, parts); err != ErrTooFewParts {
		t.Errorf("with four true parts and a wrong one: %v", err)
	}
	parts[0] = must.Get(f.seats[0].Part(u.Header.ID(), must.Get(f.seats[0].UnsealShare(u.Header.Header, u.Sealed[0]))))
	if err := f.judge(u, parts); err != nil {
		t.Errorf("with five true parts and a wrong one: %v", err)
	}
}

// sums returns the banks of some uploads, and each holder's sum after a change of its choosing.
func (f *federation) sums(
	uploads []*upload, change func(seat int, sum ckks.UploadKey),
) (banks []record.Entry, sums []round.KeySum) {
	for _, u := range uploads {
		banks = append(banks, record.Entry{Bank: u.Header.Bank, Weight: u.Header.Weight, Nonce: u.Header.Nonce()})
	}
	for _, seat := range f.seats {
		sum := make(ckks.UploadKey, 4096)
		for _, u := range uploads {
			seat.AddShare(sum, must.Get(seat.UnsealShare(u.Header.Header, u.Sealed[seat.Index])))
		}
		change(seat.Index, sum)
		sums = append(sums, *must.Get(seat.SealSum(banks, sum)))
	}
	return banks, sums
}

// decrypt opens the first ciphertext of the sum of some uploads, as if it were that of the banks.
func (f *federation) decrypt(summed []*upload, banks []record.Entry, key ckks.UploadKey) ([]float32, error) {
	params := f.key.Params()
	total, prime := params.NewBody()
	for _, u := range summed {
		body, _ := params.NewBody()
		params.UnpackBody(body, u.ciphertexts[:params.UploadBytes()])
		sketch.Merge(total, body, prime)
	}
	packed, weight := make([]byte, params.UploadBytes()), uint64(0)
	params.PackUpload(packed, [][]uint64{total})
	var contributors []ckks.Contributor
	for _, e := range banks {
		contributors, weight = append(contributors, ckks.Contributor{Bank: string(e.Bank), Weight: e.Weight}), weight+e.Weight
	}
	values := make([]float32, min(f.key.Plan().Parameters, f.key.Plan().ValuesPerCiphertext))
	return values, f.use.NewDecryptorWithKeySum(contributors, key).Decrypt(values,
		0, must.Get(params.Shrink(packed, weight)))
}

func (f *federation) ones() (uploads []*upload) {
	ones := slices.Repeat([]float32{1}, f.key.Plan().Parameters)
	for bank, weight := range map[round.Bank]uint64{"a": heavy, "b": light, "c": light} {
		uploads = append(uploads, f.encrypt(bank, weight, weight, ones))
	}
	slices.SortFunc(uploads, func(a, b *upload) int {
		return strings.Compare(string(a.Header.Bank), string(b.Header.Bank))
	})
	return uploads
}

func TestTheKeySumUnmasksTheSumAndNothingElse(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	uploads := f.ones()
	banks, sums := f.sums(uploads, func(int, ckks.UploadKey) {})
	key := must.Get(CombineSums(f.key, testRound, banks, sums[2:9]))
	if values := must.Get(f.decrypt(uploads, banks, key)); math.Abs(float64(values[0])-1) > 1e-3 {
		t.Errorf("the average is %v", values[0])
	}
	for name, summed := range map[string][]*upload{
		"one upload":           uploads[:1],
		"the lightest dropped": uploads[:2],
		"the lightest doubled": append(uploads, uploads[2]),
	} {
		if _, err := f.decrypt(summed, banks, key); err == nil {
			t.Errorf("%s was decrypted", name)
		}
	}
	for name, err := range map[string]error{
		"six sums":      second(CombineSums(f.key, testRound, banks, sums[:6])),
		"a sum twice":   second(CombineSums(f.key, testRound, banks, append(slices.Clone(sums[:6]), sums[5]))),
		"other banks":   second(CombineSums(f.key, testRound, banks[1:], sums)),
		"another round": second(CombineSums(f.key, testRound+1, banks, sums)),
		// With holders, no upload's key may come from the secret that all banks have.
		"the banks' secret": f.use.NewEncryptor("a", 1).Encrypt(make([]byte, f.key.Params().UploadBytes()),
			0, make([]float32, plan.LeastScreened)),
	} {
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func second[T any](_ T, err error) error { return err }

// A holder finds a change to the key that leaves the four check slots alone, by solving four linear equations.
func TestCheckSlotsAloneDoNotExposeAWrongKeySum(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	masks, slots := must.Get(ckks.NewMasks(f.key.ID(), f.key.Plan(), testRound)), 4096-plan.CheckSlots
	type candidate struct{ change, slots []uint64 }
	var left []candidate
	for i := range plan.CheckSlots + 1 {
		c := candidate{change: make([]uint64, 4096)}
		c.change[i] = 1
		masks.Times(c.change, func(_ int, product []uint64) { c.slots = slices.Clone(product[slots:]) })
		left = append(left, c)
	}
	for slot := range plan.CheckSlots {
		pivot := left[0]
		left = left[1:]
		for _, c := range left {
			own, pivots := c.slots[slot], pivot.slots[slot]
			for _, pair := range [][2][]uint64{{c.change, pivot.change}, {c.slots, pivot.slots}} {
				for i := range pair[0] {
					pair[0][i] = field(q).multiplyAdd(pair[0][i], pivots, field(q).multiplyAdd(pair[1][i], q-own, 0))
				}
			}
		}
	}
	uploads, forged := f.ones(), make(ckks.UploadKey, 4096)
	forged.Add(left[0].change, f.key.Plan())
	for _, u := range uploads {
		forged.Add(u.key, f.key.Plan())
	}
	banks, sums := f.sums(uploads, func(seat int, sum ckks.UploadKey) {
		if seat < 3 {
			sum.Add(left[0].change, f.key.Plan())
		}
	})
	values, err := f.decrypt(uploads, banks, forged)
	if err != nil || !slices.ContainsFunc(values, func(v float32) bool { return v < 0 }) {
		t.Fatalf("the attack on the check slots no longer works: %v", err)
	}
	for _, some := range [][]round.KeySum{sums[:7], sums[2:9]} {
		if _, err := CombineSums(f.key, testRound, banks, some); err == nil {
			t.Error("seven sums with a lie among them were believed")
		}
	}
	if values := must.Get(f.decrypt(uploads, banks,
		must.Get(CombineSums(f.key, testRound, banks, sums)))); math.Abs(float64(values[0])-1) > 1e-3 {
		t.Errorf("with seven true sums and three lies, the average is %v", values[0])
	}
}

func TestAnyFourSharesMakeTheKeyAndThreeDoNot(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	key := f.encrypt("a", light, light, f.withNorm(0, 100)).key
	shares := map[int][]uint64{}
	for seat, share := range must.Get(f.key.Split(key, 4, 10)) {
		shares[seat] = share
	}
	for range 20 {
		seats := slices.Collect(maps.Keys(shares))
		if !slices.Equal(field(q).evaluate(shares, seats[:4], 0), key) || field(q).evaluate(shares, seats[:3], 0)[0] == key[0] {
			t.Fatalf("with the shares of %v", seats[:4])
		}
	}
}

// 'sealedsum plan' shows these sizes.
func TestTheEstimatedSizesAreWithinAHundredth(t *testing.T) {
	f := newFederation(plan.LeastScreened)
	u := f.encrypt("a", light, light, f.withNorm(1, 100))
	_, sums := f.sums([]*upload{u}, func(int, ckks.UploadKey) {})
	for got, estimate := range map[int]int64{
		len(must.Get(json.Marshal(u.Envelope))):             holders.EnvelopeBytes(10),
		10 * (len(sums[0].Sealed) + len(sums[0].Signature)): holders.KeySumsBytes(10),
	} {
		if math.Abs(float64(estimate)/float64(got)-1) > 0.01 {
			t.Errorf("%d bytes are estimated as %d", got, estimate)
		}
	}
}

func TestThresholds(t *testing.T) {
	for n := 1; n <= round.MaxHolders; n++ {
		for threshold := 1; threshold <= n; threshold++ {
			h := round.Holders{Threshold: threshold, Seats: make([]round.Seat, n)}
			if f := h.Corrupt(); f > 0 && (2*threshold <= n+f || h.SharesNeeded() <= f || threshold-f < h.SharesNeeded()) {
				t.Errorf("%d of %d claims to bear %d corrupt holders", threshold, n, f)
			}
		}
	}
	for _, c := range [][3]int{{3, 4, 1}, {5, 7, 2}, {7, 10, 3}, {11, 16, 5}} {
		if h := (round.Holders{Threshold: c[0], Seats: make([]round.Seat, c[1])}); h.Corrupt() != c[2] {
			t.Errorf("%d of %d bears %d corrupt holders, want %d", c[0], c[1], h.Corrupt(), c[2])
		}
	}
}

func BenchmarkPart(b *testing.B) {
	f := newFederation(5_000_000)
	share := make(ckks.UploadKey, 4096)
	for must.Get(f.seats[0].masks()); b.Loop(); {
		must.Get(f.seats[0].Part(round.Hash{}, share))
	}
}

// Five parts fit a polynomial of degree three if two are moved by one that is zero at the other three.
func TestTwoHoldersCannotFrameABank(t *testing.T) {
	if knownbug.Stands(t, "K24", "an honest upload is rejected: it is garbage") {
		return
	}
	f := newFederation(plan.LeastScreened)
	u := f.encrypt("a", light, light, f.withNorm(1, 100))
	parts := must.Get(f.parts(u))
	for seat, move := range map[int]uint64{5: 2 * 3 * 4, 6: 1 * 2 * 3} {
		share := must.Get(f.seats[seat].UnsealShare(u.Header.Header, u.Sealed[seat]))
		share[0] = (share[0] + move) % q
		parts[seat] = must.Get(f.seats[seat].Part(u.Header.ID(), share))
	}
	if err := f.judge(u, parts); err != nil && err != ErrTooFewParts {
		t.Error("an honest upload is rejected:", err)
	}
}
