package dealer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
)

// requestSettings say, for a bank, node, operator or holder, which request is its own.
type requestSettings struct {
	Request string `toml:"request"`
	// Fingerprint is what the member has read out over the telephone.
	Fingerprint string `toml:"fingerprint"`
}

type bankTable struct {
	Name  string `toml:"name"`
	Least uint64 `toml:"min_weight"`
	Cap   uint64 `toml:"cap"`
	requestSettings
}

// Applicant is one member of a cluster file, and what is known of its request.
type Applicant struct {
	Role identity.Role
	Name string
	// Fingerprint is that of its request, or "" if it has sent none.
	Fingerprint string
	// Confirmed is set if the cluster file has the same fingerprint.
	Confirmed bool
}

// KitDir returns where a deal puts the applicant's kit, if it has sent no request.
func (a Applicant) KitDir(out string) string {
	switch a.Role {
	case identity.Bank:
		return BankDir(out, a.Name)
	case identity.Node:
		return NodeDir(out, a.Name)
	case identity.Reader:
		return ReaderDir(out, a.Name)
	case identity.Holder:
		return HolderDir(out, a.Name)
	}
	return OperatorDir(out, a.Name)
}

// request returns a member's request, from its own setting or else from the folder of requests, or nil.
func (c *clusterFile) request(role identity.Role, name string, s requestSettings) []byte {
	if s.Request == "" && c.Federation.Requests != "" && identity.CheckName(name) == nil {
		s.Request = filepath.Join(c.Federation.Requests, name+".request")
		if _, err := os.Stat(c.path(s.Request)); errors.Is(err, fs.ErrNotExist) {
			s.Request = ""
		}
	}
	applicant, text := Applicant{Role: role, Name: name}, c.read(s.Request)
	if text != nil {
		request, err := mail.ParseRequest(text)
		switch {
		case err != nil:
			c.refuse("%s: %w", s.Request, err)
		case s.Fingerprint != "" && !identity.SameFingerprint(request.Fingerprint, s.Fingerprint):
			c.refuse("%s does not have the fingerprint that %s gave: ask for it again by telephone, "+
				"and if it is right, the request is not theirs", s.Request, name)
		default:
			applicant.Fingerprint, applicant.Confirmed = request.Fingerprint, s.Fingerprint != ""
		}
	}
	c.applicants = append(c.applicants, applicant)
	return text
}

func (c *clusterFile) readBanks(file string) []bankTable {
	banks, err := parseBanks(c.read(file))
	if err != nil {
		c.refuse("%s: %w", file, err)
	}
	return banks
}
