package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/archive"
	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// backupOpener returns a plain folder with the backup that a folder or an s3:// address has.
type backupOpener func(ctx context.Context, place string) (dir string, cleanup func(), err error)

// addBackupFlags gives cmd the flags for reading a backup.
func addBackupFlags(cmd *cobra.Command) backupOpener {
	keyFile := cmd.Flags().String("identity", "", "for an encrypted backup, a `file` with its secret key from age-keygen")
	at := cmd.Flags().Time("at", time.Time{}, []string{time.RFC3339, time.DateOnly},
		"take the last backup made by this `time` (default: the newest)")
	return func(ctx context.Context, place string) (string, func(), error) {
		a, err := archive.Open(ctx, place)
		if err != nil {
			return "", nil, err
		}
		if a.IsEmpty() && !archive.IsS3(place) {
			if !at.IsZero() {
				place, err = backup.MadeBy(place, *at)
			}
			return place, func() {}, err
		}
		keys, err := readIdentities(*keyFile)
		if err != nil {
			return "", nil, err
		}
		dir, err := os.MkdirTemp("", "sealedsum-backup-")
		if err != nil {
			return "", nil, err
		}
		cleanup := func() { os.RemoveAll(dir) }
		made, err := a.Extract(ctx, dir, *at, keys)
		if err != nil {
			cleanup()
			return "", nil, err
		}
		cmd.PrintErrf("The backup of %s from %s is in %s until this command ends.\n", made.Format(time.RFC3339), place, dir)
		return dir, cleanup, nil
	}
}

// nameLastWhole says which backup at a place is the last that lacks nothing.
func nameLastWhole(ctx context.Context, place string, k *kit.Kit) string {
	var name string
	a, err := archive.Open(ctx, place)
	if err == nil && a.IsEmpty() {
		name, err = backup.LastWhole(place, k)
	} else if err == nil {
		var made time.Time
		made, err = a.LastWhole(ctx)
		if !made.IsZero() {
			name = fmt.Sprintf("%s --at %s", place, made.Format(time.RFC3339Nano))
		}
	}
	switch {
	case err != nil:
		return fmt.Sprintf("The other backups there cannot be read: %v", err)
	case name == "":
		return "No backup there is whole"
	}
	return fmt.Sprintf("The last whole backup is '%s'", name)
}

func readIdentities(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	keys, err := age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not a file from age-keygen: %w", path, err)
	}
	return keys, nil
}

func newUnpackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "unpack BACKUP --out DIR", Args: cobra.ExactArgs(1),
		Short:   "Copy a backup from S3, or from an encrypted folder, into a plain folder",
		Example: "  sealedsum unpack s3://backups/federation --identity backup.key --out federation",
	}
	out, open := cmd.Flags().String("out", "", "a new `folder`"), addBackupFlags(cmd)
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, cleanup, err := open(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		defer cleanup()
		if dir == args[0] || backup.IsIn(args[0]) {
			return refusal.New(refusal.BadRequest, "%s has no packed backup: a plain folder can be used as it is", args[0])
		}
		if err := os.Mkdir(*out, 0o700); err != nil {
			return err
		}
		if err := os.CopyFS(*out, os.DirFS(dir)); err != nil {
			return errors.Join(err, os.RemoveAll(*out))
		}
		return printResult(cmd, map[string]string{"dir": *out}, func(w io.Writer) {
			fmt.Fprintln(w, *out, "has the backup.")
		})
	}
	return cmd
}
