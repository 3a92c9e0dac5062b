package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/patience"
)

// TestScripts runs testdata/*.txtar against the real programs. A cluster in any
// folder at the top of a script's work folder is cleaned up and has its logs
// checked.
func TestScripts(t *testing.T) { runScripts(t, clustertest.Binaries(t), "testdata") }

// In these scripts, "skip-ahead DURATION" moves every program's wall clock ahead.
func TestScriptsOnTheirOwnCalendar(t *testing.T) {
	t.Parallel()
	if !clustertest.RanOnOwnCalendar(t) {
		runScripts(t, clustertest.Binaries(t), "testdata/calendar")
	}
}

// runScripts runs the scripts in dir against the programs in bin.
func runScripts(t *testing.T, bin, dir string) {
	testscript.Run(t, testscript.Params{
		Dir:                 dir,
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", bin+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Values["t"] = env.T()
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv(clustertest.CalendarVariable, os.Getenv(clustertest.CalendarVariable))
			env.Defer(func() {
				folders, _ := filepath.Glob(filepath.Join(env.WorkDir, "*"))
				for _, dir := range folders {
					if cluster, err := devcluster.Open(dir, devcluster.Options{}); err == nil {
						clustertest.Finish(env.T().(testing.TB), cluster)
					}
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"json":       checkJSON,
			"tensors":    writeTensors,
			"average":    checkAverage,
			"sigkill":    killNode,
			"launch":     launchNodes,
			"admin":      getAdmin,
			"s3":         useS3(),
			"ports":      reservePorts,
			"etcd":       startEtcd,
			"expand":     expandFile,
			"eventually": runUntil,
			"skip-ahead": func(ts *testscript.TestScript, _ bool, args []string) {
				clustertest.SkipTo(t, time.Now().Add(must.Get(time.ParseDuration(args[0]))))
			},
		},
	})
}

// json PATH=REGEXP...
//
// The last command printed exactly one JSON object, and each dotted path in it
// matches. "length" is that of an array.
func checkJSON(ts *testscript.TestScript, _ bool, args []string) {
	decoder := json.NewDecoder(strings.NewReader(ts.ReadFile("stdout")))
	decoder.UseNumber()
	var object map[string]any
	ts.Check(decoder.Decode(&object))
	if _, err := decoder.Token(); err != io.EOF {
		ts.Fatalf("standard output goes on after the object")
	}
	for _, arg := range args {
		path, want, _ := strings.Cut(arg, "=")
		var value any = object
		for step := range strings.SplitSeq(path, ".") {
			fields, _ := value.(map[string]any)
			items, _ := value.([]any)
			if i, err := strconv.Atoi(step); err == nil && i < len(items) {
				value = items[i]
			} else if step == "length" {
				value = len(items)
			} else {
				value = fields[step]
				if value == nil {
					ts.Fatalf("there is no %s", path)
				}
			}
		}
		if !regexp.MustCompile("(?s)^(" + want + ")$").MatchString(fmt.Sprint(value)) {
			ts.Fatalf("%s is %v, want %s", path, value, want)
		}
	}
}

// tensors FILE [last=VALUE] NAME:SHAPE...
//
// Writes values within ±8 that follow from the file's name. A shape is as in 3x4.
func writeTensors(ts *testscript.TestScript, _ bool, args []string) {
	var layout model.Layout
	last := ""
	for _, arg := range args[1:] {
		if value, ok := strings.CutPrefix(arg, "last="); ok {
			last = value
			continue
		}
		name, shape, _ := strings.Cut(arg, ":")
		tensor := model.Tensor{Name: name}
		ts.Check(json.Unmarshal([]byte("["+strings.ReplaceAll(shape, "x", ",")+"]"), &tensor.Shape))
		layout = append(layout, tensor)
	}
	seed := fnv.New64()
	seed.Write([]byte(args[0]))
	random := rand.New(rand.NewPCG(seed.Sum64(), 0))
	values := make([]float32, layout.Parameters())
	for i := range values {
		values[i] = 16*random.Float32() - 8
	}
	if last != "" {
		values[len(values)-1] = float32(parseNumber(ts, last))
	}
	var file bytes.Buffer
	ts.Check(model.Encode(&file, layout, values))
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), file.Bytes(), 0o644))
}

func parseNumber(ts *testscript.TestScript, text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	ts.Check(err)
	return number
}

// average FILE WEIGHT*FILE...
//
// The first file has the others' tensors, and their weighted average within 1e-3.
func checkAverage(ts *testscript.TestScript, _ bool, args []string) {
	survey, err := model.NewSurvey(strings.NewReader(ts.ReadFile(args[0])), model.Choice{})
	ts.Check(err)
	layout := survey.Layout
	read := func(name string) []float32 {
		values, err := model.Decode(strings.NewReader(ts.ReadFile(name)), layout)
		ts.Check(err)
		return values
	}
	sum, total := make([]float64, layout.Parameters()), 0.0
	for _, term := range args[1:] {
		factor, name, _ := strings.Cut(term, "*")
		weight := parseNumber(ts, factor)
		total += weight
		for i, v := range read(name) {
			sum[i] += weight * float64(v)
		}
	}
	for i, got := range read(args[0]) {
		if want := sum[i] / total; !(math.Abs(float64(got)-want) <= 1e-3) {
			ts.Fatalf("value %d is %v, want %v", i, got, want)
		}
	}
}

func scriptNode(ts *testscript.TestScript, dir, name string) devcluster.Node {
	cluster, err := devcluster.Open(ts.MkAbs(dir), devcluster.Options{})
	ts.Check(err)
	node, err := cluster.Node(name)
	ts.Check(err)
	return node
}

// sigkill DIR NODE...
//
// Kills nodes as an outside script would, by the number in their pid files.
func killNode(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		pid, err := strconv.Atoi(strings.TrimSpace(ts.ReadFile(filepath.Join(args[0], "nodes", name, "pid"))))
		ts.Check(err)
		ts.Check(syscall.Kill(pid, syscall.SIGKILL))
		for node := scriptNode(ts, args[0], name); node.Pid() != 0; {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// launch DIR NODE...
//
// Starts nodes, and does not wait for them to be ready.
func launchNodes(ts *testscript.TestScript, _ bool, args []string) {
	binary := filepath.Join(filepath.SplitList(ts.Getenv("PATH"))[0], "sealedsumd")
	cluster, err := devcluster.Open(ts.MkAbs(args[0]), devcluster.Options{Binary: binary})
	ts.Check(err)
	ts.Check(cluster.Launch(args[1:]...))
}

// [!] admin DIR NODE PATH
//
// A node's admin port answers 200. The body becomes standard output.
func getAdmin(ts *testscript.TestScript, negated bool, args []string) {
	response, err := http.Get(scriptNode(ts, args[0], args[1]).AdminURL() + args[2])
	if err == nil {
		defer response.Body.Close()
		_, err = io.Copy(ts.Stdout(), response.Body)
	}
	if ok := err == nil && response.StatusCode == http.StatusOK; ok == negated {
		ts.Fatalf("got %v, %v", response, err)
	}
}

// ports VARIABLE...
//
// Sets each variable to the first of a node's worth of free ports.
func reservePorts(ts *testscript.TestScript, _ bool, args []string) {
	for _, variable := range args {
		port, err := devcluster.ReservePorts(ts.Getenv("WORK"))
		ts.Check(err)
		ts.Setenv(variable, strconv.Itoa(port))
	}
}

// expand FILE
//
// Replaces the variables in a file.
func expandFile(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(os.Expand(ts.ReadFile(args[0]), ts.Getenv)), 0o644))
}

// eventually REGEXP PROGRAM ARGUMENT...
//
// Runs a program until its standard output matches, whether it fails or not.
func runUntil(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := patience.WithLimit(context.Background(), clustertest.Patience)
	defer cancel()
	for ; ; time.Sleep(200 * time.Millisecond) {
		err := ts.Exec(args[1], args[2:]...)
		if regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		} else if ctx.Err() != nil {
			ts.Fatalf("the output never matched; the last run ended with %v", err)
		}
	}
}
