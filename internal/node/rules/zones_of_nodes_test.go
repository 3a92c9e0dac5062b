package rules_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAZoneThatIsWrittenInTwoWaysIsOneZone(t *testing.T) {
	f := published(t)
	for name, zone := range map[round.NodeName]string{"a": "north hall", "b": "North Hall ", "c": "south hall"} {
		f.apply(f.Join(round.Node{Name: name, Zone: zone, AckKey: []byte(name)}), nil)
	}
	a, _ := f.Node("a")
	b, _ := f.Node("b")
	c, _ := f.Node("c")
	if a.Zone != b.Zone || c.Zone != "south hall" {
		t.Errorf("the zones are %q, %q and %q", a.Zone, b.Zone, c.Zone)
	}
}
