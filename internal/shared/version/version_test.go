package version

import (
	"os"
	"regexp"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestOnlyNeighbouringProtocolsWorkTogether(t *testing.T) {
	for distance, refused := range map[int]bool{-2: true, -1: false, 0: false, 1: false, 2: true} {
		if err := CheckCaller(Protocol + distance); refusal.Is(err, refusal.Incompatible) != refused {
			t.Errorf("a caller %+d away: %v", distance, err)
		}
	}
}

func TestTheProgramNamesItsCommit(t *testing.T) {
	for want, got := range map[string]string{
		Release:                    describe("", nil),
		Release + "+given":         describe("given", map[string]string{"vcs.revision": "0123456789"}),
		Release + "+0123456":       describe("", map[string]string{"vcs.revision": "0123456789", "vcs.modified": "false"}),
		Release + "+0123456-dirty": describe("", map[string]string{"vcs.revision": "0123456789", "vcs.modified": "true"}),
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestTheChangelogsNewestReleaseIsThisOne(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := regexp.MustCompile(`(?m)^## (?:Unreleased, to be )?(\d\S*)`).FindSubmatch(text)
	if newest == nil || string(newest[1]) != Release {
		t.Errorf("the first release in CHANGELOG.md is not %s", Release)
	}
}
