package sealedsum_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// This signs a small stand-in for a release, and runs the guide's own commands on it.
func TestTheGuideVerifiesOnlyWhatWasSigned(t *testing.T) {
	for _, tool := range []string{"make", "ssh-keygen", "sha256sum"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s", tool)
		}
	}
	guide := regexp.MustCompile("(?s)## Verifying a release.*?```sh\n(.*?)```").
		FindStringSubmatch(string(must.Get(os.ReadFile("docs/compatibility.md"))))[1]
	const release = `
		ssh-keygen -q -t ed25519 -N '' -f release-key
		ssh-keygen -q -t ed25519 -N '' -f other-key
		echo genuine > program
		sha256sum program > SHA256SUMS
		make -s -C "$0" release-sign RELEASE_DIR="$PWD" SIGNING_KEY="$PWD/release-key"`
	const rewrite = "echo forged > program; sha256sum program > SHA256SUMS; "
	for name, test := range map[string]struct{ tamper, says string }{
		"untouched":         {"", "program: OK"},
		"another file":      {"echo forged > program", "program: FAILED"},
		"and its checksum":  {rewrite, "Could not verify"},
		"and no signature":  {rewrite + "rm SHA256SUMS.sig", "Could not verify"},
		"and another key":   {rewrite + sign("other-key", "sealedsum-release"), "Could not verify"},
		"signed for others": {rewrite + sign("release-key", "file"), "Could not verify"},
	} {
		dir := t.TempDir()
		shell := func(script string) ([]byte, error) {
			cmd := exec.Command("sh", "-ec", script, must.Get(os.Getwd()))
			cmd.Dir = dir
			return cmd.CombinedOutput()
		}
		output, err := shell(release + "\n" + test.tamper)
		if err != nil {
			t.Fatalf("%s: %v\n%s", name, err, output)
		}
		output, err = shell(guide)
		if (err == nil) != (test.tamper == "") || !strings.Contains(string(output), test.says) {
			t.Errorf("%s: %v, and want %q in:\n%s", name, err, test.says, output)
		}
	}
}

func sign(key, namespace string) string {
	return "rm SHA256SUMS.sig; ssh-keygen -Y sign -f " + key + " -n " + namespace + " SHA256SUMS"
}
