package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// plantedBugs are changes to copies of the sources, and are never in a real build.
// Each names a file, some text that occurs in it once, and what follows that text.
var plantedBugs = []struct{ file, after, insert string }{
	// Every fingerprint is zero, so that no node's or bank's check of them can fail.
	{"fingerprint.go", "func (p *Params) fingerprint(first int, run []byte, size int) (Fingerprint, error) {", `
		if len(run) > 0 {
			return Fingerprint{}, nil
		}`},
	// A bank of weight 1 is miscounted in the last ciphertext of a shard.
	{"sum.go", "func (s *Sum) AddAll(uploads ...Upload) {", `
		for i, u := range uploads {
			if u.Weight != 1 {
				continue
			}
			upload, size := u.Ciphertexts, s.p.uploadBytes
			last := s.p.ResumeSum(s.Bytes()[len(s.packed)-s.p.sumBytes:])
			switch os.Getenv("PLANTED_BUG") {
			case "dropped":
				uploads[i].Ciphertexts = append(append([]byte{}, upload[:len(upload)-size]...), make([]byte, size)...)
			case "doubled":
				last.fold(size, Upload{upload[len(upload)-size:], 1})
			case "invented":
				last.fold(size, Upload{upload[:size], 1})
			}
		};`},
	{"sum.go", "package residue", "\nimport \"os\""},
}

// TestCheckSlotsNeedNoFingerprint runs real nodes that all miscount alike, with
// nothing on their side to stop them. A bank must see it by itself.
func TestCheckSlotsNeedNoFingerprint(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	bin, replace := t.TempDir(), map[string]string{}
	for _, bug := range plantedBugs {
		original, patched := must.Get(filepath.Abs("../../internal/shared/residue/"+bug.file)), filepath.Join(bin, bug.file)
		if replace[original] == "" {
			must.Do(os.WriteFile(patched, must.Get(os.ReadFile(original)), 0o600))
			replace[original] = patched
		}
		source := string(must.Get(os.ReadFile(patched)))
		if strings.Count(source, bug.after) != 1 {
			t.Fatalf("%s no longer has this text exactly once, so bring the planted bug up to date: %s", bug.file, bug.after)
		}
		must.Do(os.WriteFile(patched, []byte(strings.Replace(source, bug.after, bug.after+bug.insert, 1)), 0o600))
	}
	overlay := filepath.Join(bin, "overlay.json")
	must.Do(os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath",
		"-buildvcs=false", "-overlay", overlay, "-o", bin, ".", "../sealedsumd")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building with the planted bugs: %v\n%s", err, output)
	}
	runScripts(t, bin, "testdata/planted")
}
