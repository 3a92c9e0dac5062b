package metrics

// These figures show a federation that stands still, or is close to that, although no node has failed.

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/backups"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/status"
)

func (s sink) progress(state *rules.State, node *aggregator.Node) {
	described := node.Status.Describe(state, status.Unsurveyed(state.Nodes))
	var overdue time.Duration
	if isDue := state.Current() == nil && !state.Settings.Manual; isDue && node.View.Joined() {
		overdue = max(node.Control.RoundAge(state)-state.Settings.Cadence, 0)
	}
	var missing, needed float64
	for _, holder := range described.Holders {
		missing += oneIf(holder.Away || holder.Problem != "")
		needed = float64(state.Rounds[state.Newest].Key.Holders.Threshold)
	}
	s.gauge("round_blocked", "1 if the rounds cannot go on until somebody acts.", oneIf(described.Blocked))
	s.gauge("round_overdue_seconds", "Between rounds, how long ago the next was due by the cadence.", overdue.Seconds())
	s.gauge("round_holders", "The key holders of the newest round.", float64(len(described.Holders)))
	s.gauge("round_holders_needed", "How many of them it needs.", needed)
	s.gauge("round_holders_missing", "Those that this node misses, or that cannot take part.", missing)
}

func (s sink) voters(state *rules.State, voters []string) {
	var working float64
	for _, node := range state.Nodes {
		working += oneIf(!node.Down && slices.Contains(voters, string(node.Name)))
	}
	s.gauge("ledger_voters", "Voters of the embedded ledger that are not marked down.", working)
}

func (s sink) lastBackup(node *aggregator.Node) {
	var at float64
	for _, b := range new(backups.Register).List(node.Blobs.Hints()) {
		at = float64(b.At.Unix())
	}
	s.gauge("backup_timestamp_seconds", "When this node was last told of a backup, or 0.", at)
}
