package main

import (
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

func TestEachConditionGetsItsMutantsOnItsOwnLine(t *testing.T) {
	source := []byte(`package p
func checkName() error { return nil }
func accept(votes int, late bool) error {
	if err := v.Verify(); err != nil {
		return err
	}
	if votes < Threshold || late {
		return errNo
	}
	return checkName()
}`)
	noteResults(source)
	rewritten, sites, err := rewrite("p/p.go", source, nil)
	if err != nil {
		t.Fatal(err)
	}
	_, err = parser.ParseFile(token.NewFileSet(), "", rewritten, 0)
	if err != nil || strings.Count(string(rewritten), "\n") != 10 {
		t.Fatalf("%v\n%s", err, rewritten)
	}
	const nested = "mutant.Inverted(4, mutant.Never(5, mutant.Less(7, votes , Threshold)) || mutant.Never(6, late))"
	if !strings.Contains(string(rewritten), nested) {
		t.Errorf("want %s in\n%s", nested, rewritten)
	}
	var guards []string
	for _, s := range sites {
		if s.guards() {
			guards = append(guards, s.name())
		}
	}
	const want = `p.accept inverted: v.Verify; err != nil
p.accept never: v.Verify; err != nil
p.accept always: v.Verify; err != nil
p.accept inverted: votes < Threshold || late
p.accept never: votes < Threshold`
	if got := strings.Join(guards, "\n"); got != want || len(sites) != 8 {
		t.Errorf("of %d mutants, these are guards:\n%s", len(sites), got)
	}
}
