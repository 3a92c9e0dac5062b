package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// prebuildPrefix starts the names of tests that compile or download what their package's other tests need.
// They run before the queue starts, on all cores and with the network.
const prebuildPrefix = "TestPrebuild"

// onDisk lists the packages whose tests keep their files on a real disk: those that read and write files in ways
// that memory treats differently, two with whole clusters, and the fault tests, whose kills must fall inside an fsync.
var onDisk = []string{
	"./internal/shared/durable", "./internal/node/store", "./internal/node/blobs", "./internal/node/voter/etcdfiles",
	"./internal/bank/spool", "./internal/bank/scratch", "./lab/fault/disk", "./internal/admin/devcluster", "./cmd/sealedsumd",
	"./lab/fault", "./lab/campaign",
}

var (
	goTestName = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)
	// With -test.v=test2json, package testing starts its own lines with ^V, so no test's output passes for one.
	goFraming   = regexp.MustCompile(`\x16 *(?:=== [A-Z]+ +(\S*)|--- (PASS|FAIL|SKIP): (\S+) \()`)
	goSourceRef = regexp.MustCompile(`^\S+\.go:\d+: `)
	goKnownBug  = regexp.MustCompile(`^known bug: .* still stands$`)
)

// goJobs builds the tests of the chosen packages and the programs that they start, and returns a job for each test.
func (r *runner) goJobs(ctx context.Context) ([]*job, error) {
	if len(r.packages) == 0 {
		return nil, nil
	}
	// With one setting for every build, an empty cache is filled only once.
	flags, env, programs := []string{"-trimpath", "-buildvcs=false"}, []string{"CGO_ENABLED=0"}, "bin/programs"
	if r.race {
		overlay, err := output(exec.CommandContext(ctx, ".ci/race-overlay"))
		if err != nil {
			return nil, err
		}
		flags, env, programs = append(flags, "-race"), []string{"CGO_ENABLED=1"}, programs+"-race"
		if overlay = strings.TrimSpace(overlay); overlay != "" {
			flags = append(flags, overlay)
		}
	}
	goCommand := func(verb string, args ...string) (string, error) {
		cmd := exec.CommandContext(ctx, goProgram, slices.Concat([]string{verb}, flags, args)...)
		cmd.Env = append(cmd.Environ(), env...)
		return output(cmd)
	}
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	const ifTested = "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}\n{{end}}"
	listed, err := goCommand("list", append([]string{"-f", ifTested}, r.packages...)...)
	if err != nil {
		return nil, err
	}
	folders := strings.FieldsFunc(listed, func(c rune) bool { return c == '\n' })

	// One command compiles all, so that no package is compiled twice. Its errors come again with the linking.
	_, _ = goCommand("list", slices.Concat([]string{"-e", "-export", "-test"}, r.packages, programPackages)...)
	programs = filepath.Join(root, programs)
	_, programsErr := goCommand("build", append([]string{"-o", programs + "/"}, programPackages...)...)
	jobs := make([][]*job, len(folders))
	err = eachSideBySide(folders, func(i int, folder string) error {
		binary := filepath.Join(r.scratch, fmt.Sprint(i), filepath.Base(folder)+".test")
		if _, err := goCommand("test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary, folder); err != nil {
			return err
		}
		place := "." + strings.TrimPrefix(folder, root)
		list := exec.CommandContext(ctx, binary, fmt.Sprint("-test.short=", r.short), "-test.list=.")
		list.Dir = folder
		list.Env = append(list.Environ(), env...)
		names, err := output(list)
		for _, name := range goTestName.FindAllString(names, -1) {
			if r.pattern.MatchString(name) {
				jobs[i] = append(jobs[i], &job{
					name: place + " " + name, tests: []string{name}, dir: folder, needsDisk: slices.Contains(onDisk, place),
					command: append([]string{binary, "-test.run=^" + name + "$"}, r.goTestFlags()...),
					env:     append(slices.Clip(env), clustertest.ProgramsVariable+"="+programs),
					read:    readGoLog,
				})
			}
		}
		return err
	})
	return slices.Concat(jobs...), errors.Join(programsErr, err)
}

var programPackages = []string{"./cmd/...", "./lab/cmd/..."}

func (r *runner) goTestFlags() []string {
	flags := []string{"-test.v=test2json", "-test.paniconexit0", "-test.timeout=2h"}
	if r.short {
		flags = append(flags, "-test.short", "-test.timeout=30m")
	}
	if runtime.NumCPU() > 4 { // else each package's own default suits a small machine
		flags = append(flags, "-test.parallel=4")
	}
	return flags
}

// readGoLog returns the verdicts of a test and its subtests.
func readGoLog(path string) ([]result, error) {
	log, err := os.ReadFile(path)
	var results []result
	speaker, lastWords := "", map[string]string{}
	for line := range strings.Lines(string(log)) {
		framing := goFraming.FindStringSubmatch(line)
		if framing == nil {
			if line = strings.TrimSpace(line); goSourceRef.MatchString(line) {
				lastWords[speaker] = goSourceRef.ReplaceAllString(line, "")
			}
			continue
		}
		if framing[2] == "" {
			speaker = framing[1]
			continue
		}
		found := result{test: framing[3], reason: lastWords[framing[3]]}
		found.verdict = map[string]verdict{"PASS": passed, "FAIL": failed, "SKIP": skipped}[framing[2]]
		if found.verdict == passed && goKnownBug.MatchString(found.reason) {
			found.verdict = failedAsExpected
		}
		results = append(results, found)
	}
	return results, err
}
