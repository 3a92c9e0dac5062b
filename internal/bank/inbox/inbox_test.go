package inbox_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// founding is a federation whose three banks have sent requests, and not taken in their answers.
type founding struct {
	*testing.T
	out, homes string
	spec       dealer.Spec
}

func found(t *testing.T, homes string) *founding {
	f := &founding{T: t, out: t.TempDir(), homes: homes}
	f.spec.Federation = dealer.Federation{
		Name: "test", Model: model.Flat(100), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: time.Hour,
	}
	for i, name := range []string{"alder", "birch", "cedar"} {
		request := must.Get(inbox.NewRequest(f.kit(name), name))
		f.spec.Banks = append(f.spec.Banks, dealer.Bank{Name: name, Cap: 10, Request: request})
		config := dealer.NewNodeConfig(fmt.Sprint("node-", i), "127.0.0.1", "127.0.0.1", 7400+10*i,
			kit.ExternalLedger{})
		f.spec.Nodes = append(f.spec.Nodes, dealer.Node{Config: config})
	}
	must.Get(dealer.Deal(f.spec, f.out))
	return f
}

func (f *founding) kit(name string) string { return filepath.Join(f.homes, name) }
func (f *founding) dealer() *dealer.Dealer { return must.Get(dealer.Open(dealer.AuthorityDir(f.out))) }
func (f *founding) answer(name string) []byte {
	return must.Get(os.ReadFile(dealer.AnswerFile(f.out, name)))
}

func (f *founding) accept(name string, file []byte, fingerprint string) error {
	bundle, err := mail.ParseBundle(file)
	if err != nil {
		return err
	}
	return inbox.Accept(f.kit(name), bundle, fingerprint)
}

func (f *founding) join(name string) {
	must.Do(f.accept(name, f.answer(name), f.dealer().Fingerprint()))
}

func (f *founding) rotate() []byte {
	d, file := f.dealer(), filepath.Join(f.TempDir(), "mail")
	must.Get(d.Rotate(file, must.Get(ckks.GenerateKey(d.Key().Plan()))))
	return must.Get(os.ReadFile(file))
}

func (f *founding) renew(lifetime time.Duration) []byte {
	file := filepath.Join(f.TempDir(), "mail")
	must.Get(f.dealer().Renew(file, time.Now().Add(lifetime)))
	return must.Get(os.ReadFile(file))
}

func contents(dir string) map[string]string {
	files := map[string]string{}
	must.Do(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

// refuses checks that alder refuses a file with some words, and that its folder stays as it was.
func (f *founding) refuses(what string, file []byte, fingerprint, words string) {
	f.Helper()
	before := contents(f.kit("alder"))
	if err := f.accept("alder", file, fingerprint); err == nil || !strings.Contains(err.Error(), words) {
		f.Errorf("%s: got %v, want %q", what, err, words)
	}
	if !maps.Equal(before, contents(f.kit("alder"))) {
		f.Fatalf("%s changed the kit", what)
	}
}

func edit(file []byte, change func(*mail.Bundle)) []byte {
	bundle := must.Get(mail.ParseBundle(file))
	change(bundle)
	return must.Get(json.Marshal(bundle))
}

func editLetter(file []byte, change func(*mail.Letter)) []byte {
	return edit(file, func(b *mail.Bundle) {
		letter := must.Get(b.Letters[0].Peek())
		change(letter)
		b.Letters[0].Text = string(must.Get(json.Marshal(letter)))
	})
}

func TestABadAnswerGetsAClearErrorAndChangesNothing(t *testing.T) {
	f := found(t, t.TempDir())
	answer, fingerprint := f.answer("alder"), f.dealer().Fingerprint()
	// An impostor who has seen the requests answers them as another authority.
	impostor := found(t, f.homes)

	f.refuses("no fingerprint", answer, "", "ask the authority for its fingerprint")
	f.refuses("an impostor's", impostor.answer("alder"), fingerprint, "not from the authority with that fingerprint")
	f.refuses("another bank's", f.answer("birch"), fingerprint, "it is for bank birch, and does not answer")
	f.refuses("half of it", answer[:len(answer)/2], fingerprint, "damaged")
	f.refuses("a renewal", f.renew(time.Hour), fingerprint, "ask for the answer to your request")
	f.refuses("weaker terms", editLetter(answer, func(l *mail.Letter) {
		l.Files[kit.FederationFile] = bytes.Replace(l.Files[kit.FederationFile], []byte(`"quorum": 3`),
			[]byte(`"quorum": 1`), 1)
	}), fingerprint, "did not sign it")
	f.refuses("a second authority", editLetter(answer, func(l *mail.Letter) {
		theirs := must.Get(os.ReadFile(filepath.Join(dealer.AuthorityDir(impostor.out), identity.MemberCAFile)))
		l.Files[identity.MemberCAFile] = append(l.Files[identity.MemberCAFile], theirs...)
	}), fingerprint, "not from the authority with that fingerprint")
	f.refuses("a file elsewhere", editLetter(answer, func(l *mail.Letter) { l.Files["../x"] = nil }), fingerprint,
		"no kit has")
	f.refuses("another plan", edit(answer, func(b *mail.Bundle) {
		for hash, public := range b.Plans {
			b.Plans[hash] = bytes.Replace(public, []byte(`"bound":8`), []byte(`"bound":9`), 1)
		}
	}), fingerprint, "damaged or missing")

	// People write down fingerprints in their own ways.
	must.Do(f.accept("alder", answer, strings.ToLower(strings.ReplaceAll(fingerprint, "-", " "))))
	k := must.Get(kit.Open(f.kit("alder")))
	if key := must.Get(ckks.ParseKey(must.Get(k.SecretKeys())[0])); key.ID() != f.dealer().Key().ID() {
		t.Errorf("alder has %v", key)
	}
	f.refuses("a replay", answer, fingerprint, "already has this letter")
	f.refuses("another bank's, once joined", f.answer("birch"), "", "the kit belongs to bank alder")
	f.refuses("an impostor's, once joined", impostor.answer("alder"), "", "did not sign it")
}

func TestEveryDamagedByteOfAnAnswerIsRefusedOrHarmless(t *testing.T) {
	f := found(t, t.TempDir())
	answer, fingerprint := f.answer("alder"), f.dealer().Fingerprint()
	original := must.Get(mail.ParseBundle(answer))
	for i := 0; i < len(answer); i += 97 {
		damaged := bytes.Clone(answer)
		damaged[i] ^= 1
		if b, err := mail.ParseBundle(damaged); err != nil || fmt.Sprint(b) != fmt.Sprint(original) {
			f.refuses(fmt.Sprint("byte ", i), damaged, fingerprint, "")
		}
	}
}

// A cluster that knows of the earlier letters refuses this file. One whose backup is older moves the rounds to its key.
func TestABankTakesTheKeyOfARestoredAuthorityWhoseClockWasFast(t *testing.T) {
	t.Parallel()
	f := found(t, t.TempDir())
	f.join("alder")
	authority := dealer.AuthorityDir(f.out)
	backup := (&kit.Kit{Dir: authority}).Edition()
	must.Do(kit.WriteEdition(authority, uint64(time.Now().AddDate(10, 0, 0).Unix())))
	must.Do(f.accept("alder", f.renew(time.Hour), ""))
	must.Do(kit.WriteEdition(authority, backup))
	if err := f.accept("alder", f.rotate(), ""); err != nil {
		t.Fatalf("the bank lacks the new key: %v", err)
	}
	keys := must.Get(must.Get(kit.Open(f.kit("alder"))).SecretKeys())
	if !bytes.Equal(keys[1], f.dealer().Key().Marshal()) {
		t.Error("the bank's second key is not the authority's")
	}
}

func TestAKitTakesTheRenewalOfARestoredAuthorityWhoseClockWasFast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := found(t, t.TempDir())
		f.join("alder")
		authority := dealer.AuthorityDir(f.out)
		backup := (&kit.Kit{Dir: authority}).Edition()
		must.Do(kit.WriteEdition(authority, 1<<40))
		fast := f.renew(time.Hour)
		must.Do(f.accept("alder", fast, ""))
		must.Do(kit.WriteEdition(authority, backup))
		time.Sleep(time.Minute)
		renewal := f.renew(time.Hour)
		if err := f.accept("alder", renewal, ""); err != nil {
			t.Fatalf("the bank lacks the new certificate: %v", err)
		}
		f.refuses("the same again", renewal, "", "already has this letter")
		f.refuses("the letter before it", fast, "", "already has this letter")
	})
}

func TestAKitNeverGoesBack(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	backup := t.TempDir()
	must.Do(os.CopyFS(backup, os.DirFS(dealer.AuthorityDir(f.out))))
	second, third := f.rotate(), f.rotate()
	// A bank that missed a key gets it with the next.
	must.Do(f.accept("alder", third, ""))
	if files := must.Get(must.Get(kit.Open(f.kit("alder"))).KeyFiles()); len(files) != 3 ||
		files[2].FromRound != kit.Offered {
		t.Errorf("alder has %d keys", len(files))
	}
	f.refuses("an older letter", second, "", "already has this letter, or a newer one")
	f.refuses("an expired certificate", f.renew(-time.Minute), "", "expired already")

	// An authority that was restored from a backup signs a newer letter with an older key, and then other keys.
	must.Do(os.RemoveAll(dealer.AuthorityDir(f.out)))
	must.Do(os.Rename(backup, dealer.AuthorityDir(f.out)))
	must.Do(filepath.WalkDir(f.out, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	must.Do(kit.WriteEdition(dealer.AuthorityDir(f.out), 1<<40))
	k := must.Get(kit.Open(f.kit("alder")))
	before, keyFiles := must.Get(k.KeyFiles()), contents(filepath.Join(k.Dir, kit.KeysDir))
	// The bank takes the certificate, and its keys stay as they are.
	must.Do(f.accept("alder", f.renew(time.Hour), ""))
	if !maps.Equal(keyFiles, contents(filepath.Join(k.Dir, kit.KeysDir))) || k.Edition() <= 1<<40 {
		t.Fatalf("after a renewal with only an older key, the bank's edition is %d, or its keys have changed", k.Edition())
	}
	older := kit.NewKey{Generation: 2, PEM: must.Get(ckks.GenerateKey(f.dealer().Key().Plan())).Marshal()}
	if err := k.AddKeys([]kit.NewKey{older}); err == nil || !strings.Contains(err.Error(), "never goes back") {
		t.Errorf("an older key that the bank has never had: %v", err)
	}

	// Its next key has a number of its own, and so the bank takes it, and keeps the one that the authority has lost.
	for time.Now().UnixMilli() <= int64(before[len(before)-1].Generation) {
		time.Sleep(time.Millisecond)
	}
	must.Do(f.accept("alder", f.rotate(), ""))
	after := must.Get(k.KeyFiles())
	if len(after) != len(before)+1 || !bytes.Equal(after[len(before)].PEM, f.dealer().Key().Marshal()) {
		t.Fatalf("the bank had %d keys, and has %d, of which the authority's must be the newest", len(before), len(after))
	}

	// A key with the number of another is refused.
	newest := must.Get(filepath.Glob(filepath.Join(dealer.AuthorityDir(f.out), kit.KeysDir, "*")))[1]
	must.Do(os.WriteFile(newest, must.Get(ckks.GenerateKey(f.dealer().Key().Plan())).Marshal(), 0o600))
	f.refuses("another history", f.rotate(), "", "does not agree with this kit")
}

func TestOnlyItsBankCanReadALetter(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	f.join("birch")
	first := f.dealer().Key()
	must.Do(f.dealer().Forget("birch"))
	file := f.rotate()
	if err := f.accept("birch", file, ""); err == nil || !strings.Contains(err.Error(), "no letter for bank birch") {
		t.Errorf("the expelled bank: %v", err)
	}
	sealKey := must.Get(os.ReadFile(filepath.Join(f.kit("birch"), mail.SealKeyFile)))
	for _, signed := range must.Get(mail.ParseBundle(file)).Letters {
		if _, err := must.Get(signed.Peek()).Unseal(sealKey); err == nil {
			t.Error("the expelled bank opened a letter")
		}
	}
	for _, key := range []*ckks.Key{first, f.dealer().Key()} {
		secret, _ := key.Parts()
		for _, sent := range [][]byte{file, f.answer("alder")} {
			for offset := range 3 { // Each offset gives another text in base 64.
				if bytes.Contains(sent, base64.StdEncoding.AppendEncode(nil, secret[offset:][:18])) {
					t.Errorf("%v is in the mail", key)
				}
			}
		}
	}
	// A bank that joins now gets no key from before.
	request := must.Get(inbox.NewRequest(f.kit("damson"), "damson"))
	must.Do(f.dealer().BankKit("", dealer.Bank{Name: "damson", Request: request}))
	f.join("damson")
	keys := must.Get(must.Get(kit.Open(f.kit("damson"))).SecretKeys())
	if len(keys) != 1 || !bytes.Equal(keys[0], f.dealer().Key().Marshal()) {
		t.Errorf("damson has %d keys", len(keys))
	}
}

func TestRevokingASerialNumberBarsAKeyThroughItsRenewals(t *testing.T) {
	f := found(t, t.TempDir())
	f.join("alder")
	credentials := must.Get(identity.Load(f.kit("alder")))
	first := credentials.Certificate()
	must.Do(f.accept("alder", f.renew(2*identity.DefaultLifetime), ""))
	if renewed := credentials.Certificate(); renewed.Equal(first) || renewed.SerialNumber.Cmp(first.SerialNumber) != 0 {
		t.Errorf("the renewal has serial %v, and the first %v", renewed.SerialNumber, first.SerialNumber)
	}
	// New private keys have another, and the next secret is sealed only to them.
	leaked := must.Get(os.ReadFile(filepath.Join(f.kit("alder"), mail.SealKeyFile)))
	must.Do(f.dealer().BankKit("", dealer.Bank{Name: "alder",
		Request: must.Get(inbox.NewRequest(f.kit("alder"), "alder"))}))
	must.Do(f.accept("alder", f.answer("alder"), ""))
	file := f.rotate()
	must.Do(f.accept("alder", file, ""))
	_, err := must.Get(must.Get(mail.ParseBundle(file)).Letters[0].Peek()).Unseal(leaked)
	if err == nil || credentials.Certificate().SerialNumber.Cmp(first.SerialNumber) == 0 {
		t.Error("the old keys still work")
	}
}
