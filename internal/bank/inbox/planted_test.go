package inbox_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// stolen returns the federation as a thief has it who has copied the authority's folder.
func (f *founding) stolen() *founding {
	thief := *f
	thief.out = f.TempDir()
	copyFolder(dealer.AuthorityDir(thief.out), dealer.AuthorityDir(f.out))
	return &thief
}

func copyFolder(to, from string) {
	must.Do(os.CopyFS(to, os.DirFS(from)))
	must.Do(filepath.Walk(to, func(path string, _ os.FileInfo, _ error) error { return os.Chmod(path, 0o700) }))
}

func (f *founding) trusted(name string) string {
	return must.Get(identity.ReadTrust(f.kit(name))).Fingerprint()
}

func TestAReplacementDropsAnAuthorityThatAThiefHasPlanted(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	running := must.Get(kit.Open(f.kit("alder"))).Credentials
	thief := f.stolen()
	must.Do(f.accept("alder", thief.changeAuthorities((*identity.Authority).Rotate), ""))
	if running.Certificate(); running.Fingerprint() != thief.dealer().Fingerprint() {
		t.Fatal("the thief has planted nothing")
	}

	f.renew(identity.DefaultLifetime) // so that the real editions are higher, though no second has passed
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Rotate), ""))
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Retire), ""))
	running.Certificate() // as every call does
	if want := f.dealer().Fingerprint(); f.trusted("alder") != want || running.Fingerprint() != want {
		t.Error("the thief's authority has outlasted the replacement")
	}
	f.refuses("the thief's next letter", thief.renew(2*identity.DefaultLifetime), "", "did not sign it")
}

// putBefore makes the authorities in the folder from the newest in the folder to, as far as some of their files go.
func putBefore(to, from string, files ...string) {
	for _, file := range files {
		must.Do(os.WriteFile(filepath.Join(to, file), append(read(from, file), read(to, file)...), 0o600))
	}
}

func read(dir, file string) []byte { return must.Get(os.ReadFile(filepath.Join(dir, file))) }

func newAuthority(t *testing.T) (dir string) {
	dir = t.TempDir()
	must.Do(must.Get(identity.NewAuthority("test")).Save(dir))
	return dir
}

func TestARetirementDropsAnAuthorityThatWasPlantedBesideTheNewOne(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Rotate), ""))
	thief := f.stolen() // It signs only with the old key.
	putBefore(dealer.AuthorityDir(thief.out), newAuthority(t), identity.NodeCAFile, "node-ca-key.pem")
	must.Do(f.accept("alder", thief.changeAuthorities(func(*identity.Authority, string) error { return nil }), ""))
	if f.trusted("alder") == f.dealer().Fingerprint() {
		t.Fatal("the thief has planted nothing")
	}
	f.renew(identity.DefaultLifetime)
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Retire), ""))
	if f.trusted("alder") != f.dealer().Fingerprint() {
		t.Error("the thief's authority has outlasted the replacement")
	}
}

// The thief wants a kit that the real nodes let in, and that trusts the thief as well.
func TestARealCertificateComesOnlyWithTheRealAuthorities(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	must.Do(f.accept("alder", f.changeAuthorities((*identity.Authority).Rotate), ""))
	thief := f.stolen()
	thief.changeAuthorities((*identity.Authority).Retire)
	planting := thief.changeAuthorities((*identity.Authority).Rotate)
	thiefsKeys := must.Get(identity.LoadAuthority(dealer.AuthorityDir(thief.out)))
	real := must.Get(mail.ParseBundle(f.changeAuthorities((*identity.Authority).Retire)))

	f.refuses("a real certificate with the thief's authorities", edit(planting, func(b *mail.Bundle) {
		letter := must.Get(b.Letters[0].Peek())
		letter.Certificate, letter.Keys = must.Get(real.Letters[0].Peek()).Certificate, nil
		b.Letters[0] = must.Get(letter.Sign(thiefsKeys.AsFormer()))
	}), "", "names other certificate authorities")

	must.Do(f.accept("alder", planting, ""))
	f.refuses("a real certificate with no authorities", edit(planting, func(b *mail.Bundle) {
		letter := must.Get(real.Letters[0].Peek())
		letter.Edition, letter.Keys, letter.Trust = 1<<62, nil, [32]byte{}
		b.Letters[0] = must.Get(letter.Sign(thiefsKeys))
	}), "", "names other certificate authorities")
}

func TestAStateFolderAddsNoAuthority(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	dealt, spare := f.trusted("alder"), t.TempDir()
	loaded := func() *identity.Credentials { return must.Get(identity.LoadWithSpare(f.kit("alder"), spare)) }

	// The writer has no key. It puts its own authorities before the federation's, as a replacement would.
	copyFolder(spare, f.kit("alder"))
	putBefore(spare, newAuthority(t), identity.NodeCAFile, identity.MemberCAFile)
	if loaded().Fingerprint() != dealt {
		t.Error("the folder's files have added an authority")
	}

	// follow keeps the steps of some letters as a read-only kit does, whose own files are in dir.
	follow := func(dir string, files ...[]byte) {
		for _, file := range files {
			bundle := must.Get(mail.ParseBundle(file))
			letter := must.Get(bundle.Letters[0].Peek())
			present := must.Get(identity.ReadNewestTrust(dir, spare))
			must.Do(must.Get(present.Follow(letter.Cert(), bundle.Plans[letter.Trust])).WriteSpare(spare))
			cert := identity.EncodeCertificate(letter.Cert())
			must.Do(os.WriteFile(filepath.Join(spare, identity.CertFile), cert, 0o644))
		}
	}
	other := found(t, t.TempDir())
	other.join("alder")
	follow(other.kit("alder"), other.changeAuthorities((*identity.Authority).Rotate))
	if loaded().Fingerprint() != dealt {
		t.Error("a step that the federation has not signed has added an authority")
	}

	follow(f.kit("alder"),
		f.changeAuthorities((*identity.Authority).Rotate), f.changeAuthorities((*identity.Authority).Retire))
	if loaded().Fingerprint() != f.dealer().Fingerprint() {
		t.Error("the real steps do not count")
	}
	putBefore(spare, newAuthority(t), identity.NodeCAFile)
	forLedger := read(filepath.Split(must.Get(loaded().NodeCAPath())))
	if !bytes.Equal(forLedger, read(dealer.AuthorityDir(f.out), identity.NodeCAFile)) {
		t.Error("the ledger would get the writer's file")
	}
}

func TestALetterForFormerPrivateKeysIsOld(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	published := f.renew(time.Hour)
	must.Do(f.accept("alder", published, ""))
	f.spec.Banks[0].Request = must.Get(inbox.NewRequest(f.kit("alder"), "alder"))
	must.Get(dealer.Add(f.spec, f.out, "alder"))
	f.join("alder")
	if err := f.accept("alder", published, ""); !errors.Is(err, kit.ErrOldLetter) {
		t.Errorf("'sealedsum check' would warn: %v", err)
	}
}
