package remote

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node answers begin with a true placement and an empty list of nodes. If the upload hangs, synctest says so.
func TestAnUploadEndsWhateverTheListOfNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		info := infoFor(6, 1, 60)
		info.Nodes = nil
		s := newUploader(scripted(nil).newTransfer(info, nil), Upload{})
		err := s.run(t.Context(), s.allShards(), s.window(), func(context.Context, shardRequest) error { return nil })
		if err != nil {
			t.Error(err)
		}
	})
}

func TestNodesCannotInventNodesWithoutEnd(t *testing.T) {
	c := scripted(nil)
	for i := range 2 * api.MaxNodes {
		c.nodes.learn([]api.Address{{Name: round.NodeName(fmt.Sprint("invented-", i)), URL: "https://nowhere"}})
	}
	if known := len(c.Addresses()); known > api.MaxNodes {
		t.Errorf("the bank remembers %d nodes", known)
	}
}
