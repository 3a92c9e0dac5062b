// Package sizing says how many nodes a federation needs, and how much disk and
// bandwidth each. It sizes for the fullest node under the real placement, not
// for the average one. docs/sizing.md explains the figures.
package sizing

import (
	"errors"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// What a node of 2 cores is planned for, in bytes a second: half of what one was
// measured to take from banks, with its copies, and to serve.
const (
	uploadRate   = 25e6
	downloadRate = 90e6
)

// The times that apply where a federation has no others in mind.
const (
	DefaultUploadWindow   = 2 * time.Minute
	DefaultDownloadWindow = time.Minute
)

const (
	// entryBytes is a manifest's entry for a bank with a name of 16 bytes.
	entryBytes = 69 + 16
	// roundsOnDisk allows for a round that opens before the last one is deleted,
	// and for shards taken over from a failed node.
	roundsOnDisk = 2
	// fixedDiskBytes is the store's reserve and room for a copy of the ledger.
	fixedDiskBytes = 1.5e9
	roundsPerYear  = 365 * 144
)

// Load is what a federation asks of its cluster in each round.
type Load struct {
	Banks  int
	Params *residue.Params
	// All banks upload within UploadWindow, and download within DownloadWindow.
	UploadWindow, DownloadWindow time.Duration
}

// Cluster is a cluster that carries a Load. Sizes and rates are those of the
// fullest node.
type Cluster struct {
	Nodes  int `json:"nodes"`
	Shards int `json:"shards"`
	// Enough is false if the model has too few shards for more nodes to help,
	// and these are still asked for more than they are planned for.
	Enough    bool    `json:"enough"`
	DiskBytes float64 `json:"node_disk_bytes"`
	// ArchiveBytes is what the manifests add in a year of 144 rounds a day, on
	// the average node.
	ArchiveBytes float64 `json:"node_archive_bytes_per_year"`
	InRate       float64 `json:"node_in_bytes_per_s"`
	OutRate      float64 `json:"node_out_bytes_per_s"`
}

// For returns the smallest cluster of three equal zones that carries the load.
func For(l Load) (Cluster, error) {
	if l.Banks < 1 || l.UploadWindow <= 0 || l.DownloadWindow <= 0 {
		return Cluster{}, errors.New("the number of banks and both windows must be positive")
	}
	// With more nodes than this, some would hold no shard.
	most := round.Replicas * min(l.Params.Ciphertexts(), round.MaxShards)
	largest := l.on(most)
	// The search starts at the number of nodes that a perfectly even load would need.
	even := float64(l.Banks) * float64(l.Params.WholeUpdateBytes()) / l.UploadWindow.Seconds() / uploadRate
	for nodes := round.Replicas * max(int(even/round.Replicas), 1); largest.Enough && nodes < most; nodes += round.Replicas * (1 + nodes/150) {
		if c := l.on(nodes); c.Enough {
			return c, nil
		}
	}
	return largest, nil
}

func (l Load) on(nodes int) Cluster {
	p, banks := l.Params, float64(l.Banks)
	shards, held := fullestNode(nodes, p)
	stored := banks * held * float64(p.UploadBytes())
	manifest := banks * entryBytes
	in := stored / l.UploadWindow.Seconds()
	// Any node serves the manifest, and each replica a third of its shards' readers.
	served := banks * (held*float64(p.ShrunkBytes())/round.Replicas + manifest/float64(nodes)) / l.DownloadWindow.Seconds()
	return Cluster{
		Nodes: nodes, Shards: shards, Enough: in/round.Replicas <= uploadRate && served <= downloadRate,
		DiskBytes:    roundsOnDisk*stored + round.DefaultRetainRounds*held*float64(p.SumBytes()+p.ShrunkBytes()) + fixedDiskBytes,
		ArchiveBytes: roundsPerYear * round.Replicas * manifest / float64(nodes),
		InRate:       in, OutRate: max(in*(round.Replicas-1)/round.Replicas, served),
	}
}

// fullest returns the number of shards, and the most ciphertexts on one node.
func fullestNode(nodes int, p *residue.Params) (shards int, ciphertexts float64) {
	records := make([]round.Node, nodes)
	for i := range records {
		records[i].Name = round.NodeName(strconv.Itoa(i))
	}
	placement, held := round.Place(records, p.Ciphertexts(), p.UploadBytes()), map[round.NodeName]float64{}
	for shard, replicas := range placement {
		for _, name := range replicas {
			held[name] += float64(round.SpanOf(shard, len(placement), p.Ciphertexts()).Count)
			ciphertexts = max(ciphertexts, held[name])
		}
	}
	return len(placement), ciphertexts
}
