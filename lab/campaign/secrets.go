package campaign

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/history"
)

// A needle is the start of a secret in some encoding. Even in hexadecimal it is too long to occur by chance.
type needle [16]byte

// searchForSecrets records whether a node's kit, data or log has any key that the banks have had.
// It first makes sure that the same search finds the key in a bank's kit.
func (n *nemesis) searchForSecrets() {
	needles := map[needle]bool{}
	add := func(_, key any) bool {
		part, _ := key.(*ckks.Key).Parts()
		secret := part[1:] // after the version
		needles[needle(secret)], needles[needle(hex.AppendEncode(nil, secret))] = true, true
		for skip := range 3 {
			needles[needle(base64.StdEncoding.AppendEncode(nil, secret[skip:]))] = true
		}
		return true
	}
	add(nil, n.key)
	n.newKeys.Range(add)
	if file, err := search(n.banks[0].Kit.Dir, needles); file == "" {
		n.must(errors.Join(fmt.Errorf("the search for secrets finds none in %s", n.banks[0].Kit.Dir), err))
	}
	for _, node := range n.cluster.Nodes() {
		e := history.Event{Op: history.Search, Start: n.Now(), Outcome: history.OK, Nodes: []string{node.Name}}
		file, err := search(node.Dir, needles)
		n.must(err)
		if file != "" {
			e.Outcome, e.Note = refusal.VerificationFailed, file
		}
		n.Add(e)
	}
}

// search returns a file under dir that has one of the needles, if there is any.
func search(dir string, needles map[needle]bool) (found string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		// Most of the ledger's log is zeros that it has yet to use.
		for data = bytes.TrimRight(data, "\x00"); len(data) >= len(needle{}); data = data[1:] {
			if needles[needle(data)] {
				found = path
				return fs.SkipAll
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the node is running, and has just deleted it
		}
		return err
	})
	return found, err
}
