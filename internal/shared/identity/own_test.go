package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// TestMain makes the test's own program a signing command, if it is given a key.
func TestMain(m *testing.M) {
	path := os.Getenv("SIGN_WITH")
	if path == "" {
		os.Exit(m.Run())
	}
	key := must.Get(parseKey(must.Get(os.ReadFile(path))))
	os.Stdout.Write(must.Get(key.Sign(rand.Reader, must.Get(io.ReadAll(os.Stdin)), crypto.SHA256)))
}

func newDevice(t *testing.T) (d Device, keyFile string) {
	if runtime.GOOS == "windows" {
		t.Skip("the command is for a Unix shell")
	}
	key, keyFile := must.Get(newKey()), filepath.Join(t.TempDir(), "key")
	must.Do(os.WriteFile(keyFile, must.Get(encodeKey(key)), 0o600))
	command := fmt.Sprintf("GORACE=atexit_sleep_ms=0 SIGN_WITH='%s' '%s'", keyFile, must.Get(os.Executable()))
	return Device{command, must.Get(x509.MarshalPKIXPublicKey(key.Public()))}, keyFile
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error with %q", err, words)
	}
}

func joinWith(d Device, a *Authority, dir string, s Subject) (*Credentials, error) {
	must.Do(a.WriteTrust(dir))
	must.Get(Install(dir, must.Get(a.SignRequest(must.Get(d.NewRequest(dir, s.Name)), s))))
	return Load(dir)
}

func TestAKeyInADevice(t *testing.T) {
	a, dir := must.Get(NewAuthority("test")), t.TempDir()
	d, keyFile := newDevice(t)
	bank := must.Get(joinWith(d, a, dir, Subject{Role: Bank, Name: "alder"}))
	must.Get(bank.Verify(Bank, "claim", []byte("x"), must.Get(bank.Sign("claim", []byte("x")))))
	bank.pair.sessions.isNews = true
	if sealed, err := bank.SealSessions(); sealed != nil || err != nil {
		t.Errorf("sessions that stand in for the device would be stored: %v", err)
	}
	text := must.Get(os.ReadFile(filepath.Join(dir, KeyFile)))
	edited := strings.Replace(string(text), "SIGN_WITH", "A=b SIGN_WITH", 1)
	if string(SecretOfKey(text)) != string(SecretOfKey([]byte(edited))) {
		t.Error("editing the command loses what the bank has encrypted")
	}

	other, _ := newDevice(t)
	_, err := Device{d.Command, other.PublicKey}.NewRequest(t.TempDir(), "alder")
	wantError(t, err, "no signature by the expected key")
	_, err = joinWith(other, a, t.TempDir(), Subject{Role: Node, Name: "node-1"})
	wantError(t, err, "can read only a file")
	waiting := t.TempDir()
	must.Get(NewRequest(waiting, "alder"))
	_, err = d.NewRequest(waiting, "alder")
	wantError(t, err, "a request for another key")

	must.Do(os.Remove(keyFile))
	_, err = bank.Sign("claim", nil)
	wantError(t, err, "the command that signs")
	must.Do(os.WriteFile(filepath.Join(dir, KeyFile), []byte(edited), 0o600))
	_, err = Load(dir)
	wantError(t, err, "the command that signs")
}

// consortium is a chain of CAs, the lowest first.
type consortium struct {
	chain []*x509.Certificate
	key   crypto.Signer
}

func (c *consortium) certify(name string, public crypto.PublicKey, change func(*x509.Certificate)) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(2, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	change(template)
	return must.Get(x509.ParseCertificate(
		must.Get(x509.CreateCertificate(rand.Reader, template, c.chain[0], public, c.key))))
}

func asItIs(*x509.Certificate) {}

func newConsortium(length int) *consortium {
	c := &consortium{key: must.Get(newKey())}
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: "root"}, NotAfter: time.Now().AddDate(9, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der := must.Get(x509.CreateCertificate(rand.Reader, root, root, c.key.Public(), c.key))
	c.chain = append(c.chain, must.Get(x509.ParseCertificate(der)))
	for i := range length - 1 {
		key := must.Get(newKey())
		c.chain, c.key = append([]*x509.Certificate{c.certify(fmt.Sprint("ca ", i), key.Public(), asItIs)}, c.chain...), key
	}
	return c
}

// folder answers the requests of two new authorities.
func (c *consortium) folder(t *testing.T, change func(*x509.Certificate)) string {
	dir := t.TempDir()
	for _, file := range []string{NodeCAFile, MemberCAFile} {
		text := must.Get(os.ReadFile(must.Get(RequestAuthority(dir, file, "", Device{}, false))))
		request := must.Get(x509.ParseCertificateRequest(must.Get(decodePEM(requestBlock, text))))
		text = EncodeCertificate(c.certify(request.Subject.CommonName, request.PublicKey, change))
		for _, above := range c.chain {
			text = append(text, EncodeCertificate(above)...)
		}
		must.Do(os.WriteFile(filepath.Join(dir, file), text, 0o644))
	}
	return dir
}

func TestUnderAConsortiumsCA(t *testing.T) {
	c, dir := newConsortium(5), t.TempDir()
	must.Do(must.Get(ImportAuthority(c.folder(t, asItIs))).Save(dir))
	a, subject := must.Get(LoadAuthority(dir)), Subject{Role: Bank, Name: "alder"}
	bank := must.Get(a.Credentials(subject))
	must.Get(bank.Verify(Bank, "claim", nil, must.Get(bank.Sign("claim", nil))))

	sibling := must.Get(must.Get(ImportAuthority(c.folder(t, asItIs))).Credentials(subject))
	_, err := bank.Verify(Bank, "claim", nil, must.Get(sibling.Sign("claim", nil)))
	wantError(t, err, "not issued by this federation")
	_, err = a.Credentials(Subject{Role: Bank, Name: "alder", NotAfter: time.Now().AddDate(3, 0, 0)})
	wantError(t, err, "would outlast")

	wantError(t, a.Rotate(dir), "give --ca")
	next := newConsortium(1).folder(t, asItIs)
	must.Do(a.RotateTo(dir, next))
	must.Do(must.Get(LoadAuthority(dir)).RotateTo(dir, next))
	wantError(t, a.RotateTo(dir, c.folder(t, asItIs)), "finish that")
	must.Do(a.Retire(dir))
	must.Get(must.Get(LoadAuthority(dir)).Credentials(subject))
	wantError(t, a.RotateTo(dir, next), "has been an authority's before")
}

func TestWhatAConsortiumsChainForbidsIsRefused(t *testing.T) {
	c := newConsortium(2)
	for words, change := range map[string]func(*x509.Certificate){
		"may not sign":        func(ca *x509.Certificate) { ca.KeyUsage = x509.KeyUsageDigitalSignature },
		"own serial number":   func(ca *x509.Certificate) { ca.SerialNumber = big.NewInt(1) },
		"has expired":         func(ca *x509.Certificate) { ca.NotAfter = time.Now().Add(-time.Minute) },
		"is not permitted":    func(ca *x509.Certificate) { ca.PermittedDNSDomains = []string{"example.com"} },
		"incompatible key us": func(ca *x509.Certificate) { ca.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
	} {
		a, err := ImportAuthority(c.folder(t, change))
		if err == nil {
			_, err = a.Credentials(Subject{Role: Node, Name: "node-1"})
		}
		wantError(t, err, words)
	}
	c.chain = c.chain[:1]
	_, err := ImportAuthority(c.folder(t, asItIs))
	wantError(t, err, "does not reach a root")

	// The ledger would take any member's certificate if the nodes' authority were above the members'.
	c = newConsortium(1)
	dir := c.folder(t, asItIs)
	nodes := must.Get(readCertificates(filepath.Join(dir, NodeCAFile)))
	under := &consortium{nodes, must.Get(readKeyOf(nodes[0], filepath.Join(dir, keyFileOf(NodeCAFile))))}
	other := under.folder(t, func(ca *x509.Certificate) { ca.Subject.CommonName += " below" })
	for _, file := range []string{MemberCAFile, keyFileOf(MemberCAFile)} {
		must.Do(os.Rename(filepath.Join(other, file), filepath.Join(dir, file)))
	}
	_, err = ImportAuthority(dir)
	wantError(t, err, "neither may be above the other")
}
