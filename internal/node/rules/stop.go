package rules

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The voters cannot tell that the ledger has gone back if enough of their disks are old. A node's store, or
// a bank, may know better. That node then puts a signed stop in the head, which holds for every node.

// purposeStop keeps the signature of a stop from passing for any other.
const purposeStop = "stop"

func (s *State) stopMessage(n round.Number) []byte {
	return binary.BigEndian.AppendUint64(s.Genesis[:], uint64(n))
}

func (s *State) causeMessage(n round.Number, c *round.StopCause) []byte {
	return fmt.Appendf(s.stopMessage(n), "%q %q", c.ShownBy, c.SignedBy)
}

// MayPublish reports whether round n has neither published nor been given up.
func (s *State) MayPublish(n round.Number) bool {
	if n <= s.Latest {
		return false
	}
	_, isGivenUp := s.Gap(n)
	return !isGivenUp
}

// Stopped says why no round may close or publish, or returns nil. A stop holds
// until an operator has given up its round, or revoked the node that signed it.
func (s *State) Stopped() error {
	if s.Stop == nil || !s.MayPublish(s.Stop.Round) {
		return nil
	}
	by, err := s.Verifier.Verify(identity.Node, purposeStop, s.stopMessage(s.Stop.Round), s.Stop.Signature)
	if err != nil || s.Revoked.Bars(by.Identity) {
		return nil
	}
	if c := s.Stop.Cause; c != nil {
		also, err := s.Verifier.Verify(identity.Node, purposeStop, s.causeMessage(s.Stop.Round, c), c.Signature)
		if err == nil && also.Identity == by.Identity {
			return fmt.Errorf("%s says that %.64s has shown it a receipt by %.64s, which the ledger lacks: "+
				"either the ledger has lost writes of round %d, or a node that is named here lies",
				by.Name, c.ShownBy, c.SignedBy, s.Stop.Round)
		}
	}
	return fmt.Errorf("the ledger has lost writes of round %d, as %s knows from its own store or from a bank",
		s.Stop.Round, by.Name)
}

// StopFor is the rule for a node that knows the ledger to have lost writes of round n. The cause may be nil.
func (s *State) StopFor(n round.Number, node round.Signer, cause *round.StopCause) (*Change, error) {
	if !s.MayPublish(n) || s.Stopped() != nil && s.Stop.Round >= n {
		return nil, nil
	}
	signature, err := node.Sign(purposeStop, s.stopMessage(n))
	if err != nil {
		return nil, err
	}
	c := s.edit()
	c.Head.Stop = &round.Stop{Round: n, Signature: signature}
	if cause != nil {
		c.Head.Stop.Cause = new(*cause)
		c.Head.Stop.Cause.Signature, err = node.Sign(purposeStop, s.causeMessage(n, cause))
	}
	return c, err
}

// LacksCloseOf reports whether two nodes have vouched for a close that the ledger does not have, and whose round
// could still publish. The state must be newer than the manifest. No bank, and no single node, can make one up.
func (s *State) LacksCloseOf(m *record.Manifest, now time.Time) bool {
	if m.Federation != s.Genesis || !s.MayPublish(m.Round) {
		return false
	}
	if r := s.Rounds[m.Round]; r != nil && r.Phase != round.Open && r.ClosedAt.UnixMilli() == m.ClosedAt.UnixMilli() {
		return false
	}
	_, err := m.CheckVouchers(s.Verifier, s.Revoked, now)
	return err == nil
}
