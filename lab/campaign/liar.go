package campaign

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

// lieOneIn is the share of its answers that the liar changes. With more it would only stop the service, as it may.
const lieOneIn = 3

// liarName is the node that lies in a campaign with Options.Liar.
var liarName = devcluster.NodeName(0)

// A front makes a real node lie. It takes all calls to that node, with the node's certificate, passes them on
// and changes some answers. The node behind it is real, and is struck by faults like any other.
//
// It passes a call on under the caller's own certificate, which stands for what a changed program would know
// anyway. It signs its lies with the node's key alone. It tells the operator the truth, so that the
// record has something to compare with.
type front struct {
	listener net.Listener
	server   http.Server
	behind   string // the node's own address
	dir      string
	own      *identity.Credentials
	callers  sync.Map // a transport for each caller's kit

	mu     sync.Mutex
	load   *load // nil until the record has begun
	random *rand.Rand
	// older is the last manifest that it has seen, and latest the first answer about the latest round.
	older       *record.Manifest
	latest      []byte
	latestRound round.Number
}

// newFront takes the liar's place in the addresses of the cluster to be.
func newFront(options *devcluster.Options) (f *front, err error) {
	f = new(front)
	f.listener, err = net.Listen("tcp4", "127.0.0.1:0")
	advertise := options.Advertise
	options.Advertise = func(node, link, listen string) (string, error) {
		if node == liarName && (link == devcluster.BankLink || link == devcluster.PeerLink) {
			f.behind, listen = listen, f.listener.Addr().String()
		}
		return advertise(node, link, listen)
	}
	return f, err
}

// serve passes calls on until the front is closed.
func (f *front) serve(cluster *devcluster.Cluster) (err error) {
	f.dir = cluster.Dir
	f.own, err = identity.Load(dealer.NodeDir(f.dir, liarName))
	if err != nil {
		return err
	}
	quiet := log.New(io.Discard, "", 0)
	f.server.ErrorLog = quiet
	f.server.Handler = &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", f.behind },
		Transport: f, ErrorLog: quiet,
		// The caller of a node that is dead sees its connection break.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	go f.server.Serve(tls.NewListener(f.listener, f.own.ServerTLS()))
	return nil
}

func (f *front) close() {
	f.server.Close()
	f.listener.Close() // it may never have been served
}

// begin starts the lies.
func (f *front) begin(l *load) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.load, f.random = l, l.draws(0, "lies")
}

func (f *front) transportOf(caller identity.Identity) (http.RoundTripper, error) {
	dir := map[identity.Role]func(out, name string) string{
		identity.Bank: dealer.BankDir, identity.Node: dealer.NodeDir,
		identity.Operator: dealer.OperatorDir, identity.Holder: dealer.HolderDir,
	}[caller.Role](f.dir, caller.Name)
	transport, known := f.callers.Load(dir)
	if !known {
		credentials, err := identity.Load(dir)
		if err != nil {
			return nil, err
		}
		transport, _ = f.callers.LoadOrStore(dir,
			&http.Transport{TLSClientConfig: credentials.ClientTLS(liarName), IdleConnTimeout: time.Second})
	}
	return transport.(http.RoundTripper), nil
}

// RoundTrip gets the real node's answer, and perhaps changes it.
func (f *front) RoundTrip(req *http.Request) (*http.Response, error) {
	caller, err := f.own.Peer(req.TLS)
	if err != nil {
		return nil, err
	}
	transport, err := f.transportOf(caller)
	if err != nil {
		return nil, err
	}
	resp, err := transport.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	a := &answer{Response: resp}
	a.body, err = io.ReadAll(resp.Body)
	if err := errors.Join(err, resp.Body.Close()); err != nil {
		return nil, err
	}
	f.perhapsLie(req.Context(), caller, a)
	resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(a.body)), int64(len(a.body))
	resp.Header.Set("Content-Length", strconv.Itoa(len(a.body)))
	return resp, nil
}

// An answer is a successful one of the real node, about some round.
type answer struct {
	*http.Response
	body  []byte
	round round.Number
}

// A lie changes an answer and says how, or returns "" if it has nothing to say.
type lie func(*front, *answer) string

// liesFor returns the lies that fit a call about the first model, and where the record has them.
func liesFor(caller identity.Identity, req *http.Request) (where string, lies []lie) {
	at, isBank := req.URL.Path, caller.Role == identity.Bank
	switch last := path.Base(at); {
	case strings.HasPrefix(at, "/v1/peer/rounds/") && req.Method == http.MethodGet:
		return history.ToPeer, []lie{(*front).changeByte}
	case isBank && at == "/v1/latest":
		return history.InRead, []lie{(*front).showOldLatest}
	case !isBank || !strings.HasPrefix(at, "/v1/rounds/"):
	case last == "manifest":
		return history.InRead, []lie{
			(*front).forgeManifest, (*front).forgeManifest, (*front).showOlderManifest, refuse(refusal.Abandoned),
		}
	case strings.Contains(at, "/shards/") && req.Method == http.MethodGet:
		return history.InRead, []lie{(*front).changeByte, (*front).changeByte, refuse(refusal.Expired)}
	case last == "commit":
		// The update has entered the round all the same.
		return history.InUpload, []lie{(*front).forgeReceipt, refuse(refusal.RoundClosed)}
	case last == "begin":
		return history.InUpload, []lie{refuse(refusal.RoundClosed)}
	}
	return "", nil
}

func (f *front) perhapsLie(ctx context.Context, caller identity.Identity, a *answer) {
	where, lies := liesFor(caller, a.Request)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.load == nil || lies == nil || ctx.Err() != nil || f.random.IntN(lieOneIn) != 0 {
		return
	}
	_, rest, _ := strings.Cut(a.Request.URL.Path, "/rounds/")
	number, _ := strconv.ParseUint(strings.Split(rest, "/")[0], 10, 64) // 0 if the call names no round
	a.round = round.Number(number)
	if what := lies[f.random.IntN(len(lies))](f, a); what != "" {
		e := history.Event{
			Op: history.Lie, Start: f.load.Now(), Outcome: history.OK, Nodes: []string{liarName},
			Round: a.round, What: where, Note: what,
		}
		if caller.Role == identity.Bank {
			e.Bank = round.Bank(caller.Name)
		}
		f.load.Add(e)
	}
}

func refuse(code refusal.Code) lie {
	return func(_ *front, a *answer) string {
		problem := api.ProblemOf(refusal.From(refusal.New(code, "so says the liar")))
		a.body, _ = json.Marshal(problem) // plain fields, which always encode
		a.StatusCode = problem.Status
		a.Header.Set("Content-Type", "application/problem+json")
		return "false-" + string(code)
	}
}

func (f *front) changeByte(a *answer) string {
	if len(a.body) == 0 {
		return ""
	}
	a.body[f.random.IntN(len(a.body))] ^= 0x55
	return "changed-byte"
}

func (f *front) showOldLatest(a *answer) string {
	var info api.RoundInfo
	if json.Unmarshal(a.body, &info) != nil || info.Round == f.latestRound {
		return ""
	}
	if f.latest == nil {
		f.latest, f.latestRound = a.body, info.Round
		return ""
	}
	a.body, a.round = f.latest, f.latestRound
	return "old-round"
}

func (f *front) showOlderManifest(a *answer) string {
	older := f.older
	f.older, _ = record.ParseManifest(a.body) // nil will do
	if older == nil || older.Round == a.round {
		return ""
	}
	a.body = older.Bytes()
	return "other-manifest"
}

// forgeManifest names another result for a shard. It adds its own voucher for that twice, or to the true ones.
func (f *front) forgeManifest(a *answer) string {
	m, err := record.ParseManifest(a.body)
	if err != nil {
		return ""
	}
	m.Shards[f.random.IntN(len(m.Shards))].Aggregate[0] ^= 1
	own, err := record.Vouch(f.own, m.Statement(), maps.Collect(slices.All(m.Shards)))
	if err != nil {
		return ""
	}
	if f.random.IntN(2) == 0 {
		m.Vouchers = []record.Voucher{own}
	}
	m.Vouchers = append(m.Vouchers, own)
	a.body = m.Bytes()
	return "forged-manifest"
}

// forgeReceipt signs a receipt for another weight.
func (f *front) forgeReceipt(a *answer) string {
	var receipt api.Receipt
	if json.Unmarshal(a.body, &receipt) != nil {
		return ""
	}
	receipt.Weight++
	signature, err := f.own.Sign(api.PurposeReceipt, receipt.ReceiptMessage(receipt.Round))
	if err != nil {
		return ""
	}
	receipt.Signature = signature
	a.body, _ = json.Marshal(receipt) // it has just been decoded
	return "forged-receipt"
}
