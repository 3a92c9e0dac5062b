package dealer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// What the authority's folder remembers of restores.
const (
	confirmedFile   = "confirmed"    // the last policy.Confirmation
	formerNodesFile = "former-nodes" // the addresses that Refound has replaced
)

// Confirm signs which key is the newest and who is struck off, for a cluster that was restored or overridden with a
// first round. It gives a round to only one cluster, since two sums of one round would give away their difference.
func (d *Dealer) Confirm(first round.Number, id round.RestoreID) (*policy.Confirmation, error) {
	return d.ConfirmWith(first, id, Permit{})
}

// ConfirmWith is Confirm for the key that a permit has chosen.
func (d *Dealer) ConfirmWith(first round.Number, id round.RestoreID, p Permit) (*policy.Confirmation, error) {
	var last policy.Confirmation
	switch err := d.readNote(confirmedFile, &last); {
	case err != nil:
		return nil, err
	case !id.IsWellFormed():
		return nil, fmt.Errorf("%d is not the id of a restore: compare it with 'sealedsum status' again", id)
	case last.Restore != id && first <= last.FirstRound:
		return nil, fmt.Errorf("restore %d has been confirmed with round %d, and may have used it: switch that cluster "+
			"off, and restore or override again with a first round far above that", last.Restore, last.FirstRound)
	}
	var keys []round.KeyID
	for _, key := range d.keys {
		keys = append(keys, key.ID())
		if key.ID() == p.inUse {
			break
		}
	}
	c := policy.Confirmation{FirstRound: first, Restore: id, StruckOff: d.revocations()}
	if p.Warrant != nil {
		c.LostModels = p.Warrant.Plan.LostModels
	}
	signed, err := policy.Confirm(d.authority, c, keys...)
	if err != nil || first < last.FirstRound { // Either number may be the mistyped one, so the note keeps the higher.
		return signed, err
	}
	return signed, d.writeNote(confirmedFile, signed)
}

// revocations returns those that keep out everybody who is struck off.
func (d *Dealer) revocations() (all []round.Revocation) {
	owners := d.owners()
	for _, entry := range d.struckOff() {
		former, err := readMemberFile(d.struckOffFile(entry))
		owner, serial := former.identity(), round.Revocation{Serial: entry}
		isSerial := serial.IsWellFormed() && len(entry) >= leastSerialDigits
		switch {
		case d.isRegistered(entry) || owners[entry] != "": // It has been dealt again.
		case owner.Name == entry:
			all = append(all, round.Revocation{Role: string(owner.Role), Name: entry})
		case !isSerial: // Only a bank is struck off unseen, to keep a new key from it.
			all = append(all, round.Revocation{Role: string(identity.Bank), Name: entry})
		case err == nil: // An empty file passes no verdict: see noteStruckOff.
			all = append(all, serial)
		}
	}
	return all
}

// leastSerialDigits tells a random serial number from a name such as "cafe".
const leastSerialDigits = 20

func (d *Dealer) isRegistered(name string) bool { return durable.MayExist(d.memberFile(name)) }

// checkNoneIsStruckOff keeps a restore from bringing a node's name back.
func (d *Dealer) checkNoneIsStruckOff(nodes []Node) error {
	for _, node := range nodes {
		if name := node.Config.Name; slices.Contains(d.struckOff(), name) && !d.isRegistered(name) {
			return fmt.Errorf("%s has been struck off, and banks may refuse what it signs: give that node another name", name)
		}
	}
	return nil
}

// EveryNode returns the addresses of the present cluster, and of all before it.
func (d *Dealer) EveryNode() (nodes []kit.Address, err error) {
	federation, err := kit.ReadFederation(d.dir)
	if err != nil {
		return nil, err
	}
	err = d.readNote(formerNodesFile, &nodes)
	for _, node := range federation.Nodes {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes, err
}

func (d *Dealer) noteFormerNodes() error {
	nodes, err := d.EveryNode()
	if err != nil {
		return err
	}
	return d.writeNote(formerNodesFile, nodes)
}

// readNote leaves value as it is if there is no such file.
func (d *Dealer) readNote(name string, value any) error {
	path := filepath.Join(d.dir, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && !durable.DecodeRecord(data, value) {
		err = fmt.Errorf("%s is damaged: restore it from a backup", path)
	}
	return err
}

func (d *Dealer) writeNote(name string, value any) error {
	data, err := durable.EncodeRecord(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(d.dir, name), data, 0o644)
}
