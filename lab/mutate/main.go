// Command mutate breaks each condition of some packages in turn, and reports the
// changes that no short test notices. It is `make mutate`, and needs Linux.
// journal/mutation-tests.md says why it is not an existing tool.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	mutated    = flag.String("mutated", "", "the folders of the packages to mutate, or single files, with spaces between")
	tested     = flag.String("tested", "", "more packages whose short tests may catch a mutant")
	only       = flag.String("only", "", "try only the mutants whose file or name matches this regular expression")
	onlyGuards = flag.Bool("guards", false, "try only the checks of a signature, a threshold, a hash or a deletion")
	again      = flag.String("again", "", "try only the mutants that this earlier report does not have as caught")
	reportTo   = flag.String("report", "bin/mutants.tsv", "the file that gets the outcome of every mutant")
	excuses    = flag.String("excuses", "lab/mutate/survivors.txt", "the checks that may survive, with the reasons")
	budget     = flag.Duration("budget", 45*time.Second,
		"the most that the tests of one mutant may take, when they pass; a guard gets three times that")
	processes = flag.Int("processes", runtime.NumCPU(), "how many tests run at once")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	filter, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	w, targets := workshop(scratch), strings.Fields(*mutated)
	sites, err := w.copyTree(func(file string) bool {
		return slices.Contains(targets, file) || slices.Contains(targets, path.Dir(file))
	})
	if err != nil {
		return err
	}
	folders := strings.Fields(*tested)
	for _, target := range targets {
		if !slices.ContainsFunc(sites, func(s *site) bool { return s.file == target || path.Dir(s.file) == target }) {
			return errors.New(target + " has no code to mutate; if it has moved, mend MUTATED in the Makefile")
		}
		if strings.HasSuffix(target, ".go") {
			target = path.Dir(target)
		}
		folders = append(folders, target)
	}
	slices.Sort(folders)
	if err := findTests(ctx, w, slices.Compact(folders), sites); err != nil {
		return err
	}

	sites = slices.DeleteFunc(sites, func(s *site) bool {
		return !filter.MatchString(s.file+" "+s.name()) || *onlyGuards && !s.guards()
	})
	if err := recall(*again, sites); err != nil {
		return err
	}
	untried := slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return s.outcome != "" })
	slices.SortStableFunc(untried, func(a, b *site) int { return a.urgency() - b.urgency() })
	log.Printf("trying %d mutants", len(untried))
	err = inParallel(ctx, untried, func(s *site) error {
		w.try(ctx, s, *budget)
		if s.id%500 == 0 {
			log.Printf("at %s (%s)", s.file, s.topic)
		}
		return nil
	})
	// A run that was interrupted still writes its report, from which -again carries on.
	return cmp.Or(err, report(sites))
}

// findTests gives each mutant the tests that reach it. Those of its own package come first, since they are
// the likeliest to catch it, and the quickest come first among each.
func findTests(ctx context.Context, w workshop, folders []string, sites []*site) error {
	if err := w.buildPrograms(); err != nil {
		return err
	}
	var tests []*test
	for _, folder := range folders {
		more, err := w.build(folder)
		if err != nil {
			return err
		}
		tests = append(tests, more...)
	}
	log.Printf("running %d tests with no mutant", len(tests))
	if err := inParallel(ctx, tests, func(t *test) error { return w.survey(ctx, t, *budget) }); err != nil {
		return err
	}
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.took, b.took) })
	for _, t := range tests {
		slices.Sort(t.reaches) // each process of a test logs a mutant anew
		for _, id := range slices.Compact(t.reaches) {
			sites[id-1].tests = append(sites[id-1].tests, t)
		}
	}
	for _, s := range sites {
		own := slices.DeleteFunc(slices.Clone(s.tests), func(t *test) bool { return t.folder != path.Dir(s.file) })
		s.tests = append(own, slices.DeleteFunc(s.tests, func(t *test) bool { return slices.Contains(own, t) })...)
	}
	return nil
}

func inParallel[T any](ctx context.Context, all []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(*processes)
	for _, item := range all {
		if ctx.Err() == nil {
			group.Go(func() error { return do(item) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
