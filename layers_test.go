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

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

const module = "github.com/sealedsum/sealedsum/"

// mayImport says which other parts of the tree each part may import. Within a
// part, the compiler's ban on cycles is the only rule.
var mayImport = map[string][]string{
	"internal/shared": {},
	"internal/bank":   {"internal/shared"},
	"client":          {"internal/shared", "internal/bank"},
	// An operator sizes a cluster by placing a round on it.
	"internal/admin": {"internal/shared", "internal/bank", "client", "internal/node/place"},
	// A node reads a backup when it is restored from one.
	"internal/node": {"internal/shared", "internal/admin/backup"},
}

// onlyImporters confines the libraries that matter to the packages that wrap them.
var onlyImporters = map[string][]string{
	"github.com/tuneinsight/lattigo": {"internal/bank/ckks"},
	"go.etcd.io/": {
		"internal/node/voter", "internal/node/ledger", "lab/fault", "lab/simulation/voters",
	},
	"go.etcd.io/etcd/server/v3/storage/wal":     {"internal/node/voter/etcdfiles"},
	"go.etcd.io/etcd/server/v3/storage/schema":  {"internal/node/voter/etcdfiles"},
	"go.etcd.io/etcd/server/v3/storage/backend": {"internal/node/voter/etcdfiles"},
	"github.com/prometheus/client_golang":       {"internal/node/status/metrics", "cmd/sealedsum-holder"},
	"github.com/minio/":                         {"internal/admin/archive"},
	"github.com/spf13/cobra":                    {"cmd", "lab/cmd"},
	module + "internal/shared/must":             {"lab/simulation", "internal/node/nodetest"}, // which only tests run
}

// pure packages touch no socket or disk.
var pure = []string{
	"round", "record", "policy", "place", "rules",
	"plan", "residue", "ckks", "narrow", "wide", "model", "sizing", "admission",
	"sharing", "sketch", "holders", "relay", "recovery", "electorate", "decide", "intent",
}

func goList(t *testing.T, args ...string) []string {
	t.Helper()
	clustertest.Binaries(t) // makes a cached result depend on the sources
	output, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

// within reports whether a package lies in one of some folders.
func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", folder+"/") })
}

func TestImportsPointOneWay(t *testing.T) {
	for _, line := range goList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...", "./lab/...") {
		fields := strings.Fields(line)
		name := strings.TrimPrefix(fields[0], module)
		for _, path := range fields[1:] {
			imported, ours := strings.CutPrefix(path, module)
			for part, allowed := range mayImport {
				if ours && within(name, part) && !within(imported, part) && !within(imported, allowed...) {
					t.Errorf("%s imports %s, but %s may import only %v", name, imported, part, allowed)
				}
			}
			for library, allowed := range onlyImporters {
				if strings.HasPrefix(path, library) && !within(name, allowed...) {
					t.Errorf("%s imports %s, which only %v may", name, path, allowed)
				}
			}
			if slices.Contains(pure, filepath.Base(name)) &&
				slices.Contains([]string{"os", "net", "net/http", "syscall"}, path) {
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
	words := strings.FieldsFunc(listing, func(r rune) bool { return strings.ContainsRune(" \n,;./", r) })
	for _, path := range goList(t, "./internal/...") {
		if !slices.Contains(words, filepath.Base(path)) {
			t.Errorf("%s is missing from the folders in docs/architecture.md", path)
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
		for _, code := range []string{
			"tuneinsight/lattigo", module + "internal/bank/ckks", module + "internal/bank/sharing",
		} {
			imported, linked := strings.Contains(dependencies, code), bytes.Contains(binary, []byte(code))
			if imported != decrypts || linked != decrypts {
				t.Errorf("%s and %s: imported %v, in the binary %v", program, code, imported, linked)
			}
		}
	}
}

// Whoever audits a bank's program need not read how nodes decide, or what operators can call.
// The node is searched too, to show that the search finds what is there.
func TestABankLinksNeitherTheRulesNorOperatorsCalls(t *testing.T) {
	bank := goList(t, "-deps", "./client", "./internal/bank/...", "./cmd/sealedsum-holder")
	others := goList(t, "-deps", "./cmd/sealedsumd", "./cmd/sealedsum")
	for _, name := range []string{"internal/node/rules", "internal/node/place", "internal/admin/operate"} {
		if slices.Contains(bank, module+name) {
			t.Errorf("a bank's code depends on %s", name)
		}
		if !slices.Contains(others, module+name) {
			t.Errorf("no program depends on %s; if it has moved, mend this test", name)
		}
	}
}

func TestOnlyOneProgramKnowsTheFormatsOf3bbdef7(t *testing.T) {
	usual := goList(t, "-deps", "./client", "./cmd/sealedsum", "./cmd/sealedsumd", "./cmd/sealedsum-holder")
	migration := goList(t, "-deps", "./cmd/sealedsum-migrate")
	for _, name := range []string{module + "internal/admin/migrate", module + "internal/node/salvage"} {
		if slices.Contains(usual, name) || !slices.Contains(migration, name) {
			t.Errorf("%s must be in sealedsum-migrate, and in no other program", name)
		}
	}
}

// The lab is a module of its own, which the product's module does not require.
func TestProgramsLinkNothingOfTheLab(t *testing.T) {
	dependencies := strings.Join(goList(t, "-deps", "-test", "./..."), "\n")
	if strings.Contains(dependencies, module+"lab/") {
		t.Error("the product imports the lab")
	}
	for _, program := range []string{"sealedsum", "sealedsumd"} {
		binary, err := os.ReadFile(filepath.Join(clustertest.Binaries(t), program))
		if err != nil {
			t.Fatal(err)
		}
		for _, code := range []string{module + "lab/", "anishathalye/porcupine"} {
			if bytes.Contains(binary, []byte(code)) {
				t.Errorf("%s links %s", program, code)
			}
		}
	}
}
