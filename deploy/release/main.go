// Command release builds all that a release consists of, from the last commit. The same
// commit and the same version of Go give the same bytes. `make release` runs it.
//
// It is a module of its own, so that its libraries do not become the product's.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	versionFile    = "internal/shared/version/version.go"
	commitVariable = "github.com/sealedsum/sealedsum/internal/shared/version.commit"
)

type platform struct{ os, arch string }

var platforms = []platform{
	{"linux", "amd64"}, {"linux", "arm64"}, {"darwin", "amd64"}, {"darwin", "arm64"}, {"windows", "amd64"},
}

type release struct {
	source  string // a fresh copy of the commit
	out     string
	python  string
	version string
	commit  string    // shortened
	date    time.Time // of the commit; it stands in for the present in every archive
}

func main() {
	var r release
	flag.StringVar(&r.out, "out", "", "the folder to create, as an absolute path")
	flag.StringVar(&r.python, "python", "python3", "a Python that has the packages in requirements.txt")
	flag.Parse()
	if err := r.build(); err != nil {
		log.Fatal(err)
	}
}

func (r *release) build() (err error) {
	if err := os.Mkdir(r.out, 0o755); err != nil {
		return err
	}
	r.source, err = os.MkdirTemp("", "sealedsum-release")
	if err != nil {
		return err
	}
	defer os.RemoveAll(r.source)
	if err := r.checkOut(); err != nil {
		return err
	}
	for _, p := range platforms {
		log.Printf("building %s for %s/%s", r.version, p.os, p.arch)
		if err := r.buildFor(p); err != nil {
			return err
		}
	}
	return r.writeChecksums()
}

// checkOut copies the last commit, so that no uncommitted file can get into a release.
func (r *release) checkOut() error {
	described, err := run(".", nil, "git", "show", "--no-patch", "--format=%H %ct", "HEAD")
	if err != nil {
		return err
	}
	var commit string
	var seconds int64
	if _, err := fmt.Sscan(described, &commit, &seconds); err != nil {
		return err
	}
	r.date = time.Unix(seconds, 0).UTC()
	_, err = run(".", nil, "sh", "-c",
		`git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1"`, commit, r.source)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join(r.source, versionFile))
	if err != nil {
		return err
	}
	match := regexp.MustCompile(`(?m)^const Release = "(.+)"$`).FindSubmatch(text)
	if match == nil {
		return fmt.Errorf("%s names no release", versionFile)
	}
	r.version, r.commit = string(match[1]), commit[:7]
	return nil
}

func (r *release) buildFor(p platform) error {
	// Everything that changes the compiler's output is set, whatever the caller's environment has.
	env := []string{
		"GOOS=" + p.os, "GOARCH=" + p.arch, "GOAMD64=v1", "GOARM64=v8.0",
		"CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOEXPERIMENT=", "GOWORK=off",
		"SOURCE_DATE_EPOCH=" + strconv.FormatInt(r.date.Unix(), 10), "SEALEDSUM_COMMIT=" + r.commit,
	}
	command, err := r.buildProgram("sealedsum", p, env)
	if err != nil {
		return err
	}
	if _, err := r.buildProgram("sealedsum-migrate", p, env); err != nil {
		return err
	}
	if p.os == "linux" {
		if err := r.writeImage(service{name: "sealedsum"}, command, p); err != nil {
			return err
		}
		for _, s := range services {
			executable, err := r.buildProgram(s.name, p, env)
			if err != nil {
				return err
			}
			if err := r.writeImage(s, executable, p); err != nil {
				return err
			}
		}
	}
	// The Python package passes updates through /dev/fd, which Windows lacks.
	if p.os == "windows" {
		return nil
	}
	_, err = run(filepath.Join(r.source, "python"), env, r.python, "-m",
		"hatchling", "build", "--target", "wheel", "--directory", r.out)
	return err
}

// buildProgram writes an executable and its bill of materials, and returns the executable's path.
func (r *release) buildProgram(name string, p platform, env []string) (string, error) {
	path := filepath.Join(r.out, strings.Join([]string{name, r.version, p.os, p.arch}, "-"))
	if p.os == "windows" {
		path += ".exe"
	}
	_, err := run(r.source, env, "go", "build", "-trimpath", "-buildvcs=false",
		"-ldflags=-s -w -X "+commitVariable+"="+r.commit, "-o", path, "./cmd/"+name)
	if err != nil {
		return "", err
	}
	return path, r.writeBillOfMaterials(name, path)
}

// writeChecksums writes the file that `sha256sum --check` reads.
func (r *release) writeChecksums() error {
	entries, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums []byte
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(r.out, entry.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), entry.Name())
	}
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums, 0o644)
}

func run(dir string, env []string, program string, args ...string) (string, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), os.Stderr
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", cmd, err)
	}
	return string(output), nil
}
