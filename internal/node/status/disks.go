package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// judgeDisks says whether the nodes hold all that they should. Every node must say that it has
// finished, and not only the one that was mended last: while that one was away, its
// shards may have moved to others, which may still be fetching them.
func judgeDisks(state *rules.State, nodes []api.NodeStatus) *api.Disks {
	for _, node := range nodes {
		switch h := node.Health; {
		case h == nil:
			return &api.Disks{Why: fmt.Sprintf("%s does not answer; start it or drain it", node.Name)}
		case h.Problem != "":
			return &api.Disks{Why: fmt.Sprintf("%s is not fit: %s", node.Name, h.Problem)}
		case node.Down || h.Revision < state.HeadRevision:
			return &api.Disks{Why: fmt.Sprintf("%s is catching up with the ledger", node.Name)}
		case h.Unfinished > 0:
			return &api.Disks{Why: fmt.Sprintf("%s is not finished (%d to go)", node.Name, h.Unfinished)}
		}
	}
	return &api.Disks{Complete: true, Why: "a file may have become corrupt since it was last read; give --reread"}
}

// bytesToRead estimates the files of one model on a node that has them all.
func bytesToRead(state *rules.State) (bytes int64) {
	const manifestBytes, entryBytes = 4 << 10, 256
	for _, r := range state.Rounds {
		bytes += 2 * int64(r.Params.UploadBytes()) // a sum and an aggregate
	}
	manifests := int64(state.Latest)
	for _, gap := range state.Gaps {
		if gap.Last < state.Latest {
			manifests -= int64(gap.Last - gap.First + 1)
		}
	}
	return bytes + manifests*int64(manifestBytes+entryBytes*len(state.Members))
}

// lateCopy is how long a third copy may take before the status names the node that lacks it.
const lateCopy = 10 * time.Second

// thirdDisks says if there is no third disk, or banks wait long for one.
func thirdDisks(state *rules.State, nodes []api.NodeStatus) (warnings []string) {
	r := state.Rounds[state.Newest]
	if r != nil && len(r.Cramped) == 0 && state.ReceiptCount(r) == 0 {
		r = state.Rounds[state.Latest] // No upload has tried the disks since.
	}
	if r != nil && len(r.Cramped) > 0 {
		var names []string
		for _, name := range r.Cramped {
			names = append(names, string(name))
		}
		warnings = []string{fmt.Sprintf("These nodes have had no room for round %d of this model, and need larger disks: %s.",
			r.Number, someOf(names))}
	}
	switch outlook := state.Outlook(r); {
	case outlook == custody.OnTwo && len(state.Nodes) > 0:
		return append(warnings, "Fewer than three nodes work, so new updates and results are on only two disks.")
	case outlook == custody.Waits:
		return append(warnings, "Fewer than three nodes work and have room, so receipts and results wait for a third disk: "+
			"start a node that is down, enlarge a full disk, or add a node.")
	}
	var behind []string
	for _, node := range nodes {
		if node.Health != nil && node.Health.OnTwoDisks > lateCopy {
			behind = append(behind, string(node.Name))
		}
	}
	if behind == nil {
		return warnings
	}
	return append(warnings, "Receipts wait for a third copy, which these nodes have yet to store: "+someOf(behind)+".")
}

// noThirdDisk says so if the round under way waits for a third disk, which no node can give it.
func noThirdDisk(state *rules.State) string {
	r := state.Current()
	if r == nil || state.Outlook(r) != custody.Waits || r.Phase == round.Open && len(state.Pending(r)) == 0 {
		return ""
	}
	return fmt.Sprintf("Round %d has no third disk, since fewer than three nodes work and have room. "+
		"Start a node that is down, enlarge a full disk, add a node, or revoke those that have gone for good.", r.Number)
}

// whyPending describes a round that would close but for its pending entries.
func whyPending(r *round.Round, nodes []api.NodeStatus) string {
	for _, node := range nodes {
		if node.Health != nil && node.Health.OnTwoDisks > 0 {
			return fmt.Sprintf("Round %d closes once %s has the third copy of each update in it.", r.Number, node.Name)
		}
	}
	return fmt.Sprintf("Round %d closes once the updates in it are on three disks.", r.Number)
}

// strikes names the banks that were struck out of the round under way, and have not entered it again.
func strikes(state *rules.State) []string {
	var banks []string
	r := cmp.Or(state.Current(), new(round.Round))
	for _, strike := range r.Struck {
		entry, known := state.ReceiptOf(r.Number, strike.Bank)
		if entry == nil && known && !slices.Contains(banks, string(strike.Bank)) {
			banks = append(banks, string(strike.Bank))
		}
	}
	if banks == nil {
		return nil
	}
	return []string{fmt.Sprintf("Round %d goes on without some updates whose pieces were lost before they had a receipt. "+
		"These banks can submit again while it is open: %s.", r.Number, someOf(banks))}
}

// losses names the files of published rounds that no node has, and the pieces that such a round needs again.
func losses(state *rules.State, nodes []api.NodeStatus) (warnings []string) {
	const maxShown = 8
	warn := func(format string, args ...any) {
		if text := fmt.Sprintf(format, args...); len(warnings) < maxShown && !slices.Contains(warnings, text) {
			warnings = append(warnings, text)
		}
	}
	for _, node := range nodes {
		if node.Health == nil {
			continue
		}
		for _, loss := range node.Health.Lost {
			warn("Some %s of rounds %d to %d are lost: no node that is up has a sound copy. "+
				"Backups and drains go on without them.", loss.Files, loss.First, loss.Last)
		}
		for _, model := range node.Health.LossesIn {
			warn("Some files of model %s are on no node that is up. 'sealedsum status --model %s' names them.", model, model)
		}
		for _, lack := range node.Health.Lacking {
			if r := state.Rounds[lack.Round]; r != nil && r.IsPublished() {
				warn("Round %d has published, but a replica of shard %d can get the piece of %s from nowhere. If the "+
					"round cannot be fetched, that bank mends it by fetching it too.", lack.Round, lack.Shard, lack.Bank)
			}
		}
	}
	return warnings
}
