package httpapi_test

// Without key holders, every bank can derive every upload's key. So any value that is computed
// from one upload lets another bank test a guess at it, and a fingerprint lets it solve for two values.

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// queries has the values to try for each parameter that a handler reads.
var queries = map[string][]string{
	"detail": slices.Sorted(maps.Keys(api.Details)),
	"stale":  {"1"}, "after": {"0"}, "round": {"1"}, "wait_ms": {"1"}, "pulse": {"1"}, "wait": {"false"},
	"queue": {api.QueueWait, api.QueueIfNone}, "checked": {"1"}, "proven": {"1"}, "check": {"1"}, "abandon": {"1"},
	"with": {string(api.Aggregate), string(api.Low), string(api.Sum)}, "info": {"1"}, "view": {"1"}, "alone": {"1"},
	"echo": {"1"}, "if_empty": {"1"},
}

func TestEveryQueryIsSearchedForLeaks(t *testing.T) {
	reading := regexp.MustCompile(`(?i)(?:query(?:\(\))?\.(?:Get|Has)|FormValue)\("(\w+)"`)
	for _, file := range must.Get(filepath.Glob("*.go")) {
		for _, match := range reading.FindAllSubmatch(must.Get(os.ReadFile(file)), -1) {
			if queries[string(match[1])] == nil {
				t.Errorf("%s reads the parameter %s: add it to queries", file, match[1])
			}
		}
	}
}

// opaqueFields lists each hash, fingerprint or run of bytes in an answer to a bank, and why it is harmless.
var opaqueFields = map[string]string{
	"Status.Rounds.Manifest":                  "the manifest's hash, which covers the uploads only through the salt",
	"Status.Nodes.Health.Overdue.Certificate": "a node's",
	"Status.Nodes.Health.Overdue.Value":       "of a round's number, the founding, and the order and manifest before it",

	"Status.Nodes.Health.Account.Uploads.Shards": "which pieces have begun to arrive, and nothing of what they hold",

	"Status.ShapeOrder":                         "the hash of an order",
	"RoundInfo.Key.ID":                          "in every kit",
	"RoundInfo.Key.Holders.Panel":               "in every kit",
	"RoundInfo.Key.Holders.Charter":             "in every kit",
	"RoundInfo.Key.Holders.Seats.SignKey":       "in every kit",
	"Mail.Key":                                  "in every kit",
	"Mail.Bundle.Cover.Signature":               "the authority's, and never sent by a node",
	"Mail.Bundle.Letters.Signature":             "the authority's, of the caller's own letter",
	"Mail.Bundle.Plans":                         "in every kit",
	"Acks.Acks.Signature":                       "of the caller's own piece",
	"Receipt.Entry.Nonce":                       "the caller's own",
	"Receipt.Entry.Base":                        "the caller's own",
	"Receipt.Entry.Digest":                      "the caller's own",
	"Receipt.Entry.Fingerprint":                 "the caller's own",
	"Receipt.Signature.Certificate":             "a node's",
	"Receipt.Signature.Value":                   "of the caller's own receipt",
	"Receipt.Challenge":                         "the caller's own, and never sent",
	"Receipt.Copies.Asked":                      "of each bank's digest with 12 random bytes, which only that bank and the nodes know",
	"Receipt.Copies.Held.Signature.Certificate": "a node's",
	"Receipt.Copies.Held.Signature.Value":       "of those hashes",
	"Problem.Error.Receipt":                     "the caller's own",
}

// A search for known values cannot find a new kind of hash, so each such field has to be justified.
func TestEveryOpaqueFieldThatBanksGetIsAccountedFor(t *testing.T) {
	var visit func(path string, of reflect.Type)
	visit = func(path string, of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Array && of.Elem().Kind() != reflect.String,
			kind == reflect.Slice && of.Elem().Kind() == reflect.Uint8:
			if opaqueFields[strings.Replace(path, "Mail.Info.", "RoundInfo.", 1)] == "" {
				t.Errorf("if %s is not computed from another bank's upload, say so in opaqueFields", path)
			}
		case kind == reflect.Slice, kind == reflect.Pointer, kind == reflect.Map:
			visit(path, of.Elem())
		case kind == reflect.Struct:
			for field := range of.Fields() {
				if field.IsExported() {
					visit(path+"."+field.Name, field.Type)
				}
			}
		}
	}
	for _, answer := range []any{
		api.Status{}, api.RoundInfo{}, api.Acks{}, api.Receipt{}, api.Probed{}, api.Problem{}, api.Pulse{}, api.Mail{},
	} {
		visit(reflect.TypeOf(answer).Name(), reflect.TypeOf(answer))
	}
}

// noise is an upload whose bytes the test knows.
type noise struct{ *residue.Params }

func (n noise) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	data, random := make([]byte, span.Count*n.UploadBytes()), rand.New(rand.NewPCG(1, uint64(span.First)))
	for i := range data {
		data[i] = byte(random.Uint32()) & 0x77 // The gaps keep every residue below its prime.
	}
	fingerprint, err := n.Check(span.First, data)
	return data, fingerprint, err
}

// snoop is a bank that asks for everything, and searches the answers for what it must not learn.
type snoop struct {
	t       *testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
	secrets map[string][]byte // by what they are
	piece   round.Hash
}

func (s *snoop) noteBytes(what string, value []byte) {
	s.secrets[what], s.secrets[what+" in hexadecimal"] = value, []byte(hex.EncodeToString(value))
	s.secrets[what+" in base64"] = []byte(base64.StdEncoding.EncodeToString(value[:len(value)/3*3]))
}

func (s *snoop) noteFingerprint(what string, f residue.Fingerprint) {
	s.noteBytes(what, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, f[0]), f[1]))
	s.secrets[what+" in JSON"], s.secrets[what+" as printed"] = must.Get(json.Marshal(f)), fmt.Append(nil, f)
}

// upload notes all that is computed from an upload by the second bank, and returns it and its digest.
func (s *snoop) upload(info *api.RoundInfo) (remote.Upload, round.Hash) {
	source := noise{must.Get(residue.New(info.Key.Residue))}
	u := remote.Upload{Round: info.Round, Key: info.Key.ID, Weight: 1, Source: source}
	var pieces []round.Hash
	var whole residue.Fingerprint
	for shard := range info.PieceReplicas {
		data, fingerprint, err := source.Ciphertexts(s.ctx, info.Span(shard))
		must.Do(err)
		h := record.Header{
			Key: u.Key, Round: u.Round, Bank: "bank-0002", Weight: 1,
			Shard: shard, Span: info.Span(shard), Fingerprint: fingerprint,
		}
		pieces, whole = append(pieces, round.HashOf(h.Bytes(), data)), source.AddScaled(whole, fingerprint, 1)
		s.noteBytes(fmt.Sprint("piece ", shard), data[:32])
		s.noteBytes(fmt.Sprint("the hash of piece ", shard), pieces[shard][:])
		s.noteFingerprint(fmt.Sprint("the fingerprint of piece ", shard), fingerprint)
	}
	digest := record.Digest(pieces)
	s.noteBytes("the digest", digest[:])
	s.noteFingerprint("the fingerprint", whole)
	s.piece = pieces[0]
	return u, digest
}

func (s *snoop) ask(via http.RoundTripper, method, url string) []byte {
	response := must.Get(via.RoundTrip(must.Get(http.NewRequestWithContext(s.ctx, method, url, nil))))
	defer response.Body.Close()
	body := must.Get(io.ReadAll(response.Body))
	answer := append(must.Get(httputil.DumpResponse(response, false)), body...)
	for what, secret := range s.secrets {
		if bytes.Contains(answer, secret) && !strings.Contains(url, string(secret)) {
			s.t.Errorf("%s %s gives another bank %s", method, url, what)
		}
	}
	return body
}

// askForEverything tries every route with every query. It also checks that a right guess at the hash
// of the other bank's piece gets the same answer as a wrong one.
func (s *snoop) askForEverything() {
	node := s.cluster.Nodes()[0]
	bank := &http.Transport{TLSClientConfig: must.Get(identity.Load(s.cluster.BankKit(0))).ClientTLS(node.Name)}
	defer bank.CloseIdleConnections()
	for _, route := range httpapi.Routes {
		method, pattern, _ := strings.Cut(route.Pattern, " ")
		urlWith := func(hash round.Hash) string {
			values := strings.NewReplacer("{round}", "1", "{shard}", "0", "{hash}", hash.String())
			return node.URL + values.Replace(pattern)
		}
		answer := s.ask(bank, method, urlWith(s.piece))
		if strings.Contains(pattern, "{hash}") && !bytes.Equal(answer, s.ask(bank, method, urlWith(round.Hash{1}))) {
			s.t.Errorf("%s confirms a guess at another bank's piece: %s", route.Pattern, answer)
		}
		for name, values := range queries {
			for _, value := range values {
				if slices.Contains(route.Roles, identity.Bank) {
					s.ask(bank, method, urlWith(s.piece)+"?"+name+"="+value)
				}
			}
		}
	}
	s.askAdminPort()
}

// askAdminPort reads what that port serves beyond loopback.
func (s *snoop) askAdminPort() {
	for _, path := range []string{"/readyz", "/healthz", "/metrics"} {
		s.ask(http.DefaultTransport, http.MethodGet, s.cluster.Nodes()[0].AdminURL()+path)
	}
}

func TestABankGetsNothingThatIsComputedFromAnothersUpload(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	operator, victim := clustertest.Operator(t, c), remote.New(must.Get(kit.Open(c.BankKit(1))), nil)
	s := &snoop{t: t, ctx: ctx, cluster: c, secrets: map[string][]byte{}}

	upload, digest := s.upload(must.Get(operator.Round(ctx, 1)))
	if receipt := must.Get(victim.Send(ctx, upload)); receipt.Digest != digest {
		t.Fatal("the test has worked out other pieces than were sent")
	}
	s.askForEverything()

	clustertest.Submit(t, c, 1, 0, 2, 3)
	full := must.Get(operator.Await(ctx, 1, clustertest.Patience)).Manifest
	s.noteBytes("the salt", full.Salt[:])
	must.Do(victim.Complain(ctx, 1, record.Undecryptable))
	s.askForEverything()

	// With three banks, a guess at one update and the average make a guess at all of them.
	short := must.Get(victim.Await(ctx, 1, 0)).Manifest
	rightGuess := *short
	rightGuess.Banks = full.Banks
	rightGuess.Seal()
	if rightGuess.Details == short.Details {
		t.Error("a short manifest confirms a guess at the other banks' uploads")
	}

	// A node that cannot store a piece says why it is not ready.
	must.Do(os.Symlink("nowhere", filepath.Join(c.Nodes()[0].DataDir, "store", "rounds", "2")))
	upload, _ = s.upload(must.Get(operator.Round(ctx, 2)))
	must.Get(victim.Send(ctx, upload))
	s.askAdminPort()
}

// Tests cannot time an answer, so this shows that the node does not look: it denies even the caller's own piece.
func TestANodeLooksForNoPieceOnceTheNoncesArePublished(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	operator, bank := clustertest.Operator(t, c), remote.New(must.Get(kit.Open(c.BankKit(1))), nil)
	// Without a third copy of its result the round cannot retire, so its pieces stay.
	must.Do(c.Kill("node-3"))
	s := &snoop{ctx: ctx, secrets: map[string][]byte{}}
	upload, _ := s.upload(must.Get(operator.Round(ctx, 1)))
	must.Get(bank.Send(ctx, upload))
	clustertest.Submit(t, c, 1, 0, 2, 3)
	must.Get(operator.Await(ctx, 1, clustertest.Patience))
	must.Get(operator.Conn("node-1").Manifest(ctx, 1, record.Bare, api.MaxWait))
	if _, err := bank.Conn("node-1").AckAgain(ctx, 1, 0, s.piece, ""); !refusal.Is(err, refusal.NotHeld) {
		t.Errorf("asking for acks in a published round: %v", err)
	}
}
