package inbox_test

import (
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func (f *founding) changeAuthorities(step func(*identity.Authority, string) error) []byte {
	out := f.TempDir()
	must.Get(f.dealer().ChangeAuthorities(out, step))
	return must.Get(os.ReadFile(dealer.TrustLetters(out)))
}

func TestNewAuthoritiesComeByLetter(t *testing.T) {
	f := found(t, t.TempDir())
	for _, name := range []string{"alder", "birch", "cedar"} {
		f.join(name)
	}
	running := must.Get(kit.Open(f.kit("alder"))).Credentials
	isCurrent := func(c *identity.Credentials) {
		t.Helper()
		c.Certificate() // as every call does
		if c.Fingerprint() != f.dealer().Fingerprint() {
			t.Fatalf("%s has other authorities than the federation", c.Self())
		}
	}

	both := f.changeAuthorities((*identity.Authority).Rotate)
	spoilt := must.Get(mail.ParseBundle(both))
	letter := must.Get(spoilt.Letters[0].Peek())
	spoilt.Plans[letter.Trust] = append(spoilt.Plans[letter.Trust], ' ')
	if _, err := spoilt.OpenAll(running, letter.Federation); err == nil {
		t.Error("the authorities can be changed on their way")
	}
	must.Do(f.accept("alder", both, ""))
	must.Do(f.accept("birch", both, ""))
	isCurrent(running)

	renewal := f.renew(time.Hour)
	must.Do(f.accept("alder", renewal, ""))
	if f.accept("cedar", renewal, "") == nil {
		t.Error("a kit has believed an authority that nobody whom it trusts has named")
	}
	// To repeat the first step takes nobody back to the old authority.
	issuer := running.Issuer()
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Rotate), ""))
	if running.Issuer() != issuer {
		t.Error("the certificate is the old authority's again")
	}

	retired := f.changeAuthorities((*identity.Authority).Retire)
	must.Do(f.accept("alder", retired, ""))
	must.Do(f.accept("birch", retired, "")) // It has missed the renewal.
	isCurrent(running)
	isCurrent(must.Get(kit.Open(f.kit("birch"))).Credentials)
	f.refuses("a letter of the retired authority", both, "", "did not sign it")

}
