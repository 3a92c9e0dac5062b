// Package devrestore has a trial cluster carry on from a backup, with a first round of the caller's choice.
package devrestore

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Restore leaves a backup in the empty data folders of some stopped nodes, or of all, as an operator's restore leaves
// it with running ones. They carry on from it at their next start, and await the order to resume with round first.
// A trial's folder has the authority too, so nobody is asked for a warrant.
func Restore(c *devcluster.Cluster, backupDir string, first round.Number, names ...string) error {
	deliver, err := Plan(c, backupDir, first, names...)
	for _, node := range c.Nodes() {
		if err == nil && (len(names) == 0 || slices.Contains(names, node.Name)) {
			err = deliver(node)
		}
	}
	return err
}

// Plan returns what Restore does to each of those nodes.
func Plan(
	c *devcluster.Cluster, backupDir string, first round.Number, names ...string,
) (deliver func(devcluster.Node) error, err error) {
	founders := c.Nodes()
	if len(names) > 0 {
		founders = make([]devcluster.Node, len(names))
	}
	for i, name := range names {
		founders[i], err = c.Node(name)
		if err != nil {
			return nil, err
		}
	}
	whole, err := openAudited(backupDir, founders[0].Dir, first)
	if err != nil {
		return nil, err
	}
	w := &policy.Warrant{Plan: policy.RestorePlan{Backup: whole.Hash()}, FirstRound: first, Restore: round.NewRestoreID()}
	for _, node := range founders {
		w.Plan.Founders = append(w.Plan.Founders, policy.Founder{Node: node.Record()})
	}
	word, err := durable.EncodeRecord(api.Restore{Warrant: w})
	var reading sync.Mutex
	return func(node devcluster.Node) error {
		if durable.MayExist(filepath.Join(node.DataDir, "store")) {
			return fmt.Errorf("%s has been used before: stop %s, and move that folder away", node.DataDir, node.Name)
		}
		put := func(name string, data []byte) error {
			path := filepath.Join(node.DataDir, kit.IncomingDir, name)
			return cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, data, 0o600))
		}
		reading.Lock()
		defer reading.Unlock()
		err := whole.CopyEssentials(func(name string, data []byte) error {
			return put(filepath.Join(kit.IncomingBackup, name), data)
		})
		if err != nil {
			return err
		}
		return put(kit.IncomingRestore, word)
	}, err
}

// openAudited refuses now what the nodes would refuse at their start.
func openAudited(backupDir, kitDir string, first round.Number) (backup.Whole, error) {
	k, err := kit.Open(kitDir)
	if err != nil {
		return nil, err
	}
	whole, err := backup.OpenWhole(backupDir, k)
	if err != nil {
		return nil, err
	}
	for _, e := range whole {
		if err := e.Ledger.CheckFirstRound(first); err != nil {
			return nil, err
		}
	}
	return whole, cmp.Or(whole[0].CheckBackup(), whole[0].CheckModels(k))
}
