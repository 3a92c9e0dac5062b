package dealer

import (
	"slices"
	"strings"
	"testing"
)

func TestAListFromASpreadsheetReadsLikeAPlainOne(t *testing.T) {
	want := []bankTable{{Name: "alder", Cap: 900, Least: 10}, {Name: "birch", Cap: 1000}}
	for _, text := range []string{
		"name,cap,min_weight\nalder,900,10\nbirch,1000,\n",
		"# one, two\r\nName;Cap;Min Weight\r\nalder;900;10\r\n;;\r\nbirch;1000;\r\n;;\r\n",
		"sep=;\nname;cap;min_weight\nalder;900;10\nbirch;1000;",
		"\t\t\t\n\tname\tcap\tmin_weight\n\t\"alder\"\t 900 \t10\n \n\tbirch\t1_000\t\n",
	} {
		if got, err := parseBanks([]byte(text)); !slices.Equal(got, want) || err != nil {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
}

func TestAnAmbiguousListIsRefusedByItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"name;cap\nalder;1.000":             `line 2: cap is "1.000"`,
		"name,cap,min_weight\nalder,1,000,": "line 2: wrong number of fields: 4",
		"name,cap,cap\nalder,1,2":           `line 1: it has a column "cap"`,
		"name,cap,\n\nalder,1,000":          `line 3: "000" is in a column that has no name`,
	} {
		if _, err := parseBanks([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %q", text, err, want)
		}
	}
}
