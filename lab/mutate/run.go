package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/lab/mutate/mutant"
)

// A test is one top-level test of one package.
type test struct {
	folder, name string
	// took is how long it takes with no mutant.
	took time.Duration
	// reaches has the mutants that would change a value in it.
	reaches []int
}

// The ways in which a test can catch a mutant, the worst first. A test that passes has the outcome "".
const hangs, fails, namesAPromise = "hangs", "fails", "names a promise"

var (
	outcomes = []string{"", hangs, fails, namesAPromise}
	promise  = regexp.MustCompile(`[Pp]romises? \d`)
)

// workshop is a scratch folder with a mutated copy of the tree, and its test programs.
type workshop string

func (w workshop) path(elements ...string) string {
	return filepath.Join(append([]string{string(w)}, elements...)...)
}

func (w workshop) program(folder string) string {
	return w.path("tests", strings.ReplaceAll(folder, "/", "-"))
}

// copyTree copies the checkout, with mutants in the files that are wanted.
func (w workshop) copyTree(wanted func(file string) bool) (sites []*site, err error) {
	listed, err := exec.Command("git", "ls-files", "-z", "--cached", "--others", "--exclude-standard").Output()
	if err != nil {
		return nil, fmt.Errorf("listing the checkout: %w", err)
	}
	var files []string
	sources := map[string][]byte{}
	for file := range strings.SplitSeq(string(listed), "\x00") {
		source, err := os.ReadFile(file)
		if err != nil {
			continue // it has been deleted
		}
		files, sources[file] = append(files, file), source
		if isProductCode(file) {
			noteResults(source)
		}
	}
	for _, file := range files {
		source := sources[file]
		if isProductCode(file) && wanted(file) {
			source, sites, err = rewrite(file, source, sites)
			if err != nil {
				return nil, err
			}
		}
		if err := os.MkdirAll(w.path("tree", filepath.Dir(file)), 0o755); err != nil {
			return nil, err
		}
		if err := os.WriteFile(w.path("tree", file), source, 0o755); err != nil {
			return nil, err
		}
	}
	return sites, nil
}

func isProductCode(file string) bool {
	return strings.HasSuffix(file, ".go") && !strings.HasSuffix(file, "_test.go") && !strings.HasPrefix(file, "lab/")
}

// buildPrograms does now what package clustertest would do in the first test that starts a cluster.
func (w workshop) buildPrograms() error {
	build := exec.Command("go", "build", "-buildvcs=false", "-trimpath", "-o", "bin/test-trimpath/", "./cmd/...")
	build.Dir, build.Stderr = w.path("tree"), os.Stderr
	return build.Run()
}

// build compiles the tests of a package, and lists them.
func (w workshop) build(folder string) (tests []*test, err error) {
	build := exec.Command("go", "test", "-c", "-trimpath", "-vet=off", "-o", w.program(folder), "./"+folder)
	build.Dir, build.Stderr = w.path("tree"), os.Stderr
	if err := build.Run(); err != nil {
		return nil, fmt.Errorf("building the tests of %s: %w", folder, err)
	}
	_, err = os.Stat(w.program(folder))
	if os.IsNotExist(err) {
		return nil, nil // the package has no tests of its own, so only those of others reach it
	}
	list := exec.Command(w.program(folder), "-test.short", "-test.list", "^(Test|Fuzz)")
	list.Dir = w.path("tree", folder)
	names, err := list.Output()
	for name := range strings.FieldsSeq(string(names)) {
		tests = append(tests, &test{folder: folder, name: name})
	}
	return tests, err
}

// survey runs a test with no mutant, to learn how long it takes and which mutants it reaches.
// A test that takes longer than the budget is of no use, and reaches none.
func (w workshop) survey(ctx context.Context, t *test, budget time.Duration) error {
	file := w.program(t.folder) + "." + t.name
	if err := os.WriteFile(file, nil, 0o644); err != nil {
		return err
	}
	began := time.Now()
	outcome := w.run(ctx, t, budget, mutant.Log+"="+file)
	t.took = time.Since(began)
	if outcome != "" {
		log.Printf("%s of %s is left out: with no mutant it %s",
			t.name, t.folder, strings.Replace(outcome, hangs, "is too slow", 1))
		return nil
	}
	reached, err := os.ReadFile(file)
	for word := range strings.FieldsSeq(string(reached)) {
		id, _ := strconv.Atoi(word)
		t.reaches = append(t.reaches, id)
	}
	return err
}

// try runs the tests that reach a mutant, in order, until one catches it or they have used up the budget.
// For a guard it goes on until a test also names the promise that is broken.
func (w workshop) try(ctx context.Context, s *site, budget time.Duration) {
	if s.guards() {
		budget *= 3
	}
	for _, t := range s.tests {
		if t.took > budget {
			continue
		}
		budget -= t.took
		limit, active := 5*t.took+3*time.Second, fmt.Sprint(mutant.Active, "=", s.id)
		outcome := w.run(ctx, t, limit, active)
		// A busy machine is no evidence. A hang counts only if the test is quick without the mutant just afterwards.
		for outcome == hangs && ctx.Err() == nil && limit < time.Minute &&
			w.run(ctx, t, limit/2, mutant.Active+"=0") != "" {
			limit *= 2
			outcome = w.run(ctx, t, limit, active)
		}
		if ctx.Err() != nil {
			return
		}
		if outcome == hangs {
			budget -= limit
		}
		if slices.Index(outcomes, outcome) > slices.Index(outcomes, s.outcome) {
			s.outcome, s.by = outcome, fmt.Sprintf("%s (%.1f s)", t.name, t.took.Seconds())
		}
		if outcome == namesAPromise || outcome != "" && !s.guards() {
			return
		}
	}
}

// run returns the outcome of one test.
func (w workshop) run(ctx context.Context, t *test, limit time.Duration, variable string) string {
	scratch, err := os.MkdirTemp(string(w), "")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	// A mutant may allocate without end, so it gets 3 GB.
	cmd := exec.CommandContext(ctx, "sh", "-c", `ulimit -d 3000000; exec "$@"`, "sh",
		w.program(t.folder), "-test.short", "-test.failfast", "-test.run", "^"+t.name+"$")
	cmd.Dir, cmd.Env = w.path("tree", t.folder), append(os.Environ(), variable, "TMPDIR="+scratch, "GOMAXPROCS=2")
	// A pipe would stay open for as long as any node that the test left behind.
	output, err := os.Create(scratch + ".log")
	if err != nil {
		log.Fatal(err)
	}
	defer os.Remove(output.Name())
	defer output.Close()
	cmd.Stdout = output
	if cmd.Run() == nil {
		return ""
	}
	killOrphans("TMPDIR=" + scratch)
	if ctx.Err() != nil {
		return hangs
	}
	if said, _ := os.ReadFile(output.Name()); promise.Match(said) {
		return namesAPromise
	}
	return fails
}

// killOrphans ends the nodes that a test left behind when it died. They are in sessions
// of their own, and are known by a variable that only this one run of the test had.
func killOrphans(variable string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range paths {
		environment, _ := os.ReadFile(path)
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if bytes.Contains(environment, []byte(variable+"\x00")) {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}
