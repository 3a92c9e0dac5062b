package voter

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// What a node serves on its peer port besides Raft, whether or not etcd runs.
const (
	reportPath    = "/sealedsum/v1/report"    // a report; with ?log, its log's summary too
	committedPath = "/sealedsum/v1/committed" // the database, after a fresh commit
	logPath       = "/sealedsum/v1/log"       // the database and all entries after it
)

const (
	surveyTimeout  = 2 * time.Second
	barrierTimeout = 3 * time.Second
	mostSlack      = 6 * time.Second
	stallTimeout   = 10 * time.Second // a transfer that moves nothing for this long is dead
)

var errNoSeat = errors.New("its vote has moved to another node")

func (v *Voter) servePeers() error {
	config, err := v.tls.ServerConfig()
	if err != nil {
		return err
	}
	config.NextProtos = []string{"http/1.1"}
	listener, err := transport.NewListenerWithOpts(v.cfg.ListenPeer, "http", transport.WithTimeout(0, stallTimeout))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, v.serveReport)
	mux.HandleFunc("GET "+committedPath, v.serveCommitted)
	mux.HandleFunc("GET "+logPath, v.serveLog)
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, v.serveSnapshot)
	mux.HandleFunc("/", v.serveRaft)
	v.server = &http.Server{
		Handler: mux, ReadHeaderTimeout: stallTimeout, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(v.log.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := v.server.Serve(tls.NewListener(v.guests.guard(listener, config))); !errors.Is(err, http.ErrServerClosed) {
			v.fail(fmt.Errorf("serving ledger peers: %w", err))
		}
	}()
	return nil
}

// serveRaft keeps a request for a stream waiting while there is no member. Each
// voter would repeat a refused one twenty times a second, every time with a new
// TLS handshake, and so slow down the very node that it is waiting for.
func (v *Voter) serveRaft(w http.ResponseWriter, req *http.Request) {
	if strings.HasPrefix(req.URL.Path, rafthttp.RaftStreamPrefix) {
		ctx, cancel := context.WithTimeout(req.Context(), rafthttp.DefaultConnReadTimeout/2)
		for v.running() == nil && clock.Sleep(ctx, heartbeat/4) {
		}
		cancel()
	}
	if m := v.running(); m != nil {
		m.raft.ServeHTTP(w, req)
		return
	}
	http.Error(w, "this node is not voting", http.StatusServiceUnavailable)
}

// serveSnapshot takes the database that a leader sends to a member that is far
// behind. etcd would install it unchecked, in place of this node's sound copy.
func (v *Voter) serveSnapshot(w http.ResponseWriter, req *http.Request) {
	m := v.running()
	if m == nil {
		http.Error(w, "this node is not voting", http.StatusServiceUnavailable)
		return
	}
	// A Raft message comes first, after its length. The seal says all that it does.
	var length int64
	var s *stored
	err := binary.Read(req.Body, binary.BigEndian, &length)
	if err == nil {
		_, err = io.CopyN(io.Discard, req.Body, length)
	}
	if err == nil {
		s, err = v.disk.receive(req.Body, raftLog{})
	}
	if err != nil {
		v.log.Warn("refused the leader's snapshot", "error", err)
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	if !s.applied.At.after(m.roster().At) {
		os.Remove(s.db)
	} else {
		select {
		case m.snapshots <- s:
		case <-m.srv.StoppingNotify():
			os.Remove(s.db)
		}
	}
	w.WriteHeader(http.StatusNoContent)
}

func (v *Voter) serveReport(w http.ResponseWriter, req *http.Request) {
	r, withLog := v.idleReport(), req.URL.Query().Has("log")
	var err error
	if m := v.running(); m != nil && m.hangs() {
		err = errors.New("its disk hangs")
	} else if m != nil {
		err = m.describe(&r, withLog)
	} else if withLog && r.Log == nil {
		err = errors.New("still reading the disk")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(r) // the asker tries again
}

func (v *Voter) serveCommitted(w http.ResponseWriter, req *http.Request) {
	v.files.RLock()
	defer v.files.RUnlock()
	m := v.running()
	if m == nil {
		http.Error(w, "it is not voting", http.StatusServiceUnavailable)
		return
	}
	if err := m.barrier(req.Context()); err != nil {
		http.Error(w, "it has no quorum", http.StatusServiceUnavailable)
		return
	}
	if _, ok := m.roster().Seats.named(req.URL.Query().Get("for")); !ok {
		http.Error(w, errNoSeat.Error(), http.StatusGone)
		return
	}
	db := m.snapshot()
	defer db.Close()
	sendCopy(w, raftLog{}, db)
}

func (v *Voter) serveLog(w http.ResponseWriter, _ *http.Request) {
	v.files.RLock()
	defer v.files.RUnlock()
	err := errors.New("it has no log")
	if m := v.running(); m != nil {
		sealed, db := m.db.position(), m.snapshot()
		defer db.Close()
		var log raftLog
		if log, err = readWAL(walPath(m.dir), sealed); err == nil {
			sendCopy(w, log, db)
		}
	} else if s := v.idleLog(); s != nil && !s.empty() {
		var db *os.File
		if db, err = os.Open(s.db); err == nil {
			defer db.Close()
			sendCopy(w, s.log, db)
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// sendCopy writes one line of JSON and then the database. After an error it
// breaks the connection, so that part of a copy cannot pass for the whole.
func sendCopy(w io.Writer, log raftLog, db io.WriterTo) {
	_, err := w.Write(encodeChecked(log))
	if err == nil {
		_, err = db.WriteTo(w)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func newAsker(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config.Clone(),
		DialContext:         (&net.Dialer{Timeout: stallTimeout}).DialContext,
		TLSHandshakeTimeout: stallTimeout,
		IdleConnTimeout:     stallTimeout,
		MaxIdleConnsPerHost: 4, // surveys overlap, and a connection not kept costs a handshake
	}}
}

func (v *Voter) get(ctx context.Context, p Peer, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.PeerURL+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := v.asker.Do(req)
	if err != nil {
		return nil, err
	}
	if err := v.guests.checkHost(*resp.TLS); err != nil { // the connection may be older than a revocation
		return nil, errors.Join(err, resp.Body.Close())
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusGone {
		return nil, errNoSeat
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
	return nil, errors.New(strings.TrimSpace(string(text)))
}

func (v *Voter) ask(ctx context.Context, p Peer, withLog bool) (report, error) {
	path := reportPath
	if withLog {
		path += "?log"
	}
	body, err := v.get(ctx, p, path)
	if err != nil {
		return report{}, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, 1<<20))
	if err != nil {
		return report{}, err
	}
	r := report{from: p}
	if err := json.Unmarshal(data, &r); err != nil {
		return report{}, err
	}
	if r.Name != p.Name {
		return report{}, fmt.Errorf("%s answers at the address of %s", r.Name, p.Name)
	}
	return r, nil
}

// survey asks peers at once, and returns the reports of those that answer in
// time. It waits for no more once another node has answered as the leader.
func (v *Voter) survey(ctx context.Context, peers []Peer, withLog bool) []report {
	answers := make(chan *report, len(peers))
	for _, p := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout+time.Duration(v.slack.Load()))
			defer cancel()
			if r, err := v.ask(ctx, p, withLog); err == nil {
				answers <- &r
			} else {
				answers <- nil
			}
		}()
	}
	var reports []report
	for range peers {
		if r := <-answers; r != nil {
			v.learn(r.Roster)
			reports = append(reports, *r)
			if r.Leader == r.Name {
				break
			}
		}
	}
	return reports
}

// fetch downloads a copy of a peer's log and checks it.
func (v *Voter) fetch(ctx context.Context, p Peer, path string) (*stored, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(barrierTimeout+2*time.Duration(v.slack.Load()), cancel)
	defer watchdog.Stop()
	body, err := v.get(ctx, p, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	in := bufio.NewReaderSize(watchedReader{body, watchdog}, 1<<20)
	line, err := in.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	var log raftLog
	if err := decodeChecked("its log", line, &log); err != nil {
		return nil, err
	}
	return v.disk.receive(in, log)
}

// watchedReader lets its watchdog run only while it waits for the network.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(stallTimeout)
	defer r.watchdog.Stop()
	return r.Reader.Read(p)
}
