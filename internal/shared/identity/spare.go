package identity

// A read-only kit keeps later authorities in its spare folder, which may be less well guarded. So that folder has each
// step with the certificate that vouches for it, and each read verifies the steps from the kit's own authorities.

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// StepsFile, in a spare folder, leads from the kit's authorities to the present ones.
const StepsFile = "authorities.json"

// step is one change of the authorities, as [Trust.Follow] was given it.
type step struct {
	Certificate []byte `json:"certificate"`
	News        []byte `json:"authorities"`
}

// ReadNewestTrust is [ReadTrust] for a kit that may be read-only.
func ReadNewestTrust(dir, spare string) (*Trust, error) {
	t, err := ReadTrust(dir)
	if err != nil || spare == "" {
		return t, err
	}
	// A damaged file counts for as much as a lost one, and the master copy of the kit may be past some of the steps.
	var steps []step
	text, _ := os.ReadFile(filepath.Join(spare, StepsFile))
	_ = json.Unmarshal(text, &steps)
	for _, s := range steps {
		if cert, err := x509.ParseCertificate(s.Certificate); err == nil {
			if next, err := t.Follow(cert, s.News); err == nil && next != nil {
				t = next
			}
		}
	}
	return t, nil
}

// WriteSpare is [Trust.Write] for the spare folder of the kit from which t has come.
func (t *Trust) WriteSpare(spare string) error {
	if _, err := t.writeForLedger(spare); err != nil { // The disk may be full by the next start.
		return err
	}
	text, _ := json.Marshal(t.steps) // plain fields, which always encode
	return durable.WriteFile(filepath.Join(spare, StepsFile), text, 0o644)
}

// NodeCAPath returns a file with the nodes' authorities, for etcd. One in the spare folder is put right first.
func (c *Credentials) NodeCAPath() (string, error) {
	if !c.hasSpareTrust {
		return filepath.Join(c.dir, NodeCAFile), nil
	}
	return c.trust.Load().writeForLedger(c.spare)
}

func (t *trust) writeForLedger(spare string) (path string, err error) {
	path, text := filepath.Join(spare, NodeCAFile), encodeCertificates(t.nodes.active)
	if kept, _ := os.ReadFile(path); bytes.Equal(kept, text) {
		return path, nil
	}
	return path, durable.WriteFile(path, text, 0o644)
}
