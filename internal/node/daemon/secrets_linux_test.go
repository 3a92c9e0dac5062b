package daemon_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

// needles are byte strings to look for, by name.
type needles map[string][]byte

// addKey adds the secret in a key file, as it would be written or printed.
func (n needles) addKey(file []byte) {
	block, _ := pem.Decode(file)
	secret := block.Bytes[1:33] // docs/ciphertexts.md has the format
	n["key"], n["key in hex"], n["key in decimal"] =
		secret, hex.AppendEncode(nil, secret), bytes.Trim(fmt.Append(nil, secret), "[]")
	for skip := range 3 {
		n[fmt.Sprint("key in base64, alignment ", skip)] = base64.StdEncoding.AppendEncode(nil, secret[skip:skip+30])
	}
}

// period is the length of the pattern that each update repeats. So one needle
// finds any run of twice that many values, from anywhere in the model.
const period = 6

func (n needles) addValues(name string, values []float32) {
	for _, v := range values[:period] {
		n[name+" as float32"], _ = binary.Append(n[name+" as float32"], binary.LittleEndian, v)
		n[name+" as float64"], _ = binary.Append(n[name+" as float64"], binary.LittleEndian, float64(v))
	}
	n[name+" printed"] = bytes.Trim(fmt.Append(nil, values[:period]), "[]")
	n[name+" in JSON"] = bytes.ReplaceAll(n[name+" printed"], []byte(" "), []byte(","))
}

// search adds to found the needles that are in r, up to its end or first error.
func (n needles) search(r io.Reader, found map[string]bool) {
	const overlap = 256 // longer than any needle
	for window := bufio.NewReaderSize(r, 256<<10); ; window.Discard(window.Size() - overlap) {
		data, err := window.Peek(window.Size())
		blank := bytes.Count(data, []byte{0}) == len(data) // as most of the ledger's files are
		for name, needle := range n {
			// A needle that starts with zeros is slow to look for among them.
			if !blank && bytes.Contains(data, bytes.TrimLeft(needle, "\x00")) {
				found[name] = true
			}
		}
		if err != nil {
			return
		}
	}
}

// inFiles searches a file, or every file under a folder.
func (n needles) inFiles(t *testing.T, root string) []string {
	found := map[string]bool{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var f *os.File
			f, err = os.Open(path)
			if err == nil {
				defer f.Close()
				n.search(f, found)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the node has just deleted it
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(found))
}

// inMemory searches every page that a process has touched, freed ones included.
// A parent may do that to its child without being root.
func (n needles) inMemory(t *testing.T, pid int) []string {
	var files [3]*os.File
	for i, name := range []string{"maps", "pagemap", "mem"} {
		f, err := os.Open(fmt.Sprintf("/proc/%d/%s", pid, name))
		if errors.Is(err, fs.ErrPermission) {
			t.Skipf("this system does not let a process read its child's memory (see kernel.yama.ptrace_scope): %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		files[i] = f
	}
	mappings, pagemap, memory := bufio.NewScanner(files[0]), files[1], files[2]
	found, page := map[string]bool{}, int64(os.Getpagesize())
	for mappings.Scan() {
		var start, end int64
		var mode string
		if _, err := fmt.Sscanf(mappings.Text(), "%x-%x %s", &start, &end, &mode); err != nil || mode[0] != 'r' {
			continue // the kernel's own page, or addresses that are only reserved
		}
		// Most of a mapping may never have been touched, the ledger's above all.
		entries := bufio.NewReader(io.NewSectionReader(pagemap, start/page*8, (end-start)/page*8))
		var entry [8]byte
		for at, run := start, start; at <= end; at += page {
			const presentOrSwapped = 3 << 62
			_, err := io.ReadFull(entries, entry[:])
			if err == nil && binary.NativeEndian.Uint64(entry[:])&presentOrSwapped != 0 {
				continue
			}
			if at > run {
				n.search(io.NewSectionReader(memory, run, at-run), found)
			}
			run = at + page
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// expectIn requires exactly the named needles in a node's memory, on its disk
// (its kit included) and in its log.
func (n needles) expectIn(t *testing.T, node devcluster.Node, when string, want []string) {
	t.Helper()
	for place, got := range map[string][]string{
		"memory": n.inMemory(t, node.Pid()), "disk": n.inFiles(t, node.Dir),
		"data": n.inFiles(t, node.DataDir), "log": n.inFiles(t, node.LogPath()),
	} {
		if !slices.Equal(got, want) {
			t.Errorf("%s, the %s of %s has %q, want %q", when, place, node.Name, got, want)
		}
	}
}

func TestNodesHoldNoKeyAndNoPlaintext(t *testing.T) {
	spec := clustertest.Small()
	spec.Launch = func(_ string, cmd *exec.Cmd) error {
		cmd.Args = append(cmd.Args, "--log-level", "debug")
		return cmd.Start()
	}
	ctx, c, secrets := clustertest.Context(t), clustertest.Up(t, spec), needles{}
	k, err := kit.Open(c.BankKit(0))
	if err != nil {
		t.Fatal(err)
	}
	keys, err := k.SecretKeys()
	if err != nil {
		t.Fatal(err)
	}
	secrets.addKey(keys[0])

	// Round 1 publishes and is decrypted. Round 2 stays open, so that its pieces
	// are still on the disks.
	for number, banks := range []int{4, 2} {
		for i := range banks {
			bank, pattern := clustertest.Bank(t, c, i), make([]float32, period)
			for j := range pattern {
				pattern[j] = 1 + 6*rand.Float32()
			}
			parameters := bank.Parameters()
			update := slices.Repeat(pattern, parameters)[:parameters]
			secrets.addValues(fmt.Sprint("update ", number+1, " of ", bank.Name()), update)
			_, err := bank.Submit(ctx, uint64(number+1), 1, update)
			for ; refusal.Is(err, refusal.RoundNotOpen); time.Sleep(50 * time.Millisecond) {
				_, err = bank.Submit(ctx, uint64(number+1), 1, update)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	aggregate, err := clustertest.Bank(t, c, 0).Fetch(ctx, 1, clustertest.Patience)
	if err != nil {
		t.Fatal(err)
	}
	secrets.addValues("the average", aggregate.Values)
	for _, node := range c.Nodes() {
		secrets.expectIn(t, node, "after a round", nil)
	}

	// The same search finds each of them once it is there.
	node := c.Nodes()[0]
	plant(t, node, bytes.Join(slices.Collect(maps.Values(secrets)), nil))
	secrets.expectIn(t, node, "after planting", slices.Sorted(maps.Keys(secrets)))
	got := secrets.inFiles(t, c.BankKit(0))
	if !slices.ContainsFunc(got, func(name string) bool { return strings.HasPrefix(name, "key") }) {
		t.Errorf("the search finds only %q in a bank's kit", got)
	}
}

// addResidues adds the start of a vector, as it would lie in memory or be sent.
func (n needles) addResidues(name string, residues []uint64) {
	n[name], _ = binary.Append(nil, binary.LittleEndian, residues[:6])
	n[name+" in base64"] = base64.StdEncoding.AppendEncode(nil, n[name])
	n[name+" in JSON"] = fmt.Appendf(nil, "%d,%d", residues[0], residues[1])
}

// addSketches adds an upload's key, the sketch of the masks times that key, and the opened
// sketch of its plaintext, as the holders work it out.
func (n needles) addSketches(
	t *testing.T, key *ckks.Key, bank round.Bank, challenge sketch.Challenge, shares []ckks.UploadKey, ciphertexts []byte,
) {
	// With two shares to a key, the key is twice the first less the second.
	uploadKey := slices.Clone(shares[0])
	uploadKey.Add(shares[0], key.Plan())
	for i, x := range shares[1] {
		uploadKey[i] = (uploadKey[i] + plan.CompactPrime - x) % plan.CompactPrime
	}
	ofKey := sketchOfMasks(key, challenge, uploadKey)
	n.addResidues(fmt.Sprint("the key of ", bank), uploadKey)
	n.addResidues(fmt.Sprint("the sketch of the key of ", bank), ofKey)
	var opened []uint64
	name := fmt.Sprint("the opened sketch of ", bank)
	for i, y := range sketch.OfUpload(challenge, key.Params(), 0, ciphertexts)[:6] {
		high, low := bits.Mul64(y, plan.CompactPrime)
		raised, _ := bits.Div64(high, low, key.Plan().Residue.Primes[0])
		opened = append(opened, (raised+ofKey[i])%plan.CompactPrime)
		centred := int64((opened[i]+plan.CompactPrime/2)%plan.CompactPrime) - plan.CompactPrime/2
		if max(centred, -centred) > plan.CompactPrime>>10 {
			t.Fatalf("%s is not small, so this test looks for the wrong thing", name)
		}
		n[name+" as int64"], _ = binary.Append(n[name+" as int64"], binary.LittleEndian, centred)
		n[name+" as float64"], _ = binary.Append(n[name+" as float64"], binary.LittleEndian, float64(centred))
	}
	n.addResidues(name, opened)
}

func sketchOfMasks(key *ckks.Key, challenge sketch.Challenge, times ckks.UploadKey) []uint64 {
	sketcher := sketch.New(challenge, plan.CompactPrime)
	must.Get(ckks.NewMasks(key.ID(), key.Plan(), 1)).Times(times, sketcher.Add)
	return sketcher.Sum()
}

// The test plays the holders' part with their own keys, to learn the secrets that nodes must never have seen.
func TestNodesHoldNoShareSumOfKeysOrOpenedSketch(t *testing.T) {
	spec := clustertest.Small()
	spec.Holders, spec.Federation.NormLimit = 4, 100
	ctx, c, secrets := clustertest.Context(t), clustertest.Up(t, spec), needles{}
	// With one holder away, each of the others has every share, and nodes have carried spare ones too.
	must.Do(c.Kill("holder-4"))
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	ciphertexts := map[round.Bank][]byte{}
	for i := range 4 {
		spool := must.Get(filepath.Glob(filepath.Join(c.BankKit(i), "state/outbox/*.bin")))[0]
		ciphertexts[round.Bank(clustertest.Bank(t, c, i).Name())] = must.Get(os.ReadFile(spool))
	}
	key := must.Get(ckks.ParseKey(must.Get(must.Get(kit.Open(c.BankKit(0))).SecretKeys())[0]))
	m := must.Get(
		record.ParseManifest(must.Get(clustertest.Bank(t, c, 0).Fetch(ctx, 1, clustertest.Patience)).Manifest.Encoded))
	secrets.addResidues("the sum of the keys", must.Get(sharing.CombineSums(key, 1, m.Banks, m.KeySums)))
	shares := map[round.Bank][]ckks.UploadKey{}
	for _, holder := range c.Holders()[:3] {
		block, _ := pem.Decode(must.Get(os.ReadFile(must.Get(filepath.Glob(holder.DataDir + "/keys/*.pem"))[0])))
		seat := must.Get(must.Get(sharing.NewKeys(block.Bytes)).Sit(must.Get(sharing.CharterOf(key)), "", 1))
		sum := make(ckks.UploadKey, key.Plan().Residue.Degree)
		for _, file := range must.Get(filepath.Glob(holder.DataDir + "/shares/*/*.json")) {
			var saved struct {
				Value struct {
					Header holders.Header
					Sealed map[int][]byte
				}
			}
			must.Do(json.Unmarshal(must.Get(os.ReadFile(file)), &saved))
			header := saved.Value.Header
			share, challenge := must.Get(seat.UnsealShare(header, saved.Value.Sealed[seat.Index])), seat.Challenge(header.ID())
			sum.Add(share, key.Plan())
			secrets.addResidues(fmt.Sprint(holder.Name, "'s share for ", header.Bank), share)
			secrets.addResidues(fmt.Sprint(holder.Name, "'s part for ", header.Bank), sketchOfMasks(key, challenge, share))
			shares[header.Bank] = append(shares[header.Bank], share)
			if len(shares[header.Bank]) == 2 {
				secrets.addSketches(t, key, header.Bank, challenge, shares[header.Bank], ciphertexts[header.Bank])
			}
		}
		secrets.addResidues(holder.Name+"'s sum", sum)
	}
	if len(shares) != 4 {
		t.Fatalf("the holders have the shares of %d banks", len(shares))
	}
	for _, node := range c.Nodes() {
		secrets.expectIn(t, node, "after a round", nil)
	}
	if found := secrets.inMemory(t, c.Pid("holder-1")); len(found) == 0 {
		t.Error("the search finds nothing even in a holder's memory")
	}
}

// plant puts data in a node's data folder, in its log and on its heap, and
// leaves the node frozen.
func plant(t *testing.T, node devcluster.Node, data []byte) {
	for _, path := range []string{filepath.Join(node.DataDir, "planted"), node.LogPath()} {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err == nil {
			_, err = f.Write(data)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			t.Fatal(err)
		}
	}
	// A request's body stays in the buffer of a connection that is kept open.
	conn, err := net.Dial("tcp", node.AdminListen)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(data), data)
	_, err = http.ReadResponse(bufio.NewReader(conn), nil)
	if err := errors.Join(err, syscall.Kill(node.Pid(), syscall.SIGSTOP)); err != nil {
		t.Fatal(err)
	}
}
