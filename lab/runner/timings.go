package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	timingsFile   = ".ci/timings"
	timingsHeader = "# What each test took, in seconds and in seconds of processor time. Each run leaves such a file with its logs.\n" +
		"# It only orders the queue and books the cores. A test that is not here runs all the same.\n"
)

type timing struct{ seconds, processorSeconds float64 }

// untimed is assumed of a new test. It starts early and gets a whole core, in case it needs that.
var untimed = timing{seconds: 120, processorSeconds: 120}

// timings has what each Go test, Python file and target of make took, by the name of its jobs.
type timings map[string]timing

func readTimings(path string) (timings, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	known := timings{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var t timing
		name, figures, _ := strings.Cut(line, "\t")
		if _, err := fmt.Sscan(figures, &t.seconds, &t.processorSeconds); err != nil {
			return nil, fmt.Errorf("%s: %q should have a name, a tab and two numbers: %w", path, line, err)
		}
		known[name] = t
	}
	return known, nil
}

func (known timings) of(j *job) timing {
	t, found := known[j.name]
	if !found {
		return untimed
	}
	parts := float64(max(j.parts, 1))
	return timing{t.seconds / parts, t.processorSeconds / parts}
}

// writeTimings writes what the jobs that ended took, in the form of timingsFile.
func writeTimings(path string, jobs []*job) error {
	took := timings{}
	for _, j := range jobs {
		if sum := took[j.name]; j.took.seconds > 0 {
			took[j.name] = timing{sum.seconds + j.took.seconds, sum.processorSeconds + j.took.processorSeconds}
		}
	}
	text := []byte(timingsHeader)
	for _, name := range slices.Sorted(maps.Keys(took)) {
		text = fmt.Appendf(text, "%s\t%.1f %.1f\n", name, took[name].seconds, took[name].processorSeconds)
	}
	return os.WriteFile(path, text, 0o644)
}
