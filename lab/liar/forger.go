package liar

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// A Forger can write whatever it likes to the ledger, with nothing but the first node's kit.
type Forger struct {
	Kit    *kit.Kit
	KV     ledger.KV
	Ledger *ledger.Ledger
	// Close ends its connections.
	Close func()
}

// NewForger connects to a cluster's ledger.
func NewForger(cluster *devcluster.Cluster) (*Forger, error) {
	nodes := cluster.Nodes()
	dir, etcd := nodes[0].Dir, nodes[0].Ledger.External
	k, err := kit.Open(dir)
	if err != nil {
		return nil, err
	}
	genesis, err := k.Genesis()
	if err != nil {
		return nil, err
	}
	first, err := genesis.Policy(k.Credentials)
	if err != nil {
		return nil, err
	}
	if len(etcd.Endpoints) == 0 {
		etcd.CAFile = filepath.Join(dir, identity.NodeCAFile)
		for _, node := range nodes {
			etcd.Endpoints = append(etcd.Endpoints, node.Ledger.ClientURL)
		}
	}
	conn, err := etcdconn.Dial(etcd.Endpoints,
		filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile), etcd.CAFile)
	if err != nil {
		return nil, err
	}
	f := &Forger{Kit: k, KV: ledger.Etcd{Connection: conn}}
	f.Ledger = ledger.New(f.KV, first, "", slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = f.Ledger.Run(ctx) }) // a failure shows in the next write
	f.Close = func() { stop(); running.Wait(); conn.Close() }
	return f, nil
}

// Upload stores a well-formed update on every node under a bank's name, as a replica may, and returns
// the receipt that it would get, without a signature. It does so even if some nodes fail, as err then says.
func (f *Forger) Upload(
	ctx context.Context, state *rules.State, r *round.Round, bank round.Bank,
) (receipt *record.Receipt, err error) {
	receipt = &record.Receipt{
		Round: r.Number, Entry: record.Entry{Bank: bank, Weight: 1}, Consent: record.Consent{Terms: r.Terms()},
	}
	for shard := range r.Shards() {
		ciphertexts := make([]byte, r.Span(shard).Count*r.Params.UploadBytes())
		h := record.Header{Key: r.Key.ID, Round: r.Number, Bank: bank, Weight: 1, Shard: shard, Span: r.Span(shard)}
		h.Fingerprint, _ = r.Params.Check(h.First, ciphertexts) // zeros are well-formed
		piece := append(h.Bytes(), ciphertexts...)
		for _, node := range state.Nodes {
			conn := &api.Conn{Conn: new(transport.Dialer).Dial(node.PeerURL, f.Kit.Credentials.ClientTLS(string(node.Name)))}
			_, copyErr := conn.CopyPiece(ctx, r.Number, round.HashOf(piece), 0, piece)
			err = errors.Join(err, copyErr)
			conn.CloseIdle()
		}
		receipt.Pieces = append(receipt.Pieces, round.HashOf(piece))
		receipt.Fingerprint = r.Params.AddScaled(receipt.Fingerprint, h.Fingerprint, 1)
	}
	receipt.Digest = record.Digest(receipt.Pieces)
	return receipt, err
}
