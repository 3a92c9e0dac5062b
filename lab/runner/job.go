package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A job is one process: a Go test, some tests of one Python file, or a target of make.
type job struct {
	name        string   // under which it is timed
	part, parts int      // if several jobs share that name
	tests       []string // each of these must give a verdict

	command, env []string
	dir          string
	needsNetwork bool
	needsDisk    bool // its temporary files may not be in memory
	read         func(log string) ([]result, error)

	expected, took timing
}

func (j *job) String() string {
	if j.parts > 1 {
		return fmt.Sprintf("%s part-%d", j.name, j.part+1)
	}
	return j.name
}

type verdict int

const (
	failed verdict = iota
	passed
	failedAsExpected // the test of an open bug, which passes while that stands
	skipped
)

// A result is the verdict of one test or subtest.
type result struct {
	test    string
	verdict verdict
	reason  string
}

// An outcome is all that a job left.
type outcome struct {
	results []result
	log     string
}

func (r *runner) logOf(j *job) string {
	return filepath.Join(r.logs, strings.ReplaceAll(j.String(), " ", "/"))
}

// execute runs a job on some cores, and judges it.
func (r *runner) execute(ctx context.Context, j *job, cores []int, ownNetwork bool) outcome {
	o := outcome{log: r.logOf(j) + ".log"}
	ended := r.runProcess(ctx, j, cores, ownNetwork, o.log)
	results, unread := j.read(o.log)
	o.results = judge(j.tests, results, errors.Join(ended, unread))
	return o
}

func (r *runner) runProcess(ctx context.Context, j *job, cores []int, ownNetwork bool, logPath string) error {
	if err := errors.Join(ctx.Err(), os.MkdirAll(filepath.Dir(logPath), 0o755)); err != nil {
		return err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	// The name is short, since tests put sockets there, and it is open to the users that they run programs as.
	parent := r.memory
	if j.needsDisk {
		parent = ""
	}
	scratch, err := os.MkdirTemp(parent, "t")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, os.ModeSticky|0o777); err != nil {
		return err
	}
	cmd := confined(ctx, j.command, cores, ownNetwork)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), j.env, []string{"TMPDIR=" + scratch})
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	began := time.Now()
	err = cmd.Run()
	if state := cmd.ProcessState; state != nil && ctx.Err() == nil {
		j.took = timing{time.Since(began).Seconds(), (state.UserTime() + state.SystemTime()).Seconds()}
	}
	return err
}

// judge adds a failure for each test that gave no verdict, and for a process that failed though no test did.
func judge(tests []string, results []result, ended error) []result {
	for _, test := range tests {
		if !slices.ContainsFunc(results, func(r result) bool { return r.test == test }) {
			results = append(results, result{test, failed, fmt.Sprintf("it gave no verdict (%v)", ended)})
		}
	}
	if ended != nil && !slices.ContainsFunc(results, result.hasFailed) {
		last := &results[len(results)-1]
		last.verdict, last.reason = failed, fmt.Sprintf("its process failed (%v)", ended)
	}
	return results
}

func (r result) hasFailed() bool { return r.verdict == failed }
