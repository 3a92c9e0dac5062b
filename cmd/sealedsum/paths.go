package main

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
)

// remoteAddress matches a URL, and the forms of scp, rclone and restic, with a host's name or its number.
// One letter and a colon is a drive on Windows, and other digits before a colon are a time of day.
var remoteAddress = regexp.MustCompile(`^(:?[A-Za-z][\w.+@-]+|([\w.+-]+@)?(\d+(\.\d+){3}|\[[^/]+\])):`)

// checkLocalPaths refuses to write to what looks like another machine. It is a valid local
// path too, so the command would report success, and the files would be somewhere else.
func checkLocalPaths(cmd *cobra.Command) error {
	for _, name := range []string{"out", "dir", "state-dir"} {
		if flag := cmd.Flag(name); flag != nil && remoteAddress.MatchString(flag.Value.String()) {
			return usageError(cmd, fmt.Errorf("--%s takes only a path on this machine, and %q looks like an address. "+
				"Write to a local folder and copy that; for a local name with a colon, begin it with ./",
				name, flag.Value))
		}
	}
	return nil
}
