package main

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/archive"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// remoteAddress matches a URL, and the forms of scp, rclone and restic, with a host's name or its number.
// One letter and a colon is a drive on Windows, and other digits before a colon are a time of day.
var remoteAddress = regexp.MustCompile(`^(:?[A-Za-z][\w.+@-]+|([\w.+-]+@)?(\d+(\.\d+){3}|\[[^/]+\])):`)

// takesS3 is the annotation of a command that names its flag which may be an s3:// address.
const takesS3 = "takes-s3"

// checkLocalPaths refuses to write to what looks like another machine. It is a valid local
// path too, so the command would report success, and the files would be somewhere else.
func checkLocalPaths(cmd *cobra.Command) error {
	for _, name := range []string{"out", "dir", "state-dir"} {
		flag := cmd.Flag(name)
		if flag == nil || cmd.Annotations[takesS3] == name && archive.IsS3(flag.Value.String()) {
			continue
		}
		if err := kit.CheckPath("--"+name, flag.Value.String()); err != nil {
			return usageError(cmd, err)
		}
		if remoteAddress.MatchString(flag.Value.String()) {
			takes := "a path on this machine"
			if cmd.Annotations[takesS3] == name {
				takes = "s3://BUCKET/PREFIX or " + takes
			}
			return usageError(cmd, fmt.Errorf("--%s takes only %s, and %q looks like an address. "+
				"Write to a local folder and copy that; for a local name with a colon, begin it with ./",
				name, takes, flag.Value))
		}
	}
	return nil
}
