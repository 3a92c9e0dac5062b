package floor

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

func start(t testing.TB, nodes, shards, pieceBytes int) (dir string, job Job) {
	dir = t.TempDir()
	addresses, stop, err := ServeLocally(slices.Repeat([]string{dir}, nodes))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := stop(); err != nil {
			t.Error(err)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("left behind: %v", left)
		}
	})
	for i := range shards {
		replicas := [...]string{addresses[i%nodes], addresses[(i+1)%nodes], addresses[(i+2)%nodes]}
		job.Shards = append(job.Shards, Shard{Replicas: replicas, PieceBytes: pieceBytes, AggregateBytes: pieceBytes / 2})
	}
	return dir, job
}

func stored(dir string) (bytes int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func TestAPieceIsStoredThreeTimes(t *testing.T) {
	for direct, want := range map[bool]int64{false: 3 * 5000, true: 3 * 2 * blockBytes} {
		dir, job := start(t, 4, 1, 5000)
		r := &runner{payload: make([]byte, 5000)}
		if err := r.upload(t.Context(), job.Shards[0], 1, direct); err != nil || stored(dir) != want {
			t.Errorf("direct %v: stored %d bytes, %v", direct, stored(dir), err)
		}
		r.conns.close()
	}
}

func TestGeneratorsMeasureTogether(t *testing.T) {
	dir, job := start(t, 4, 5, 600_001)
	var generators errgroup.Group
	for _, banks := range []int{1, 2} {
		job := job
		job.Banks, job.AllBanks, job.Passes = banks, 3, 2
		generators.Go(func() error {
			result, err := Measure(t.Context(), job)
			if err != nil {
				return err
			}
			passes := slices.Concat(result.BufferedPassesMBs, result.DirectPassesMBs)
			if len(passes) != 4 || slices.Min(passes) <= 0 || result.IngestMBs != slices.Max(passes) || result.DownloadS <= 0 {
				t.Errorf("%+v", result)
			}
			return nil
		})
	}
	if err := generators.Wait(); err != nil || stored(dir) != 0 {
		t.Errorf("%d bytes are left, %v", stored(dir), err)
	}
}

func TestOnePassOfThreeDoesNotSetTheFloor(t *testing.T) {
	for _, rates := range [][]float64{{610, 250, 260}, {260, 270, 90}} {
		if got := median(rates); got != 260 {
			t.Errorf("the median of %v is %v", rates, got)
		}
	}
}

func TestAMissingServerIsNamed(t *testing.T) {
	_, job := start(t, 3, 1, 100)
	job.Shards[0].Replicas[2], job.Banks, job.AllBanks = "127.0.0.1:1", 1, 1
	if _, err := Measure(t.Context(), job); err == nil || !strings.Contains(err.Error(), "floor serve' running at 127.0.0.1:1") {
		t.Error(err)
	}
}

// BenchmarkFloor moves 8 standard updates onto 6 nodes.
func BenchmarkFloor(b *testing.B) {
	_, job := start(b, 6, 96, 2_084_000)
	job.Banks, job.AllBanks = 8, 8
	for b.Loop() {
		result, err := Measure(b.Context(), job)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(result.BufferedMBs, "buffered-MB/s")
		b.ReportMetric(result.DirectMBs, "direct-MB/s")
		b.ReportMetric(result.DownloadS, "download-s")
	}
}
