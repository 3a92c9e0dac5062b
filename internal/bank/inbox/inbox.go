// Package inbox is a member's side of the authority's mail: it makes a request to join, and
// takes letters into a kit. It checks all of a letter before it changes anything.
package inbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
)

// NewRequest makes a member's private keys in dir, and returns the request that has their public
// halves. Asking again gives the same keys, so a request that has been sent stays good.
func NewRequest(dir, name string) ([]byte, error) {
	return NewRequestWith(dir, name, identity.Device{})
}

// NewRequestWith is NewRequest for a signing key that may be in a device.
func NewRequestWith(dir, name string, d identity.Device) ([]byte, error) {
	signingRequest, err := d.NewRequest(dir, name)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, mail.NextSealKeyFile)
	private, err := identity.ReadSecret(dir, path)
	if errors.Is(err, fs.ErrNotExist) {
		private, _, err = mail.NewSealKey()
		if err == nil {
			err = identity.WriteSecret(dir, path, private)
		}
	}
	if err != nil {
		return nil, err
	}
	return mail.EncodeRequest(signingRequest, private)
}

// Receive takes the kit's own letter out of a bundle, and puts its certificate and keys into use.
func Receive(k *kit.Kit, bundle *mail.Bundle) error {
	self, err := identity.ReadOwner(k.Dir)
	if err != nil {
		return err
	}
	trust, err := identity.ReadNewestTrust(k.Dir, k.Spare)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(bundle.Letters, func(s mail.Signed) bool {
		l, err := s.Peek()
		return len(bundle.Letters) == 1 || err == nil && l.To().Name == self.Name
	})
	if i < 0 {
		return fmt.Errorf("it has no letter for %s: ask the authority why", self)
	}
	letter, err := bundle.Letters[i].Open(trust, k.Federation.Genesis)
	if err != nil {
		return err
	}
	answersRequest, err := k.CheckLetter(letter)
	// The letter that was taken in last can give back a key whose file has been lost. An edition that is lower may be
	// a restored authority's. Keys have an order of their own, and AddKeys takes none that would put the bank back.
	hasOnlyKeys := errors.Is(err, kit.ErrOldLetter) &&
		(letter.Edition == k.Edition() && k.LacksKeyOf(letter) || k.LacksNewestKeyOf(letter))
	if err != nil && !hasOnlyKeys {
		return err
	}
	plans, err := bundle.PlansOf(letter)
	if err != nil {
		return err
	}
	keys, err := unsealKeys(k.Dir, answersRequest, letter, bundle)
	if err != nil {
		return err
	}
	if err := k.AddKeys(keys); err != nil || hasOnlyKeys {
		return err
	}
	if err := takeNewFounders(k.Dir, letter.Files); err != nil {
		return err
	}
	return k.TakeLetter(letter, plans[letter.Trust])
}

// takeNewFounders is for a node that has asked, in the kit that it had, to be a founder of a restored cluster.
// It gets the founders and the addresses that a new kit would. Its own settings are kept in a second file.
func takeNewFounders(dir string, files map[string][]byte) error {
	var genesis struct{ Refounded bool }
	if json.Unmarshal(files[kit.GenesisFile], &genesis) != nil || !genesis.Refounded {
		return nil
	}
	path := filepath.Join(dir, kit.NodeFile)
	settings, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(settings, files[kit.NodeFile]) {
		err = durable.WriteFile(path+".old", settings, 0o644)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	own := map[string][]byte{}
	for _, name := range []string{kit.GenesisFile, kit.NodeFile, kit.FederationFile} {
		own[name] = files[name]
	}
	return writeFiles(dir, own)
}

func unsealKeys(dir string, answersRequest bool, l *mail.Letter, bundle *mail.Bundle) ([]kit.NewKey, error) {
	if len(l.Keys) == 0 {
		return nil, nil
	}
	plans, err := bundle.PlansOf(l)
	if err != nil {
		return nil, err
	}
	file := mail.SealKeyFile
	if _, err := os.Stat(filepath.Join(dir, mail.NextSealKeyFile)); err == nil && answersRequest {
		file = mail.NextSealKeyFile
	}
	private, err := identity.ReadSecret(dir, filepath.Join(dir, file))
	if err != nil {
		return nil, err
	}
	secrets, err := l.Unseal(private)
	if err != nil {
		return nil, err
	}
	if len(secrets) != len(l.Keys)*ckks.SecretPartBytes {
		return nil, errors.New("the letter does not have a secret for each of its keys")
	}
	var keys []kit.NewKey
	for i, named := range l.Keys {
		key, err := ckks.JoinKey(secrets[i*ckks.SecretPartBytes:][:ckks.SecretPartBytes], plans[named.Plan])
		if err != nil {
			return nil, err
		}
		if key.ID() != named.ID {
			return nil, fmt.Errorf("the letter's secret is not that of key %s", named.ID)
		}
		keys = append(keys, kit.NewKey{Generation: named.Generation, ID: named.ID, PEM: key.Marshal()})
	}
	return keys, nil
}

// Accept takes a file from the authority into the folder dir, whether or not that is a kit yet.
func Accept(dir string, bundle *mail.Bundle, fingerprint string) error {
	_, noKey := os.Stat(filepath.Join(dir, identity.KeyFile))
	_, noRequest := os.Stat(filepath.Join(dir, identity.NextKeyFile))
	if noKey != nil && noRequest != nil {
		return fmt.Errorf("%s is not a kit, and no request was made in it: name the folder that you gave "+
			"'sealedsum join request'", dir)
	} else if noKey != nil {
		return join(dir, bundle, fingerprint)
	}
	// The credentials are not opened, since the certificate may be the very thing that is wrong with them.
	federation, err := kit.ReadFederation(dir)
	if err != nil {
		return err
	}
	trust, err := identity.ReadTrust(dir)
	if err != nil {
		return err
	}
	if fingerprint != "" && !identity.SameFingerprint(trust.Fingerprint(), fingerprint) {
		return fmt.Errorf("%s is already a kit, and its authority has another fingerprint: use a new folder", dir)
	}
	return Receive(&kit.Kit{Dir: dir, Federation: federation}, bundle)
}

// join makes a kit out of the folder in which NewRequest was called, from the authority's
// answer. Such a folder trusts nobody yet, so fingerprint must be the authority's.
func join(dir string, answer *mail.Bundle, fingerprint string) error {
	unchecked, err := answer.Letters[0].Peek()
	if err != nil {
		return err
	}
	if len(answer.Letters) > 1 || len(unchecked.Files) == 0 {
		return fmt.Errorf("it only renews kits, and %s is not one yet: ask for the answer to your request", dir)
	}
	scratch, err := os.MkdirTemp("", "sealedsum-answer")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := writeFiles(scratch, unchecked.Files); err != nil {
		return err
	}
	trust, trustErr := identity.ReadTrust(scratch)
	federation, err := kit.ReadFederation(scratch)
	if trustErr != nil || err != nil {
		return errors.New("it is damaged, or is from another version of sealedsum: have it sent again")
	}
	if fingerprint == "" {
		return errors.New("anybody could have sent it: ask the authority for its fingerprint by telephone, " +
			"and give that as --fingerprint")
	}
	// The error must not give the answer's own fingerprint, or people would copy that from here.
	if !identity.SameFingerprint(trust.Fingerprint(), fingerprint) {
		return errors.New("it is not from the authority with that fingerprint: check the fingerprint by " +
			"telephone, and if it is right, tell the authority that somebody has sent you a false answer")
	}
	letter, err := answer.Letters[0].Open(trust, federation.Genesis)
	if err != nil {
		return err
	}
	answersRequest, err := trust.Match(dir, letter.Cert())
	if err != nil {
		return err
	}
	keys, err := unsealKeys(dir, answersRequest, letter, answer)
	if err != nil {
		return err
	}
	// The folder counts as a kit only once it has its key.pem, so after a crash the same answer can be given again.
	k := &kit.Kit{Dir: dir, Federation: federation}
	if err := writeFiles(dir, letter.Files); err != nil {
		return err
	}
	if err := k.AddKeys(keys); err != nil {
		return err
	}
	return k.TakeLetter(letter, nil) // The files have the authorities.
}

// answerFiles are the only files that an answer may bring.
var answerFiles = []string{
	identity.NodeCAFile, identity.MemberCAFile, "retired-" + identity.NodeCAFile, "retired-" + identity.MemberCAFile,
	identity.ChainFile, kit.FederationFile, kit.GenesisFile, kit.NodeFile, kit.HolderFile,
}

func writeFiles(dir string, files map[string][]byte) error {
	for name, content := range files {
		if !slices.Contains(answerFiles, name) {
			return fmt.Errorf("it is damaged or false: no kit has a file called %q", name)
		}
		if err := durable.WriteFile(filepath.Join(dir, name), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
