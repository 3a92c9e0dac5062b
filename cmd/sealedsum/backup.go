package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/archive"
	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

type backupFlags struct {
	out, stateDir string
	recipients    []string
	keep          time.Duration
	isNew         bool
}

func newBackupCommand() *cobra.Command {
	var f backupFlags
	cmd := &cobra.Command{
		Use: "backup --kit KIT --out (DIR | s3://BUCKET/PREFIX)", Args: cobra.NoArgs,
		Short: "Copy the ledger, every manifest and the retained rounds to a folder or to S3",
		Long: "Copy the ledger, every manifest and the retained rounds to a folder or to S3, while rounds go on.\n" +
			"Run again on the same place, it copies only what is new. S3 takes the usual AWS_* variables.\n" +
			"A reader's kit is enough. A backup holds exact sums and each upload's fingerprint, which no bank may see.",
		Example: "  sealedsum backup --kit olga --out /backups/federation\n" +
			"  sealedsum backup --kit nightly --out s3://backups/federation --keep 30d --encrypt-to age1...",
		Annotations: map[string]string{takesS3: "out"},
	}
	cmd.Flags().StringVar(&f.out, "out", "", "the folder, or an s3:// `address`")
	require(cmd, "out")
	// --encrypt-to keeps a backup from whoever can read the store. It is off because only the operator can name a key,
	// and a backup is lost with its key. Give it for any store that others run. See journal/backups-in-s3.md.
	cmd.Flags().StringArrayVar(&f.recipients, "encrypt-to", nil,
		"encrypt the backup to this `recipient`, a public key from age-keygen; may be repeated")
	// --keep bounds the space, which otherwise grows by 29 MiB a round at 5 million parameters. It is off because it
	// deletes old results for good. Give it in any scheduled job. See journal/backups-in-s3.md.
	cmd.Flags().Func("keep", "delete the backups older than this `age`, such as 30d or 12h (default: delete nothing)",
		func(text string) (err error) { f.keep, err = parseAge(text); return err })
	// --new begins a backup where one should have been. It is off because a disk that is not mounted looks the same.
	// Use it after deleting a backup on purpose, or with a read-only kit. See journal/operators-slips.md.
	cmd.Flags().BoolVar(&f.isNew, "new", false, "begin a new backup, even if the folder has had one that is gone")
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		f.stateDir = stateFolderOf(cmd)
		index, verdict, err := f.run(ctx, c)
		if err != nil {
			return err
		}
		if err := verdict.CheckWhole(); err != nil {
			warnOfGaps(cmd, index)
			spared := "no earlier backup is deleted"
			if !verdict.LacksResult {
				spared = "it has every retained round"
			}
			return refusal.New(refusal.VerificationFailed, "%s. The rest is saved in %s, and %s",
				refusal.From(err).Message, f.out, spared)
		}
		return printIndex(cmd, f.out, index)
	})
}

// parseAge reads a positive duration, or a number of days.
func parseAge(text string) (time.Duration, error) {
	if strings.HasSuffix(text, "m") && !strings.Contains(text, "h") { // Whoever meant months would lose them all.
		return 0, errors.New("m could mean minutes or months: write an age such as 180d or 12h")
	}
	age, _ := time.ParseDuration(textfile.WithoutDays(text))
	if age <= 0 {
		return 0, errors.New("write an age such as 30d or 12h")
	}
	return age, nil
}

func (f backupFlags) run(ctx context.Context, c *remote.Cluster) (index *backup.Index, v backup.Verdict, err error) {
	a, err := archive.Open(ctx, f.out)
	if err != nil {
		return nil, v, err
	}
	places := backup.PlacesIn(f.stateDir)
	isArchive := archive.IsS3(f.out) || !a.IsEmpty()
	if !isArchive && !f.isNew {
		if err := places.Check(ctx, c, f.out); err != nil {
			return nil, v, err
		}
	}
	note, prune := places.Keep, func() error { return a.Prune(ctx, f.keep) }
	if isArchive || f.recipients != nil {
		index, v, err = f.toArchive(ctx, c)
	} else {
		index, v, err = f.toFolder(ctx, c)
		prune = func() error { return backup.Prune(f.out, c.Kit(), f.keep) }
	}
	if err != nil {
		return nil, v, err
	}
	if v.LacksResult { // The nodes are not told, so that the alert for an old backup fires.
		places.Remember(f.out)
		return index, v, nil
	}
	if archive.IsS3(f.out) {
		note = backup.Announce
	}
	if err := note(ctx, c, f.out); err != nil {
		return nil, v, fmt.Errorf("the backup in %s is complete, but the nodes have not noted it: %w", f.out, err)
	}
	// A restore that has not ended may have to be repeated, from the backup that it began with.
	if head := index.Ledger.Head; f.keep > 0 && head.RestoredAt <= head.Newest {
		if err := prune(); err != nil {
			return nil, v, fmt.Errorf("the backup in %s is complete, but older ones are not pruned: %w", f.out, err)
		}
	}
	return index, v, nil
}

func (f backupFlags) toFolder(ctx context.Context, c *remote.Cluster) (_ *backup.Index, v backup.Verdict, _ error) {
	made, err := backup.From(c).Backup(ctx, f.out)
	if err != nil {
		return nil, v, err
	}
	stored, err := backup.Open(made.Place(), c.Kit())
	if err == nil {
		v, err = stored.Examine(c.Kit())
	}
	return made.Index, v, err
}

func (f backupFlags) toArchive(ctx context.Context, c *remote.Cluster) (_ *backup.Index, v backup.Verdict, _ error) {
	if !archive.IsS3(f.out) && backup.IsIn(f.out) {
		return nil, v, refusal.New(refusal.BadRequest,
			"%s has a backup that is not encrypted: choose another folder", f.out)
	}
	dir, release, err := f.holdStage(c)
	if err != nil {
		return nil, v, err
	}
	defer release()
	a, err := archive.Open(ctx, f.out) // It may have waited for another run.
	if err != nil {
		return nil, v, err
	}
	draft, err := a.Begin(ctx, f.recipients)
	if err != nil {
		return nil, v, err
	}
	staged, err := backup.From(c).Stage(ctx, dir, draft.Has)
	if err != nil {
		return nil, v, err
	}
	marks, v, err := staged.MarksAfter(c.Kit(), draft.Marks(), f.out)
	if err != nil {
		return nil, v, err
	}
	files, err := staged.Files(c.Kit())
	if err != nil {
		return nil, v, err
	}
	return staged.Index, v, draft.Commit(ctx, dir, files, marks)
}

// holdStage returns the folder in which a backup is made and audited. If the state folder can keep that, the next
// run fetches only what is new.
func (f backupFlags) holdStage(c *remote.Cluster) (dir string, release func() error, err error) {
	dir = filepath.Join(f.stateDir, "staged")
	if os.MkdirAll(dir, 0o700) == nil && os.WriteFile(filepath.Join(dir, "check"), nil, 0o600) == nil {
		release, err = durable.Lock(dir)
		return filepath.Join(dir, c.Federation().Genesis.String()), release, err
	}
	dir, err = os.MkdirTemp("", "sealedsum-backup-")
	return dir, func() error { return os.RemoveAll(dir) }, err
}

func warnOfGaps(cmd *cobra.Command, index *backup.Index) {
	for _, warning := range index.Warnings {
		cmd.PrintErrln("Warning:", warning)
	}
}

func printIndex(cmd *cobra.Command, dir string, index *backup.Index) error {
	warnOfGaps(cmd, index)
	summary := *index
	summary.Ledger, summary.Orders, summary.FirstModelOrders, summary.Models = nil, nil, nil, nil
	return printResult(cmd, summary, func(w io.Writer) {
		if index.Last == 0 {
			fmt.Fprintf(w, "%s has no round of model %s, since none has published yet.\n",
				dir, cmp.Or(index.Model, policy.FirstModel))
			return
		}
		fmt.Fprintf(w, "%s has the manifests of rounds %d to %d, and the ciphertext of %d of them.\n",
			dir, index.First, index.Last, len(index.WithSums))
	})
}
