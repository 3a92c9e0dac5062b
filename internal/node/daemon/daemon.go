// Package daemon wires one node together from its kit, and runs it.
package daemon

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/postbox"
	"github.com/sealedsum/sealedsum/internal/node/status/metrics"
	"github.com/sealedsum/sealedsum/internal/node/status/overview"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const (
	defaultBufferMB  = 256
	defaultReserveMB = 512
	minWorkers       = 4 // a worker may be waiting for the disk
	maxWorkers       = 8
	maxConnections   = 8192

	// The folders of the data folder.
	ledgerDir = "ledger"
	storeDir  = "store"
)

// daemon is a running node.
type daemon struct {
	kit    *kit.Kit
	disk   *store.Store
	config kit.NodeConfig
	log    *slog.Logger
	voter  *voter.Voter // nil with an existing etcd cluster
	ledger *ledger.Ledger
	node   *aggregator.Node
	peers  *httpapi.Peers

	admission *admission.Controller
	postbox   *postbox.Box
	watcher   *overview.Watcher
	metrics   *metrics.Metrics
	api       *httpapi.Server

	// These are for the added models; see models.go.
	first   *daemon // nil in the first model's
	models  *models
	diskUse *diskMeter
	files   blobs.Disk
	ackKey  ed25519.PrivateKey
}

// Run runs the node of a kit until ctx ends, and then lets the requests under way finish.
func Run(ctx context.Context, kitDir string, log *slog.Logger) error {
	k, config, err := kit.OpenNode(kitDir)
	if err != nil {
		return err
	}
	d := &daemon{kit: k, config: config, log: log.With("node", config.Name), metrics: metrics.New(), models: new(models), diskUse: new(diskMeter)}
	if err := errors.Join(checkDataFormat(config.DataDir), checkPeers(ctx, k)); err != nil {
		return err
	}
	// The ports come first: they keep a second process away from the data.
	listener, err := transport.OpenPort(ctx, config.Listen)
	if err != nil {
		return fmt.Errorf("%w; is this node running already?", err)
	}
	defer listener.Close()
	adminListener, err := net.Listen("tcp", config.AdminListen)
	if err != nil {
		return err
	}
	defer adminListener.Close()
	if err := markDataFormat(config.DataDir); err != nil {
		// A node with a full disk can still serve what it has, and marks the folder next time.
		d.log.Warn("cannot record the data folder's format", "error", err)
	}
	closeLedger, err := d.connectLedger()
	if err != nil {
		return err
	}
	return d.unlessLedgerFails(func() error {
		defer closeLedger()
		if err := d.makeNode(); err != nil {
			return err
		}
		return d.run(ctx, netutil.LimitListener(listener, maxConnections), adminListener)
	})
}

// unlessLedgerFails waits for run, but not once the embedded ledger has failed:
// starting the process again is its way to recover. There is no orderly stop
// then, because etcd halts with its locks held, and a stop could wait for ever.
func (d *daemon) unlessLedgerFails(run func() error) error {
	if d.voter == nil {
		return run()
	}
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case err := <-d.voter.Failed():
		return fmt.Errorf("the ledger failed; start the node again: %w", err)
	}
}

func (d *daemon) makeNode() error {
	var err error
	d.disk, err = store.Open(filepath.Join(d.config.DataDir, storeDir), int64(cmp.Or(d.config.ReserveMB, defaultReserveMB))*1e6)
	if err != nil {
		return err
	}
	d.files = timedDisk{d.disk.Pack(blobs.PiecesFolder), d.metrics}
	if _, d.ackKey, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	d.admission = admission.New(admission.Config{
		Self: round.NodeName(d.config.Name), BufferBytes: cmp.Or(d.config.BufferMB, defaultBufferMB) * 1e6,
		Signer: httpapi.TicketSigner{Credentials: d.kit.Credentials}, Log: d.log,
	})
	d.peers = httpapi.NewPeers(d.kit.Credentials, d.health, d.admission)
	d.postbox = postbox.New(d.ledger, d.kit.Credentials, d.kit.Federation.Genesis)
	d.makeModel()
	d.metrics.Watch(d.node, d.health, d.kit.Credentials)
	return nil
}

// makeModel makes the parts that each model has for itself.
func (d *daemon) makeModel() {
	var first *aggregator.Node
	cacheBytes := cmp.Or(d.config.BufferMB, defaultBufferMB) * 1e6
	if d.first != nil {
		// The cache only saves reading the disk, so added models get less, which bounds the memory of many.
		first, cacheBytes = d.first.node, cacheBytes/4
	}
	d.node = aggregator.New(aggregator.Config{
		Self: d.config.Record(), AckKey: d.ackKey, Signer: d.kit.Credentials, Ledger: d.ledger, RetiredAuthorities: d.kit.Credentials.RetiredAuthorities(),
		Disk: blobs.ModelDisk(d.files, d.model()), MayStore: d.mayStore, First: first, Peers: d.peers,
		Workers: min(max(runtime.GOMAXPROCS(0), minWorkers), maxWorkers), CacheBytes: cacheBytes, Log: d.log,
	})
	d.watcher = &overview.Watcher{Config: overview.Config{Node: d.node, Health: d.health, Ask: d.peers.Activity}}
	d.api = httpapi.New(httpapi.Config{
		Node: d.node, Credentials: d.kit.Credentials, Health: d.health, Watcher: d.watcher, Metrics: d.metrics, Log: d.log,
		Voters: d.voters, Peers: d.peers, Admission: d.admission, Postbox: d.postbox, ScratchDir: d.config.DataDir,
	})
	d.models.add(d)
}

// runModel starts the loops that each model has for itself.
func (d *daemon) runModel(ctx context.Context, g *errgroup.Group) {
	g.Go(func() error { return d.ledger.Run(ctx) })
	g.Go(func() error { d.node.Run(ctx); return nil })
	g.Go(func() error { d.watcher.Run(ctx); return nil })
	g.Go(func() error { d.metrics.TimeRounds(ctx, d.ledger); return nil })
}

func (d *daemon) run(stop context.Context, listener, adminListener net.Listener) error {
	public := d.httpServer(d.api)
	admin := d.httpServer(d.adminHandler())

	// The work outlives stop, because the requests that are still finishing depend on it.
	work, endWork := context.WithCancel(context.WithoutCancel(stop))
	defer endWork()
	g, work := errgroup.WithContext(work)
	d.runModel(work, g)
	g.Go(func() error { return d.runModels(work, g) })
	g.Go(func() error { return d.createLedger(work) })
	g.Go(func() error { return d.sendNodesToVoter(work) })
	g.Go(func() error { d.announceVote(work); return nil })
	g.Go(func() error { d.postbox.Run(work); return nil })
	g.Go(func() error { d.renewCertificate(work); return nil })
	g.Go(func() error { return d.awaitRevocation(work) })
	g.Go(func() error { d.disk.TakePulse(work); return nil })
	g.Go(func() error { return served(public.Serve(transport.Listen(listener, d.kit.Credentials.ServerTLS()))) })
	g.Go(func() error { return served(admin.Serve(adminListener)) })
	d.log.Info("started", "version", version.Program, "formats", version.Formats(), "url", d.config.URL, "admin", d.config.AdminListen)

	select {
	case <-stop.Done():
		d.log.Info("draining")
		finishing, cancel := context.WithTimeout(work, timing.Shutdown)
		defer cancel()
		_ = public.Shutdown(finishing) // what is still under way is cut off below, and its client retries
	case <-work.Done():
	}
	endWork()
	return errors.Join(served(public.Close()), served(admin.Close()), g.Wait())
}

func served(err error) error {
	if errors.Is(err, http.ErrServerClosed) || errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (d *daemon) httpServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler: h, ReadHeaderTimeout: timing.Handshake, IdleTimeout: timing.Stall, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(d.log.Handler(), slog.LevelDebug),
	}
}
