package main

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	pythonRoot     = "python" // pytest names tests from here
	pythonTests    = pythonRoot + "/tests"
	frameworkTests = pythonTests + "/frameworks"

	// Importing the frameworks takes seconds, so a job has many tests of one file: about this many seconds of them.
	pythonJobSeconds = 150
)

// flowerTests run twice: with the oldest Flower that the package allows, and with a new one.
var flowerTests = []string{
	"test_flower.py", "test_flower_server_is_not_trusted.py", "test_metrics.py", "test_jobs_after_a_fault.py",
}

// A pythonSuite is the tests that share an environment. The core's has no framework in it.
type pythonSuite struct {
	install, venv string // the target of make, and where that installs
	label         string // tells its jobs from those of another suite with the same files
	arguments     []string
}

func (r *runner) pythonSuites() []pythonSuite {
	core := pythonSuite{install: "python-core", venv: "bin/tools/core"}
	frameworks := pythonSuite{install: "python-frameworks", venv: ".venv"}
	flower := pythonSuite{install: "python-new-flower", venv: "bin/tools/flower", label: " new-flower"}
	for _, path := range r.python {
		if !within(path, frameworkTests) {
			core.arguments = append(core.arguments, path, "--ignore="+frameworkTests)
			continue
		}
		frameworks.arguments = append(frameworks.arguments, path)
		for _, file := range flowerTests {
			if file = filepath.Join(frameworkTests, file); within(file, path) {
				flower.arguments = append(flower.arguments, file)
			}
		}
	}
	return slices.DeleteFunc([]pythonSuite{core, frameworks, flower}, func(s pythonSuite) bool {
		return s.arguments == nil
	})
}

func (s pythonSuite) pytest() []string {
	return []string{filepath.Join(s.venv, "bin", "python"), "-m", "pytest", "-p", "no:cacheprovider"}
}

// pythonJobs installs the package, and divides the tests that pytest collects.
func (r *runner) pythonJobs(ctx context.Context, known timings) ([]*job, error) {
	suites, install := r.pythonSuites(), []string{"--keep-going"}
	if len(suites) == 0 {
		return nil, nil
	}
	for _, suite := range suites {
		install = append(install, suite.install)
	}
	_, installErr := output(exec.CommandContext(ctx, makeProgram, install...))
	jobs := make([][]*job, len(suites))
	err := eachSideBySide(suites, func(i int, suite pythonSuite) error {
		files, err := r.collect(ctx, suite)
		for _, file := range slices.Sorted(maps.Keys(files)) {
			parts := int(math.Ceil(known[file+suite.label].seconds / pythonJobSeconds))
			jobs[i] = append(jobs[i], r.divide(suite, file, files[file], min(max(parts, 1), len(files[file])))...)
		}
		return err
	})
	return slices.Concat(jobs...), errors.Join(installErr, err)
}

// collect returns the chosen tests of each file, by their names in it.
func (r *runner) collect(ctx context.Context, suite pythonSuite) (map[string][]string, error) {
	pytest := suite.pytest()
	arguments := slices.Concat(pytest[1:], []string{"--collect-only", "--quiet"}, suite.arguments)
	listed, err := output(exec.CommandContext(ctx, pytest[0], arguments...))
	files := map[string][]string{}
	for line := range strings.Lines(listed) {
		file, test, isTest := strings.Cut(strings.TrimSuffix(line, "\n"), ".py::")
		switch {
		case strings.HasPrefix(line, "SKIPPED "):
			err = errors.Join(err, fmt.Errorf("a whole file skips itself, which hides its tests: %s", line))
		case isTest && !strings.Contains(file, " ") && r.pattern.MatchString(test):
			file = filepath.Join(pythonRoot, file+".py")
			if !slices.Contains(files[file], test) { // a warning names its test again
				files[file] = append(files[file], test)
			}
		}
	}
	return files, err
}

// divide deals out a file's tests in turn, since neighbours take about as long as each other.
func (r *runner) divide(suite pythonSuite, file string, tests []string, parts int) []*job {
	jobs := make([]*job, parts)
	for part := range jobs {
		j := &job{name: file + suite.label, part: part, parts: parts}
		verdicts := r.logOf(j) + ".xml"
		j.command = append(suite.pytest(), "--verbose", "--junit-xml="+verdicts)
		j.read = func(string) ([]result, error) { return readJUnit(verdicts, file) }
		for i := part; i < len(tests); i += parts {
			j.tests, j.command = append(j.tests, tests[i]), append(j.command, file+"::"+tests[i])
		}
		jobs[part] = j
	}
	return jobs
}

// readJUnit returns the verdicts that pytest wrote for the tests of a file.
func readJUnit(path, file string) ([]result, error) {
	type remark struct {
		Type    string `xml:"type,attr"`
		Message string `xml:"message,attr"`
	}
	var written struct {
		Cases []struct {
			Class   string  `xml:"classname,attr"`
			Name    string  `xml:"name,attr"`
			Skipped *remark `xml:"skipped"`
			Failure *remark `xml:"failure"`
			Error   *remark `xml:"error"`
		} `xml:"testsuite>testcase"`
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = xml.Unmarshal(text, &written)
	}
	var results []result
	for _, c := range written.Cases {
		found := result{test: c.Name, verdict: passed}
		if _, class, inClass := strings.Cut(c.Class, "."+strings.TrimSuffix(filepath.Base(file), "py")); inClass {
			found.test = strings.ReplaceAll(class, ".", "::") + "::" + c.Name
		}
		switch {
		case c.Failure != nil || c.Error != nil:
			found.verdict = failed
		case c.Skipped != nil && c.Skipped.Type == "pytest.xfail":
			found.verdict = failedAsExpected
		case c.Skipped != nil:
			found.verdict, found.reason = skipped, c.Skipped.Message
		}
		results = append(results, found)
	}
	return results, err
}
