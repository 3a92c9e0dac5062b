package identity

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// faultyDevice runs the script in a file before each signature, and counts how often it is asked.
func faultyDevice(t *testing.T) (d Device, setScript func(string), calls func() int) {
	d, _ = newDevice(t)
	script, count := filepath.Join(t.TempDir(), "script"), filepath.Join(t.TempDir(), "count")
	d.Command = fmt.Sprintf("echo >> '%s'; . '%s'; %s", count, script, d.Command)
	setScript = func(text string) {
		must.Do(errors.Join(os.WriteFile(script, []byte(text), 0o600), os.WriteFile(count, nil, 0o600)))
	}
	setScript(":")
	return d, setScript, func() int { return len(must.Get(os.ReadFile(count))) }
}

// endPauses stands in for the time that a failed command rests.
func endPauses() {
	for name, r := range device.records.Range {
		rested := *r.(*deviceRecord)
		rested.retryAt = time.Time{}
		device.records.Store(name, &rested)
	}
}

func TestADeviceThatMayRefuseItsPINIsNotAskedOnAndOn(t *testing.T) {
	for script, want := range map[string]int{"echo CKR_PIN_INCORRECT >&2; exit 1": 1, "exit 1": 2, "exit 75": 4} {
		d, setScript, calls := faultyDevice(t)
		bank := must.Get(joinWith(d, must.Get(NewAuthority("test")), t.TempDir(), Subject{Role: Bank, Name: "alder"}))
		setScript(script)
		var err error
		for range 4 {
			_, err = bank.Sign("claim", nil)
			if want < 4 { // The pause after the status 75 is so short that a busy machine may outlast it.
				_, err = bank.Sign("claim", nil)
			}
			endPauses()
		}
		isFinal := want < 4
		if calls() != want || (bank.DeviceRefusal() != nil) != isFinal || MayHaveUsedAPIN(err) != isFinal ||
			refusal.From(err).Retry == isFinal {
			t.Errorf("%s: it was run %d times, not %d, and the error is %v", script, calls(), want, err)
		}
	}
}

func TestANewKeyIsTakenOnceItsDeviceCanBeReached(t *testing.T) {
	a, dir, other, s := must.Get(NewAuthority("test")), t.TempDir(), t.TempDir(), Subject{Role: Holder, Name: "alder"}
	must.Do(a.Issue(dir, s))
	holder := must.Get(Load(dir))
	d, setScript, _ := faultyDevice(t)
	want := must.Get(joinWith(d, a, other, s)).Certificate()
	device.records.Clear() // Another process has made that key.
	setScript("exit 75")
	for _, name := range []string{KeyFile, CertFile} {
		must.Do(os.Rename(filepath.Join(other, name), filepath.Join(dir, name)))
	}
	if holder.Certificate().Equal(want) {
		t.Fatal("a key that cannot sign is in use")
	}
	setScript(":")
	endPauses()
	holder.newKeyRetryAt = time.Time{}
	if !holder.Certificate().Equal(want) {
		t.Error("the old key is still in use")
	}
}

// An own CA is not dated back as its certificates are.
func TestANodesCertificateIsKnownWhateverItsDates(t *testing.T) {
	a := must.Get(NewAuthority("test"))
	bank := must.Get(a.Credentials(Subject{Role: Bank, Name: "alder"}))
	a.nodes.active[0].NotBefore = time.Now()
	certificateBy := func(a *Authority) *x509.Certificate {
		return must.Get(a.Credentials(Subject{Role: Node, Name: "node-1"})).Certificate()
	}
	if !bank.IsOfANode(certificateBy(a)) || bank.IsOfANode(certificateBy(must.Get(NewAuthority("test")))) {
		t.Error("a node was taken for a stranger, or a stranger for a node")
	}
}
