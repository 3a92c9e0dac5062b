package voter

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A revoked node can hand a forged ledger to nodes that have missed its revocation, with any term and any orders in it.
// But it cannot know what was written after it was shut out. So the leader then writes a random value, a seal.
//
// A committed entry is in every later ledger, unless a restore or an override has begun a new epoch. So a node
// whose log has a seal does not follow a ledger of the same epoch that lacks it, and never gives up its log for one.
// etcdfiles/stamps.go does the same for the entries that come through Raft.

// sealAgainAfter is for a second seal. The first may leak through a node that is slow to read of the revocation.
const sealAgainAfter = timing.MaxStaleness

var errLacksSeal = errors.New("its ledger lacks what this node's has committed since a node was revoked")

// seal writes seals after each revocation. Every member keeps count, since the leader may change.
func (v *Voter) seal(ctx context.Context, s *server) {
	if v.cfg.Revocations == nil {
		return
	}
	revoked, owed, due, seen := v.cfg.Revocations.Count(), 0, time.Time{}, lastOf(s.db.Seals())
	if !isAfter(seen, revoked) {
		revoked = 0
	}
	isRevoked := func(m recovery.Member) bool { return v.cfg.Revocations.HasNode(m.Name) }
	v.whileBusy(ctx, heartbeat, func() {
		if now := v.cfg.Revocations.Count(); now != revoked {
			revoked, owed, due, seen = now, 2, time.Time{}, lastOf(s.db.Seals())
		}
		// Raft sends its entries to every member, revoked or not.
		if owed > 0 && time.Now().After(due) && !slices.ContainsFunc(s.db.Members(), isRevoked) {
			if lastOf(s.db.Seals()) == seen && s.leads() {
				_ = s.putSeal(ctx, revoked) // If it fails, the seal is still owed.
			}
			if lastOf(s.db.Seals()) == seen {
				return
			}
			owed, due = owed-1, time.Now().Add(sealAgainAfter)
		}
		seen = lastOf(s.db.Seals())
	})
}

func (s *server) putSeal(ctx context.Context, revoked int) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	_, err := s.etcd.Put(ctx, &pb.PutRequest{
		Key: []byte(etcdfiles.SealKey), Value: fmt.Append(nil, revoked, "-", rand.Text()),
	})
	return err
}

func lastOf(seals []string) string {
	if len(seals) == 0 {
		return ""
	}
	return seals[len(seals)-1]
}

// sealMark names a log's last applied seal without giving it away. The zero value is for a log that has none.
type sealMark struct {
	hash string
	at   recovery.Position // a committed entry that is no earlier than the seal
}

func hashOfSeal(seal string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(seal))) }

// lastSeal leaves out the entries that follow the database. etcd refuses even a
// committed write while its quota is used up, and such a seal is in no ledger.
func (v *Voter) lastSeal() (seal string, at recovery.Position) {
	v.mu.Lock()
	s, c := v.server, v.copy
	v.mu.Unlock()
	if s != nil {
		return lastOf(s.db.Seals()), s.db.Applied()
	} else if c != nil {
		return lastOf(c.Header.Seals), c.Header.At
	}
	return "", recovery.Position{}
}

func (v *Voter) ownSeal() sealMark {
	if seal, at := v.lastSeal(); seal != "" {
		return sealMark{hashOfSeal(seal), at}
	}
	return sealMark{}
}

// isAfter reports whether a seal was written after so many revocations.
func isAfter(seal string, revoked int) bool { return strings.HasPrefix(seal, fmt.Sprint(revoked, "-")) }

// wereKeptBefore is Revocations.WereKept for the sources of a ledger. If this node's log has sealed all
// its revocations, they came before any override that supplants that log, whatever the clocks say.
func (v *Voter) wereKeptBefore(ledger recovery.Position) func(*x509.Certificate, time.Time) bool {
	r := v.cfg.Revocations
	if seal, at := v.lastSeal(); !isAfter(seal, r.Count()) || !ledger.Supplants(at) {
		return r.WereKept
	}
	return func(cert *x509.Certificate, _ time.Time) bool {
		return r.WereKept(cert, time.Now().AddDate(1000, 0, 0))
	}
}

// addTo puts the mark in a URL, for sealIn.
func (m sealMark) addTo(address string) string {
	if m.hash == "" {
		return address
	}
	separator := "?"
	if strings.Contains(address, "?") {
		separator = "&"
	}
	return fmt.Sprintf("%s%sseal=%s&term=%d&index=%d", address, separator, m.hash, m.at.Term, m.at.Index)
}

func sealIn(query url.Values) sealMark {
	term, _ := strconv.ParseUint(query.Get("term"), 10, 64) // A bad question only gets a useless answer.
	index, _ := strconv.ParseUint(query.Get("index"), 10, 64)
	return sealMark{query.Get("seal"), recovery.Position{Term: term, Index: index}}
}

// isMissingFrom is for a ledger that should have every committed entry. Other rules judge one
// that is of another epoch, or from before an override.
func (m sealMark) isMissingFrom(at recovery.Position, seals []string) bool {
	if m.hash == "" || recovery.EpochOf(at.Term) != recovery.EpochOf(m.at.Term) || m.at.Supplants(at) {
		return false
	}
	for _, seal := range slices.Backward(seals) {
		if hashOfSeal(seal) == m.hash {
			return false
		}
	}
	return true
}

func (m sealMark) isOfAnEarlierEpoch(than recovery.Position) bool {
	return m.hash != "" && recovery.EpochOf(m.at.Term) < recovery.EpochOf(than.Term)
}

// checkCopy comes before a copy takes the place of the log that the mark is of. known is the newest ledger
// that the node follows. A new epoch needs no seal, so it must first come in a report, which names its sources.
func (m sealMark) checkCopy(c *etcdfiles.Copy, known recovery.Position) error {
	switch last := c.Log.Last(); {
	case recovery.EpochOf(last.Term) > recovery.EpochOf(known.Term):
		return errors.New("its copy is from a restore or an override of which this node has not been told")
	case m.isMissingFrom(last, c.Seals(last.Index)):
		return errLacksSeal
	}
	return nil
}

// hasPassed reports whether this node's database has gone beyond another's seal without meeting it.
func (v *Voter) hasPassed(m sealMark) bool {
	v.mu.Lock()
	s, c := v.server, v.copy
	v.mu.Unlock()
	if s != nil {
		at := s.db.Applied()
		return at.After(m.at) && m.isMissingFrom(at, s.db.Seals())
	}
	return c != nil && c.Header.At.After(m.at) && m.isMissingFrom(c.Header.At, c.Header.Seals)
}
