package client

import (
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// ConnectThrough gives a Bank that has just been opened another network.
func ConnectThrough(b *Bank, network api.Wrap) *Bank {
	patience, sendOnce := b.cluster.Patience, b.cluster.SendOnce
	b.cluster = remote.New(b.kit, network)
	b.cluster.ProofsOf = b.proofsOf
	b.cluster.AfterOutage = b.showProof
	b.cluster.Patience, b.cluster.SendOnce = patience, sendOnce
	return b
}
