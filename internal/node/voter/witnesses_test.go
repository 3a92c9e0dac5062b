package voter

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// revokedNames stands for signed revocations.
type revokedNames []string

func (r *revokedNames) Encode() json.RawMessage { return nil }

func (r *revokedNames) Learn(data json.RawMessage) func(*x509.Certificate) error {
	var shown revokedNames
	_ = json.Unmarshal(data, &shown)
	*r = append(*r, shown...)
	return shown.Check
}

func (r *revokedNames) Check(cert *x509.Certificate) error {
	if slices.Contains(*r, nameOf(cert)) {
		return errors.New("revoked")
	}
	return nil
}

// WereMissed takes the revocation of s to have been signed after the node started.
func (r *revokedNames) WereMissed(cert *x509.Certificate, _ time.Time) bool {
	return nameOf(cert) != "s" && r.Check(cert) != nil
}

func TestWhomANodeThatStartsBelieves(t *testing.T) {
	authority, err := identity.NewAuthority("test")
	must(t, err)
	certs, names := map[string]*x509.Certificate{}, []string{"b", "c", "r", "s"}
	for _, name := range names {
		dir := t.TempDir()
		must(t, authority.Issue(dir, identity.Subject{Role: identity.Node, Name: name}))
		text, err := os.ReadFile(filepath.Join(dir, identity.CertFile))
		must(t, err)
		certs[name], err = identity.ParseCertificate(text)
		must(t, err)
	}
	// In a script, "b:rs" is a greeting from b which shows that r and s are revoked. At "copy", the node
	// takes another's log.
	for _, tc := range []struct {
		script, believed string
		keepsLog         bool
	}{
		{"b:", "", true},
		{"b: b: wait", "b", true},
		{"b:r c:", "bcs", true},
		{"r: b:r", "", true},
		{"r: b:r wait", "b", true},
		{"b: wait restart c: b:", "bcrs", true},
		{"b: c: r:b", "crs", true},
		{"r: wait b:r", "", false},
		{"r: wait restart b:r c:r", "", false},
		{"r: s: b:rs", "", false},
		{"r: c: b:r", "bcs", true},
		{"s: c: copy b:s", "bcr", true},
		{"r: c: copy b:r", "", false},
		{"r: c: copy restart c: s: copy b:r", "", false},
		{"r: wait copy restart c: wait b:r", "", false},
	} {
		folder := etcdfiles.Folder(t.TempDir())
		start := func() *Voter {
			v := &Voter{
				cfg: Config{Self: Peer{Name: "a"}, Revocations: new(revokedNames)}, folder: folder,
				log: slog.New(slog.DiscardHandler), markHalted: func() {},
			}
			must(t, v.openFolder())
			return v
		}
		v := start()
		must(t, folder.Found(recovery.Members{{ID: 1, Peer: v.cfg.Self}}, "a"))
		for step := range strings.FieldsSeq(tc.script) {
			switch from, revoked, _ := strings.Cut(step, ":"); step {
			case "wait":
				must(t, v.believeSoleWitness())
			case "copy":
				must(t, v.noteWitnesses())
			case "restart":
				v = start()
			default:
				shown, _ := json.Marshal(strings.Split(revoked, ""))
				body, _ := json.Marshal(greeting{Peer{Name: from}, shown})
				_ = v.hear(certs[from], bytes.NewReader(body))
			}
		}
		believed := ""
		for _, name := range names {
			if v.checkBelieved(certs[name]) == nil && !v.isRevoked(certs[name]) {
				believed += name
			}
		}
		start()
		c, err := folder.Load()
		must(t, err)
		if keepsLog := c.Log.Last().Index > 0; believed != tc.believed || keepsLog != tc.keepsLog {
			t.Errorf("after %q it believes %q, and keeps its log: %v", tc.script, believed, keepsLog)
		}
	}
}
