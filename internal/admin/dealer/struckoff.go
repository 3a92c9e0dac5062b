package dealer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// The register has a file for each name and each serial number that is struck off. The cover of a new key lists them,
// and an operator takes that to mean that they will never get the key. So nobody is dealt under one of them again.
const struckOffSuffix = ".json.struck-off"

func (d *Dealer) struckOffFile(nameOrSerial string) string {
	return filepath.Join(d.dir, registerDir, nameOrSerial+struckOffSuffix)
}

// struckOff lists those names and serial numbers. One that it misses can only have a key refused.
func (d *Dealer) struckOff() []string {
	all, _ := fs.Glob(os.DirFS(filepath.Join(d.dir, registerDir)), "*"+struckOffSuffix)
	for i := range all {
		all[i] = strings.TrimSuffix(all[i], struckOffSuffix)
	}
	return all
}

// Forget strikes members off the register, so that they get no more certificates or keys.
func (d *Dealer) Forget(names ...string) error {
	for _, name := range names {
		_, present := os.Stat(d.memberFile(name))
		_, former := os.Stat(d.struckOffFile(name))
		if identity.CheckName(name) != nil || present != nil && former != nil {
			return fmt.Errorf("the authority knows nobody called %q: check the spelling", name)
		}
	}
	return d.StrikeOff(names...)
}

// StrikeOff is Forget for names and serial numbers that the authority need not know.
// A serial number takes its owner off the register too, but leaves it free to come back with new private keys.
func (d *Dealer) StrikeOff(namesOrSerials ...string) error {
	for _, name := range namesOrSerials {
		if err := identity.CheckName(name); err != nil { // A serial number passes for a name.
			return err
		}
		m, _ := d.readMember(name) // It may be unknown, or its file damaged.
		if err := d.noteStruckOff(m.identity().Serial, false); err != nil {
			return err
		}
		err := durable.Rename(d.memberFile(cmp.Or(d.owners()[name], name)), d.struckOffFile(name))
		if errors.Is(err, fs.ErrNotExist) {
			err = d.noteStruckOff(name, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// owners returns the members' names by their serial numbers.
func (d *Dealer) owners() map[string]string {
	owners := map[string]string{}
	files, _ := fs.Glob(os.DirFS(filepath.Join(d.dir, registerDir)), "*.json")
	for _, file := range files {
		name := strings.TrimSuffix(file, ".json")
		m, _ := d.readMember(name)
		owners[m.identity().Serial] = name
	}
	return owners
}

// noteStruckOff leaves the file empty unless a restore must revoke what it names. A node's or an operator's
// certificate that was only replaced may still be in use, as in the true cluster during a rehearsal.
func (d *Dealer) noteStruckOff(nameOrSerial string, mustStayOut bool) error {
	file, text := d.struckOffFile(nameOrSerial), ""
	if mustStayOut {
		text = "{}"
	}
	if info, err := os.Stat(file); nameOrSerial == "" || err == nil && info.Size() >= int64(len(text)) {
		return nil
	}
	return durable.WriteFile(file, []byte(text), 0o644)
}

// checkNotStruckOff is for a member that is about to be dealt.
func (d *Dealer) checkNotStruckOff(nameOrSerial string) error {
	file := d.struckOffFile(nameOrSerial)
	_, err := os.Stat(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s has been struck off, and a new key may promise that it never goes there: "+
		"use another name, and a new request. If no operator has revoked %[1]s, you can instead see to it that "+
		"every file from 'sealedsum key rotate' is published or destroyed, and then delete %s", nameOrSerial, file))
}

// identity is that of the member's certificate, or zero if it has none.
func (m member) identity() (id identity.Identity) {
	if cert, err := identity.ParseCertificate([]byte(m.Certificate)); err == nil {
		id, _ = identity.Of(cert) // The authority wrote it.
	}
	return id
}
