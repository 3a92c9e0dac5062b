package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"text/tabwriter"
)

// guards reports whether a mutant removes or inverts a check of a signature, a threshold, a hash or a deletion.
func (s *site) guards() bool {
	return s.topic != "other" && s.topic != "error" && s.change != "boundary"
}

func (s *site) urgency() int {
	if s.guards() {
		return 0
	}
	return 1
}

// verdict is the outcome of a mutant that is caught. It is "unreached" if no
// test ever comes to a point where the mutant would make a difference.
func (s *site) verdict() string {
	if s.outcome == "" && len(s.tests) == 0 {
		return "unreached"
	}
	return cmp.Or(s.outcome, "survives")
}

// report writes every outcome to a file and prints the totals. It fails if a guard survives with no excuse.
func report(sites []*site) error {
	var all strings.Builder
	for _, s := range sites {
		fmt.Fprintf(&all, "%s\t%s\t%s\t%s:%d\t%s\n", s.verdict(), s.by, s.topic, s.file, s.line, s.name())
	}
	if err := os.WriteFile(*reportTo, []byte(all.String()), 0o644); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tmutants\tcaught\tnaming a promise\tby a hang\tsurvived\tunreached\t")
	for _, rowOf := range []func(*site) string{
		func(s *site) string { return path.Dir(s.file) },
		func(s *site) string { return s.change },
		func(s *site) string { return s.topic },
		func(s *site) string { return map[bool]string{true: "guards", false: "no guards"}[s.guards()] },
		func(s *site) string { return "all" },
	} {
		rows := map[string]map[string]int{}
		for _, s := range sites {
			if rows[rowOf(s)] == nil {
				rows[rowOf(s)] = map[string]int{}
			}
			rows[rowOf(s)][s.verdict()]++
			rows[rowOf(s)]["all"]++
		}
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			n := rows[name]
			share := 100 * float64(n[namesAPromise]+n[fails]+n[hangs]) / float64(n["all"])
			fmt.Fprintf(table, "%s\t%d\t%.1f%%\t%d\t%d\t%d\t%d\t\n", name,
				n["all"], share, n[namesAPromise], n[hangs], n["survives"], n["unreached"])
		}
		fmt.Fprintln(table, "\t\t\t\t\t\t\t")
	}
	table.Flush()

	excused, err := os.ReadFile(*excuses)
	if err != nil {
		return err
	}
	unexcused := 0
	for _, s := range sites {
		if s.outcome == "" && s.guards() && !slices.Contains(strings.Split(string(excused), "\n"), s.name()) {
			fmt.Printf("%s:%d: %s\n", s.file, s.line, s.name())
			unexcused++
		}
	}
	if unexcused > 0 {
		return fmt.Errorf("no test needs these %d checks: test each, delete it, or say in %s why it stays",
			unexcused, *excuses)
	}
	return nil
}

// recall gives mutants the outcomes that they have in an earlier report, if one is named.
func recall(file string, sites []*site) error {
	if file == "" {
		return nil
	}
	text, err := os.ReadFile(file)
	// One function can have several mutants of one name, which are told apart by their order.
	earlier := map[string][][]string{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		name := fields[len(fields)-1]
		earlier[name] = append(earlier[name], fields)
	}
	for _, s := range sites {
		same := earlier[s.name()]
		if len(same) == 0 {
			continue
		}
		earlier[s.name()] = same[1:]
		if was := same[0][0]; was == namesAPromise || slices.Contains(outcomes, was) && !s.guards() {
			s.outcome, s.by = same[0][0], same[0][1]
		}
	}
	return err
}
