package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var (
	firstMix = flag.Uint64("first-mix", 1, "the first seed of TestEveryAverageIsRightThroughMixedChanges")
	mixes    = flag.Uint64("mixes", 4, "how many seeds it runs")
)

// TestEveryAverageIsRightThroughMixedChanges gives real nodes a random sequence of new shapes, new keys, changes of
// the roster, abandoned rounds, restores, outages, and restarts of nodes and banks. The first bank is a Go program
// that keeps running, another is the Python package's training loop, and the rest use the command, with F64 files.
// Every average is held to the tolerance that its round should have. In some seeds the banks also work out a
// statistic after each round, in a summed model that changes too, and some have key holders with a screen.
// See journal/mixed-changes.md.
func TestEveryAverageIsRightThroughMixedChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it runs hundreds of commands")
	}
	t.Parallel()
	for seed := *firstMix; seed < *firstMix+*mixes; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			m := newMix(t, seed)
			for range 7 {
				m.round++
				if n := must.Get(m.program.OpenRound(clustertest.Context(t))); n != m.round {
					t.Fatalf("round %d is open, and not %d", n, m.round)
				}
				now := m.next
				now.caps = maps.Clone(now.caps)
				m.beginTask(now)
				changes := []func(){m.reshape, m.reshape, m.rotate, m.rotate, m.changeRoster, m.restartNode}
				for range m.IntN(3) {
					changes[m.IntN(len(changes))]()
				}
				m.play(now)
				if m.hasSums {
					m.playStatistics()
				}
				m.backUpOrRestore()
			}
			m.beginTask(m.next)
		})
	}
}

// expectation is what the guides say that a round has, after the orders so far.
type expectation struct {
	layout           model.Layout
	bound, tolerance float64
	caps             map[int]uint64
}

type mix struct {
	*testing.T
	*rand.Rand
	c     *devcluster.Cluster
	round uint64
	next  expectation
	// keyBound and keyTolerance are those of the authority's newest key.
	keyBound, keyTolerance float64
	// program is the first bank, and known the layout that it last asked for.
	program *client.Bank
	known   model.Layout
	// fate decides on outages, restores, restarts of banks and all about statistics. Rand decides the rest.
	fate *rand.Rand
	// latest is the newest average that the cluster has.
	latest exactModel
	backup *mixedBackup
	// files counts the files that orders name, and mail is the authority's newest.
	files int
	mail  string
	loop  pythonLoop
	// With a summed model or with key holders, no key can have the profile standard.
	hasSums, hasHolders bool
	parameters          int
	sums                summedModel
}

// exactModel is what some tensors should be, and the round that they are of or were trained from.
type exactModel struct {
	round     uint64
	layout    model.Layout
	values    []float64
	tolerance float64
}

// mixedBackup is what a backup has, and the orders that an operator must repeat after restoring it.
type mixedBackup struct {
	latest exactModel
	since  []string
}

const mixedBanks, mixedHolders = 4, 4

func newMix(t *testing.T, seed uint64) *mix {
	m := &mix{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), keyBound: 8, keyTolerance: 1e-3, parameters: 100}
	m.hasSums, m.hasHolders = slices.Contains([]uint64{0, 3, 6, 7}, seed%8), slices.Contains([]uint64{4, 6}, seed%8)
	spec := clustertest.Small()
	if m.hasHolders {
		m.parameters, spec.Holders = 4000, mixedHolders // A screen takes no fewer parameters.
	}
	spec.Caps, spec.LeastWeights = []uint64{1000, 1000, 1000, 1000}, []uint64{1, 1, 1, 1}
	spec.Federation.Model, spec.Federation.Quorum = model.Flat(m.parameters), 3
	spec.Federation.Bound, spec.Federation.Tolerance, spec.Federation.NormLimit = 8, 1e-3, m.normLimit(8)
	m.c = clustertest.Create(t, spec)
	for _, holder := range m.c.Holders() {
		program := filepath.Join(clustertest.Binaries(t), "sealedsum-holder")
		card := must.Get(exec.Command(program, "init", "--kit", holder.Dir, holder.Name).Output())
		must.Do(os.WriteFile(filepath.Join(m.c.Dir, holder.Name), card, 0o600))
	}
	must.Do(m.c.Start(clustertest.Context(t)))
	m.next = expectation{spec.Federation.Model, 8, 1e-3, map[int]uint64{0: 1000, 1: 1000, 2: 1000, 3: 1000}}
	m.fate, m.loop.bank = rand.New(rand.NewPCG(seed, 1)), 1+int(seed%2)
	m.restartProgram()
	if m.hasSums {
		m.addSummedModel()
	}
	m.restartPython()
	return m
}

func (m *mix) run(format string, args ...any) []byte {
	m.Helper()
	line := fmt.Sprintf(format, args...)
	m.Logf("round %d: %s", m.round, line)
	cmd, complaint := commandIn(m.T, m.c.Dir, line), new(bytes.Buffer)
	cmd.Stderr = complaint
	output, err := cmd.Output()
	if err != nil {
		m.Fatalf("%v: %s%s", err, output, complaint)
	}
	return output
}

// call runs a command that calls the cluster.
func (m *mix) call(kit, format string, args ...any) {
	m.Helper()
	m.run("%s --kit %s --retry-for %v", fmt.Sprintf(format, args...), kit, clustertest.Patience)
}

// order runs a command of the operator's that a restore may undo.
func (m *mix) order(format string, args ...any) {
	m.Helper()
	m.call("operator", format, args...)
	if m.backup != nil {
		m.backup.since = append(m.backup.since, fmt.Sprintf(format, args...))
	}
}

func (m *mix) newFile(kind string) string {
	m.files++
	return fmt.Sprint(kind, m.files)
}

func (m *mix) everyBank(format string, args ...any) {
	for i := range mixedBanks {
		m.run("%s --kit banks/%s", fmt.Sprintf(format, args...), devcluster.BankName(i))
	}
}

func (m *mix) restartProgram() {
	m.program = clustertest.Bank(m.T, m.c, 0)
	m.known = layoutOf(m.program, m.round)
}

func (m *mix) limits() (bound, tolerance float64) {
	return []float64{8, 64}[m.IntN(2)], []float64{5e-5, 1e-3}[m.IntN(2)]
}

// normLimit goes with a bound. No update is above it, and with a bound of 64 each is above that of a bound of 8.
func (m *mix) normLimit(bound float64) float64 {
	if !m.hasHolders {
		return 0
	}
	return 50 * bound
}

func (m *mix) reshape() {
	// Few names and sizes make it likely that a shape has the size of the last, or comes back.
	size, first := []int{m.parameters, m.parameters, 5000}[m.IntN(3)], 10*(1+m.IntN(2))
	m.next.layout = model.Layout{{Name: "a", Shape: []int{first}}, {Name: "b", Shape: []int{size - first}}}
	file := m.newFile("shape")
	m.writeUpdate(file, m.next, 0)
	flags := ""
	if m.IntN(2) == 0 {
		m.next.bound, m.next.tolerance = m.limits()
		flags = fmt.Sprintf("--bound %g --tolerance %g", m.next.bound, m.next.tolerance)
		if m.hasHolders {
			flags += fmt.Sprint(" --norm-limit ", m.normLimit(m.next.bound))
		}
		m.everyBank("model accept default %s", flags)
		m.restartProgram()
	}
	m.order("model reshape default %s %s", file, flags)
}

func (m *mix) rotate() {
	bound, tolerance := m.limits()
	if bound != m.keyBound {
		m.next.bound = bound
	}
	if tolerance != m.keyTolerance {
		m.next.tolerance = tolerance
	}
	m.keyBound, m.keyTolerance = bound, tolerance
	request := plan.Request{
		Profile: []plan.Profile{plan.Compact, plan.Standard}[m.IntN(2)], Parameters: m.parameters,
		Bound: bound, Tolerance: tolerance, TotalWeight: 10_000 << m.IntN(8),
	}
	if m.hasSums || m.hasHolders {
		request.Profile = plan.Compact
	}
	cards := ""
	for _, holder := range m.c.Holders() {
		request.NormLimit, request.LargestCap = m.normLimit(bound), 1000
		cards += " --holder " + holder.Name
	}
	info := must.Get(json.Marshal(publicKeyInfo{Plan: must.Get(plan.New(request))}))
	must.Do(os.WriteFile(filepath.Join(m.c.Dir, "plan.json"), info, 0o600))
	m.Logf("the next key is for %+v", request)
	var key publicKeyInfo
	must.Do(json.Unmarshal(m.run("key new --json --plan plan.json --out new.pem%s", cards), &key))
	m.mail = m.newFile("mail")
	m.run("key rotate --authority authority --key new.pem --out %s", m.mail)
	must.Do(os.Remove(filepath.Join(m.c.Dir, "new.pem")))
	m.everyBank("key accept %s", key.ID)
	m.order("publish %s", m.mail)
}

func (m *mix) changeRoster() {
	const last = mixedBanks - 1
	if m.next.caps[last] > 0 && m.IntN(2) == 0 {
		delete(m.next.caps, last)
		m.order("bank suspend %s", devcluster.BankName(last))
		return
	}
	m.next.caps[last] = 500 + m.Uint64N(501)
	m.order("bank enrol %s --cap %d --min-weight 1", devcluster.BankName(last), m.next.caps[last])
}

func (m *mix) restartNode() {
	node := devcluster.NodeName(m.IntN(3))
	m.run("dev stop --dir . %s", node)
	m.run("dev start --dir . %s", node)
}

// disturb may kill every node or restart a bank's program. The next call meets nodes that are still starting.
func (m *mix) disturb(now expectation) {
	switch m.fate.IntN(24) {
	case 0:
		m.Logf("round %d: an outage", m.round)
		must.Do(errors.Join(m.c.Kill(), m.c.Launch()))
	case 1:
		m.Logf("round %d: the Go program starts again", m.round)
		m.restartProgram()
	case 2, 3:
		m.restartPython()
		if m.loop.isTraining && now.layout.Equal(m.next.layout) {
			m.beginTask(now)
		} else {
			m.loop.isTraining = false // The loop takes only a model of the newest shape.
		}
	}
}

// backUpOrRestore follows docs/administration.md. A restore loses the rounds since the backup, which banks have seen.
func (m *mix) backUpOrRestore() {
	must.Do(m.c.WaitReady(clustertest.Context(m.T)))
	if m.backup == nil && m.latest.round == m.round && m.sums.hasPublished == m.hasSums && m.fate.IntN(3) == 0 {
		must.Do(os.RemoveAll(filepath.Join(m.c.Dir, "backup")))
		m.call("operator", "backup --new --out backup")
		m.backup = &mixedBackup{latest: m.latest}
	}
	if m.backup == nil || m.fate.IntN(3) > 0 {
		return
	}
	firstRound := round.Number(max(m.round, m.sums.round) + 100)
	first := fmt.Sprint(firstRound)
	m.Logf("round %d: back to round %d, and on from round %s", m.round, m.backup.latest.round, first)
	must.Do(m.c.Kill())
	for _, node := range m.c.Nodes() {
		must.Do(os.RemoveAll(filepath.Join(node.Dir, "data")))
	}
	must.Do(devrestore.Restore(m.c, filepath.Join(m.c.Dir, "backup"), firstRound))
	must.Do(m.c.Start(clustertest.Context(m.T)))
	for _, line := range m.backup.since {
		m.call("operator", "%s", line)
	}
	if m.mail != "" {
		m.call("operator", "publish %s", m.mail)
	}
	m.call("operator", "round resume --first-round %s", first)
	if m.hasSums {
		m.call("operator", "round resume --model statistics --first-round %s", first)
	}
	m.round = max(m.round, m.sums.round) + 99
	m.sums.goOnAt(m.round + 1)
	m.loop.resumedAt = m.round + 1
	m.latest, m.backup, m.sums.last, m.sums.hasPublished = m.backup.latest, nil, nil, false
}

// valuesOf returns a bank's update in the order of a layout. Each value belongs to one place in one tensor.
func (m *mix) valuesOf(layout model.Layout, bound float64, bank int) (values []float64) {
	for _, tensor := range layout {
		seed := fnv.New64()
		fmt.Fprint(seed, tensor.Name, tensor.Shape, bank)
		random := rand.New(rand.NewPCG(seed.Sum64(), m.round))
		for range tensor.Parameters() {
			values = append(values, bound*(2*random.Float64()-1))
		}
	}
	return values
}

func (m *mix) writeUpdate(file string, e expectation, bank int) {
	m.writeTensors(file, e.layout, "F64", m.valuesOf(e.layout, e.bound, bank))
}

// writeTensors writes a safetensors file of values that take eight bytes each.
func (m *mix) writeTensors(file string, layout model.Layout, dtype string, values any) {
	header, offset := map[string]any{}, 0
	for _, tensor := range layout {
		end := offset + 8*tensor.Parameters()
		header[tensor.Name] = map[string]any{"dtype": dtype, "shape": tensor.Shape, "data_offsets": []int{offset, end}}
		offset = end
	}
	text := must.Get(json.Marshal(header))
	data := append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
	data = must.Get(binary.Append(data, binary.LittleEndian, values))
	must.Do(os.WriteFile(filepath.Join(m.c.Dir, file), data, 0o600))
}

// submitFromGo tries twice with the layout that the program knows, and only then asks for the round's.
func (m *mix) submitFromGo(bound float64, weight uint64) {
	for try := 1; ; try++ {
		var values []float32
		for _, v := range m.valuesOf(m.known, bound, 0) {
			values = append(values, float32(v))
		}
		_, err := m.program.Submit(clustertest.Context(m.T), m.round, weight, values)
		if err == nil {
			return
		} else if !errors.Is(err, client.ErrBadUpdate) || try == 3 {
			m.Fatalf("round %d, from Go: %v", m.round, err)
		} else if try == 2 {
			m.known = layoutOf(m.program, m.round)
		}
	}
}

func (m *mix) play(now expectation) {
	isAbandoned := m.IntN(6) == 0
	sum, total := make([]big.Rat, now.layout.Parameters()), new(big.Rat)
	for bank := range len(now.caps) {
		m.disturb(now)
		if isAbandoned && bank == 2 {
			m.call("operator", "round abandon --round %d --reason test", m.round)
			return
		}
		weight := 1 + m.Uint64N(now.caps[bank])
		switch bank {
		case 0:
			m.submitFromGo(now.bound, weight)
		case m.loop.bank:
			m.submitFromPython(now, weight)
		default:
			m.writeUpdate("update", now, bank)
			m.call("banks/"+devcluster.BankName(bank), "submit --round %d --no-base --weight %d --clip=%t update",
				m.round, weight, m.hasHolders)
		}
		exactWeight := new(big.Rat).SetUint64(weight)
		total.Add(total, exactWeight)
		for i, v := range m.valuesOf(now.layout, now.bound, bank) {
			term := new(big.Rat).SetFloat64(v)
			sum[i].Add(&sum[i], term.Mul(term, exactWeight))
		}
	}
	m.latest = exactModel{m.round, now.layout, make([]float64, len(sum)), now.tolerance}
	for i := range sum {
		m.latest.values[i], _ = sum[i].Quo(&sum[i], total).Float64()
	}
	m.disturb(now)
	m.call("banks/"+devcluster.BankName(1+m.IntN(2)), "fetch --round %d --wait 5m --out average", m.round)
	file := must.Get(os.ReadFile(filepath.Join(m.c.Dir, "average")))
	m.expect("the command", must.Get(model.Decode(bytes.NewReader(file), now.layout)), m.latest.values, now.tolerance)
	fromGo := must.Get(m.program.Fetch(clustertest.Context(m.T), m.round, clustertest.Patience)).Values
	m.expect("Go", fromGo, m.latest.values, now.tolerance)
}

func (m *mix) expect(from string, values []float32, exact []float64, tolerance float64) {
	m.Helper()
	for i, want := range exact {
		if !(math.Abs(float64(values[i])-want) <= tolerance) {
			m.Fatalf("promise 6: in round %d, value %d from %s is %v, not %v within %g",
				m.round, i, from, values[i], want, tolerance)
		}
	}
}

func commandIn(t *testing.T, dir, line string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"), strings.Fields(line)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	return cmd
}
