package liars

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
)

// The tests that run scenarios are in package simulation, which builds the patched runtime.

func TestWhatABankCanIsolate(t *testing.T) {
	reader, victim, third, fourth := new(party), new(party), new(party), new(party)
	updates := map[rune]*update{}
	for i, u := range []struct {
		name rune
		bank *party
	}{
		{'r', reader}, {'v', victim}, {'w', victim}, {'a', third}, {'b', third}, {'c', fourth}, {'d', fourth},
		{'0', third},
	} {
		updates[u.name] = &update{number: i, bank: u.bank, isSecret: u.name != '0'}
	}
	// Each letter of a sum is one unit of weight.
	for _, c := range []struct {
		name string
		sums []string
		want bool
	}{
		{"a quorum hides", []string{"rva"}, false},
		{"zeros hide nothing", []string{"rv0"}, true},
		{"new updates in each round", []string{"rvac", "rbd"}, false},
		{"the same updates, and one more", []string{"rvac", "rac"}, true},
		{"the same updates, all twice as heavy", []string{"vac", "aacc"}, true},
		{"the same updates, one heavier", []string{"vac", "aac"}, false},
		{"only the victim trains on", []string{"vac", "wac"}, true},
		{"three sums that leave something over", []string{"vab", "ac", "bbcc"}, false},
		{"three sums that do not", []string{"vabcd", "ac", "bd"}, true},
		{"the victim is in none", []string{"rac", "ra"}, false},
	} {
		var sums []*sum
		for _, letters := range c.sums {
			s := &sum{weights: map[int]uint64{}}
			for _, letter := range letters {
				s.updates = append(s.updates, updates[letter])
				s.weights[updates[letter].number]++
			}
			sums = append(sums, s)
		}
		if got := isolates(sums, reader, victim); got != c.want {
			t.Errorf("%s: %v isolate the victim: %t", c.name, c.sums, got)
		}
	}
}

func TestOnlyTheTrueAverageIsRight(t *testing.T) {
	const parameters = 4000
	o := newOracle(&world{Scenario: NewScenario(1)})
	o.w.Step = 1
	a, b := o.newUpdate(&party{name: "a"}, true), o.newUpdate(&party{name: "b"}, true)
	late := o.newUpdate(b.bank, true)
	a.sentTo, b.sentTo, late.sentTo = []uint64{7}, []uint64{7}, []uint64{8}
	for _, c := range []struct {
		name   string
		shares map[int]float32
		right  bool
	}{
		{"right", map[int]float32{a.place(parameters): 0.25, b.place(parameters): 0.75}, true},
		{"other weights", map[int]float32{a.place(parameters): 0.5, b.place(parameters): 0.5}, false},
		{"another round's update", map[int]float32{a.place(parameters): 0.25, late.place(parameters): 0.75}, false},
		{"a bank left out", map[int]float32{a.place(parameters): 0.25}, false},
		{"something added", map[int]float32{a.place(parameters): 0.25, b.place(parameters): 0.75, 5: 0.01}, false},
	} {
		values := make([]float32, parameters)
		for place, share := range c.shares {
			values[place] = share
		}
		m := &client.Manifest{Round: 7, Banks: []client.Contribution{{Bank: "a", Weight: 1}, {Bank: "b", Weight: 3}}}
		if _, err := o.readSum(&client.Aggregate{Manifest: m, Values: values}); (err == nil) != c.right {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestFieldsComeFromTheTypes(t *testing.T) {
	order := &policy.SignedOrder{Text: string(must.Get(json.Marshal(policy.Order{})))}
	for _, c := range []struct {
		data []byte
		path string
	}{
		{must.Get(json.Marshal(api.Status{})), ".ShapeOrder"}, // which is left out of this JSON
		{must.Get(json.Marshal(record.Claim{})), ".Terms.Quorum"},
		{must.Get(json.Marshal([]*policy.SignedOrder{order})), "[]*.Text{}.At.Newest"},
		{(&record.Receipt{}).Bytes(), ".Weight"},
	} {
		d := newDice(1, 0)
		m, ok := decode(d, c.data)
		changed := ok && walk(d, m.value, "", func(path string, v reflect.Value) bool {
			if path == c.path {
				memory{}.push(d, v)
			}
			return path == c.path
		})
		if !changed || bytes.Equal(m.encode(), c.data) {
			t.Errorf("the liar cannot change %s of %q", c.path, c.data)
		}
	}
}

func TestABlankSignsOneMessageUnderTheLiarsKey(t *testing.T) {
	own, other := ed25519.PublicKey(slices.Repeat([]byte{1}, 32)), ed25519.PublicKey(slices.Repeat([]byte{2}, 32))
	p := &pen{}
	p.keys = append(p.keys, own)
	blank, first, second := p.blank(), []byte("first"), []byte("second")
	got := []bool{
		p.alsoValid(other, first, blank),
		p.alsoValid(own, first, blank),
		p.alsoValid(own, second, blank),
		p.alsoValid(own, first, blank),
	}
	if !slices.Equal(got, []bool{false, true, false, true}) {
		t.Errorf("under another's key, the liar's, for a second message, and again, it is valid: %v", got)
	}
}
