package blobs

import (
	"context"
	"time"
)

// logPatience is as long as a receipt's signer waits for its log. A later pass tries again.
const logPatience = 2 * time.Second

// isViewLogged waits until all that the view now shows would outlast the loss of two other disks.
// Three voters commit with two logs, so a node can see a record that its own log lacks. If the other two were then
// lost, the ledger would go on without the records that say what has taken the place of a deleted file.
func (s *Store) isViewLogged() bool {
	if s.awaitLogs == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), logPatience)
	defer cancel()
	return s.awaitLogs(ctx, s.state().Revision)
}
