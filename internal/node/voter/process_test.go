package voter

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
)

// nodeEnv makes the test binary a node, with the Config that it holds.
const nodeEnv = "VOTER_TEST_NODE"

func TestMain(m *testing.M) {
	if config := os.Getenv(nodeEnv); config != "" {
		if err := runNode(config); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	// Each test runs up to six nodes, and this process relays all their traffic. They
	// mostly wait, but under the race detector they need a core or two between them.
	parallel := min(8, 2*runtime.GOMAXPROCS(0))
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		parallel = min(4, runtime.GOMAXPROCS(0))
	}
	flag.Set("test.parallel", fmt.Sprint(parallel))
	os.Exit(m.Run())
}

// addresses is what a node prints once it listens.
type addresses struct{ Client, Peer, Control string }

// call asks a node to use its own connection to the ledger.
type call struct {
	Create  string // a key to create unless it exists; if empty, a read of all keys
	Bytes   int
	Keys    bool // a read returns the keys, not just their number
	Timeout time.Duration
}

type outcome struct {
	Revision int64 // at which the key was created, or the read was made
	Count    int64
	Keys     map[string]int64
}

// runNode runs until its standard input is closed.
func runNode(config string) error {
	var cfg Config
	if err := json.Unmarshal([]byte(config), &cfg); err != nil {
		return err
	}
	cfg.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", cfg.Self.Name)
	v, err := startOnFreePorts(&cfg)
	if err != nil {
		return err
	}
	// The nodes of this test, whose name is in their folders', are reached at a second port, where no write times out.
	if strings.Contains(cfg.Dir, "TestWritesGoOnWhileACutOff") {
		patient, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		if _, err := v.servePeers(patient); err != nil {
			return err
		}
		cfg.ListenPeer = patient.Addr().String()
	}
	control, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	http.Handle("/status", handle(func(struct{}) (Status, error) { return v.Status(), nil }))
	http.Handle("/nodes", handle(func(nodes []Node) (bool, error) { v.SetNodes(nodes); return true, nil }))
	http.Handle("/slow", handle(func(name string) (bool, error) { v.FindSlow(name); return true, nil }))
	http.Handle("/call", handle(func(c call) (outcome, error) { return c.run(v.Conn()) }))
	http.Handle("/churn", handle(func(c churn) (bool, error) { return true, c.run(v.Conn()) }))
	http.Handle("/logs", handle(func(revision int64) (bool, error) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		return v.logsHave(ctx, revision), nil
	}))
	http.Handle("/logged", handle(func(struct{}) (uint64, error) { return v.running().db.LastLogged().Index, nil }))
	http.Handle("/taken", handle(func(struct{}) (bool, error) {
		s := v.running()
		return s != nil && s.db.Takings()[s.id()].Process == v.process, nil
	}))
	go http.Serve(control, nil)
	json.NewEncoder(os.Stdout).Encode(addresses{cfg.ListenClient, cfg.ListenPeer, control.Addr().String()})

	told := make(chan struct{})
	go func() {
		io.Copy(io.Discard, os.Stdin)
		close(told)
	}()
	select {
	case <-told:
		return v.Close()
	case err := <-v.Failed():
		return err
	}
}

// startOnFreePorts tries again if another process takes a port first.
func startOnFreePorts(cfg *Config) (v *Voter, err error) {
	for range 10 {
		for _, addr := range []*string{&cfg.ListenClient, &cfg.ListenPeer} {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			*addr = l.Addr().String()
			l.Close()
		}
		v, err = Start(*cfg)
		if err == nil {
			break
		}
	}
	return v, err
}

func handle[In, Out any](f func(In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		json.NewDecoder(r.Body).Decode(&in)
		out, err := f(in)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		json.NewEncoder(w).Encode(out)
	}
}

func (c call) run(conn *etcdconn.Conn) (out outcome, err error) {
	ctx, cancel := withinCall(c.Timeout)
	defer cancel()
	if c.Create == "" {
		err = conn.Do(ctx, func(ctx context.Context, client *clientv3.Client) error {
			detail := clientv3.WithCountOnly()
			if c.Keys {
				detail = clientv3.WithKeysOnly()
			}
			resp, err := client.Get(ctx, "", clientv3.WithPrefix(), detail)
			if err != nil {
				return err
			}
			out = outcome{resp.Header.Revision, resp.Count, map[string]int64{}}
			for _, kv := range resp.Kvs {
				out.Keys[string(kv.Key)] = kv.ModRevision
			}
			return nil
		})
		return out, err
	}
	err = conn.Do(ctx, func(ctx context.Context, client *clientv3.Client) error {
		resp, err := client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(c.Create), "=", 0)).
			Then(clientv3.OpPut(c.Create, strings.Repeat("x", c.Bytes))).Else(clientv3.OpGet(c.Create)).Commit()
		if err != nil {
			return err
		}
		out.Revision = resp.Header.Revision
		if !resp.Succeeded {
			out.Revision = resp.Responses[0].GetResponseRange().Kvs[0].ModRevision
		}
		return nil
	})
	return out, err
}

// churn creates keys and then deletes them, as a round does. With no bytes it
// only makes the log longer, and changes nothing.
type churn struct {
	Keys, Bytes int
	Prefix      string
	Keep        bool
	Timeout     time.Duration
}

func (c churn) run(conn *etcdconn.Conn) error {
	ctx, cancel := withinCall(c.Timeout)
	defer cancel()
	do := func(op clientv3.Op) error {
		return conn.Do(ctx, func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Do(ctx, op)
			return err
		})
	}
	var writers errgroup.Group
	writers.SetLimit(100)
	for i := range c.Keys {
		op := clientv3.OpDelete("absent")
		if c.Bytes > 0 {
			op = clientv3.OpPut(fmt.Sprint("round/", c.Prefix, i), strings.Repeat("r", c.Bytes))
		}
		writers.Go(func() error { return do(op) })
	}
	if err := writers.Wait(); err != nil || c.Keep {
		return err
	}
	return do(clientv3.OpDelete("round/"+c.Prefix, clientv3.WithPrefix()))
}

// withinCall leaves the limit on what must happen to the test's process. That
// relays all the nodes' traffic, so it is the one whose stopping holds them up.
func withinCall(limit time.Duration) (context.Context, context.CancelFunc) {
	if limit >= patience {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), limit)
}
