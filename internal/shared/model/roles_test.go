package model

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestARoleChangesOnlyWithConsent(t *testing.T) {
	trained, buffer, other := Layout{{Name: "w"}}, Layout{{Name: "w", Buffer: true}}, Layout{{Name: "x", Buffer: true}}
	toBuffer, toTrained := Roles{Buffers: []string{"w"}}, Roles{Trained: []string{"w"}}
	for name, c := range map[string]struct {
		layouts       []Layout
		consent, want Roles
	}{
		"a new buffer":       {[]Layout{trained, other}, Roles{}, Roles{}},
		"no consent":         {[]Layout{trained, buffer, buffer}, toTrained, toBuffer},
		"consent":            {[]Layout{trained, buffer}, toBuffer, Roles{}},
		"back again":         {[]Layout{trained, buffer, trained}, toBuffer, toTrained},
		"after being absent": {[]Layout{trained, other, buffer}, Roles{}, toBuffer},
		"withdrawn":          {[]Layout{trained, buffer, trained}, Roles{}, Roles{}},
	} {
		if got := c.consent.Unagreed(c.layouts); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestWhatWasKeptAtHomeLeavesOnlyWithConsent(t *testing.T) {
	shared := func(names ...string) (l Layout) {
		for _, name := range slices.Sorted(slices.Values(names)) {
			l = append(l, Tensor{Name: strings.TrimSuffix(name, "!"), Local: strings.HasSuffix(name, "!")})
		}
		return l
	}
	for name, c := range map[string]struct {
		layouts []Layout
		want    []string
	}{
		"a new layer": {[]Layout{shared("w", "head!"), shared("w", "head!", "header")}, nil},
		"a new name":  {[]Layout{shared("w"), shared("w.0"), shared("w.0")}, nil},
		"dropped":     {[]Layout{shared("w", "x"), shared("w"), shared("w", "module.x")}, []string{"module.x"}},
		"a constant between": {
			[]Layout{shared("w", "x"), {{Name: "w"}, {Name: "x", Local: true, Constant: "0"}}, shared("w"), shared("w", "x")},
			[]string{"x"},
		},
		"dropped again":       {[]Layout{shared("w", "x!"), shared("w", "x"), shared("w")}, nil},
		"a list as one":       {[]Layout{shared("w", "x.0!", "x.1!"), shared("w"), shared("w", "x")}, []string{"x"}},
		"one as a list":       {[]Layout{shared("w", "x!"), shared("w", "x.0")}, []string{"x.0"}},
		"unlisted statistics": {[]Layout{shared("w"), shared("w", "bnmoving_var:0")}, []string{"bnmoving_var:0"}},
		"shared statistics":   {[]Layout{shared("running_var"), shared("running_var", "w")}, nil},
	} {
		if got := Exposed(Openings(c.layouts, nil)); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
		if got := Exposed(Openings(c.layouts, c.want)); got != nil {
			t.Errorf("%s: with consent, got %v", name, got)
		}
	}
}

func TestANewDemandOnOldValuesNeedsConsent(t *testing.T) {
	plain, other := Layout{{Name: "a"}, {Name: "b"}}, Layout{{Name: "c"}}
	positive := Layout{{Name: "a", Sign: nonNegative, Stated: true}, {Name: "b"}}
	constant := Layout{{Name: "a", Local: true, Constant: "0", Stated: true}, {Name: "b"}}
	local, proposed := Layout{{Name: "a", Local: true}, {Name: "b"}}, Layout{{Name: "a"}, {Name: "b", TiedTo: "a"}}
	tied := Layout{{Name: "a", Stated: true}, {Name: "b", TiedTo: "a"}}
	toAThird := Layout{{Name: "0", Stated: true}, {Name: "a", TiedTo: "0"}, {Name: "b", TiedTo: "0"}}
	statistic := Layout{{Name: "c"}, {Name: "running_mean", Local: true, Constant: "0"}}
	for name, c := range map[string]struct {
		layouts []Layout
		want    []string
	}{
		"a sign":               {[]Layout{plain, positive, positive}, []string{"a"}},
		"after being absent":   {[]Layout{plain, other, positive}, []string{"a"}},
		"withdrawn":            {[]Layout{plain, positive, plain}, nil},
		"from the start":       {[]Layout{other, positive, positive}, nil},
		"shared with a sign":   {[]Layout{local, positive}, nil},
		"local between":        {[]Layout{plain, local, positive}, []string{"a"}},
		"a constant":           {[]Layout{plain, constant}, []string{"a"}},
		"a private constant":   {[]Layout{local, constant}, []string{"a"}},
		"an unlisted constant": {[]Layout{other, statistic}, []string{"running_mean"}},
		"still that constant":  {[]Layout{statistic, statistic}, nil},
		"a proposed tie":       {[]Layout{plain, proposed}, nil},
		"a tie":                {[]Layout{proposed, tied}, []string{"a", "b"}},
		"a tie to a third":     {[]Layout{plain, toAThird}, []string{"a", "b"}},
		"the same tie":         {[]Layout{tied, toAThird}, nil},
	} {
		if got := (Roles{}).Restricts(c.layouts); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
		if got := (Roles{Restricted: c.want}).Restricts(c.layouts); got != nil {
			t.Errorf("%s: with consent, got %v", name, got)
		}
	}
}

func TestTwoOperatorsSealALayoutAlike(t *testing.T) {
	secret := []byte("a secret")
	l := Layout{{Name: "a", Context: Context{"x": "1", "y": "2"}}, {Name: "b", Local: true, Constant: "0"}}
	sealed := l.Sealed(secret)
	if sealed[1].Constant != "" || !reflect.DeepEqual(sealed, l.Sealed(secret)) {
		t.Errorf("it is sealed as %v, and then as %v", sealed, l.Sealed(secret))
	}
	if !reflect.DeepEqual(sealed.Opened(secret), l) || !sealed.Opened([]byte("another")).IsSealed() {
		t.Errorf("it opens as %v", sealed.Opened(secret))
	}
}
