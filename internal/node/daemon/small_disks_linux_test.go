package daemon_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// ranWithOwnMounts runs the test again in a process that may mount, and only there returns false.
// What that process mounts ends with it.
func ranWithOwnMounts(t *testing.T) bool {
	const variable = "SEALEDSUM_TEST_MOUNTS"
	if os.Getenv(variable) != "" {
		return false
	}
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	clustertest.Binaries(t)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
	}
	output, err := cmd.CombinedOutput()
	t.Log("\n| " + strings.ReplaceAll(string(output), "\n", "\n| "))
	if cmd.Process == nil || strings.Contains(string(output), "--- SKIP") {
		t.Skip("this system lets no user mount a disk:", err)
	} else if err != nil {
		t.Error(err)
	}
	return true
}

// smallDisks is a cluster of nodes, each with its store on a file system of its own.
type smallDisks struct {
	*testing.T
	*devcluster.Cluster
	banks []*client.Bank
}

const smallModel, smallReserveMB = 30_000, 1

// planned is what 'sealedsum plan' says of such a cluster.
func planned(t *testing.T, banks, quorum int) (updateBytes, storeBytes int64) {
	var report struct {
		UpdateBytes int64 `json:"update_bytes"`
		Cluster     struct {
			DiskBytes float64 `json:"node_disk_bytes"`
		}
	}
	args := fmt.Sprintf("plan --json --parameters %d --bound 8 --max-weight 10 --banks %d --quorum %d",
		smallModel, banks, quorum)
	output := must.Get(exec.Command(filepath.Join(clustertest.Binaries(t), "sealedsum"), strings.Fields(args)...).Output())
	must.Do(json.Unmarshal(output, &report))
	// The plan adds 1.5 GB for the ledger, the usual reserve and small files, which would hide any fault of so small a
	// model. Of that, the store needs only room for manifests, signatures and the unused ends of blocks.
	const fixed, smallFiles = 1.5e9, 1e6
	return report.UpdateBytes, int64(report.Cluster.DiskBytes) - fixed + smallFiles
}

func onSmallDisks(t *testing.T, banks, quorum int, storeBytes ...int64) *smallDisks {
	spec := clustertest.Small()
	spec.Caps, spec.Federation.Model = slices.Repeat([]uint64{10}, banks), model.Flat(smallModel)
	spec.Nodes, spec.Federation.Quorum, spec.Federation.ReplaceAfter = len(storeBytes), quorum, 3*time.Second
	spec.Configure = func(c *kit.NodeConfig) { c.ReserveMB = smallReserveMB }
	x := &smallDisks{T: t, Cluster: clustertest.Create(t, spec)}
	for i, node := range x.Nodes() {
		store := filepath.Join(node.DataDir, "store")
		must.Do(os.MkdirAll(store, 0o700))
		err := syscall.Mount("tmpfs", store, "tmpfs", 0, fmt.Sprint("size=", storeBytes[i]+smallReserveMB*1e6))
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { syscall.Unmount(store, syscall.MNT_DETACH) })
	}
	must.Do(x.Start(clustertest.Context(t)))
	for i := range banks {
		x.banks = append(x.banks, clustertest.Bank(t, x.Cluster, i))
	}
	return x
}

// keepPieces kills the third node. Pieces are deleted only under a sum that three nodes have signed,
// so they can then fill the other two disks, however slowly the banks submit.
func (x *smallDisks) keepPieces() { must.Do(x.Kill("node-3")) }

func smallValue(n uint64, bank string) float32 {
	return float32(math.Sin(float64(n) + float64(crc32.ChecksumIEEE([]byte(bank)))))
}

func (x *smallDisks) submit(ctx context.Context, bank *client.Bank, n uint64) error {
	_, err := bank.Submit(ctx, n, 1, slices.Repeat([]float32{smallValue(n, bank.Name())}, smallModel))
	return err
}

// play has all the banks submit at once.
func (x *smallDisks) play(n uint64) {
	uploads, ctx := errgroup.WithContext(clustertest.Context(x))
	for _, bank := range x.banks {
		uploads.Go(func() error { return x.submit(ctx, bank, n) })
	}
	if err := uploads.Wait(); err != nil {
		x.Fatalf("round %d: %v", n, err)
	}
	x.wantAverage(n, x.banks)
}

// wantAverage wants a round to be the average of its manifest's banks, and some banks to be among those.
func (x *smallDisks) wantAverage(n uint64, banks []*client.Bank) {
	aggregate, err := x.banks[0].Fetch(clustertest.Context(x), n, clustertest.Patience)
	if err != nil {
		x.Fatalf("round %d: %v", n, err)
	}
	listed, want := aggregate.Manifest.Banks, 0.0
	for _, c := range listed {
		want += float64(smallValue(n, c.Bank)) / float64(len(listed))
	}
	for _, bank := range banks {
		if !slices.Contains(listed, client.Contribution{Bank: bank.Name(), Weight: 1}) {
			x.Fatalf("round %d lacks %s, which has a receipt", n, bank.Name())
		}
	}
	for _, got := range aggregate.Values {
		if !(math.Abs(float64(got)-want) <= 1e-3) {
			x.Fatalf("round %d has %v, want %v", n, got, want)
		}
	}
}

func TestRoundsOutlastTheRetentionOnRealDisksOfThePlannedSizeWithANodeDead(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks = 12
	updateBytes, size := planned(t, banks, banks)
	t.Logf("an update has %d bytes, and a store %d", updateBytes, size)
	x := onSmallDisks(t, banks, banks, size, size, size)
	x.play(1)
	must.Do(x.Kill("node-3"))
	for n := uint64(2); n <= policy.DefaultRetainRounds+4; n++ {
		x.play(n)
	}
}

// Banks submit until the disks, which differ, take no more. The third has no room for a sum, so the pieces stay.
// The other banks are then revoked, so that the round closes with no deadline to race.
func TestARoundWithItsQuorumPublishesOnRealDisksThatPiecesHaveFilled(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, quorum = 24, 4
	updateBytes, _ := planned(t, banks, quorum)
	x := onSmallDisks(t, banks, quorum, 20*updateBytes, 20*updateBytes, updateBytes/2)
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, x.Cluster)
	isFull := func(node devcluster.Node) bool {
		return strings.Contains(fmt.Sprint(node.Ready(ctx)), "the disk is full")
	}
	receipts := 0
	for receipts < banks {
		bank := must.Get(client.Open(x.BankKit(receipts), client.Options{Patience: time.Second}))
		err := x.submit(ctx, bank, 1)
		must.Do(errors.Join(bank.Close(), context.Cause(ctx)))
		if err == nil || errors.Is(err, client.ErrDuplicate) {
			receipts++
		} else if nodes := x.Nodes(); isFull(nodes[0]) || isFull(nodes[1]) {
			break
		}
	}
	t.Logf("%d banks have receipts", receipts)
	if receipts < quorum || receipts == banks {
		t.Fatal("the disks have the wrong size for this test")
	}
	for _, bank := range x.banks[receipts:] {
		must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "bank", Name: bank.Name()}))
	}
	x.wantAverage(1, x.banks[:receipts])
}

// addModel adds a model, and returns it as each bank sees it.
func (x *smallDisks) addModel(name string, parameters int) (banks []*client.Bank) {
	var tensors bytes.Buffer
	must.Do(model.Encode(&tensors, model.Flat(parameters), make([]float32, parameters)))
	file := filepath.Join(x.TempDir(), name)
	must.Do(os.WriteFile(file, tensors.Bytes(), 0o600))
	add := exec.Command(filepath.Join(clustertest.Binaries(x), "sealedsum"), "model", "add", "--kit", x.OperatorKit(),
		name, file)
	if output, err := add.CombinedOutput(); err != nil {
		x.Fatalf("%v: %s", err, output)
	}
	for i := range x.banks {
		bank := must.Get(client.Open(x.BankKit(i), client.Options{Model: name, Patience: 5 * time.Second}))
		x.Cleanup(func() { bank.Close() })
		banks = append(banks, bank)
	}
	return banks
}

func TestAModelThatIsTooLargeForTheDisksStopsNoOther(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const parameters, storeBytes = 3_000_000, 20e6
	x := onSmallDisks(t, 4, 4, storeBytes, storeBytes, storeBytes)
	x.play(1)
	ctx := clustertest.Context(t)
	_, err := x.addModel("large", parameters)[0].Submit(ctx, 1, 1, make([]float32, parameters))
	if !strings.Contains(fmt.Sprint(err), "disk") {
		t.Fatalf("the large model's update got %v", err)
	}
	for _, node := range x.Nodes() {
		if err := node.Ready(ctx); err != nil {
			t.Fatalf("%s has room for the small model, but: %v", node.Name, err)
		}
	}
	x.play(2)
}

// One model's pieces fill the disks, and another then publishes round after round, each of which is retained.
func TestOneModelsResultsLeaveRoomForTheSumsOfAnother(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, quorum, parameters = 24, 4, 8000
	updateBytes, _ := planned(t, banks, quorum)
	x := onSmallDisks(t, banks, quorum, 22*updateBytes, 22*updateBytes, 22*updateBytes)
	ctx, operator, small := clustertest.Context(t), clustertest.Operator(t, x.Cluster), x.addModel("small", parameters)
	// fits tries until an update has its receipt, or a node says that it has no room.
	fits := func(submit func() error) bool {
		for {
			err := submit()
			must.Do(context.Cause(ctx))
			if err == nil || errors.Is(err, client.ErrDuplicate) {
				return true
			} else if strings.Contains(err.Error(), "disk") {
				return false
			}
			t.Log(err)
			time.Sleep(timing.Retry)
		}
	}
	receipts := 0
	x.keepPieces()
	for receipts < banks && fits(func() error {
		bank := must.Get(client.Open(x.BankKit(receipts), client.Options{Patience: 2 * time.Second}))
		defer bank.Close()
		return x.submit(ctx, bank, 1)
	}) {
		receipts++
	}
	if receipts < quorum || receipts == banks {
		t.Fatalf("the disks have the wrong size for this test: %d banks have receipts", receipts)
	}
	for n, hasRoom := uint64(1), true; hasRoom && n < policy.DefaultRetainRounds; n++ {
		values := slices.Repeat([]float32{smallValue(n, "")}, parameters)
		for _, bank := range small {
			hasRoom = hasRoom && fits(func() error {
				_, err := bank.Submit(ctx, n, 1, values)
				return err
			})
		}
		if hasRoom {
			must.Get(small[0].Fetch(ctx, n, clustertest.Patience))
		}
	}
	for _, bank := range x.banks[receipts:] {
		must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "bank", Name: bank.Name()}))
	}
	x.wantAverage(1, x.banks[:receipts])
}

// Two disks of five have room for an update's pieces, but not for their sums.
func TestShardsMoveOffNearlyFullDisksThoughThereAreSeveralModels(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, roomy = 4, 50e6
	updateBytes, _ := planned(t, banks, banks)
	x := onSmallDisks(t, banks, banks, 3*updateBytes/2, 3*updateBytes/2, roomy, roomy, roomy)
	x.addModel("idle", smallModel)
	x.play(1)
}

func TestAModelThatFillsTheDisksAndLacksItsQuorumStopsNoOther(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, parameters, storeBytes = 8, 1_000_000, 26e6
	x := onSmallDisks(t, banks, banks, storeBytes, storeBytes, storeBytes)
	ctx, large, receipts := clustertest.Context(t), x.addModel("large", parameters), 0
	x.keepPieces()
	for receipts < banks {
		_, err := large[receipts].Submit(ctx, 1, 1, make([]float32, parameters))
		must.Do(context.Cause(ctx))
		if err == nil || errors.Is(err, client.ErrDuplicate) {
			receipts++
		} else if strings.Contains(err.Error(), "disk") {
			break
		}
	}
	if receipts == 0 || receipts == banks {
		t.Fatalf("the disks have the wrong size for this test: %d banks have receipts", receipts)
	}
	for n := uint64(1); n <= policy.DefaultRetainRounds+1; n++ {
		x.play(n)
	}
}

// forLackOfRoom tries until an update has its receipt, or a node says that it has no room.
func (x *smallDisks) forLackOfRoom(ctx context.Context, submit func() error) error {
	for {
		err := submit()
		must.Do(context.Cause(ctx))
		if err == nil || errors.Is(err, client.ErrDuplicate) {
			return nil
		} else if strings.Contains(err.Error(), "disk") {
			return err
		}
		time.Sleep(timing.Retry)
	}
}

// The disks have room for the small model's rounds, unless the large model's partial sums are counted twice.
func TestAModelThatFillsTheDisksAndHasItsQuorumStopsNoOther(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, quorum, parameters, storeBytes = 12, 3, 1_000_000, 30e6
	x := onSmallDisks(t, banks, quorum, storeBytes, storeBytes, storeBytes)
	ctx, large, receipts := clustertest.Context(t), x.addModel("large", parameters), 0
	x.keepPieces()
	for receipts < banks && x.forLackOfRoom(ctx, func() error {
		_, err := large[receipts].Submit(ctx, 1, 1, make([]float32, parameters))
		return err
	}) == nil {
		receipts++
	}
	if receipts < quorum || receipts == banks {
		t.Fatalf("the disks have the wrong size for this test: %d banks have receipts", receipts)
	}
	for n := uint64(1); n <= policy.DefaultRetainRounds; n++ {
		for i := range banks {
			bank := must.Get(client.Open(x.BankKit(i), client.Options{Patience: 2 * time.Second}))
			err := x.forLackOfRoom(ctx, func() error { return x.submit(ctx, bank, n) })
			must.Do(bank.Close())
			if err != nil {
				t.Fatalf("the small model is refused in round %d: %v", n, err)
			}
		}
		x.wantAverage(n, x.banks)
		// In the last rounds, the room is enough for only one round's pieces.
		for _, node := range x.Nodes()[:2] {
			pieces := filepath.Join(node.DataDir, "store", "rounds", fmt.Sprint(n), "pieces", "*")
			for len(must.Get(filepath.Glob(pieces))) > 0 {
				if !clock.Sleep(ctx, 50*time.Millisecond) {
					t.Fatalf("%s keeps the pieces of round %d", node.Name, n)
				}
			}
		}
	}
}

// Pieces leave room for another model's next round, and for the results that it retains after that.
func TestAModelThatFillsTheDisksLeavesRoomForAnothersRetainedResults(t *testing.T) {
	if !ranWithOwnMounts(t) {
		playBesideAModelThatFillsTheDisks(t, true)
	}
}

func TestAModelThatFillsTheDisksLeavesThatRoomWhileANodeStaysDead(t *testing.T) {
	if !ranWithOwnMounts(t) && !knownbug.Stands(t, "bug 184", "the small model is refused in round") {
		playBesideAModelThatFillsTheDisks(t, false)
	}
}

func playBesideAModelThatFillsTheDisks(t *testing.T, thirdNodeReturns bool) {
	const banks, quorum, parameters = 24, 4, 8000
	updateBytes, _ := planned(t, banks, quorum)
	x := onSmallDisks(t, banks, quorum, 22*updateBytes, 22*updateBytes, 22*updateBytes)
	ctx, small, receipts := clustertest.Context(t), x.addModel("small", parameters), 0
	x.keepPieces()
	for receipts < banks && x.forLackOfRoom(ctx, func() error {
		bank := must.Get(client.Open(x.BankKit(receipts), client.Options{Patience: 2 * time.Second}))
		defer bank.Close()
		return x.submit(ctx, bank, 1)
	}) == nil {
		receipts++
	}
	if receipts < quorum || receipts == banks {
		t.Fatalf("the disks have the wrong size for this test: %d banks have receipts", receipts)
	}
	if thirdNodeReturns {
		must.Do(x.Start(ctx, "node-3"))
	}
	for n := uint64(1); n <= policy.DefaultRetainRounds+1; n++ {
		ctx := clustertest.Context(t)
		for i, bank := range small {
			submit := func() error {
				_, err := bank.Submit(ctx, n, 1, slices.Repeat([]float32{smallValue(n, "")}, parameters))
				return err
			}
			err := x.forLackOfRoom(ctx, submit)
			// The last rounds have room only once a checkpoint has replaced their own first pieces. That takes about as
			// long as the bank's patience, so a refusal counts only if it outlasts the checkpoint.
			if err != nil && thirdNodeReturns && i > 0 && x.awaitCovered(ctx, "small", n, i) {
				err = x.forLackOfRoom(ctx, submit)
			}
			if err != nil {
				t.Fatalf("the small model is refused in round %d: %v", n, err)
			}
		}
		must.Get(small[0].Fetch(ctx, n, clustertest.Patience))
	}
}

// awaitCovered reports whether a node comes to delete the pieces of so many receipts of an added model's round.
// A checkpoint is due within timing.CheckpointAfter, and a few of those must do.
func (x *smallDisks) awaitCovered(ctx context.Context, name string, n uint64, receipts int) bool {
	ctx, cancel := context.WithTimeout(ctx, 6*timing.CheckpointAfter)
	defer cancel()
	for clock.Sleep(ctx, 50*time.Millisecond) {
		for _, node := range x.Nodes() {
			note, _ := os.ReadFile(filepath.Join(node.DataDir, "store", blobs.ModelFolder(name), "covering"))
			if bytes.Contains(note, fmt.Appendf(nil, `"round":%d,`, n)) &&
				bytes.Contains(note, fmt.Appendf(nil, `"receipts":%d,`, receipts)) {
				return true
			}
		}
	}
	return false
}

func TestANodeWithNoRoomForOneModelHoldsUpNeitherThatNorTheOthers(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, parameters, roomy = 4, 300_000, 50e6
	x := onSmallDisks(t, banks, banks, roomy, roomy, 3e6)
	ctx, large := clustertest.Context(t), x.addModel("large", parameters)
	for n := uint64(1); n <= 2; n++ {
		for _, bank := range large {
			for x.forLackOfRoom(ctx, func() error {
				_, err := bank.Submit(ctx, n, 1, make([]float32, parameters))
				return err
			}) != nil {
				t.Log("the bank's patience has ended at the small disk")
			}
		}
		must.Get(large[0].Fetch(ctx, n, clustertest.Patience))
	}
	if err := x.Nodes()[2].Ready(ctx); strings.Contains(fmt.Sprint(err), "cannot write") {
		t.Fatalf("node-3 has room for the small model, but: %v", err)
	}
	x.play(1)
}

func TestARoundThatHasFilledTwoDisksGoesOnOnceTheThirdNodeIsBack(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks = 12
	updateBytes, _ := planned(t, banks, banks)
	x := onSmallDisks(t, banks, banks, 14*updateBytes, 14*updateBytes, 14*updateBytes)
	ctx, submitted := clustertest.Context(t), make(chan error, 1)
	x.keepPieces()
	go func() {
		var err error
		for _, bank := range x.banks {
			err = errors.Join(err, x.submit(ctx, bank, 1))
		}
		submitted <- err
	}()
	for !strings.Contains(fmt.Sprint(x.Nodes()[0].Ready(ctx), x.Nodes()[1].Ready(ctx)), "the disk is full") {
		if !clock.Sleep(ctx, timing.Retry) {
			t.Fatal("the disks have the wrong size for this test: they never filled")
		}
	}
	time.Sleep(5 * time.Second) // It must also go on if the full nodes have been marked down by then.
	must.Do(x.Start(ctx, "node-3"))
	must.Do(<-submitted)
	x.wantAverage(1, x.banks)
}

// A node that stayed marked would not count as a third disk once another had died.
func TestANodeWhoseShardsHaveMovedCountsAgainOnceItHasRoom(t *testing.T) {
	if ranWithOwnMounts(t) {
		return
	}
	const banks, parameters, roomy = 4, 300_000, 50e6
	x := onSmallDisks(t, banks, banks, roomy, roomy, roomy, 3e6)
	ctx, large := clustertest.Context(t), x.addModel("large", parameters)
	operator := must.Get(clustertest.Operator(t, x.Cluster).ForModel(ctx, "large"))
	defer operator.CloseIdle()
	for x.forLackOfRoom(ctx, func() error {
		_, err := large[0].Submit(ctx, 1, 1, make([]float32, parameters))
		return err
	}) != nil {
		t.Log("the bank's patience has ended at the small disk")
	}
	hasShards := func() bool {
		return strings.Contains(fmt.Sprint(must.Get(operator.Round(ctx, 1)).PieceReplicas), "node-4")
	}
	isMarked := func() bool { return strings.Contains(fmt.Sprint(must.Get(operator.Status(ctx)).Warnings), "no room") }
	for hasShards() && clock.Sleep(ctx, timing.Retry) {
	}
	if time.Sleep(3 * timing.SlowRetry); !isMarked() {
		t.Fatal("node-4 has no room, and is not marked")
	}
	store := filepath.Join(x.Nodes()[3].DataDir, "store")
	must.Do(syscall.Mount("tmpfs", store, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", int64(roomy+smallReserveMB*1e6))))
	for isMarked() {
		if !clock.Sleep(ctx, timing.Retry) {
			t.Fatal("node-4 has room, and is still marked")
		}
	}
}
