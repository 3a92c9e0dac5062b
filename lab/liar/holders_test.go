package liar

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// escrow is a federation of four banks with a quorum of three, and real holder processes.
type escrow struct {
	*devcluster.Cluster
	t       *testing.T
	key     *ckks.Key
	charter *holders.Charter

	// These are for playing every node.
	calls   []chan holders.Call
	answers sync.Map // call ID to channel
	lastID  atomic.Uint64
}

func newEscrow(t *testing.T, count int) *escrow {
	spec := clustertest.Small()
	spec.Holders, spec.Federation.NormLimit = count, 100
	return escrowOf(t, spec)
}

func escrowOf(t *testing.T, spec devcluster.Spec) *escrow {
	e := &escrow{Cluster: clustertest.Create(t, spec), t: t}
	e.key = must.Get(ckks.ParseKey(must.Get(e.bank(0).SecretKeys())[0]))
	e.charter = must.Get(sharing.CharterOf(e.key))
	return e
}

func (e *escrow) bank(i int) *kit.Kit { return must.Get(kit.Open(e.BankKit(i))) }

// playNodes starts only the holders, and answers their polls with the first node's kit.
func (e *escrow) playNodes() *escrow {
	node := e.Nodes()[0]
	credentials, mux := must.Get(kit.Open(node.Dir)).Credentials, http.NewServeMux()
	var names []string
	for _, h := range e.Holders() {
		e.calls, names = append(e.calls, make(chan holders.Call)), append(names, h.Name)
	}
	mux.HandleFunc("/v1/holder/calls", func(w http.ResponseWriter, r *http.Request) {
		var answer api.Calls
		select {
		case call := <-e.calls[slices.Index(names, must.Get(credentials.Peer(r.TLS)).Name)]:
			answer.Calls = append(answer.Calls, call)
		case <-time.After(200 * time.Millisecond):
		case <-r.Context().Done():
		}
		json.NewEncoder(w).Encode(answer)
	})
	mux.HandleFunc("/v1/holder/answers", func(_ http.ResponseWriter, r *http.Request) {
		var a holders.Answer
		if json.NewDecoder(r.Body).Decode(&a) == nil {
			if answered, ok := e.answers.LoadAndDelete(a.ID); ok {
				answered.(chan holders.Answer) <- a
			}
		}
	})
	server := &http.Server{Handler: mux}
	go server.Serve(transport.Listen(must.Get(net.Listen("tcp", node.Listen)), credentials.ServerTLS()))
	e.t.Cleanup(func() { server.Close() })
	must.Do(e.Start(clustertest.Context(e.t), names...))
	return e
}

func (e *escrow) ask(seat int, call holders.Call) holders.Answer {
	call.ID = e.lastID.Add(1)
	if call.Round == 0 {
		call.Scope = holders.Scope{Charter: e.charter.Hash(), Round: 1}
	}
	answered, ctx := make(chan holders.Answer, 1), clustertest.Context(e.t)
	e.answers.Store(call.ID, answered)
	// A call is repeated, in case it went to the poll of a process that has been killed.
	for calls := e.calls[seat]; ; {
		select {
		case calls <- call:
			calls = nil
		case <-time.After(5 * time.Second):
			calls = e.calls[seat]
		case a := <-answered:
			return a
		case <-ctx.Done():
			e.t.Fatalf("holder %d does not answer", seat+1)
		}
	}
}

func (e *escrow) check(seat int, header holders.SignedHeader, sealed []byte) holders.Answer {
	return e.ask(seat, holders.Call{
		Scope: header.Scope,
		Check: &holders.Check{Charter: e.charter, Share: holders.Share{Header: header, Sealed: sealed}},
	})
}

// sharedUpload is an encrypted update of zeros.
type sharedUpload struct {
	*holders.Envelope
	key         ckks.UploadKey
	params      *residue.Params
	ciphertexts []byte
}

func (z *sharedUpload) Ciphertexts(_ context.Context, span round.Span) ([]byte, residue.Fingerprint, error) {
	data := z.ciphertexts[span.First*z.params.UploadBytes():][:span.Count*z.params.UploadBytes()]
	fingerprint, err := z.params.Check(span.First, data)
	return data, fingerprint, err
}

func (z *sharedUpload) listed() holders.Listed {
	return holders.Listed{Bank: z.Header.Bank, Nonce: z.Header.Nonce()}
}

func (e *escrow) encrypt(signer round.Signer, terms round.Terms) *sharedUpload {
	encryptor, key, err := e.key.Round(1).NewEncryptorWithRandomKey(1)
	must.Do(err)
	z := &sharedUpload{key: key, params: e.key.Params()}
	z.Envelope = must.Get(sharing.Share(e.key, key, sharing.Upload{Round: 1, Bank: signer, Weight: 1, Terms: terms}))
	for i, values := range slices.Collect(slices.Chunk(make([]float32, e.key.Plan().Parameters),
		e.key.Plan().ValuesPerCiphertext)) {
		ciphertext := make([]byte, z.params.UploadBytes())
		must.Do(encryptor.Encrypt(ciphertext, i, values))
		z.ciphertexts = append(z.ciphertexts, ciphertext...)
	}
	return z
}

func (e *escrow) honest(bank int) *sharedUpload {
	return e.encrypt(e.bank(bank).Credentials, round.Terms{Quorum: 3})
}

// hand gives every holder its share of some uploads, and lists them.
func (e *escrow) hand(uploads ...*sharedUpload) (list []holders.Listed) {
	for _, z := range uploads {
		for seat, sealed := range z.Sealed {
			if a := e.check(seat, z.Header, sealed); a.Refusal != nil {
				e.t.Fatal(a.Refusal)
			}
		}
		list = append(list, z.listed())
	}
	return list
}

// corruptPledge is what a holder's stolen keys would sign for any set.
func (e *escrow) corruptPledge(seat int, uploads []*sharedUpload) []byte {
	block, _ := pem.Decode(must.Get(os.ReadFile(must.Get(filepath.Glob(e.Holders()[seat].DataDir + "/keys/*.pem"))[0])))
	var ids []byte
	for _, z := range uploads {
		id := z.Header.ID()
		ids = append(ids, id[:]...)
	}
	return must.Get(must.Get(sharing.NewKeys(block.Bytes)).Sit(e.charter, "", 1)).Pledge(round.HashOf(ids))
}

// The sums of all four banks and of the first three would reveal the fourth.
func TestNodesCannotHaveTwoSetsUnmasked(t *testing.T) {
	for corrupt, wantUnmasked := range map[int]int{3: 1, 4: 2} {
		e := newEscrow(t, 10).playNodes()
		uploads := []*sharedUpload{e.honest(0), e.honest(1), e.honest(2), e.honest(3)}
		list, unmasked := e.hand(uploads...), 0
		// The first set gets just enough honest pledges, which leaves the most for the second.
		for size, pledgers := range []int{7, 10} {
			request := holders.Unmask{Banks: list[:4-size], Pledges: map[int][]byte{}}
			for seat := range pledgers {
				if seat < corrupt {
					request.Pledges[seat] = e.corruptPledge(seat, uploads[:4-size])
				} else if a := e.ask(seat, holders.Call{Unmask: &holders.Unmask{Banks: request.Banks}}); a.Refusal == nil {
					request.Pledges[seat] = a.Pledge
				}
			}
			released := false
			for seat := corrupt; seat < pledgers; seat++ {
				released = e.ask(seat, holders.Call{Unmask: &request}).Sum != nil || released
				// A crash must not make it forget its pledge.
				must.Do(e.Kill(dealer.HolderName(seat)))
				must.Do(e.Launch(dealer.HolderName(seat)))
			}
			if released {
				unmasked++
			}
		}
		if unmasked != wantUnmasked {
			t.Errorf("with %d corrupt holders, honest ones gave sums for %d sets, want %d", corrupt, unmasked, wantUnmasked)
		}
	}
}

func TestHoldersRefuseASetThatIsShortRepeatsABankOrInventsOne(t *testing.T) {
	e := newEscrow(t, 4).playNodes()
	list := e.hand(e.honest(0), e.honest(1), e.honest(1),
		e.encrypt(e.bank(2).Credentials, round.Terms{Quorum: 4}), e.honest(3))
	lax := e.hand(e.encrypt(e.bank(3).Credentials, round.Terms{Quorum: 1}))
	byNode := e.encrypt(must.Get(kit.Open(e.Nodes()[0].Dir)).Credentials, round.Terms{Quorum: 3})
	if a := e.check(0, byNode.Header, byNode.Sealed[0]); a.Refusal == nil {
		t.Error("a holder took a node for a bank")
	}
	for name, banks := range map[string][]holders.Listed{
		"empty": nil, "short": list[:2], "short, with its banks' consent": lax,
		"one upload twice":        {list[0], list[1], list[1]},
		"two uploads of one bank": list[:3], "an invented bank": {list[0], list[1], byNode.listed()},
		"below one bank's terms": {list[0], list[1], list[3]},
	} {
		if a := e.ask(0, holders.Call{Unmask: &holders.Unmask{Banks: banks}}); a.Refusal == nil || a.Pledge != nil {
			t.Errorf("a holder pledged for a set that is %s", name)
		}
	}
	// None of that has used up its pledge. And one pledge does not count three times.
	request := holders.Unmask{Banks: []holders.Listed{list[0], list[1], list[4]}}
	pledge := e.ask(0, holders.Call{Unmask: &request}).Pledge
	request.Pledges = map[int][]byte{0: pledge, 1: pledge, 2: pledge, 3: pledge}
	if a := e.ask(0, holders.Call{Unmask: &request}); pledge == nil || a.Sum != nil {
		t.Errorf("pledge %x, sum %v", pledge, a.Sum != nil)
	}
}

// A bank that could pass a victim's shares off as its own would have them counted twice, and so find them in the sum.
func TestAShareCannotBeReplayed(t *testing.T) {
	e := newEscrow(t, 4).playNodes()
	victim, thief := e.honest(0), e.bank(1).Credentials
	for name, change := range map[string]func(*holders.Header){
		"name":   func(h *holders.Header) { h.Bank = "bank-0002" },
		"round":  func(h *holders.Header) { h.Round = 2 },
		"weight": func(h *holders.Header) { h.Weight = 2 },
		"terms":  func(h *holders.Header) { h.Terms.Quorum = 1 },
	} {
		// Even the victim's own signature would not open the seal.
		for _, signer := range []round.Signer{thief, e.bank(0).Credentials} {
			forged := victim.Header
			change(&forged.Header)
			id := forged.ID()
			forged.Signature = must.Get(signer.Sign(holders.PurposeHeader, id[:]))
			if a := e.check(0, forged, victim.Sealed[0]); a.Refusal == nil {
				t.Errorf("a share was taken under another %s", name)
			}
		}
	}
}

// Eleven sketches of one key would solve it, and a sketch under a mask of a node's choosing would do so sooner.
func TestAnUploadHasOneChallengeAndOneSetOfMasks(t *testing.T) {
	e := newEscrow(t, 4).playNodes()
	z := e.honest(0)
	first := e.check(0, z.Header, z.Sealed[0]).Challenge
	must.Do(e.Kill("holder-1"))
	must.Do(e.Launch("holder-1"))
	for seat, sealed := range z.Sealed {
		if a := e.check(seat, z.Header, sealed); a.Refusal != nil || a.Challenge != first {
			t.Errorf("holder %d answers another challenge: %v", seat+1, a.Refusal)
		}
	}
	call := holders.Call{Part: &holders.Upload{Bank: z.Header.Bank, ID: z.Header.ID()}}
	if part := e.ask(0, call).Part; part == nil || !slices.Equal(part, e.ask(0, call).Part) {
		t.Error("a holder has no part, or a second one")
	}
	// Masks come from the key's id, which is in the charter.
	other := *e.charter
	other.Key[0]++
	call = holders.Call{
		Check: &holders.Check{Charter: &other, Share: holders.Share{Header: z.Header, Sealed: z.Sealed[0]}},
	}
	call.Scope = (holders.Scope{Charter: other.Hash(), Round: 1})
	if e.ask(0, call).Refusal == nil {
		t.Error("a holder sketched a share under another charter's masks")
	}
	// A bank that has seen its challenge, and shares its key again, gets another. It can do so only a few times.
	again := sharing.Upload{Round: 1, Bank: e.bank(0).Credentials, Weight: 1, Terms: z.Header.Terms}
	for attempt := 2; attempt <= 9; attempt++ {
		envelope := must.Get(sharing.Share(e.key, z.key, again))
		if a := e.check(0, envelope.Header, envelope.Sealed[0]); a.Challenge == first || (a.Refusal != nil) != (attempt > 8) {
			t.Errorf("attempt %d: %v", attempt, a.Refusal)
		}
	}
}

// send uploads through the real nodes, and gives up soon if they are unavailable.
func (e *escrow) send(bank int, z *sharedUpload, patience time.Duration) error {
	cluster := remote.New(e.bank(bank), nil)
	cluster.Patience = patience
	_, err := cluster.Send(clustertest.Context(e.t), remote.Upload{
		Round: 1, Key: e.key.ID(), Nonce: z.Header.Nonce(), Weight: 1,
		Source: z, Envelope: must.Get(json.Marshal(z.Envelope)),
	})
	return err
}

func (e *escrow) withBadShare(bank, seat int) *sharedUpload {
	z := e.honest(bank)
	z.Sealed[seat][2000] ^= 1
	return z
}

func TestTwoBanksCannotDisableDifferentHoldersWhileTheyAreAway(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	e := newEscrow(t, 4)
	ctx := clustertest.Context(t)
	must.Do(e.Start(ctx))
	must.Do(e.Kill("holder-1"))
	must.Do(e.send(0, e.withBadShare(0, 0), clustertest.Patience)) // Nobody can tell yet.
	must.Do(e.Kill("holder-2"))
	must.Do(e.Start(ctx, "holder-1"))
	if err := e.send(1, e.withBadShare(1, 1), time.Second); !refusal.Is(err, refusal.Unavailable, refusal.Overloaded) {
		t.Fatalf("with one holder disabled and another away: %v", err)
	}
	must.Do(e.Start(ctx, "holder-2"))
	if err := e.send(1, e.withBadShare(1, 1), clustertest.Patience); !refusal.Is(err, refusal.RejectedUpdate) {
		t.Fatalf("a bad share for a holder that is there: %v", err)
	}
	clustertest.Submit(t, e.Cluster, 1, 1, 2, 3)
	must.Get(clustertest.Bank(t, e.Cluster, 2).Fetch(ctx, 1, clustertest.Patience))
	warnings := strings.Join(must.Get(clustertest.Operator(t, e.Cluster).Status(ctx)).Warnings, " ")
	if !strings.Contains(warnings, "bank-0001 (round 1), bank-0002 (round 1)") {
		t.Errorf("the status does not name both cheats: %s", warnings)
	}
}

func TestSharesMustBeThoseOfTheUpload(t *testing.T) {
	e := newEscrow(t, 4)
	must.Do(e.Start(clustertest.Context(t)))
	cluster, z := remote.New(e.bank(0), nil), e.honest(0)
	for name, envelope := range map[string][]byte{
		"no shares": nil, "another upload's shares": must.Get(json.Marshal(e.honest(0).Envelope)),
	} {
		_, err := cluster.Send(clustertest.Context(t), remote.Upload{
			Round: 1, Key: e.key.ID(), Nonce: z.Header.Nonce(), Weight: 1, Source: z, Envelope: envelope,
		})
		if !refusal.Is(err, refusal.BadUpdate) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	// The holders would refuse to unmask a round that is weaker than the terms in these shares.
	err := e.send(0, e.encrypt(e.bank(0).Credentials, round.Terms{Quorum: 4}), clustertest.Patience)
	if !refusal.Is(err, refusal.Terms) {
		t.Errorf("with stricter terms than the round's: %v", err)
	}
}
