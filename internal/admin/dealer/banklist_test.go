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
		"name,cap,min_weight\ralder,900,10\rbirch,1000\r",
		"name,Remarks,cap,min_weight,Contact\nalder,\"joins in 2027, perhaps\",0900,10\nbirch,,1000,,desk 4\n",
		",name,cap,min_weight\n0,alder,9.000000E+02,10.0\n1,birch,1000.0,\n",
	} {
		if got, err := parseBanks([]byte(text)); !slices.Equal(got, want) || err != nil {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
}

func TestAnAmbiguousListIsRefusedByItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"name;cap\nalder;1.000":              `line 2: cap is "1.000"`,
		"name,cap,min_weight\nalder,1,000,":  "line 2: wrong number of fields: 4",
		"name,cap,cap\nalder,1,2":            `line 1: it has a column "cap"`,
		"name,cap,\n\nalder,1,000":           `line 3: "000" is in a column that has no name`,
		"name,cap,min_weight\nalder,750,000": `line 2: min_weight is "000"`,
		"name,cap,min_weight\nalder,750,050": `line 2: min_weight is "050"`,
		"name,cap\nalder,\"750,000\"":        `line 2: cap is "750,000"`,
		"name;cap\nalder;750.000":            `line 2: cap is "750.000"`,
		"name,cap\nalder,1.5":                `line 2: cap is "1.5"`,
		"name,cap\nalder,1e20":               `line 2: cap is "1e20"`,
		"name,cap,remarks\nalder,12,500":     `line 2: the number 500 is in the column "remarks"`,
		"name,cap,min_wieght\nalder,900,10":  `line 2: the number 10 is in the column "min_wieght"`,
		"bank,cap\nalder,900":                `line 1: it has no column "name"`,
	} {
		if _, err := parseBanks([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %q", text, err, want)
		}
	}
}
