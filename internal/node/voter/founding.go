package voter

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// foundingTimeout delays a start only if most of the voters neither answer nor refuse the connection.
const foundingTimeout = 5 * time.Second

// checkFounding fails if this node's log is from another founding than the ledger that most of its voters run.
// It tells the others nothing, and leaves the log as it is. A node that does not answer raises no objection.
func (v *Voter) checkFounding() error {
	known, _ := v.known.membership()
	voters := known.Members.Voters().Peers()
	others := slices.DeleteFunc(slices.Clone(voters), func(p Peer) bool { return p.Name == v.cfg.Self.Name })
	ctx, cancel := context.WithTimeout(context.Background(), foundingTimeout)
	defer cancel()
	// It takes two at least, so that one liar cannot keep a node from starting.
	needed, pending := max(len(voters)/2+1, 2), len(others)
	if pending < needed {
		return nil
	}
	var objections []recovery.Report
	for answer := range peers.All(ctx, others, v.askUnbelieved) {
		pending--
		// A restored ledger has another origin too, but it goes on from the same orders, and may need this node's.
		if r := answer.Value; answer.Err == nil && r.MemberID != 0 &&
			r.Membership.Origin != known.Origin && recovery.EpochOf(r.Membership.At.Term) == 0 {
			objections = append(objections, r)
		}
		if len(objections)+pending < needed {
			return nil
		}
	}
	// What it remembers may be a liar's word, so the log decides. If that cannot be read, recovery will say so.
	own, err := v.folder.Load()
	if err != nil {
		return nil
	}
	end := recovery.Membership{At: own.Log.Last(), Origin: own.Header.Origin}
	var names []string
	for _, r := range objections {
		if r.Membership.Rivals(end) {
			names = append(names, r.Name)
		}
	}
	if len(names) < needed {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("the cluster was founded twice with the same kits: %s run one ledger, and this node's data folder "+
		"has another, whose orders it would bring into theirs; if theirs is the right one, move this data folder away",
		strings.Join(names, ", "))
}

// askUnbelieved asks for a report before this node has its witnesses, and remembers nothing of it.
func (v *Voter) askUnbelieved(ctx context.Context, p Peer) (r recovery.Report, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.PeerURL+reportPath, nil)
	if err != nil {
		return r, err
	}
	resp, err := v.greeter.Do(req)
	if err != nil {
		return r, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || resp.TLS == nil || nameOf(resp.TLS.PeerCertificates[0]) != p.Name {
		return r, fmt.Errorf("%s gives no report", p.Name)
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, maxGreetingBytes)).Decode(&r)
	r.Name = p.Name
	return r, err
}
