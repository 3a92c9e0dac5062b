package daemon

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestOnlyAnotherOperatorsWordOnThisOutageApprovesARecovery(t *testing.T) {
	first := recoveryProposal{word: api.Recovery{Gone: []string{"a", "b"}}, at: time.Now(), log: &api.LogEnd{Index: 7}}
	for name, c := range map[string]struct {
		operator   string
		change     func(*recoveryProposal)
		revocation error
	}{
		"approved":          {"oscar", func(p *recoveryProposal) { p.word.Gone = []string{"b", "a"} }, nil},
		"the same operator": {"olga", func(*recoveryProposal) {}, nil},
		"a revoked one":     {"oscar", func(*recoveryProposal) {}, errors.New("olga is revoked")},
		"other nodes":       {"oscar", func(p *recoveryProposal) { p.word.Gone = []string{"a"} }, nil},
		"another flag":      {"oscar", func(p *recoveryProposal) { p.word.DisksAreCurrent = true }, nil},
		"two days later":    {"oscar", func(p *recoveryProposal) { p.at = p.at.AddDate(0, 0, 2) }, nil},
		"a later outage":    {"oscar", func(p *recoveryProposal) { p.log = &api.LogEnd{Index: 8} }, nil},
	} {
		all, second := recoveryProposals{"olga": first}, first
		c.change(&second)
		by, err := all.approver(c.operator, second, func(*x509.Certificate) error { return c.revocation })
		if isApproved := err == nil && by == "olga"; isApproved != (name == "approved") ||
			!isApproved && !refusal.From(err).NeedsApproval {
			t.Errorf("%s: the approver is %q, with %v", name, by, err)
		}
	}
}
