package record

import (
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// GroupSummary tells the nodes of other groups how many saved entries a group has,
// so that any of them can close the round. After the close it also lists them.
// A round with one group has no summaries.
type GroupSummary struct {
	round.GroupID
	round.Weights
	// Final is set, and Entries filled in, once the round has closed.
	Final   bool
	Entries []Entry
	// Revision is that of the summary in the ledger, or of the one to replace.
	Revision int64
}

// Bytes encodes the summary for the ledger. It is binary because every node
// reads every group's list while the banks are waiting.
func (g *GroupSummary) Bytes() []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(g.Round))
	for _, v := range []uint64{uint64(g.Group), uint64(g.Banks), g.Heaviest, g.Total} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	if !g.Final {
		return b
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(g.Entries)))
	for _, e := range g.Entries {
		b = e.appendTo(b)
	}
	return b
}

// ParseGroupSummary decodes what Bytes wrote.
func ParseGroupSummary(b []byte) (GroupSummary, error) {
	d := &decoder{rest: b}
	g := GroupSummary{
		GroupID: round.GroupID{Round: round.Number(d.uint64()), Group: int(d.uint64())},
		Weights: round.Weights{Banks: int(d.uint64()), Heaviest: d.uint64(), Total: d.uint64()},
	}
	g.Final = len(d.rest) > 0
	if g.Final {
		g.Entries = make([]Entry, d.count(minEntryBytes))
		for i := range g.Entries {
			g.Entries[i] = d.entry()
		}
	}
	return g, d.finish("group summary")
}
