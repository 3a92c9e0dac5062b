package voter

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Kits that are used twice, as for a trial, found two clusters whose certificates and orders all pass in both.
// So each call on a peer port names the caller's founding, and a node of another founding refuses it. Neither then
// takes the other's log, voters or revocations, or counts it as a witness. Raft needs no such check: see clusters.go.

const foundingHeader = "Sealedsum-Founding"

// strangers has the nodes whose last call, or answer, showed another founding.
type strangers struct {
	own   func() uint64 // see Config.Founding
	names sync.Map      // has the time.Time of that call
}

func (s *strangers) founding() uint64 {
	if s.own == nil {
		return 0
	}
	return s.own()
}

func (s *strangers) note(name string, isStranger bool) {
	if isStranger {
		s.names.Store(name, time.Now())
	} else {
		s.names.Delete(name)
	}
}

// refuse answers a call from a node of another founding, and reports whether it did.
func (s *strangers) refuse(w http.ResponseWriter, req *http.Request) bool {
	theirs, err := strconv.ParseUint(req.Header.Get(foundingHeader), 16, 64)
	if err != nil {
		return false
	}
	own := s.founding()
	isStranger := min(own, theirs) != 0 && own != theirs
	s.note(nameOf(req.TLS.PeerCertificates[0]), isStranger)
	if isStranger {
		http.Error(w, "its data folder is from another founding", http.StatusMisdirectedRequest)
	}
	return isStranger
}

// strangerLife outlasts the longest survey. A stranger that has been switched off is then only a silent node.
const strangerLife = 20 * time.Second

// obstacle is empty if no stranger has been heard lately.
func (s *strangers) obstacle() string {
	var names []string
	for name, at := range s.names.Range {
		if time.Since(at.(time.Time)) < strangerLife {
			names = append(names, name.(string))
		}
	}
	if names == nil {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("the cluster was founded twice, and this node's data folder is from one time and that of %s "+
		"from the other: move away the data folders that are from the earlier one", strings.Join(names, ", "))
}

// introducer names this node's founding in each call.
type introducer struct {
	*http.Transport
	strangers *strangers
}

func (t introducer) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set(foundingHeader, strconv.FormatUint(t.strangers.founding(), 16))
	resp, err := t.Transport.RoundTrip(req)
	if err == nil && resp.TLS != nil {
		t.strangers.note(nameOf(resp.TLS.PeerCertificates[0]), resp.StatusCode == http.StatusMisdirectedRequest)
	}
	return resp, err
}

// HasMetStrangers reports whether another node's data folder has lately shown another founding.
func (v *Voter) HasMetStrangers() bool { return v.strangers.obstacle() != "" }

// Founding returns the number that the founders drew for this node's ledger. It is 0 until that ledger
// is in use, and once it has been restored or has lost writes in an override.
func (v *Voter) Founding() uint64 {
	known, _ := v.known.membership()
	return cmp.Or(v.foundingOfMember(), foundingOf(known))
}

// foundingOfMember knows it from the ledger's very first write, which is before the data folder does.
func (v *Voter) foundingOfMember() uint64 {
	if s := v.running(); s != nil {
		return foundingOf(s.membership())
	}
	return 0
}

// FoundingIn is Founding for the ledger folder of a node that has not started.
// It also reports whether that shows any ledger that has been in use.
func FoundingIn(dir string) (founding uint64, wasInUse bool) {
	var saved savedPeers
	if etcdfiles.Folder(dir).ReadNote(peersNote, &saved) != nil {
		saved = savedPeers{}
	}
	known := saved.Membership
	if known.At.Index <= recovery.Genesis.Index { // The note is written later than the log.
		if c, err := etcdfiles.Folder(dir).Load(); err == nil {
			known = recovery.Membership{At: c.Log.Last(), Origin: c.Header.Origin}
		}
	}
	return foundingOf(known), known.At.Index > recovery.Genesis.Index
}

func foundingOf(m recovery.Membership) uint64 {
	if m.At.Index <= recovery.Genesis.Index || recovery.EpochOf(m.At.Term) != 0 {
		return 0
	}
	return m.Origin
}
