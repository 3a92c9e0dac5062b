// Package sizing says how many nodes a federation needs, and how much memory, disk
// and bandwidth each. It sizes for the fullest node under the real placement, not
// for the average one. docs/sizing.md explains the figures.
package sizing

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// What work costs, in seconds of a core. docs/sizing.md has the measurements.
const (
	storedByteCost, servedByteCost = 3e-9, 1e-9
	// bankCost is the part that does not depend on the size of an update: handshakes, signatures and the receipt.
	bankCost = 0.01
	// The slowest machines that were tried needed four times as long, most of it for their network.
	usableCores = 1.0 / 4
	// usableRate is the part of a disk's or a link's rate that is planned with.
	usableRate = 0.8
	// A stored byte costs diskPerByte of a disk's rate. If a node stores over cachedUpdateBytes of each update,
	// few of those fit in memory until their receipts, and up to half are read back.
	diskPerByte, readBack, cachedUpdateBytes = 1.2, 0.5, 32e6
	// sumPasses is how often a round writes or reads a node's sums, at least.
	sumPasses = 4
	// largeCheckpoints is what a large round's sums add to each stored byte.
	largeCheckpoints = 1.0 / 8
)

// Machine is what each node has.
type Machine struct {
	Cores int `json:"cores"`
	// DiskMBs counts reads and synced writes together, and LinkGbits each direction by itself.
	DiskMBs   float64 `json:"disk_mb_per_s"`
	LinkGbits float64 `json:"link_gbit_per_s"`
	// DiskGB is 0 if the disk may be as large as it needs to be.
	DiskGB float64 `json:"disk_gb,omitempty"`
}

// UsualMachine is a small one from a cloud.
var UsualMachine = Machine{Cores: 2, DiskMBs: 250, LinkGbits: 5}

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
	// fixedDiskBytes is the store's reserve and room for a copy of the ledger.
	fixedDiskBytes = 1.5e9
	// snapshotsOnDisk is the one that a node has, two former ones, and twice the next, since it takes one only with as
	// much to spare.
	snapshotsOnDisk = 5
	// NodeMemoryBytes is the same for any model, because sums that do not fit stay on the disk.
	NodeMemoryBytes = 4e9
	roundsPerYear   = 365 * 144
	// voters is how many nodes of a large cluster run the ledger.
	voters = 5
)

// Load is what a federation asks of its cluster in each round.
type Load struct {
	Banks   int
	Params  *residue.Params
	Machine Machine
	// RetainRounds is the default if it is 0.
	RetainRounds int
	// SnapshotBytes is the size of the base of a model of differences, which any node may have to keep whole.
	SnapshotBytes float64
	// All banks upload within UploadWindow, and download within DownloadWindow.
	UploadWindow, DownloadWindow time.Duration
}

// SnapshotBytes is what the nodes keep of a model beside its rounds: a float32 for each weight and its momentum.
func SnapshotBytes(p plan.Plan) float64 {
	switch {
	case !p.Differences:
		return 0
	case p.OuterMomentum > 0:
		return 8 * float64(p.Parameters)
	}
	return 4 * float64(p.Parameters)
}

// Cluster is a cluster that carries a Load. Sizes and rates are those of the
// fullest node, while one of the three sites is lost.
type Cluster struct {
	Nodes   int     `json:"nodes"`
	Groups  int     `json:"groups"`
	Shards  int     `json:"shards"`
	Machine Machine `json:"node"`
	// Limit names what the node is closest to running out of, and use is the part of that which it needs.
	Limit       string `json:"limit"`
	use         float64
	isLarge     bool
	DiskBytes   float64 `json:"node_disk_bytes"`
	MemoryBytes float64 `json:"node_memory_bytes"`
	// ArchiveBytes is what the manifests add in a year of 144 rounds a day, on
	// the average node.
	ArchiveBytes float64 `json:"node_archive_bytes_per_year"`
	InRate       float64 `json:"node_in_bytes_per_s"`
	OutRate      float64 `json:"node_out_bytes_per_s"`
}

// For returns the smallest cluster of three equal sites that carries the load with one of them lost. If three nodes
// would do, it asks for five of that size, which go on by themselves through more failures.
func For(l Load) (Cluster, error) {
	if l.Banks < 1 || l.UploadWindow <= 0 || l.DownloadWindow <= 0 {
		return Cluster{}, errors.New("the number of banks and both windows must be positive")
	}
	if err := l.Machine.check(); err != nil {
		return Cluster{}, err
	}
	// Beyond this, some nodes would hold nothing.
	groups, results := l.place(records(round.Replicas * round.MaxShards))
	most := round.Replicas * len(groups) * len(results)
	if len(groups) > 1 {
		most += voters
	}
	largest := l.on(most)
	if largest.use > 1 {
		remedy := "larger machines or longer windows"
		if largest.Limit == diskSpace {
			remedy = "larger disks"
		}
		return Cluster{}, fmt.Errorf("no number of nodes can carry this load: with %d, each needs %.1f times the %s "+
			"that it has to spare, and more would hold no shard; plan with %s",
			largest.Nodes, math.Ceil(largest.use*10)/10, largest.Limit, remedy)
	}
	// Start where a perfectly even load would fit.
	smallest := l.on(round.Replicas)
	if smallest.isLarge {
		smallest.use /= 2 // On more nodes the round may not be large, and then costs less.
	}
	fewest := round.Replicas * max(int(smallest.use), 1)
	for nodes := fewest; nodes < most; nodes += round.Replicas * (1 + nodes/150) {
		if c := l.on(nodes); c.use <= 1 {
			return c, nil
		}
	}
	return largest, nil
}

func (m Machine) check() error {
	if least := min(float64(m.Cores), m.DiskMBs, m.LinkGbits); !(least > 0 && m.DiskGB >= 0) ||
		math.IsInf(m.DiskMBs+m.LinkGbits+m.DiskGB, 0) {
		return errors.New("a node's cores, disk and link must be positive numbers")
	}
	return nil
}

const diskSpace = "disk space"

func (l Load) on(nodes int) Cluster {
	p, m := l.Params, l.Machine
	groups, results := l.place(records(nodes))
	banks := math.Ceil(float64(l.Banks) / float64(len(groups)))
	// With a site lost no replica stands by. The two that are left take every piece, and each serves half of the readers.
	taken, kept := fullest(p, groups...), fullest(p, results)
	stored := banks * taken * float64(p.UploadBytes())
	partial := taken * float64(p.SumBytes())
	isLarge := partial > place.LargeSumBytes
	in := stored / l.UploadWindow.Seconds()
	served := (banks*taken*float64(p.ShrunkBodyBytes())/round.ActiveReplicas +
		float64(l.Banks)*float64(l.Banks)*shortEntryBytes/float64(nodes-nodes/round.Replicas)) / l.DownloadWindow.Seconds()
	c := Cluster{
		Nodes: max(nodes, voters), Groups: len(groups), Shards: len(results), Machine: m, isLarge: isLarge,
		DiskBytes: l.StoreBytes(banks, taken, kept, l.keptWithoutASite(nodes), isLarge) + fixedDiskBytes +
			snapshotsOnDisk*l.SnapshotBytes,
		MemoryBytes:  NodeMemoryBytes,
		ArchiveBytes: roundsPerYear * round.Replicas * float64(l.Banks) * entryBytes / float64(nodes),
		InRate:       in, OutRate: max(in/round.ActiveReplicas, served),
	}
	if partial > place.HugeFactor*place.LargeSumBytes {
		c.OutRate = max(c.OutRate, in*(round.Replicas-1)/round.Replicas) // while all sites work, a piece is sent on twice
	}
	need := func(what string, use float64) {
		if use > c.use {
			c.Limit, c.use = what, use
		}
	}
	banksPerSecond := in / round.ActiveReplicas / float64(p.WholeUpdateBytes())
	cores := max(in*storedByteCost+banksPerSecond*bankCost, served*servedByteCost)
	need("processor time", cores/(usableCores*float64(m.Cores)))
	diskRate := in*diskPerByte + sumPasses*partial/l.UploadWindow.Seconds()
	if isLarge {
		// Every piece is read back, and each download comes from the disk.
		diskRate = max(diskRate+in*(1+largeCheckpoints), served)
	} else if taken*float64(p.UploadBytes()) > cachedUpdateBytes {
		diskRate += in * readBack
	}
	need("disk speed", diskRate/(usableRate*m.DiskMBs*1e6))
	need("bandwidth", max(c.InRate, c.OutRate)/(usableRate*m.LinkGbits*1e9/8))
	if m.DiskGB > 0 {
		need(diskSpace, c.DiskBytes/(m.DiskGB*1e9))
	}
	return c
}

// StoreBytes is the room for the rounds of a node that takes so many ciphertexts from each
// of some banks, and keeps so many of each result.
//
// With a replica lost, pieces stay for the whole round. If there is no spare node no round retires, so each
// keeps its last partial sum, and the open one needs room for two of those and a result.
// If there are spares, rounds retire, and the node keeps up to keptAsSpare of each result.
func (l Load) StoreBytes(banks, taken, kept, keptAsSpare float64, isLarge bool) float64 {
	sum, rounds := float64(l.Params.SumBytes()), float64(cmp.Or(l.RetainRounds, policy.DefaultRetainRounds))
	if l.SnapshotBytes > 0 {
		rounds += math.Floor(rounds / 2) // The oldest retained round needs those since the snapshot before it.
	}
	retired := sum + float64(l.Params.ShrunkBytes())
	unretired := retired + sum
	if isLarge {
		retired, unretired = sum, sum // One file is the last partial sum, the sum and the aggregate.
	}
	open := 2 * (taken/kept + 1) * sum
	return banks*taken*float64(l.Params.UploadBytes()) + max(kept*(open+rounds*unretired), keptAsSpare*(open+rounds*retired))
}

func records(nodes int) []round.Node {
	records := make([]round.Node, nodes)
	for i := range records {
		records[i].Name, records[i].Votes = round.NodeName(fmt.Sprintf("%06d", i)), i < voters
	}
	return records
}

func (l Load) place(nodes []round.Node) (groups [][]round.ReplicaSet, results []round.ReplicaSet) {
	return place.Groups(nodes, l.Banks, round.DefaultGroupBanks, l.Params.Ciphertexts(), l.Params.UploadBytes())
}

// keptWithoutASite is the most ciphertexts of a result that a node keeps, once a lost site's shards have moved.
func (l Load) keptWithoutASite(nodes int) float64 {
	head := round.Head{Nodes: records(nodes)}
	for i := range head.Nodes {
		head.Nodes[i].Zone = strconv.Itoa(i % round.Replicas)
	}
	_, results := l.place(head.Nodes)
	for i := 0; i < nodes; i += round.Replicas {
		head.Nodes[i].Down = true
	}
	moved, _ := place.ReplaceUnfit(&head, round.Node.Usable, results)
	_, later := l.place(head.Nodes)
	return max(fullest(l.Params, moved...), fullest(l.Params, later))
}

// fullest returns the most ciphertexts that one node is a replica of.
func fullest(p *residue.Params, placements ...[]round.ReplicaSet) (ciphertexts float64) {
	held := map[round.NodeName]float64{}
	for _, placement := range placements {
		for shard, replicas := range placement {
			for _, name := range replicas {
				held[name] += float64(round.SpanOf(shard, len(placement), p.Ciphertexts()).Count)
				ciphertexts = max(ciphertexts, held[name])
			}
		}
	}
	return ciphertexts
}
