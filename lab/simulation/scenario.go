package simulation

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Scenario is the shape of one run. The seed decides the rest as it goes.
type Scenario struct {
	Seed         uint64
	Nodes, Zones int
	Workers      int
	CacheBytes   int
	// SumBytes is a machine's memory for sums, or 0 for the usual amount. With less, some or all live on its disk.
	SumBytes int
	// PushBytes says when a third copy is pushed: never if it is -1, always if 0, and while few banks send if 1.
	PushBytes int64
	// AsksForTwice has the nodes ask the banks to send each piece to both its replicas, however slow their links are.
	AsksForTwice bool
	Settings     policy.Settings
	// UsedRounds are round numbers that were used up before the run.
	UsedRounds round.Number
	// Weights has the weight of each bank, which is also its cap.
	Weights []uint64
	// Mischief is the chance that a bank does more in a round than upload once.
	Mischief float64
	// Latency bounds an ordinary leg of an operation. MishapRate is the chance
	// that it is slow or fails instead.
	Latency    time.Duration
	MishapRate float64
	// Faults are struck about FaultGap apart, until StormRounds are over or
	// StormLength has passed.
	Faults      []Fault
	FaultGap    time.Duration
	StormRounds round.Number
	StormLength time.Duration
	// Handicap, if not nil, outlasts the other faults on one node.
	Handicap *Fault
	// Pings lets nodes ping each other, as real ones do. That takes time, so the others have only the probes.
	Pings bool
	// LogLag is how long after a write each node's log has it. Only three nodes may have one.
	LogLag time.Duration
	// Skewed starts every machine with a wrong wall clock.
	Skewed bool
	// Reckless lets faults destroy the last copy of a receipted piece.
	Reckless bool
	// DoubleLoss destroys two disks of a healthy cluster, just when an update is promised to survive that.
	// With EarlyLoss it does so just after a commit, and the bank must send a piece again, unless it StaysAway.
	DoubleLoss, EarlyLoss, StaysAway bool
	// Miscounts is for a planted bug that spoils partial sums. The oracle then lets
	// those pass, so that a test can see whether the nodes go on to publish.
	Miscounts bool
	// Runs says that updates are large enough to have several pieces with the same replicas.
	Runs bool
	// Differences says that the model is one of differences.
	Differences bool
	// Holders is nil if the banks share a secret.
	Holders *HolderScenario
}

const (
	maxWeight = 1 << 32
	// The ring is tiny, so that a run is all protocol and no arithmetic.
	degree                 = 16
	firstPrime, otherPrime = 1099511480321, 1099510890497
)

// NewScenario draws a scenario. Each has only some kinds of fault, because a
// rare sequence is likelier among few kinds than among all.
func NewScenario(seed uint64) Scenario {
	d := newDice(seed, 0)
	s := Scenario{
		Seed: seed, Nodes: pick(d, 3, 3, 4, 4, 5, 6), Zones: 1 + d.IntN(3), Workers: pick(d, 1, 2, 64, 64),
		Mischief: pick(d, 0.1, 0.5), Latency: pick[time.Duration](d, 2, 20, 100) * time.Millisecond,
		MishapRate:  pick(d, 0, 0.005, 0.03, 0.1),
		FaultGap:    pick[time.Duration](d, 300, 1000, 4000) * time.Millisecond,
		StormRounds: round.Number(1 + d.IntN(3)), StormLength: 30 * time.Second,
		Reckless: d.chance(0.3), Skewed: d.chance(0.3), Pings: seed%5 == 3,
	}
	banks := 2 + d.IntN(3)
	for range banks {
		s.Weights = append(s.Weights, pick(d, 1, 1+d.Uint64N(1000), maxWeight/uint64(banks)))
	}
	format := residue.Literal{
		Degree:      degree,
		Primes:      []uint64{firstPrime},
		BodyBits:    16,
		MaskBits:    24,
		Ciphertexts: pick(d, 1, 2, 2, 3, 7),
		MaxWeight:   maxWeight,
	}
	format.CommonMask = d.chance(0.5)
	if format.CommonMask {
		format.MaskBits = 0
	} else {
		format.Primes = append(format.Primes, otherPrime)
	}
	s.Settings = policy.Settings{
		AlwaysCut: seed%8 != 7,
		Key:       round.Key{ID: round.KeyID(d.bytes(len(round.KeyID{}))), Residue: format}, Quorum: 1 + d.IntN(banks),
		Deadline: 200*time.Millisecond + d.upTo(pick[time.Duration](d, 1, 3, 3, 12)*time.Second),
		Cadence:  pick(d, 0, 0, d.upTo(5*time.Second)), Manual: d.chance(0.1),
		RetainRounds: pick(d, 1, 2, 12), ReplaceAfter: pick[time.Duration](d, 1, 3, 20) * time.Second,
	}
	if d.chance(0.15) {
		// The run sees the archive of manifests move to other nodes.
		s.UsedRounds, s.StormRounds = place.ArchiveRun-3, 3+round.Number(d.IntN(2))
	}
	share := pick(d, 0.15, 0.4, 1)
	for _, f := range Faults {
		if d.chance(share) {
			s.Faults = append(s.Faults, f)
		}
	}
	if d.chance(0.4) {
		s.Handicap = &Handicaps[d.IntN(len(Handicaps))]
	}
	s.CacheBytes = pick(d, 0, 4<<10, 1<<20)
	if d.chance(0.3) {
		// Six nodes are enough for two groups, and a round has one while a node is down.
		s.Nodes, s.Settings.GroupBanks = max(s.Nodes, pick(d, 6, 7)), 1
	}
	if d.chance(0.25) {
		s.widen(d)
	}
	for _, f := range GroupFaults {
		if d.chance(share / 2) {
			s.Faults = append(s.Faults, f)
		}
	}
	if d.chance(0.08) {
		s.aimAtSlack()
		s.EarlyLoss = d.chance(0.3)
		s.StaysAway = s.EarlyLoss && seed%2 == 0
	}
	if seed >= FirstDifferenceSeed {
		s.narrow(d)
		seed -= FirstDifferenceSeed
	}
	if seed >= FirstHolderSeed {
		s.addHolders(d)
	} else if seed >= FirstRunSeed {
		s.enlarge(d)
	}
	s.SumBytes, s.PushBytes = pick(d, 0, 0, 1, 2<<10), int64(seed/4%3)-1
	return s
}

// FirstRunSeed begins the seeds in which banks send runs of pieces. They take longer than the others.
const FirstRunSeed = 500_000_000

// enlarge gives each node three pieces of an update. That takes over two of the smallest size.
func (s *Scenario) enlarge(d dice) {
	const bytesPerNode = 800 << 10
	s.Runs, s.Nodes, s.CacheBytes = true, pick(d, 3, 4, 4), pick(d, 0, 1<<20, 1<<30)
	s.AsksForTwice = s.Seed%2 == 1
	s.Weights, s.UsedRounds, s.StormRounds = s.Weights[:min(len(s.Weights), 3)], 0, 1
	s.Settings.Quorum = min(s.Settings.Quorum, len(s.Weights))
	format := &s.Settings.Key.Residue
	format.Degree = 1024
	format.Ciphertexts = s.Nodes*bytesPerNode/must.Get(residue.New(*format)).UploadBytes() + 1
}

// widen gives a scenario enough banks for several checkpoints a round, and up to three groups.
func (s *Scenario) widen(d dice) {
	banks := 5 + d.IntN(5)
	s.Weights = nil
	for range banks {
		s.Weights = append(s.Weights, pick(d, 1, 1+d.Uint64N(1000), maxWeight/uint64(banks)))
	}
	s.Nodes, s.Settings.GroupBanks, s.Settings.Quorum = pick(d, 3, 4, 7, 9, 10), pick(d, 1, 1, 3), 1+d.IntN(banks)
}

// aimAtSlack leaves the cluster healthy, in a round long enough for an early update's time to run out.
func (s *Scenario) aimAtSlack() {
	s.Faults, s.Handicap, s.MishapRate, s.Reckless, s.DoubleLoss = nil, nil, 0, false, true
	s.Settings.Deadline, s.StormRounds, s.StormLength = 3*slackWithin, 1, time.Minute
}

// maxMachines bounds how many machines faults may add.
func (s Scenario) maxMachines() int { return max(8, s.Nodes+3) }

func bankName(i int) round.Bank { return round.Bank(fmt.Sprintf("bank-%d", i+1)) }

func (s Scenario) nodeRecord(i int) round.Node {
	name := fmt.Sprintf("node-%d", i+1)
	return round.Node{Name: round.NodeName(name), URL: "https://" + name, Zone: fmt.Sprintf("zone-%d", i%s.Zones+1)}
}

func (s Scenario) genesis() policy.Genesis {
	g := policy.Genesis{Settings: s.Settings}
	for i, weight := range s.Weights {
		g.Members = append(g.Members, policy.Member{Bank: bankName(i), Cap: weight})
	}
	for i := range s.Nodes {
		g.Nodes = append(g.Nodes, s.nodeRecord(i))
	}
	return g
}
