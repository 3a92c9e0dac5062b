package main

import (
	"context"
	"fmt"
	"io"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// confirmLatest has two nodes confirm the status's latest round. A bank's program acts on that round, so its status
// fails without them. An operator needs the status most when nodes disagree, and is told instead.
func confirmLatest(ctx context.Context, c *remote.Cluster, s *api.Status) (isUnconfirmed bool, err error) {
	if !c.Credentials().Self().Role.SeesAll() {
		return false, c.ConfirmLatest(ctx, s)
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	return c.ConfirmLatest(ctx, s) != nil, nil
}

func printUnconfirmed(w io.Writer, isUnconfirmed bool) {
	if isUnconfirmed {
		fmt.Fprintln(w, "\nThe latest published round is unconfirmed: it is one node's word, and no two nodes name one now.")
	}
}
