package main

// The Python banks of TestEveryAverageIsRightThroughMixedChanges. They are in python/tests/mixed_banks.py.

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// pythonLoop is the Python process, and what its training loop has done.
type pythonLoop struct {
	bank    int
	stop    func()
	in      io.Writer
	out     *json.Decoder
	logPath string
	// isTraining is set from the start of a task until its update has been sent.
	isTraining bool
	// sentTo is the round of the bank's last receipt, and update the last that the loop made.
	sentTo uint64
	update exactModel
	// resumedAt is the first round after the last restore.
	resumedAt uint64
}

type arguments map[string]any

// restartPython kills the Python process, if there is one, and starts another on this checkout's package.
func (m *mix) restartPython() {
	root := must.Get(filepath.Abs("../.."))
	python := filepath.Join(root, ".venv", "bin", "python")
	if m.loop.stop != nil {
		m.Logf("round %d: the Python program starts again", m.round)
		m.loop.stop()
	} else if err := exec.Command(python, "-c", "import numpy, safetensors").Run(); err != nil {
		if os.Getenv("WHOLE_CI") != "" {
			m.Fatalf("%s cannot import numpy and safetensors: %v", python, err)
		}
		m.Skip("it needs Python: run 'make python-package' first")
	}
	cmd := exec.Command(python, filepath.Join(root, "python", "tests", "mixed_banks.py"),
		filepath.Join(clustertest.Binaries(m.T), "sealedsum"), fmt.Sprint(m.loop.bank),
		fmt.Sprint(clustertest.Patience.Seconds()), fmt.Sprint(m.hasSums))
	cmd.Dir = m.c.Dir
	cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(root, "python", "src"), "OMP_NUM_THREADS=1",
		"GORACE=atexit_sleep_ms=0")
	m.loop.logPath = filepath.Join(m.c.Dir, m.newFile("python-log"))
	log := must.Get(os.Create(m.loop.logPath))
	defer log.Close()
	cmd.Stderr = log
	m.loop.in, m.loop.out = must.Get(cmd.StdinPipe()), json.NewDecoder(must.Get(cmd.StdoutPipe()))
	must.Do(cmd.Start())
	m.loop.stop = func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	m.Cleanup(m.loop.stop)
}

// python calls a method of the Python banks. Any exception ends their process.
func (m *mix) python(method string, with arguments, answer any) {
	m.Helper()
	m.Logf("round %d: in Python, %s %v", m.round, method, with)
	err := json.NewEncoder(m.loop.in).Encode([]any{method, with})
	if answer == nil {
		answer = new(any)
	}
	if err != nil || m.loop.out.Decode(answer) != nil {
		m.Fatalf("%s", must.Get(os.ReadFile(m.loop.logPath)))
	}
}

// beginTask checks what the loop is about to train from: the latest average, or its own update if that is later.
func (m *mix) beginTask(now expectation) {
	var task struct {
		Step    string
		Tensors map[string][]float32
	}
	m.writeTensors("initial", now.layout, "F64", make([]float64, now.layout.Parameters()))
	m.python("begin", arguments{"file": "initial", "after": m.loop.sentTo}, &task)
	m.loop.isTraining = true
	if want := fmt.Sprint("training of default from round ", m.latest.round); task.Step != want {
		m.Fatalf("the task is the %s, and not the %s", task.Step, want)
	}
	for _, tensor := range now.layout {
		want, tolerance := make([]float64, tensor.Parameters()), 0.0
		for _, from := range []exactModel{m.latest, m.loop.update} {
			if values := from.valuesOf(tensor); values != nil && from.round >= m.latest.round {
				want, tolerance = values, from.tolerance
			}
		}
		m.expect("Python's "+tensor.Name, task.Tensors[tensor.Name], want, tolerance)
	}
}

// valuesOf returns the values of the tensor with that name and shape, or nil.
func (e exactModel) valuesOf(wanted model.Tensor) []float64 {
	rest := e.values
	for _, tensor := range e.layout {
		if tensor.Name == wanted.Name && slices.Equal(tensor.Shape, wanted.Shape) {
			return rest[:tensor.Parameters()]
		}
		rest = rest[tensor.Parameters():]
	}
	return nil
}

// submitFromPython asks for clipping, which must change nothing, since every value is within the round's bound.
func (m *mix) submitFromPython(now expectation, weight uint64) {
	m.writeUpdate("update", now, m.loop.bank)
	// The other banks name no base. Just after a restore, key holders let no trained update join theirs.
	if m.loop.isTraining && !(m.hasHolders && m.latest.round < m.loop.resumedAt) {
		m.python("finish", arguments{"file": "update", "weight": weight}, &m.loop.sentTo)
		m.loop.update = exactModel{m.latest.round, now.layout, m.valuesOf(now.layout, now.bound, m.loop.bank), 1e-5}
	} else {
		m.python("submit", arguments{"file": "update", "weight": weight, "round": m.round}, &m.loop.sentTo)
	}
	m.loop.isTraining = false
	if m.loop.sentTo != m.round {
		m.Fatalf("Python has a receipt for round %d, and not %d", m.loop.sentTo, m.round)
	}
}

// summedModel is where the model "statistics" stands.
type summedModel struct {
	round uint64
	// banks are on the open round's roster, nextBanks on the next one's, and summed were in the last sum.
	banks, nextBanks, summed int
	hasGrown, hasPublished   bool
	// last is the last question, unless a restore has come since.
	last arguments
}

func (s *summedModel) goOnAt(round uint64) { s.round, s.banks = round, s.nextBanks }

func (m *mix) writeCells(cells int) (file string) {
	file = m.newFile("cells")
	m.writeTensors(file, model.Layout{{Name: "cells", Shape: []int{cells}}}, "I64", make([]int64, cells))
	return file
}

func (m *mix) addSummedModel() {
	m.call("operator", "model add statistics %s --quorum %d", m.writeCells(200), mixedBanks-1)
	m.sums = summedModel{round: 1, banks: mixedBanks, nextBanks: mixedBanks}
	m.awaitSummedRound()
	m.order("settings --model statistics --quorum %d", mixedBanks)
}

// awaitSummedRound waits until the round is open, so that an order is sure to be for the one after it.
func (m *mix) awaitSummedRound() {
	options := client.Options{Model: "statistics", Patience: clustertest.Patience, StateDir: m.TempDir()}
	bank := must.Get(client.Open(m.c.BankKit(0), options))
	if n := must.Get(bank.OpenRound(clustertest.Context(m.T))); n != m.sums.round {
		m.Fatalf("round %d of the statistics is open, and not %d", n, m.sums.round)
	}
}

func (m *mix) changeSummedModel() {
	const flag = "--model statistics"
	s, last := &m.sums, devcluster.BankName(mixedBanks-1)
	switch change := m.fate.IntN(6); {
	case change == 0 && s.nextBanks == mixedBanks:
		s.nextBanks--
		m.order("settings %s --quorum %d", flag, s.nextBanks)
		m.order("bank suspend %s %s", flag, last)
	case change == 0:
		s.nextBanks++
		m.order("bank enrol %s --cap 1 %s", flag, last)
		m.order("settings %s --quorum %d", flag, s.nextBanks)
	case change == 1 && !s.hasGrown: // A plan for 17 banks has half the bound.
		s.hasGrown = true
		for i := range 14 {
			m.order("bank enrol %s --cap 1 newcomer-%d", flag, i)
		}
		m.order("model reshape statistics %s", m.writeCells(200))
		for i := range 14 {
			m.order("bank suspend %s newcomer-%d", flag, i)
		}
	case change == 2:
		m.order("model reshape statistics %s", m.writeCells(100+m.fate.IntN(5000)))
	}
}

// playStatistics may change the summed model, and then has its banks ask one question. Python checks the answers.
func (m *mix) playStatistics() {
	s := &m.sums
	m.awaitSummedRound()
	m.changeSummedModel()
	if m.fate.IntN(2) == 0 {
		m.python("refresh", arguments{"bank": m.fate.IntN(mixedBanks - 1)}, nil)
	}
	if s.last != nil && m.fate.IntN(3) == 0 { // as a program does that is started again
		m.python("ask", s.last, nil)
	}
	kinds := []string{"moments", "moments", "averages", "averages", "sum", "histogram", "scores", "quantiles"}
	if s.banks != s.nextBanks {
		kinds = kinds[:len(kinds)-1] // It takes five rounds, among the same banks.
	}
	question := arguments{
		"kind": kinds[m.fate.IntN(len(kinds))], "seed": m.fate.Uint32(), "round": s.round, "banks": s.banks,
		"new_rows": s.banks != s.summed,
	}
	if m.fate.IntN(6) == 0 {
		m.python("ask_alone", question, nil)
		m.call("operator", "round abandon --model statistics --round %d --reason test", s.round)
		s.goOnAt(s.round + 1)
		s.last = nil
		if question["new_rows"] == true {
			s.summed = 0
		}
		return
	}
	m.disturb(m.next)
	var next uint64
	m.python("ask", question, &next)
	s.summed, s.last, s.hasPublished = s.banks, question, true
	s.goOnAt(next)
}
