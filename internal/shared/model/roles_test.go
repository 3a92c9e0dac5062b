package model

import (
	"reflect"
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
