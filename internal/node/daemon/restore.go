package daemon

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Restore is Init for a cluster that carries on from a backup, with round
// first. Each founder takes its own share of the backup's files, and works out
// the same genesis from it.
func Restore(kitDir, backupDir string, first round.Number) error {
	k, config, err := kit.OpenNode(kitDir)
	if err != nil {
		return err
	}
	founding, err := k.Genesis()
	if err != nil {
		return err
	}
	if founding.Nodes == nil {
		return errors.New("only a founder's kit can restore, so deal some with 'sealedsum deal --refound'")
	}
	if err := checkUnused(config); err != nil {
		return err
	}
	b, err := backup.Open(backupDir, k)
	if err != nil {
		return err
	}
	if err := b.CheckBackup(); err != nil {
		return err
	}
	genesis, err := b.Ledger.Restore(founding, k.Credentials, b.Orders, first)
	if err != nil {
		return err
	}
	dir := filepath.Join(config.DataDir, storeDir)
	disk, err := store.Open(dir, 0)
	if err == nil {
		err = blobs.Restore(disk, round.NodeName(config.Name), genesis, b)
	}
	if err == nil {
		err = found(config, genesis)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return nil
}

// checkFounded refuses a ledger that another founder created from a different
// start, which might use a round's number for a second time.
func checkFounded(g round.Genesis, s *round.State) error {
	if g.Past != nil && (s.RestoredAt != g.Past.Head.RestoredAt || s.Latest < g.Past.Head.Latest) {
		return errors.New("another founder was given another backup or first round, or none: " +
			"stop every node, empty their data folders, and run the same 'sealedsumd restore' on each")
	}
	return nil
}
