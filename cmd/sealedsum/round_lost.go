package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// lostRounds is an operator's note of the rounds that resumes have given up in one model.
// Banks have been told that those are lost, and may have acted on it.
type lostRounds struct {
	path    string
	resumes policy.Notices
}

// readLostRounds only warns of a note that it cannot read, since that must not hold up a restore.
func readLostRounds(cmd *cobra.Command, model string) lostRounds {
	l := lostRounds{path: filepath.Join(stateFolderOf(cmd), "lost-rounds-"+cmp.Or(model, policy.FirstModel))}
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l
	}
	if err != nil || !durable.DecodeRecord(data, &l.resumes.All) {
		cmd.PrintErrf("Warning: %s cannot be read, so your kit forgets which rounds it has given up.\n", l.path)
	}
	return l
}

// lastResumedWith is the highest first round of those resumes.
func (l lostRounds) lastResumedWith() (first round.Number) {
	for _, resume := range l.resumes.All {
		first = max(first, resume.At.Newest+1)
	}
	return first
}

func addDespiteFlag(cmd *cobra.Command) {
	// --despite-lost-rounds goes on from a backup whose latest round was given up. It is off because banks were told
	// that it is lost. Give it if no other backup is left. See journal/bugs/225-a-newer-backup-after-a-resume.md.
	cmd.Flags().Bool("despite-lost-rounds", false,
		"go on even from a round that an earlier resume gave up, and lose the rounds since")
}

func isDespiteLostRounds(cmd *cobra.Command) bool {
	despite, _ := cmd.Flags().GetBool("despite-lost-rounds")
	return despite
}

// checkLatest refuses a cluster whose latest round, the base of the next, has been given up.
func (l lostRounds) checkLatest(cmd *cobra.Command, latest round.Number) error {
	if isDespiteLostRounds(cmd) || !l.resumes.IsLost(latest) {
		return nil
	}
	return refusal.New(refusal.BadRequest, "an earlier resume gave up round %d, which is this cluster's latest, and "+
		"banks have been told that it is lost; restore a backup from after that resume, or the one that "+
		"it went on from. Or add --despite-lost-rounds: banks then take that round back, and lose those since", latest)
}

// note adds the resumes that are in the cluster's chain of orders.
func (l lostRounds) note(ctx context.Context, c *remote.Cluster) error {
	orders, err := c.Orders(ctx)
	if err != nil {
		return err
	}
	resumes := l.resumes
	for _, signed := range orders {
		if o := signed.Peek(); o.Resume {
			resumes = resumes.With(policy.Notice{Hash: signed.Hash(), At: o.At})
		}
	}
	data, err := durable.EncodeRecord(resumes.All)
	if err == nil {
		err = durable.MkdirAll(filepath.Dir(l.path), 0o700)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(l.path, data, 0o600)
}
