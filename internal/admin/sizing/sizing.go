// Package sizing says how many nodes a federation needs, and how much memory, disk
// and bandwidth each. It sizes for the fullest node under the real placement, not
// for the average one. docs/sizing.md explains the figures.
package sizing

import (
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// What a node of 2 cores is planned for. docs/sizing.md has the measurements.
const (
	// uploadRate is the bytes a second that it takes from banks, with bankCost for each, besides its copies.
	uploadRate = 43e6
	// downloadRate is the bytes a second that it serves.
	downloadRate = 175e6
	// bankCost is the part of a bank's work that does not depend on the size of its update:
	// handshakes, signatures and the receipt. It is given as the upload that costs as much.
	bankCost = 4e6
)

// The times that apply where a federation has no others in mind.
const (
	DefaultUploadWindow   = 2 * time.Minute
	DefaultDownloadWindow = time.Minute
)

const (
	// entryBytes is a manifest's entry for a bank with a name of 16 bytes.
	entryBytes = 69 + 16
	// shortEntryBytes is what each bank downloads about each other bank.
	shortEntryBytes = 20
	// roundsOnDisk allows for a round that opens before the last one is deleted,
	// and for shards taken over from a failed node.
	roundsOnDisk = 2
	// fixedDiskBytes is the store's reserve and room for a copy of the ledger.
	fixedDiskBytes = 1.5e9
	// A node keeps its shards' sums in memory. In every measured run it used less than fixedMemoryBytes,
	// and memoryPerUpdateByte for each byte that those shards have of one update. See journal/real-files.md.
	fixedMemoryBytes, memoryPerUpdateByte = 1e9, 5
	// leastMemoryBytes is that of the machines on which the rates were measured.
	leastMemoryBytes = 4e9
	roundsPerYear    = 365 * 144
	// voters is how many nodes of a large cluster run the ledger.
	voters = 5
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
	Groups int `json:"groups"`
	Shards int `json:"shards"`
	// Enough is false if the model has too few shards for more nodes to help,
	// and these are still asked for more than they are planned for.
	Enough      bool    `json:"enough"`
	DiskBytes   float64 `json:"node_disk_bytes"`
	MemoryBytes float64 `json:"node_memory_bytes"`
	// ArchiveBytes is what the manifests add in a year of 144 rounds a day, on
	// the average node.
	ArchiveBytes float64 `json:"node_archive_bytes_per_year"`
	InRate       float64 `json:"node_in_bytes_per_s"`
	OutRate      float64 `json:"node_out_bytes_per_s"`
}

// For returns the smallest cluster of three equal zones that carries the load. If three nodes
// would do, it asks for five of that size, which go on by themselves through more failures.
func For(l Load) (Cluster, error) {
	if l.Banks < 1 || l.UploadWindow <= 0 || l.DownloadWindow <= 0 {
		return Cluster{}, errors.New("the number of banks and both windows must be positive")
	}
	// Beyond this, some nodes would hold nothing.
	groups, results := l.place(round.Replicas * round.MaxShards)
	most := round.Replicas * len(groups) * len(results)
	if len(groups) > 1 {
		most += voters
	}
	largest := l.on(most)
	// Start where a perfectly even load would fit.
	even := float64(l.Banks) * (float64(l.Params.WholeUpdateBytes()) + bankCost) / l.UploadWindow.Seconds() / uploadRate
	fewest := round.Replicas * max(int(even/round.Replicas), 1)
	for nodes := fewest; largest.Enough && nodes < most; nodes += round.Replicas * (1 + nodes/150) {
		if c := l.on(nodes); c.Enough {
			return c, nil
		}
	}
	return largest, nil
}

func (l Load) on(nodes int) Cluster {
	p := l.Params
	groups, results := l.place(nodes)
	banks := math.Ceil(float64(l.Banks) / float64(len(groups)))
	// Only the first two replicas of a shard take its pieces, and each serves half of its readers.
	taken, kept := fullest(p, round.ActiveReplicas, groups...), fullest(p, round.Replicas, results)
	stored := banks * taken * float64(p.UploadBytes())
	held := max(kept, fullest(p, round.Replicas, groups...)) * float64(p.UploadBytes())
	sum := kept * float64(p.SumBytes())
	published := policy.DefaultRetainRounds * (sum + kept*float64(p.ShrunkBytes()))
	// While a replica is down and has no spare, the other two take all its shards' pieces. No round retires, so each
	// keeps its last partial sum, and the open one needs room for two of those and a result.
	degraded := stored*round.Replicas/round.ActiveReplicas + (policy.DefaultRetainRounds+4)*sum
	manifest := float64(l.Banks) * entryBytes
	in := stored / l.UploadWindow.Seconds()
	served := (banks*taken*float64(p.ShrunkBytes())/round.ActiveReplicas +
		float64(l.Banks)*float64(l.Banks)*shortEntryBytes/float64(nodes)) / l.DownloadWindow.Seconds()
	work := in / round.ActiveReplicas * (1 + bankCost/float64(p.WholeUpdateBytes()))
	return Cluster{
		Nodes: max(nodes, voters), Groups: len(groups), Shards: len(results),
		Enough:       work <= uploadRate && served <= downloadRate,
		DiskBytes:    max(roundsOnDisk*stored, degraded) + published + fixedDiskBytes,
		MemoryBytes:  max(fixedMemoryBytes+memoryPerUpdateByte*held, leastMemoryBytes),
		ArchiveBytes: roundsPerYear * round.Replicas * manifest / float64(nodes),
		InRate:       in, OutRate: max(in/round.ActiveReplicas, served),
	}
}

func (l Load) place(nodes int) (groups [][]round.ReplicaSet, results []round.ReplicaSet) {
	records := make([]round.Node, nodes)
	for i := range records {
		records[i].Name, records[i].Votes = round.NodeName(strconv.Itoa(i)), i < voters
	}
	return place.Groups(records, l.Banks, round.DefaultGroupBanks, l.Params.Ciphertexts(), l.Params.UploadBytes())
}

// fullest returns the most ciphertexts that one node has as one of the first few replicas of its shards.
func fullest(p *residue.Params, first int, placements ...[]round.ReplicaSet) (ciphertexts float64) {
	held := map[round.NodeName]float64{}
	for _, placement := range placements {
		for shard, replicas := range placement {
			for _, name := range replicas[:first] {
				held[name] += float64(round.SpanOf(shard, len(placement), p.Ciphertexts()).Count)
				ciphertexts = max(ciphertexts, held[name])
			}
		}
	}
	return ciphertexts
}
