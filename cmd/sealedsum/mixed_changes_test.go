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
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

var (
	firstMix = flag.Uint64("first-mix", 1, "the first seed of TestEveryAverageIsRightThroughMixedChanges")
	mixes    = flag.Uint64("mixes", 2, "how many seeds it runs")
)

// TestEveryAverageIsRightThroughMixedChanges gives real nodes a random sequence of new shapes, new keys, changes of
// the roster, abandoned rounds and restarts. The first bank is a Go program that keeps running, and the others
// use the command, with F64 files. Every average is held to the tolerance that its round should have.
func TestEveryAverageIsRightThroughMixedChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it runs hundreds of commands")
	}
	t.Parallel()
	for seed := *firstMix; seed < *firstMix+*mixes; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			m := newMix(t, seed)
			for m.round = 1; m.round <= 7; m.round++ {
				if n := must.Get(m.program.OpenRound(clustertest.Context(t))); n != m.round {
					t.Fatalf("round %d is open, and not %d", n, m.round)
				}
				now := m.next
				now.caps = maps.Clone(now.caps)
				changes := []func(){m.reshape, m.reshape, m.rotate, m.rotate, m.changeRoster, m.restartNode}
				for range m.IntN(3) {
					changes[m.IntN(len(changes))]()
				}
				m.play(now)
			}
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
}

const mixedBanks, mixedParameters = 4, 100

func newMix(t *testing.T, seed uint64) *mix {
	spec := clustertest.Small()
	spec.Caps, spec.LeastWeights = []uint64{1000, 1000, 1000, 1000}, []uint64{1, 1, 1, 1}
	spec.Federation.Model, spec.Federation.Quorum = model.Flat(mixedParameters), 3
	spec.Federation.Bound, spec.Federation.Tolerance = 8, 1e-3
	m := &mix{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), c: clustertest.Up(t, spec), keyBound: 8, keyTolerance: 1e-3}
	m.next = expectation{spec.Federation.Model, 8, 1e-3, map[int]uint64{0: 1000, 1: 1000, 2: 1000, 3: 1000}}
	m.restartProgram()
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

func (m *mix) reshape() {
	// Few names and sizes make it likely that a shape has the size of the last, or comes back.
	size, first := []int{mixedParameters, mixedParameters, 5000}[m.IntN(3)], 10*(1+m.IntN(2))
	m.next.layout = model.Layout{{Name: "a", Shape: []int{first}}, {Name: "b", Shape: []int{size - first}}}
	m.writeUpdate("shape", m.next, 0)
	flags := ""
	if m.IntN(2) == 0 {
		m.next.bound, m.next.tolerance = m.limits()
		flags = fmt.Sprintf("--bound %g --tolerance %g", m.next.bound, m.next.tolerance)
		m.everyBank("model accept default %s", flags)
		m.restartProgram()
	}
	m.call("operator", "model reshape default shape %s", flags)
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
		Profile: []plan.Profile{plan.Compact, plan.Standard}[m.IntN(2)], Parameters: mixedParameters,
		Bound: bound, Tolerance: tolerance, TotalWeight: 10_000 << m.IntN(8),
	}
	info := must.Get(json.Marshal(publicKeyInfo{Plan: must.Get(plan.New(request))}))
	must.Do(os.WriteFile(filepath.Join(m.c.Dir, "plan.json"), info, 0o600))
	m.Logf("the next key is for %+v", request)
	var key publicKeyInfo
	must.Do(json.Unmarshal(m.run("key new --json --plan plan.json --out new.pem"), &key))
	m.run("key rotate --authority authority --key new.pem --out new.mail")
	must.Do(os.Remove(filepath.Join(m.c.Dir, "new.pem")))
	m.everyBank("key accept %s", key.ID)
	m.call("operator", "publish new.mail")
}

func (m *mix) changeRoster() {
	const last = mixedBanks - 1
	if m.next.caps[last] > 0 && m.IntN(2) == 0 {
		delete(m.next.caps, last)
		m.call("operator", "bank suspend %s", devcluster.BankName(last))
		return
	}
	m.next.caps[last] = 500 + m.Uint64N(501)
	m.call("operator", "bank enrol %s --cap %d --min-weight 1", devcluster.BankName(last), m.next.caps[last])
}

func (m *mix) restartNode() {
	node := devcluster.NodeName(m.IntN(3))
	m.run("dev stop --dir . %s", node)
	m.run("dev start --dir . %s", node)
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
	header, offset := map[string]any{}, 0
	for _, tensor := range e.layout {
		end := offset + 8*tensor.Parameters()
		header[tensor.Name] = map[string]any{"dtype": "F64", "shape": tensor.Shape, "data_offsets": []int{offset, end}}
		offset = end
	}
	text := must.Get(json.Marshal(header))
	data := append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
	data = must.Get(binary.Append(data, binary.LittleEndian, m.valuesOf(e.layout, e.bound, bank)))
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
	sum, total := make([]float64, now.layout.Parameters()), 0.0
	for bank := range len(now.caps) {
		if isAbandoned && bank == 2 {
			m.call("operator", "round abandon --round %d --reason test", m.round)
			return
		}
		weight := 1 + m.Uint64N(now.caps[bank])
		if bank == 0 {
			m.submitFromGo(now.bound, weight)
		} else {
			m.writeUpdate("update", now, bank)
			m.call("banks/"+devcluster.BankName(bank), "submit --round %d --weight %d update", m.round, weight)
		}
		total += float64(weight)
		for i, v := range m.valuesOf(now.layout, now.bound, bank) {
			sum[i] += float64(weight) * v
		}
	}
	m.call("banks/"+devcluster.BankName(1+m.IntN(2)), "fetch --round %d --wait 5m --out average", m.round)
	file := must.Get(os.ReadFile(filepath.Join(m.c.Dir, "average")))
	fromGo := must.Get(m.program.Fetch(clustertest.Context(m.T), m.round, clustertest.Patience)).Values
	for _, values := range [][]float32{must.Get(model.Decode(bytes.NewReader(file), now.layout)), fromGo} {
		for i := range sum {
			if want := sum[i] / total; !(math.Abs(float64(values[i])-want) <= now.tolerance) {
				m.Fatalf("promise 6: value %d of round %d is %v, not %v within %g", i, m.round, values[i], want, now.tolerance)
			}
		}
	}
}

func commandIn(t *testing.T, dir, line string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"), strings.Fields(line)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	return cmd
}
