// These tests hold the module to its shape.
package sealedsum_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/devcluster/clustertest"
)

const module = "github.com/sealedsum/sealedsum/"

// layers lists every package, top first, without its "internal/" prefix. A
// package may import only from the lines below its own.
var layers = [][]string{
	{"cmd/sealedsum", "cmd/sealedsumd", "examples/demo", "benchmarks/flare/banks"},
	{"simulation", "bench", "campaign"},
	{"devcluster/clustertest", "fault"},
	{"devcluster", "history", "workload", "floor", "fault/disk", "fault/wire"},
	{"dealer", "client", "daemon"},
	{"server"},
	{"overview", "metrics", "statuspage"},
	{"aggregator", "backup", "ledger/ledgertest"},
	{"ledger", "remote", "sizing"},
	{"voter", "store", "api", "kit"},
	{"round", "ckks"},
	{"plan", "identity", "model", "refusal"},
	{"residue", "clock", "shared/timing", "durable", "must"},
}

// onlyImporters confines the libraries that matter to the packages that wrap them.
var onlyImporters = map[string][]string{
	"github.com/tuneinsight/lattigo":      {"ckks"},
	"go.etcd.io/":                         {"voter", "ledger"},
	"github.com/prometheus/client_golang": {"metrics"},
	"github.com/spf13/cobra":              {"cmd/sealedsum", "cmd/sealedsumd"},
	module + "internal/must":              {},
}

// pure packages touch no socket or disk.
var pure = []string{"round", "plan", "residue", "ckks", "model", "sizing"}

func goList(t *testing.T, args ...string) []string {
	t.Helper()
	clustertest.Binaries(t) // makes a cached result depend on the sources
	output, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func short(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/")
}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) })
}

func TestImportsPointDownwards(t *testing.T) {
	for _, line := range goList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...") {
		fields := strings.Fields(line)
		name, imports := short(fields[0]), fields[1:]
		if len(imports) > 0 && layerOf(name) < 0 {
			t.Errorf("%s is in no layer: add it to the list in this file", name)
		}
		for _, path := range imports {
			if strings.HasPrefix(path, module) && layerOf(short(path)) <= layerOf(name) {
				t.Errorf("%s imports %s, which is not below it", name, short(path))
			}
			for library, allowed := range onlyImporters {
				if strings.HasPrefix(path, library) && !slices.Contains(allowed, name) {
					t.Errorf("%s imports %s, which only %v may", name, path, allowed)
				}
			}
			if slices.Contains(pure, name) && slices.Contains([]string{"os", "net", "net/http", "syscall"}, path) {
				t.Errorf("%s is meant to be pure, but imports %s", name, path)
			}
		}
	}
}

func TestTheArchitectureListsEveryPackage(t *testing.T) {
	text, err := os.ReadFile("docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, listing, _ := strings.Cut(string(text), "## The folders")
	words := strings.FieldsFunc(listing, func(r rune) bool { return strings.ContainsRune(" \n,;", r) })
	for _, name := range slices.Concat(layers...) {
		if !slices.Contains(words, name) && !slices.Contains(words, name+"/") {
			t.Errorf("%s is missing from the folders in docs/architecture.md", name)
		}
	}
}

// The client is searched too, to show that the search finds what is there.
func TestNodeLinksNoDecryption(t *testing.T) {
	for program, decrypts := range map[string]bool{"sealedsumd": false, "sealedsum": true} {
		dependencies := strings.Join(goList(t, "-deps", "./cmd/"+program), "\n")
		binary, err := os.ReadFile(filepath.Join(clustertest.Binaries(t), program))
		if err != nil {
			t.Fatal(err)
		}
		for _, code := range []string{"tuneinsight/lattigo", module + "internal/ckks"} {
			imported, linked := strings.Contains(dependencies, code), bytes.Contains(binary, []byte(code))
			if imported != decrypts || linked != decrypts {
				t.Errorf("%s and %s: imported %v, in the binary %v", program, code, imported, linked)
			}
		}
	}
}
