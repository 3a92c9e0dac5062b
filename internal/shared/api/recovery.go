package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The calls with which an operator brings back a ledger that has stopped. None of them needs the ledger.

// Standing is what a node can say of itself without the ledger.
type Standing struct {
	Node round.Node `json:"node"`
	// Start is a random text, which changes whenever the node starts afresh.
	Start string `json:"start"`
	// HasLedger says that it is in touch with a ledger that has a quorum.
	HasLedger bool `json:"has_ledger"`
	// AwaitsVote says that it lacks a vote that it is due, so the ledger can lose fewer disks than it should.
	AwaitsVote bool `json:"awaits_vote,omitempty"`
	// Why says what keeps it from its work, if anything does.
	Why string `json:"why,omitempty"`
	// LostWrites says that it knows of something that the ledger has lost.
	LostWrites bool `json:"lost_writes,omitempty"`
	// IsExternal says that the ledger is an existing etcd, and IsWaiting that the embedded one keeps this node out.
	IsExternal bool `json:"external,omitempty"`
	IsWaiting  bool `json:"waiting,omitempty"`
	IsVoter    bool `json:"voter"`
	// Log is absent if the node cannot read its own, and while it votes under a leader.
	Log *LogEnd `json:"log,omitempty"`
	// Newest is the highest round of any model that it knows to have opened, or to have been a first round.
	Newest round.Number `json:"newest_round,omitempty"`
	// NewestOf has that for each model that it knows of. The first model's name is empty.
	NewestOf map[string]round.Number `json:"newest_rounds,omitempty"`
	// LatestOf has the last round that it knows each of those to have published.
	LatestOf map[string]round.Number `json:"latest_rounds,omitempty"`
	// OrdersOf is how many orders it has of each of those, and Founding is as in [round.Head], if it knows that.
	OrdersOf map[string]uint64 `json:"orders,omitempty"`
	Founding uint64            `json:"founding,omitempty,string"`
	// Restore is the id of its ledger's last restore.
	Restore round.RestoreID `json:"restore,omitempty"`
	// Recovery is one that it has only just begun. To tell it again would put it back to the beginning.
	Recovery *Recovery `json:"recovery,omitempty"`
	// Recovered is the one with which it last started, now that it has a ledger.
	Recovered *Recovery `json:"recovered,omitempty"`
	// Vacancy is set while it may take a backup. See [policy.Founder].
	Vacancy string `json:"vacancy,omitempty"`
	// RestoreFailed says that it does so again, because it could not use the last. Why has the reason.
	RestoreFailed bool     `json:"restore_failed,omitempty"`
	Models        []string `json:"models,omitempty"`
	// Nodes are those that it knows of, and does not know to be revoked. It may lack their URLs.
	Nodes []round.Address `json:"nodes,omitempty"`
	// Newcomers have told it that they wait to join. Some may have joined or stopped since.
	Newcomers []round.Address `json:"newcomers,omitempty"`
	// Report is for [Conn.Foresee].
	Report json.RawMessage `json:"report,omitempty"`
}

// NoteReach adds a round that the node knows a model to have used, one that it has published, and a number of orders.
func (s *Standing) NoteReach(model string, n, latest round.Number, orders uint64) {
	if s.NewestOf == nil {
		s.NewestOf, s.LatestOf, s.OrdersOf = map[string]round.Number{}, map[string]round.Number{}, map[string]uint64{}
	}
	s.LatestOf[model] = max(s.LatestOf[model], latest)
	s.OrdersOf[model] = max(s.OrdersOf[model], orders)
	s.Newest, s.NewestOf[model] = max(s.Newest, n), max(s.NewestOf[model], n)
}

// LogEnd describes a node's copy of the ledger. One with no entry has an Index of 0.
type LogEnd struct {
	Term      uint64 `json:"term"`
	Index     uint64 `json:"index"`
	IsDamaged bool   `json:"damaged,omitempty"`
}

// RecoveryOutlook is a node's word on what a recovery would take.
type RecoveryOutlook struct {
	// Silent must all be named as gone.
	Silent []string `json:"silent"`
	// Newest names the node whose log would be taken, or is empty if no node has one.
	Newest string `json:"newest"`
	// NeedsFirstRound says that writes may be lost, and RestsOnDisks that they are only if a disk is an old copy.
	NeedsFirstRound bool `json:"needs_first_round"`
	RestsOnDisks    bool `json:"rests_on_disks"`
	// RestsOnPresence says that no first round is needed after all, if the nodes that are left have missed nothing.
	RestsOnPresence bool `json:"rests_on_presence,omitempty"`
	// UnfinishedRestore, unless it is empty, says how to finish a restore. No override is then called for.
	UnfinishedRestore string `json:"unfinished_restore,omitempty"`
	// RestoredAt is the first round of a restore that awaits only the silent nodes, or 0. No round can be given up then.
	RestoredAt uint64 `json:"restored_at,omitempty"`
}

// Recovery is the operator's word, as in 'sealedsumd override'.
type Recovery struct {
	// Start is that of the Standing which the operator was shown. So a call that is late or repeated does nothing.
	Start           string       `json:"start"`
	Gone            []string     `json:"gone,omitempty"`
	FirstRound      round.Number `json:"first_round,omitempty"`
	DisksAreCurrent bool         `json:"disks_are_current,omitempty"`
	MissedNothing   bool         `json:"missed_nothing,omitempty"`
	// Permit must come with a FirstRound.
	Permit *policy.Warrant `json:"permit,omitempty"`
}

// Subject says what two operators must agree on.
func (r Recovery) Subject() string {
	subject := "recover the ledger"
	if len(r.Gone) > 0 {
		subject += " without " + strings.Join(slices.Compact(slices.Sorted(slices.Values(r.Gone))), ", ")
	}
	if r.FirstRound != 0 {
		subject += fmt.Sprintf(", with --first-round %d", r.FirstRound)
	}
	if r.DisksAreCurrent {
		subject += ", with --disks-are-current"
	}
	if r.MissedNothing {
		subject += ", with --missed-nothing"
	}
	return subject
}

// IsSame reports whether two words ask for the same recovery. The first may be nil.
func (r *Recovery) IsSame(other Recovery) bool { return r != nil && r.Subject() == other.Subject() }

// Standing asks a node how it stands.
func (c *Conn) Standing(ctx context.Context) (*Standing, error) {
	return getLarge[Standing](ctx, c, "/v1/standing")
}

// Introduce gives a node the address of the calling one, for [Standing.Newcomers].
func (c *Conn) Introduce(ctx context.Context, url string) error {
	return c.Call(ctx, http.MethodPost, "/v1/peer/newcomer", url, nil)
}

// Foresee has a node compare the reports of all that answer. It changes nothing.
func (c *Conn) Foresee(ctx context.Context, reports []json.RawMessage) (*RecoveryOutlook, error) {
	return callFor[RecoveryOutlook](ctx, c, http.MethodPost, "/v1/recovery/outlook", reports)
}

// Recover tells a node to override. It then starts afresh, in the same process.
func (c *Conn) Recover(ctx context.Context, r Recovery) error {
	return c.Call(ctx, http.MethodPost, "/v1/recovery", r, nil)
}

// BackupFiles is some of a backup, for a node with an empty disk.
type BackupFiles struct {
	Warrant *policy.Warrant `json:"warrant"`
	Parts   []FilePart      `json:"parts"`
}

// FilePart replaces a file from an offset on.
type FilePart struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Data   []byte `json:"data"`
}

// Restore has a node carry on from the backup that it has been sent.
type Restore struct {
	Warrant *policy.Warrant `json:"warrant"`
	// Revocations continue the backup's chain of orders.
	Revocations []*policy.SignedOrder `json:"revocations"`
}

// SendBackup sends some of a backup.
func (c *Conn) SendBackup(ctx context.Context, files BackupFiles) error {
	return c.Call(ctx, http.MethodPost, "/v1/restore/files", files, nil)
}

// Restore tells a node to restore. It then starts afresh, in the same process.
func (c *Conn) Restore(ctx context.Context, r Restore) error {
	return c.Call(ctx, http.MethodPost, "/v1/restore", r, nil)
}

// Genesis asks for the genesis in a node's kit. The caller must check its hash.
func (c *Conn) Genesis(ctx context.Context) (policy.Genesis, error) {
	g, err := getLarge[policy.Genesis](ctx, c, "/v1/genesis")
	return *g, err
}
