package dealer

// A key that needs the banks' consent may wait for weeks before an operator publishes it. The authority is offline, and
// does not learn when that is. So in a restore it goes by the operator's kit, wherever the key before is still safe.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// fileAsOf names one of the kept files of letters, as it was while a key was the newest.
func (d *Dealer) fileAsOf(key round.KeyID, name string) string {
	if key == d.Key().ID() {
		return name
	}
	return earlierFile(key, name)
}

func earlierFile(key round.KeyID, name string) string { return key.String() + "-" + name }

// keepPresentLetters comes before a key that needs consent.
func (d *Dealer) keepPresentLetters() error {
	for _, name := range []string{lastRotationFile, lastLettersFile} {
		text, err := os.ReadFile(filepath.Join(d.dir, name))
		if err == nil {
			err = durable.WriteFile(filepath.Join(d.dir, earlierFile(d.Key().ID(), name)), text, 0o644)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ConfirmOlderKeys is for a recovery, whose own ledger shows which key is in use. It confirms each key that a restore
// could go on under although the authority has a newer one. [Dealer.Confirm] must have come first.
func (d *Dealer) ConfirmOlderKeys(first round.Number, id round.RestoreID) (all []*policy.Confirmation, err error) {
	for _, key := range d.keys[:len(d.keys)-1] {
		if d.keyInUse(policy.RestorePlan{Key: key.ID()}, policy.SetOf(d.revocations())) != key.ID() {
			continue
		}
		c, err := d.ConfirmWith(first, id, Permit{inUse: key.ID()})
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

// keyInUse is the newest key that banks take without being asked, or that the plan knows to have been published.
// If anybody who is out may hold that one, it is the newest of all.
func (d *Dealer) keyInUse(plan policy.RestorePlan, out round.Revocations) round.KeyID {
	var chosen *generation
	for _, key := range d.keys {
		isPublished := key.ID() == plan.Key || slices.Contains(plan.LaterKeys, key.ID())
		if isPublished || chosen != nil && key.NeedsConsent(chosen.Key) == nil {
			chosen = &key
		}
	}
	isOut := func(seat holders.Seat) bool {
		return out.Has(round.Revocation{Role: string(identity.Holder), Name: seat.Name})
	}
	if chosen == nil || d.mayHold(chosen.ID(), out) != nil ||
		chosen.Holders() != nil && slices.ContainsFunc(chosen.Holders().Seats, isOut) {
		return d.Key().ID()
	}
	return chosen.ID()
}
